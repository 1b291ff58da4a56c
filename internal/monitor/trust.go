package monitor

import (
	"context"
	"errors"
	"reflect"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/verify"
)

// trustCheckInterval is the time between two reads of the trust configuration.
const trustCheckInterval = time.Second

var errTrustChanged = errors.New("the trust configuration has changed")

// RunUntilTrustChanges is Run until the file at path has another trust configuration than current, which it returns.
// All reported progress is saved by then, so a new Group repeats no certificate. report receives the events about the file.
func (g Group) RunUntilTrustChanges(ctx context.Context, interval time.Duration, path string, current *verify.Trust, report func(Event) error) (*verify.Trust, error) {
	if inputfile.IsStream(path) {
		return nil, g.Run(ctx, interval)
	}
	var changed *verify.Trust
	runs, ctx := errgroup.WithContext(ctx)
	runs.Go(func() error { return g.Run(ctx, interval) })
	runs.Go(func() (err error) {
		if changed, err = waitForTrustChange(ctx, path, current, report); err != nil {
			return err
		}
		return errTrustChanged
	})
	if err := runs.Wait(); !errors.Is(err, errTrustChanged) {
		return nil, err
	}
	for _, m := range g {
		if err := m.saveState(); err != nil {
			return nil, err
		}
	}
	return changed, nil
}

func waitForTrustChange(ctx context.Context, path string, current *verify.Trust, report func(Event) error) (*verify.Trust, error) {
	const reportedFailureCount = 2 // One read may meet a copy in progress.
	for failureCount := 0; ; {
		if err := timeutil.Sleep(ctx, trustCheckInterval); err != nil {
			return nil, err
		}
		trust, err := verify.LoadTrust(path)
		event := Event{Time: time.Now().UTC(), Source: "trust"}
		if err != nil {
			if failureCount++; failureCount == reportedFailureCount {
				event.Kind, event.Message = KindInvalidTrust, "the previous trust configuration remains in use: "+err.Error()
			}
		} else {
			if failureCount >= reportedFailureCount {
				event.Kind, event.Message = KindRecovered, path+" is usable again"
			}
			failureCount = 0
		}
		if event.Kind != "" {
			if err := report(event); err != nil {
				return nil, err
			}
		}
		if err == nil && !reflect.DeepEqual(trust, current) {
			return trust, nil
		}
	}
}
