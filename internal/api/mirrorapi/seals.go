package mirrorapi

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/mtc"
)

// Paths that are specific to mtca. Both work while the mirror is below its minimum size.
const (
	// PathAddSeal, below the submission prefix, stores one SignedSeal and responds with status 204.
	PathAddSeal = "/add-seal"
	// PathSeals, below a log's prefix, gives the concatenation of the stored ones.
	PathSeals = "/seals"
)

const (
	// MaxSeals is the number of seals of one log that a mirror stores. They fit in MaxTextSize.
	MaxSeals      = 32
	sealLineCount = 5
)

// SignedSeal is the CA's statement that it may sign Checkpoint. Two that conflict prove no fork.
type SignedSeal struct {
	mtc.Checkpoint
	CertifiedSize uint64 // the seals up to this size are obsolete
	Signature     []byte
}

func (s *SignedSeal) marshalStatement() []byte {
	sizes := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.Size), s.CertifiedSize)
	return slices.Concat(sizes, s.Root[:], []byte(s.Origin))
}

// Sign sets s.Signature.
func (s *SignedSeal) Sign(ca *mtc.Signer) (err error) {
	s.Signature, err = ca.SignStatement(mtc.LabelSeal, s.marshalStatement())
	return err
}

// Verify checks s.Signature.
func (s *SignedSeal) Verify(ca *mtc.Verifier) error {
	return ca.VerifyStatement(mtc.LabelSeal, s.marshalStatement(), s.Signature)
}

// Marshal encodes the origin, size, root, certified size and signature as one line each.
func (s *SignedSeal) Marshal() []byte {
	return AppendBase64Line(fmt.Appendf(nil, "%s\n%d\n%v\n%d\n", s.Origin, s.Size, s.Root, s.CertifiedSize), s.Signature)
}

// ParseSignedSeal is the inverse of Marshal. It does not verify the signature.
func ParseSignedSeal(body []byte) (*SignedSeal, error) {
	lines, err := splitLines(body, sealLineCount)
	if err != nil {
		return nil, err
	}
	size, sizeErr := parseDecimal("size", lines[1])
	root, rootErr := mtc.ParseHash(lines[2])
	certifiedSize, certifiedErr := parseDecimal("certified size", lines[3])
	signature, signatureErr := parseBase64("signature", lines[4])
	if err := errors.Join(sizeErr, rootErr, certifiedErr, signatureErr); err != nil {
		return nil, err
	}
	return &SignedSeal{mtc.Checkpoint{Origin: lines[0], Size: size, Root: root}, certifiedSize, signature}, nil
}

// VerifySeals returns the trees in a response for PathSeals, if ca has signed each for origin.
func VerifySeals(ca *mtc.Verifier, origin string, body []byte) (trees []mtc.Checkpoint, err error) {
	for lines := range slices.Chunk(slices.Collect(bytes.Lines(body)), sealLineCount) {
		signed, err := ParseSignedSeal(bytes.Join(lines, nil))
		if err != nil {
			return nil, err
		}
		signed.Origin = origin
		if err := signed.Verify(ca); err != nil {
			return nil, fmt.Errorf("seal of size %d: %w", signed.Size, err)
		}
		trees = append(trees, signed.Checkpoint)
	}
	return trees, nil
}
