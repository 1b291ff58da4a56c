package profile

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"heliotrope.example/mtca/internal/acme"
)

// CheckCSR checks a certificate request (RFC 8555, Section 7.4) against the normalized identifiers of
// its order, and returns the SubjectPublicKeyInfo to certify. Nothing else of the request is used.
func (p *Policy) CheckCSR(der []byte, identifiers []acme.Identifier, accountPublicKeyInfo []byte) ([]byte, *acme.Problem) {
	request, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return nil, acme.NewProblem(acme.BadCSR, "the CSR is not a valid PKCS #10 request in DER: %v", err)
	}
	publicKeyInfo, err := p.checkAndMarshalKey(request.PublicKey)
	if err != nil {
		return nil, acme.NewProblem(acme.BadCSR, "the CSR has an unacceptable public key: %v", err)
	}
	if bytes.Equal(publicKeyInfo, accountPublicKeyInfo) {
		return nil, acme.NewProblem(acme.BadCSR, "the CSR has the account's key; a certificate needs a key of its own (RFC 8555, Section 11.1)")
	}
	if err := checkRequestedIdentifiers(request, identifiers); err != nil {
		return nil, acme.NewProblem(acme.BadCSR, "%v", err)
	}
	switch request.SignatureAlgorithm {
	case x509.MD5WithRSA, x509.SHA1WithRSA, x509.ECDSAWithSHA1:
		return nil, acme.NewProblem(acme.BadCSR, "the CSR's signature algorithm %s is not supported", request.SignatureAlgorithm)
	}
	if err := request.CheckSignature(); err != nil {
		return nil, acme.NewProblem(acme.BadCSR, "the CSR's signature is invalid: %v", err)
	}
	return publicKeyInfo, nil
}

// checkRequestedIdentifiers requires the common name and the subjectAltName extension together to
// hold exactly the expected identifiers.
func checkRequestedIdentifiers(request *x509.CertificateRequest, expected []acme.Identifier) error {
	if len(request.EmailAddresses) > 0 || len(request.URIs) > 0 {
		return errors.New("the CSR requests an e-mail address or a URI; only DNS names and IP addresses are supported")
	}
	var requested []acme.Identifier
	for _, name := range request.DNSNames {
		requested = append(requested, acme.Identifier{Type: acme.IdentifierDNS, Value: name})
	}
	for _, encoded := range request.IPAddresses {
		address, _ := netip.AddrFromSlice(encoded)
		requested = append(requested, acme.Identifier{Type: acme.IdentifierIP, Value: address.String()})
	}
	if address, err := netip.ParseAddr(request.Subject.CommonName); err == nil {
		requested = append(requested, acme.Identifier{Type: acme.IdentifierIP, Value: address.String()})
	} else if request.Subject.CommonName != "" {
		requested = append(requested, acme.Identifier{Type: acme.IdentifierDNS, Value: request.Subject.CommonName})
	}
	requested = NormalizeIdentifiers(requested)
	for _, identifier := range requested {
		if !slices.Contains(expected, identifier) {
			return fmt.Errorf("the CSR requests %.256q, which is not in the order", identifier.Value)
		}
	}
	for _, identifier := range expected {
		if !slices.Contains(requested, identifier) {
			return fmt.Errorf("the CSR does not request %q, which is in the order", identifier.Value)
		}
	}
	return nil
}
