package shard

import (
	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
)

func (s *Shard) registerAccountHandlers(mux *rpc.Mux) {
	registerHandler(s, mux, shardapi.GetAccount, synchronizeAccountRead[shardapi.AccountRequest](s), s.respondWithAccount)
	registerHandler(s, mux, shardapi.UpdateAccount, synchronizeAccountWrite[*shardapi.Account](s, state.CommandUpdateAccount),
		func(account *shardapi.Account, reply func(*shardapi.AccountReply, error)) error {
			return s.respondWithAccount(&shardapi.AccountRequest{ID: account.ID}, reply)
		})
	registerHandler(s, mux, shardapi.GetKeyClaim, synchronizeAccountRead[shardapi.KeyRequest](s),
		func(request *shardapi.KeyRequest, reply func(*shardapi.KeyClaim, error)) error {
			return s.respondWithClaim(request.Thumbprint, reply)
		})
	registerHandler(s, mux, shardapi.ClaimKey, synchronizeAccountWrite[*shardapi.ClaimRequest](s, state.CommandClaimKey),
		func(request *shardapi.ClaimRequest, reply func(*shardapi.KeyClaim, error)) error {
			return s.respondWithClaim(request.Thumbprint, reply)
		})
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

func (s *Shard) respondWithClaim(thumbprint shardapi.Thumbprint, reply func(*shardapi.KeyClaim, error)) error {
	return respondOffLoop(s, func(reader writebuffer.Reader, thumbprint *shardapi.Thumbprint) (*shardapi.KeyClaim, error) {
		return state.GetKeyClaim(reader, *thumbprint)
	})(&thumbprint, reply)
}

func (s *Shard) respondWithAccount(request *shardapi.AccountRequest, reply func(*shardapi.AccountReply, error)) error {
	id, result := request.ID, new(shardapi.AccountReply)
	if request.WithDiversions {
		result.Diversions = s.state.ListDiversions()
		result.Backlog = s.leader.describeBacklog()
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
