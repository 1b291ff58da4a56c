package logstore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestSealRecordIsDeletedOnlyOnceItIsObsolete(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := NewSealStore(disk, "/logs/seals")
	for i, step := range []struct {
		logNumber           uint16
		size, certifiedSize uint64
		expectedSizes       []uint64
	}{
		{1, 4, 2, []uint64{4}},
		{1, 4, 2, []uint64{4, 4}}, // This and the next two are of a deposed leader.
		{1, 7, 2, []uint64{4, 4, 7}},
		{1, 2, 1, []uint64{4, 4, 7}},
		{1, 6, 4, []uint64{6, 7}},
		{2, 1, 0, []uint64{1}},
	} {
		tree := sequencerapi.SealedTree{LogNumber: step.logNumber, Size: step.size, Root: mtc.Hash{byte(i)}}
		testutil.RequireNoError(t, store.Add(&sequencerapi.SealRecord{Tree: tree, CertifiedSize: step.certifiedSize}))
		durable := testutil.Must(NewSealStore(disk.CrashClone(vfs.CrashCloneCfg{}), "/logs/seals").List())
		var sizes []uint64
		for _, listed := range testutil.Must(store.List()) {
			if sizes = append(sizes, listed.Size); !slices.Contains(durable, listed) {
				t.Errorf("step %d: the record of size %d is not durable", i, listed.Size)
			}
		}
		if !slices.Equal(sizes, step.expectedSizes) {
			t.Errorf("step %d: the records have the sizes %v, expected %v", i, sizes, step.expectedSizes)
		}
	}
}

func TestFailedSealRecordLeavesNoFile(t *testing.T) {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			return errorfs.ErrInjected
		}
		return nil
	}))
	err := NewSealStore(disk, "/seals").Add(&sequencerapi.SealRecord{Tree: sequencerapi.SealedTree{Size: 1}})
	if names := testutil.Must(disk.List("/seals")); err == nil || len(names) > 0 {
		t.Errorf("Add returned %v and left the files %v, expected an error and no file", err, names)
	}
}

func TestCheckFindsACorruptSealRecord(t *testing.T) {
	disk, tree := vfs.NewMem(), sequencerapi.SealedTree{LogNumber: 1, Size: 1}
	testutil.RequireNoError(t, NewSealStore(disk, "/logs/seals").Add(&sequencerapi.SealRecord{Tree: tree}))
	testutil.Must(CheckReaderFiles(disk, "/logs"))
	testutil.RequireNoError(t, testutil.Must(disk.Create("/logs/seals/"+formatSealName(tree), "")).Close())
	if _, err := CheckReaderFiles(disk, "/logs"); err == nil {
		t.Error("CheckReaderFiles accepts a truncated seal record")
	}
}

// On a disk that is slower than the call's timeout, only a repeated call can succeed.
func TestRepeatedSealRecordIsWrittenOnce(t *testing.T) {
	writeCount := 0
	store := NewSealStore(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename {
			writeCount++
		}
		return nil
	})), "/seals")
	for i, step := range []struct {
		size               uint64
		expectedWriteCount int
	}{{2, 1}, {2, 1}, {3, 2}, {2, 2}} {
		record := &sequencerapi.SealRecord{Tree: sequencerapi.SealedTree{Size: step.size}}
		if testutil.RequireNoError(t, store.Add(record)); writeCount != step.expectedWriteCount {
			t.Fatalf("step %d: %d writes, expected %d", i, writeCount, step.expectedWriteCount)
		}
	}
}

func TestNoSealRecordIsAcknowledgedFromADeletedDirectory(t *testing.T) {
	fs := vfs.NewMem()
	seals := NewSealStore(fs, "/seals")
	for _, size := range []uint64{1, 1, 2} {
		record := &sequencerapi.SealRecord{Tree: sequencerapi.SealedTree{LogNumber: 1, Size: size}}
		testutil.RequireNoError(t, seals.Add(record))
		_, err := seals.Read(record.Tree)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, fs.RemoveAll("/seals"))
	}
}

func TestObsoleteSealRecordsUseNoMemory(t *testing.T) {
	store := NewSealStore(vfs.NewMem(), "/logs/seals")
	for size := range uint64(100) {
		testutil.RequireNoError(t, store.Add(&sequencerapi.SealRecord{Tree: sequencerapi.SealedTree{Size: size + 1}, CertifiedSize: size + 1}))
	}
	if count := len(store.isWritten); count != 0 {
		t.Errorf("the store has %d keys of deleted records, expected none", count)
	}
}
