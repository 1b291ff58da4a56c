package mtc

import (
	"fmt"
	"iter"
	"math/bits"
)

// A landmark proof shows that the subtrees of consecutive landmarks all belong to
// the tree of the last one. It is an extension of this project. It replaces the
// two subtree consistency proofs per landmark of Section 7.4, or the tiles from
// which a client would compute them; see journal/snapshot-refresh.md.
//
// With tree sizes s[0] < s[1] < ... < s[n], where s[0] belongs to the landmark
// before the first, the proof is the concatenation of ProveLandmarkPrefix(s[0])
// and ProveLandmark(s[i-1], s[i]) for each i from 1 to n. These are the hashes of
// perfect subtrees that partition [0, s[n]), from left to right.

// ProveLandmarkPrefix returns the first part of a landmark proof, which covers
// the entries below size.
func ProveLandmarkPrefix(r HashReader, size uint64) ([]byte, error) {
	return appendPartition(nil, r, 0, size)
}

// ProveLandmark returns the part of a landmark proof for the landmark that adds
// the entries [previousSize, size).
func ProveLandmark(r HashReader, previousSize, size uint64) ([]byte, error) {
	left, right := CoverInterval(previousSize, size)
	proof, err := appendPartition(nil, r, previousSize, left.End)
	if err != nil {
		return nil, err
	}
	return appendPartition(proof, r, right.Start, right.End)
}

func appendPartition(dst []byte, r HashReader, start, end uint64) ([]byte, error) {
	for node := range partitionInterval(start, end) {
		hash, err := HashSubtree(r, node)
		if err != nil {
			return nil, err
		}
		dst = append(dst, hash[:]...)
	}
	return dst, nil
}

// partitionInterval yields the fewest perfect subtrees whose union is [start, end).
func partitionInterval(start, end uint64) iter.Seq[Subtree] {
	return func(yield func(Subtree) bool) {
		for start < end {
			size := uint64(1) << min(bits.TrailingZeros64(start), bits.Len64(end-start)-1)
			if !yield(Subtree{start, start + size}) {
				return
			}
			start += size
		}
	}
}

// EvaluateLandmarkProof returns what a landmark proof implies: the left and right subtree
// hashes of each of landmarks[1:], and the root at the size of the last landmark.
// The hashes are authentic if the root is. landmarks is oldest first.
func EvaluateLandmarkProof(landmarks []Landmark, proof []byte) (subtreeHashes []Hash, root Hash, err error) {
	if len(landmarks) == 0 {
		return nil, Hash{}, fmt.Errorf("landmark proof of %d bytes has no landmarks", len(proof))
	}
	evaluator := partitionEvaluator{proof: proof}
	evaluator.extend(landmarks[0].Size)
	for _, landmark := range landmarks[1:] {
		if landmark.Size <= evaluator.size {
			return nil, Hash{}, fmt.Errorf("size %d of landmark %d does not exceed %d", landmark.Size, landmark.Number, evaluator.size)
		}
		left, right := CoverInterval(evaluator.size, landmark.Size)
		evaluator.extend(left.End)
		leftHash := evaluator.hashSuffix(left.Start)
		evaluator.extend(right.End)
		subtreeHashes = append(subtreeHashes, leftHash, evaluator.hashSuffix(right.Start))
	}
	if expected := evaluator.hashCount * HashSize; len(proof) != expected {
		return nil, Hash{}, fmt.Errorf("landmark proof has %d bytes, expected %d", len(proof), expected)
	}
	return subtreeHashes, evaluator.hashSuffix(0), nil
}

// partitionEvaluator folds the hashes of a partition of [0, size) into a stack.
type partitionEvaluator struct {
	proof     []byte
	hashCount int // hashes consumed; may exceed those in proof
	size      uint64
	// stack partitions [0, size). Siblings are merged only when a later node is
	// pushed, so that hashSuffix can still hash either one.
	stack []hashedSubtree
}

type hashedSubtree struct {
	Subtree
	hash Hash
}

// extend consumes the hashes of the entries up to end.
func (e *partitionEvaluator) extend(end uint64) {
	for node := range partitionInterval(e.size, end) {
		for n := len(e.stack); n >= 2 && e.stack[n-2].Size() == e.stack[n-1].Size(); n-- {
			left, right := &e.stack[n-2], &e.stack[n-1]
			left.End, left.hash = right.End, HashChildren(left.hash, right.hash)
			e.stack = e.stack[:n-1]
		}
		var hash Hash
		copy(hash[:], e.proof[min(e.hashCount*HashSize, len(e.proof)):])
		e.hashCount++
		e.stack = append(e.stack, hashedSubtree{node, hash})
	}
	e.size = end
}

// hashSuffix returns the hash of the subtree [start, size).
func (e *partitionEvaluator) hashSuffix(start uint64) Hash {
	if start == e.size {
		return HashEmpty()
	}
	i := len(e.stack) - 1
	hash := e.stack[i].hash
	for i--; i >= 0 && e.stack[i].Start >= start; i-- {
		hash = HashChildren(e.stack[i].hash, hash)
	}
	return hash
}
