package frontend

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	ruleCheckInterval = 500 * time.Millisecond
	// ruleTimeout covers a change of leader.
	ruleTimeout = 10 * time.Second
)

// ruleSet is the frontend's copy of the operator's rules; see shardapi.GetRules.
type ruleSet struct {
	// version is that of list, once the settings include it.
	version atomic.Uint64
	// fetchMutex lets one of the requests that see a new version fetch it.
	fetchMutex sync.Mutex

	mutex sync.Mutex // guards the fields below, and serializes the changes of Frontend.settings
	list  shardapi.RuleList
	// configured is the result of the last Reload or Suspend, without the rules.
	configured activeSettings
}

// updateSettings applies change to the rule set, and the result to later requests. After an error nothing has changed.
func (f *Frontend) updateSettings(change func(configured *activeSettings, list *shardapi.RuleList)) (err error) {
	rules := &f.rules
	rules.mutex.Lock()
	defer rules.mutex.Unlock()
	configured, list := rules.configured, rules.list
	change(&configured, &list)
	active := configured
	active.quota.Limits = configured.Limits.Clone()
	var names, keyHashes []string
	for _, rule := range list.Rules {
		switch rule.Kind {
		case shardapi.RuleBlockedName:
			names = append(names, rule.Subject)
		case shardapi.RuleBlockedKey:
			keyHashes = append(keyHashes, rule.Subject)
		case shardapi.RuleCAShare: // assignShares reads these.
		default:
			active.quota.Limits.SetOverride(quota.Kind(rule.Kind), f.expandSubject(quota.Kind(rule.Kind), rule.Subject), rule.Count)
		}
	}
	if active.Policy, err = configured.Policy.WithBlocked(names, keyHashes); err != nil {
		return err
	}
	active.issuers = slices.Clone(configured.issuers)
	assignShares(active.issuers, list.Rules)
	for index := range active.issuers {
		if ca := &active.issuers[index]; ca.isActive() {
			ca.policy = active.Policy.WithIssuer(ca.ID, ca.CertificateURL, ca.CRLURL)
		}
	}
	rules.configured, rules.list = configured, list
	f.limiter.Reload(active.quota)
	f.settings.Store(&active)
	rules.version.Store(list.Version)
	f.startKeyFollowers(active.issuers)
	return nil
}

// getAccountURLPrefix returns what precedes the ID in the URL of an account.
func (f *Frontend) getAccountURLPrefix() string { return f.config.BaseURL + pathAccount + "/" }

// expandSubject returns the subject of a stored rule as the limit kind counts it.
func (f *Frontend) expandSubject(kind quota.Kind, subject string) string {
	if kind.HasAccount() {
		return f.getAccountURLPrefix() + subject
	}
	return subject
}

// adoptRules applies list unless the frontend has a later one.
func (f *Frontend) adoptRules(list *shardapi.RuleList) error {
	return f.updateSettings(func(_ *activeSettings, current *shardapi.RuleList) {
		if list.Version > current.Version {
			*current = *list
		}
	})
}

func (f *Frontend) getRules() shardapi.RuleList {
	f.rules.mutex.Lock()
	defer f.rules.mutex.Unlock()
	return f.rules.list
}

// loadRules returns once the settings include version, which shard has reported.
func (f *Frontend) loadRules(shard rpc.Caller, version uint64, timeout time.Duration) error {
	if version <= f.rules.version.Load() {
		return nil
	}
	deadline := time.Now().Add(timeout)
	f.rules.fetchMutex.Lock()
	defer f.rules.fetchMutex.Unlock()
	if version <= f.rules.version.Load() {
		return nil
	}
	list, err := shardapi.GetRules.Call(shard, &rpc.Empty{}, min(time.Until(deadline), attemptTimeout))
	if err != nil {
		return err
	}
	return f.adoptRules(list)
}

// followRules loads rules that no request has revealed, and copies them to an account shard that missed or lost them. It
// compares the versions in the routes' probes, so it makes no call while they agree.
func (f *Frontend) followRules() {
	for timeutil.Sleep(f.ctx, ruleCheckInterval) == nil {
		settings := f.settings.Load()
		for _, route := range settings.routes[:settings.AccountShardCount] {
			version, isKnown := route.GetRuleVersion()
			if !isKnown {
				continue
			}
			err := f.loadRules(route, version, attemptTimeout)
			if version < f.rules.version.Load() {
				err = f.copyRules(route, attemptTimeout)
			}
			if err != nil {
				f.config.Logger.Debug("exchanging the rules with a shard failed", "error", err)
			}
		}
	}
}

// copyRules makes the frontend and shard have the later of their lists.
func (f *Frontend) copyRules(shard rpc.Caller, timeout time.Duration) error {
	stored, err := shardapi.StoreRules.Call(shard, &shardapi.StoreRulesRequest{List: f.getRules(), MaxPreviousVersion: math.MaxUint64}, timeout)
	if err != nil {
		return err
	}
	return f.adoptRules(stored)
}

// copyRulesToAll calls copyRules for all account shards at once.
func (f *Frontend) copyRulesToAll() error {
	settings := f.settings.Load()
	failures := make([]error, settings.AccountShardCount)
	var calls sync.WaitGroup
	for number := range failures {
		calls.Go(func() {
			if err := f.copyRules(settings.routes[number], ruleTimeout); err != nil {
				failures[number] = fmt.Errorf("shard-%d: %w", number+1, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}
