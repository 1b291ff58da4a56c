package shard

import (
	"cmp"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
)

// accountHandlers serves the accounts, with their key claims, key marks and failure streaks, and the rules.
type accountHandlers struct {
	shard  *Shard
	leases leaseTracker
}

func (a *accountHandlers) register(mux *rpc.Mux) {
	a.registerFailureHandlers(mux)
	a.registerKeyMarkHandlers(mux)
	s := a.shard
	registerHandler(s, mux, shardapi.GetAccount, synchronizeAccountRead[shardapi.AccountRequest](s), a.respondWithAccount)
	registerHandler(s, mux, shardapi.UpdateAccount, synchronizeAccountWrite[*shardapi.Account](s, state.CommandUpdateAccount),
		func(account *shardapi.Account, reply func(*shardapi.AccountReply, error)) error {
			return a.respondWithAccount(&shardapi.AccountRequest{ID: account.ID}, reply)
		})
	registerHandler(s, mux, shardapi.SuspendAccount, synchronizeAccountWrite[*shardapi.SuspensionRequest](s, state.CommandSuspendAccount),
		func(request *shardapi.SuspensionRequest, reply func(*shardapi.AccountReply, error)) error {
			return a.respondWithAccount(&shardapi.AccountRequest{ID: request.ID}, reply)
		})
	registerHandler(s, mux, shardapi.GetRules, synchronizeAccountRead[rpc.Empty](s), respondOffLoop(&s.reads, readRules[rpc.Empty]))
	registerHandler(s, mux, shardapi.StoreRules, synchronizeAccountWrite[*shardapi.StoreRulesRequest](s, state.CommandStoreRules),
		respondOffLoop(&s.reads, readRules[shardapi.StoreRulesRequest]))
	registerHandler(s, mux, shardapi.FindBlockedEntry, synchronizeAccountRead[shardapi.BlockedEntryRequest](s), s.respondWithBlockedEntry)
	registerHandler(s, mux, shardapi.GetKeyClaim, synchronizeAccountRead[shardapi.KeyRequest](s),
		func(request *shardapi.KeyRequest, reply func(*shardapi.KeyClaim, error)) error {
			return a.respondWithClaim(request.Thumbprint, reply)
		})
	registerHandler(s, mux, shardapi.ClaimKey, a.proposeClaim,
		func(request *shardapi.ClaimRequest, reply func(*shardapi.KeyClaim, error)) error {
			return a.respondWithClaim(request.Thumbprint, reply)
		})
}

func readRules[Request any](reader writebuffer.Reader, _ *Request) (*shardapi.RuleList, error) {
	return state.GetRules(reader)
}

// synchronizeAccountRead rejects a read while the accounts may be those of old disks. A follower's error names the leader.
func synchronizeAccountRead[Request any](s *Shard) func(*Request, func(error)) {
	return func(_ *Request, done func(error)) {
		if err := s.checkHistory(); err != nil {
			done(err)
			return
		}
		s.replica.Read(done)
	}
}

func synchronizeAccountWrite[Request msgp.Marshaler](s *Shard, kind byte) func(Request, func(error)) {
	return func(request Request, done func(error)) {
		if err := s.checkHistory(); err != nil {
			done(err)
			return
		}
		s.propose(kind, request, done)
	}
}

// claimGroup is the requests for one key that a leader has in progress.
type claimGroup struct {
	requestCount int
	// hasOverlap means that there have been two at once.
	hasOverlap bool
}

// proposeClaim checks request off the loop. The result is still valid when the command is applied if the same leader proposes it,
// and has had no other request for that key meanwhile. The ID of a new account is random, so only requests for its key have it.
func (a *accountHandlers) proposeClaim(request *shardapi.ClaimRequest, done func(error)) {
	l, propose := a.shard.leader, synchronizeAccountWrite[*shardapi.ClaimRequest](a.shard, state.CommandClaimKey)
	if request.IsChecked = false; l == nil || a.shard.checkHistory() != nil { // Lost accounts may yet be restored.
		propose(request, done)
		return
	}
	group := cmp.Or(l.claimGroups[request.Thumbprint], new(claimGroup))
	l.claimGroups[request.Thumbprint] = group
	group.requestCount++
	group.hasOverlap = group.hasOverlap || group.requestCount > 1
	finish := func(err error) {
		if group.requestCount--; group.requestCount == 0 {
			delete(l.claimGroups, request.Thumbprint)
		}
		done(err)
	}
	succeeds := false
	a.shard.reads.queueRead(&a.shard.reads.pointReads, func(reader writebuffer.Reader) (err error) {
		succeeds, err = state.CheckClaim(reader, request)
		return err
	}, func(err error) {
		if err != nil {
			finish(err)
			return
		}
		request.IsChecked = succeeds && !group.hasOverlap && !l.stopped
		propose(request, finish)
	})
}

func (a *accountHandlers) respondWithClaim(thumbprint shardapi.Thumbprint, reply func(*shardapi.KeyClaim, error)) error {
	return respondOffLoop(&a.shard.reads, func(reader writebuffer.Reader, thumbprint *shardapi.Thumbprint) (*shardapi.KeyClaim, error) {
		return state.GetKeyClaim(reader, *thumbprint)
	})(&thumbprint, reply)
}

func (a *accountHandlers) respondWithAccount(request *shardapi.AccountRequest, reply func(*shardapi.AccountReply, error)) error {
	s := a.shard
	id, result := request.ID, &shardapi.AccountReply{RuleVersion: s.state.GetMetadata().RuleVersion}
	if request.WithDiversions {
		s.ruleProbes.recordProbe(request.RuleVersion, s.loop.Monotonic())
		result.Diversions = s.state.ListDiversions()
		result.Backlogs = s.leader.describeBacklogs()
		result.HasOrdersPlacedByAccount = s.state.HasOrdersPlacedByAccount()
		if s.state.GetMetadata().ExpiryClock != 0 {
			result.OrderAgeSeconds = s.state.GetMetadata().Time - s.state.GetMetadata().FirstOrderTime
		}
	}
	l := s.leader
	release := func(err error) {
		switch {
		case err != nil:
			reply(nil, err)
		case result.Account == nil || result.Account.Version == 0:
			reply(result, nil)
		case l == nil:
			reply(nil, rpc.NotLeaderError{})
		default:
			a.leases.release(result.Account, func() { l.awaitCopy(id, s.loop.Monotonic()+callTimeout, func(err error) { reply(result, err) }) })
		}
	}
	s.reads.queueRead(&s.reads.pointReads, func(reader writebuffer.Reader) (err error) {
		result.Account, err = state.GetAccount(reader, id)
		return err
	}, release)
	return nil
}

func (a *accountHandlers) registerKeyMarkHandlers(mux *rpc.Mux) {
	s := a.shard
	registerHandler(s, mux, shardapi.ListKeys, synchronizeAccountRead[shardapi.KeyCursor](s), respondOffLoop(&s.reads, state.ListKeys))
	registerHandler(s, mux, shardapi.GetKeyMark, synchronizeAccountRead[shardapi.KeyMarkRequest](s), respondOffLoop(&s.reads, state.GetKeyMark))
	registerHandler(s, mux, shardapi.MarkKeys, synchronizeAccountWrite[*shardapi.MarkKeysRequest](s, state.CommandMarkKeys),
		respondWith(func(request *shardapi.MarkKeysRequest) (*shardapi.KeyCursor, error) {
			return state.GetKeyCursor(s.replica.BufferedState(), request.Source)
		}))
}

func (a *accountHandlers) registerFailureHandlers(mux *rpc.Mux) {
	s := a.shard
	registerHandler(s, mux, shardapi.RecordFailure, synchronizeAccountWrite[*shardapi.FailureRequest](s, state.CommandRecordFailure), respondEmpty)
	registerHandler(s, mux, shardapi.ListStreaks, synchronizeAccountRead[shardapi.StreakSelection](s), respondOffLoop(&s.reads, state.ListStreaks))
	registerHandler(s, mux, shardapi.DeleteStreaks, synchronizeAccountWrite[*shardapi.StreakSelection](s, state.CommandDeleteStreaks), respondEmpty)
}
