package sequencerapi

import (
	"math/bits"

	"heliotrope.example/mtca/mtc"
)

// maxSingleSubtreeHeight is the height of a segment. A larger subtree could start in a segment that a mirror has
// never stored, and it would lengthen each inclusion proof.
const maxSingleSubtreeHeight = 16

// CoverBatch returns the subtrees that a round signs for the entries [start, end). The second one is usually empty, and the
// first is then the smallest subtree that contains the interval. That halves the signatures of a round and the size of its
// batch record (journal/batch-record-size.md). An interval that crosses a segment boundary gets the pair of
// draft-ietf-plants-merkle-tree-certs-09, Section 4.5.1.
func CoverBatch(start, end uint64) (subtrees [2]mtc.Subtree) {
	if height := bits.Len64(start ^ (end - 1)); start < end && height <= maxSingleSubtreeHeight {
		return [2]mtc.Subtree{{Start: start >> height << height, End: end}, {Start: end, End: end}}
	}
	subtrees[0], subtrees[1] = mtc.CoverInterval(start, end)
	return subtrees
}

// IsCovered reports whether r has entries, and two adjacent, valid subtrees that contain them all and end at r.End.
func (r *BatchRecord) IsCovered() bool {
	left, right := r.Subtrees[0].Subtree, r.Subtrees[1].Subtree
	return r.Start < r.End && left.IsValid() && right.IsValid() && left.Size() > 0 &&
		left.Start <= r.Start && left.End == right.Start && right.End == r.End
}
