package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/verify"
)

const (
	// maxLandmarkFetches bounds the subscribers that wait for a landmark, each with about 2 KB of memory.
	maxLandmarkFetches = 2_000_000
	// maxLandmarkWait is how long after its certificate a subscriber gives up. It also bounds how long
	// landmark fetches prolong a run.
	maxLandmarkWait       = 3 * time.Minute
	snapshotRetryInterval = 200 * time.Millisecond
)

// landmarkVerifier is a relying party that updates its snapshot when it meets an unknown landmark.
type landmarkVerifier struct {
	log      *logclient.Client
	verifier atomic.Pointer[verify.Verifier]
	mutex    sync.Mutex // held during an update
	snapshot *verify.Snapshot
}

func (l *landmarkVerifier) verifyCertificate(ctx context.Context, body []byte) (*verify.Result, error) {
	for attempt := 0; ; attempt++ {
		verifier := l.verifier.Load()
		result, err := verifyCertificate(verifier, body)
		if !errors.Is(err, verify.ErrUnknownLandmark) {
			if err != nil {
				err = fmt.Errorf("%w: %w", errWrongAnswer, err)
			}
			return result, err
		}
		// This reader may be behind the one that the frontend used.
		if attempt > 0 && timeutil.Sleep(ctx, snapshotRetryInterval) != nil {
			return nil, err
		}
		if err := l.updateSnapshot(ctx, verifier); err != nil {
			return nil, fmt.Errorf("update snapshot: %w", err)
		}
	}
}

// updateSnapshot does nothing if another goroutine has already replaced stale.
func (l *landmarkVerifier) updateSnapshot(ctx context.Context, stale *verify.Verifier) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.verifier.Load() != stale {
		return nil
	}
	snapshot, err := l.log.UpdateSnapshot(ctx, stale.Policy(), l.snapshot, logclient.SnapshotOptions{})
	if err != nil {
		return err
	}
	verifier, err := stale.Policy().NewVerifier(snapshot)
	if err == nil {
		l.snapshot = snapshot
		l.verifier.Store(verifier)
	}
	return err
}

// startLandmarkFetch requests the optional alternate of an issued order now, and again whenever
// Retry-After says. A waiting subscriber has a timer, but no goroutine or connection.
func (g *Generator) startLandmarkFetch(order *plannedOrder) {
	if g.landmarkFetches.Add(1) > maxLandmarkFetches {
		g.landmarkFetches.Add(-1)
		g.statistics.recordLandmark(OutcomeDropped, 0, nil)
		return
	}
	g.pending.Add(1)
	issued := time.Now()
	var attempt func()
	attempt = func() {
		delay, err := g.fetchLandmarkCertificate(order)
		if delay > 0 && time.Since(issued)+delay <= maxLandmarkWait {
			time.AfterFunc(delay, attempt)
			return
		}
		if delay > 0 {
			err = fmt.Errorf("%w: Retry-After is %v, and subscribers wait at most %v for a landmark", context.DeadlineExceeded, delay, maxLandmarkWait)
		}
		g.statistics.recordLandmark(classifyError(err, false), time.Since(issued), err)
		g.landmarkFetches.Add(-1)
		g.pending.Done()
	}
	attempt()
}

// fetchLandmarkCertificate returns a positive delay if the certificate is not ready.
func (g *Generator) fetchLandmarkCertificate(order *plannedOrder) (time.Duration, error) {
	if order.alternateURL == "" {
		return 0, fmt.Errorf("%s has no acme-optional-alternate link", order.state.Certificate)
	}
	ctx, cancel := context.WithTimeout(context.Background(), g.config.OrderTimeout)
	defer cancel()
	s := g.subscribers.acquireSubscriber(order.clientType, g.config.Retry)
	defer g.subscribers.releaseSubscriber(s)
	download, err := s.DownloadCertificate(ctx, order.account, order.alternateURL, acme.MediaTypeChain)
	if err != nil || download.PEM == nil {
		return download.RetryAfter, err
	}
	result, err := g.checker.landmarks.verifyCertificate(ctx, download.PEM)
	// An equal leaf hash implies equal names, key and validity period.
	if err == nil && (!result.LandmarkRelative || uint64(result.Serial) != order.record.Serial || !bytes.HasPrefix(result.LeafHash[:], order.record.LeafHash)) {
		err = fmt.Errorf("%w: not the landmark-relative form of serial %#x", errWrongAnswer, order.record.Serial)
	}
	if errors.Is(err, errWrongAnswer) {
		g.recordRejection(download.PEM, true)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", order.alternateURL, err)
	}
	g.recordCertificate(download.PEM, result)
	return 0, nil
}
