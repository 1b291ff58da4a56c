package monitor

import (
	"testing"

	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func TestCRLEntryInARevokedRangeIsNotMissingFromTheList(t *testing.T) {
	var entries, listed verify.SerialSet
	entries.Add(mtc.NewSerial(1, 5))
	for end, expected := range map[uint64]bool{5: true, 6: false} {
		revoked := mtc.SerialRange{Start: mtc.NewSerial(1, 0), End: mtc.NewSerial(1, end)}
		if _, found := findMissingSerial(&entries, &listed, nil, revoked); found != expected {
			t.Errorf("with a range that ends at %d, found is %t", end, found)
		}
	}
}
