package reader

import (
	"errors"
	"io"
	"testing"

	"heliotrope.example/mtca/mtc"
)

func TestSummaryCacheIsBoundedAndKeepsNoFailure(t *testing.T) {
	var cache summaryCache[int]
	readCount := 0
	for key := range 100 {
		if _, err := cache.loadSummary(mtc.Serial(key), 10, func() (int, error) { return 0, io.EOF }); !errors.Is(err, io.EOF) {
			t.Fatalf("a failed read returned %v", err)
		}
		for range 2 {
			value, err := cache.loadSummary(mtc.Serial(key), 10, func() (int, error) {
				readCount++
				return key, nil
			})
			if value != key || err != nil {
				t.Fatalf("value of %d is %d, error %v", key, value, err)
			}
		}
	}
	if readCount != 100 || len(cache.values) != 10 {
		t.Errorf("%d reads and %d values, expected 100 and 10", readCount, len(cache.values))
	}
}

func TestNullEntryHasNoValidity(t *testing.T) {
	summary, err := summarizeValidity([][]byte{mtc.NullEntry()})
	if err != nil || summary.periods[summary.periodIndexes[0]] != (validityPeriod{}) {
		t.Errorf("summary of a null entry is %+v, error %v", summary, err)
	}
}
