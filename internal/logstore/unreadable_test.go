package logstore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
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
