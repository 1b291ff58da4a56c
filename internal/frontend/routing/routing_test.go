package routing

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
)

const requestTimeout = 5500 * time.Millisecond

type testLink struct {
	mux                     *rpc.Mux
	isCut, listsBlockedKeys atomic.Bool
}

func (l *testLink) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if l.isCut.Load() || method == readerapi.ListBlockedKeys.ID() && !l.listsBlockedKeys.Load() {
		done(nil, rpc.ErrUnavailable)
		return
	}
	rpc.LocalCaller{Mux: l.mux, Role: rpc.RoleFrontend}.Send(method, request, timeout, done)
}

// testFrontend has a route to one shard, which returns any account, one to a reader, one to the sequencer, and a link to one other frontend.
type testFrontend struct {
	router                         *Router
	route, readerRoute             *Route
	shard, reader, sequencer, peer testLink
}

func runFrontends(t *testing.T, test func(t *testing.T, first, second *testFrontend)) {
	synctest.Test(t, func(t *testing.T) {
		loop, shard, muxes := eventloop.New(), rpc.NewMux(), []*rpc.Mux{rpc.NewMux(), rpc.NewMux()}
		t.Cleanup(func() {
			synctest.Sleep(requestTimeout) // The last probes end.
			loop.Stop()
		})
		shardapi.GetAccount.Handle(shard, func(_ *shardapi.AccountRequest, reply func(*shardapi.AccountReply, error)) {
			reply(&shardapi.AccountReply{Account: &shardapi.Account{Version: 7}}, nil)
		})
		reader := rpc.NewMux() // As without a sequencer, its links list no blocked keys by default.
		readerapi.ListBlockedKeys.Handle(reader, func(_ *readerapi.BlockedKeysRequest, reply func(*readerapi.BlockedKeys, error)) {
			reply(new(readerapi.BlockedKeys), nil)
		})
		readerapi.ListLandmarks.Handle(reader, func(_ *rpc.Empty, reply func(*readerapi.Landmarks, error)) {
			reply(new(readerapi.Landmarks), nil)
		})
		sequencer := rpc.NewMux()
		sequencerapi.LocateSerial.Handle(sequencer, func(_ *sequencerapi.SerialRequest, reply func(*sequencerapi.Location, error)) {
			reply(new(sequencerapi.Location), nil)
		})
		frontends := make([]testFrontend, len(muxes))
		for index, mux := range muxes {
			frontend, router := &frontends[index], NewRouter(mux)
			frontend.shard.mux, frontend.peer.mux = shard, muxes[1-index]
			frontend.reader.mux = reader
			frontend.sequencer.mux = sequencer
			routes, cas := router.Reload([]rpc.Caller{rpc.NewGroupCaller(loop, []rpc.Caller{&frontend.shard})},
				[]CA{{rpc.NewGroupCaller(loop, []rpc.Caller{&frontend.reader}), rpc.NewGroupCaller(loop, []rpc.Caller{&frontend.sequencer})}}, []rpc.Caller{&frontend.peer})
			frontend.router, frontend.route, frontend.readerRoute = router, routes[0], &cas[0].Readers
			go router.Monitor(t.Context())
		}
		test(t, &frontends[0], &frontends[1])
	})
}

func (f *testFrontend) checkCall(t *testing.T, expectedError error, maxDuration time.Duration) {
	t.Helper()
	startTime := time.Now()
	reply, err := shardapi.GetAccount.Call(f.route, &shardapi.AccountRequest{}, requestTimeout)
	if elapsed := time.Since(startTime); !errors.Is(err, expectedError) || err == nil && reply.Account.Version != 7 || elapsed > maxDuration {
		t.Errorf("reply %+v and error %v after %v, expected error %v within %v", reply, err, elapsed, expectedError, maxDuration)
	}
}

func (f *testFrontend) checkState(t *testing.T, expectedDown, expectedRelayed bool) {
	t.Helper()
	if isDown, isRelayed := f.route.IsDown(), f.route.IsRelayed(); isDown != expectedDown || isRelayed != expectedRelayed {
		t.Errorf("IsDown is %t and IsRelayed is %t, expected %t and %t", isDown, isRelayed, expectedDown, expectedRelayed)
	}
}

func TestRequestsWaitForAChangeOfLeaderButNotForAShardThatIsDown(t *testing.T) {
	runFrontends(t, func(t *testing.T, first, second *testFrontend) {
		setCut := func(isCut bool) {
			first.shard.isCut.Store(isCut)
			second.shard.isCut.Store(isCut)
		}
		setCut(true)
		synctest.Sleep(2 * time.Second)
		time.AfterFunc(2*time.Second, func() { setCut(false) })
		first.checkCall(t, nil, requestTimeout)
		first.checkState(t, false, false)

		synctest.Sleep(time.Minute)
		setCut(true)
		synctest.Sleep(downAfter + probeInterval)
		first.checkState(t, true, false)
		first.checkCall(t, rpc.ErrUnavailable, downTimeout)
		setCut(false)
		first.checkCall(t, nil, 0)
		synctest.Sleep(2 * probeInterval)
		second.checkState(t, false, false)
	})
}

func TestFrontendThatIsCutOffRelaysThroughAnother(t *testing.T) {
	runFrontends(t, func(t *testing.T, first, second *testFrontend) {
		first.shard.isCut.Store(true)
		synctest.Sleep(probeTimeout + 2*probeInterval)
		first.checkCall(t, nil, 0)
		synctest.Sleep(time.Minute)
		first.checkState(t, false, true)
		second.checkState(t, false, false)

		first.peer.isCut.Store(true)
		synctest.Sleep(probeTimeout + 2*probeInterval)
		first.checkState(t, true, false)
		first.shard.isCut.Store(false)
		synctest.Sleep(2 * probeInterval)
		first.checkState(t, false, false)
	})
}

func TestRequestsFromBeforeTheRelayWasFoundUseIt(t *testing.T) {
	runFrontends(t, func(t *testing.T, first, _ *testFrontend) {
		first.shard.isCut.Store(true)
		first.checkCall(t, nil, probeTimeout+2*probeInterval)
		first.reader.isCut.Store(true)
		if _, err := readerapi.ListLandmarks.Call(first.readerRoute, &rpc.Empty{}, probeTimeout+2*probeInterval); err != nil {
			t.Errorf("the call to the reader failed: %v", err)
		}
	})
}

func TestCurrentReaderBehindARelayIsPreferredToAStaleOne(t *testing.T) {
	runFrontends(t, func(t *testing.T, first, second *testFrontend) {
		checkRelayed := func(expected bool) {
			t.Helper()
			synctest.Sleep(5 * probeTimeout)
			if actual := first.readerRoute.relay.Load() != nil; actual != expected {
				t.Errorf("relayed: %t, expected %t", actual, expected)
			}
		}
		checkRelayed(false)
		second.reader.listsBlockedKeys.Store(true)
		checkRelayed(true)
		first.reader.listsBlockedKeys.Store(true)
		checkRelayed(false)
	})
}

func TestRequestIsRepeatedAfterTheLossOfItsRelay(t *testing.T) {
	runFrontends(t, func(t *testing.T, first, _ *testFrontend) {
		for _, restored := range []*testLink{&first.peer, &first.shard} {
			first.shard.isCut.Store(true)
			synctest.Sleep(time.Minute + time.Millisecond) // No probe ends at this time.
			first.peer.isCut.Store(true)
			time.AfterFunc(time.Millisecond, func() { restored.isCut.Store(false) })
			first.checkCall(t, nil, 3*probeTimeout)
		}
	})
}

func TestRequestFailsEarlyAfterTheLossOfTheOnlyRelay(t *testing.T) {
	runFrontends(t, func(t *testing.T, first, _ *testFrontend) {
		first.shard.isCut.Store(true)
		synctest.Sleep(time.Minute)
		first.peer.isCut.Store(true)
		first.checkCall(t, rpc.ErrUnavailable, probeTimeout+2*probeInterval+downTimeout)
	})
}

func TestRelayToACurrentReaderReplacesOneToAStaleReader(t *testing.T) {
	runFrontends(t, func(t *testing.T, first, _ *testFrontend) {
		first.reader.isCut.Store(true)
		synctest.Sleep(time.Minute)
		third, currentReader := &testLink{mux: rpc.NewMux()}, &testLink{mux: first.reader.mux}
		currentReader.listsBlockedKeys.Store(true)
		NewRouter(third.mux).Reload(nil, []CA{{currentReader, &first.sequencer}}, nil)
		first.router.Reload(nil, []CA{{first.readerRoute.getDirect(), &first.sequencer}}, []rpc.Caller{&first.peer, third})
		synctest.Sleep(5 * probeTimeout)
		if _, err := readerapi.ListBlockedKeys.Call(first.readerRoute, &readerapi.BlockedKeysRequest{}, requestTimeout); err != nil {
			t.Errorf("the call to the current reader failed: %v", err)
		}
		third.isCut.Store(true)
		if _, err := readerapi.ListLandmarks.Call(first.readerRoute, &rpc.Empty{}, requestTimeout); err != nil {
			t.Errorf("the call to the stale reader failed: %v", err)
		}
	})
}

func TestCallsToTheSequencerAreRelayedButNeverFailEarly(t *testing.T) {
	runFrontends(t, func(t *testing.T, first, second *testFrontend) {
		checkCall := func(timeout time.Duration) {
			t.Helper()
			if _, err := sequencerapi.LocateSerial.Call(&first.router.table.Load().cas[0].Sequencer, &sequencerapi.SerialRequest{}, timeout); err != nil {
				t.Errorf("the call to the sequencer failed: %v", err)
			}
		}
		first.sequencer.isCut.Store(true)
		checkCall(probeTimeout + 2*probeInterval)
		synctest.Sleep(time.Minute)
		if !first.router.table.Load().cas[0].Sequencer.IsRelayed() || second.router.table.Load().cas[0].Sequencer.IsRelayed() {
			t.Error("expected that only the first frontend reports a relay")
		}

		second.sequencer.isCut.Store(true)
		synctest.Sleep(time.Minute)
		time.AfterFunc(3*downTimeout, func() { first.sequencer.isCut.Store(false) })
		checkCall(requestTimeout)
	})
}
