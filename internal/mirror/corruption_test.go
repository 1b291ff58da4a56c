package mirror_test

import (
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/mtc"
)

func TestRestartedMirrorWithACorruptSegmentCosignsNothing(t *testing.T) {
	cluster := startCluster(t, 800, 1)
	cluster.Certify(700)
	m := cluster.Mirrors[0]
	fs := m.Process().FS
	testutil.RequireNoError(t, fs.Remove(mirror.GetStoreDirectory(fs, "/", cluster.Log.Origin)+"/segments/0000000000000.seg"))
	if m.Server.GetStore(cluster.Log.Origin).CheckSegment(0) == nil {
		t.Fatal("segment 0 passes its check, expected an error")
	}
	m.Restart(m.Disk)
	cluster.Seal(800)
	cluster.Run(time.Minute)
	if status := m.GetStatus(); status.CosignedSize != 700 || !strings.Contains(status.Reason, "damaged segments") {
		t.Errorf("status is %+v, expected the cosigned size 700 and a corrupt segment", status)
	}
}

func TestDiscardedStoreKeepsNoDuplicateSegment(t *testing.T) {
	cluster := startCluster(t, 800, 1)
	cluster.Certify(700)
	m := cluster.Mirrors[0]
	directory := mirror.GetStoreDirectory(m.Process().FS, "/", cluster.Log.Origin)
	m.Configure = func(config *mirror.Config) {
		config.FS = &storetest.BadBlockFS{FS: config.FS, Path: directory + "/manifest"}
	}
	m.Restart(m.Disk)
	cluster.Certify(800)
	m.Audit(800)
	if names := testutil.Must(m.Process().FS.List(directory + ".discarded/segments")); len(names) > 0 {
		t.Errorf("the discarded store has the segments %q, expected none", names)
	}
}

func TestMirrorCosignsNothingAfterALostBundleUntilItsRepair(t *testing.T) {
	cluster := startCluster(t, 400, 1)
	m := cluster.Mirrors[0]
	m.Configure = func(config *mirror.Config) { config.Logs[0].StoreOptions.ResidentBytes = 1 }
	m.Restart(m.Disk)
	cluster.Certify(300)
	fs, store := m.Process().FS, m.Server.GetStore(cluster.Log.Origin)
	bundle := testutil.Must(store.ReadBundle(0))
	testutil.RequireNoError(t, fs.Remove(mirror.GetStoreDirectory(fs, "/", cluster.Log.Origin)+"/tail"))
	cluster.Seal(400)
	cluster.Run(time.Minute)
	if status := m.GetStatus(); status.CosignedSize != 300 || !strings.Contains(status.Reason, "damaged bundles") {
		t.Fatalf("status is %+v, expected the cosigned size 300 and a corrupt bundle", status)
	}
	testutil.RequireNoError(t, store.Repairer.RepairBundle(0, bundle))
	m.WaitForResult(400)
	requireCosignedDurable(t, cluster, m)
}

func TestMirrorCosignsNothingWithoutItsSegmentsUntilTheirRepair(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		cluster := startCluster(t, 800, 1)
		cluster.Certify(600)
		m := cluster.Mirrors[0]
		fs, store := m.Process().FS, m.Server.GetStore(cluster.Log.Origin)
		bundles := [][]byte{testutil.Must(store.ReadBundle(0)), testutil.Must(store.ReadBundle(1))}
		testutil.RequireNoError(t, fs.RemoveAll(mirror.GetStoreDirectory(fs, "/", cluster.Log.Origin)+"/segments"))
		if isRestarted {
			testutil.RequireNoError(t, durablefile.SyncDirectory(fs, mirror.GetStoreDirectory(fs, "/", cluster.Log.Origin)))
			m.Restart(m.Disk)
		}
		cluster.Seal(700)
		cluster.Run(time.Minute)
		if status := m.GetStatus(); status.CosignedSize != 600 || !strings.Contains(status.Reason, "damaged segments") {
			t.Errorf("isRestarted %v: status is %+v, expected the cosigned size 600 and corrupt segments", isRestarted, status)
		}
		store = m.Server.GetStore(cluster.Log.Origin)
		for _, number := range store.Repairer.CorruptSegments() {
			testutil.RequireNoError(t, store.Repairer.RepairSegment(number, func(tileIndex uint64) ([]byte, error) { return bundles[tileIndex], nil }))
		}
		m.WaitForResult(700)
		requireCosignedDurable(t, cluster, m)
	}
}

func TestMirrorRecoversFromTheDeletionOfItsSegmentDirectory(t *testing.T) {
	cluster := startCluster(t, 800, 1)
	cluster.Certify(300)
	m := cluster.Mirrors[0]
	fs := m.Process().FS
	testutil.RequireNoError(t, fs.RemoveAll(mirror.GetStoreDirectory(fs, "/", cluster.Log.Origin)+"/segments"))
	cluster.Certify(800)
	requireCosignedDurable(t, cluster, m)
}

func TestRunningMirrorReplacesAStateFileWithAnUnwritableBlock(t *testing.T) {
	cluster := startCluster(t, 20, 1)
	m, disk := cluster.Mirrors[0], &storetest.BadBlockFS{}
	m.Configure = func(config *mirror.Config) { disk.FS, config.FS = config.FS, disk }
	m.Restart(m.Disk)
	cluster.Certify(10)
	disk.Path = "/" + mtc.OriginHash(cluster.Log.Origin) + "/state"
	cluster.Certify(20)
	requireCosignedDurable(t, cluster, m)
}

func TestMirrorReplacesDeletedFilesOfAnIdleLog(t *testing.T) {
	for _, suffix := range []string{"", "/state", "/tiles", "/tiles/tail", "/tiles/manifest", "/tiles/roots"} {
		t.Run("log"+suffix, func(t *testing.T) {
			cluster := startCluster(t, 600, 1)
			cluster.Certify(600)
			m := cluster.Mirrors[0]
			fs, path := m.Process().FS, "/"+mtc.OriginHash(cluster.Log.Origin)+suffix
			testutil.RequireNoError(t, fs.RemoveAll(path))
			testutil.RequireNoError(t, durablefile.SyncDirectory(fs, fs.PathDir(path)))
			cluster.Run(10 * time.Second)
			if durablefile.IsMissing(fs, path) {
				t.Fatalf("%s is still missing, and the status is %+v", path, m.GetStatus())
			}
			requireCosignedDurable(t, cluster, m)
			m.AuditEntries(600)
		})
	}
}
