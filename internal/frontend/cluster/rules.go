package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	ruleCheckInterval = 500 * time.Millisecond
	// blockedEntryInterval is the time between two reads of a blocked entry that has no outcome yet.
	blockedEntryInterval = 100 * time.Millisecond
	// RuleTimeout covers a change of leader.
	RuleTimeout = 10 * time.Second
)

// ruleSet is the frontend's copy of the operator's rules; see shardapi.GetRules.
type ruleSet struct {
	// version is that of list, once the settings include it.
	version atomic.Uint64
	// fetchMutex lets one of the requests that see a new version fetch it.
	fetchMutex sync.Mutex
	// defaultCAIndex is that of the CA that has all names while no rule has shares. detectImplicitTakeover may raise it from 0.
	defaultCAIndex atomic.Int32

	mutex sync.Mutex // guards the fields below, and serializes the changes of View.snapshot
	list  shardapi.RuleList
	// configured is the result of the last Reload or Suspend, without the rules.
	configured Snapshot
}

// expandSubject returns the subject of a stored rule as the limit kind counts it.
func (v *View) expandSubject(kind quota.Kind, subject string) string {
	if kind.HasAccount() {
		return v.accountURLPrefix + subject
	}
	return subject
}

// AdoptRules applies list unless the frontend has a later one.
func (v *View) AdoptRules(list *shardapi.RuleList) error {
	return v.update(func(_ *Snapshot, current *shardapi.RuleList) {
		if list.Version > current.Version {
			*current = *list
		}
	})
}

// GetRules returns the rules of the current snapshot.
func (v *View) GetRules() shardapi.RuleList {
	v.rules.mutex.Lock()
	defer v.rules.mutex.Unlock()
	return v.rules.list
}

// HasSuspensionRule reports whether the rules of the current snapshot suspend the account id.
func (v *View) HasSuspensionRule(id shardapi.AccountID) bool { return v.Load().suspendedAccounts[id] }

// LoadRules returns once the settings include version, which shard has reported.
func (v *View) LoadRules(shard rpc.Caller, version uint64, timeout time.Duration) error {
	if version <= v.rules.version.Load() {
		return nil
	}
	deadline := time.Now().Add(timeout)
	v.rules.fetchMutex.Lock()
	defer v.rules.fetchMutex.Unlock()
	if version <= v.rules.version.Load() {
		return nil
	}
	list, err := shardapi.GetRules.Call(shard, &rpc.Empty{}, min(time.Until(deadline), call.AttemptTimeout))
	if err != nil {
		return err
	}
	return v.AdoptRules(list)
}

// FollowRules loads rules that no request has revealed, and copies them to a shard that missed or lost them. It
// compares the versions in the routes' probes, so it makes no call while they agree.
func (v *View) FollowRules() {
	for timeutil.Sleep(v.ctx, ruleCheckInterval) == nil {
		settings := v.Load()
		v.detectImplicitTakeover(settings)
		for _, route := range settings.Routes[:v.countRuleShards(settings)] {
			version, isKnown := route.GetRuleVersion()
			if !isKnown {
				continue
			}
			err := v.LoadRules(route, version, call.AttemptTimeout)
			if version < v.rules.version.Load() {
				err = v.CopyRules(route, call.AttemptTimeout)
			}
			if err != nil {
				v.logger.Debug("synchronizing the rules with a shard failed", "error", err)
			}
		}
	}
}

// countRuleShards returns how many shards store the rules: those with accounts, and those that may have a backlog to apply blocks to.
func (v *View) countRuleShards(settings *Snapshot) int {
	return min(max(settings.AccountShardCount, int(v.usedShardCount.Load())), len(settings.Routes))
}

// CopyRules makes the frontend and shard have the later of their lists.
func (v *View) CopyRules(shard rpc.Caller, timeout time.Duration) error {
	stored, err := shardapi.StoreRules.Call(shard, &shardapi.StoreRulesRequest{List: v.GetRules(), MaxPreviousVersion: math.MaxUint64}, timeout)
	if err != nil {
		return err
	}
	return v.AdoptRules(stored)
}

// copyRulesToAll calls CopyRules for all shards of countRuleShards.
func (v *View) copyRulesToAll() error {
	return v.callRuleShards(func(shard rpc.Caller) error { return v.CopyRules(shard, RuleTimeout) })
}

// callRuleShards calls callShard for all shards of countRuleShards at once.
func (v *View) callRuleShards(callShard func(rpc.Caller) error) error {
	settings := v.Load()
	failures := make([]error, v.countRuleShards(settings))
	var calls sync.WaitGroup
	for number := range failures {
		calls.Go(func() {
			if err := callShard(settings.Routes[number]); err != nil {
				failures[number] = fmt.Errorf("shard-%d: %w", number+1, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}

// ChangeRules replaces the rules with the result of change, and returns once that is in effect on every frontend. change
// must not modify its argument, and is called again if another command came first.
func (v *View) ChangeRules(ctx context.Context, change func([]shardapi.Rule) ([]shardapi.Rule, error)) error {
	// The first shard may have lost a list that another one has. If that one is down too, this change replaces its list.
	_ = v.copyRulesToAll()
	id := rand.Uint64()
	for isStored := false; !isStored; {
		previous := v.GetRules()
		rules, err := change(previous.Rules)
		if err := cmp.Or(err, ctx.Err()); err != nil { // The operator may have run another command since interrupting this one.
			return err
		}
		next := shardapi.RuleList{
			Version: max(previous.Version+1, uint64(v.Now().UnixNano())), Rules: rules,
			ChangeIDs: append([]uint64{id}, previous.ChangeIDs[:min(len(previous.ChangeIDs), shardapi.MaxRuleChangeIDCount-1)]...),
		}
		stored, err := shardapi.StoreRules.Call(v.GetShard(0), &shardapi.StoreRulesRequest{List: next, MaxPreviousVersion: previous.Version}, RuleTimeout)
		if err == nil {
			err = v.AdoptRules(stored)
		}
		if err != nil {
			return fmt.Errorf("shard-1, which orders the changes, may not have stored this one: %w", err)
		}
		isStored = slices.Contains(stored.ChangeIDs, id) // Otherwise another command came first, unless stored no longer reaches back to previous.
		if !isStored && len(stored.ChangeIDs) == shardapi.MaxRuleChangeIDCount && (len(previous.ChangeIDs) == 0 || !slices.Contains(stored.ChangeIDs, previous.ChangeIDs[0])) {
			return fmt.Errorf("shard-1 may not have stored this change, and has stored at least %d others meanwhile", len(stored.ChangeIDs))
		}
	}
	if err := v.copyRulesToAll(); err != nil {
		return fmt.Errorf("the change is stored, and frontends that reach shard-1 apply it; it will be copied to the shards that did not respond: %w", err)
	}
	return timeutil.Sleep(ctx, shardapi.WithholdTime)
}

// WaitForBlockedOrders returns once the log can get no entry that rules block, after ChangeRules has added them. A shard may have sent one
// earlier, so it waits up to RuleTimeout for the outcome of each that the sequencer has not acknowledged, and then for no more than that acknowledgment.
func (v *View) WaitForBlockedOrders(ctx context.Context, rules []shardapi.Rule) error {
	deadline := time.Now().Add(RuleTimeout)
	confirmationErr := v.ConfirmShardCount(v.countRuleShards(v.Load())) // A shard that this frontend lacks may have a backlog too.
	err := v.callRuleShards(func(shard rpc.Caller) error {
		request := &shardapi.BlockedEntryRequest{Rules: rules, SkipsLogged: true}
		for ctx.Err() == nil {
			reply, err := shardapi.FindBlockedEntry.Call(shard, request, RuleTimeout)
			if err != nil || reply.Next == nil {
				return err
			}
			request.Start = *reply.Next
			if reply.Order == nil {
				continue
			}
			if request.SkipsLogged && time.Now().After(deadline) {
				return fmt.Errorf("order %s waits for the sequencer or the mirrors", reply.Order)
			}
			_ = timeutil.Sleep(ctx, blockedEntryInterval)
			request.SkipsLogged = time.Now().After(deadline)
		}
		return ctx.Err()
	})
	if err := errors.Join(confirmationErr, err); err != nil {
		return fmt.Errorf("the block is stored and applies to later orders, but an order that was finalized before it may still be logged; "+
			"repeat the command until it succeeds, and then search for certificates to revoke: %w", err)
	}
	return nil
}
