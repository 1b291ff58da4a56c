package sequenceradmin

import (
	"testing"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

func TestIssuedEndIsUnknownIfTheOmittedNodesCanHideACertificate(t *testing.T) {
	known, unknown := mtc.NewSerial(1, 7), mtc.NewSerial(2, 0)
	for _, test := range []struct {
		mirrorCount, readerCount int
		expected                 mtc.Serial
	}{{0, 0, known}, {2, 0, known}, {3, 0, unknown}, {1, 2, known}, {2, 1, unknown}} {
		waiver := sequencerapi.Waiver{MirrorIDs: make([]string, test.mirrorCount), ReaderIndexes: make([]int, test.readerCount)}
		r := &restore{Service: &Service{MirrorQuorum: 3}, sources: &sources{waiver: waiver}, logNumber: 1, largestSize: 7}
		if end := r.findIssuedEnd(); end != test.expected {
			t.Errorf("without %d mirrors and %d readers, the end is %s, expected %s", test.mirrorCount, test.readerCount, end.Describe(), test.expected.Describe())
		}
	}
}
