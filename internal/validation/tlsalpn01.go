package validation

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"
	"golang.org/x/crypto/cryptobyte"
	cryptobyteasn1 "golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/acme"
)

const alpnProtocol = "acme-tls/1"

var (
	oidACMEIdentifier = asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 31}
	oidSubjectAltName = asn1.ObjectIdentifier{2, 5, 29, 17}
)

// validateTLSALPN performs tls-alpn-01 (RFC 8737, Section 3; RFC 8738, Section 6).
func (c *check) validateTLSALPN(request *Request) *acme.Problem {
	host := request.Identifier.Value
	serverName := host
	if request.Identifier.Type == acme.IdentifierIP {
		reverseName, err := dns.ReverseAddr(host)
		if err != nil {
			return acme.NewProblem(acme.Malformed, "identifier %q is not an IP address", host)
		}
		serverName = strings.TrimSuffix(reverseName, ".")
	}
	conn, problem := c.connect(host, c.config.TLSPort)
	if problem != nil {
		return problem
	}
	defer conn.Close()
	c.evidence.Connections = []Connection{{Address: conn.address.String()}}

	// The handshake needs TLS 1.2 or later (RFC 8737, Section 4). checkChallengeCertificate checks the certificate.
	client, err := c.startTLS(conn, serverName, alpnProtocol)
	if err != nil {
		return newNetworkProblem(acme.TLS, err, "TLS handshake with %s at %s", host, conn.address)
	}
	defer client.Close()
	state := client.ConnectionState()
	if state.NegotiatedProtocol != alpnProtocol {
		return acme.NewProblem(acme.Unauthorized, "%s at %s did not negotiate the ALPN protocol %q", host, conn.address, alpnProtocol)
	}
	if err := checkChallengeCertificate(state.PeerCertificates[0], request); err != nil {
		return acme.NewProblem(acme.Unauthorized, "incorrect tls-alpn-01 certificate from %s at %s: %v", host, conn.address, err)
	}
	return nil
}

// checkChallengeCertificate relies on crypto/x509 having rejected duplicate extensions.
func checkChallengeCertificate(certificate *x509.Certificate, request *Request) error {
	if !bytes.Equal(certificate.RawIssuer, certificate.RawSubject) ||
		certificate.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature) != nil {
		return errors.New("it is not self-signed")
	}
	if !hasOnlyIdentifier(certificate, request.Identifier) {
		return fmt.Errorf("its subjectAltName must contain %q and nothing else", request.Identifier.Value)
	}
	extension := findExtension(certificate, oidACMEIdentifier)
	if extension == nil {
		return fmt.Errorf("it has no acmeIdentifier extension (%s)", oidACMEIdentifier)
	}
	if !extension.Critical {
		return errors.New("its acmeIdentifier extension is not critical")
	}
	digest := sha256.Sum256([]byte(request.KeyAuthorization))
	if expected := append([]byte{asn1.TagOctetString, sha256.Size}, digest[:]...); !bytes.Equal(extension.Value, expected) {
		return fmt.Errorf("its acmeIdentifier extension is %.64x, expected %x", extension.Value, expected)
	}
	return nil
}

// hasOnlyIdentifier counts the names in the extension itself, because crypto/x509 omits name types
// that it does not know.
func hasOnlyIdentifier(certificate *x509.Certificate, identifier acme.Identifier) bool {
	extension := findExtension(certificate, oidSubjectAltName)
	if extension == nil {
		return false
	}
	input := cryptobyte.String(extension.Value)
	var names, name cryptobyte.String
	if !input.ReadASN1(&names, cryptobyteasn1.SEQUENCE) || !input.Empty() || !names.ReadAnyASN1(&name, nil) || !names.Empty() {
		return false
	}
	if identifier.Type == acme.IdentifierIP {
		address, _ := netip.AddrFromSlice(name)
		return len(certificate.IPAddresses) == 1 && address.String() == identifier.Value
	}
	return len(certificate.DNSNames) == 1 && strings.EqualFold(certificate.DNSNames[0], identifier.Value)
}

func findExtension(certificate *x509.Certificate, id asn1.ObjectIdentifier) *pkix.Extension {
	index := slices.IndexFunc(certificate.Extensions, func(extension pkix.Extension) bool { return extension.Id.Equal(id) })
	if index < 0 {
		return nil
	}
	return &certificate.Extensions[index]
}
