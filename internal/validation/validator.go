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
	"time"

	"golang.org/x/sync/semaphore"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/validation/resolver"
)

// Validator validates challenges and checks CAA records. It is safe for concurrent use.
type Validator struct {
	config       Config
	resolver     *resolver.Client
	metrics      metrics
	pauses       *pauseDetector
	links        *linkChecker    // nil with Config.Dial
	lifetime     context.Context // ends at Close
	cancel       context.CancelFunc
	readers      sync.Pool // of *bufio.Reader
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
	client, err := resolver.New(config.Resolvers, config.ResponseTimeout, config.DialResolver)
	if err != nil {
		return nil, fmt.Errorf("validation: %w", err)
	}
	client.StartProbes()
	if config.RequireDNSSEC {
		client.RequireDNSSEC(config.AllowIsolatedResolvers, config.Logger)
	}
	v := &Validator{
		config:          config,
		resolver:        client,
		pauses:          &pauseDetector{lastCheck: time.Now()},
		readers:         sync.Pool{New: func() any { return bufio.NewReader(nil) }},
		metrics:         newMetrics(config.Registerer),
		validationSlots: semaphore.NewWeighted(int64(config.MaxConcurrent)),
		caaSlots:        semaphore.NewWeighted(int64(config.MaxConcurrent)),
	}
	if config.Dial == nil {
		v.config.Dial, v.links = socketloop.Dial, new(linkChecker)
	}
	v.lifetime, v.cancel = context.WithCancel(context.Background())
	go v.pauses.watchProcess(v.lifetime)
	v.SetPerspectives(config.Perspectives)
	return v, nil
}

// Err returns an error while Config.RequireDNSSEC leaves no resolver. DNS lookups are then local failures.
func (v *Validator) Err() error { return v.resolver.Err() }

// AdmitOrder reports whether the resolvers have the capacity for the checks of one more order.
func (v *Validator) AdmitOrder() bool { return v.resolver.AdmitWork() }

// Close ends the DNS lookups and the retries in progress. Later calls of the Validator report a local failure.
func (v *Validator) Close() {
	v.resolver.Close()
	v.cancel()
}

// ChallengeTypes returns the methods that can validate identifier.
func ChallengeTypes(identifier acme.Identifier) []acme.ChallengeType {
	if identifier.Type == acme.IdentifierIP {
		return []acme.ChallengeType{acme.ChallengeHTTP01, acme.ChallengeTLSALPN01, acme.ChallengeDNSPersist01}
	}
	if _, wildcard := identifier.SplitWildcard(); wildcard {
		return []acme.ChallengeType{acme.ChallengeDNS01, acme.ChallengeDNSAccount01, acme.ChallengeDNSPersist01}
	}
	return []acme.ChallengeType{acme.ChallengeHTTP01, acme.ChallengeDNS01, acme.ChallengeTLSALPN01, acme.ChallengeDNSAccount01, acme.ChallengeDNSPersist01}
}

// Validate performs one challenge. It returns evidence for DecodeEvidence, or a problem. A problem
// for which IsLocalFailure is true says nothing about the subscriber, and the call can be repeated.
// It needs no deadline in ctx: it has its own timeouts, which count against the party that is slow.
func (v *Validator) Validate(ctx context.Context, request Request) ([]byte, *acme.Problem) {
	return v.validateWithin(ctx, request, v.config.RetryPeriod)
}

func (v *Validator) validateWithin(ctx context.Context, request Request, retryPeriod time.Duration) ([]byte, *acme.Problem) {
	if !slices.Contains(ChallengeTypes(request.Identifier), request.Type) {
		return nil, acme.NewProblem(acme.Malformed, "challenge type %q cannot validate %q", request.Type, request.Identifier.Value)
	}
	c := v.newCheck(ctx, string(request.Type), retryPeriod)
	c.challenge, c.evidence.Identifier = request, request.Identifier.Value
	return c.run(v.validationSlots)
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
