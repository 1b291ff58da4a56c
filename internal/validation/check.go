package validation

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/validation/resolver"
)

const (
	// minStepTimeout is the least time for which the first attempt waits for a response.
	minStepTimeout = 5500 * time.Millisecond
	// firstAttemptTimeoutFactor times the response timeout bounds a first attempt whose responses keep arriving.
	firstAttemptTimeoutFactor = 4
	// SlowCheckAge is the age from which a check counts against CountSlowSlots.
	SlowCheckAge = 2 * time.Second
)

// CountSlowSlots returns how many of slotCount checks in progress may be older than SlowCheckAge. The rest is reserved
// for new checks, so that no number of broken sites delays those that respond at once.
func CountSlowSlots(slotCount int) int { return slotCount - slotCount/4 }

// check is one validation or CAA check on this node, with all its attempts. A step of an attempt is a DNS lookup,
// the opening of a connection, or the exchange on it.
type check struct {
	*Validator
	ctx context.Context
	// Either challenge or caa is set, according to evidence.Method.
	challenge  Request
	caa        CAARequest
	caaLookups map[string]*resolver.Lookup // by name
	evidence   Evidence

	startTime time.Time
	deadline  time.Time // the end of the retry period
	isRetry   bool
	// hasDroppedQuery is set once the resolvers have failed or delayed a lookup by dropping queries after the fault horizon.
	hasDroppedQuery bool
	timer           *time.Timer // of waitForLookup
	attempt         attempt     // the one in progress
}

// attempt describes the steps that got no response. The attempt may go on after one, as with IPv4 after IPv6, but its
// failure is then not definite.
type attempt struct {
	isInconclusive bool
	localFailure   *acme.Problem
	// lookupErr is the temporary error of a lookup of lookupName.
	lookupName string
	lookupErr  error
}

func (v *Validator) newCheck(ctx context.Context, method string, retryPeriod time.Duration) *check {
	now := time.Now()
	return &check{Validator: v, ctx: ctx, evidence: newEvidence(method), startTime: now, deadline: now.Add(retryPeriod)}
}

// run performs the check in one of slots, and returns its evidence. A check that its context interrupted is a local failure.
// A local failure has evidence only if remote perspectives were asked.
func (c *check) run(slots *semaphore.Weighted) (_ []byte, problem *acme.Problem) {
	defer func() { c.metrics.countCheck(c.evidence.Method, problem) }()
	if !slots.TryAcquire(1) {
		return nil, newLocalFailure("%d checks are already in progress", c.config.MaxConcurrent)
	}
	defer slots.Release(1)
	problem = c.runAttempt()
	if problem != nil && !c.attempt.isDefinite() {
		problem = c.retry(problem)
	}
	c.releaseSocketSlot()
	if problem == nil {
		problem = c.requireQuorum()
	}
	if problem != nil && c.ctx.Err() != nil {
		problem = newLocalFailure("the check was interrupted: %v", c.ctx.Err())
	}
	if IsLocalFailure(problem) && c.evidence.PerspectiveCount == 0 {
		return nil, problem
	}
	return c.evidence.encode(), problem
}

// runAttempt needs a confirmed clock before and after the attempt, because a resolver on the same machine verifies
// DNSSEC signatures by the system clock.
func (c *check) runAttempt() (problem *acme.Problem) {
	c.attempt, c.evidence.Connections = attempt{}, nil
	err := c.config.Clock.CheckClock()
	if err == nil {
		startTime := time.Now()
		problem = c.runSteps()
		// A site may close a connection, or respond with status 408, because a pause has delayed the request.
		if problem != nil && len(c.evidence.Connections) > 0 && c.pauses.getLastPause().After(startTime) {
			c.attempt.isInconclusive = true
		}
		err = c.config.Clock.CheckClock()
	}
	if err != nil {
		c.attempt.localFailure, c.caaLookups, c.evidence.RecordSets = newLocalFailure("%v", err), nil, nil
		return c.attempt.localFailure
	}
	return problem
}

func (c *check) runSteps() *acme.Problem {
	switch c.evidence.Method {
	case MethodCAA:
		return c.checkCAANames()
	case string(acme.ChallengeHTTP01):
		return c.validateHTTP(&c.challenge)
	case string(acme.ChallengeTLSALPN01):
		return c.validateTLSALPN(&c.challenge)
	case string(acme.ChallengeDNSPersist01):
		return c.validatePersistentRecord(&c.challenge)
	default:
		return c.validateDNS(&c.challenge)
	}
}

func (a *attempt) isDefinite() bool { return !a.isInconclusive && a.localFailure == nil }

// requireQuorum has the remote perspectives corroborate the check, in what is left of the retry period but at least minStepTimeout.
func (c *check) requireQuorum() *acme.Problem {
	perspectives := *c.perspectives.Load()
	if len(perspectives) == 0 {
		return nil
	}
	retryPeriod := max(time.Until(c.deadline), min(minStepTimeout, c.config.RetryPeriod))
	results, problem := c.corroborate(c.ctx, perspectives, time.Now().Add(retryPeriod))
	c.evidence.recordQuorum(perspectives, results)
	return problem
}

func (c *check) getFirstAttemptTimeout() time.Duration {
	return firstAttemptTimeoutFactor * c.config.ResponseTimeout
}

// getStepTimeout returns the timeout of a step that starts now. It ends with the retry period, except that a slow
// site still gets minStepTimeout for each step of the first attempt.
func (c *check) getStepTimeout() time.Duration {
	timeout := time.Until(c.deadline)
	if timeout < minStepTimeout && !c.isRetry {
		timeout = min(minStepTimeout, c.getFirstAttemptTimeout()-time.Since(c.startTime))
	}
	return min(timeout, c.config.ResponseTimeout)
}

// getLastAttemptDelay returns the time until the last attempt is due, and whether a retry in progress precedes that.
func (c *check) getLastAttemptDelay() (_ time.Duration, isAhead bool) {
	delay := time.Until(c.deadline) - lastAttemptTimeout
	return delay, c.isRetry && delay > 0
}

// startLookup asks for controls only after the fault horizon, so a check that passes sooner sends none.
func (c *check) startLookup(question resolver.Question) *resolver.Lookup {
	lookup := c.resolver.StartWithControls(question, c.getFaultHorizon())
	if delay, isAhead := c.getLastAttemptDelay(); isAhead && delay < c.config.ResponseTimeout {
		time.AfterFunc(delay, func() { c.resolver.Repeat(lookup) })
	}
	return lookup
}

// waitForLookup reports whether lookup finishes by deadline.
func (c *check) waitForLookup(lookup *resolver.Lookup, deadline time.Time) bool {
	select {
	case <-lookup.Done():
		return true
	default:
	}
	if c.timer == nil {
		c.timer = time.NewTimer(time.Until(deadline))
	} else {
		c.timer.Reset(time.Until(deadline))
	}
	defer c.timer.Stop()
	select {
	case <-lookup.Done():
		return true
	case <-c.timer.C:
	case <-c.ctx.Done():
	}
	return false
}

// getAnswer returns the result of a lookup of name, or a timeout if it has none yet. It notes a temporary error in the attempt.
func (c *check) getAnswer(name string, lookup *resolver.Lookup) (resolver.Answer, error) {
	answer, err := lookup.GetResult()
	c.hasDroppedQuery = c.hasDroppedQuery || c.resolver.HasDroppedQuery(lookup)
	switch {
	case err == nil:
	case errors.Is(err, resolver.ErrUnavailable):
		c.attempt.localFailure = newLocalFailure("looking up %s: %v", name, err)
	case resolver.IsTemporary(err):
		c.attempt.isInconclusive, c.attempt.lookupName, c.attempt.lookupErr = true, name, err
	}
	return answer, err
}
