package mirror_test

import (
	"testing"

	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

func TestRestartedMirrorSignsWithoutItsArchiveBesideAStalePeer(t *testing.T) {
	cluster, archive := startCluster(t, 1200, 2), &storetest.Archive{}
	restarted, stale := cluster.Mirrors[0], cluster.Mirrors[1]
	restarted.Configure = func(config *mirror.Config) { config.Logs[0].StoreOptions.Archive = archive }
	restarted.Restart(restarted.Disk)
	cluster.Certify(100)
	stale.Uploader.Stop()
	cluster.Seal(1100)
	restarted.WaitForResult(1100)
	testutil.RequireNoError(t, restarted.Server.GetStore(cluster.Log.Origin).Offload(t.Context(), 0))
	defer archive.StartOutage(false)()
	restarted.Restart(restarted.Disk)
	cluster.Seal(1200)
	restarted.WaitForResult(1200)
	stale.Audit(100)
}
