package mirrorapi

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/mtc"
)

// Nonce is the random value with which a mirror recognizes a sealed size that was read after its request.
type Nonce [16]byte

// FormatSealedSizePath returns the path, below a log's prefix, of the signed sealed size for nonce.
func FormatSealedSizePath(nonce Nonce) string { return fmt.Sprintf("%s/%x", PathSealedSize, nonce) }

// ParseSealedSizePath is the inverse of FormatSealedSizePath.
func ParseSealedSizePath(path string) (nonce Nonce, ok bool) {
	decoded, _ := hex.DecodeString(strings.TrimPrefix(path, PathSealedSize+"/"))
	copy(nonce[:], decoded)
	return nonce, FormatSealedSizePath(nonce) == path
}

// NonceTree is a Merkle tree (RFC 9162) of nonces, so that one signature covers any number of requests.
type NonceTree struct {
	size   int64
	hashes []tlog.Hash
}

// ReadHashes implements tlog.HashReader. It never fails, so neither do the functions of tlog that use it.
func (t *NonceTree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = t.hashes[index]
	}
	return hashes, nil
}

// Add appends nonce and returns its index.
func (t *NonceTree) Add(nonce Nonce) int64 {
	added, _ := tlog.StoredHashes(t.size, nonce[:], t)
	t.hashes, t.size = append(t.hashes, added...), t.size+1
	return t.size - 1
}

// HashRoot returns the root, or the zero hash if the tree is empty.
func (t *NonceTree) HashRoot() mtc.Hash {
	if t.size == 0 {
		return mtc.Hash{}
	}
	root, _ := tlog.TreeHash(t.size, t)
	return mtc.Hash(root)
}

// MarshalSealedSize returns the response for the nonce with the given index. signature is the result
// of SignSealedSize for the tree's root.
func (t *NonceTree) MarshalSealedSize(index int64, size uint64, signature []byte) []byte {
	body := binary.BigEndian.AppendUint64(nil, size)
	body = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(body, uint32(index)), uint32(t.size))
	body = append(body, signature...)
	proof, _ := tlog.ProveRecord(t.size, index, t)
	for _, hash := range proof {
		body = append(body, hash[:]...)
	}
	return body
}

// SignSealedSize states that the CA had signed no checkpoint of a log beyond size when it learned nonceRoot.
func SignSealedSize(ca *mtc.Signer, origin string, size uint64, nonceRoot mtc.Hash) ([]byte, error) {
	return ca.SignStatement(mtc.LabelSealedSize, marshalSealedSizeStatement(origin, size, nonceRoot))
}

func marshalSealedSizeStatement(origin string, size uint64, nonceRoot mtc.Hash) []byte {
	return slices.Concat(binary.BigEndian.AppendUint64(nil, size), nonceRoot[:], []byte(origin))
}

// VerifySealedSize returns the size in a response of MarshalSealedSize, if ca signed it for origin and nonce.
func VerifySealedSize(ca *mtc.Verifier, origin string, nonce Nonce, body []byte) (uint64, error) {
	var size uint64
	var index, nonceCount uint32
	var signature []byte
	input := cryptobyte.String(body)
	if !input.ReadUint64(&size) || !input.ReadUint32(&index) || !input.ReadUint32(&nonceCount) ||
		!input.ReadBytes(&signature, mtc.SignatureSize) || len(input)%mtc.HashSize != 0 {
		return 0, fmt.Errorf("the response of %d bytes is not a signed sealed size", len(body))
	}
	root, err := mtc.EvaluateInclusionProof(mtc.Subtree{End: uint64(nonceCount)}, uint64(index), mtc.HashLeaf(nonce[:]), mtc.AppendHashes(nil, input))
	if err == nil {
		err = ca.VerifyStatement(mtc.LabelSealedSize, marshalSealedSizeStatement(origin, size, root), signature)
	}
	if err != nil {
		return 0, fmt.Errorf("the sealed size %d is forged or belongs to another request: %w", size, err)
	}
	return size, nil
}
