package sequencerapi

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"heliotrope.example/mtca/mtc"
)

func TestSingleCoverIsTheSmallestSubtree(t *testing.T) {
	for end := uint64(1); end <= 130; end++ {
		for start := range end {
			expected := mtc.Subtree{Start: start, End: end}
			for !expected.IsValid() {
				expected.Start--
			}
			if cover := CoverWithSingle(start, end); cover != [2]mtc.Subtree{expected, {Start: end, End: end}} {
				t.Fatalf("[%d, %d) is covered by %v, expected %v alone", start, end, cover, expected)
			}
		}
	}
}

func TestBatchesRarelyNeedTwoSubtreesAndProofsStayShort(t *testing.T) {
	const batchCount = 100_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, meanSize := range []uint64{2, 18, 300, 6400} {
		pairCount, start := 0, uint64(10_000_000_000)
		for range batchCount {
			size := 1 + random.Uint64N(2*meanSize)
			cover := CoverBatch(start, start+size)
			if cover[1].Size() > 0 {
				pairCount++
			}
			if height := bits.Len64(cover[0].Size() - 1); height > bits.Len64(size-1)+maxExtraProofHashes {
				t.Fatalf("%d entries from %d have proofs of %d hashes", size, start, height)
			}
			start += size
		}
		if pairCount == 0 || pairCount > batchCount/100 {
			t.Errorf("%d of %d batches of mean size %d have two subtrees, expected some and at most 1%%", pairCount, batchCount, meanSize)
		}
	}
}
