package frontend

import (
	"context"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
)

// validationShard adds stored validations to newStatelessShard. Every order has two names.
type validationShard struct {
	stateless, stateful rpc.Caller
	identifierCount     int // in replies about authorizations
	readCount           atomic.Int64
	mutex               sync.Mutex
	validations         map[shardapi.AuthorizationID]shardapi.Validation
	changed             chan struct{} // closed and replaced at each change of validations
}

func (s *validationShard) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	caller := s.stateless
	reads := []uint16{shardapi.GetOrder.ID(), shardapi.GetAuthorization.ID(), shardapi.AwaitChecks.ID(), shardapi.AwaitValidation.ID()}
	if slices.Contains(reads, method) {
		s.readCount.Add(1)
	}
	if slices.Contains(reads, method) || method == shardapi.RecordValidation.ID() {
		caller = s.stateful
	}
	caller.Send(method, request, timeout, done)
}

// record stores next unless the validation has reached its stage, and returns the authorization.
func (s *validationShard) record(id shardapi.AuthorizationID, next shardapi.Validation) shardapi.AuthorizationReply {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stage := s.validations[id].Stage; stage <= shardapi.ValidationStarted && next.Stage > stage {
		s.validations[id] = next
		close(s.changed)
		s.changed = make(chan struct{})
	}
	identifiers := []acme.Identifier{{Type: acme.IdentifierDNS, Value: "a.test"}, {Type: acme.IdentifierDNS, Value: "b.test"}}
	return shardapi.AuthorizationReply{Order: &shardapi.Order{ID: id.Order, Identifiers: identifiers}, Identifier: identifiers[id.Index], Validation: s.validations[id], IdentifierCount: s.identifierCount}
}

// waitForChange calls done once a validation of order has changed, or after waitMilliseconds.
func (s *validationShard) waitForChange(order shardapi.OrderID, waitMilliseconds uint16, done func()) {
	getStages := func() ([2]shardapi.ValidationStage, <-chan struct{}) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		first, second := s.validations[shardapi.AuthorizationID{Order: order}], s.validations[shardapi.AuthorizationID{Order: order, Index: 1}]
		return [2]shardapi.ValidationStage{first.Stage, second.Stage}, s.changed
	}
	initial, changed := getStages()
	timeout := time.After(time.Duration(waitMilliseconds) * time.Millisecond)
	go func() {
		defer done()
		for stages := initial; stages == initial && slices.Contains(stages[:], shardapi.ValidationStarted); stages, changed = getStages() {
			select {
			case <-changed:
			case <-timeout:
				return
			}
		}
	}()
}

// retryingValidator treats http-01 as a broken site, dns-01 as a healthy one, and tls-alpn-01 as its own failure.
type retryingValidator struct{ acceptingValidator }

func (retryingValidator) Validate(ctx context.Context, request validation.Request) ([]byte, *acme.Problem) {
	problem, duration := acme.NewProblem(acme.Connection, "timeout"), validation.DefaultRetryPeriod
	switch request.Type {
	case acme.ChallengeDNS01:
		problem, duration = nil, time.Second
	case acme.ChallengeTLSALPN01:
		return nil, call.NewUnavailable("no resolver")
	}
	request.LastFailure.Store(problem)
	select {
	case <-time.After(duration):
		return nil, problem
	case <-ctx.Done():
		return nil, call.NewUnavailable("interrupted")
	}
}

// runWithRetries runs test in a bubble, with an account at a frontend that has a retryingValidator and a validationShard.
func runWithRetries(t *testing.T, test func(*testing.T, *testAccount, *validationShard), changes ...func(*Config)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // The jobs and timers end.
		subscriber, mux := newTestAccount(t, changes...), rpc.NewMux()
		settings := subscriber.frontend.view.Load().Settings
		shard := &validationShard{
			stateless:   settings.Shards[0],
			stateful:    rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend},
			validations: make(map[shardapi.AuthorizationID]shardapi.Validation),
			changed:     make(chan struct{}),
		}
		respondWith(mux, shardapi.GetAuthorization, func(id *shardapi.AuthorizationID) shardapi.AuthorizationReply {
			return shard.record(*id, shardapi.Validation{})
		})
		respondWith(mux, shardapi.RecordValidation, func(r *shardapi.ValidationRequest) shardapi.AuthorizationReply {
			return shard.record(r.ID, r.Validation)
		})
		getOrder := func(r *shardapi.OrderRequest) shardapi.OrderReply {
			var state shardapi.OrderState
			for index := range uint8(2) {
				authorization := shard.record(shardapi.AuthorizationID{Order: r.ID, Index: index}, shardapi.Validation{})
				state.Order, state.Validations = *authorization.Order, append(state.Validations, authorization.Validation)
			}
			return shardapi.OrderReply{State: &state}
		}
		respondWith(mux, shardapi.GetOrder, getOrder)
		shardapi.AwaitChecks.Handle(mux, func(r *shardapi.OrderRequest, reply func(*shardapi.OrderReply, error)) {
			shard.waitForChange(r.ID, r.WaitMilliseconds, func() { reply(new(getOrder(r)), nil) })
		})
		shardapi.AwaitValidation.Handle(mux, func(r *shardapi.AwaitRequest, reply func(*shardapi.AuthorizationReply, error)) {
			shard.waitForChange(r.ID.Order, r.WaitMilliseconds, func() { reply(new(shard.record(r.ID, shardapi.Validation{})), nil) })
		})
		settings.Shards = []rpc.Caller{shard}
		testutil.RequireNoError(t, subscriber.frontend.Reload(settings))
		subscriber.frontend.setValidator(retryingValidator{})
		test(t, subscriber, shard)
	})
}

// checkResponse requires status 200 and returns the body, which must contain text.
func (a *testAccount) checkResponse(t *testing.T, path, payload, text string) string {
	t.Helper()
	response := a.post(t, path, payload)
	if response.Status != http.StatusOK || !strings.Contains(string(response.Body), text) {
		t.Errorf("%s: status %d and body %s, expected 200 and %s", path, response.Status, response.Body, text)
	}
	return string(response.Body)
}

func newChallengePath(challengeType acme.ChallengeType) string {
	return pathChallenge + "/" + shardapi.NewOrderID(0, time.Now()).String() + "/0/" + string(challengeType)
}

func TestPollReportsTheStateOfRetries(t *testing.T) {
	runWithRetries(t, func(t *testing.T, subscriber *testAccount, _ *validationShard) {
		path := newChallengePath(acme.ChallengeHTTP01)
		if body := subscriber.checkResponse(t, path, "{}", `"processing"`); strings.Contains(body, `"error"`) {
			t.Errorf("the response that starts the challenge has an error: %s", body)
		}
		if body := subscriber.checkResponse(t, path, "", `"processing"`); !strings.Contains(body, string(acme.Connection)) {
			t.Errorf("the poll is missing the error of the last attempt: %s", body)
		}
	})
}

func TestLocalFailureLeavesAChallengeProcessing(t *testing.T) {
	runWithRetries(t, func(t *testing.T, subscriber *testAccount, _ *validationShard) {
		path := newChallengePath(acme.ChallengeTLSALPN01)
		subscriber.checkResponse(t, path, "{}", `"processing"`)
		subscriber.frontend.setValidator(acceptingValidator{})
		subscriber.checkResponse(t, path, "", `"valid"`)
	})
}

func TestDelayedPollSeesTheResultOfAnotherFrontend(t *testing.T) {
	for _, pollsOrder := range []bool{false, true} {
		runWithRetries(t, func(t *testing.T, subscriber *testAccount, shard *validationShard) {
			order := shardapi.NewOrderID(0, time.Now())
			for index := range uint8(2) {
				shard.record(shardapi.AuthorizationID{Order: order, Index: index}, shardapi.Validation{Stage: shardapi.ValidationStarted, Type: acme.ChallengeHTTP01})
			}
			failure := shardapi.Validation{Stage: shardapi.ValidationFailed, Type: acme.ChallengeHTTP01, Problem: acme.NewProblem(acme.Connection, "timeout")}
			time.AfterFunc(time.Second, func() { shard.record(shardapi.AuthorizationID{Order: order, Index: 1}, failure) })
			path, startTime := pathAuthorization+"/"+order.String()+"/1", time.Now()
			if pollsOrder {
				path = pathOrder + "/" + order.String()
			}
			if subscriber.checkResponse(t, path, "", `"status":"invalid"`); time.Since(startTime) > 2*time.Second {
				t.Errorf("the poll of %s took %s, although the result was stored after 1s", path, time.Since(startTime))
			}
		})
	}
}

// checkReadCount requires that a poll of path has no result, is delayed, and reads at most maxCount times.
func (s *validationShard) checkReadCount(t *testing.T, subscriber *testAccount, path string, maxCount int64) {
	t.Helper()
	s.readCount.Store(0)
	startTime := time.Now()
	subscriber.checkResponse(t, path, "", `"status":"p`)
	if count, duration := s.readCount.Load(), time.Since(startTime); count > maxCount || duration < call.LongPollTimeout {
		t.Errorf("the poll of %s made %d reads in %v, expected at most %d in %v", path, count, duration, maxCount, call.LongPollTimeout)
	}
}

func TestPollOfAValidationAtItsOwnFrontendReadsOnce(t *testing.T) {
	runWithRetries(t, func(t *testing.T, subscriber *testAccount, shard *validationShard) {
		path := newChallengePath(acme.ChallengeHTTP01)
		subscriber.checkResponse(t, path, "{}", `"processing"`)
		shard.checkReadCount(t, subscriber, path, 1)
	})
}

func TestPollOfAResumedValidationWaitsAtTheShard(t *testing.T) {
	for _, socketCount := range []int{0, 64} {
		runWithRetries(t, func(t *testing.T, subscriber *testAccount, shard *validationShard) {
			order := shardapi.NewOrderID(0, time.Now())
			shard.record(shardapi.AuthorizationID{Order: order}, shardapi.Validation{Stage: shardapi.ValidationStarted, Type: acme.ChallengeHTTP01})
			shard.checkReadCount(t, subscriber, pathAuthorization+"/"+order.String()+"/0", 4)
			shard.checkReadCount(t, subscriber, pathOrder+"/"+order.String(), 4)
		}, func(config *Config) { config.MaxSocketCount = socketCount })
	}
}

func TestChallengesOfAClientThatPollsInAnyCaseRunConcurrently(t *testing.T) {
	runWithRetries(t, func(t *testing.T, subscriber *testAccount, shard *validationShard) {
		shard.identifierCount = 3
		subscriber.checkResponse(t, newChallengePath(acme.ChallengeDNS01), "{}", `"valid"`)
		for _, subscriber.userAgent = range []string{"CertbotACMEClient/2.1.0", "Caddy/2.10 CertMagic acmez (linux; amd64)"} {
			shard.identifierCount = 2
			subscriber.checkResponse(t, newChallengePath(acme.ChallengeDNS01), "{}", `"valid"`)
			shard.identifierCount = 3
			path, startTime := newChallengePath(acme.ChallengeDNS01), time.Now()
			if subscriber.checkResponse(t, path, "{}", `"processing"`); time.Since(startTime) >= time.Second {
				t.Errorf("the response to %s took %v, as long as the validation", subscriber.userAgent, time.Since(startTime))
			}
			subscriber.checkResponse(t, path, "", `"valid"`)
		}
	})
}

// socketValidator treats http-01 as a site that hangs, and tls-alpn-01 as one with slow name servers and a slow response.
type socketValidator struct{ acceptingValidator }

func (socketValidator) Validate(ctx context.Context, request validation.Request) ([]byte, *acme.Problem) {
	problem, duration := acme.NewProblem(acme.Connection, "timeout"), validation.DefaultRetryPeriod
	if request.Type == acme.ChallengeTLSALPN01 {
		time.Sleep(time.Second)
		problem, duration = nil, 1500*time.Millisecond
	}
	if request.Socket.Acquire() {
		select {
		case <-time.After(duration):
			return nil, problem
		case <-ctx.Done():
		}
	}
	return nil, call.NewUnavailable("interrupted")
}

// waitUntilInvalid starts and polls the challenge of a broken site.
func (a *testAccount) waitUntilInvalid(t *testing.T) {
	path, deadline := newChallengePath(acme.ChallengeHTTP01), time.Now().Add(5*time.Minute)
	for payload := "{}"; !strings.Contains(a.checkResponse(t, path, payload, ""), `"invalid"`); payload = "" {
		if time.Sleep(time.Second); time.Now().After(deadline) {
			t.Error("the challenge of a broken site has no result")
			return
		}
	}
}

// Two broken sites start each second, and would occupy 36 of the 16 sockets. The healthy ones take longer than validation.SlowCheckAge.
func TestHangingSitesLeaveSocketsForSlowHealthySites(t *testing.T) {
	runWithRetries(t, func(t *testing.T, subscriber *testAccount, _ *validationShard) {
		subscriber.frontend.setValidator(socketValidator{})
		var clients sync.WaitGroup
		defer clients.Wait()
		for index := range 30 {
			for _, isBroken := range []bool{true, false, true} {
				client := *subscriber
				client.client = &acmeclient.Client{Transport: subscriber.client.Transport, Directory: subscriber.client.Directory}
				client.address = netip.AddrFrom4([4]byte{192, 0, 2, byte(index)})
				clients.Go(func() {
					if isBroken {
						client.waitUntilInvalid(t)
					} else {
						client.checkResponse(t, newChallengePath(acme.ChallengeTLSALPN01), "{}", `"valid"`)
					}
				})
				synctest.Wait()
			}
			time.Sleep(time.Second)
		}
	}, func(config *Config) { config.MaxJobCount, config.MaxSocketCount = 256, 16 })
}

// Each broken site has another client, so that no share limits them. One starts each second, and would occupy its slot for 18 s.
func TestBrokenSitesOfManyClientsDelayNoHealthySite(t *testing.T) {
	runWithRetries(t, func(t *testing.T, subscriber *testAccount, _ *validationShard) {
		var clients sync.WaitGroup
		defer clients.Wait()
		newClient := func(network, index int) *testAccount {
			client := *subscriber
			client.client = &acmeclient.Client{Transport: subscriber.client.Transport, Directory: subscriber.client.Directory}
			client.address = netip.AddrFrom4([4]byte{192, 0, byte(network), byte(index)})
			return &client
		}
		for index := range 3 * subscriber.frontend.config.MaxJobCount {
			clients.Go(func() {
				newClient(index+1, 1).waitUntilInvalid(t)
			})
			synctest.Wait()
			newClient(0, index).checkResponse(t, newChallengePath(acme.ChallengeDNS01), "{}", `"valid"`)
		}
	})
}

// The first frontend is still retrying when the second succeeds, and its next attempt finds the response removed.
func TestLateFailureOfAValidChallengeIsNotCounted(t *testing.T) {
	first, second := startNodes(t, 1, func(settings *Settings) { settings.Limits.FailedValidations = quota.Limit{Count: 1, PeriodHours: 1} })
	owner := first.registerAccount(generateKey())
	order := first.createOrder(owner, newOrderRequest("a.test"))
	url := first.findChallenge(owner, order.Authorizations[0], acme.ChallengeHTTP01).URL
	first.setValidator(scriptedValidator{validate: func(validation.Request) *acme.Problem {
		if err := second.post(owner, url, struct{}{}, nil); err != nil {
			t.Error(err)
		}
		return acme.NewProblem(acme.Unauthorized, "status 404")
	}})
	testutil.RequireNoError(t, first.post(owner, url, struct{}{}, nil))
	first.waitForOrder(order, acme.StatusReady)
	first.createOrder(owner, newOrderRequest("a.test", "b.test"))
}
