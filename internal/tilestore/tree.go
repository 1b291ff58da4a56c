package tilestore

import (
	"slices"

	"heliotrope.example/mtca/mtc"
)

const hashSize = mtc.HashSize

// hashTree is an append-only Merkle tree in memory. levels[k][i] is the hash of leaves
// [i<<k, (i+1)<<k). Elements never change, so a copy of a level's slice header needs no lock.
type hashTree struct {
	levels [][]mtc.Hash
}

// newHashTree returns an empty tree with capacity for 2^height leaves.
func newHashTree(height int) hashTree {
	tree := hashTree{levels: make([][]mtc.Hash, height+1)}
	storage := make([]mtc.Hash, 2<<height)
	for level := range tree.levels {
		width := 1 << (height - level)
		tree.levels[level], storage = storage[:0:width], storage[width:]
	}
	return tree
}

// appendLeaves adds leaves and every node that they complete.
func (t *hashTree) appendLeaves(leaves ...mtc.Hash) {
	if len(t.levels) == 0 {
		t.levels = append(t.levels, nil)
	}
	t.levels[0] = append(t.levels[0], leaves...)
	for level := 0; len(t.levels[level]) >= 2; level++ {
		if level+1 == len(t.levels) {
			t.levels = append(t.levels, nil)
		}
		children, parents := t.levels[level], t.levels[level+1]
		for i := 2 * len(parents); i+1 < len(children); i += 2 {
			parents = append(parents, mtc.HashChildren(children[i], children[i+1]))
		}
		t.levels[level+1] = parents
	}
}

// hashPerfectTree returns the root over concatenated hashes, whose count is a power of two.
func hashPerfectTree(hashes []byte) mtc.Hash {
	if len(hashes) == hashSize {
		return mtc.Hash(hashes)
	}
	half := len(hashes) / 2
	return mtc.HashChildren(hashPerfectTree(hashes[:half]), hashPerfectTree(hashes[half:]))
}

// AppendHashes appends the concatenation of hashes, the encoding of a tile, to destination.
func AppendHashes(destination []byte, hashes []mtc.Hash) []byte {
	destination = slices.Grow(destination, len(hashes)*hashSize)
	for i := range hashes {
		destination = append(destination, hashes[i][:]...)
	}
	return destination
}

// HashEntries returns the leaf hash of each entry.
func HashEntries(entries [][]byte) []mtc.Hash {
	hashes := make([]mtc.Hash, len(entries))
	for i, entry := range entries {
		hashes[i] = mtc.HashLeaf(entry)
	}
	return hashes
}
