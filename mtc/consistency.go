package mtc

import (
	"errors"
	"fmt"
	"slices"
)

// ErrInconsistent reports that a subtree is not proven to be part of a tree.
var ErrInconsistent = errors.New("consistency proof does not verify")

// ProveConsistency returns the proof that a subtree is part of the tree of size
// treeSize (Section 4.4.1). With s.Start == 0 it is the consistency proof of
// RFC 9162 between two tree sizes.
func ProveConsistency(r HashReader, s Subtree, treeSize uint64) ([]Hash, error) {
	if err := checkContainment(s, treeSize); err != nil {
		return nil, err
	}
	if s.Size() == 0 {
		return nil, nil
	}
	// Descend from the root to the largest node that ends where s ends and
	// lies inside s.
	var nodes []Subtree
	node := Subtree{0, treeSize}
	for node.End != s.End || node.Start < s.Start {
		child, sibling := node.Split()
		if s.End > child.End {
			child, sibling = sibling, child
		}
		nodes = append(nodes, sibling)
		node = child
	}
	if node != s {
		nodes = append(nodes, node)
	}
	slices.Reverse(nodes)
	proof := make([]Hash, len(nodes))
	for i := range nodes {
		var err error
		if proof[i], err = HashSubtree(r, nodes[i]); err != nil {
			return nil, err
		}
	}
	return proof, nil
}

// VerifyConsistencyProof checks that the subtree s with hash subtreeHash is part
// of the tree with the given size and root (Section 4.4.3). A proof that does
// not verify gives an error that wraps ErrInconsistent.
func VerifyConsistencyProof(s Subtree, subtreeHash Hash, treeSize uint64, root Hash, proof []Hash) error {
	if err := checkContainment(s, treeSize); err != nil {
		return err
	}
	var consistent bool
	if s.Size() == 0 {
		consistent = len(proof) == 0 && subtreeHash == HashEmpty() && (treeSize != 0 || root == HashEmpty())
	} else {
		provenHash, provenRoot, ok := evaluateConsistencyProof(s, subtreeHash, Subtree{0, treeSize}, proof)
		consistent = ok && provenHash == subtreeHash && provenRoot == root
	}
	if !consistent {
		return fmt.Errorf("%w: subtree %v with hash %v, tree of size %d with root %v, %d proof hashes",
			ErrInconsistent, s, subtreeHash, treeSize, root, len(proof))
	}
	return nil
}

// evaluateConsistencyProof mirrors the descent of ProveConsistency. It returns
// the hash of the intersection of s and node, and the hash of node. ok is false
// if the proof has the wrong length.
func evaluateConsistencyProof(s Subtree, subtreeHash Hash, node Subtree, proof []Hash) (intersectionHash, nodeHash Hash, ok bool) {
	if node == s {
		return subtreeHash, subtreeHash, len(proof) == 0
	}
	if len(proof) == 0 {
		return Hash{}, Hash{}, false
	}
	last, rest := proof[len(proof)-1], proof[:len(proof)-1]
	if node.End == s.End && node.Start >= s.Start {
		return last, last, len(rest) == 0
	}
	left, right := node.Split()
	if s.End <= left.End {
		intersectionHash, nodeHash, ok = evaluateConsistencyProof(s, subtreeHash, left, rest)
		return intersectionHash, HashChildren(nodeHash, last), ok
	}
	intersectionHash, nodeHash, ok = evaluateConsistencyProof(s, subtreeHash, right, rest)
	if s.Start < left.End {
		intersectionHash = HashChildren(last, intersectionHash)
	}
	return intersectionHash, HashChildren(last, nodeHash), ok
}

func checkContainment(s Subtree, treeSize uint64) error {
	if !s.IsValid() || s.End > treeSize {
		return fmt.Errorf("%v is not a valid subtree of a tree of size %d", s, treeSize)
	}
	return nil
}
