package mirror_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/mtc"
)

// filledFS reports a disk of 100 bytes.
type filledFS struct {
	vfs.FS
	availableBytes *uint64
}

func (f filledFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: *f.availableBytes, TotalBytes: 100}, nil
}

func TestLargestCADoesNotFillTheDiskForOthers(t *testing.T) {
	cluster, availableBytes := mirrortest.NewCluster(t, mirrortest.NewLog(t, 600, mtc.SchemeEd25519Padded), 1), uint64(10)
	m, other := cluster.Mirrors[0], mirrortest.NewLogOf(t, "32473.9", mtc.SchemeEd25519Padded)
	m.Configure = func(config *mirror.Config) {
		added := config.Logs[0]
		added.Origin, added.Verifier, added.FloorFromCheckpoint, added.SourcePath = other.Origin, other.Signer.Verifier(), true, "/9"
		config.FS, config.Logs = filledFS{config.FS, &availableBytes}, append(config.Logs, added)
	}
	m.Restart(m.Disk)
	cluster.Certify(300)
	availableBytes = 9
	cluster.Run(2 * time.Second)
	cluster.Seal(600)
	cluster.Run(5 * time.Second)
	if logs := m.Server.Status().Logs; m.GetResultSize() != 300 || !strings.Contains(logs[0].Reason, "equal share") || logs[1].Reason != "" {
		t.Fatalf("size %d is cosigned, and the logs are %+v; expected that only the first has stopped", m.GetResultSize(), logs)
	}
	if m.Get(mirrorapi.PathCheckpoint).Header().Get(mirrorapi.HeaderCosigning) != mirrorapi.CosigningStopped {
		t.Error("the mirror does not report that it has stopped cosigning")
	}
	store := m.Server.GetMaintainedStore(cluster.Log.Origin)
	if err := store.AppendEntries(300, cluster.Log.Entries[300:512]); err == nil || store.GetCopyLimit() != 0 {
		t.Errorf("the copy limit is %d, and a copy has the error %v; expected 0 and a rejection", store.GetCopyLimit(), err)
	}
	availableBytes = 10
	m.WaitForResult(600)
}
