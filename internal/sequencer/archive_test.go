package sequencer_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/verify"
)

func TestLeaderIssuesWithAnUnresponsiveArchiveAndALaggingMirror(t *testing.T) {
	archive := &storetest.Archive{} // The replicas write identical objects.
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.GetArchive = func(uint16) tilestore.Archive { return archive }
	}})
	shard.Issue(100)
	cluster.WaitForCheckpoint(1, 100, cluster.Mirrors...)
	cluster.Mirrors[4].SetDiskFull(true)
	shard.Issue(500)
	for _, replica := range cluster.Replicas {
		cluster.WaitUntil("the replica has the entries", func() bool { return replica.Status().Size == 600 })
		_, err := replica.GetSequencer().ReleaseEntries(t.Context(), 1)
		tiles := replica.GetSequencer().Store().GetLog(1).Tiles
		testutil.RequireNoError(t, errors.Join(err, tiles.Offload(t.Context(), 0), tiles.Recover())) // Recover makes the removals durable.
	}
	sequencertest.StopNodes(cluster.Replicas...)
	requestCount := archive.CountRequests()
	defer archive.StartOutage(true)()
	sequencertest.StartNodes(cluster.Replicas...)
	cluster.WaitForLeader()
	shard.Issue(1)
	cluster.WaitUntil("the leader reads the archive", func() bool { return archive.CountRequests() > requestCount })
}

func TestReplicaThatStartsOnAFullDiskOpensItsLogForArchiving(t *testing.T) {
	var isFull atomic.Bool
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.Raft.FS = errorfs.Wrap(config.Raft.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if config.Raft.ID == 1 && isFull.Load() && op.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
	}})
	shard.Issue(1)
	replica := cluster.Replicas[0]
	sequencertest.StopNodes(replica)
	isFull.Store(true)
	sequencertest.StartNodes(replica)
	cluster.WaitUntil("the halted replica opens its log store", func() bool {
		return replica.GetSequencer().Store() != nil && strings.Contains(replica.Status().Reason, "no space left")
	})
	isFull.Store(false)
	cluster.WaitUntil("the replica is ready", func() bool { return replica.Status().Ready })
}

func TestReplicaThatNeedsTheArchiveForItsReplayStartsAfterTheOutage(t *testing.T) {
	archive := &storetest.Archive{}
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.GetArchive = func(uint16) tilestore.Archive { return archive }
	}})
	shard.Issue(300)
	replica := cluster.Replicas[0]
	cluster.WaitUntil("the replica has the entries", func() bool { return replica.Status().Size == 300 })
	tiles := replica.GetSequencer().Store().GetLog(1).Tiles
	testutil.RequireNoError(t, errors.Join(tiles.Sync(), tiles.Offload(t.Context(), 0), tiles.Recover()))
	sequencertest.StopNodes(replica)
	endOutage := archive.StartOutage(false)
	sequencertest.StartNodes(replica)
	cluster.WaitUntil("the replica halts", func() bool { return strings.Contains(replica.Status().Reason, storetest.ErrUnavailable.Error()) })
	endOutage()
	cluster.WaitUntil("the replica is ready", func() bool { return replica.Status().Ready })
}

func TestKeyScanRevokesLocalEntriesWhileTheArchiveFails(t *testing.T) {
	archive := &storetest.Archive{}
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.GetArchive = func(uint16) tilestore.Archive { return archive }
	}})
	orders := shard.Issue(300) // They share a key.
	for _, replica := range cluster.Replicas {
		cluster.WaitUntil("the replica has the entries", func() bool { return replica.Status().Size == 300 })
		tiles := replica.GetSequencer().Store().GetLog(1).Tiles
		testutil.RequireNoError(t, errors.Join(tiles.Sync(), tiles.Offload(t.Context(), 0)))
	}
	endOutage := archive.StartOutage(false)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[299].Serial, Reason: sequencerapi.ReasonKeyCompromise, BlockKey: true})
	waitForRevocationList(t, cluster, "has the local entries", func(list *verify.RevocationList) bool { return list.Serials.Len() == 300-tilestore.TileWidth })
	endOutage()
	waitForRevocationList(t, cluster, "has all entries", func(list *verify.RevocationList) bool { return list.Serials.Len() == 300 })
}
