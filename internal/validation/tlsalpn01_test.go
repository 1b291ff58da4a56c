package validation

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"net"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

// alpnResponder is a correct tls-alpn-01 responder for a.test, until a test changes it.
type alpnResponder struct {
	identifier string
	serverName string
	template   *x509.Certificate
	issuer     *x509.Certificate
	config     *tls.Config
}

func newALPNResponder() *alpnResponder {
	digest := sha256.Sum256([]byte(testKeyAuthorization))
	value, _ := asn1.Marshal(digest[:])
	template := &x509.Certificate{
		DNSNames:        []string{"a.test"},
		ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 31}, Critical: true, Value: value}},
	}
	return &alpnResponder{"a.test", "a.test", template, template, &tls.Config{NextProtos: []string{"acme-tls/1"}}}
}

func (r *alpnResponder) createConfig() *tls.Config {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	der := testutil.Must(x509.CreateCertificate(rand.Reader, r.template, r.issuer, key.Public(), key))
	r.config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if hello.ServerName != r.serverName {
			return nil, errors.New("unknown server name")
		}
		return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
	}
	return r.config
}

func (r *alpnResponder) serve(t *testing.T) (port int) {
	config := r.createConfig()
	return serveConnections(t, func(conn net.Conn) { _ = tls.Server(conn, config).Handshake() })
}

// The TLS 1.1 and obsolete OID cases are the defects that forced Let's Encrypt's revocations of
// January 2022.
func TestTLSALPN(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*alpnResponder)
		expected acme.ProblemType
		detail   string
	}{
		"TLS 1.3":    {change: func(*alpnResponder) {}},
		"TLS 1.2":    {change: func(r *alpnResponder) { r.config.MaxVersion = tls.VersionTLS12 }},
		"upper case": {change: func(r *alpnResponder) { r.template.DNSNames[0] = "A.Test" }},
		"IP address": {change: func(r *alpnResponder) {
			r.identifier, r.serverName = "127.0.0.1", "1.0.0.127.in-addr.arpa"
			r.template.DNSNames, r.template.IPAddresses = nil, []net.IP{{127, 0, 0, 1}}
		}},
		"IP address as DNS name": {func(r *alpnResponder) {
			r.identifier, r.serverName, r.template.DNSNames[0] = "127.0.0.1", "1.0.0.127.in-addr.arpa", "127.0.0.1"
		}, acme.Unauthorized, "subjectAltName"},
		"TLS 1.1": {func(r *alpnResponder) {
			r.config.MinVersion, r.config.MaxVersion = tls.VersionTLS11, tls.VersionTLS11
		}, acme.TLS, "protocol version"},
		"obsolete OID": {func(r *alpnResponder) {
			r.template.ExtraExtensions[0].Id = asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 30, 1}
		}, acme.Unauthorized, "no acmeIdentifier"},
		"repeated extension": {func(r *alpnResponder) {
			r.template.ExtraExtensions = append(r.template.ExtraExtensions, r.template.ExtraExtensions[0])
		}, acme.TLS, "duplicate"},
		"not critical":     {func(r *alpnResponder) { r.template.ExtraExtensions[0].Critical = false }, acme.Unauthorized, "not critical"},
		"incorrect digest": {func(r *alpnResponder) { r.template.ExtraExtensions[0].Value[33] ^= 1 }, acme.Unauthorized, "acmeIdentifier extension is"},
		"no ALPN":          {func(r *alpnResponder) { r.config.NextProtos = nil }, acme.Unauthorized, "ALPN"},
		"other name":       {func(r *alpnResponder) { r.template.DNSNames[0] = "b.test" }, acme.Unauthorized, "subjectAltName"},
		"no name":          {func(r *alpnResponder) { r.template.DNSNames = nil }, acme.Unauthorized, "subjectAltName"},
		"extra name":       {func(r *alpnResponder) { r.template.EmailAddresses = []string{"a@a.test"} }, acme.Unauthorized, "subjectAltName"},
		"other issuer":     {func(r *alpnResponder) { r.issuer = &x509.Certificate{Subject: pkix.Name{CommonName: "CA"}} }, acme.Unauthorized, "self-signed"},
	} {
		t.Run(name, func(t *testing.T) {
			responder := newALPNResponder()
			test.change(responder)
			_, problem := newFixture(t, Config{TLSPort: responder.serve(t)}).validate(acme.ChallengeTLSALPN01, responder.identifier)
			checkProblem(t, problem, test.expected, test.detail)
		})
	}
}
