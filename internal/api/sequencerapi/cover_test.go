package sequencerapi

import "testing"

func TestCoverBatchStaysWithinTheSegmentsOfItsInterval(t *testing.T) {
	const segmentSize = 1 << maxSingleSubtreeHeight
	for _, base := range []uint64{0, segmentSize - 65, 1<<40 - 65} {
		for start := base; start < base+130; start++ {
			for end := start + 1; end <= base+130; end++ {
				subtrees := CoverBatch(start, end)
				record := BatchRecord{Start: start, End: end, Subtrees: [2]SignedSubtree{{Subtree: subtrees[0]}, {Subtree: subtrees[1]}}}
				isSingle := start/segmentSize == (end-1)/segmentSize
				if !record.IsCovered() || subtrees[0].Start/segmentSize != start/segmentSize || (subtrees[1].Size() == 0) != isSingle {
					t.Fatalf("CoverBatch(%d, %d) = %v", start, end, subtrees)
				}
			}
		}
	}
}

func TestIsCoveredRejectsMalformedSubtrees(t *testing.T) {
	for name, bounds := range map[string][4]uint64{
		"starts late": {6, 8, 8, 10}, "ends early": {4, 8, 8, 9}, "ends late": {4, 8, 8, 11}, "gap": {4, 6, 8, 10},
		"unaligned": {5, 10, 10, 10}, "empty first subtree": {0, 0, 0, 10},
	} {
		record := BatchRecord{Start: 5, End: 10}
		left, right := &record.Subtrees[0].Subtree, &record.Subtrees[1].Subtree
		left.Start, left.End, right.Start, right.End = bounds[0], bounds[1], bounds[2], bounds[3]
		if record.IsCovered() {
			t.Errorf("%s: %v and %v cover [5, 10)", name, left, right)
		}
	}
}
