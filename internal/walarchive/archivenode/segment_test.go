package archivenode

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/walarchive"
)

func formatLogName(index int) string { return fmt.Sprintf("%s%04x", logPrefix, ^uint16(index)) }

// appendObjects creates the objects from firstIndex to before endIndex, and returns their common content.
func appendObjects(t testing.TB, store *DiskStore, firstIndex, endIndex, size int) (content []byte) {
	_, incarnation := listLog(t, store)
	content = bytes.Repeat([]byte{0xa5}, size)
	for index := firstIndex; index < endIndex; index++ {
		testutil.RequireNoError(t, store.Create(t.Context(), incarnation, formatLogName(index), content))
	}
	return content
}

// describeObjects starts a store, and returns one letter for each index: intact, corrupt or missing.
func describeObjects(t *testing.T, root string, objectCount int, content []byte) (states string) {
	store := NewDiskStore(makeOptions(vfs.Default, root))
	defer store.Close()
	for index := range objectCount {
		switch data, err := store.Get(t.Context(), formatLogName(index)); {
		case errors.Is(err, walarchive.ErrNotFound):
			states += "m"
		case err != nil:
			t.Fatal(err)
		case bytes.Equal(data, content):
			states += "i"
		default:
			states += "c"
		}
	}
	return states
}

func TestStartDistinguishesATornRecordFromACorruptOne(t *testing.T) {
	const recordBytes, last = 2 * blockBytes, 4 * blockBytes
	flip := func(offset int) func([]byte) []byte {
		return func(file []byte) []byte {
			file[offset] ^= 1
			return file
		}
	}
	erase := func(offset int) func([]byte) []byte {
		return func(file []byte) []byte {
			clear(file[offset : offset+sectorBytes])
			return file
		}
	}
	for name, test := range map[string]struct {
		change   func([]byte) []byte
		expected string
	}{
		"no change":                  {slices.Clone[[]byte], "iii"},
		"end within the last header": {func(file []byte) []byte { return file[:last+10] }, "iim"},
		"end within the last object": {func(file []byte) []byte { return file[:len(file)-1] }, "iim"},
		"unwritten last header":      {erase(last), "iim"},
		"unwritten last sector":      {erase(last + blockBytes), "iim"},
		"corrupt last object":        {flip(last + blockBytes), "iic"},
		"corrupt last header":        {flip(last + nameOffset), "icm"},
		"corrupt earlier header":     {flip(recordBytes), "imi"},
		"erased earlier sector":      {erase(recordBytes + blockBytes), "ici"},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			store := NewDiskStore(makeOptions(vfs.Default, root))
			content := appendObjects(t, store, 0, 3, 6000)
			store.Close()
			path := filepath.Join(root, logPrefix, formatSegmentName(1))
			testutil.RequireNoError(t, os.WriteFile(path, test.change(testutil.Must(os.ReadFile(path))), 0o600))
			for range 2 {
				if states := describeObjects(t, root, 3, content); states != test.expected {
					t.Errorf("the objects are %q, expected %q", states, test.expected)
				}
			}
		})
	}
}

func TestOlderCopyOfTheOpenSegmentStartsANewIncarnation(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		root := t.TempDir()
		store := NewDiskStore(makeOptions(vfs.Default, root))
		t.Cleanup(store.Close)
		path := filepath.Join(root, logPrefix, formatSegmentName(1))
		appendObjects(t, store, 0, 1, 100)
		older := testutil.Must(os.ReadFile(path))
		appendObjects(t, store, 1, 2, 100)
		_, incarnation := listLog(t, store)
		if isReplaced {
			testutil.RequireNoError(t, os.Remove(path))
		}
		testutil.RequireNoError(t, os.WriteFile(path, older, 0o600))
		if err := store.Create(t.Context(), incarnation, formatLogName(2), nil); !errors.Is(err, walarchive.ErrIncarnationChanged) {
			t.Errorf("error = %v with a replaced file: %v, expected ErrIncarnationChanged", err, isReplaced)
		}
	}
}

func TestSegmentsAreIndexedAndFreed(t *testing.T) {
	root := t.TempDir()
	store := NewDiskStore(makeOptions(vfs.Default, root))
	t.Cleanup(store.Close)
	requireFiles := func(expected ...string) {
		t.Helper()
		if fileNames := slices.Sorted(slices.Values(testutil.Must(vfs.Default.List(filepath.Join(root, logPrefix))))); !slices.Equal(fileNames, expected) {
			t.Fatalf("the files are %q, expected %q", fileNames, expected)
		}
	}
	content := appendObjects(t, store, 0, 4, maxSegmentBytes/2)
	first, second := formatSegmentName(1), formatSegmentName(2)
	requireFiles(first, first+indexSuffix, second, second+indexSuffix)
	testutil.RequireNoError(t, os.Truncate(filepath.Join(root, logPrefix, first+indexSuffix), headerBytes))
	testutil.RequireNoError(t, os.Truncate(filepath.Join(root, logPrefix, second), maxSegmentBytes))
	if states := describeObjects(t, root, 4, content); states != "iiic" {
		t.Errorf("with a truncated index and a truncated segment, the objects are %q, expected \"iiic\"", states)
	}
	for index := range 3 {
		testutil.RequireNoError(t, store.Delete(t.Context(), formatLogName(index)))
	}
	requireFiles(second, second+indexSuffix)
}

func FuzzSegment(f *testing.F) {
	source := &segment{number: 1}
	header := source.encodeHeader(recordHeader{fileName: "1", size: 1})
	f.Add(append(slices.Clone(header), 0), slices.Concat(header, source.encodeHeader(recordHeader{})))
	f.Fuzz(func(t *testing.T, contents, index []byte) {
		disk := vfs.NewMem()
		testutil.RequireNoError(t, disk.MkdirAll("/objects/"+logPrefix, 0o700))
		for suffix, data := range map[string][]byte{"": contents, indexSuffix: index} {
			file := testutil.Must(disk.Create("/objects/"+logPrefix+formatSegmentName(1)+suffix, vfs.WriteCategoryUnspecified))
			testutil.Must(file.WriteAt(data, 0))
			testutil.RequireNoError(t, file.Close())
		}
		testutil.RequireNoError(t, VisitObjects(t.Context(), disk, "/objects", func(name string, data []byte, err error) {
			if err != nil || !bytes.Contains(contents, data) {
				t.Errorf("%s is %x, %v, expected a part of the segment", name, data, err)
			}
		}))
	})
}

func TestSegmentIsListedOnceItsReadErrorsEnd(t *testing.T) {
	root, isFailing := t.TempDir(), true
	first := NewDiskStore(makeOptions(vfs.Default, root))
	appendObjects(t, first, 0, 3, 100)
	first.Close()
	store := NewDiskStore(makeOptions(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing && operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	})), root))
	defer store.Close()
	_, failingIncarnation := listLog(t, store)
	testutil.Must(store.CheckDirectory())
	if _, incarnation := listLog(t, store); incarnation != failingIncarnation {
		t.Error("the store has started an incarnation, although the blocks are still unreadable")
	}
	isFailing = false
	testutil.Must(store.CheckDirectory())
	if names, incarnation := listLog(t, store); len(names) != 3 || incarnation == failingIncarnation {
		t.Errorf("the store lists %q in incarnation %d, expected 3 names in another than %d", names, incarnation, failingIncarnation)
	}
}
