package mtc

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
)

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

// Hash is a SHA-256 Merkle tree hash. Its text form is base64.
type Hash [HashSize]byte

// Domain separation prefixes of RFC 9162, Section 2.1.1.
const (
	leafPrefix = 0x00
	nodePrefix = 0x01
)

// AppendHashes appends the whole hashes that are concatenated in data to destination.
func AppendHashes(destination []Hash, data []byte) []Hash {
	destination = slices.Grow(destination, len(data)/HashSize)
	for ; len(data) >= HashSize; data = data[HashSize:] {
		destination = append(destination, Hash(data))
	}
	return destination
}

// HashLeaf returns the leaf hash of a log entry. It does not allocate.
func HashLeaf(entry []byte) Hash {
	var hash Hash
	digest := sha256.New()
	digest.Write([]byte{leafPrefix})
	digest.Write(entry)
	digest.Sum(hash[:0])
	return hash
}

// HashChildren returns the hash of an interior node. It does not allocate.
func HashChildren(left, right Hash) Hash {
	var input [1 + 2*HashSize]byte
	input[0] = nodePrefix
	*(*Hash)(input[1:]) = left
	*(*Hash)(input[1+HashSize:]) = right
	return sha256.Sum256(input[:])
}

// HashEmpty returns the hash of a tree or subtree without entries.
func HashEmpty() Hash {
	return sha256.Sum256(nil)
}

// HashLeaves returns the hash of the tree that has the given leaf hashes. It
// also accepts consecutive nodes of one level in place of leaves.
func HashLeaves(leafHashes []Hash) Hash {
	switch len(leafHashes) {
	case 0:
		return HashEmpty()
	case 1:
		return leafHashes[0]
	}
	split := getLeftSize(uint64(len(leafHashes)))
	return HashChildren(HashLeaves(leafHashes[:split]), HashLeaves(leafHashes[split:]))
}

// ParseHash decodes the canonical base64 form of a hash.
func ParseHash(text string) (Hash, error) {
	decoded, err := DecodeBase64(text)
	if err != nil || len(decoded) != HashSize {
		return Hash{}, fmt.Errorf("hash %.64q is not the base64 encoding of %d bytes", text, HashSize)
	}
	return Hash(decoded), nil
}

// String returns the hash in base64.
func (h Hash) String() string {
	return base64.StdEncoding.EncodeToString(h[:])
}

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, h[:]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) (err error) {
	*h, err = ParseHash(string(text))
	return err
}
