package routing

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

func TestAccountRequestsTurnToTheSuccessorOnlyAfterItsImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, sealed, successor := eventloop.New(), rpc.NewMux(), rpc.NewMux()
		defer loop.Stop()
		var isComplete, isRolledBack atomic.Bool
		shardapi.GetAccount.Handle(sealed, func(_ *shardapi.AccountRequest, reply func(*shardapi.AccountReply, error)) {
			reply(nil, rpc.ErrRejected)
		})
		shardapi.GetAccount.Handle(successor, func(_ *shardapi.AccountRequest, reply func(*shardapi.AccountReply, error)) {
			if isRolledBack.Load() {
				reply(nil, rpc.ErrRejected)
				return
			}
			reply(&shardapi.AccountReply{Account: &shardapi.Account{Version: 7}}, nil)
		})
		shardapi.GetImport.Handle(successor, func(_ *shardapi.ImportQuery, reply func(*shardapi.ImportProgress, error)) {
			reply(&shardapi.ImportProgress{IsComplete: isComplete.Load()}, nil)
		})
		// newTable makes each shard the successor of the previous one. A nil mux stands for a retired shard.
		newTable := func(muxes ...*rpc.Mux) *Table {
			groups := Groups{Shards: make([]*rpc.GroupCaller, len(muxes)), Successors: map[uint16]uint16{}}
			for number, mux := range muxes {
				if mux != nil {
					groups.Shards[number] = rpc.NewGroupCaller(loop, []rpc.Caller{rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}})
				}
				if number > 0 {
					groups.Successors[uint16(number-1)] = uint16(number)
				}
			}
			return NewRouter(rpc.NewMux(), slog.New(slog.DiscardHandler)).Reload(groups)
		}
		retired, chain := newTable(nil, successor), newTable(nil, nil, successor)
		checkCall(t, retired.GetShard(0), rpc.ErrUnavailable, 0, 0)
		checkCall(t, chain.GetShard(0), rpc.ErrUnavailable, 0, 0)
		time.AfterFunc(time.Second, func() { isComplete.Store(true) })
		checkCall(t, newTable(sealed, successor).GetShard(0), nil, time.Second, time.Second+importPollInterval)
		checkCall(t, retired.GetShard(0), nil, 0, 0)
		checkCall(t, chain.GetShard(0), nil, 0, 0)
		isRolledBack.Store(true)
		checkCall(t, retired.GetShard(0), rpc.ErrUnavailable, 0, 0)
		if retired.Shards[1].IsFailing() {
			t.Error("the successor counts as failing after it has refused a moved account")
		}
		if chain.FindOpenShard(0) != 2 || chain.AcceptsOrders(0) || chain.AcceptsOrders(1) || !chain.AcceptsOrders(2) {
			t.Error("expected only the last shard of a chain to take orders")
		}
	})
}
