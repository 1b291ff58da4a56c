package sequenceradmin

import (
	"context"
	"testing"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// checkSyntheticCount counts a range of siteCount certificates, of which the first half have been replaced.
func checkSyntheticCount(t testing.TB, siteCount uint64) {
	var lastReadCount, lastTotalCount uint64
	counter := ReplacementCounter{
		Logs: []LogSummary{{LoggedSize: siteCount + siteCount/2}},
		ListOtherCAs: func(context.Context, *sequencerapi.OverviewRequest) (*OtherCAList, error) {
			return new(OtherCAList), nil
		},
		ListNames: func(_ context.Context, serials *sequencerapi.CertificateQuery) (*sequencerapi.CertificateNames, error) {
			names := &sequencerapi.CertificateNames{Next: serials.End}
			for index := serials.Start.Index(); index < serials.End.Index(); index++ {
				names.NameCounts = append(names.NameCounts, 1)
				names.NameHashes = append(names.NameHashes, index%siteCount*0x9e3779b97f4a7c15)
			}
			return names, nil
		},
		ReportProgress: func(readCount, totalCount uint64) { lastReadCount, lastTotalCount = readCount, totalCount },
	}
	counts, err := counter.CountReplacements(t.Context(), mtc.SerialRange{Start: mtc.NewSerial(1, 0), End: mtc.NewSerial(1, siteCount)})
	if expected := (ReplacementCounts{Total: int(siteCount), Unreplaced: int(siteCount / 2)}); err != nil || counts != expected {
		t.Errorf("counts %+v with error %v, expected %+v", counts, err, expected)
	}
	if size := counter.Logs[0].LoggedSize + siteCount; lastReadCount != size || lastTotalCount != size {
		t.Errorf("the last progress is %d of %d, expected %d", lastReadCount, lastTotalCount, size)
	}
}

func TestCountSpansSeveralPages(t *testing.T) { checkSyntheticCount(t, 3*namePageEntries+2) }

func BenchmarkCountReplacements(b *testing.B) {
	for b.Loop() {
		checkSyntheticCount(b, 40_000_000)
	}
}
