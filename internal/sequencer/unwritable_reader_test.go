package sequencer_test

import (
	"testing"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func restartWithoutWrites(reader *sequencertest.Node) {
	sequencertest.StopNodes(reader)
	reader.SetDiskFull(true)
	sequencertest.StartNodes(reader)
}

func TestReaderThatStartsWithoutWritesDoesNotStopIssuance(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(1)
	sequencertest.StopNodes(cluster.Replicas...)
	restartWithoutWrites(cluster.Readers[0])
	sequencertest.StartNodes(cluster.Replicas...)
	shard.Issue(1)
	cluster.Readers[0].SetDiskFull(false)
	cluster.WaitForCheckpoint(1, 2, cluster.Readers...)
}

func TestReaderThatStartsWithoutWritesShowsARollback(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	order := shard.Issue(1)[0]
	cluster.DownloadLandmarkRelative(order, cluster.Readers...)
	rollBack := backUp(cluster.Replicas...)
	cluster.WaitForLeader()
	sequencertest.StopNodes(cluster.Readers[1])
	nextEvent := revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial}).NextEvent
	cluster.WaitUntil("the first reader has stored the revocation", func() bool {
		head, err := readerapi.GetStoredHead.Call(cluster.Dial(rpc.RoleSequencer, cluster.Readers[0]), &rpc.Empty{}, sequencertest.Timeout)
		return err == nil && head.NextEvent >= nextEvent
	})
	sequencertest.StopNodes(cluster.Replicas...)
	restartWithoutWrites(cluster.Readers[0])
	sequencertest.StartNodes(cluster.Readers[1])
	rollBack()
	recoverFromHalt(t, cluster, "landmarks or revocations")
	waitForCRLEntry(t, cluster, order)
}

func TestReaderThatStartsWithoutWritesIsComparedWithAClosedLog(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	order := shard.Issue(1)[0]
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, false))
	waitForStatus(cluster, order.Serial, sequencerapi.GetFirstEvent(2))
	sequencertest.StopNodes(cluster.Replicas...)
	restartWithoutWrites(cluster.Readers[0])
	sequencertest.StartNodes(cluster.Replicas...)
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
}
