package verify

import (
	"crypto"
	"crypto/x509"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"encoding/pem"
	"errors"
	"fmt"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
)

// Trust is a relying party's configuration for the CAs of one operator, as stored in trust.json.
type Trust struct {
	// CACertificate is the CA certificate in PEM.
	CACertificate string `json:"ca_certificate"`
	// Quorum is the number of Cosigners that must sign in addition to the CA.
	Quorum    int        `json:"quorum"`
	Cosigners []Cosigner `json:"cosigners"`
	// AllowZeroQuorum permits a Quorum of 0 with Cosigners, so that the CA's signature alone suffices.
	AllowZeroQuorum bool `json:"allow_zero_quorum,omitzero"`
	// FurtherCAs lists the operator's other keys. Quorum and Cosigners apply to each.
	FurtherCAs []FurtherCA `json:"further_cas,omitempty"`
}

// Cosigner is a trusted mirror.
type Cosigner struct {
	ID mtc.TrustAnchorID `json:"id"`
	// PublicKey is a DER SubjectPublicKeyInfo.
	PublicKey []byte `json:"public_key"`
	// URL is the mirror's optional monitoring prefix: it serves a log at
	// "<URL>/<origin hash>". Only monitors use it.
	URL string `json:"url,omitempty"`
}

// NewTrust returns the configuration for a DER CA certificate and its mirrors.
func NewTrust(caCertificate []byte, quorum int, mirrors []*mtc.Verifier) (*Trust, error) {
	trust := &Trust{
		CACertificate: string(pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: caCertificate})),
		Quorum:        quorum,
	}
	for _, mirror := range mirrors {
		publicKeyInfo, err := x509.MarshalPKIXPublicKey(mirror.PublicKey())
		if err != nil {
			return nil, err
		}
		trust.Cosigners = append(trust.Cosigners, Cosigner{ID: mirror.ID(), PublicKey: publicKeyInfo})
	}
	if _, err := NewPolicy(trust); err != nil {
		return nil, err
	}
	return trust, nil
}

// ParseTrust decodes and checks trust.json. It ignores unknown members, so that
// old clients can read files with later additions.
func ParseTrust(data []byte) (*Trust, error) {
	// An absent quorum must not be taken for 0, which requires no mirror.
	var file struct {
		Trust
		Quorum *int `json:"quorum"`
	}
	if err := unmarshalJSON(data, &file); err != nil {
		return nil, fmt.Errorf("trust configuration: %w", err)
	}
	if file.Quorum == nil {
		return nil, errors.New(`trust configuration has no "quorum"`)
	}
	trust := &file.Trust
	trust.Quorum = *file.Quorum
	if _, err := NewPolicy(trust); err != nil {
		return nil, err
	}
	return trust, nil
}

// LoadTrust reads a file with ParseTrust.
func LoadTrust(path string) (*Trust, error) {
	return inputfile.Load(path, ParseTrust)
}

// Marshal returns the contents of trust.json.
func (t *Trust) Marshal() ([]byte, error) {
	return marshalJSON(t)
}

// DecodeCACertificate parses a PEM or DER file that contains exactly one CA certificate.
func DecodeCACertificate(data []byte) (*mtc.CA, error) {
	blocks, err := inputfile.DecodeBlocks(data, mtc.PEMTypeCertificate)
	if err != nil {
		return nil, err
	}
	if len(blocks) != 1 {
		return nil, fmt.Errorf("found %d PEM blocks, expected 1", len(blocks))
	}
	return mtc.ParseCACertificate(blocks[0].Bytes)
}

func (c Cosigner) newVerifier() (*mtc.Verifier, error) {
	if c.ID == "" {
		return nil, errors.New(`"id" is missing`)
	}
	key, err := x509.ParsePKIXPublicKey(c.PublicKey)
	if err != nil {
		return nil, fmt.Errorf(`"public_key" of %v is not a SubjectPublicKeyInfo: %w`, c.ID, err)
	}
	return mtc.NewVerifier(c.ID, key)
}

func haveSameKey(a, b *mtc.Verifier) bool {
	key, ok := a.PublicKey().(interface{ Equal(crypto.PublicKey) bool })
	return ok && key.Equal(b.PublicKey())
}

func unmarshalJSON(data []byte, value any) error {
	text, err := inputfile.DecodeText(data)
	if err != nil {
		return err
	}
	if len(text) == 0 {
		return errors.New("the input is empty")
	}
	return json.Unmarshal(text, value)
}

func marshalJSON(value any) ([]byte, error) {
	data, err := json.Marshal(value, jsontext.WithIndent(" "))
	return append(data, '\n'), err
}
