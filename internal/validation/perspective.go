package validation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
)

// remoteTimeoutFactor times the response timeout bounds a remote check. It exceeds firstAttemptTimeoutFactor, so
// that a perspective reports a slow subscriber as a rejection, and not as its own failure.
const remoteTimeoutFactor = firstAttemptTimeoutFactor + 1

// reconnectDelay lets an rpc.Client connect again. Until then its calls fail at once.
const reconnectDelay = 500 * time.Millisecond

var (
	validateMethod = rpc.NewMethod[ChallengeRequest, Result](600, "validation.Validate", rpc.RoleFrontend)
	checkCAAMethod = rpc.NewMethod[CAARequest, Result](601, "validation.CheckCAA", rpc.RoleFrontend)
)

// Perspective is a remote network perspective (Baseline Requirements, Section 3.2.2.9).
type Perspective struct {
	Name string
	// Registry is the Regional Internet Registry of its location.
	Registry string
	Caller   rpc.Caller
}

// SetPerspectives replaces Config.Perspectives for later checks. The list must be empty or allow a quorum.
func (v *Validator) SetPerspectives(perspectives []Perspective) { v.perspectives.Store(&perspectives) }

// ServePerspective makes v serve the corroboration requests of frontends.
func (v *Validator) ServePerspective(mux *rpc.Mux) {
	slowValidations := semaphore.NewWeighted(int64(CountSlowSlots(v.config.MaxConcurrent)))
	slowCAAChecks := semaphore.NewWeighted(int64(CountSlowSlots(v.config.MaxConcurrent)))
	validateMethod.Handle(mux, func(request *ChallengeRequest, reply func(*Result, error)) {
		go v.respondToFrontend(reply, slowValidations, func(ctx context.Context) ([]byte, *acme.Problem) {
			return v.validateWithin(ctx, request.Request, request.RetryPeriod)
		})
	})
	checkCAAMethod.Handle(mux, func(request *CAARequest, reply func(*Result, error)) {
		go v.respondToFrontend(reply, slowCAAChecks, func(ctx context.Context) ([]byte, *acme.Problem) { return v.checkCAAWithin(ctx, *request) })
	})
}

// respondToFrontend returns at once beyond MaxConcurrent checks, which bounds its goroutines. After SlowCheckAge, the check
// continues only in one of slowSlots.
func (v *Validator) respondToFrontend(reply func(*Result, error), slowSlots *semaphore.Weighted, check func(context.Context) ([]byte, *acme.Problem)) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	timer := time.AfterFunc(SlowCheckAge, func() {
		if !slowSlots.TryAcquire(1) {
			cancel()
			return
		}
		context.AfterFunc(ctx, func() { slowSlots.Release(1) })
	})
	defer timer.Stop()
	encoded, problem := check(ctx)
	switch {
	case problem == nil:
		evidence, err := DecodeEvidence(encoded)
		if err != nil {
			reply(nil, err)
			return
		}
		reply(&Result{Corroborated: true, PersistUntil: evidence.PersistUntil}, nil)
	case !IsLocalFailure(problem):
		reply(&Result{Problem: problem}, nil)
	case v.lifetime.Err() != nil: // The frontend repeats the call after a restart.
		reply(nil, fmt.Errorf("%w: %s", rpc.ErrUnavailable, problem.Detail))
	default:
		reply(nil, fmt.Errorf("%w: %s", rpc.ErrOverloaded, problem.Detail))
	}
}

func (v *Validator) getRemoteTimeout() time.Duration {
	return remoteTimeoutFactor * v.config.ResponseTimeout
}

// perspectiveResult is the reply of the perspective at index, or the error that replaced it.
type perspectiveResult struct {
	index int
	reply *Result
	err   error
}

// callPerspective sends the check to perspective, which tries it for retryPeriod.
func (c *check) callPerspective(perspective Perspective, retryPeriod time.Duration, done func(*Result, error)) {
	if c.evidence.Method == MethodCAA {
		request := CAARequest{AccountURL: c.caa.AccountURL, Names: c.caa.Names, RetryPeriod: retryPeriod}
		checkCAAMethod.Go(perspective.Caller, &request, c.getRemoteTimeout(), done)
	} else {
		validateMethod.Go(perspective.Caller, &ChallengeRequest{Request: c.challenge, RetryPeriod: retryPeriod}, c.getRemoteTimeout(), done)
	}
}

// corroborate repeats the check at perspectives, and returns the last result of each, and a problem unless they are a quorum,
// as soon as the outcome is certain. The subscriber is at fault only if the rejections alone make a quorum impossible.
// Failed attempts and failed calls are repeated until retryDeadline.
func (c *check) corroborate(ctx context.Context, perspectives []Perspective, retryDeadline time.Time) ([]perspectiveResult, *acme.Problem) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan perspectiveResult, len(perspectives)) // Each perspective has at most one call in progress.
	startCall := func(index int) {
		if ctx.Err() == nil {
			c.callPerspective(perspectives[index], time.Until(retryDeadline), func(reply *Result, err error) {
				results <- perspectiveResult{index, reply, err}
			})
		}
	}
	for index := range perspectives {
		startCall(index)
	}
	lastResults := make([]perspectiveResult, len(perspectives))
	var corroborating []Perspective
	notRejecting := slices.Clone(perspectives)
	for pendingCount := len(perspectives); pendingCount > 0; {
		var result perspectiveResult
		select {
		case result = <-results:
		case <-ctx.Done():
			return lastResults, newLocalFailure("waiting for remote perspectives: %v", ctx.Err())
		}
		pendingCount--
		lastResults[result.index] = result
		perspective := perspectives[result.index]
		c.metrics.countCorroboration(perspective.Name, result)
		switch {
		case errors.Is(result.err, rpc.ErrOverloaded):
		case result.err != nil:
			// A repeated call needs time for retries of its own, or one lost packet could make it a rejection.
			if time.Until(retryDeadline) > minStepTimeout && c.lifetime.Err() == nil {
				pendingCount++
				time.AfterFunc(reconnectDelay, func() { startCall(result.index) })
			}
		case result.reply.Corroborated:
			if corroborating = append(corroborating, perspective); hasQuorum(corroborating, len(perspectives)) {
				return lastResults, nil
			}
		case result.reply.Problem != nil:
			problem := result.reply.Problem
			c.config.Logger.Info("perspective did not corroborate", "perspective", perspective.Name, "method", c.evidence.Method, "problem", problem)
			notRejecting = slices.DeleteFunc(notRejecting, func(other Perspective) bool { return other.Name == perspective.Name })
			if !hasQuorum(notRejecting, len(perspectives)) {
				problem.Detail = fmt.Sprintf("from the remote network perspective %s (%s): %s", perspective.Name, perspective.Registry, problem.Detail)
				return lastResults, problem
			}
		}
	}
	return lastResults, newLocalFailure("%d of %d remote perspectives corroborated the result, which is no quorum; others are unavailable",
		len(corroborating), len(perspectives))
}

// hasQuorum applies the table of quorum requirements, and the rule that the corroborating
// perspectives lie in the regions of at least two registries.
func hasQuorum(corroborating []Perspective, perspectiveCount int) bool {
	allowedFailureCount := 1
	if perspectiveCount >= 6 {
		allowedFailureCount = 2
	}
	return len(corroborating) >= perspectiveCount-allowedFailureCount &&
		slices.ContainsFunc(corroborating, func(other Perspective) bool { return other.Registry != corroborating[0].Registry })
}
