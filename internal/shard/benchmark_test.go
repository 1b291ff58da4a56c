package shard

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/parallelism"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

const benchmarkAccountCount = 100_000

// benchmarkGroup is three replicas with real loops and disks, which call each other without a network.
type benchmarkGroup struct {
	*testing.B
	leader     rpc.Caller
	leaderLoop *eventloop.Runner
	accounts   []shardapi.AccountID
	// directory is that of one replica.
	directory string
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
	g := &benchmarkGroup{B: b}
	for i, mux := range muxes {
		g.directory = b.TempDir()
		loops[i] = eventloop.New()
		b.Cleanup(loops[i].Stop)
		config := Config{
			Raft: raftgroup.Config{
				Loop: loops[i], FS: vfs.Default, Directory: g.directory, Group: "shard", ID: uint64(i + 1), Peers: peers, Mux: mux,
				Logger: slog.New(slog.NewTextHandler(b.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
			},
			Sequencer: rpc.LocalCaller{Mux: sequencerMux, Role: rpc.RoleShard}, IssuanceRetention: testRetention,
		}
		var err error
		loops[i].Run(func() { shards[i], err = Start(config) })
		testutil.RequireNoError(b, err)
		b.Cleanup(func() { loops[i].Run(shards[i].replica.Stop) })
	}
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
// calls done. Half of the orders read their account, whose lease has expired. replaced may be nil.
func (g *benchmarkGroup) placeOrder(account shardapi.AccountID, readsAccount bool, replaced *shardapi.OrderID, done func()) shardapi.OrderID {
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
	startCall(g, shardapi.CreateOrder, &shardapi.CreateOrderRequest{Order: order, Replaced: replaced}, func(*shardapi.OrderReply) {
		go func() { // The frontend's work stays off the leader's loop.
			id := order.AuthorizationID(0)
			startCall(g, shardapi.GetAuthorization, &id, func(*shardapi.AuthorizationReply) {})
			startCall(g, shardapi.RecordValidation, &shardapi.ValidationRequest{
				ID: id, Validation: shardapi.Validation{Stage: shardapi.ValidationSucceeded, Type: acme.ChallengeHTTP01, Time: time.Now().Unix()},
				Evidence: makeRandomBytes(32, "http-01, address 192.0.2.1:80, /.well-known/acme-challenge/, "+name),
			}, func(reply *shardapi.AuthorizationReply) { go finalize(reply) })
		}()
	})
	return order.ID
}

// sumTableBytes returns the size of one replica's state database.
func (g *benchmarkGroup) sumTableBytes() (byteCount int64) {
	paths, _ := filepath.Glob(filepath.Join(g.directory, "state-*", "*.sst"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil { // A compaction may have deleted it.
			byteCount += info.Size()
		}
	}
	return byteCount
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
func BenchmarkOrders(b *testing.B) { benchmarkOrders(b, false) }

// BenchmarkRenewals is BenchmarkOrders in whose second half each order replaces a random one of the first.
func BenchmarkRenewals(b *testing.B) { benchmarkOrders(b, true) }

func benchmarkOrders(b *testing.B, renews bool) {
	const rate = 20_000
	g := startBenchmarkGroup(b)
	orderCount, startCPU, startLoopCPU := b.N*rate, parallelism.ReadCPUTime(), g.readLoopCPUTime()
	g.placeOrders(orderCount, rate, renews)
	b.ReportMetric(float64((parallelism.ReadCPUTime()-startCPU).Microseconds())/float64(orderCount), "cpu-us/order")
	b.ReportMetric(float64((g.readLoopCPUTime()-startLoopCPU).Microseconds())/float64(orderCount), "loop-us/order")
	b.ReportMetric(float64(g.sumTableBytes())/float64(orderCount), "stored-B/order")
}

// runAtRate calls start count times, rate times per second while fewer than twice that many are in progress, and
// returns when all have called done.
func runAtRate(count, rate int, start func(index int, done func())) {
	var group sync.WaitGroup
	startTime, inProgress := time.Now(), make(chan struct{}, 2*rate)
	for index := range count {
		if index%50 == 0 {
			time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / time.Duration(rate))))
		}
		inProgress <- struct{}{}
		group.Add(1)
		start(index, func() {
			<-inProgress
			group.Done()
		})
	}
	group.Wait()
}

func (g *benchmarkGroup) placeOrders(count, rate int, renews bool) []shardapi.OrderID {
	accounts := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 1)), 1.01, 1, benchmarkAccountCount-1)
	orders, renewalOrder := make([]shardapi.OrderID, count), mathrand.Perm(count/2)
	runAtRate(count, rate, func(index int, done func()) {
		var replaced *shardapi.OrderID
		if renews && index >= count/2 {
			replaced = &orders[renewalOrder[index-count/2]]
		}
		orders[index] = g.placeOrder(g.accounts[accounts.Uint64()], index%2 == 0, replaced, done)
	})
	return orders
}

// BenchmarkUncachedPolls reports how long the leader's loop and the polls wait. An iteration is a second of 17,000 polls
// of random orders that have left the cache, beside 5,000 new orders.
func BenchmarkUncachedPolls(b *testing.B) {
	const pollRate, orderRate, uncachedCount = 17_000, 5000, 400_000
	g := startBenchmarkGroup(b)
	uncached := g.placeOrders(uncachedCount+maxCachedIdentifiers, 15_000, false)[:uncachedCount]
	var group sync.WaitGroup
	group.Go(func() { g.placeOrders(b.N*orderRate, orderRate, true) })
	latencies, loopDelays, startTime := make([]time.Duration, b.N*pollRate), []time.Duration(nil), time.Now()
	runAtRate(len(latencies), pollRate, func(index int, done func()) {
		if postTime := time.Now(); index%100 == 0 {
			g.leaderLoop.Post(func() { loopDelays = append(loopDelays, time.Since(postTime)) })
		}
		request := &shardapi.OrderRequest{ID: uncached[mathrand.IntN(uncachedCount)]}
		startCall(g, shardapi.GetOrder, request, func(reply *shardapi.OrderReply) {
			if reply != nil && reply.State.Serial == 0 {
				b.Errorf("order %v has no serial number", request.ID)
			}
			latencies[index] = time.Since(startTime) - time.Duration(index)*time.Second/pollRate
			done()
		})
	})
	group.Wait()
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "poll-p99-ms")
	b.ReportMetric(float64(slices.Max(loopDelays).Milliseconds()), "loop-max-ms")
}
