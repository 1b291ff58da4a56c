package sequencer_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// A shard from a backup of the same age asks for these, and issues nothing until it has an outcome.
func TestEntriesThatARestoreSkipsHaveAnOutcome(t *testing.T) {
	for _, hasUnclaimedEntry := range []bool{false, true} {
		t.Run(fmt.Sprint("unclaimed entry: ", hasUnclaimedEntry), func(t *testing.T) {
			cluster, shard := startCluster(t, sequencertest.Options{})
			shard.Issue(1)
			rollBack := snapshotReplicas(cluster, 1)
			for _, step := range []time.Duration{time.Hour, 12 * day} {
				cluster.SkipTime(step)
				order := shard.Issue(3)[2]
				cluster.StepClock(time.Hour) // The landmark of this interval may precede the order.
				for _, reader := range cluster.Readers {
					cluster.DownloadLandmarkRelative(order, reader)
				}
			}
			if hasUnclaimedEntry {
				sequencertest.StopNodes(cluster.Readers...)
				submitted := shard.Finalize(1)
				shard.Submit(submitted)
				shard.AwaitCertified(submitted)
				sequencertest.StopNodes(cluster.Replicas...)
				sequencertest.StartNodes(cluster.Readers...)
			}
			rollBack()
			recoverFromHalt(t, cluster, "")
			if hasUnclaimedEntry { // Only the run shows that these entries do not claim it.
				shard.Submit(shard.Orders[2:6])
			}
			reply := testutil.Must(sequencerapi.AwaitCertified.Call(shard.Sequencer, &sequencerapi.AwaitCertifiedRequest{FirstSequence: 2}, sequencertest.Timeout))
			if len(reply.Spans) != 1 || reply.Spans[0].FirstSerial != 0 || !slices.Equal(reply.Spans[0].LeafHashes, make([]mtc.Hash, 2)) {
				t.Errorf("the outcome is %+v, expected 2 failed entries", reply.Spans)
			}
		})
	}
}

// The unsealed entries of an abandoned log are on no other node, and the next log's batch records move the high-water mark past them.
func TestLostEntriesOfAnAbandonedLogHaveAnOutcome(t *testing.T) {
	var isSealDelayed atomic.Bool
	cluster, shard := startCluster(t, sequencertest.Options{Configure: delaySeals(&isSealDelayed)})
	issueFirstCertificate(cluster, shard)
	rollBack := snapshotReplicas(cluster, 1)
	isSealDelayed.Store(true)
	lost := shard.Finalize(2)
	shard.Submit(lost)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, true))
	isSealDelayed.Store(false)
	shard.Issue(1)
	cluster.WaitForCheckpoint(2, 1, cluster.Readers...)
	setIsolated(true, cluster.Readers...)
	otherShard := cluster.NewShard(1)
	unclaimed := otherShard.Issue(1)
	rollBack()
	setIsolated(false, cluster.Readers...)
	recoverFromHalt(t, cluster, "holds log 2")

	for i, order := range lost {
		shard.Submit(lost[i : i+1])
		if shard.AwaitCertified(lost[i : i+1]); order.IsValid() {
			t.Errorf("the lost order %d is valid", order.Sequence)
		}
	}
	otherShard.Submit(unclaimed)
	if otherShard.AwaitCertified(unclaimed); unclaimed[0].Serial != mtc.NewSerial(2, 1) {
		t.Errorf("the claimed entry is %s, expected index 1 of log 2", unclaimed[0].Serial.Describe())
	}
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(3, 0))
}
