package mtc

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

const maxCosignatureListSize = 1<<24 - 1

// Cosignature is a cosigner's signature on a subtree.
type Cosignature struct {
	CosignerID TrustAnchorID
	Signature  []byte
}

// Proof is an MTCProof, the signature value of a certificate (Section 6.2).
type Proof struct {
	// Extensions equals the log entry's extension list, without its length prefix.
	Extensions     []byte
	Subtree        Subtree
	InclusionProof []Hash
	// Cosignatures is in the order of SortCosignatures, without repeated IDs.
	// A landmark-relative certificate needs none, but may have some (Section 6.4.4).
	Cosignatures []Cosignature
}

// SortCosignatures sorts cosignatures into the order that a Proof requires.
func SortCosignatures(cosignatures []Cosignature) {
	slices.SortFunc(cosignatures, func(a, b Cosignature) int { return a.CosignerID.Compare(b.CosignerID) })
}

// FindSignature returns the unverified signature of a cosigner.
func (p *Proof) FindSignature(cosignerID TrustAnchorID) (signature []byte, found bool) {
	i := slices.IndexFunc(p.Cosignatures, func(c Cosignature) bool { return c.CosignerID == cosignerID })
	if i < 0 {
		return nil, false
	}
	return p.Cosignatures[i].Signature, true
}

// measureCosignatures checks a cosignature list and returns its encoded size,
// without the length prefix.
func measureCosignatures(cosignatures []Cosignature) (size int, err error) {
	var previousID TrustAnchorID
	for _, cosignature := range cosignatures {
		id := cosignature.CosignerID
		if len(id) == 0 || len(id) > MaxTrustAnchorIDLength {
			return 0, fmt.Errorf("cosigner ID has %d bytes, expected 1 to %d", len(id), MaxTrustAnchorIDLength)
		}
		if id.Compare(previousID) <= 0 {
			return 0, fmt.Errorf("cosigner ID %v is repeated or out of order after %v", id, previousID)
		}
		size += 1 + len(id) + 2 + len(cosignature.Signature)
		if len(cosignature.Signature) > math.MaxUint16 || size > maxCosignatureListSize {
			return 0, fmt.Errorf("cosignature of %v with %d bytes does not fit in a proof", id, len(cosignature.Signature))
		}
		previousID = id
	}
	return size, nil
}

func appendCosignatures(dst []byte, cosignatures []Cosignature) []byte {
	for _, cosignature := range cosignatures {
		dst = append(append(dst, byte(len(cosignature.CosignerID))), cosignature.CosignerID...)
		dst = append(appendUint(dst, uint64(len(cosignature.Signature)), 2), cosignature.Signature...)
	}
	return dst
}

// getPrefixSize returns the number of bytes that appendPrefix appends.
func (p *Proof) getPrefixSize() int {
	return 2 + len(p.Extensions) + 6 + 6 + 2 + HashSize*len(p.InclusionProof) + 3
}

// appendPrefix appends the proof up to and including the length prefix of the
// cosignature list.
func (p *Proof) appendPrefix(dst []byte, cosignaturesSize int) []byte {
	dst = append(appendUint(dst, uint64(len(p.Extensions)), 2), p.Extensions...)
	dst = appendUint(dst, p.Subtree.Start, 6)
	dst = appendUint(dst, p.Subtree.End, 6)
	dst = appendUint(dst, uint64(HashSize*len(p.InclusionProof)), 2)
	for i := range p.InclusionProof {
		dst = append(dst, p.InclusionProof[i][:]...)
	}
	return appendUint(dst, uint64(cosignaturesSize), 3)
}

// parseProof decodes an MTCProof. The result aliases input.
func parseProof(input cryptobyte.String) (Proof, error) {
	var proof Proof
	var hashes, cosignatures cryptobyte.String
	if !readEntryExtensions(&input, &proof.Extensions) ||
		!input.ReadUint48(&proof.Subtree.Start) || !input.ReadUint48(&proof.Subtree.End) ||
		!input.ReadUint16LengthPrefixed(&hashes) || len(hashes)%HashSize != 0 ||
		!input.ReadUint24LengthPrefixed(&cosignatures) || !input.Empty() {
		return Proof{}, errors.New("malformed MTCProof")
	}
	proof.InclusionProof = AppendHashes(nil, hashes)
	for !cosignatures.Empty() {
		var id, signature cryptobyte.String
		if !cosignatures.ReadUint8LengthPrefixed(&id) || !cosignatures.ReadUint16LengthPrefixed(&signature) {
			return Proof{}, errors.New("malformed cosignature list in MTCProof")
		}
		proof.Cosignatures = append(proof.Cosignatures, Cosignature{TrustAnchorID(id), signature})
	}
	_, err := measureCosignatures(proof.Cosignatures)
	return proof, err
}
