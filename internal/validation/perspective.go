package validation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
)

// remoteTimeoutFactor times the response timeout bounds a remote check. It exceeds localTimeoutFactor, so
// that a perspective reports a slow subscriber as a refusal, and not as its own failure.
const remoteTimeoutFactor = localTimeoutFactor + 1

// reconnectDelay lets an rpc.Client connect again. Until then its calls fail at once.
const reconnectDelay = 500 * time.Millisecond

var (
	validateMethod = rpc.NewMethod[Request, Verdict](600, "validation.Validate", rpc.RoleFrontend)
	checkCAAMethod = rpc.NewMethod[CAARequest, Verdict](601, "validation.CheckCAA", rpc.RoleFrontend)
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

// ServePerspective makes v answer the corroboration requests of frontends.
func (v *Validator) ServePerspective(mux *rpc.Mux) {
	validateMethod.Handle(mux, func(request *Request, reply func(*Verdict, error)) {
		go v.answerFrontend(reply, func(ctx context.Context) ([]byte, *acme.Problem) { return v.Validate(ctx, *request) })
	})
	checkCAAMethod.Handle(mux, func(request *CAARequest, reply func(*Verdict, error)) {
		go v.answerFrontend(reply, func(ctx context.Context) ([]byte, *acme.Problem) {
			return v.CheckCAA(ctx, request.AccountURL, request.Names)
		})
	})
}

// answerFrontend returns at once beyond MaxConcurrent checks, which bounds its goroutines.
func (v *Validator) answerFrontend(reply func(*Verdict, error), check func(context.Context) ([]byte, *acme.Problem)) {
	ctx, cancel := context.WithTimeout(context.Background(), v.getRemoteTimeout())
	defer cancel()
	_, problem := check(ctx)
	if IsLocalFailure(problem) {
		reply(nil, fmt.Errorf("%w: %s", rpc.ErrOverloaded, problem.Detail))
		return
	}
	reply(&Verdict{Corroborated: problem == nil, Problem: problem}, nil)
}

func (v *Validator) getRemoteTimeout() time.Duration {
	return remoteTimeoutFactor * v.config.ResponseTimeout
}

// perspectiveResult is the reply of the perspective at index, or the error that replaced it.
type perspectiveResult struct {
	index   int
	verdict *Verdict
	err     error
}

// corroborateCheck repeats a successful check at every perspective, and returns as soon as the outcome
// is certain. The subscriber is at fault only if the refusals alone make the quorum impossible.
func corroborateCheck[R any](ctx context.Context, v *Validator, method *rpc.Method[R, Verdict], request *R, evidence *Evidence) *acme.Problem {
	perspectives := *v.perspectives.Load()
	if len(perspectives) == 0 {
		return nil
	}
	results := make(chan perspectiveResult, len(perspectives))
	deadline, pendingCount := time.Now().Add(v.getRemoteTimeout()), 0
	callPerspective := func(index int) {
		pendingCount++
		method.Go(perspectives[index].Caller, request, time.Until(deadline), func(verdict *Verdict, err error) {
			results <- perspectiveResult{index, verdict, err}
		})
	}
	for index := range perspectives {
		callPerspective(index)
	}
	var corroborating []Perspective
	var failedIndexes []int
	notRefusing := slices.Clone(perspectives)
	for resultCount := 1; pendingCount > 0; resultCount++ {
		var result perspectiveResult
		select {
		case result = <-results:
		case <-ctx.Done():
			return newLocalFailure("waiting for remote perspectives: %v", ctx.Err())
		}
		pendingCount--
		perspective := perspectives[result.index]
		v.metrics.countCorroboration(perspective.Name, result)
		switch {
		case errors.Is(result.err, rpc.ErrOverloaded):
		case result.err != nil:
			failedIndexes = append(failedIndexes, result.index)
		case result.verdict.Corroborated:
			if corroborating = append(corroborating, perspective); hasQuorum(corroborating, len(perspectives)) {
				evidence.recordQuorum(corroborating, len(perspectives))
				return nil
			}
		case result.verdict.Problem != nil:
			problem := result.verdict.Problem
			v.config.Logger.Info("perspective did not corroborate", "perspective", perspective.Name, "method", evidence.Method, "problem", problem)
			notRefusing = slices.DeleteFunc(notRefusing, func(other Perspective) bool { return other.Name == perspective.Name })
			if !hasQuorum(notRefusing, len(perspectives)) {
				problem.Detail = fmt.Sprintf("from the remote network perspective %s (%s): %s", perspective.Name, perspective.Registry, problem.Detail)
				return problem
			}
		}
		// A rolling restart can interrupt several calls of one check, so each failed call is repeated once.
		if resultCount == len(perspectives) && len(failedIndexes) > 0 && time.Until(deadline) > v.config.ResponseTimeout &&
			timeutil.Sleep(ctx, reconnectDelay) == nil {
			for _, index := range failedIndexes {
				callPerspective(index)
			}
		}
	}
	return newLocalFailure("%d of %d remote perspectives corroborated the result, which is no quorum; others are unavailable",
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
