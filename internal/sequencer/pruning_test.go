package sequencer_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/mtc"
)

// pruneReleased prunes log 1 of replica as far as the replica permits, once that is at least minimumIndex.
func pruneReleased(t *testing.T, cluster *sequencertest.Cluster, replica *sequencertest.Node, minimumIndex uint64) {
	t.Helper()
	var index uint64
	cluster.WaitUntil(replica.Name+" releases its entries", func() bool {
		var err error
		index, err = replica.GetSequencer().ReleaseEntries(t.Context(), 1)
		testutil.RequireNoError(t, err)
		return index >= minimumIndex
	})
	testutil.RequireNoError(t, replica.GetSequencer().Store().GetLog(1).Tiles.Prune(t.Context(), index))
}

// issueAndPrune extends a log of 100 entries to 900, of which every replica prunes the first 512.
func issueAndPrune(t *testing.T, cluster *sequencertest.Cluster, shard *sequencertest.Shard, replicas ...*sequencertest.Node) {
	t.Helper()
	shard.Issue(500)
	cluster.StepClock(time.Hour)
	cluster.DownloadLandmarkRelative(shard.Orders[599], cluster.Readers...)
	shard.Issue(300)
	for _, replica := range replicas {
		pruneReleased(t, cluster, replica, 600)
		if index := replica.GetSequencer().Store().GetLog(1).Tiles.MinimumIndex(); index != 512 {
			t.Fatalf("%s has minimum index %d, expected 512: the next landmark starts at 600", replica.Name, index)
		}
	}
}

func TestGroupSurvivesACrashAfterPruning(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(100)
	issueAndPrune(t, cluster, shard, cluster.Replicas...)
	sequencertest.StopNodes(cluster.Replicas...)
	sequencertest.StartNodes(cluster.Replicas...)
	order := shard.Issue(1)[0]
	cluster.StepClock(time.Hour)
	cluster.DownloadLandmarkRelative(order, cluster.Readers...)
}

// A shard that is restored from an old backup asks for these, and submits nothing else until it has an outcome.
func TestPrunedEntriesHaveAnOutcome(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(100)
	issueAndPrune(t, cluster, shard, cluster.Replicas...)
	for range 2 {
		cluster.SkipTime(20 * day)
		order := shard.Issue(1)[0]
		cluster.StepClock(time.Hour)
		cluster.DownloadLandmarkRelative(order, cluster.Readers...)
	}
	first := testutil.Must(sequencerapi.AwaitCertified.Call(shard.Sequencer, &sequencerapi.AwaitCertifiedRequest{}, sequencertest.Timeout)).Spans[0]
	if first.FirstSerial != shard.Orders[0].Serial || first.LeafHashes[0] != (mtc.Hash{}) {
		t.Errorf("the first entry has the serial number %v and the hash %x, expected %v and no hash", first.FirstSerial, first.LeafHashes[0], shard.Orders[0].Serial)
	}
}

// An interrupted copy of a snapshot leaves such a store, as did the pruning of earlier versions.
func TestReplicaRecoversFromAStoreThatIsPrunedBeyondItsState(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(100)
	replica := cluster.Replicas[0]
	cluster.WaitUntil("the replica has the entries", func() bool { return replica.Status().Size == 100 })
	_, err := replica.GetSequencer().ReleaseEntries(t.Context(), 1)
	testutil.RequireNoError(t, err)
	shard.Issue(500)
	cluster.WaitUntil("the replica has the entries", func() bool { return replica.Status().Size == 600 })
	tiles := replica.GetSequencer().Store().GetLog(1).Tiles
	testutil.RequireNoError(t, tiles.Sync())
	testutil.RequireNoError(t, tiles.Prune(t.Context(), 512))
	sequencertest.StopNodes(replica)
	sequencertest.StartNodes(replica)
	cluster.WaitUntil("the replica is ready", func() bool { return replica.Status().Ready && replica.Status().Size == 600 })
}

func TestReplicaWithoutItsLogStoreRecoversAfterItsPeersHavePruned(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(100)
	replica := cluster.Replicas[2]
	cluster.WaitUntil("the replica has the entries", func() bool { return replica.Status().Size == 100 })
	_, err := replica.GetSequencer().ReleaseEntries(t.Context(), 1)
	testutil.RequireNoError(t, err)
	sequencertest.StopNodes(replica)
	testutil.RequireNoError(t, replica.Disk.RemoveAll(sequencertest.LogDirectory))
	issueAndPrune(t, cluster, shard, cluster.Replicas[:2]...)
	sequencertest.StartNodes(replica)
	cluster.WaitUntil("the replica is ready", func() bool { return replica.Status().Ready && replica.Status().Size == 900 })
}

func TestEmptiedReplicaRecoversAfterTheInitialLogIsPruned(t *testing.T) {
	entries, isSeeding := storetest.NewEntries(t, 100), true
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.InitialLog = sequencer.InitialLog{Size: 100, Root: mtc.HashLeaves(tilestore.HashEntries(entries))}
		options := config.Tiles
		config.InitialLog.Directory, options.Directory = "/generated", "/generated"
		testutil.RequireNoError(t, storetest.Create(t, options, entries).Close())
		if isSeeding {
			testutil.RequireNoError(t, tilestore.Clone(options.FS, options.Directory, logstore.GetTileDirectory(options.FS, config.Tiles.Directory, 1)))
		}
	}})
	isSeeding = false
	order := shard.Issue(500)[499]
	cluster.StepClock(time.Hour)
	cluster.DownloadLandmarkRelative(order, cluster.Readers...)
	for _, replica := range cluster.Replicas {
		pruneReleased(t, cluster, replica, 600)
	}
	replica := cluster.Replicas[0]
	sequencertest.StopNodes(replica)
	replica.Disk = vfs.NewCrashableMem()
	sequencertest.StartNodes(replica)
	cluster.WaitUntil("the replica is ready", func() bool { return replica.Status().Ready && replica.Status().Size == 600 })
}

// Only a landmark deletes records, so a CA that issues nothing prunes the entries first.
func TestEntriesThatArePrunedBeforeTheirRecordsHaveAnOutcome(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(100)
	issueAndPrune(t, cluster, shard, cluster.Replicas...)
	first := testutil.Must(sequencerapi.AwaitCertified.Call(shard.Sequencer, &sequencerapi.AwaitCertifiedRequest{}, sequencertest.Timeout)).Spans[0]
	if first.LeafHashes[0] != (mtc.Hash{}) || !first.IsPruned {
		t.Errorf("the first entry has the hash %x and IsPruned %v, expected no hash and true", first.LeafHashes[0], first.IsPruned)
	}
	eraseDisks(cluster.Readers[0])
	cluster.WaitForCheckpoint(1, 900, cluster.Readers[0])
}
