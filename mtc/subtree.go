package mtc

import (
	"fmt"
	"math/bits"
)

// Subtree is the half-open interval [Start, End) of log entries (Section 4.1).
type Subtree struct {
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

// IsValid reports whether Start <= End and Start is a multiple of the size
// rounded up to a power of two.
func (s Subtree) IsValid() bool {
	if s.Start >= s.End {
		return s.Start == s.End
	}
	return bits.TrailingZeros64(s.Start) >= bits.Len64(s.Size()-1)
}

// Contains reports whether the entry at index is in the subtree.
func (s Subtree) Contains(index uint64) bool {
	return s.Start <= index && index < s.End
}

// Size returns the number of entries in the subtree.
func (s Subtree) Size() uint64 {
	return s.End - s.Start
}

// String formats the subtree as "[Start, End)".
func (s Subtree) String() string {
	return fmt.Sprintf("[%d, %d)", s.Start, s.End)
}

// Split returns the children of a subtree that has at least two entries.
func (s Subtree) Split() (left, right Subtree) {
	middle := s.Start + getLeftSize(s.Size())
	return Subtree{s.Start, middle}, Subtree{middle, s.End}
}

// getLeftSize returns the largest power of two below size, which is at least 2.
func getLeftSize(size uint64) uint64 {
	return 1 << (bits.Len64(size-1) - 1)
}

// CoverInterval returns the two subtrees that cover [start, end), where
// start <= end (Section 4.5.1). The left subtree may begin before start. The
// right subtree is empty if the interval has fewer than two entries.
func CoverInterval(start, end uint64) (left, right Subtree) {
	if end-start <= 1 {
		return Subtree{start, end}, Subtree{end, end}
	}
	last := end - 1
	mask := uint64(1)<<(bits.Len64(start^last)-1) - 1
	middle := last &^ mask
	leftHeight := bits.Len64(^start & mask)
	return Subtree{start >> leftHeight << leftHeight, middle}, Subtree{middle, end}
}

// HashReader provides the hashes of a log's perfect subtrees.
type HashReader interface {
	// ReadHash returns the hash of [index<<level, (index+1)<<level).
	ReadHash(level int, index uint64) (Hash, error)
}

// LeafHashes is a HashReader over all leaf hashes of a log. It recomputes
// interior nodes on each read, so it suits small logs only.
type LeafHashes []Hash

// ReadHash implements HashReader.
func (l LeafHashes) ReadHash(level int, index uint64) (Hash, error) {
	if index >= uint64(len(l))>>level {
		return Hash{}, fmt.Errorf("node %d of level %d is outside the tree of size %d", index, level, len(l))
	}
	return HashLeaves(l[index<<level : (index+1)<<level]), nil
}

// HashSubtree returns the hash of a subtree. It reads one node for each set bit
// of the subtree's size.
func HashSubtree(r HashReader, s Subtree) (Hash, error) {
	if !s.IsValid() {
		return Hash{}, fmt.Errorf("%v is not a valid subtree", s)
	}
	if s.Size() == 0 {
		return HashEmpty(), nil
	}
	var hash Hash
	for end := s.End; end > s.Start; {
		level := bits.TrailingZeros64(end - s.Start)
		node, err := r.ReadHash(level, end>>level-1)
		if err != nil {
			return Hash{}, err
		}
		if end == s.End {
			hash = node
		} else {
			hash = HashChildren(node, hash)
		}
		end -= 1 << level
	}
	return hash, nil
}
