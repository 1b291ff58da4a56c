package mirror_test

import (
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

func TestRestartedMirrorWithADamagedSegmentCosignsNothing(t *testing.T) {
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
		t.Errorf("status is %+v, expected the cosigned size 700 and a damaged segment", status)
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
