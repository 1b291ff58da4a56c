// Package validation checks control of identifiers (RFC 8555, Section 8; RFC 8737; RFC 8738;
// draft-ietf-acme-dns-account-label) and CAA records (RFC 8659; RFC 8657).
package validation

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/validation/resolver"
)

// Validator validates challenges and checks CAA records. It is safe for concurrent use.
type Validator struct {
	config       Config
	resolver     *resolver.Client
	metrics      metrics
	pauses       *pauseDetector
	links        linkChecker
	hasUsedIPv6  atomic.Bool        // tells an outage of IPv6 from a machine without it
	cancel       context.CancelFunc // stops pauses
	readers      sync.Pool          // of *bufio.Reader
	perspectives atomic.Pointer[[]Perspective]
	// The limits are separate so that unresponsive subscribers cannot block finalization.
	validationSlots, caaSlots *semaphore.Weighted
}

// New returns a Validator. Close releases its resources.
func New(config Config) (*Validator, error) {
	if len(config.Perspectives) > 0 && !hasQuorum(config.Perspectives, len(config.Perspectives)) {
		return nil, errors.New("validation: the remote perspectives must lie in the regions of at least 2 registries")
	}
	config.setDefaults()
	client, err := resolver.New(config.Resolvers, config.ResponseTimeout)
	if err != nil {
		return nil, fmt.Errorf("validation: %w", err)
	}
	if config.RequireDNSSEC {
		client.RequireDNSSEC(config.AllowIsolatedResolvers, config.Logger)
	}
	ctx, cancel := context.WithCancel(context.Background())
	pauses := &pauseDetector{lastCheck: time.Now()}
	go pauses.watchProcess(ctx)
	v := &Validator{
		config:          config,
		resolver:        client,
		pauses:          pauses,
		links:           linkChecker{resolver: client, uplinkProbes: rate.Sometimes{Interval: linkCheckInterval / 2}},
		cancel:          cancel,
		readers:         sync.Pool{New: func() any { return bufio.NewReader(nil) }},
		metrics:         newMetrics(config.Registerer),
		validationSlots: semaphore.NewWeighted(int64(config.MaxConcurrent)),
		caaSlots:        semaphore.NewWeighted(int64(config.MaxConcurrent)),
	}
	v.SetPerspectives(config.Perspectives)
	return v, nil
}

// Err returns an error while Config.RequireDNSSEC leaves no resolver. DNS lookups are then local failures.
func (v *Validator) Err() error { return v.resolver.Err() }

// Close ends the DNS lookups in progress. Later calls of the Validator report a local failure.
func (v *Validator) Close() {
	v.resolver.Close()
	v.cancel()
}

// ChallengeTypes returns the methods that can validate identifier.
func ChallengeTypes(identifier acme.Identifier) []acme.ChallengeType {
	if identifier.Type == acme.IdentifierIP {
		return []acme.ChallengeType{acme.ChallengeHTTP01, acme.ChallengeTLSALPN01}
	}
	if _, wildcard := identifier.SplitWildcard(); wildcard {
		return []acme.ChallengeType{acme.ChallengeDNS01, acme.ChallengeDNSAccount01}
	}
	return []acme.ChallengeType{acme.ChallengeHTTP01, acme.ChallengeDNS01, acme.ChallengeTLSALPN01, acme.ChallengeDNSAccount01}
}

// Validate performs one challenge. It returns evidence for DecodeEvidence, or a problem. A problem
// for which IsLocalFailure is true says nothing about the subscriber, and the call can be repeated.
// It needs no deadline in ctx: it has its own timeouts, which count against the party that is slow.
func (v *Validator) Validate(ctx context.Context, request Request) ([]byte, *acme.Problem) {
	if !slices.Contains(ChallengeTypes(request.Identifier), request.Type) {
		return nil, acme.NewProblem(acme.Malformed, "challenge type %q cannot validate %q", request.Type, request.Identifier.Value)
	}
	evidence := newEvidence(string(request.Type))
	evidence.Identifier = request.Identifier.Value
	return v.runCheck(ctx, v.validationSlots, &evidence, func() *acme.Problem {
		if problem := v.validateLocally(ctx, &request, &evidence); problem != nil {
			return problem
		}
		return corroborateCheck(ctx, v, validateMethod, new(request), &evidence)
	})
}

func (v *Validator) validateLocally(ctx context.Context, request *Request, evidence *Evidence) *acme.Problem {
	switch request.Type {
	case acme.ChallengeHTTP01:
		return v.validateHTTP(ctx, request, evidence)
	case acme.ChallengeTLSALPN01:
		return v.validateTLSALPN(ctx, request, evidence)
	default:
		return v.validateDNS(ctx, request, evidence)
	}
}

// runCheck calls check, which fills in evidence, in one of slots. A check that ctx interrupted is a
// local failure.
func (v *Validator) runCheck(ctx context.Context, slots *semaphore.Weighted, evidence *Evidence, check func() *acme.Problem) (_ []byte, problem *acme.Problem) {
	defer func() { v.metrics.countCheck(evidence.Method, problem) }()
	if !slots.TryAcquire(1) {
		return nil, newLocalFailure("%d checks are already in progress", v.config.MaxConcurrent)
	}
	defer slots.Release(1)
	pauseCount := v.pauses.countPauses()
	check = v.requireConfirmedClock(check)
	switch problem = check(); {
	case problem == nil:
		return evidence.encode(), nil
	case ctx.Err() != nil:
		return nil, newLocalFailure("the check was interrupted: %v", ctx.Err())
	case v.pauses.countPauses() != pauseCount:
		return nil, newLocalFailure("the CA's process was paused during the check")
	default:
		return nil, problem
	}
}

// IsLocalFailure reports whether problem is the CA's own failure, after which a challenge or an
// order stays open.
func IsLocalFailure(problem *acme.Problem) bool {
	return problem != nil && problem.Type == acme.ServerInternal
}

func newLocalFailure(format string, arguments ...any) *acme.Problem {
	problem := acme.NewProblem(acme.ServerInternal, format, arguments...).WithStatus(http.StatusServiceUnavailable)
	problem.RetryAfterSeconds = 1
	return problem
}

// newNetworkProblem returns a problem of problemType, or a local failure if err is this machine's fault.
func newNetworkProblem(problemType acme.ProblemType, err error, format string, arguments ...any) *acme.Problem {
	operation := fmt.Sprintf(format, arguments...)
	for _, local := range []error{resolver.ErrUnavailable, errNoLocalPort, errNoRoute, syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS, syscall.ENOMEM} {
		if errors.Is(err, local) {
			return newLocalFailure("%s: %v", operation, local)
		}
	}
	return acme.NewProblem(problemType, "%s: %s", operation, describeNetworkError(err))
}

// requireConfirmedClock makes check a local failure if the clock is unconfirmed before or after it, because a resolver on
// the same machine verifies DNSSEC signatures by the system clock.
func (v *Validator) requireConfirmedClock(check func() *acme.Problem) func() *acme.Problem {
	return func() (problem *acme.Problem) {
		err := v.config.Clock.CheckClock()
		if err == nil {
			problem = check()
			err = v.config.Clock.CheckClock()
		}
		if err != nil {
			return newLocalFailure("%v", err)
		}
		return problem
	}
}
