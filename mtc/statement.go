package mtc

import "fmt"

// StatementLabel is the domain separator of a signed statement that the draft does not define. No
// label is a prefix of another, of the label of a cosignature, or of a DER SEQUENCE such as a CRL.
type StatementLabel string

// The statements of a CA. docs/reference/formats.md gives their contents.
const (
	LabelRevocations StatementLabel = "mtca/revocations/v1\n\x00"
	LabelSeal        StatementLabel = "mtca/seal-record/v1\n\x00"
	LabelSealedSize  StatementLabel = "mtca/sealed-size/v1\n\x00"
)

// SignStatement returns a signature of SignatureSize bytes on label, the signer's name and contents.
func (s *Signer) SignStatement(label StatementLabel, contents []byte) ([]byte, error) {
	signature, err := s.signMessage(s.verifier.marshalStatement(label, contents))
	if err != nil {
		return nil, fmt.Errorf("sign statement %q as %v: %w", label, s.ID(), err)
	}
	return signature, nil
}

// VerifyStatement checks a signature of SignStatement. The error wraps ErrInvalidSignature.
func (v *Verifier) VerifyStatement(label StatementLabel, contents, signature []byte) error {
	if !v.publicKey.verify(v.marshalStatement(label, contents), signature) {
		return fmt.Errorf("%w of %v", ErrInvalidSignature, v.id)
	}
	return nil
}

func (v *Verifier) marshalStatement(label StatementLabel, contents []byte) []byte {
	message := append([]byte(label), byte(len(v.name)))
	return append(append(message, v.name...), contents...)
}
