package provision

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/secretfile"
)

const (
	rootLifetime = 20 * 365 * 24 * time.Hour
	leafLifetime = 2 * 365 * 24 * time.Hour
	clockSkew    = time.Hour
)

// tlsRoot is a conventional X.509 CA for the cluster's own TLS connections.
type tlsRoot struct {
	certificate *x509.Certificate
	key         crypto.Signer
}

// createCertificate generates a key and certifies it. A nil issuer makes the certificate self-signed.
func createCertificate(template *x509.Certificate, lifetime time.Duration, issuer *tlsRoot) (*x509.Certificate, crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &tlsRoot{template, key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkew), time.Now().Add(lifetime)
	template.BasicConstraintsValid = true
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	return certificate, key, err
}

func createRoot(commonName string) (*tlsRoot, error) {
	certificate, key, err := createCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: commonName, SerialNumber: rand.Text()},
		IsCA:    true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}, rootLifetime, nil)
	return &tlsRoot{certificate, key}, err
}

// readRoot returns the first certificate of the file at certificatePath, with its key.
func readRoot(certificatePath, keyPath string) (*tlsRoot, error) {
	pair, err := secretfile.ReadKeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	return &tlsRoot{pair.Leaf, pair.PrivateKey.(crypto.Signer)}, nil
}

// issueLeaf adds a new key and its certificate for hosts to files.
func (r *tlsRoot) issueLeaf(files *output, certificatePath, keyPath string, subject pkix.Name, hosts ...string) error {
	template := &x509.Certificate{
		Subject:     subject,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, key, err := createCertificate(template, leafLifetime, r)
	if err != nil {
		return err
	}
	files.addPublic(certificatePath, encodeCertificate(certificate.Raw))
	return files.addKey(keyPath, key)
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
