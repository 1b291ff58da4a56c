package routing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

const (
	frontendCount  = 2
	requestTimeout = 5500 * time.Millisecond
)

// testNetwork connects frontends to each other and to groups of one member, which return any account.
type testNetwork struct {
	routers []*Router
	tables  []*Table
	cuts    sync.Map // of [2]string{source, target}
}

type testLink struct {
	network *testNetwork
	ends    [2]string
	mux     *rpc.Mux
}

func (l testLink) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if _, isCut := l.network.cuts.Load(l.ends); isCut {
		done(nil, rpc.ErrUnavailable)
		return
	}
	rpc.LocalCaller{Mux: l.mux, Role: rpc.RoleFrontend}.Send(method, request, timeout, done)
}

func (n *testNetwork) cut(frontend int, targets ...string) {
	for _, target := range targets {
		n.cuts.Store([2]string{fmt.Sprint("frontend-", frontend), target}, true)
	}
}

func runWithNetwork(t *testing.T, test func(*testing.T, *testNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		n, loop, groupMux := new(testNetwork), eventloop.New(), rpc.NewMux()
		defer loop.Stop()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		shardapi.GetAccount.Handle(groupMux, func(_ *shardapi.AccountRequest, reply func(*shardapi.AccountReply, error)) {
			reply(&shardapi.AccountReply{Account: &shardapi.Account{Version: 7}}, nil)
		})
		muxes := [frontendCount]*rpc.Mux{rpc.NewMux(), rpc.NewMux()}
		for index, mux := range muxes {
			name := fmt.Sprint("frontend-", index)
			newGroup := func(target string) *rpc.GroupCaller {
				return rpc.NewGroupCaller(loop, []rpc.Caller{testLink{n, [2]string{name, target}, groupMux}})
			}
			router := NewRouter(mux, slog.New(slog.DiscardHandler))
			n.routers, n.tables = append(n.routers, router), append(n.tables, router.Reload(Groups{
				Shards: []*rpc.GroupCaller{newGroup("shard-1"), newGroup("shard-2")}, Readers: newGroup("readers"), Sequencer: newGroup("sequencer"),
				OtherFrontends: []rpc.Caller{testLink{n, [2]string{name, "peer"}, muxes[1-index]}},
			}))
			go router.Monitor(ctx)
		}
		test(t, n)
	})
}

func checkCall(t *testing.T, caller rpc.Caller, expectedError error, minDuration, maxDuration time.Duration) {
	t.Helper()
	startTime := time.Now()
	reply, err := shardapi.GetAccount.Call(caller, &shardapi.AccountRequest{}, requestTimeout)
	if elapsed := time.Since(startTime); !errors.Is(err, expectedError) || err == nil && reply.Account.Version != 7 || elapsed < minDuration || elapsed > maxDuration {
		t.Errorf("reply %+v and error %v after %v, expected error %v after %v to %v", reply, err, elapsed, expectedError, minDuration, maxDuration)
	}
}

func (n *testNetwork) checkState(t *testing.T, frontend int, expected Connectivity, expectedShedInterval uint32) {
	t.Helper()
	actual, interval := n.tables[frontend].Inspect(), n.routers[frontend].shedInterval.Load()
	if !slices.Equal(actual.Down, expected.Down) || !slices.Equal(actual.Relayed, expected.Relayed) ||
		actual.ShouldShed != expected.ShouldShed || actual.IsIsolated != expected.IsIsolated || interval != expectedShedInterval {
		t.Errorf("frontend %d: %+v with shed interval %d, expected %+v with %d", frontend, actual, interval, expected, expectedShedInterval)
	}
}

func TestRequestsWaitForAChangeOfLeader(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, n *testNetwork) {
		n.cut(0, "shard-1")
		n.cut(1, "shard-1")
		time.AfterFunc(3*time.Second, n.cuts.Clear)
		checkCall(t, n.tables[0].Shards[0], nil, 3*time.Second, 3200*time.Millisecond)
		synctest.Sleep(time.Minute)
		n.checkState(t, 0, Connectivity{}, 0)
	})
}

func TestRequestsForAGroupThatIsDownFailAtOnceUntilItReturns(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, n *testNetwork) {
		shards := n.tables[0].Shards
		n.cut(0, "shard-1")
		n.cut(1, "shard-1")
		checkCall(t, FailFast{shards[0]}, rpc.ErrUnavailable, failingAfter, failingAfter+probeInterval)
		if !shards[0].IsFailing() || shards[1].IsFailing() {
			t.Error("expected only the first shard to be failing")
		}
		checkCall(t, shards[0], rpc.ErrUnavailable, downAfter-time.Second, downAfter)
		checkCall(t, shards[0], rpc.ErrUnavailable, 0, 0)
		checkCall(t, shards[1], nil, 0, 0)
		n.checkState(t, 0, Connectivity{Down: []string{"shard-1"}}, 0)

		n.cuts.Clear()
		synctest.Sleep(2 * probeInterval)
		if shards[0].IsFailing() {
			t.Error("without requests, the return of the shard went unnoticed")
		}
	})
}

func TestFrontendThatIsCutOffRelaysAndSheds(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, n *testNetwork) {
		n.cut(0, "shard-2")
		checkCall(t, n.tables[0].Shards[1], nil, failingAfter, time.Second)
		checkCall(t, FailFast{n.tables[0].Shards[1]}, nil, 0, 0)
		n.checkState(t, 0, Connectivity{}, 0)
		synctest.Sleep(time.Minute)
		n.checkState(t, 0, Connectivity{Relayed: []string{"shard-2"}, ShouldShed: true}, relayedShedInterval)
		n.checkState(t, 1, Connectivity{}, 0)

		n.cut(1, "shard-1")
		checkCall(t, n.tables[1].Shards[0], nil, failingAfter, time.Second)
		synctest.Sleep(time.Minute)
		n.checkState(t, 0, Connectivity{Relayed: []string{"shard-2"}}, 0)
		n.checkState(t, 1, Connectivity{Relayed: []string{"shard-1"}}, 0)

		n.cuts.Clear()
		synctest.Sleep(2 * probeInterval)
		n.checkState(t, 0, Connectivity{}, 0)
	})
}

func TestIsolatedFrontendClosesEveryConnection(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, n *testNetwork) {
		n.cut(0, "shard-1", "shard-2", "peer")
		for _, shard := range n.tables[0].Shards {
			checkCall(t, shard, rpc.ErrUnavailable, downAfter, requestTimeout)
		}
		synctest.Sleep(time.Second)
		n.checkState(t, 0, Connectivity{Down: []string{"shard-1", "shard-2"}, IsIsolated: true}, 1)
		if !n.routers[0].ShouldCloseConnection() || n.routers[1].ShouldCloseConnection() {
			t.Error("expected only the isolated frontend to close connections")
		}
	})
}
