// Package orders takes an ACME order from its creation through validation to its log entry (RFC 8555, Sections 7.4 and 7.5).
//
// An order and its authorizations are one record on one shard, whose stages only advance. The package stores nothing else that
// a restart must keep. Its parts are:
//
//   - creator, which stores an order within the rate limits, and claims the certificate that it replaces;
//   - shardWindows, which limits the new orders in progress at each shard;
//   - renewalPolicy, which alone decides what the frontend treats as a renewal or a due replacement;
//   - Authorizations and finalizer, which check the subscriber's servers and CAA records in jobs;
//   - jobSet, which runs those jobs beyond the end of their requests, and divides their slots between the clients.
//
// Invariants:
//   - A response says "processing" only after the start of its job is stored. A poll on any frontend then resumes the job, and the
//     shard keeps the first result.
//   - A poll returns a state that was read during its request. The cache of recent orders only saves or overlaps reads whose result the
//     shard or a proof checks again.
//   - Each attempt to commit an entry follows its own check of the policy and the account. It names the end of the account's lease on
//     the clock of the shard's leader, which ignores it afterwards.
//   - A charge to a rate limit is refunded only if the order or entry is certainly not stored, or turns out to be exempt.
package orders

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/blockedkeys"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/certificates"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sigverify"
	"heliotrope.example/mtca/internal/validation"
)

// Validator checks control of identifiers and CAA records, as validation.Validator does.
type Validator interface {
	AdmitOrder() bool
	StartAddressLookups(identifier acme.Identifier) *validation.AddressLookups
	Validate(ctx context.Context, request validation.Request) ([]byte, *acme.Problem)
	CheckCAA(ctx context.Context, accountURL string, names []validation.CAAName) ([]byte, *acme.Problem)
}

// Config lists the dependencies of a Service.
type Config struct {
	View        *cluster.View
	Accounts    *accounts.Store
	Keys        *accounts.KeyIndex
	Pauses      *accounts.Pauses
	BlockedKeys *blockedkeys.Set
	Records     *certificates.Records
	Validator   Validator
	Verifier    *sigverify.Verifier
	Recorder    *audit.Recorder

	// MaxJobCount bounds the validations in progress, and separately the finalizations.
	MaxJobCount int
	// MaxSocketCount bounds the connections to sites.
	MaxSocketCount int
	// FormatOrderURL returns the URL by which a problem refers to an order.
	FormatOrderURL func(shardapi.OrderID) string
	// ReportCertificate is called once for an order of client, after its entry was committed.
	ReportCertificate func(client admission.Client, state *shardapi.OrderState)
	// ReportValidationTime, if not nil, receives the duration of each validation.
	ReportValidationTime func(time.Duration)

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service creates, reads and finalizes orders. It is safe for concurrent use.
type Service struct {
	view           *cluster.View
	pauses         *accounts.Pauses
	recent         *recentOrders
	jobs           *jobSet
	creator        *creator
	authorizations *Authorizations
	finalizer      *finalizer
}

// NewService returns a service that stores no result of a check after ctx has ended.
func NewService(ctx context.Context, config Config) *Service {
	view := config.View
	s := &Service{view: view, pauses: config.Pauses, recent: new(recentOrders), jobs: newJobSet(ctx, &config)}
	renewals := &renewalPolicy{view: view, records: config.Records}
	s.creator = &creator{view: view, renewals: renewals, windows: newShardWindows(view, config.Registerer), formatOrderURL: config.FormatOrderURL}
	s.authorizations = &Authorizations{
		view: view, pauses: config.Pauses, recent: s.recent, jobs: s.jobs, validator: config.Validator, recorder: config.Recorder,
		validations: promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "mtca_frontend_validations_total", Help: "Completed validations by challenge type and result.",
		}, []string{"type", "result"}),
	}
	s.finalizer = &finalizer{
		view: view, store: config.Accounts, keys: config.Keys, blockedKeys: config.BlockedKeys, renewals: renewals, recent: s.recent, jobs: s.jobs,
		validator: config.Validator, verifier: config.Verifier, recorder: config.Recorder, logger: config.Logger, reportCertificate: config.ReportCertificate,
	}
	return s
}

// Authorizations returns the part of the service that validates identifiers.
func (s *Service) Authorizations() *Authorizations { return s.authorizations }

// Close releases the idle workers. Another frontend resumes unfinished jobs.
func (s *Service) Close() { s.jobs.workers.Close() }

// CheckCapacity returns a problem if the validation or finalization of a new order of client would find no slot, or overload the resolvers.
func (s *Service) CheckCapacity(client admission.Client) error {
	if !s.jobs.validationSlots.HasRoom(client) || !s.jobs.sockets.all.HasRoom(client) || !s.jobs.finalizationSlots.HasRoom(client) {
		return newTooManyJobsProblem()
	}
	if !s.authorizations.validator.AdmitOrder() {
		return call.NewUnavailable("the CA's DNS resolvers are overloaded")
	}
	return nil
}

// IsShardCongested reports whether new orders wait for shard, or did so recently.
func (s *Service) IsShardCongested(shard uint16) bool {
	window, found := s.creator.windows.windows.Load(shard)
	return found && window.(*shardWindow).IsCongested()
}

// Create implements newOrder (RFC 8555, Section 7.4).
func (s *Service) Create(ctx *call.Context, signer *accounts.Account, request *acme.OrderRequest) (*shardapi.OrderReply, error) {
	ctx.Subject.Identifiers = request.Identifiers
	if request.NotBefore != "" || request.NotAfter != "" {
		return nil, acme.NewProblem(acme.Malformed, `"notBefore" and "notAfter" are not supported; choose a "profile" instead`)
	}
	settings, err := s.view.GetIssuanceSettings()
	if err != nil {
		return nil, err
	}
	identifiers, problem := settings.Policy.CheckIdentifiers(request.Profile, request.Identifiers)
	if problem != nil {
		return nil, problem
	}
	if err := s.pauses.CheckOrder(ctx, signer, identifiers); err != nil {
		return nil, err
	}
	order := shardapi.Order{Account: signer.ID, Identifiers: identifiers, Profile: request.Profile, Replaces: request.Replaces}
	createdAt := s.view.Now().Add(-time.Since(ctx.StartTime)) // The wait for admission counts as latency.
	shard, working := settings.Quota.SelectShard(shardapi.PlaceByName(identifiers[0]), settings.OrderShardCount)
	order.ID = shardapi.NewOrderID(shard, createdAt)
	order.WorkingShards = working
	if err := s.view.CheckIssuer(settings, &order); err != nil {
		return nil, err
	}
	rand.Read(order.TokenSeed[:])
	reply, err := s.creator.storeNewOrder(ctx, signer, &order)
	if err != nil {
		return nil, err
	}
	if reply.IsEstablished {
		s.view.RecordEstablishedShard(order.ID.Shard())
	}
	s.recent.put(reply.State, nil)
	return reply, nil
}

// Fetch returns the order request.ID, which the request's account must own.
func (s *Service) Fetch(ctx *call.Context, request shardapi.OrderRequest) (*shardapi.OrderReply, error) {
	shard, err := s.view.FindShard(request.ID.Shard())
	if err != nil {
		return nil, err
	} else if shard == nil {
		return nil, call.NewNotFound("order")
	}
	reply, err := shardapi.GetOrder.Call(shard, &request, ctx.GetTimeout())
	if err != nil {
		return nil, err
	}
	if reply.State == nil {
		return nil, call.NewNotFound("order")
	}
	return reply, ctx.RequireOwner(reply.State.Order.Account)
}

// WaitForResult resumes the checks that were started for an order, and waits for them and for the
// certification until the long-poll time ends. A poll is never rejected: after an error it returns the
// last state that it read. isValidating means that a validation is still unfinished.
func (s *Service) WaitForResult(ctx *call.Context, signer *accounts.Account, state *shardapi.OrderState) (_ *shardapi.OrderState, isValidating bool) {
	for ctx.GetLongPollTime() > 0 {
		var reply *shardapi.OrderReply
		var err error
		switch status := state.CurrentStatus(); {
		case status == acme.StatusProcessing && state.Finalization.Stage == shardapi.FinalizationStarted:
			reply, err = s.finalizer.newFinalizationJob(ctx, signer, state, state.Finalization.PublicKeyInfo, nil).start(s.jobs, ctx)()
			if errors.Is(err, errNoResult) && ctx.GetLongPollTime() > 0 {
				reply, err = s.awaitChecks(ctx, state.Order.ID)
			}
		case status == acme.StatusProcessing && s.view.WaitForBacklog(ctx, state):
			reply, err = s.Fetch(ctx, shardapi.OrderRequest{ID: state.Order.ID, WaitMilliseconds: getWaitMilliseconds(ctx)})
		case status == acme.StatusPending && s.authorizations.resumeValidations(ctx, signer, state):
			reply, err = s.awaitChecks(ctx, state.Order.ID)
		default:
			return state, false
		}
		if err != nil {
			break
		}
		state = reply.State
	}
	return state, state.CurrentStatus() == acme.StatusPending && state.HasRunningCheck()
}

// awaitChecks reads the order id once a check has changed it, or after a part of the long-poll time.
func (s *Service) awaitChecks(ctx *call.Context, id shardapi.OrderID) (*shardapi.OrderReply, error) {
	reply, err := shardapi.AwaitChecks.Call(s.view.GetShard(id.Shard()), &shardapi.OrderRequest{ID: id, WaitMilliseconds: getWaitMilliseconds(ctx)}, ctx.GetTimeout())
	if err == nil && reply.State == nil {
		err = call.NewNotFound("order")
	}
	return reply, err
}

// getWaitMilliseconds returns how long a shard may delay one reply.
func getWaitMilliseconds(ctx *call.Context) uint16 {
	return uint16(max(min(ctx.GetLongPollTime(), shardapi.MaxWait).Milliseconds(), 1))
}

// Finalize implements RFC 8555, Section 7.4, and returns an order that is processing or valid. A repeated request, even with
// another CSR, returns the order that the first one finalized.
func (s *Service) Finalize(ctx *call.Context, signer *accounts.Account, id shardapi.OrderID, csr string) (*shardapi.OrderState, error) {
	state, waitForJob, err := s.checkFinalization(ctx, signer, id, csr)
	if err != nil {
		return nil, err
	}
	if waitForJob != nil {
		reply, err := waitForJob()
		if problem := findRateLimitProblem(err); problem != nil {
			// The certificate that reached the limit may be that of this order.
			reply, err = s.Fetch(ctx, shardapi.OrderRequest{ID: id})
			switch {
			case err != nil:
			case reply.State.CurrentStatus() == acme.StatusReady:
				return nil, problem
			case reply.State.CurrentStatus() == acme.StatusProcessing && reply.State.Finalization.Stage == shardapi.FinalizationStarted:
				return reply.State, nil // The order has the key now, and a poll may still obtain its certificate.
			}
		}
		if err != nil {
			return nil, err
		}
		state = reply.State
	}
	if state.CurrentStatus() == acme.StatusProcessing {
		state, _ = s.WaitForResult(ctx, signer, state)
	}
	if status := state.CurrentStatus(); status != acme.StatusProcessing && status != acme.StatusValid {
		return nil, state.DescribeRejection()
	}
	return state, nil
}

// checkFinalization returns the order and, if it is ready, starts its job.
func (s *Service) checkFinalization(ctx *call.Context, signer *accounts.Account, id shardapi.OrderID, csr string) (*shardapi.OrderState, finalizationWaiter, error) {
	recent := s.recent.take(id, signer.ID)
	if recent != nil && recent.state.CurrentStatus() == acme.StatusReady {
		// A rejection applies only if the order is still ready, which takes a read.
		waitForJob, err := s.finalizer.startFinalization(ctx, signer, csr, recent.state, true)
		if err == nil || errors.Is(err, rpc.ErrUnavailable) {
			return recent.state, waitForJob, err
		}
	}
	reply, err := s.Fetch(ctx, shardapi.OrderRequest{ID: id})
	if err != nil {
		return nil, nil, err
	}
	if reply.State.CurrentStatus() != acme.StatusReady {
		return reply.State, nil, nil
	}
	waitForJob, err := s.finalizer.startFinalization(ctx, signer, csr, reply.State, false)
	return reply.State, waitForJob, err
}

// RecordSerial tells TakeIssuance that the order of state is valid.
func (s *Service) RecordSerial(state *shardapi.OrderState) { s.recent.updateSerial(state) }

// TakeIssuance removes the order id of owner from the cache. If that is valid, it returns it with the entry that this frontend
// proposed, which may not be the one that finalized it. Otherwise both results are nil.
func (s *Service) TakeIssuance(id shardapi.OrderID, owner shardapi.AccountID) (*shardapi.OrderState, *shardapi.Issuance) {
	recent := s.recent.take(id, owner)
	if recent == nil || recent.issuance == nil || recent.state.Serial == 0 {
		return nil, nil
	}
	return recent.state, recent.issuance
}

// List returns the page of the orders of owner that follows after, shard after shard. Its Last is nil in the last page.
func (s *Service) List(ctx *call.Context, owner shardapi.AccountID, after shardapi.OrderID) (list shardapi.ListOrdersReply, _ error) {
	shard := after.Shard()
	for ; list.Last == nil && s.view.GetShard(shard) != nil; shard++ {
		page, err := shardapi.ListOrders.Call(s.view.GetShard(shard), &shardapi.ListOrdersRequest{Account: owner, After: after}, s.view.GetShardTimeout(ctx, shard))
		if errors.Is(err, rpc.ErrUnavailable) && s.view.IsUnusedStandby(shard) {
			break
		}
		if err != nil {
			return list, err
		}
		if list.Orders == nil {
			list.Orders = page.Orders
		} else {
			list.Orders = append(list.Orders, page.Orders...)
		}
		list.Last = page.Last
		after = shardapi.OrderID{}
	}
	if list.Last == nil {
		return list, s.view.ConfirmShardCount(int(shard))
	}
	return list, nil
}
