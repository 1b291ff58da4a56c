package shard

import (
	"cmp"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
)

func (s *Shard) registerAccountHandlers(mux *rpc.Mux) {
	registerHandler(s, mux, shardapi.GetAccount, synchronizeAccountRead[shardapi.AccountRequest](s), s.respondWithAccount)
	registerHandler(s, mux, shardapi.UpdateAccount, synchronizeAccountWrite[*shardapi.Account](s, state.CommandUpdateAccount),
		func(account *shardapi.Account, reply func(*shardapi.AccountReply, error)) error {
			return s.respondWithAccount(&shardapi.AccountRequest{ID: account.ID}, reply)
		})
	registerHandler(s, mux, shardapi.SuspendAccount, synchronizeAccountWrite[*shardapi.SuspensionRequest](s, state.CommandSuspendAccount),
		func(request *shardapi.SuspensionRequest, reply func(*shardapi.AccountReply, error)) error {
			return s.respondWithAccount(&shardapi.AccountRequest{ID: request.ID}, reply)
		})
	registerHandler(s, mux, shardapi.GetRules, synchronizeAccountRead[rpc.Empty](s), respondOffLoop(s, readRules[rpc.Empty]))
	registerHandler(s, mux, shardapi.StoreRules, synchronizeAccountWrite[*shardapi.StoreRulesRequest](s, state.CommandStoreRules),
		respondOffLoop(s, readRules[shardapi.StoreRulesRequest]))
	registerHandler(s, mux, shardapi.GetKeyClaim, synchronizeAccountRead[shardapi.KeyRequest](s),
		func(request *shardapi.KeyRequest, reply func(*shardapi.KeyClaim, error)) error {
			return s.respondWithClaim(request.Thumbprint, reply)
		})
	registerHandler(s, mux, shardapi.ClaimKey, s.proposeClaim,
		func(request *shardapi.ClaimRequest, reply func(*shardapi.KeyClaim, error)) error {
			return s.respondWithClaim(request.Thumbprint, reply)
		})
}

func readRules[Request any](reader writebuffer.Reader, _ *Request) (*shardapi.RuleList, error) {
	return state.GetRules(reader)
}

// synchronizeAccountRead refuses a read while the accounts may be those of old disks. A follower's error names the leader.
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

// proposeClaim checks request off the loop. The result still holds when the command is applied if the same leader proposes it,
// and has had no other request for that key meanwhile. The ID of a new account is random, so only requests for its key have it.
func (s *Shard) proposeClaim(request *shardapi.ClaimRequest, done func(error)) {
	l, propose := s.leader, synchronizeAccountWrite[*shardapi.ClaimRequest](s, state.CommandClaimKey)
	if request.IsChecked = false; l == nil || s.checkHistory() != nil { // Lost accounts may yet be restored.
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
	s.queueRead(&s.pointReads, func(reader writebuffer.Reader) (err error) {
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

func (s *Shard) respondWithClaim(thumbprint shardapi.Thumbprint, reply func(*shardapi.KeyClaim, error)) error {
	return respondOffLoop(s, func(reader writebuffer.Reader, thumbprint *shardapi.Thumbprint) (*shardapi.KeyClaim, error) {
		return state.GetKeyClaim(reader, *thumbprint)
	})(&thumbprint, reply)
}

func (s *Shard) respondWithAccount(request *shardapi.AccountRequest, reply func(*shardapi.AccountReply, error)) error {
	id, result := request.ID, &shardapi.AccountReply{RuleVersion: s.state.GetMetadata().RuleVersion}
	if request.WithDiversions {
		result.Diversions = s.state.ListDiversions()
		result.Backlogs = s.leader.describeBacklogs()
		result.HasOrdersPlacedByAccount = s.state.HasOrdersPlacedByAccount()
		if s.state.GetMetadata().ExpiryClock != 0 {
			result.OrderAgeSeconds = s.state.GetMetadata().Time - s.state.GetMetadata().FirstOrderTime
		}
	}
	release := func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		s.leases.release(result.Account, func() { reply(result, nil) })
	}
	s.queueRead(&s.pointReads, func(reader writebuffer.Reader) (err error) {
		result.Account, err = state.GetAccount(reader, id)
		return err
	}, release)
	return nil
}

func (s *Shard) registerKeyMarkHandlers(mux *rpc.Mux) {
	registerHandler(s, mux, shardapi.ListKeys, synchronizeAccountRead[shardapi.KeyCursor](s), respondOffLoop(s, state.ListKeys))
	registerHandler(s, mux, shardapi.GetKeyMark, synchronizeAccountRead[shardapi.KeyMarkRequest](s), respondOffLoop(s, state.GetKeyMark))
	registerHandler(s, mux, shardapi.MarkKeys, synchronizeAccountWrite[*shardapi.MarkKeysRequest](s, state.CommandMarkKeys),
		respondWith(func(request *shardapi.MarkKeysRequest) (*shardapi.KeyCursor, error) {
			return state.GetKeyCursor(s.replica.BufferedState(), request.Source)
		}))
}
