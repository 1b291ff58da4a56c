package mtc

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

var (
	// ErrInvalidSignature reports a cosignature that does not verify.
	ErrInvalidSignature = errors.New("invalid cosignature")
	// ErrMissingSignature reports a checkpoint that a cosigner has not signed.
	ErrMissingSignature = errors.New("missing cosignature")
)

const (
	cosignedSubtreeLabel = "subtree/v1\n\x00"
	timestampSize        = 8
)

// Verifier checks the cosignatures of one cosigner. It is safe for concurrent use.
type Verifier struct {
	id        TrustAnchorID
	name      string
	noteKeyID uint32
	publicKey publicKey
}

// NewVerifier returns the verifier for a cosigner's *mldsa.PublicKey or
// ed25519.PublicKey. The scheme follows from the key type.
func NewVerifier(id TrustAnchorID, key crypto.PublicKey) (*Verifier, error) {
	if err := id.Check(); err != nil {
		return nil, err
	}
	publicKey, err := newPublicKey(key)
	if err != nil {
		return nil, err
	}
	name := id.CosignerName()
	keyHash := sha256.Sum256(append([]byte(name+"\n"), publicKey.noteEncoding...))
	return &Verifier{id, name, binary.BigEndian.Uint32(keyHash[:]), publicKey}, nil
}

// ID returns the cosigner ID.
func (v *Verifier) ID() TrustAnchorID { return v.id }

// PublicKey returns the cosigner's public key.
func (v *Verifier) PublicKey() crypto.PublicKey { return v.publicKey.key }

// Scheme returns the cosigner's signature scheme.
func (v *Verifier) Scheme() Scheme { return v.publicKey.scheme }

// FormatVerifierKey returns the key in the form of signed-note, "Verifier keys", which the log lists of mirrors use.
func (v *Verifier) FormatVerifierKey() string {
	return fmt.Sprintf("%s+%08x+%s", v.name, v.noteKeyID, base64.StdEncoding.EncodeToString(v.publicKey.noteEncoding))
}

// MatchesKey reports whether a signature line names this cosigner's key. It does
// not verify the signature.
func (v *Verifier) MatchesKey(signature NoteSignature) bool {
	return signature.Name == v.name && signature.KeyID == v.noteKeyID
}

// VerifySubtree checks a subtree cosignature, whose timestamp is zero.
func (v *Verifier) VerifySubtree(origin string, s Subtree, hash Hash, signature []byte) error {
	return v.verifyCosignature(0, origin, s, hash, signature)
}

// VerifyCheckpoint returns the cosigner's verified signature line. The error
// wraps ErrMissingSignature or ErrInvalidSignature. The caller checks the origin.
func (v *Verifier) VerifyCheckpoint(c *SignedCheckpoint) (NoteSignature, error) {
	for _, line := range c.Signatures {
		if !v.MatchesKey(line) {
			continue
		}
		signature := line.Signature[min(timestampSize, len(line.Signature)):]
		if err := v.verifyCosignature(line.Timestamp(), c.Origin, Subtree{0, c.Size}, c.Root, signature); err != nil {
			return NoteSignature{}, err
		}
		return line, nil
	}
	return NoteSignature{}, fmt.Errorf("%w of %v on the checkpoint of size %d", ErrMissingSignature, v.id, c.Size)
}

func (v *Verifier) verifyCosignature(timestamp uint64, origin string, s Subtree, hash Hash, signature []byte) error {
	message, err := v.marshalCosignedSubtree(timestamp, origin, s, hash)
	if err != nil {
		return fmt.Errorf("%w of %v: %w", ErrInvalidSignature, v.id, err)
	}
	if !v.publicKey.verify(message, signature) {
		return fmt.Errorf("%w of %v on subtree %v with hash %v", ErrInvalidSignature, v.id, s, hash)
	}
	return nil
}

// marshalCosignedSubtree encodes the signed message (Section 5.3.1).
func (v *Verifier) marshalCosignedSubtree(timestamp uint64, origin string, s Subtree, hash Hash) ([]byte, error) {
	if err := checkName(origin); err != nil {
		return nil, fmt.Errorf("origin: %w", err)
	}
	if !s.IsValid() {
		return nil, fmt.Errorf("%v is not a valid subtree", s)
	}
	if timestamp > math.MaxInt64 {
		return nil, fmt.Errorf("timestamp %d exceeds 2^63-1", timestamp)
	}
	message := append([]byte(cosignedSubtreeLabel), byte(len(v.name)))
	message = append(message, v.name...)
	message = binary.BigEndian.AppendUint64(message, timestamp)
	message = append(message, byte(len(origin)))
	message = append(message, origin...)
	message = binary.BigEndian.AppendUint64(message, s.Start)
	message = binary.BigEndian.AppendUint64(message, s.End)
	return append(message, hash[:]...), nil
}

// Signer makes the cosignatures of one cosigner. It signs what it is given: the
// caller ensures that all signed subtrees are consistent. It is safe for
// concurrent use if its key is.
type Signer struct {
	verifier *Verifier
	key      crypto.Signer
}

// NewSigner returns the signer for an ML-DSA-44 or Ed25519 private key. The
// scheme follows from the key type.
func NewSigner(id TrustAnchorID, key crypto.Signer) (*Signer, error) {
	verifier, err := NewVerifier(id, key.Public())
	if err != nil {
		return nil, err
	}
	return &Signer{verifier, key}, nil
}

// ID returns the cosigner ID.
func (s *Signer) ID() TrustAnchorID { return s.verifier.id }

// Verifier returns the verifier of the signer's cosignatures.
func (s *Signer) Verifier() *Verifier { return s.verifier }

// SignSubtree returns a subtree cosignature, as certificates carry it.
func (s *Signer) SignSubtree(origin string, subtree Subtree, hash Hash) ([]byte, error) {
	return s.signCosignedSubtree(0, origin, subtree, hash)
}

// SignCheckpoint returns a signature line for c. timestamp is in seconds since
// the epoch. If it is not zero, the signature states that c is the largest tree
// that the cosigner has observed.
func (s *Signer) SignCheckpoint(c Checkpoint, timestamp uint64) (NoteSignature, error) {
	signature, err := s.signCosignedSubtree(timestamp, c.Origin, Subtree{0, c.Size}, c.Root)
	if err != nil {
		return NoteSignature{}, err
	}
	return NoteSignature{
		Name:      s.verifier.name,
		KeyID:     s.verifier.noteKeyID,
		Signature: append(binary.BigEndian.AppendUint64(nil, timestamp), signature...),
	}, nil
}

func (s *Signer) signCosignedSubtree(timestamp uint64, origin string, subtree Subtree, hash Hash) ([]byte, error) {
	message, err := s.verifier.marshalCosignedSubtree(timestamp, origin, subtree, hash)
	if err != nil {
		return nil, err
	}
	signature, err := s.signMessage(message)
	if err != nil {
		return nil, fmt.Errorf("sign subtree %v as %v: %w", subtree, s.ID(), err)
	}
	return signature, nil
}

func (s *Signer) signMessage(message []byte) ([]byte, error) {
	signature, err := s.key.Sign(rand.Reader, message, crypto.Hash(0))
	if err == nil && s.verifier.Scheme() == SchemeEd25519Padded {
		signature = padSignature(signature)
	}
	return signature, err
}
