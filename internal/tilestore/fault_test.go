package tilestore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/testutil"
)

// getSyncSizes returns sizes that cover each kind of write: partial and full tile records, and
// one and several completed segments, with and without a tail.
func getSyncSizes() []uint64 { return []uint64{3, 200, 600, 1024, 1030, 1100, 3200, 3300} }

func TestCrashAtEveryOperationKeepsSynchronizedEntries(t *testing.T) {
	log, fs, random := newReferenceLog(3400), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var syncedSize uint64
	checkCrash := func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			clone := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			store := openStore(t, getTestOptions(clone))
			if store.Size() < syncedSize {
				t.Fatalf("size is %d after a crash, %d were synchronized", store.Size(), syncedSize)
			}
			testutil.RequireNoError(t, errors.Join(log.compare(store), log.appendTo(store, 3400), store.Sync()))
			store = openStore(t, getTestOptions(clone.CrashClone(vfs.CrashCloneCfg{})))
			if err := log.compare(store); err != nil || store.Size() != 3400 {
				t.Fatalf("size is %d after a second crash, error %v", store.Size(), err)
			}
		}
		return nil
	}
	store, err := Open(getTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(checkCrash))))
	testutil.RequireNoError(t, err)
	for _, size := range getSyncSizes() {
		testutil.RequireNoError(t, errors.Join(log.appendTo(store, size), store.Sync()))
		syncedSize = size
	}
	testutil.RequireNoError(t, checkCrash(errorfs.Op{}))
}

// Every operation fails in turn, and so does the first attempt to recover.
func TestFailedWriteIsStickyUntilRecover(t *testing.T) {
	log := newReferenceLog(3400)
	for failingOperation, hasFailed := 0, true; hasFailed; failingOperation++ {
		fs, countdown := vfs.NewCrashableMem(), -1
		store := openStore(t, getTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if countdown--; countdown == -1 {
				return errorfs.ErrInjected
			}
			return nil
		}))))
		countdown, hasFailed = failingOperation, false
		for _, size := range getSyncSizes() {
			testutil.RequireNoError(t, log.appendTo(store, size))
			if store.Sync() != nil {
				hasFailed, countdown = true, failingOperation%3
				for _, err := range []error{store.Sync(), log.appendTo(store, size+1), store.Recover(), store.Sync()} {
					if !errors.Is(err, errorfs.ErrInjected) {
						t.Fatalf("operation %d failed, and a later write returned %v", failingOperation, err)
					}
				}
				testutil.RequireNoError(t, errors.Join(log.compare(store), store.Recover()))
			}
			recovered := openStore(t, getTestOptions(fs.CrashClone(vfs.CrashCloneCfg{})))
			if recovered.Size() != size {
				t.Fatalf("operation %d failed: size is %d after a crash, expected %d", failingOperation, recovered.Size(), size)
			}
		}
		countdown = -1
		testutil.RequireNoError(t, log.compare(store))
	}
}

func TestSyncAfterOpenCoversEntriesOfKilledProcess(t *testing.T) {
	log, fs, dropSync := newReferenceLog(300), vfs.NewCrashableMem(), false
	killed := openStore(t, getTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if dropSync && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))))
	testutil.RequireNoError(t, errors.Join(killed.Sync(), log.appendTo(killed, 300)))
	if dropSync = true; killed.Sync() == nil {
		t.Fatal("Sync succeeded without fsync")
	}
	testutil.RequireNoError(t, openStore(t, getTestOptions(fs)).Sync())
	if size := openStore(t, getTestOptions(fs.CrashClone(vfs.CrashCloneCfg{}))).Size(); size != 300 {
		t.Errorf("size is %d after power loss, expected 300", size)
	}
}

func TestCorruptSegmentIsDetectedAndRepaired(t *testing.T) {
	log, fs := newReferenceLog(3*testSegmentSize), vfs.NewMem()
	createStore(t, getTestOptions(fs), log)
	path := getSegmentPath(1)
	original := readTestFile(t, fs, path)
	corruptions := []func(){
		func() { testutil.RequireNoError(t, fs.Remove(fs.PathJoin(testDirectory, path))) },
		func() { writeTestFile(t, fs, path, original[:len(original)-1]) },
		func() { writeTestFile(t, fs, path, readTestFile(t, fs, getSegmentPath(2))) },
	}
	for offset := 0; offset < len(original); offset += 1 + min(offset, 211) {
		corruptions = append(corruptions, func() { flipBit(t, fs, path, offset) })
	}
	for i, corruption := range corruptions {
		corruption()
		store := openStore(t, getTestOptions(fs))
		if err := log.compare(store); !errors.Is(err, ErrCorrupt) || !slices.Equal(store.Repairer.CorruptSegments(), []uint64{1}) {
			t.Fatalf("corruption %d: error is %v, corrupt segments are %v", i, err, store.Repairer.CorruptSegments())
		}
		testutil.RequireNoError(t, store.Repairer.RepairSegment(1, log.readBundle))
		if err := log.compare(store); err != nil || len(store.Repairer.CorruptSegments()) != 0 {
			t.Fatalf("corruption %d: after repair the error is %v, corrupt segments are %v", i, err, store.Repairer.CorruptSegments())
		}
	}
}

func TestSegmentOfAnotherLogYieldsNoTile(t *testing.T) {
	fs, otherFS, otherLog := vfs.NewMem(), vfs.NewMem(), newReferenceLog(2*testSegmentSize)
	createStore(t, getTestOptions(fs), otherLog)
	shifted := otherLog.entries[1:]
	other := openStore(t, getTestOptions(otherFS))
	testutil.RequireNoError(t, errors.Join(other.Append(0, shifted, HashEntries(shifted)), other.Sync()))
	writeTestFile(t, fs, getSegmentPath(0), readTestFile(t, otherFS, getSegmentPath(0)))
	for tileLevel := range 2 {
		if _, err := openStore(t, getTestOptions(fs)).ReadTileHashes(tileLevel, 0, 1); !errors.Is(err, ErrCorrupt) {
			t.Errorf("tile level %d: error is %v, expected ErrCorrupt", tileLevel, err)
		}
	}
}

func TestRepairRejectsOtherEntries(t *testing.T) {
	log := newReferenceLog(2 * testSegmentSize)
	store := createStore(t, getTestOptions(vfs.NewMem()), log)
	err := store.Repairer.RepairSegment(0, func(tileIndex uint64) ([]byte, error) { return log.readBundle(tileIndex + 1) })
	if !errors.Is(err, ErrConflict) {
		t.Errorf("error is %v, expected ErrConflict", err)
	}
	testutil.RequireNoError(t, log.compare(store))
}

func TestCorruptTailOrRootsLeavesValidPrefix(t *testing.T) {
	const size = 2*testSegmentSize + 300
	log, fs := newReferenceLog(size), vfs.NewMem()
	createStore(t, getTestOptions(fs), log)
	for name, minimumSize := range map[string]uint64{tailName: 2 * testSegmentSize, rootsName: size} {
		for offset := 0; offset < len(readTestFile(t, fs, name)); offset += 1 + offset/16 {
			flipBit(t, fs, name, offset)
			store := openStore(t, getTestOptions(fs))
			if err := log.compare(store); err != nil || store.Size() < minimumSize {
				t.Fatalf("%s, offset %d: size is %d, error %v", name, offset, store.Size(), err)
			}
			testutil.RequireNoError(t, errors.Join(log.appendTo(store, size), store.Sync()))
		}
	}
}

func TestOpenRejectsCorruptOrNewerManifest(t *testing.T) {
	fs := vfs.NewMem()
	openStore(t, getTestOptions(fs))
	newer := readTestFile(t, fs, manifestName)[:len(manifestMagic)+2]
	flipBit(t, fs, manifestName, len(manifestMagic)+1)
	if _, err := Open(getTestOptions(fs)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error is %v, expected ErrCorrupt", err)
	}
	newer[len(manifestMagic)]++
	writeTestFile(t, fs, manifestName, appendChecksum(newer, 0, 0))
	if _, err := Open(getTestOptions(fs)); err == nil || !strings.Contains(err.Error(), "format version is 2") {
		t.Errorf("error is %v, expected one that names the version", err)
	}
}

func TestCheckFindsAnOpenSegmentFileThatIsDeletedOrReplaced(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		log, fs := newReferenceLog(2*testSegmentSize), vfs.NewMem()
		store := createStore(t, getTestOptions(fs), log)
		testutil.RequireNoError(t, errors.Join(log.compare(store), fs.Remove(fs.PathJoin(testDirectory, getSegmentPath(1)))))
		if isReplaced {
			writeTestFile(t, fs, getSegmentPath(1), nil)
		}
		for _, err := range []error{store.CheckSegment(1), store.Repairer.ProbeSegment(t.Context(), 1)} {
			if !errors.Is(err, ErrCorrupt) || !slices.Equal(store.Repairer.CorruptSegments(), []uint64{1}) {
				t.Fatalf("isReplaced %v: error is %v, corrupt segments are %v", isReplaced, err, store.Repairer.CorruptSegments())
			}
		}
		source := store.ReadBundle // The deleted file stays readable, because it may be the last copy.
		if isReplaced {
			source = log.readBundle
		}
		testutil.RequireNoError(t, store.Repairer.RepairSegment(1, source))
		testutil.RequireNoError(t, errors.Join(store.CheckSegment(1), log.compare(openStore(t, getTestOptions(fs)))))
	}
}

func TestKnownCorruptionOutlastsARestartUntilItsRepair(t *testing.T) {
	log, fs := newReferenceLog(3*testSegmentSize), vfs.NewMem()
	options := getTestOptions(fs)
	options.RecordsCorruption = true
	store := createStore(t, options, log)
	requireAfterRestart := func(expected ...uint64) {
		t.Helper()
		testutil.RequireNoError(t, store.Close())
		store = openStore(t, options)
		if marked := testutil.Must(store.segments.files.listWithSuffix(markerSuffix)); !slices.Equal(store.Repairer.CorruptSegments(), expected) || !slices.Equal(marked, expected) {
			t.Fatalf("corrupt segments are %v and marked ones %v, expected %v", store.Repairer.CorruptSegments(), marked, expected)
		}
	}
	for number := range uint64(3) {
		flipBit(t, fs, getSegmentPath(number), 1000)
	}
	testutil.Must(store.Check(t.Context(), func(uint64) {}))
	requireAfterRestart(0, 1, 2)
	testutil.RequireNoError(t, store.Repairer.RepairSegment(2, log.readBundle))
	requireAfterRestart(0, 1)
	testutil.RequireNoError(t, store.Prune(t.Context(), testSegmentSize))
	requireAfterRestart(1)
	flipBit(t, fs, getSegmentPath(1), 1000) // The operator restores the file.
	requireAfterRestart()
}

func TestOnlyDurablyCopiedSegmentsLeaveAReplacedStore(t *testing.T) {
	log, fs := newReferenceLog(3*testSegmentSize), vfs.NewCrashableMem()
	replaced := createStore(t, getTestOptions(fs), log)
	options := getTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.HasPrefix(op.Path, testDirectory) {
			_, err := fs.CrashClone(vfs.CrashCloneCfg{}).Stat("new" + strings.TrimPrefix(op.Path, testDirectory))
			testutil.RequireNoError(t, err)
		}
		return nil
	})))
	options.Directory, options.ReplacedDirectory = "new", testDirectory
	entries := slices.Clone(log.entries[:2*testSegmentSize+1])
	entries[testSegmentSize] = []byte("another entry")
	store := openStore(t, options)
	testutil.RequireNoError(t, errors.Join(store.Append(0, entries, HashEntries(entries)), store.Sync()))
	if numbers := testutil.Must(replaced.segments.files.list()); !slices.Equal(numbers, []uint64{1, 2}) {
		t.Errorf("the replaced store has the segments %v, expected 1, which differs, and 2, which is not copied", numbers)
	}
}

func TestDeletedRootsFileLosesNoArchivedSegment(t *testing.T) {
	for _, isArchivedFirst := range []bool{false, true} {
		log, fs := newReferenceLog(2*testSegmentSize+10), vfs.NewCrashableMem()
		options := getTestOptions(fs)
		options.Archive = &memoryArchive{objects: map[string][]byte{}}
		store := createStore(t, options, log)
		before, after := store.Sync, func() error { return store.Offload(t.Context(), 0) }
		if isArchivedFirst {
			before, after = after, before
		}
		testutil.RequireNoError(t, errors.Join(before(), fs.Remove(store.writer.directory.join(rootsName)), store.writer.directory.sync(), after()))
		testutil.RequireNoError(t, store.segments.files.syncDirectory())
		options.FS = fs.CrashClone(vfs.CrashCloneCfg{})
		if size := openStore(t, options).Size(); size != store.Size() {
			t.Errorf("isArchivedFirst %v: size is %d after a crash, expected %d", isArchivedFirst, size, store.Size())
		}
	}
}

func TestDeletedManifestIsWrittenAgainUnlessTheSegmentsAreGone(t *testing.T) {
	fs := vfs.NewMem()
	store := createStore(t, getTestOptions(fs), newReferenceLog(2*testSegmentSize))
	testutil.RequireNoError(t, errors.Join(store.Prune(t.Context(), testSegmentSize), fs.Remove(store.writer.directory.join(manifestName)), store.Sync()))
	if index := openStore(t, getTestOptions(fs)).MinimumIndex(); index != testSegmentSize {
		t.Errorf("minimum index is %d after a restart, expected %d", index, testSegmentSize)
	}
	for _, name := range testutil.Must(fs.List(testDirectory)) {
		testutil.RequireNoError(t, fs.RemoveAll(store.writer.directory.join(name)))
	}
	if err, size := store.Sync(), openStore(t, getTestOptions(fs)).Size(); err == nil || size != 0 {
		t.Errorf("Sync returns %v and the size is %d after a restart, expected an error and 0", err, size)
	}
}
