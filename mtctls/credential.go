package mtctls

import (
	"cmp"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
)

// Credential is one form of a certificate, with its private key.
type Credential struct {
	Certificate tls.Certificate // Leaf is set
	Properties  mtc.Properties
	// Standalone is true if every client that trusts the CA can verify the certificate:
	// it has the CA's cosignature, and its properties name no landmark.
	Standalone bool
}

// LoadCredentials reads a PEM private key and the certificates for that key, as ParseCredentials does. If a file has a
// standalone certificate, the others may be missing, as the landmark-relative form is until the next landmark.
func LoadCredentials(keyPath string, certificatePaths ...string) ([]Credential, error) {
	byPath, err := loadUsableCredentials(keyPath, certificatePaths, nil)
	if err != nil {
		return nil, err
	}
	return joinCredentials(certificatePaths, byPath), nil
}

// loadUsableCredentials returns the credentials of each file. That of an unusable file comes from previous, and is also an error.
func loadUsableCredentials(keyPath string, certificatePaths []string, previous map[string][]Credential) (map[string][]Credential, error) {
	keyPEM, err := inputfile.Load(keyPath, func(data []byte) ([]byte, error) { return inputfile.NormalizePEM(data, "PRIVATE KEY") })
	if err != nil {
		return nil, err
	}
	byPath := make(map[string][]Credential)
	var missing, unusable error
	for _, path := range certificatePaths {
		credentials, err := inputfile.Load(path, func(data []byte) ([]Credential, error) { return ParseCredentials(keyPEM, data) })
		if errors.Is(err, fs.ErrNotExist) {
			missing = cmp.Or(missing, err)
		} else if err != nil {
			credentials, unusable = previous[path], cmp.Or(unusable, err)
		}
		byPath[path] = credentials
	}
	if !hasStandalone(joinCredentials(certificatePaths, byPath)) {
		return byPath, cmp.Or(unusable, missing)
	}
	return byPath, unusable
}

func joinCredentials(paths []string, byPath map[string][]Credential) (all []Credential) {
	for _, path := range paths {
		all = append(all, byPath[path]...)
	}
	return all
}

func hasStandalone(credentials []Credential) bool {
	return slices.ContainsFunc(credentials, func(c Credential) bool { return c.Standalone })
}

// ParseCredentials decodes one DER certificate, or any number in PEM. A CERTIFICATE
// PROPERTIES block applies to the certificate after it. A landmark-relative
// certificate needs one, because nothing else names its landmark. The CA's own
// certificate is skipped.
func ParseCredentials(keyPEM, certificates []byte) ([]Credential, error) {
	blocks, err := inputfile.DecodeBlocks(certificates, mtc.PEMTypeCertificate)
	if err != nil {
		return nil, err
	}
	var credentials []Credential
	var properties mtc.Properties
	for i, block := range blocks {
		if block.Type == mtc.PEMTypeProperties {
			properties, err = mtc.ParseProperties(block.Bytes)
		} else if block.Type == mtc.PEMTypeCertificate && !mtc.IsCACertificate(block.Bytes) {
			var credential Credential
			credential, err = newCredential(keyPEM, block, properties)
			credentials, properties = append(credentials, credential), mtc.Properties{}
		}
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", i+1, err)
		}
	}
	if len(credentials) == 0 {
		return nil, errors.New("input has no end-entity certificate")
	}
	return credentials, nil
}

func newCredential(keyPEM []byte, block *pem.Block, properties mtc.Properties) (Credential, error) {
	parsed, err := mtc.ParseCertificate(block.Bytes)
	if err != nil {
		return Credential{}, err
	}
	certificate, err := tls.X509KeyPair(pem.EncodeToMemory(block), keyPEM)
	if err != nil {
		return Credential{}, err
	}
	caID, err := mtc.ParseIssuerName(certificate.Leaf.RawIssuer)
	if err != nil {
		return Credential{}, err
	}
	isSigned := parsed.HasCACosignature()
	if properties.TrustAnchorID == "" {
		if !isSigned {
			return Credential{}, errors.New("the landmark-relative certificate has no CERTIFICATE PROPERTIES block; " +
				"download it as application/pem-certificate-chain-with-properties")
		}
		properties = mtc.NewStandaloneProperties(caID)
	}
	return Credential{certificate, properties, isSigned && properties.TrustAnchorID == caID}, nil
}
