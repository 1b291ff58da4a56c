package certrequest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/timeutil"
)

// Config.CheckInterval bounds each of these from above.
const (
	minBackoff = 5 * time.Second
	maxBackoff = 30 * time.Minute
	// minValidationBackoff follows a failed validation, which counts against a rate limit.
	minValidationBackoff = time.Minute
	// minRenewalInterval separates two certificates that one process orders.
	minRenewalInterval = time.Hour
)

// clockCheckInterval is the longest sleep. Timers notice neither a suspension of the machine nor a step of its clock.
const clockCheckInterval = 10 * time.Second

// computeRemainingTime returns the time until deadline by the monotonic clock or the wall clock, whichever reaches it first.
func computeRemainingTime(deadline time.Time) time.Duration {
	return min(time.Until(deadline), time.Until(deadline.Round(0)))
}

// task is a recurring step of a daemon. Each has its own backoff, so that a failing hook delays no renewal.
type task struct {
	// run returns the time until its next run.
	run func(context.Context) (time.Duration, error)
	// dueTime is zero for a task that is due now.
	dueTime time.Time
	backoff time.Duration // zero after a success
}

// increaseBackoff returns the delay, at most limit, after the failure err.
func (t *task) increaseBackoff(err error, limit time.Duration) time.Duration {
	lowerBound := minBackoff
	if _, isInvalid := errors.AsType[*acmeclient.InvalidError](err); isInvalid {
		lowerBound = minValidationBackoff
	}
	t.backoff = min(max(2*t.backoff, lowerBound), maxBackoff, limit)
	delay := t.backoff - rand.N(t.backoff/2+1) // Jitter spreads the subscribers after an outage.
	if problem, isProblem := errors.AsType[*acme.Problem](err); isProblem {
		delay = max(delay, min(time.Duration(problem.RetryAfterSeconds)*time.Second, limit))
	}
	return delay
}

type daemon struct {
	*requester
	certificate, landmark, hook task
	// order is that of the last certificate that was found current or obtained, or nil.
	order               *orderState
	reportedRenewalTime time.Time
}

// RunDaemon keeps both forms of the certificate fresh until ctx ends, and then returns nil. It returns an error only
// before it has a certificate, and only one that time cannot repair. All its state is in the output directory.
func RunDaemon(ctx context.Context, config Config) error {
	d := &daemon{requester: newRequester(config)}
	d.isDaemon, d.Wait, d.hasCertificate = true, false, HasCertificate(config)
	d.certificate.run, d.landmark.run = d.checkCertificate, d.checkLandmark
	d.hook.run = func(ctx context.Context) (time.Duration, error) { return d.CheckInterval, d.runDeployHook(ctx) }
	d.OnChange = func() {
		d.hook.dueTime = time.Time{}
		if config.OnChange != nil {
			config.OnChange()
		}
	}
	for {
		next := &d.hook // It goes first among equals, so that a new certificate is deployed at once.
		for _, other := range []*task{&d.certificate, &d.landmark} {
			if other.dueTime.Before(next.dueTime) || computeRemainingTime(other.dueTime) <= 0 && computeRemainingTime(next.dueTime) > 0 {
				next = other
			}
		}
		if timeutil.Sleep(ctx, min(computeRemainingTime(next.dueTime), clockCheckInterval)) != nil {
			return nil //nolint:nilerr // The end of ctx is the normal way to stop.
		}
		if computeRemainingTime(next.dueTime) > 0 {
			continue
		}
		delay, err := next.run(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil:
			next.backoff, delay = 0, min(delay, d.CheckInterval)
		case next == &d.certificate && !d.hasCertificate && !isTransient(err):
			return err
		default:
			delay = next.increaseBackoff(err, d.CheckInterval)
			fmt.Fprintf(d.Output, "Retrying in %v: %v\n", delay.Round(time.Millisecond), err)
		}
		next.dueTime = time.Now().Add(delay)
	}
}

func (d *daemon) checkCertificate(ctx context.Context) (time.Duration, error) {
	saved, state, err := d.updateCertificate(ctx)
	if err != nil {
		return 0, err
	}
	d.order = state
	if saved.current == nil || d.landmark.backoff == 0 {
		d.landmark.dueTime = time.Time{} // Another run may have renewed the certificate, too.
	}
	if saved.current == nil {
		return 0, nil // The next run reads the new certificate's window.
	}
	if !saved.renewalTime.Equal(d.reportedRenewalTime) {
		d.reportedRenewalTime = saved.renewalTime
		fmt.Fprintf(d.Output, "%s is current; its renewal is due at %s.\n", d.findPath(StandaloneFile), saved.renewalTime.Format(time.RFC3339))
	}
	return min(saved.pollInterval, computeRemainingTime(saved.renewalTime)), nil
}

func (d *daemon) checkLandmark(ctx context.Context) (time.Duration, error) {
	if d.order == nil {
		return d.CheckInterval, nil
	}
	delay, err := d.updateLandmarkCertificate(ctx, d.order)
	if errors.Is(err, errNoLandmarkForm) || err == nil && delay == 0 {
		return d.CheckInterval, nil
	}
	return delay, err
}

// isTransient reports whether the same request may succeed later. A failed validation may, after a change in the DNS.
func isTransient(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isConnectionError := errors.AsType[*acmeclient.ConnectionError](err)
	_, isInvalid := errors.AsType[*acmeclient.InvalidError](err)
	_, hasHookFailed := errors.AsType[*exec.ExitError](err)
	problem, isProblem := errors.AsType[*acme.Problem](err)
	return isConnectionError && !isUntrusted || isInvalid || errors.Is(err, context.DeadlineExceeded) ||
		hasHookFailed || errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, exclusive.ErrLocked) ||
		isProblem && (problem.Status == http.StatusTooManyRequests || problem.Status >= http.StatusInternalServerError)
}
