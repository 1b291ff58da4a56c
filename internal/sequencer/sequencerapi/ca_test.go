package sequencerapi

import (
	"slices"
	"testing"

	"heliotrope.example/mtca/mtc"
)

func TestSerialsOfDifferentCAsAreDistinct(t *testing.T) {
	for index := range CAIndex(64) {
		for logNumber := range uint16(LogsPerCA + 2) {
			public := mtc.NewSerial(logNumber, mtc.MaxTreeSize)
			serial := index.ToClusterSerial(public)
			if logNumber == 0 || logNumber > LogsPerCA {
				if serial != 0 {
					t.Errorf("CA %d converts %s to %s, expected 0", index, public.Format(), serial.Format())
				}
			} else if FindCAIndex(serial.LogNumber()) != index || ToPublicSerial(serial) != public || !index.GetSerials().Contains(serial) {
				t.Errorf("CA %d converts %s to %s, which does not convert back", index, public.Format(), serial.Format())
			}
		}
	}
}

func TestRangeIsDividedBetweenCAs(t *testing.T) {
	ranges := []mtc.SerialRange{{Start: mtc.NewSerial(1, 7), End: mtc.NewSerial(6, 3)}}
	for index, expected := range [][]mtc.SerialRange{
		{{Start: mtc.NewSerial(1, 7), End: mtc.NewSerial(6, 0)}}, {{Start: mtc.NewSerial(1, 0), End: mtc.NewSerial(1, 3)}}, nil,
	} {
		if actual := CAIndex(index).ToPublicRanges(ranges); !slices.Equal(actual, expected) {
			t.Errorf("CA %d has the ranges %v, expected %v", index, actual, expected)
		}
	}
}
