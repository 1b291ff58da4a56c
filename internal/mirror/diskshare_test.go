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

// filledFS reports the given usage of its disk.
type filledFS struct {
	vfs.FS
	availableBytes *uint64
	totalBytes     uint64
}

func (f filledFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: *f.availableBytes, TotalBytes: f.totalBytes}, nil
}

// startMirrorOfTwoCAs returns a cluster of one mirror, whose second CA has no entries.
func startMirrorOfTwoCAs(t *testing.T, availableBytes *uint64, totalBytes uint64) *mirrortest.Cluster {
	cluster := mirrortest.NewCluster(t, mirrortest.NewLog(t, 600, mtc.SchemeEd25519Padded), 1)
	m, other := cluster.Mirrors[0], mirrortest.NewLogOf(t, "32473.9", mtc.SchemeEd25519Padded)
	m.Configure = func(config *mirror.Config) {
		added := config.Logs[0]
		added.Origin, added.Verifier, added.FloorFromCheckpoint, added.SourcePath = other.Origin, other.Signer.Verifier(), true, "/9"
		config.FS, config.Logs = filledFS{config.FS, availableBytes, totalBytes}, append(config.Logs, added)
	}
	m.Restart(m.Disk)
	return cluster
}

func TestSmallLogGrowsOnADiskThatOtherFilesHaveNearlyFilled(t *testing.T) {
	cluster := startMirrorOfTwoCAs(t, new(uint64(9<<30)), 100<<30)
	cluster.Certify(300)
	cluster.Run(2 * time.Second)
	cluster.Certify(600)
}

func TestLargestCADoesNotFillTheDiskForOthers(t *testing.T) {
	availableBytes := uint64(10)
	cluster := startMirrorOfTwoCAs(t, &availableBytes, 100)
	m := cluster.Mirrors[0]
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
