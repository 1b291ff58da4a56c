package raftgroup

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/tuning"
)

// offerLoad proposes commandCount commands of 100 to 700 bytes, each with one read, at a fixed
// rate. It returns their sorted latencies, from the scheduled time.
func (g *networkGroup) offerLoad(commandCount, rate int) []time.Duration {
	leader := g.replicas[g.waitUntilReady()]
	source, buffer := rand.NewChaCha8([32]byte{byte(leader.Status().Applied)}), make([]byte, 700)
	latencies, finished, startTime := make([]time.Duration, 0, commandCount), make(chan struct{}), time.Now()
	checkResponse := func(err error) {
		if err != nil {
			g.tb.Errorf("request failed: %v", err)
		}
	}
	propose := func(index int) {
		command := buffer[:100+index*37%600]
		_, _ = source.Read(command[:len(command)/2]) // The other half compresses.
		clear(command[len(command)/2:])
		leader.Read(checkResponse)
		leader.Propose(command, func(_ any, err error) {
			checkResponse(err)
			latencies = append(latencies, time.Since(startTime)-time.Duration(index)*time.Second/time.Duration(rate))
			if len(latencies) == commandCount {
				close(finished)
			}
		})
	}
	for offeredCount := 0; offeredCount < commandCount; {
		time.Sleep(max(2*time.Millisecond, time.Second/time.Duration(rate)-time.Since(startTime)%(time.Second/time.Duration(rate))))
		first := offeredCount
		offeredCount = min(int(time.Since(startTime).Seconds()*float64(rate)), commandCount)
		end := offeredCount
		leader.config.Loop.Post(func() {
			for index := first; index < end; index++ {
				propose(index)
			}
		})
	}
	<-finished
	slices.Sort(latencies)
	return latencies
}

// BenchmarkCommands reports the CPU time of all three replicas. An iteration is a second of load.
func BenchmarkCommands(b *testing.B) {
	variants := []struct {
		linger             time.Duration
		deferCommitNotices bool
	}{{time.Nanosecond, false}, {10 * time.Millisecond, false}, {20 * time.Millisecond, false}, {20 * time.Millisecond, true}, {40 * time.Millisecond, true}}
	for _, rate := range []int{200, 2000, 20000} {
		for _, variant := range variants {
			b.Run(fmt.Sprintf("rate=%d/linger=%v/defer=%v", rate, variant.linger, variant.deferCommitNotices), func(b *testing.B) {
				g := startNetworkGroup(b, Limits{MaxLinger: variant.linger}, variant.deferCommitNotices)
				g.waitUntilReady()
				startCPU := tuning.ReadCPUTime()
				latencies := g.offerLoad(b.N*rate, rate)
				b.ReportMetric(float64((tuning.ReadCPUTime()-startCPU).Microseconds())/float64(len(latencies)), "cpu-us/command")
				b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}

// BenchmarkIdle reports the share of one core that three idle replicas use.
func BenchmarkIdle(b *testing.B) {
	startNetworkGroup(b, Limits{}, true).waitUntilReady()
	startCPU, duration := tuning.ReadCPUTime(), time.Duration(b.N)*time.Second
	time.Sleep(duration)
	b.ReportMetric(100*(tuning.ReadCPUTime()-startCPU).Seconds()/duration.Seconds(), "cpu-percent")
}

// BenchmarkSnapshot times the return of an empty disk. An iteration is 250,000 commands, or
// 100 MB, of state.
func BenchmarkSnapshot(b *testing.B) {
	g := startNetworkGroup(b, Limits{RetainedLogBytes: 16 << 20}, true)
	g.offerLoad(b.N*250_000, 60_000)
	index := (g.waitUntilReady() + 1) % len(g.replicas)
	if err := g.replicas[index].Close(); err != nil {
		b.Fatal(err)
	}
	if err := os.RemoveAll(g.configs[index].Directory); err != nil {
		b.Fatal(err)
	}
	startTime := time.Now()
	g.startReplica(index)
	g.waitUntilReady()
	b.ReportMetric(float64(b.N*100)/time.Since(startTime).Seconds(), "MB/s")
}
