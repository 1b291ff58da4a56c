package logstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

func TestImportOfAnExportHasExactlyTheTarget(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	target := extendLog(t, sourceLog, "entry", maxReplyEntries/2+1001)
	extendLog(t, sourceLog, "entry", 300) // The source is ahead of the target.
	target.ExpiredSize, target.CertifiedSize = 2*recordsPerFile+10, target.Size-4
	testutil.RequireNoError(t, sourceLog.Batches.DeleteBefore(target.ExpiredSize))
	testutil.RequireNoError(t, source.Sync())
	testutil.RequireNoError(t, sourceLog.Tiles.Prune(t.Context(), 1024))

	destination, log := openStore(t, vfs.NewMem())
	testutil.RequireNoError(t, source.Export([]Target{target}, destination.Import))
	if log.Tiles.MinimumIndex() != 1024 || log.Tiles.Size() != target.Size || log.Batches.End() != target.CertifiedSize {
		t.Fatalf("imported the entries [%d, %d) and records to %d, expected %+v", log.Tiles.MinimumIndex(), log.Tiles.Size(), log.Batches.End(), target)
	}
	testutil.RequireNoError(t, log.VerifyRoot(target.Size, target.Root))
	checkBatches(t, log, target.ExpiredSize, target.ExpiredSize+2000)
}
