package logstore

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

func TestCorruptTileStoreKeepsOnlySegmentsThatAreNotCopied(t *testing.T) {
	fs := vfs.NewMem()
	directory := GetTileDirectory(fs, "/logs", 1)
	for _, batchCount := range []int{512, 256} { // 2 segments, and then 1
		store, log := openStore(t, fs)
		extendLog(t, log, "entry", batchCount)
		testutil.RequireNoError(t, errors.Join(store.Sync(), vfs.Copy(fs, directory+"/roots", directory+"/manifest")))
	}
	if names := testutil.Must(fs.List(directory + ".damaged/segments")); len(names) != 1 || names[0] != "0000000000001.seg" {
		t.Errorf("the corrupt store has the segments %q, expected only segment 1", names)
	}
}

func TestRepeatedCorruptionKeepsOneCopyOfEachSegment(t *testing.T) {
	fs := vfs.NewMem()
	directory := GetTileDirectory(fs, "/logs", 1)
	for _, batchCount := range []int{768, 256, 512} {
		store, log := openStore(t, fs)
		extendLog(t, log, "entry", batchCount)
		testutil.RequireNoError(t, errors.Join(store.Sync(), vfs.Copy(fs, directory+"/roots", directory+"/manifest")))
	}
	for suffix, expectedCount := range map[string]int{"": 2, ".damaged": 0, ".damaged.1": 1} {
		if names, err := fs.List(directory + suffix + "/segments"); err != nil || len(names) != expectedCount {
			t.Errorf("tiles%s has the segments %q (error %v), expected %d", suffix, names, err, expectedCount)
		}
	}
}

func TestDiscardKeepsWhatOnlyTheOperatorDeletes(t *testing.T) {
	for retainsLonger, expectedNames := range map[bool][]string{false: {"tiles.superseded-1"}, true: {"tiles.damaged", "tiles.superseded-1"}} {
		fs := vfs.NewMem()
		directory := GetTileDirectory(fs, "/logs", 1)
		store, log := openStore(t, fs)
		extendLog(t, log, "entry", 256)
		testutil.RequireNoError(t, errors.Join(store.Sync(), fs.MkdirAll(directory+".superseded-1", 0o700)))
		options := store.options
		options.Tiles.PreservesSkipped = func() bool { return retainsLonger }
		testutil.RequireNoError(t, errors.Join(Discard(options), Discard(options)))
		if names := slices.Sorted(slices.Values(testutil.Must(fs.List("/logs/log-1")))); !slices.Equal(names, expectedNames) {
			t.Errorf("the log's directory has %q, expected %q", names, expectedNames)
		}
		if _, err := fs.Stat(directory + ".damaged/segments/0000000000000.seg"); retainsLonger && err != nil {
			t.Error(err)
		}
	}
}
