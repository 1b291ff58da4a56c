package logstore

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/testutil"
)

func TestLastIntactHeadSurvivesACrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, _ := openStore(t, fs)
	checkHead := func(expected uint64) {
		t.Helper()
		restarted, _ := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		if head := testutil.Must(restarted.ReadHead()); head.Version != expected {
			t.Fatalf("head has version %d, expected %d", head.Version, expected)
		}
	}
	const lastVersion = 2*headsPerFile + 2
	for version := uint64(1); version <= lastVersion; version++ {
		testutil.RequireNoError(t, store.WriteHead(&sequencerapi.Head{Version: version}))
		checkHead(version)
	}
	if frames := testutil.Must(scanFrames(testutil.Must(fs.Open("/logs/head")), 0)); len(frames) != 2 {
		t.Errorf("head file has %d frames, expected 2", len(frames))
	}
	testutil.Must(store.heads.file.WriteAt([]byte{0xff}, store.heads.last.offset+frameHeaderSize))
	testutil.RequireNoError(t, store.heads.file.Sync())
	checkHead(lastVersion - 1)
}

func TestTornHeadLeavesThePreviousOneAndAllowsTheNext(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, _ := openStore(t, fs)
	for version := uint64(1); version <= 2; version++ {
		testutil.RequireNoError(t, store.WriteHead(&sequencerapi.Head{Version: version}))
	}
	complete := testutil.Must(io.ReadAll(testutil.Must(fs.Open("/logs/head"))))
	for size := int(store.heads.last.offset); size < len(complete); size++ {
		for _, tail := range [][]byte{nil, bytes.Repeat([]byte{0xff}, len(complete)-size)} {
			torn := fs.CrashClone(vfs.CrashCloneCfg{})
			testutil.Must(testutil.Must(torn.Create("/logs/head", vfs.WriteCategoryUnspecified)).Write(slices.Concat(complete[:size], tail)))
			restarted, _ := openStore(t, torn)
			before := testutil.Must(restarted.ReadHead())
			testutil.RequireNoError(t, restarted.WriteHead(&sequencerapi.Head{Version: 3}))
			if after := testutil.Must(restarted.ReadHead()); before.Version != 1 || after.Version != 3 {
				t.Fatalf("torn after %d bytes: versions %d and then %d, expected 1 and 3", size, before.Version, after.Version)
			}
		}
	}
}
