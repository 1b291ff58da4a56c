// Package frontend is the ACME server (RFC 8555). It authenticates requests, validates domains,
// applies the issuance policy and assembles certificates. It stores nothing: every frontend serves
// every URL, and resumes the work that another one left unfinished.
package frontend

import (
	"cmp"
	"context"
	"encoding/json/v2"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/frontend/keyfilter"
	"heliotrope.example/mtca/internal/frontend/nonce"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/frontend/routing"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/sigverify"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/internal/validation"
)

// rateLimitRestoreDelay lets the other frontends reconnect first. A charge that one of them could not send here would
// otherwise be missing from the copy too.
const rateLimitRestoreDelay = time.Second

// rateLimitHandOverTimeout bounds the delay of a shutdown.
const rateLimitHandOverTimeout = 3 * time.Second

// Validator checks control of identifiers and CAA records, as validation.Validator does.
type Validator interface {
	Validate(ctx context.Context, request validation.Request) ([]byte, *acme.Problem)
	CheckCAA(ctx context.Context, accountURL string, names []validation.CAAName) ([]byte, *acme.Problem)
}

// Config holds what stays the same while a frontend runs.
type Config struct {
	// Number is the index of this frontend in Settings.Frontends.
	Number uint16
	// BaseURL is the scheme and authority of all ACME URLs, without a final slash.
	BaseURL   string
	CAs       sequencerapi.CAList
	Validator Validator
	Recorder  *audit.Recorder
	// Clock is nil for the system clock.
	Clock eventloop.Clock
	// MaxJobCount bounds the validations in progress, and separately the CAA checks.
	MaxJobCount int
	// WaitForCPU blocks for as long as a request that arrives now would wait to be read.
	WaitForCPU func()
	Mux        *rpc.Mux
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Settings holds what Reload can replace.
type Settings struct {
	// Of Groups.Shards, the first AccountShardCount hold the accounts, and the first OrderShardCount receive new orders.
	Groups            routing.Groups
	AccountShardCount int
	OrderShardCount   int
	// ReaderMembers are the individual readers.
	ReaderMembers []rpc.Caller
	// Frontends is indexed by frontend number, and includes this one. A retired one is nil.
	Frontends []rpc.Caller

	// Policy is that of the first CA. SuccessorPolicies has one for each other element of Config.CAs.
	Policy            *profile.Policy
	SuccessorPolicies []*profile.Policy
	Limits            quota.Limits
	// Meta is the directory's metadata. Its profiles come from Policy.
	Meta acme.DirectoryMeta
	// ExternalAccountKeys holds the MAC keys for external account binding by key identifier.
	ExternalAccountKeys map[string][]byte
}

type activeSettings struct {
	Settings
	*routing.Table
	directory   []byte
	isSuspended bool
}

// Frontend answers ACME requests.
type Frontend struct {
	config   Config
	settings atomic.Pointer[activeSettings]
	urls     urlSet
	metrics  *metrics
	issuers  []*issuer // parallel to config.CAs
	// currentLog is the latest known number of the log that receives entries.
	currentLog     atomic.Uint32
	directoryLink  string
	overloadedBody []byte

	nonces         *nonce.Issuer
	verifier       *sigverify.Verifier
	accounts       *accountCache
	subtrees       *subtreeCache
	recent         recentOrders
	blockedKeys    blockedKeySet
	accountKeys    *keyfilter.Filter
	limiter        *quota.Limiter
	overrides      overrideState
	accountChanges *audit.Budget
	// hasRateLimits is set once the limiter has asked the other frontends for their counts.
	hasRateLimits atomic.Bool
	router        *routing.Router
	gate          *admission.Gate
	// Finalizations have their own slots, so that sites that hang delay no validated order.
	requestSlots, validationSlots, finalizationSlots *admission.Slots
	landmarkSlots                                    *admission.Slots
	// jobs holds the validations and finalizations in progress, which outlive their requests.
	jobs jobSet

	ctx        context.Context // ends at Close
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// New starts a frontend.
func New(config Config, settings Settings) (*Frontend, error) {
	config.Clock = cmp.Or[eventloop.Clock](config.Clock, eventloop.SystemClock{})
	nonces, err := nonce.NewIssuer(config.Number)
	if err != nil {
		return nil, err
	}
	cpuCount := runtime.GOMAXPROCS(0)
	f := &Frontend{
		config: config, urls: urlSet{config.BaseURL}, metrics: newMetrics(config.Registerer),
		nonces: nonces, verifier: sigverify.New(config.Logger, config.Registerer), accounts: newAccountCache(), subtrees: newSubtreeCache(),
		limiter: quota.NewLimiter(config.Mux, config.Number), router: routing.NewRouter(config.Mux, config.Logger), gate: admission.NewGate(cpuCount),
		requestSlots:    admission.NewSlots(min(requestSlotsPerCPU*cpuCount, maxRequestSlots)),
		landmarkSlots:   admission.NewSlots(maxLandmarkDownloads),
		validationSlots: admission.NewSlots(config.MaxJobCount), finalizationSlots: admission.NewSlots(config.MaxJobCount),
		jobs:           jobSet{running: make(map[jobKey]*runningJob)},
		directoryLink:  formatLink(config.BaseURL+pathDirectory, "index"),
		overloadedBody: newUnavailable("the service is overloaded").AppendJSON(nil),
		issuers:        newIssuers(config.CAs),
		accountChanges: audit.NewBudget(accountChangeInterval, accountChangeBurst),
	}
	if err := f.Reload(settings); err != nil {
		return nil, err
	}
	redeemNonce.Handle(config.Mux, func(request *redeemRequest, reply func(*redeemReply, error)) {
		reply(&redeemReply{Accepted: nonces.Redeem(request.Nonce)}, nil)
	})
	f.ctx, f.cancel = context.WithCancel(context.Background())
	f.background.Go(func() { f.router.Monitor(f.ctx) })
	f.background.Go(func() {
		_ = timeutil.Sleep(f.ctx, rateLimitRestoreDelay) // Restore checks f.ctx.
		f.limiter.Restore(f.ctx)
		_ = f.refreshOverrides(f.ctx) // Without their shard, the frontend starts with the limits of the cluster file.
		f.hasRateLimits.Store(true)
	})
	f.background.Go(f.followBlockedKeys)
	f.background.Go(f.followOverrides)
	f.followAccountKeys(settings.AccountShardCount)
	f.background.Go(func() { f.gate.Run(f.ctx, config.WaitForCPU) })
	return f, nil
}

// Reload applies settings to later requests.
func (f *Frontend) Reload(settings Settings) error {
	settings.Meta.Profiles = settings.Policy.Profiles()
	settings.describeIssuerNames()
	base := f.config.BaseURL
	directory, err := json.Marshal(acme.Directory{
		NewNonce: base + pathNewNonce, NewAccount: base + pathNewAccount, NewOrder: base + pathNewOrder,
		RevokeCert: base + pathRevoke, KeyChange: base + pathKeyChange, RenewalInfo: base + pathRenewalInfo,
		Meta: settings.Meta,
	}, json.Deterministic(true))
	if err != nil {
		return err
	}
	f.reloadLimiter(func(state *overrideState) { state.settings = &settings })
	previous := f.settings.Swap(&activeSettings{Settings: settings, Table: f.router.Reload(settings.Groups), directory: directory})
	if previous != nil && !slices.Equal(previous.Groups.OtherFrontends, settings.Groups.OtherFrontends) {
		f.background.Go(func() { f.limiter.HandOver(f.ctx, false) })
	}
	return nil
}

// IsReady reports whether the frontend has reached a reader, and loaded the blocked keys and the rate limits.
func (f *Frontend) IsReady() bool { return f.blockedKeys.loaded.Load() && f.hasRateLimits.Load() }

// InspectRoutes names the groups that the frontend does not reach.
func (f *Frontend) InspectRoutes() routing.Connectivity { return f.settings.Load().Inspect() }

// HandOverRateLimits gives the counts to the frontends that go on running. It follows the last request.
func (f *Frontend) HandOverRateLimits() {
	ctx, cancel := context.WithTimeout(f.ctx, rateLimitHandOverTimeout)
	defer cancel()
	f.limiter.HandOver(ctx, true)
}

// Close ends the background work. Another frontend resumes unfinished validations.
func (f *Frontend) Close() {
	f.cancel()
	f.background.Wait()
	f.jobs.workers.Close()
}

// getShard returns the caller for a shard number that came from a client, or nil.
func (f *Frontend) getShard(number uint16) rpc.Caller { return f.settings.Load().GetShard(number) }
