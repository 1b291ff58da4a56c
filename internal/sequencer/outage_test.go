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
	waitForBusyTime := func(description string, isExpected func(busyTime time.Duration) bool) {
		cluster.WaitUntil(description, func() bool {
			reply, err := sequencerapi.Submit.Call(shard.Sequencer, &sequencerapi.Run{FirstSequence: 1}, sequencertest.Timeout)
			return err == nil && isExpected(reply.BusyTime)
		})
	}
	waitForBusyTime("a run finds a quorum", func(busyTime time.Duration) bool { return busyTime > 0 })

	stopTime := time.Now()
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	cluster.WaitUntil("the outage is reported", func() bool {
		reply, err := sequencerapi.AwaitCertified.Call(shard.Sequencer, &sequencerapi.AwaitCertifiedRequest{}, sequencertest.Timeout)
		return err == nil && reply.TimeSinceOutage < time.Since(stopTime)
	})
	sequencertest.StartNodes(cluster.Mirrors[:3]...)
	waitForBusyTime("the busy time starts after the outage", func(busyTime time.Duration) bool { return busyTime > 0 && busyTime < time.Since(stopTime) })
}
