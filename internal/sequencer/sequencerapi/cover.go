package sequencerapi

import (
	"math/bits"

	"heliotrope.example/mtca/mtc"
)

// maxExtraProofHashes bounds what a single subtree adds to an inclusion proof. Under 1% of all intervals exceed it.
const maxExtraProofHashes = 7

// CoverWithPair returns the subtrees of draft-ietf-plants-merkle-tree-certs-09, Section 4.5, for [start, end).
func CoverWithPair(start, end uint64) [2]mtc.Subtree {
	left, right := mtc.CoverInterval(start, end)
	return [2]mtc.Subtree{left, right}
}

// CoverWithSingle returns the smallest subtree that contains [start, end) and ends at end, and an empty subtree.
func CoverWithSingle(start, end uint64) [2]mtc.Subtree {
	if start < end {
		height := bits.Len64(start ^ (end - 1))
		start = start >> height << height
	}
	return [2]mtc.Subtree{{Start: start, End: end}, {Start: end, End: end}}
}

// CoverBatch prefers a single subtree, which halves the size of a batch record and the number of subtree signatures
// (journal/sequencer-rounds.md).
func CoverBatch(start, end uint64) [2]mtc.Subtree {
	single := CoverWithSingle(start, end)
	if start < end && bits.Len64(single[0].Size()-1) > bits.Len64(end-start-1)+maxExtraProofHashes {
		return CoverWithPair(start, end)
	}
	return single
}
