package tilestore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
)

const (
	segmentsDirectoryName = "segments"
	segmentSuffix         = ".seg"
	// maxCorruptSegments bounds the list of segments that wait for repair. Reads report the rest again.
	maxCorruptSegments = 1024
)

// segmentFiles is the directory of sealed segments, with a bounded cache of open files.
type segmentFiles struct {
	directory directory
	archive   Archive // nil if every segment is local
	// slots is direct-mapped by segment number, so consecutive segments never evict each other.
	slots       []fileSlot
	isClosed    atomic.Bool
	prunedCount atomic.Uint64 // files of lower numbers may have been removed
	firstLocal  atomic.Uint64 // lower numbers may be archived

	corruptMutex sync.Mutex
	corrupt      map[uint64]struct{}
	suspected    map[uint64]struct{}   // segments whose objects keep failing, and that are not in corrupt
	failedReads  map[uint64]failedRead // by segment; guarded by corruptMutex
	hasMarkers   bool                  // Options.RecordsCorruption
}

// fileSlot holds one open file. Readers share the lock for the duration of a read.
type fileSlot struct {
	mutex      sync.RWMutex
	number     uint64
	file       vfs.File // nil if the slot is empty
	descriptor uintptr  // of file; vfs.InvalidFd in a simulated file system
}

func newSegmentFiles(storeDirectory directory, openFileLimit int, archive Archive) *segmentFiles {
	return &segmentFiles{
		directory: storeDirectory.getChild(segmentsDirectoryName),
		archive:   archive,
		slots:     make([]fileSlot, max(1, openFileLimit)),
		corrupt:   make(map[uint64]struct{}),

		suspected:   make(map[uint64]struct{}),
		failedReads: make(map[uint64]failedRead),
	}
}

func formatSegmentName(number uint64) string { return fmt.Sprintf("%013d%s", number, segmentSuffix) }

func (f *segmentFiles) getSlot(number uint64) *fileSlot { return &f.slots[number%uint64(len(f.slots))] }

// list returns the numbers of the local segments in order.
func (f *segmentFiles) list() ([]uint64, error) { return f.listWithSuffix("") }

// listWithSuffix is list for the files whose name is that of a segment followed by suffix.
func (f *segmentFiles) listWithSuffix(suffix string) ([]uint64, error) {
	names, err := f.directory.fs.List(f.directory.path)
	var numbers []uint64
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix+suffix), 10, 64); err == nil && name == formatSegmentName(number)+suffix {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// readAt fills buffer from a segment's local file or, if it has none, from the archive.
func (f *segmentFiles) readAt(number uint64, buffer []byte, offset int64) error {
	err := f.readLocal(number, buffer, offset)
	if f.archive != nil && errors.Is(err, fs.ErrNotExist) {
		if err = f.describeArchiveError(number, f.archive.ReadAt(formatSegmentName(number), buffer, offset)); errors.Is(err, ErrArchiveUnavailable) {
			f.addFailedRead(number, failedRead{offset, len(buffer)})
		}
	}
	return err
}

func (f *segmentFiles) describeArchiveError(number uint64, err error) error {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrArchiveUnavailable, err)
	}
	return f.describeReadError(number, err)
}

func (f *segmentFiles) readLocal(number uint64, buffer []byte, offset int64) error {
	slot := f.getSlot(number)
	slot.mutex.RLock()
	if slot.file != nil && slot.number == number {
		defer slot.mutex.RUnlock()
	} else {
		slot.mutex.RUnlock()
		slot.mutex.Lock()
		defer slot.mutex.Unlock()
		if err := f.openInSlot(slot, number); durablefile.IsUnreadable(err) {
			return f.describeReadError(number, err)
		} else if err != nil {
			return err
		}
	}
	// With thousands of open files, the three objects behind slot.file miss the CPU's caches. ReadAt
	// handles every outcome but a complete read.
	if slot.descriptor != vfs.InvalidFd {
		if count, _ := syscall.Pread(int(slot.descriptor), buffer, offset); count == len(buffer) {
			return nil
		}
	}
	count, err := slot.file.ReadAt(buffer, offset)
	if count == len(buffer) {
		return nil
	}
	return f.describeReadError(number, cmp.Or(err, io.EOF))
}

func (f *segmentFiles) describeReadError(number uint64, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, io.EOF):
		return f.reportCorrupt(number, "the file is truncated")
	case durablefile.IsUnreadable(err):
		return f.reportCorrupt(number, err.Error())
	default:
		return fmt.Errorf("read segment %d: %w", number, err)
	}
}

func (f *segmentFiles) openInSlot(slot *fileSlot, number uint64) error {
	if f.isClosed.Load() {
		return ErrClosed
	}
	file, err := f.directory.fs.Open(f.directory.join(formatSegmentName(number)), vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	err = slot.clear()
	slot.number, slot.file, slot.descriptor = number, file, file.Fd()
	disableAccessTime(slot.descriptor)
	return err
}

// clear closes the slot's file. The caller holds its lock exclusively.
func (s *fileSlot) clear() error {
	if s.file == nil {
		return nil
	}
	file := s.file
	s.file = nil
	return file.Close()
}

// evict closes the file of a segment, so that the next read opens it again.
func (f *segmentFiles) evict(number uint64) error {
	slot := f.getSlot(number)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.number != number {
		return nil
	}
	return slot.clear()
}

// evictUnlessDeleted makes the next read use the file that now has the segment's name. A deleted file stays
// open until its repair, because it may be the last copy.
func (f *segmentFiles) evictUnlessDeleted(number uint64) (isDeleted bool) {
	if _, err := f.directory.fs.Stat(f.directory.join(formatSegmentName(number))); errors.Is(err, fs.ErrNotExist) {
		return true
	}
	_ = f.evict(number) // nothing was written
	return false
}

// write creates or replaces the file of a complete segment. It is durable after syncDirectory.
func (f *segmentFiles) write(segment *memorySegment) error {
	var hasLostBundle bool
	file, err := f.directory.replaceFile(formatSegmentName(segment.number), func(w io.Writer) (err error) {
		hasLostBundle, err = encodeSegment(w, segment)
		return err
	})
	if err != nil {
		return err
	}
	err = errors.Join(file.Close(), f.evict(segment.number))
	f.setCorrupt(segment.number, hasLostBundle)
	return err
}

// remove deletes the local file of a segment.
func (f *segmentFiles) remove(number uint64) error {
	return errors.Join(f.directory.fs.Remove(f.directory.join(formatSegmentName(number))), f.evict(number))
}

func (f *segmentFiles) syncDirectory() error { return f.directory.sync() }

// reportMissing returns the error for a segment that has no file.
func (f *segmentFiles) reportMissing(number uint64) error {
	if number < f.prunedCount.Load() {
		return fmt.Errorf("%w: segment %d", ErrPruned, number)
	}
	return f.reportCorrupt(number, "the file is missing")
}

// reportCorrupt lists a segment for repair and returns the error for the reader.
func (f *segmentFiles) reportCorrupt(number uint64, reason string) error {
	f.corruptMutex.Lock()
	isFull := len(f.corrupt) >= maxCorruptSegments
	f.corruptMutex.Unlock()
	if !isFull {
		f.setCorrupt(number, true)
	}
	return &CorruptSegmentError{Number: number, Reason: reason}
}

func (f *segmentFiles) setCorrupt(number uint64, isCorrupt bool) {
	f.corruptMutex.Lock()
	_, wasCorrupt := f.corrupt[number]
	delete(f.suspected, number)
	if delete(f.corrupt, number); isCorrupt {
		f.corrupt[number] = struct{}{}
	}
	f.corruptMutex.Unlock()
	switch {
	case !f.hasMarkers || isCorrupt == wasCorrupt:
	case isCorrupt:
		f.createMarker(number)
	default:
		f.removeMarker(number)
	}
}

func (f *segmentFiles) listCorrupt() []uint64 {
	f.corruptMutex.Lock()
	defer f.corruptMutex.Unlock()
	isPruned := func(number uint64, _ struct{}) bool { return number < f.prunedCount.Load() }
	maps.DeleteFunc(f.corrupt, isPruned)
	maps.DeleteFunc(f.suspected, isPruned)
	numbers := slices.AppendSeq(slices.Collect(maps.Keys(f.corrupt)), maps.Keys(f.suspected))
	slices.Sort(numbers)
	return numbers
}

func (f *segmentFiles) close() (err error) {
	f.isClosed.Store(true)
	for i := range f.slots {
		slot := &f.slots[i]
		slot.mutex.Lock()
		err = errors.Join(err, slot.clear())
		slot.mutex.Unlock()
	}
	return err
}
