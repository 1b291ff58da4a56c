package sequencer_test

import (
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
)

// saturableTransport has data in flight while isSaturated is set.
type saturableTransport struct {
	mirrorclient.Transport
	isSaturated *atomic.Bool
}

func (s saturableTransport) IsTransmitting() bool { return s.isSaturated.Load() }

func TestRepliesReportTheLastOutageOfTheMirrors(t *testing.T) {
	var isSaturated atomic.Bool
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		for i := range config.Mirrors {
			config.Mirrors[i].Transport = saturableTransport{config.Mirrors[i].Transport, &isSaturated}
		}
	}})
	for _, replica := range cluster.Replicas {
		replica.GetSequencer().StartMirrorMonitor()
	}
	shard.Issue(1)
	waitForTimeSinceOutage := func(description string, isExpected func(time.Duration) bool) {
		cluster.WaitUntil(description, func() bool {
			reply, err := sequencerapi.AwaitCertified.Call(shard.Sequencer, &sequencerapi.AwaitCertifiedRequest{}, sequencertest.Timeout)
			return err == nil && isExpected(reply.TimeSinceOutage)
		})
	}
	waitForBusyTime := func(description string, isExpected func(time.Duration) bool) {
		cluster.WaitUntil(description, func() bool {
			reply, err := sequencerapi.Submit.Call(shard.Sequencer, &sequencerapi.Run{FirstSequence: uint64(len(shard.Orders))}, sequencertest.Timeout)
			return err == nil && isExpected(reply.BusyTime)
		})
	}
	waitForTimeSinceOutage("the leader has a quorum", func(duration time.Duration) bool { return duration > time.Second })
	// Mirrors with stalled disks answer probes too.
	waitForBusyTime("a run finds that no link is saturated", func(busyTime time.Duration) bool { return busyTime == 0 })

	stopTime := time.Now()
	isAfterStop := func(duration time.Duration) bool { return duration < time.Since(stopTime) }
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	waitForTimeSinceOutage("the outage is reported", isAfterStop)
	sequencertest.StartNodes(cluster.Mirrors[:3]...)
	waitForTimeSinceOutage("the outage has ended", func(duration time.Duration) bool { return duration > time.Second && isAfterStop(duration) })

	// The links stay saturated in the second outage, so only a failing round reveals it.
	isSaturated.Store(true)
	waitForBusyTime("a run finds saturated links", func(busyTime time.Duration) bool { return busyTime > 0 })
	stopTime = time.Now()
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	shard.Submit(shard.Finalize(1))
	waitForBusyTime("the outage ends the busy time", isAfterStop)
	sequencertest.StartNodes(cluster.Mirrors[:3]...)
	waitForBusyTime("the busy time starts after the outage", func(busyTime time.Duration) bool { return busyTime > time.Second && isAfterStop(busyTime) })
}
