package tilestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// memoryArchive is an Archive whose calls fail while err is set.
type memoryArchive struct {
	mutex   sync.Mutex
	objects map[string][]byte
	err     error
}

func (a *memoryArchive) Put(_ context.Context, name string, source *io.SectionReader) error {
	data, err := io.ReadAll(source)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.err == nil {
		a.objects[name] = data
	}
	return a.err
}

func (a *memoryArchive) ReadAt(name string, buffer []byte, offset int64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.err == nil && a.objects[name] == nil {
		return fs.ErrNotExist
	}
	_, err := bytes.NewReader(a.objects[name]).ReadAt(buffer, offset)
	if a.err != nil {
		return a.err
	}
	return err
}

func (a *memoryArchive) Probe(_ context.Context, name string) error {
	return a.ReadAt(name, make([]byte, 1), 0)
}

func (a *memoryArchive) RemoveBefore(_ context.Context, name string) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.objects, func(key string, _ []byte) bool { return key < name })
	return nil
}

func getArchiveOptions(fs vfs.FS) (Options, *memoryArchive) {
	options, archive := getTestOptions(fs), &memoryArchive{objects: map[string][]byte{}}
	options.Archive = archive
	return options, archive
}

func requireLocalSegments(t *testing.T, store *Store, expected ...uint64) {
	t.Helper()
	if numbers, err := store.segments.files.list(); err != nil || !slices.Equal(numbers, expected) {
		t.Fatalf("local segments are %v, expected %v, error %v", numbers, expected, err)
	}
}

func TestPruneKeepsWhatLaterEntriesNeed(t *testing.T) {
	const size = 5*testSegmentSize + 100
	log, options := newReferenceLog(size), getTestOptions(vfs.NewMem())
	store := createStore(t, options, log)
	testutil.RequireNoError(t, store.Prune(t.Context(), 3*testSegmentSize+500))
	testutil.RequireNoError(t, store.Prune(t.Context(), testSegmentSize))
	for _, store := range []*Store{store, openStore(t, options)} {
		requireLocalSegments(t, store, 3, 4)
		testutil.RequireNoError(t, errors.Join(log.compare(store), store.Append(0, log.entries, log.levels[0])))
		_, entriesErr := store.ReadEntries(3*testSegmentSize-1, size)
		_, proofErr := store.ProveInclusion(mtc.Subtree{End: size}, 3*testSegmentSize-1)
		if store.MinimumIndex() != 3*testSegmentSize || !errors.Is(entriesErr, ErrPruned) || !errors.Is(proofErr, ErrPruned) {
			t.Errorf("minimum index is %d, errors are %v and %v", store.MinimumIndex(), entriesErr, proofErr)
		}
		for oldSize := store.MinimumIndex(); oldSize <= size; oldSize += 128 {
			proof, err := store.ProveConsistency(mtc.Subtree{End: oldSize}, size)
			if expected, _ := mtc.ProveConsistency(log, mtc.Subtree{End: oldSize}, size); err != nil || !slices.Equal(proof, expected) {
				t.Errorf("consistency proof from size %d is wrong, error %v", oldSize, err)
			}
		}
	}
}

func TestSkipToRejectsAnotherLogOrASmallerSize(t *testing.T) {
	log := newReferenceLog(4 * testSegmentSize)
	store, roots := openStore(t, getTestOptions(vfs.NewMem())), log.levels[testSegmentHeight]
	testutil.RequireNoError(t, log.appendTo(store, testSegmentSize+1))
	if err := store.SkipTo(roots[1:]); !errors.Is(err, ErrConflict) {
		t.Errorf("error is %v, expected ErrConflict", err)
	}
	if store.SkipTo(roots[:1]) == nil || store.Size() != testSegmentSize+1 {
		t.Errorf("SkipTo a smaller size succeeded or changed the size to %d", store.Size())
	}
}

func TestSkipPreservesTheEntriesOfAStoreThatIsNeverPruned(t *testing.T) {
	const size = testSegmentSize + 300
	log, options := newReferenceLog(4*testSegmentSize), getTestOptions(vfs.NewMem())
	options.PreservesSkipped = func() bool { return true }
	store := openStore(t, options)
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, size), store.Sync(), store.SkipTo(log.levels[testSegmentHeight][:3])))
	options.Directory += fmt.Sprint(".superseded-", size)
	if clone := openStore(t, options); clone.Size() != size || log.compare(clone) != nil {
		t.Errorf("the clone has size %d, expected %d; error %v", clone.Size(), size, log.compare(clone))
	}
}

func TestArchivedSegmentsOfAPreservedStoreAreKept(t *testing.T) {
	const size = 2 * testSegmentSize
	log := newReferenceLog(4 * testSegmentSize)
	options, archive := getArchiveOptions(vfs.NewMem())
	options.PreservesSkipped = func() bool { return true }
	store := openStore(t, options)
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, size), store.Sync(), store.Offload(t.Context(), 0, size), store.SkipTo(log.levels[testSegmentHeight][:3])))
	options.Directory += fmt.Sprint(".superseded-", size)
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, 4*testSegmentSize), store.Sync()))
	if err, cloneErr := store.Prune(t.Context(), 4*testSegmentSize), log.compare(openStore(t, options)); err == nil || cloneErr != nil {
		t.Errorf("Prune has the error %v, and the clone %v", err, cloneErr)
	}
	testutil.RequireNoError(t, errors.Join(options.FS.RemoveAll(options.Directory), store.Prune(t.Context(), 0)))
	if archive.objects[formatSegmentName(0)] != nil {
		t.Error("the archive keeps a segment after the clone was deleted")
	}
}

func TestSkipOfAnEmptiedStoreDeletesNoObject(t *testing.T) {
	log := newReferenceLog(4 * testSegmentSize)
	options, archive := getArchiveOptions(vfs.NewMem())
	testutil.RequireNoError(t, createStore(t, options, log).Offload(t.Context(), 0))
	options.FS = vfs.NewMem()
	store := openStore(t, options)
	testutil.RequireNoError(t, errors.Join(store.SkipTo(log.levels[testSegmentHeight][:3]), store.Prune(t.Context(), 3*testSegmentSize), store.Close()))
	store = openStore(t, options)
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, 4*testSegmentSize), store.Sync(), store.Prune(t.Context(), 3*testSegmentSize)))
	if len(archive.objects) != 4 || store.SkippedIndex() != 3*testSegmentSize {
		t.Errorf("the archive has %d objects, expected 4; the skipped index is %d", len(archive.objects), store.SkippedIndex())
	}
	testutil.RequireNoError(t, store.Prune(t.Context(), 4*testSegmentSize))
	if len(archive.objects) != 1 || archive.objects[minimumObjectName] == nil {
		t.Errorf("the archive has %d objects after a later segment was pruned, expected only the record", len(archive.objects))
	}
}

func TestUnpublishedSegmentReplacesNoObjectOfAnotherBranch(t *testing.T) {
	options, archive := getArchiveOptions(vfs.NewMem())
	testutil.RequireNoError(t, createStore(t, options, newReferenceLog(testSegmentSize)).Offload(t.Context(), 0))
	name, forked := formatSegmentName(0), slices.Repeat([][]byte{mtc.NullEntry()}, testSegmentSize)
	original := archive.objects[name]
	options.FS = vfs.NewMem()
	store := openStore(t, options)
	testutil.RequireNoError(t, errors.Join(store.Append(0, forked, HashEntries(forked)), store.Sync()))
	for _, publishedSize := range []uint64{0, testSegmentSize} {
		testutil.RequireNoError(t, store.Offload(t.Context(), 0, publishedSize))
		if isKept := slices.Equal(archive.objects[name], original); isKept != (publishedSize == 0) {
			t.Errorf("with the published size %d, the object is kept: %v", publishedSize, isKept)
		}
	}
}

// unlistableArchive denies the reads of missing objects, as a bucket does without the permission to list.
type unlistableArchive struct{ *memoryArchive }

func (a unlistableArchive) ReadAt(name string, buffer []byte, offset int64) error {
	err := a.memoryArchive.ReadAt(name, buffer, offset)
	if errors.Is(err, fs.ErrNotExist) {
		return fs.ErrPermission
	}
	return err
}

func TestOffloadNeedsNoPermissionToList(t *testing.T) {
	options, archive := getArchiveOptions(vfs.NewMem())
	options.Archive = unlistableArchive{archive}
	store := createStore(t, options, newReferenceLog(2*testSegmentSize))
	testutil.RequireNoError(t, store.Offload(t.Context(), 0, testSegmentSize))
	requireLocalSegments(t, store)
}

func TestOutdatedArchivedMinimumPrunesNoStoredSegment(t *testing.T) {
	log := newReferenceLog(4 * testSegmentSize)
	options, archive := getArchiveOptions(vfs.NewMem())
	testutil.RequireNoError(t, createStore(t, options, log).Prune(t.Context(), 3*testSegmentSize))
	options.FS = vfs.NewMem()
	store := createStore(t, options, log)
	testutil.RequireNoError(t, store.Offload(t.Context(), 0))
	delete(archive.objects, formatSegmentName(0))
	if index, err := store.FindArchivedMinimum(); err != nil || index != 0 {
		t.Errorf("the index is %d, expected 0, so that the missing segment is repaired; error %v", index, err)
	}
}

// unreadableArchive fails the reads of the record of pruning while isFailing is set.
type unreadableArchive struct {
	*memoryArchive
	isFailing bool
}

func (a *unreadableArchive) ReadAt(name string, buffer []byte, offset int64) error {
	if a.isFailing && name == minimumObjectName {
		return errors.New("status 503")
	}
	return a.memoryArchive.ReadAt(name, buffer, offset)
}

func TestFailedReadKeepsNoOutdatedArchivedMinimum(t *testing.T) {
	log := newReferenceLog(4 * testSegmentSize)
	options, objects := getArchiveOptions(vfs.NewMem())
	testutil.RequireNoError(t, createStore(t, options, log).Prune(t.Context(), 3*testSegmentSize))
	archive := &unreadableArchive{memoryArchive: objects}
	options.FS, options.Archive = vfs.NewMem(), archive
	store := createStore(t, options, log)
	archive.isFailing = true
	testutil.RequireNoError(t, store.Offload(t.Context(), 0))
	archive.isFailing = false
	for number := range uint64(3) {
		delete(objects.objects, formatSegmentName(number))
	}
	if index := testutil.Must(store.FindArchivedMinimum()); index != 0 {
		t.Errorf("%d retained segments count as pruned", index/testSegmentSize)
	}
}

func TestFailedReadKeepsWhatTheStoreHasPruned(t *testing.T) {
	options, objects := getArchiveOptions(vfs.NewMem())
	archive := &unreadableArchive{memoryArchive: objects}
	options.Archive = archive
	store := createStore(t, options, newReferenceLog(4*testSegmentSize))
	testutil.RequireNoError(t, store.Prune(t.Context(), 2*testSegmentSize))
	archive.isFailing = true
	testutil.RequireNoError(t, store.Offload(t.Context(), 0))
	archive.isFailing = false
	if count := testutil.Must(store.archiver.readArchivedCount()); count != 2 {
		t.Errorf("the record has %d segments, expected 2", count)
	}
}

// denyingArchive denies the reads of the names that begin with deniedPrefix, and accepts every write.
type denyingArchive struct {
	*memoryArchive
	deniedPrefix string
}

func (a denyingArchive) ReadAt(name string, buffer []byte, offset int64) error {
	if strings.HasPrefix(name, a.deniedPrefix) {
		return fs.ErrPermission
	}
	return a.memoryArchive.ReadAt(name, buffer, offset)
}

func (a denyingArchive) Probe(_ context.Context, name string) error {
	return a.ReadAt(name, make([]byte, 1), 0)
}

func TestDeniedReadReplacesNoObjectOfAnotherBranch(t *testing.T) {
	name := formatSegmentName(0)
	for _, deniedPrefix := range []string{"", name} {
		options, archive := getArchiveOptions(vfs.NewMem())
		testutil.RequireNoError(t, createStore(t, options, newReferenceLog(testSegmentSize)).Offload(t.Context(), 0))
		original := slices.Clone(archive.objects[name])
		options.FS, options.Archive = vfs.NewMem(), denyingArchive{archive, deniedPrefix}
		store, forked := openStore(t, options), slices.Repeat([][]byte{[]byte("forked")}, testSegmentSize)
		testutil.RequireNoError(t, errors.Join(store.Append(0, forked, HashEntries(forked)), store.Sync()))
		err := store.Offload(t.Context(), 0, 0)
		if isKept := slices.Equal(archive.objects[name], original); !isKept || !errors.Is(err, fs.ErrPermission) {
			t.Errorf("with the denied prefix %q, the object is kept: %v, and the error is %v", deniedPrefix, isKept, err)
		}
	}
}

func TestOutageOfReadsKeepsTheArchivedMinimumForAnOldDisk(t *testing.T) {
	log := newReferenceLog(4 * testSegmentSize)
	options, archive := getArchiveOptions(vfs.NewMem())
	testutil.RequireNoError(t, createStore(t, options, log).Prune(t.Context(), 3*testSegmentSize))
	record := slices.Clone(archive.objects[minimumObjectName])
	options.FS, options.Archive = vfs.NewMem(), denyingArchive{archive, ""}
	err := createStore(t, options, log).Offload(t.Context(), 0)
	if isKept := slices.Equal(archive.objects[minimumObjectName], record); !isKept || !errors.Is(err, ErrArchiveUnavailable) {
		t.Errorf("the record is kept: %v, and the error is %v", isKept, err)
	}
}

func TestOldDiskKeepsAnArchivedMinimumThatItCannotRead(t *testing.T) {
	fs := vfs.NewCrashableMem()
	options, objects := getArchiveOptions(fs)
	archive := &unreadableArchive{memoryArchive: objects}
	options.Archive = archive
	store := createStore(t, options, newReferenceLog(5*testSegmentSize))
	testutil.RequireNoError(t, errors.Join(store.Offload(t.Context(), 0, 4*testSegmentSize+1), store.segments.files.syncDirectory()))
	options.FS = fs.CrashClone(vfs.CrashCloneCfg{})
	testutil.RequireNoError(t, store.Prune(t.Context(), 3*testSegmentSize))
	restored := openStore(t, options)
	requireLocalSegments(t, restored, 4)
	archive.isFailing = true
	testutil.RequireNoError(t, restored.Offload(t.Context(), 0))
	archive.isFailing = false
	requireLocalSegments(t, restored)
	if index := testutil.Must(restored.FindArchivedMinimum()); index != 3*testSegmentSize {
		t.Errorf("%d segments count as pruned, expected 3", index/testSegmentSize)
	}
}

func TestOffloadToAnEmptiedArchiveNeedsNoPermissionToList(t *testing.T) {
	options, archive := getArchiveOptions(vfs.NewMem())
	options.Archive = unlistableArchive{archive}
	store := createStore(t, options, newReferenceLog(2*testSegmentSize))
	testutil.RequireNoError(t, store.Offload(t.Context(), 0, testSegmentSize+1))
	clear(archive.objects)
	testutil.RequireNoError(t, store.Offload(t.Context(), 0, testSegmentSize))
	requireLocalSegments(t, store)
}

func TestMissingManifestOfAPrunedStoreIsCorruption(t *testing.T) {
	for minimumIndex, expected := range map[uint64]error{0: nil, testSegmentSize: ErrCorrupt} {
		options := getTestOptions(vfs.NewMem())
		store := createStore(t, options, newReferenceLog(3*testSegmentSize))
		testutil.RequireNoError(t, errors.Join(store.Prune(t.Context(), minimumIndex), options.FS.Remove(store.writer.directory.join(manifestName))))
		if _, err := Open(options); !errors.Is(err, expected) {
			t.Errorf("minimum index %d: error is %v, expected %v", minimumIndex, err, expected)
		}
	}
}

func TestOldDiskLearnsWhatItHasPrunedFromTheArchive(t *testing.T) {
	fs := vfs.NewCrashableMem()
	options, archive := getArchiveOptions(fs)
	store := createStore(t, options, newReferenceLog(5*testSegmentSize))
	testutil.RequireNoError(t, errors.Join(store.Offload(t.Context(), 0), store.Prune(t.Context(), testSegmentSize), store.segments.files.syncDirectory()))
	options.FS = fs.CrashClone(vfs.CrashCloneCfg{})
	restored := openStore(t, options)
	requireIndex := func(expectedCount uint64) {
		t.Helper()
		if index, err := restored.FindArchivedMinimum(); err != nil || index != expectedCount*testSegmentSize {
			t.Errorf("the index is %d, expected %d segments; error %v", index, expectedCount, err)
		}
	}
	delete(archive.objects, formatSegmentName(1)) // A lost object is corruption.
	requireIndex(1)
	testutil.RequireNoError(t, errors.Join(store.Prune(t.Context(), 3*testSegmentSize), restored.Prune(t.Context(), 0)))
	requireIndex(3)
}

func TestCrashDuringSkipOffloadAndPruneLosesNothing(t *testing.T) {
	const size = 6*testSegmentSize + 10
	log, fs, random := newReferenceLog(size), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	options, _ := getArchiveOptions(fs)
	var syncedSize uint64
	var mutex sync.Mutex
	recoveryOptions := options
	options.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		recoveryOptions.FS = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		store, err := Open(recoveryOptions)
		if err == nil && store.Size() < syncedSize {
			t.Errorf("size is %d after a crash, %d were synchronized", store.Size(), syncedSize)
		}
		if err == nil {
			err = log.compare(store)
		}
		return err
	}))
	store := openStore(t, options)
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, testSegmentSize+300), store.Sync(), store.SkipTo(log.levels[testSegmentHeight][:2])))
	syncedSize = 2 * testSegmentSize
	testutil.RequireNoError(t, errors.Join(log.appendTo(store, size), store.Sync()))
	syncedSize = size
	requireLocalSegments(t, store, 2, 3, 4, 5)
	testutil.RequireNoError(t, errors.Join(store.Offload(t.Context(), 0), store.segments.files.syncDirectory(), store.Prune(t.Context(), 4*testSegmentSize)))
	testutil.RequireNoError(t, errors.Join(store.writer.directory.sync(), log.compare(store)))
}

func TestOffloadKeepsNewestSegmentsLocal(t *testing.T) {
	log, fs := newReferenceLog(5*testSegmentSize+100), vfs.NewMem()
	options, archive := getArchiveOptions(fs)
	store := createStore(t, options, log)
	localBytes := int64(len(readTestFile(t, fs, getSegmentPath(4)))) * 5 / 2

	archive.err = errors.New("unavailable")
	if store.Offload(t.Context(), localBytes) == nil {
		t.Error("Offload succeeded without an archive")
	}
	requireLocalSegments(t, store, 0, 1, 2, 3, 4)

	archive.err = nil
	flipBit(t, fs, getSegmentPath(1), 2000)
	store = openStore(t, options)
	testutil.RequireNoError(t, store.Offload(t.Context(), localBytes))
	requireLocalSegments(t, store, 1, 3, 4)
	testutil.RequireNoError(t, errors.Join(store.Repairer.RepairSegment(store.Repairer.CorruptSegments()[0], log.readBundle), store.Offload(t.Context(), localBytes)))
	requireLocalSegments(t, store, 3, 4)
	if index := store.FirstLocalIndex(); index != 3*testSegmentSize {
		t.Errorf("first local index is %d, expected the start of segment 3", index)
	}

	archive.err = errors.New("unavailable")
	store = openStore(t, options)
	if _, err := store.ReadEntries(0, 1); !errors.Is(err, archive.err) || len(store.Repairer.CorruptSegments()) != 0 {
		t.Errorf("error is %v and corrupt segments are %v during an outage", err, store.Repairer.CorruptSegments())
	}
	archive.err = nil
	flipBit(t, fs, rootsName, rootRecordSize)
	store = openStore(t, options)
	testutil.RequireNoError(t, errors.Join(log.compare(store), store.Prune(t.Context(), 2*testSegmentSize)))
	delete(archive.objects, minimumObjectName)
	if store.Size() != 5*testSegmentSize+100 || len(archive.objects) != 1 {
		t.Errorf("size is %d and the archive has %d objects", store.Size(), len(archive.objects))
	}
}

func TestCheckFindsCorruptionAndWrongLeafHashes(t *testing.T) {
	const size = 4*testSegmentSize + 10
	log, fs := newReferenceLog(size), vfs.NewMem()
	var checkedCount uint64
	check := func(store *Store) (numbers []uint64, err error) {
		corrupt, err := store.Check(t.Context(), func(entryCount uint64) { checkedCount = entryCount })
		for _, segment := range corrupt {
			numbers = append(numbers, segment.Number)
		}
		return numbers, err
	}
	if corrupt, err := check(createStore(t, getTestOptions(vfs.NewMem()), log)); err != nil || corrupt != nil || checkedCount != size-10 {
		t.Fatalf("intact store: corrupt segments %v, %d entries checked, error %v", corrupt, checkedCount, err)
	}
	log.levels[0][5][0] ^= 1
	log.levels[0][size-1][0] ^= 1
	createStore(t, getTestOptions(fs), log)
	flipBit(t, fs, getSegmentPath(1), 500)
	flipBit(t, fs, getSegmentPath(3), len(readTestFile(t, fs, getSegmentPath(3)))-10)
	if corrupt, err := check(openStore(t, getTestOptions(fs))); !errors.Is(err, ErrCorrupt) || !slices.Equal(corrupt, []uint64{0, 1, 3}) {
		t.Errorf("corrupt segments are %v, error %v", corrupt, err)
	}
}

func TestCloneIsIndependentOfItsSource(t *testing.T) {
	log, fs := newReferenceLog(4*testSegmentSize), vfs.NewMem()
	source := openStore(t, getTestOptions(fs))
	testutil.RequireNoError(t, errors.Join(log.appendTo(source, 2*testSegmentSize+5), source.Sync(), Clone(fs, testDirectory, "copy")))
	if Clone(fs, testDirectory, "copy") == nil {
		t.Error("Clone replaced an existing store")
	}
	clone := openStore(t, Options{FS: fs, Directory: "copy"})
	if clone.Size() != source.Size() {
		t.Fatalf("the clone has size %d, expected %d", clone.Size(), source.Size())
	}
	testutil.RequireNoError(t, errors.Join(log.appendTo(clone, 4*testSegmentSize), clone.Sync(), log.compare(clone), clone.Prune(t.Context(), clone.Size())))
	testutil.RequireNoError(t, log.compare(openStore(t, getTestOptions(fs))))
}
