// Package cluster is a frontend's view of its cluster: the shards, the CAs, the policy and the operator's rules.
//
// There are two inputs. Settings come from the node's files, through Reload. Rules (blocked names and keys, overrides of limits,
// shares of CAs) come from the account shards. Each change of either publishes a new Snapshot, which requests read without a lock.
//
// Invariants:
//   - A snapshot is immutable, and an update that fails publishes none.
//   - The version of the rules never decreases. The first shard orders the changes; the other shards have copies.
//   - Each read of an account reports its shard's version, and LoadRules adopts that before the account is used. A lease on an
//     account is therefore also a lease on the rules, and ChangeRules returns only after all earlier leases have ended.
//   - A CA keeps its index, and cannot retire while it has a share.
package cluster

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/frontend/routing"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/rpc"
)

// Settings is the configuration that View.Reload replaces.
type Settings struct {
	// Shards is indexed by shard number. The first AccountShardCount store the accounts, and the
	// first OrderShardCount receive new orders.
	Shards            []rpc.Caller
	AccountShardCount int
	OrderShardCount   int
	// CAs is indexed as in shardapi.GetCAIndex.
	CAs []CA
	// Frontends is indexed by frontend number, and includes this one.
	Frontends []rpc.Caller

	Policy *profile.Policy
	Limits quota.Limits
	// PauseAfterDays is the length of the shardapi.FailureStreak that pauses a name, or 0 for none.
	PauseAfterDays int
	// Meta is the directory's metadata. Its profiles come from Policy.
	Meta acme.DirectoryMeta
	// ExternalAccountKeys contains the MAC keys for external account binding by key identifier.
	ExternalAccountKeys map[string][]byte
}

// Snapshot is an immutable combination of Settings and the operator's rules.
type Snapshot struct {
	Settings
	Routes  []*routing.Route // for Shards
	Issuers []Issuer         // for CAs
	Quota   quota.Settings   // with Routes as its shards
	// LoadTime is the wall-clock time of the Reload that applied Settings.
	LoadTime time.Time
	// IsSuspended is set by View.Suspend.
	IsSuspended bool

	suspendedAccounts map[shardapi.AccountID]bool
}

// Config is the part of a View that never changes.
type Config struct {
	// Number is the index of this frontend in Settings.Frontends.
	Number uint16
	// AccountURLPrefix precedes the ID in the URL of an account.
	AccountURLPrefix string
	Router           *routing.Router
	Clock            eventloop.Clock
	Logger           *slog.Logger
	// FetchTopology, if not nil, asks other nodes for the shards and CAs that Settings may lack.
	FetchTopology func() (*nodeapi.Topology, error)
}

// View is what one frontend knows about its cluster. It is safe for concurrent use after the first Reload.
type View struct {
	// Limiter applies the limits of the current snapshot.
	Limiter quota.Limiter

	ctx              context.Context
	number           int
	accountURLPrefix string
	router           *routing.Router
	clock            eventloop.Clock
	logger           *slog.Logger
	topologySource   func() (*nodeapi.Topology, error)

	snapshot atomic.Pointer[Snapshot]
	rules    ruleSet
	// usedShardCount is the highest OrderShardCount so far. The first establishedShardCount shards are known to be established.
	usedShardCount, establishedShardCount atomic.Int64
}

// NewView returns a view whose background work ends with ctx. It needs calls of Reload and FollowRules.
func NewView(ctx context.Context, config Config) *View {
	return &View{
		ctx: ctx, number: int(config.Number), accountURLPrefix: config.AccountURLPrefix, router: config.Router, clock: config.Clock, logger: config.Logger,
		topologySource: config.FetchTopology,
	}
}

// Load returns the current snapshot.
func (v *View) Load() *Snapshot { return v.snapshot.Load() }

// Now returns the wall-clock time for timestamps and expiry. Timeouts use the monotonic clock of package time.
func (v *View) Now() time.Time { return v.clock.Now() }

// GetAccountURLPrefix returns Config.AccountURLPrefix.
func (v *View) GetAccountURLPrefix() string { return v.accountURLPrefix }

// Reload applies settings to later snapshots. Calls must not overlap.
func (v *View) Reload(settings Settings) error {
	if err := v.checkRetirements(settings.CAs); err != nil {
		return err
	}
	raiseCount(&v.usedShardCount, int64(settings.OrderShardCount))
	var cas []routing.CA
	for _, ca := range settings.CAs {
		cas = append(cas, routing.CA{Readers: ca.Readers, Sequencer: ca.Sequencer})
	}
	routes, caRoutes := v.router.Reload(settings.Shards, cas, slices.Concat(settings.Frontends[:v.number], settings.Frontends[v.number+1:]))
	limits := quota.Settings{Limits: settings.Limits, AccountShardCount: settings.AccountShardCount, OrderShardCount: settings.OrderShardCount}
	for _, route := range routes {
		limits.Shards = append(limits.Shards, route)
	}
	return v.update(func(configured *Snapshot, _ *shardapi.RuleList) {
		*configured = Snapshot{Settings: settings, LoadTime: v.Now(), Quota: limits, Routes: routes, Issuers: v.newIssuers(settings.CAs, caRoutes, configured.Issuers)}
	})
}

// Suspend makes GetIssuanceSettings fail until the next Reload.
func (v *View) Suspend() {
	_ = v.update(func(configured *Snapshot, _ *shardapi.RuleList) { configured.IsSuspended = true }) // The rules were valid before.
}

// update applies change to the rule set, and the result to later requests. After an error nothing has changed.
func (v *View) update(change func(configured *Snapshot, list *shardapi.RuleList)) (err error) {
	rules := &v.rules
	rules.mutex.Lock()
	defer rules.mutex.Unlock()
	configured := rules.configured
	list := rules.list
	change(&configured, &list)
	active := configured
	active.Quota.Limits = configured.Limits.Clone()
	active.suspendedAccounts = make(map[shardapi.AccountID]bool)
	for _, rule := range list.Rules {
		switch rule.Kind {
		case shardapi.RuleSuspendedAccount:
			id, _ := shardapi.ParseAccountID(rule.Subject) // A frontend has formatted it.
			active.suspendedAccounts[id] = true
		case shardapi.RuleBlockedName, shardapi.RuleBlockedKey, shardapi.RuleCAShare: // ListBlocked and assignShares read these.
		default:
			active.Quota.Limits.SetOverride(quota.Kind(rule.Kind), v.expandSubject(quota.Kind(rule.Kind), rule.Subject), rule.Count)
		}
	}
	if active.Policy, err = configured.Policy.WithBlocked(list.ListBlocked()); err != nil {
		return err
	}
	active.Issuers = slices.Clone(configured.Issuers)
	assignShares(active.Issuers, list.Rules, int(rules.defaultCAIndex.Load()))
	for index := range active.Issuers {
		if ca := &active.Issuers[index]; ca.IsActive() {
			ca.Policy = active.Policy.WithIssuer(ca.ID, ca.CertificateURL, ca.CRLURL)
		}
	}
	rules.configured = configured
	rules.list = list
	v.Limiter.Reload(active.Quota)
	v.snapshot.Store(&active)
	rules.version.Store(list.Version)
	v.router.RuleVersion.Store(list.Version)
	return nil
}

// GetIssuanceSettings returns the settings for a decision that the policy governs, or a problem after Suspend or once no CA can issue.
func (v *View) GetIssuanceSettings() (*Snapshot, error) {
	settings := v.Load()
	if settings.IsSuspended {
		return nil, call.NewUnavailable("this server has not loaded the current issuance policy")
	}
	isUnexpired := func(ca *Issuer) bool { return ca.Expiry.IsZero() || !v.Now().After(ca.Expiry) }
	for index := range settings.Issuers {
		if ca := &settings.Issuers[index]; ca.Share > 0 && isUnexpired(ca) {
			return settings, nil
		}
	}
	return nil, call.NewUnavailable("the CA certificate has expired, or this server does not know the CA yet")
}
