package sequencer_test

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
)

func TestRepliesReportTheLastOutageOfTheMirrors(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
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
	waitForTimeSinceOutage("the leader has a quorum", func(duration time.Duration) bool { return duration > time.Second })
	// Mirrors with stalled disks answer probes too.
	cluster.WaitUntil("a run finds that no link is saturated", func() bool {
		reply, err := sequencerapi.Submit.Call(shard.Sequencer, &sequencerapi.Run{FirstSequence: 1}, sequencertest.Timeout)
		return err == nil && reply.BusyTime == 0
	})

	stopTime := time.Now()
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	waitForTimeSinceOutage("the outage is reported", func(duration time.Duration) bool { return duration < time.Since(stopTime) })
	sequencertest.StartNodes(cluster.Mirrors[:3]...)
	waitForTimeSinceOutage("the outage has ended", func(duration time.Duration) bool { return duration > time.Second && duration < time.Since(stopTime) })
}
