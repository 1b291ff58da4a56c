package validation

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// The interval between the starts of two attempts doubles from firstRetryInterval to maxRetryInterval.
	firstRetryInterval = 500 * time.Millisecond
	maxRetryInterval   = 2 * time.Second
	// MaxPathOutage lets LimitPathOutage end a check with its third retry period, before stock clients stop polling.
	MaxPathOutage = 45 * time.Second
	// lastAttemptTimeout is the time before the end of the retry period at which the last attempt is due, and a step that still
	// waits sends new packets. That is after an outage of 15 s that began while the site took 1 s to respond, and leaves the site another second.
	lastAttemptTimeout = 1500 * time.Millisecond
)

// retry repeats an attempt that failed with problem, but not definitely (RFC 8555, Section 8.2).
//
// An outage of the CA's path and one of the site's give the same packets, so no timeout, "unreachable" or SERVFAIL is
// attributed to either. Attempts continue until one passes or gets a definite result, or the retry period ends. That outlasts
// a short outage of any kind. The last problem then counts against the site, unless the CA has seen a fault of its own
// in the second half of the period (see findLocalFailure), or the perspectives reach the site. The result is then a local
// failure, which uses no memory and lets a later call start a new period.
func (c *check) retry(problem *acme.Problem) *acme.Problem {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	remoteResult := c.startRemoteAttempt(ctx)

	var lateFailure *acme.Problem // the latest local failure after the horizon
	attemptStart := c.startTime
	for interval := firstRetryInterval; ; interval = min(2*interval, maxRetryInterval) {
		localFailure := c.findLocalFailure(ctx)
		if localFailure != nil && time.Now().After(c.getFaultHorizon()) {
			lateFailure = localFailure
		}
		reported := cmp.Or(localFailure, lateFailure, problem)
		if time.Until(c.deadline) <= 0 || c.deadline.Sub(attemptStart) <= lastAttemptTimeout {
			remote := remoteResult.Load()
			if remote != nil {
				c.evidence.recordQuorum(remote.perspectives, remote.results)
			}
			if !IsLocalFailure(reported) && remote != nil && remote.problem == nil {
				return newPathFailure(problem)
			}
			return reported
		}
		if c.challenge.LastFailure != nil {
			c.challenge.LastFailure.Store(reported)
		}

		// The jitter spreads the retries of the checks that one outage failed together.
		delay := max(time.Until(attemptStart.Add(interval-rand.N(interval/4))), 0)
		if lastDelay := time.Until(c.deadline) - lastAttemptTimeout; delay > lastDelay-lastAttemptTimeout { // A slow failure would delay the last attempt.
			delay = lastDelay
		}
		if delay > 0 {
			c.releaseSocketSlot()
		}
		if timeutil.Sleep(ctx, delay) != nil || ctx.Err() != nil {
			return newLocalFailure("the check was interrupted after this failure: %s", reported.Detail)
		}
		c.metrics.retries.WithLabelValues(c.evidence.Method).Inc()
		c.isRetry, attemptStart = true, time.Now()
		next := c.runAttempt()
		if next == nil || c.attempt.isDefinite() {
			return next
		}
		// An attempt that the deadline ended says less about the cause.
		if time.Now().Before(c.deadline) || localFailure != nil {
			problem = next
		}
	}
}

// newPathFailure returns the local failure of a check that passes only at the perspectives. It alone has a subproblem.
func newPathFailure(cause *acme.Problem) *acme.Problem {
	failure := newLocalFailure("the check passes at the remote perspectives, but not at this server: %s", cause.Detail)
	failure.Subproblems = []*acme.Problem{cause}
	return failure
}

// LimitPathOutage returns the result of a check that was first started age ago, and has now ended with problem, which may be nil. From
// MaxPathOutage on, a site that only the perspectives reach is taken to block this server.
func LimitPathOutage(problem *acme.Problem, age time.Duration) *acme.Problem {
	if age < MaxPathOutage || !IsLocalFailure(problem) || len(problem.Subproblems) == 0 {
		return problem
	}
	final := *problem.Subproblems[0]
	final.Detail = problem.Detail
	return &final
}

// getFaultHorizon returns the middle of the retry period. A fault of the CA before it leaves a site enough time for another attempt.
func (c *check) getFaultHorizon() time.Time { return c.deadline.Add(-c.config.RetryPeriod / 2) }

// findLocalFailure returns a known fault of the CA that explains the latest attempt, or nil.
func (c *check) findLocalFailure(ctx context.Context) *acme.Problem {
	since := c.getFaultHorizon()
	switch {
	case c.attempt.localFailure != nil:
		return c.attempt.localFailure
	case c.pauses.getLastPause().After(since):
		return newLocalFailure("the CA's process was paused during the check")
	case c.hasDroppedQuery:
		return newLocalFailure("the CA's resolver is overloaded or unreachable, and has dropped queries")
	case c.attempt.lookupErr != nil:
		if err := c.resolver.FindOutage(ctx, c.attempt.lookupName, c.attempt.lookupErr, since); err != nil {
			return newLocalFailure("looking up %s: %v", c.attempt.lookupName, err)
		}
	case c.resolver.HasLostUplink(since):
		return newLocalFailure("the CA has no route to the internet")
	}
	return nil
}

// remoteAttempt contains the arguments and the results of a call of corroborate.
type remoteAttempt struct {
	perspectives []Perspective
	results      []perspectiveResult
	problem      *acme.Problem
}

// startRemoteAttempt has each perspective make one attempt near the end of the retry period, unless ctx ends first.
// The result is nil until the outcome is certain.
func (c *check) startRemoteAttempt(ctx context.Context) *atomic.Pointer[remoteAttempt] {
	var finished atomic.Pointer[remoteAttempt]
	if perspectives := *c.perspectives.Load(); len(perspectives) > 0 {
		go func() {
			if timeutil.Sleep(ctx, time.Until(c.deadline)-lastAttemptTimeout-minStepTimeout) == nil {
				results, problem := c.corroborate(ctx, perspectives, time.Now())
				finished.Store(&remoteAttempt{perspectives, results, problem})
			}
		}()
	}
	return &finished
}
