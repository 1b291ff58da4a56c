package shard

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tuning"
	"heliotrope.example/mtca/mtc"
)

const benchmarkAccountCount = 100_000

// benchmarkGroup is three replicas with real loops and disks, which call each other without a network.
type benchmarkGroup struct {
	*testing.B
	leader     rpc.Caller
	leaderLoop *eventloop.Runner
	accounts   []shardapi.AccountID
}

func startBenchmarkGroup(b *testing.B) *benchmarkGroup {
	sequencerMux, sequencerLoop := rpc.NewMux(), eventloop.New()
	b.Cleanup(sequencerLoop.Stop)
	new(fakeSequencer).register(sequencerMux, sequencerLoop)
	muxes, peers := []*rpc.Mux{rpc.NewMux(), rpc.NewMux(), rpc.NewMux()}, make(map[uint64]rpc.Caller)
	for i, mux := range muxes {
		peers[uint64(i+1)] = rpc.LocalCaller{Mux: mux, Role: rpc.RoleShard}
	}
	shards, loops := make([]*Shard, len(muxes)), make([]*eventloop.Runner, len(muxes))
	for i, mux := range muxes {
		loops[i] = eventloop.New()
		b.Cleanup(loops[i].Stop)
		config := Config{
			Raft: raftgroup.Config{
				Loop: loops[i], FS: vfs.Default, Directory: b.TempDir(), Group: "shard", ID: uint64(i + 1), Peers: peers, Mux: mux,
				Logger: slog.New(slog.NewTextHandler(b.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
			},
			Sequencers: []Sequencer{{Caller: rpc.LocalCaller{Mux: sequencerMux, Role: rpc.RoleShard}}}, IssuanceRetention: testRetention,
		}
		var err error
		loops[i].Run(func() { shards[i], err = Start(config) })
		testutil.RequireNoError(b, err)
		b.Cleanup(func() { loops[i].Run(shards[i].replica.Stop) })
	}
	g := &benchmarkGroup{B: b}
	testutil.WaitUntil(b, time.Minute, func() error {
		index := slices.IndexFunc(shards, func(s *Shard) bool { return s.replica.Status().Leader && s.replica.Status().Ready })
		if index < 0 {
			return rpc.ErrNotLeader
		}
		g.leader, g.leaderLoop = rpc.LocalCaller{Mux: muxes[index], Role: rpc.RoleFrontend}, loops[index]
		return nil
	})
	g.createAccounts()
	return g
}

// startCall calls method on the leader, and next with the reply, or with nil after it has reported an error.
func startCall[Request, Reply any](g *benchmarkGroup, method *rpc.Method[Request, Reply], request *Request, next func(*Reply)) {
	method.Go(g.leader, request, 0, func(reply *Reply, err error) {
		if err != nil {
			g.Error(err)
		}
		next(reply)
	})
}

func makeRandomBytes(randomCount int, suffix string) []byte {
	data := make([]byte, randomCount, randomCount+len(suffix))
	rand.Read(data)
	return append(data, suffix...)
}

func (g *benchmarkGroup) createAccounts() {
	var group sync.WaitGroup
	for i := range benchmarkAccountCount {
		account := &shardapi.Account{ID: shardapi.NewAccountID(0), Thumbprint: shardapi.Thumbprint(makeRandomBytes(32, ""))}
		g.accounts = append(g.accounts, account.ID)
		group.Add(1)
		request := &shardapi.ClaimRequest{Thumbprint: account.Thumbprint, Claim: shardapi.KeyClaim{Account: account.ID}, NewAccount: account}
		if startCall(g, shardapi.ClaimKey, request, func(*shardapi.KeyClaim) { group.Done() }); i%5000 == 0 {
			group.Wait()
		}
	}
	group.Wait()
}

// placeOrder makes the calls of a frontend for one new name, with records of typical sizes, and then
// calls done. Half of the orders read their account, whose lease has expired.
func (g *benchmarkGroup) placeOrder(account shardapi.AccountID, readsAccount bool, done func()) {
	name := fmt.Sprintf("%x.example.test", makeRandomBytes(6, ""))
	order := shardapi.Order{
		ID: shardapi.NewOrderID(0, time.Now()), Account: account, TokenSeed: [16]byte(makeRandomBytes(16, "")),
		Identifiers: []acme.Identifier{{Type: acme.IdentifierDNS, Value: name}},
	}
	finalize := func(*shardapi.AuthorizationReply) {
		entry := makeRandomBytes(40, name+strings.Repeat("extensions", 17))
		startCall(g, shardapi.FinalizeOrder, &shardapi.FinalizeRequest{
			Stage: shardapi.FinalizationSequenced, WaitMilliseconds: 2000,
			Issuance: shardapi.Issuance{
				Order: order.ID, Entry: entry, LeafHash: mtc.HashLeaf(entry), CAATime: time.Now().Unix(),
				PublicKeyInfo: makeRandomBytes(64, "algorithm and parameters..."), CAAEvidence: []byte("caa, no records, " + name),
			},
		}, func(*shardapi.OrderReply) { done() })
	}
	if readsAccount {
		startCall(g, shardapi.GetAccount, &shardapi.AccountRequest{ID: account}, func(*shardapi.AccountReply) {})
	}
	startCall(g, shardapi.CreateOrder, &shardapi.CreateOrderRequest{Order: order}, func(*shardapi.OrderReply) {
		go func() { // The frontend's work stays off the leader's loop.
			id := order.AuthorizationID(0)
			startCall(g, shardapi.GetAuthorization, &id, func(*shardapi.AuthorizationReply) {})
			startCall(g, shardapi.RecordValidation, &shardapi.ValidationRequest{
				ID: id, Validation: shardapi.Validation{Stage: shardapi.ValidationSucceeded, Type: acme.ChallengeHTTP01, Time: time.Now().Unix()},
				Evidence: makeRandomBytes(32, "http-01, address 192.0.2.1:80, /.well-known/acme-challenge/, "+name),
			}, func(reply *shardapi.AuthorizationReply) { go finalize(reply) })
		}()
	})
}

// readLoopCPUTime returns the CPU time of the leader's loop since the first call.
func (g *benchmarkGroup) readLoopCPUTime() time.Duration {
	var now unix.Timespec
	g.leaderLoop.Run(func() {
		runtime.LockOSThread()
		testutil.RequireNoError(g, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	})
	return time.Duration(now.Nano())
}

// BenchmarkOrders reports the CPU time per order of the leader's loop, and of all three replicas with
// the caller. An iteration is a second of 20,000 orders from Zipf accounts.
func BenchmarkOrders(b *testing.B) {
	const rate = 20_000
	g := startBenchmarkGroup(b)
	accounts := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 1)), 1.01, 1, benchmarkAccountCount-1)
	orderCount, startTime, startCPU, startLoopCPU := b.N*rate, time.Now(), tuning.ReadCPUTime(), g.readLoopCPUTime()
	var group sync.WaitGroup
	inProgress := make(chan struct{}, 2*rate)
	for index := range orderCount {
		if index%50 == 0 {
			time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / rate)))
		}
		inProgress <- struct{}{}
		group.Add(1)
		g.placeOrder(g.accounts[accounts.Uint64()], index%2 == 0, func() {
			<-inProgress
			group.Done()
		})
	}
	group.Wait()
	b.ReportMetric(float64((tuning.ReadCPUTime()-startCPU).Microseconds())/float64(orderCount), "cpu-us/order")
	b.ReportMetric(float64((g.readLoopCPUTime()-startLoopCPU).Microseconds())/float64(orderCount), "loop-us/order")
}
