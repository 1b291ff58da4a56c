package sequencer_test

import (
	"errors"
	"testing"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

func TestStatusCountsABlockedKeyOnceItIsAcknowledged(t *testing.T) {
	archive := &storetest.Archive{}
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.GetArchive = func(uint16) tilestore.Archive { return archive }
	}})
	shard.Issue(300)
	for _, replica := range cluster.Replicas {
		cluster.WaitUntil("the replica has the entries", func() bool { return replica.Status().Size == 300 })
		tiles := replica.GetSequencer().Store().GetLog(1).Tiles
		testutil.RequireNoError(t, errors.Join(tiles.Sync(), tiles.Offload(t.Context(), 0)))
	}
	defer archive.StartOutage(false)() // No search can finish.
	for expectedCount := 1; expectedCount <= 10; expectedCount++ {
		shard.PublicKeyInfo = cluster.NewPublicKeyInfo()
		revoke(t, cluster, sequencerapi.RevokeRequest{Serial: shard.Issue(1)[0].Serial, Reason: sequencerapi.ReasonKeyCompromise, BlockKey: true})
		var count int
		for _, replica := range cluster.Replicas {
			count = max(count, replica.Status().UnscannedKeyCount)
		}
		if count != expectedCount {
			t.Fatalf("the status counts %d unscanned keys, expected %d", count, expectedCount)
		}
	}
}
