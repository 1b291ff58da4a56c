package mirror_test

import (
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
)

// lockOntoAbandonedBranch returns a mirror that has cosigned 300 entries, and stores 768.
func lockOntoAbandonedBranch(t *testing.T) *client {
	c := newClient(t, 900)
	c.cosign(0, 300)
	abandoned := c.fork(300)
	abandoned.addCheckpoint(300, 900)
	abandoned.postUpload(abandoned.buildUpload(300, 900, nil)[:5])
	if nextEntry := c.mirror.GetStatus().NextEntry; nextEntry != 768 {
		t.Fatalf("the next entry is %d, expected 768", nextEntry)
	}
	return c
}

// A CA that prunes cannot upload these entries again.
func TestDiscardPendingKeepsTheCosignedEntries(t *testing.T) {
	c := lockOntoAbandonedBranch(t)
	if status := testutil.Must(c.mirror.Server.DiscardPending(c.log.Origin)); status.NextEntry != 300 || status.Reason != "" {
		t.Fatalf("status is %+v, expected 300 entries and no reason", status)
	}
	c.mirror.Audit(300)
	c.cosign(300, 900)
	c.mirror.Audit(900)
}

func TestDiscardPendingDeletesACorruptSegmentOfBothBranches(t *testing.T) {
	c := lockOntoAbandonedBranch(t)
	testutil.RequireNoError(t, c.mirror.Server.GetStore(c.log.Origin).Sync())
	fs := c.mirror.Process().FS
	file := testutil.Must(fs.OpenReadWrite(mirror.GetStoreDirectory(fs, "/", c.log.Origin)+"/segments/0000000000000.seg", vfs.WriteCategoryUnspecified))
	testutil.Must(file.WriteAt(make([]byte, testutil.Must(file.Stat()).Size()), 0))
	testutil.RequireNoError(t, file.Close())
	testutil.Must(c.mirror.Server.DiscardPending(c.log.Origin))
	c.cluster.Seal(900)
	c.mirror.WaitForResult(900)
	c.mirror.Audit(900)
}

// Only the store of an earlier release, or one beside an old state file, can have such entries.
func TestConflictBeyondTheCosignedSizeKeepsTheCosignedEntries(t *testing.T) {
	c := newClient(t, 900)
	c.cosign(0, 600)
	forked := c.log.Fork(600).Entries[600:800]
	testutil.RequireNoError(t, c.mirror.Server.GetStore(c.log.Origin).Append(600, forked, tilestore.HashEntries(forked)))
	c.addCheckpoint(600, 900)
	requireMirrorInfo(t, c.addEntries(512, 900), http.StatusConflict, 900, 600)
	c.mirror.Audit(600)
	c.requireCosignature(c.addEntries(600, 900), 900)
	c.mirror.Audit(900)
}
