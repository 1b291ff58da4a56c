package monitor

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
)

func TestReserveCAIsFollowedFromItsFirstCheckpoint(t *testing.T) {
	f := newFixture(t)
	further, server := f.ca.AddFurtherCA(true)
	f.config.Policy = f.ca.Policy
	countReports := func() (certificateCount, problemCount int) {
		config := f.config
		config.Report = func(event Event) error {
			if event.Kind == KindCertificate && (event.CAID == further.Signer.ID() || config.Policy == further.Policy) {
				certificateCount++
			}
			return nil
		}
		problemCount = testutil.Must(testutil.Must(NewGroup(config)).RunOnce(t.Context()))
		return certificateCount, problemCount
	}
	if _, problemCount := countReports(); problemCount != 0 {
		t.Fatalf("an unused reserve causes %d problems", problemCount)
	}
	log := further.NewLog(1)
	log.Grow(3, "watched.example", time.Now())
	f.mirrors[0].Publish(log, testlog.View{}) // The CA hides the log.
	if certificateCount, problemCount := countReports(); certificateCount != 3 || problemCount == 0 {
		t.Fatalf("%d certificates and %d problems were reported, expected 3 certificates and the missing log", certificateCount, problemCount)
	}
	f.config.Policy, f.config.LogURL = further.Policy, server.Publish(log, testlog.View{}) // The first CA is retired.
	if certificateCount, _ := countReports(); certificateCount != 0 {
		t.Errorf("%d certificates were reported again, expected the second CA's saved state", certificateCount)
	}
}
