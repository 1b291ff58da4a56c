package certificates

import (
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// suggestTestRenewal returns the renewal information of a certificate of 7 days.
func suggestTestRenewal(index uint64, notBefore time.Time, status readerapi.SerialStatus) *acme.RenewalInfo {
	status.Entry = readerapi.EntrySummary{NotBefore: notBefore.Unix(), NotAfter: notBefore.Add(168 * time.Hour).Unix()}
	return SuggestRenewal(mtc.NewSerial(1, index), &status)
}

func TestRenewalWindowsAreSpreadEvenlyOverTheirPeriod(t *testing.T) {
	const certificateCount, bucketCount = 3000, 15
	notBefore := time.Unix(1_800_000_000, 0)
	moved := &sequencerapi.RenewalWindow{WindowStart: notBefore.Unix() + 600, WindowEnd: notBefore.Unix() + 600 + 16*3600}
	for name, test := range map[string]struct {
		status readerapi.SerialStatus
		start  time.Time
		period time.Duration
	}{
		"middle third": {readerapi.SerialStatus{}, notBefore.Add(56 * time.Hour), 56 * time.Hour},
		"moved":        {readerapi.SerialStatus{RenewalWindow: moved}, notBefore.Add(10 * time.Minute), 16 * time.Hour},
		"revoked":      {readerapi.SerialStatus{RenewalWindow: moved, Revoked: true, RevokedAt: notBefore.Unix()}, notBefore.Add(-2 * time.Hour), time.Hour},
	} {
		var counts [bucketCount]int
		for index := range uint64(certificateCount) {
			window := suggestTestRenewal(10_000_000_000+index, notBefore, test.status).SuggestedWindow
			if window.Start.Before(test.start) || window.End.After(test.start.Add(test.period)) || window.End.Sub(window.Start) != test.period/sequencerapi.WindowsPerPeriod {
				t.Fatalf("%s: the window is %v, expected a sixteenth of the %v from %v", name, window, test.period, test.start)
			}
			counts[min(window.Start.Sub(test.start)*sequencerapi.WindowsPerPeriod/test.period, bucketCount-1)]++
		}
		if slices.Max(counts[:])-slices.Min(counts[:]) > certificateCount/bucketCount/20 {
			t.Errorf("%s: the windows start in the buckets %v, expected counts within 5%%", name, counts)
		}
	}
}

func TestRenewalWindowHasAtLeastTwoSeconds(t *testing.T) {
	for periodSeconds := range int64(40) {
		status := readerapi.SerialStatus{RenewalWindow: &sequencerapi.RenewalWindow{WindowStart: 1000, WindowEnd: 1000 + periodSeconds}}
		window := suggestTestRenewal(uint64(periodSeconds), time.Unix(0, 0), status).SuggestedWindow
		if window.End.Sub(window.Start) < 2*time.Second || window.Start.Unix() < 1000 || window.End.Unix() > 1000+max(periodSeconds, 2) {
			t.Errorf("a period of %d s has the window %v", periodSeconds, window)
		}
	}
}

func TestMovedRenewalWindowEndsBeforeTheExpiry(t *testing.T) {
	for index := range int64(400) {
		moved := &sequencerapi.RenewalWindow{WindowStart: index * 3600, WindowEnd: (index + 400) * 3600}
		window := suggestTestRenewal(uint64(index), time.Unix(0, 0), readerapi.SerialStatus{RenewalWindow: moved}).SuggestedWindow
		if notAfter := time.Unix(168*3600, 0); !window.End.Before(notAfter) {
			t.Fatalf("the period %+v gives the window %v, expected one before %v", moved, window, notAfter)
		}
	}
}
