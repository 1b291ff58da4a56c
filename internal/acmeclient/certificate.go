package acmeclient

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
)

// ReadTLSRoots returns the certificates at path, or nil (the system's roots) if path is empty.
func ReadTLSRoots(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	return inputfile.Load(path, func(data []byte) (*x509.CertPool, error) {
		certificates, err := ParseCertificates(data)
		roots := x509.NewCertPool()
		for _, certificate := range certificates {
			roots.AddCert(certificate)
		}
		return roots, err
	})
}

// ParseCertificates returns the certificates, at least one, in PEM or DER data. It verifies nothing.
func ParseCertificates(data []byte) ([]*x509.Certificate, error) {
	blocks, err := inputfile.DecodeBlocks(data, mtc.PEMTypeCertificate)
	if err != nil {
		return nil, err
	}
	var certificates []*x509.Certificate
	for _, block := range blocks {
		if block.Type == mtc.PEMTypeCertificate {
			certificate, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return nil, err
			}
			certificates = append(certificates, certificate)
		}
	}
	if len(certificates) == 0 {
		return nil, errors.New("input has no certificate")
	}
	return certificates, nil
}

// CheckCertificate returns an error unless certificate is for exactly the key and the names, which
// are sorted DNS names and IP addresses.
func CheckCertificate(certificate *x509.Certificate, names []string, publicKeyInfo []byte) error {
	certified := slices.Clone(certificate.DNSNames)
	for _, address := range certificate.IPAddresses {
		certified = append(certified, address.String())
	}
	if slices.Sort(certified); !slices.Equal(certified, names) {
		return fmt.Errorf("certificate is for %q, expected %q", certified, names)
	}
	if !bytes.Equal(certificate.RawSubjectPublicKeyInfo, publicKeyInfo) {
		return fmt.Errorf("certificate for %q has a different public key than the request", names)
	}
	return nil
}

// FormatCertificateID returns the identifier of a certificate in renewal information (RFC 9773, Section 4.1).
func FormatCertificateID(authorityKeyID []byte, serial *big.Int) string {
	integer := serial.FillBytes(make([]byte, serial.BitLen()/8+1)) // as in DER, with a sign bit
	return base64.RawURLEncoding.EncodeToString(authorityKeyID) + "." + base64.RawURLEncoding.EncodeToString(integer)
}
