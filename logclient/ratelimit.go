package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// maxRejectionTime is how long a client waits for a server that returns nothing but 429.
	maxRejectionTime = 2 * time.Minute
	// maxRetryAfter keeps one response from silencing a monitor for good.
	maxRetryAfter = time.Hour
	// Without a later Retry-After, the delay is the time since the first rejection, within these bounds.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// ErrRateLimited reports that a server has responded only with status 429 for
// two minutes, or asks for a longer delay. Shorter limits only slow a Client.
var ErrRateLimited = errors.New("rate limited")

// retryError is a response that asks the client to wait: 429, or 503 with Retry-After.
type retryError struct {
	error
	status int
	delay  time.Duration
}

func (e *retryError) Unwrap() error { return e.error }

// wrapRetryError returns err, which describes response, with the delay that response asks for.
func wrapRetryError(err error, response *http.Response) error {
	delay := parseRetryAfter(response.Header)
	if response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable && delay > 0 {
		return &retryError{err, response.StatusCode, delay}
	}
	return err
}

// parseRetryAfter returns 0 for an absent or malformed value (RFC 9110, Section 10.2.3).
func parseRetryAfter(header http.Header) time.Duration {
	if seconds, err := strconv.ParseUint(header.Get("Retry-After"), 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	// Unlike http.ParseTime, this layout accepts the zone "UTC", which Sunlight sends.
	retryTime, err := time.Parse(time.RFC1123, header.Get("Retry-After"))
	if err != nil {
		return 0
	}
	serverTime, _ := http.ParseTime(header.Get("Date")) // The clocks may differ.
	return max(retryTime.Sub(cmp.Or(serverTime, time.Now())), 0)
}

// backoff delays the requests to one server as that server asks.
type backoff struct {
	// turn has one slot. Delayed requests take it, so that they reach the server one at a time.
	turn chan struct{}

	mutex          sync.Mutex
	delayedCount   int       // requests that hold turn or wait for it
	resumeTime     time.Time // no request is sent before it
	rejectionStart time.Time // of the current series of 429 responses; zero after any other response
	rejection      error     // the last of that series
}

func newBackoff() *backoff { return &backoff{turn: make(chan struct{}, 1)} }

// run calls attempt when the server allows, and again after each status 429.
func (b *backoff) run(ctx context.Context, attempt func() error) error {
	b.mutex.Lock()
	isDelayed := b.delayedCount > 0 || time.Now().Before(b.resumeTime)
	b.mutex.Unlock()
	if !isDelayed {
		if err := attempt(); !b.recordResult(err) {
			return err
		}
	}
	b.addDelayedCount(1)
	defer b.addDelayedCount(-1)
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		if err := b.waitForResume(ctx); err != nil {
			return err
		}
		if err := attempt(); !b.recordResult(err) {
			return err
		}
	}
}

func (b *backoff) addDelayedCount(delta int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.delayedCount += delta
}

// recordResult reports whether the attempt that returned err is to be repeated.
func (b *backoff) recordResult(err error) (isRejected bool) {
	retry, hasDelay := errors.AsType[*retryError](err)
	isRejected = hasDelay && retry.status == http.StatusTooManyRequests
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, delay := time.Now(), time.Duration(0)
	switch {
	case isRejected:
		b.rejectionStart, b.rejection = cmp.Or(b.rejectionStart, now), err
		delay = max(min(retry.delay, maxRetryAfter), min(now.Sub(b.rejectionStart), maxRetryDelay), minRetryDelay)
	case hasDelay:
		delay = min(retry.delay, maxRetryDelay)
		fallthrough
	default:
		b.rejectionStart = time.Time{}
	}
	if resumeTime := now.Add(delay); delay > 0 && resumeTime.After(b.resumeTime) {
		b.resumeTime = resumeTime
	}
	return isRejected
}

// waitForResume returns when a request may be sent, or fails at once if that is beyond maxRejectionTime.
func (b *backoff) waitForResume(ctx context.Context) error {
	for {
		b.mutex.Lock()
		delay, rejection := time.Until(b.resumeTime), b.rejection
		hasExpired := delay > maxRejectionTime || !b.rejectionStart.IsZero() && b.resumeTime.Sub(b.rejectionStart) > maxRejectionTime
		b.mutex.Unlock()
		switch {
		case delay <= 0:
			return nil
		case hasExpired:
			return fmt.Errorf("%w for another %v: %w", ErrRateLimited, delay.Round(time.Second), rejection)
		}
		if err := timeutil.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}
