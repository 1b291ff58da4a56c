package shard

import (
	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

func (s *Shard) registerAccountHandlers(mux *rpc.Mux) {
	registerHandler(s, mux, shardapi.GetAccount, synchronizeAccountRead[shardapi.AccountRequest](s), s.respondWithAccount)
	registerHandler(s, mux, shardapi.UpdateAccount, synchronizeAccountWrite[*shardapi.Account](s, commandUpdateAccount),
		func(account *shardapi.Account, reply func(*shardapi.AccountReply, error)) error {
			return s.respondWithAccount(&shardapi.AccountRequest{ID: account.ID}, reply)
		})
	registerHandler(s, mux, shardapi.GetKeyClaim, synchronizeAccountRead[shardapi.KeyRequest](s),
		func(request *shardapi.KeyRequest, reply func(*shardapi.KeyClaim, error)) error {
			return s.respondWithClaim(request.Thumbprint, reply)
		})
	registerHandler(s, mux, shardapi.ClaimKey, synchronizeAccountWrite[*shardapi.ClaimRequest](s, commandClaimKey),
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
		return getKeyClaim(reader, *thumbprint)
	})(&thumbprint, reply)
}

func (s *Shard) respondWithAccount(request *shardapi.AccountRequest, reply func(*shardapi.AccountReply, error)) error {
	id, result := request.ID, new(shardapi.AccountReply)
	if request.WithDiversions {
		result.Diversions = s.state.listDiversions()
		result.Backlog = s.leader.describeBacklog()
		result.HasOrdersPlacedByAccount = s.state.hasOrdersPlacedByAccount.Load()
		if s.state.metadata.ExpiryClock != 0 {
			result.OrderAgeSeconds = s.state.metadata.Time - s.state.metadata.FirstOrderTime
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
		result.Account, err = getAccount(reader, id)
		return err
	}, release)
	return nil
}
