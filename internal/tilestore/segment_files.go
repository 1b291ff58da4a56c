package tilestore

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentsDirectoryName = "segments"
	// maxCorruptSegments bounds the list of segments that wait for repair. Reads report the rest again.
	maxCorruptSegments = 1024
)

// segmentFiles is the directory of sealed segments, with a bounded cache of open files.
type segmentFiles struct {
	directory directory
	// slots is direct-mapped by segment number, so consecutive segments never evict each other.
	slots       []fileSlot
	isClosed    atomic.Bool
	prunedCount atomic.Uint64 // files of lower numbers may have been removed

	corruptMutex sync.Mutex
	corrupt      map[uint64]struct{}
}

// fileSlot holds one open file. Readers share the lock for the duration of a read.
type fileSlot struct {
	mutex  sync.RWMutex
	number uint64
	file   vfs.File // nil if the slot is empty
}

func newSegmentFiles(storeDirectory directory, openFileLimit int) *segmentFiles {
	return &segmentFiles{
		directory: storeDirectory.getChild(segmentsDirectoryName),
		slots:     make([]fileSlot, max(1, openFileLimit)),
		corrupt:   make(map[uint64]struct{}),
	}
}

func formatSegmentName(number uint64) string { return fmt.Sprintf("%012d.seg", number) }

func (f *segmentFiles) getSlot(number uint64) *fileSlot { return &f.slots[number%uint64(len(f.slots))] }

// readAt fills buffer from the file of a segment.
func (f *segmentFiles) readAt(number uint64, buffer []byte, offset int64) error {
	slot := f.getSlot(number)
	slot.mutex.RLock()
	if slot.file != nil && slot.number == number {
		defer slot.mutex.RUnlock()
	} else {
		slot.mutex.RUnlock()
		slot.mutex.Lock()
		defer slot.mutex.Unlock()
		if err := f.openInSlot(slot, number); err != nil {
			return err
		}
	}
	count, err := slot.file.ReadAt(buffer, offset)
	if count == len(buffer) {
		return nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		return f.reportCorrupt(number, fmt.Sprintf("the file ends before offset %d", offset+int64(len(buffer))))
	}
	return fmt.Errorf("read segment %d: %w", number, err)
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
	slot.number, slot.file = number, file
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

// write creates or replaces the file of a complete segment. It is durable after syncDirectory.
func (f *segmentFiles) write(segment *memorySegment) error {
	file, err := f.directory.replaceFile(formatSegmentName(segment.number), func(w io.Writer) error {
		return encodeSegment(w, segment)
	})
	if err != nil {
		return err
	}
	err = errors.Join(file.Close(), f.evict(segment.number))
	f.corruptMutex.Lock()
	defer f.corruptMutex.Unlock()
	delete(f.corrupt, segment.number)
	return err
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
	defer f.corruptMutex.Unlock()
	if len(f.corrupt) < maxCorruptSegments {
		f.corrupt[number] = struct{}{}
	}
	return &CorruptSegmentError{Number: number, Reason: reason}
}

func (f *segmentFiles) listCorrupt() []uint64 {
	f.corruptMutex.Lock()
	defer f.corruptMutex.Unlock()
	return slices.Sorted(maps.Keys(f.corrupt))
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
