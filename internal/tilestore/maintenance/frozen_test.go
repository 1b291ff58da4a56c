package maintenance

import (
	"net/http"
	"testing"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/testutil"
)

const frozenSize = 350

// freezeMirror restarts the mirror as frozen, without the named files of its store.
func (c *prunedCA) freezeMirror(deletedNames ...string) {
	c.mirror.Configure = func(config *mirror.Config) {
		config.Logs[0].IsFrozen = true
		for _, name := range deletedNames {
			testutil.RequireNoError(c.t, config.FS.Remove(config.FS.PathJoin(mirror.GetStoreDirectory(config.FS, config.Directory, c.log.Origin), name)))
		}
	}
	c.mirror.Restart(c.mirror.Disk)
}

func TestFrozenMirrorNeitherCopiesNorSkips(t *testing.T) {
	for _, peerIndex := range []uint64{0, caMinimumIndex} {
		c := startPrunedCA(t, frozenSize)
		c.addPeers(c.cluster.Log, peerIndex, peerIndex, peerIndex, peerIndex)
		c.log.JoinIndex = peerIndex
		c.freezeMirror()
		if code := c.mirror.Post(mirrorapi.PathAddCheckpoint, c.cluster.Log.BuildAddCheckpoint(0, prunedLogSize).Marshal()).Code; code != http.StatusServiceUnavailable {
			t.Fatalf("add-checkpoint has status %d, expected 503", code)
		}
		if err := c.runPasses(12); err != nil || c.log.Store.Size() != frozenSize {
			t.Errorf("the store has size %d, expected %d; error %v", c.log.Store.Size(), frozenSize, err)
		}
		c.mirror.AuditEntries(frozenSize)
	}
}

func TestFrozenMirrorRepairsItsTail(t *testing.T) {
	c := startPrunedCA(t, frozenSize)
	c.addPeers(c.cluster.Log, 0)
	c.freezeMirror("tail")
	if c.mirror.GetStatus().IsServing {
		t.Fatal("the mirror serves its checkpoint without the tail")
	}
	if err, status := c.runPasses(12), c.mirror.GetStatus(); err != nil || !status.IsServing || status.NextEntry != frozenSize {
		t.Errorf("status is %+v, expected to serve %d entries; error %v", status, frozenSize, err)
	}
	c.mirror.AuditEntries(frozenSize)
}
