package shard

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tuning"
	"heliotrope.example/mtca/mtc"
)

var stormSiteCount = flag.Int("storm-sites", 100_000, "the number of sites in BenchmarkStorm")

// makeSiteOrderID returns the ID of the order that site has placed at now.
func makeSiteOrderID(site int, now time.Time) shardapi.OrderID {
	id := shardapi.FirstOrderID(0, now)
	binary.BigEndian.PutUint64(id[8:], uint64(site)*0x9e3779b97f4a7c15)
	return id
}

// makeSiteOrder returns an order with 1.8 names on average, as in the storm mix. It has no key and no evidence, which
// take disk space but no memory.
func makeSiteOrder(site int, now time.Time, serial mtc.Serial) *OfflineOrder {
	order := shardapi.Order{ID: makeSiteOrderID(site, now)}
	binary.BigEndian.PutUint64(order.Account[2:], uint64(site%3*site)*0x9e3779b97f4a7c15)
	built := &OfflineOrder{Serial: serial}
	for index := range min(1+site%5, 2) {
		order.Identifiers = append(order.Identifiers, acme.Identifier{Type: acme.IdentifierDNS, Value: fmt.Sprint(index, ".", site, ".test")})
		built.Validations = append(built.Validations, shardapi.ValidationRequest{
			ID: order.AuthorizationID(index), Validation: shardapi.Validation{Stage: shardapi.ValidationSucceeded, Time: now.Unix()},
		})
	}
	built.Creation.Order = order
	built.Finalization = shardapi.FinalizeRequest{Stage: shardapi.FinalizationSequenced, Issuance: shardapi.Issuance{Order: order.ID, CAATime: now.Unix()}}
	return built
}

func readMemoryMiB(b *testing.B, field string) float64 {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		b.Skip(err)
	}
	return testutil.Must(strconv.ParseFloat(string(regexp.MustCompile(field + `:\s+(\d+)`).FindSubmatch(status)[1]), 64)) / 1024
}

// BenchmarkStorm gives one replica the orders of -storm-sites sites over 6 days, and renews all of them in a scattered order at
// 10,000 a second. It reports the CPU time of a renewal with the leader's reads, the peak memory, and the time of a restart.
func BenchmarkStorm(b *testing.B) {
	const roundSize, stormRate = 500, 10_000
	siteCount := *stormSiteCount / roundSize * roundSize
	config := Config{
		Raft:              raftgroup.Config{FS: vfs.Default, Directory: b.TempDir(), Group: "shard", ID: 1, Logger: slog.New(slog.DiscardHandler)},
		IssuanceRetention: testRetention,
	}
	o, stormTime, serial := testutil.Must(CreateOffline(config)), time.Now().Add(-time.Hour), mtc.NewSerial(1, 0)
	getAgedTime := func(site int) time.Time {
		return stormTime.Add(-7*24*time.Hour + 6*24*time.Hour/time.Duration(siteCount)*time.Duration(site/roundSize*roundSize))
	}
	addRounds := func(getTime func(int) time.Time, build func(index int, now time.Time) *OfflineOrder) {
		for first := 0; first < siteCount; first += roundSize {
			testutil.RequireNoError(b, o.AdvanceTime(getTime(first)))
			orders := make([]*OfflineOrder, roundSize)
			for i := range orders {
				orders[i] = build(first+i, o.now)
				serial++
			}
			testutil.RequireNoError(b, o.AddRound(orders))
			testutil.RequireNoError(b, o.Commit(roundSize))
		}
	}
	addRounds(getAgedTime, func(site int, now time.Time) *OfflineOrder { return makeSiteOrder(site, now, serial) })
	b.ReportMetric(readMemoryMiB(b, "VmRSS"), "aged-MiB")

	startCPU := tuning.ReadCPUTime()
	addRounds(func(index int) time.Time { return stormTime.Add(time.Duration(index) * time.Second / stormRate) }, func(index int, now time.Time) *OfflineOrder {
		site := index * 7_368_787 % siteCount // The factor is prime.
		built := makeSiteOrder(site, now, serial)
		order, attempts := &built.Creation.Order, shardapi.QuotaRequest{Key: rand.Uint64(), Count: 3, Period: 3 * time.Hour, Action: shardapi.ActionCharge}
		order.Replaces, order.AttemptKeys = "certificate", []uint64{attempts.Key}
		built.Creation.Replaced, built.Creation.Charges = new(makeSiteOrderID(site, getAgedTime(site))), []shardapi.QuotaRequest{attempts}
		built.Finalization.Charges = []shardapi.QuotaRequest{{Key: rand.Uint64(), Count: 5, Period: 24 * time.Hour, Action: shardapi.ActionCharge}}
		precedent, err := o.state.Renewals.FindPrecedent(o.buffer, order.Account, order.Identifiers, now)
		if predecessor := testutil.Must(state.GetIssuance(o.buffer, shardapi.Position{Sequence: uint64(site)})); precedent != shardapi.PrecedentSameAccount || predecessor.Order != *built.Creation.Replaced {
			b.Fatalf("site %d has the precedent %d with the error %v, and the predecessor %v", site, precedent, err, predecessor.Order)
		}
		testutil.RequireNoError(b, o.state.Controls.FindReusable(o.buffer, order, now))
		return built
	})
	testutil.RequireNoError(b, o.Close())
	b.ReportMetric(float64((tuning.ReadCPUTime()-startCPU).Microseconds())/float64(siteCount), "cpu-us/renewal")
	b.ReportMetric(readMemoryMiB(b, "VmHWM"), "peak-MiB")

	o = nil
	debug.FreeOSMemory()
	loop, sequencerMux, startTime := eventloop.New(), rpc.NewMux(), time.Now()
	defer loop.Stop()
	config.Raft.Loop, config.Raft.Mux, config.Sequencers = loop, rpc.NewMux(), []Sequencer{{Caller: rpc.LocalCaller{Mux: sequencerMux, Role: rpc.RoleShard}}}
	new(fakeSequencer).register(sequencerMux, loop)
	var restarted *Shard
	loop.Run(func() { restarted = testutil.Must(Start(config)) })
	defer loop.Run(restarted.replica.Stop)
	for !restarted.replica.Status().Ready {
		time.Sleep(10 * time.Millisecond)
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "restart-s")
	b.ReportMetric(readMemoryMiB(b, "VmRSS"), "restarted-MiB")
}
