package logstore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

func TestDamagedTileStoreKeepsOnlySegmentsThatAreNotCopied(t *testing.T) {
	fs := vfs.NewMem()
	directory := GetTileDirectory(fs, "/logs", 1)
	for _, batchCount := range []int{512, 256} { // 2 segments, and then 1
		store, log := openStore(t, fs)
		extendLog(t, log, "entry", batchCount)
		testutil.RequireNoError(t, errors.Join(store.Sync(), vfs.Copy(fs, directory+"/roots", directory+"/manifest")))
	}
	if names := testutil.Must(fs.List(directory + ".damaged/segments")); len(names) != 1 || names[0] != "0000000000001.seg" {
		t.Errorf("the damaged store has the segments %q, expected only segment 1", names)
	}
}
