package logstore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

func TestUnreadableBlockInAnyFileIsRepaired(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	first := extendLog(t, sourceLog, "entry", recordsPerFile+200)
	target := extendLog(t, sourceLog, "entry", 300)
	head, events := &sequencerapi.Head{Version: 1}, &sequencerapi.EventList{Next: 1}
	for name, offset := range map[string]int64{
		"head": 0, "events": 0, "log-1/tiles/manifest": 0, "log-1/tiles/roots": 0, "log-1/tiles/tail": 4096,
		"log-1/batches/000000000000000.batches": 4096, "log-1/batches/000000000002048.batches": 4096,
	} {
		t.Run(name, func(t *testing.T) {
			// fill does what a reader does at its start.
			fill := func(fs vfs.FS, target Target) (*Store, *Log) {
				store, log := openStore(t, fs)
				_, err := store.ReadHead()
				testutil.RequireNoError(t, err)
				file, err := store.OpenEventFile(func(*sequencerapi.EventList) {})
				testutil.RequireNoError(t, err)
				testutil.RequireNoError(t, errors.Join(copyTarget(source, store, target), store.WriteHead(head), file.Append(events), file.Close()))
				return store, log
			}
			fs := vfs.NewMem()
			fill(fs, first)
			store, log := fill(&storetest.BadBlockFS{FS: fs, Path: "/logs/" + name, Offset: offset}, target)
			_, _ = log.Batches.Read(0)
			testutil.RequireNoError(t, runCopier(source, store, (*Copier).Repair))
			checkBatches(t, log, 0, target.Size)
		})
	}
}

func TestAppendsResumeAfterTheLastBlockBecomesUnreadable(t *testing.T) {
	source, sourceLog := openStore(t, vfs.NewMem())
	fs := &storetest.BadBlockFS{FS: vfs.NewMem(), Path: "/logs/log-1/batches/000000000000000.batches", Offset: 1 << 40}
	openStore(t, fs) // BadBlockFS affects only a file that exists when it is opened.
	store, log := openStore(t, fs)
	testutil.RequireNoError(t, copyTarget(source, store, extendLog(t, sourceLog, "entry", 3)))
	_, offset, _ := log.Batches.describeTail()
	fs.Offset = offset - offset%4096
	target := extendLog(t, sourceLog, "entry", 1)
	if copyTarget(source, store, target) == nil {
		t.Fatal("the append to an unreadable block succeeded")
	}
	testutil.RequireNoError(t, errors.Join(store.Recover(), copyTarget(source, store, target)))
	checkBatches(t, log, 0, target.Size)
}

func TestEventFileWithAnUnreadableEndIsLost(t *testing.T) {
	fs := &storetest.BadBlockFS{FS: vfs.NewMem(), Path: "/logs/events", Offset: 1 << 40}
	store, _ := openStore(t, fs)
	file := testutil.Must(store.OpenEventFile(nil))
	testutil.RequireNoError(t, file.Append(&sequencerapi.EventList{Next: 1}))
	wasLost := file.IsLost()
	fs.Offset = 0
	if err := file.Append(&sequencerapi.EventList{Next: 2}); err == nil || wasLost || !file.IsLost() {
		t.Errorf("IsLost is %v before and %v after an append with the error %v", wasLost, file.IsLost(), err)
	}
}
