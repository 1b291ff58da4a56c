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
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/verify"
)

const (
	// maxLandmarkFetches bounds the subscribers that wait for a landmark, each with about 400 bytes of memory.
	maxLandmarkFetches    = 4_000_000
	maxLandmarkWorkers    = 1024
	snapshotRetryInterval = 200 * time.Millisecond
	landmarkPollInterval  = 10 * time.Millisecond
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
				err = fmt.Errorf("%w: %w", errWrongResponse, err)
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

// landmarkFetch is a subscriber that waits for a landmark. It has a timer, but no goroutine or connection.
type landmarkFetch struct {
	issued     time.Time
	account    *acmeclient.Account
	clientType ClientType
	url        string
	serial     uint64
	leafHash   []byte
}

// startLandmarkWorkers starts the goroutines that repeat landmark fetches. Their number is bounded, because all
// subscribers of a storm wait for the same landmark. stop abandons the fetches that are not due.
func (g *Generator) startLandmarkWorkers() (stop func()) {
	if g.config.LandmarkFraction == 0 {
		return func() {}
	}
	g.dueLandmarks = make(chan *landmarkFetch, maxLandmarkFetches)
	stopped := make(chan struct{})
	var workers sync.WaitGroup
	for range min(maxLandmarkWorkers, g.config.MaxInFlight) {
		workers.Go(func() {
			for {
				select {
				case fetch := <-g.dueLandmarks:
					g.attemptLandmarkFetch(fetch)
				case <-stopped:
					return
				}
			}
		})
	}
	return func() {
		close(stopped)
		workers.Wait()
	}
}

// waitForLandmarkFetches returns when none is left, or ctx ends. No order may be in progress.
func (g *Generator) waitForLandmarkFetches(ctx context.Context) {
	for g.landmarkFetches.Load() > 0 && timeutil.Sleep(ctx, landmarkPollInterval) == nil {
	}
}

// startLandmarkFetch requests the optional alternate of an issued order now, and again whenever Retry-After says.
func (g *Generator) startLandmarkFetch(order *plannedOrder) {
	if order.alternateURL == "" {
		g.statistics.recordLandmark(OutcomeError, 0, fmt.Errorf("%s has no acme-optional-alternate link", order.state.Certificate))
		return
	}
	if g.landmarkFetches.Add(1) > maxLandmarkFetches {
		g.landmarkFetches.Add(-1)
		g.statistics.recordLandmark(OutcomeDropped, 0, nil)
		return
	}
	g.attemptLandmarkFetch(&landmarkFetch{time.Now(), order.account, order.clientType, order.alternateURL, order.record.Serial, order.record.LeafHash})
}

func (g *Generator) attemptLandmarkFetch(fetch *landmarkFetch) {
	delay, err := g.fetchLandmarkCertificate(fetch)
	deadline := fetch.issued.Add(g.config.LandmarkWait)
	if g.config.LandmarkWait == 0 {
		deadline = g.statistics.start.Add(g.config.WarmUp + g.config.Duration)
	}
	switch {
	case delay == 0:
		g.statistics.recordLandmark(classifyError(err, false), time.Since(fetch.issued), err)
	case delay <= time.Until(deadline):
		time.AfterFunc(delay, func() { g.dueLandmarks <- fetch })
		return
	case g.config.LandmarkWait > 0:
		err = fmt.Errorf("%w: Retry-After is %v, and --landmark-wait is %v", context.DeadlineExceeded, delay, g.config.LandmarkWait)
		g.statistics.recordLandmark(OutcomeTimeout, time.Since(fetch.issued), err)
	}
	g.landmarkFetches.Add(-1)
}

// fetchLandmarkCertificate returns a positive delay if the certificate is not ready.
func (g *Generator) fetchLandmarkCertificate(fetch *landmarkFetch) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(context.Background(), g.config.OrderTimeout)
	defer cancel()
	s := g.subscribers.acquireSubscriber(fetch.clientType, g.config.Retry)
	defer g.subscribers.releaseSubscriber(s)
	download, err := s.DownloadCertificate(ctx, fetch.account, fetch.url, acme.MediaTypeChain)
	if err != nil || download.PEM == nil {
		return download.RetryAfter, err
	}
	result, err := g.checker.landmarks.verifyCertificate(ctx, download.PEM)
	// An equal leaf hash implies equal names, key and validity period.
	if err == nil && (!result.LandmarkRelative || uint64(result.Serial) != fetch.serial || !bytes.HasPrefix(result.LeafHash[:], fetch.leafHash)) {
		err = fmt.Errorf("%w: not the landmark-relative form of serial %#x", errWrongResponse, fetch.serial)
	}
	if errors.Is(err, errWrongResponse) {
		g.recordRejection(download.PEM, true)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", fetch.url, err)
	}
	g.recordCertificate(download.PEM, result)
	return 0, nil
}
