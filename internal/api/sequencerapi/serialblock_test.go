package sequencerapi

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"heliotrope.example/mtca/mtc"
)

func TestSerialBlockEqualsASortedSlice(t *testing.T) {
	const maxListedCount = blockBitmapBytes / blockOffsetBytes
	random, start := rand.New(rand.NewPCG(1, 2)), mtc.NewSerial(3, 5*BlockLength)
	for _, count := range []int{1, 1000, maxListedCount, maxListedCount + 1, BlockLength} {
		var serials []mtc.Serial
		for _, offset := range random.Perm(BlockLength)[:count] {
			serials = append(serials, start+mtc.Serial(offset))
		}
		slices.Sort(serials)
		blocks := SplitIntoBlocks(slices.Values(slices.Concat([]mtc.Serial{start - 1}, serials, []mtc.Serial{start + BlockLength})))
		block := &blocks[1]
		if err := block.Validate(); err != nil || len(blocks) != 3 || block.Count() != count || block.GetEnd() != serials[count-1]+1 ||
			len(block.Data) != min(count*blockOffsetBytes, blockBitmapBytes) || !slices.Equal(slices.Collect(block.All()), serials) {
			t.Fatalf("%d serial numbers: %d blocks, %d members in %d bytes, error %v", count, len(blocks), block.Count(), len(block.Data), err)
		}
		for _, serial := range []mtc.Serial{0, start - 1, start, serials[count/2], serials[count/2] + 1, start + BlockLength - 1, start + BlockLength, start + 1<<24} {
			index, isMember := slices.BinarySearch(serials, serial)
			if block.Contains(serial) != isMember || !slices.Equal(slices.Collect(block.From(serial)), serials[index:]) {
				t.Errorf("%d serial numbers: Contains or From is wrong for %s, whose membership is %v", count, serial.Describe(), isMember)
			}
		}
	}
}

func FuzzSerialBlock(f *testing.F) {
	start := uint64(mtc.NewSerial(1, 0))
	for _, data := range [][]byte{nil, {0, 0, 1, 0, 0, 2}, {0, 0, 2, 0, 0, 2}, {16, 0, 0}, {1}, make([]byte, blockBitmapBytes), bytes.Repeat([]byte{0x55}, blockBitmapBytes)} {
		f.Add(start, data)
	}
	f.Add(start+1, []byte{0, 0, 1})
	f.Fuzz(func(t *testing.T, start uint64, data []byte) {
		block := SerialBlock{mtc.Serial(start), data}
		if block.Validate() != nil {
			return
		}
		serials := slices.Compact(slices.Sorted(block.All()))
		if blocks := SplitIntoBlocks(slices.Values(serials)); len(blocks) != 1 || blocks[0].Start != block.Start || !bytes.Equal(blocks[0].Data, data) {
			t.Errorf("the valid block at %#x with %d bytes is not canonical", start, len(data))
		}
	})
}

func TestCertifiedMembersOfASetOrRangeStayDeferrable(t *testing.T) {
	const first = mtc.Serial(1 << 48)
	set := &RevokedSet{Serials: SplitIntoBlocks(slices.Values([]mtc.Serial{first + 1, first + 3, first + 5}))[0]}
	for _, event := range []Event{{RevokedSet: set}, {RevokedRange: &RevokedRange{Start: first + 1, End: first + 6}}} {
		for certifiedEnd, expectedEnd := range map[mtc.Serial]mtc.Serial{first + 1: 0, first + 4: first + 4, first + 9: first + 6} {
			certified := event.OmitUncertified(certifiedEnd)
			if certified.IsDeferrable(certifiedEnd) != (expectedEnd != 0) || expectedEnd != 0 && certified.GetRevokedEnd() != expectedEnd || event.GetRevokedEnd() != first+6 {
				t.Errorf("below %v, %+v ends at %v, expected %v", certifiedEnd, event, certified.GetRevokedEnd(), expectedEnd)
			}
		}
	}
}
