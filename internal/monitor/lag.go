package monitor

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// landmarkLifetime is the least time from the allocation of a landmark with an unexpired certificate to its expiry.
const landmarkLifetime = 7 * 24 * time.Hour

// landmarkTimeout bounds how long an unresponsive CA delays the pass over a mirror that is behind.
const landmarkTimeout = 10 * time.Second

// datedTransport compares the local clock with the Date field of the CA's responses. A wrong field can at most make
// lag count from the monitor's own first observation, and hides no more than the tolerance of relying parties.
type datedTransport struct {
	*http.Transport
	// clockLead is the time.Duration by which the local clock was ahead at the last checkpoint. Caches keep other resources longer.
	clockLead atomic.Int64
}

func (t *datedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err == nil && strings.HasSuffix(request.URL.Path, "/checkpoint") {
		if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
			lead := time.Since(date) - time.Second // The field is rounded down to seconds.
			t.clockLead.Store(int64(min(max(lead, 0), logclient.DefaultMaxRevocationAge)))
		}
	}
	return response, err
}

// findLagStart returns a size that the source is missing, and the earliest local time at which the log is known to have had it.
// That is the time of latest, or of the first landmark beyond the source's checkpoint.
func (f *follower) findLagStart(ctx context.Context, latest *mtc.SignedCheckpoint) (size uint64, startTime time.Time) {
	policy := f.monitor.config.Policy
	size, startTime = latest.Size, getSigningTime(policy.CAVerifier(), latest)
	ctx, cancel := context.WithTimeout(ctx, landmarkTimeout)
	defer cancel()
	// The CA's own follower reports a CA that does not respond.
	landmarks, _ := f.monitor.sources[0][0].client.FetchSignedLandmarks(ctx, policy, f.logNumber, time.Time{})
	for _, landmark := range landmarks {
		allocationTime := time.Unix(int64(landmark.Expiry), 0).Add(-landmarkLifetime)
		if f.checkpoint.Size < landmark.Size && landmark.Size <= latest.Size && allocationTime.Before(startTime) {
			size, startTime = landmark.Size, allocationTime
		}
	}
	localTime := startTime.Add(time.Duration(f.monitor.caTransport.clockLead.Load()))
	return size, slices.MinFunc([]time.Time{localTime, time.Now()}, time.Time.Compare).UTC()
}

// resolveLag ends a single run for a source that is behind, and whose checkpoint is over MaxLag older than the latest. Either
// the log was idle or the source has stalled, so it waits until the source catches up or is lagging.
func (f *follower) resolveLag(ctx context.Context) error {
	if f.checkpoint == nil || f.checkpoint.Size == 0 || f.state.reportedKind != "" ||
		getSigningTime(f.monitor.config.Policy.CAVerifier(), f.getLatest()).Sub(f.signingTime) <= f.monitor.config.MaxLag {
		return nil
	}
	for target := f.state.LagTarget; f.checkpoint.Size < target; {
		if err := timeutil.Sleep(ctx, time.Second); err != nil {
			return err
		}
		if err := f.updateCheckpoint(ctx); err != nil {
			return err
		}
		if err := f.checkLag(ctx); err != nil {
			return err
		}
	}
	return nil
}
