package mtc

import (
	"fmt"
	"math/bits"
)

// ProveInclusion returns the inclusion proof of the entry at index in a subtree
// (Section 4.3), ordered from the leaf to the root.
func ProveInclusion(r HashReader, s Subtree, index uint64) ([]Hash, error) {
	if err := checkIndex(s, index); err != nil {
		return nil, err
	}
	proof := make([]Hash, countInclusionHashes(s, index))
	for i := len(proof) - 1; i >= 0; i-- {
		child, sibling := s.Split()
		if !child.Contains(index) {
			child, sibling = sibling, child
		}
		var err error
		if proof[i], err = HashSubtree(r, sibling); err != nil {
			return nil, err
		}
		s = child
	}
	return proof, nil
}

// EvaluateInclusionProof returns the subtree hash that an inclusion proof
// implies (Section 4.3.2). The caller compares it with a trusted hash. It does
// not allocate for a well-formed proof.
func EvaluateInclusionProof(s Subtree, index uint64, leafHash Hash, proof []Hash) (Hash, error) {
	if err := checkInclusionProofShape(s, index, len(proof)); err != nil {
		return Hash{}, err
	}
	offset, innerLength := index-s.Start, countInnerHashes(s, index)
	hash := leafHash
	for level := range proof {
		if level < innerLength && offset>>level&1 == 0 {
			hash = HashChildren(hash, proof[level])
		} else {
			hash = HashChildren(proof[level], hash)
		}
	}
	return hash, nil
}

func checkInclusionProofShape(s Subtree, index uint64, hashCount int) error {
	if err := checkIndex(s, index); err != nil {
		return err
	}
	if expected := countInclusionHashes(s, index); hashCount != expected {
		return fmt.Errorf("inclusion proof of index %d in subtree %v has %d hashes, expected %d", index, s, hashCount, expected)
	}
	return nil
}

func checkIndex(s Subtree, index uint64) error {
	if !s.IsValid() {
		return fmt.Errorf("%v is not a valid subtree", s)
	}
	if !s.Contains(index) {
		return fmt.Errorf("index %d is outside subtree %v", index, s)
	}
	return nil
}

// countInnerHashes returns the number of levels below the node at which the
// path from index joins the subtree's right edge. Each has a sibling.
func countInnerHashes(s Subtree, index uint64) int {
	return bits.Len64((index - s.Start) ^ (s.Size() - 1))
}

// countInclusionHashes returns the length of an inclusion proof. On the right
// edge, only a right child has a sibling.
func countInclusionHashes(s Subtree, index uint64) int {
	innerLength := countInnerHashes(s, index)
	return innerLength + bits.OnesCount64((index-s.Start)>>innerLength)
}
