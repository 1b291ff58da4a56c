package wal

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/durablefile"
)

// Writer appends to the log's files, off the loop. Only RemoveSegments may run concurrently
// with its other methods.
type Writer struct {
	// DiscardedCorruption is set if the log was opened without records that no crash explains.
	DiscardedCorruption error

	fs           vfs.FS
	directory    string
	segmentBytes int64

	// obsoleteNumbers contains the segments that replay found before a gap.
	obsoleteNumbers []uint64

	HardState HardState
	last      Position
	active    *Segment
	file      vfs.File // of active
	size      int64    // of active, without buffer
	buffer    []byte
	changes   []Change // since the last call of TakeChanges

	mutex     sync.Mutex
	readFiles map[uint64]vfs.File // by segment number
}

// NewWriter returns a writer for an existing directory. replay must be its first call.
func NewWriter(fs vfs.FS, directory string, segmentBytes int64) *Writer {
	return &Writer{fs: fs, directory: directory, segmentBytes: segmentBytes, readFiles: make(map[uint64]vfs.File)}
}

// GetActivePath returns the file that is being written.
func (w *Writer) GetActivePath() string { return w.GetSegmentPath(w.active.Number) }

// GetSegmentPath returns the file of a segment.
func (w *Writer) GetSegmentPath(number uint64) string {
	return w.fs.PathJoin(w.directory, fmt.Sprintf("%016d.log", number))
}

func (w *Writer) addRecord(record logRecord) entryLocation {
	start := len(w.buffer)
	w.buffer = appendRecord(w.buffer, record)
	return entryLocation{segment: w.active, offset: w.size + int64(start), size: len(w.buffer) - start}
}

// AddHardState buffers a record until sync.
func (w *Writer) AddHardState(state HardState) {
	w.HardState = state
	w.addRecord(state.encodeRecord())
}

// AddEntry buffers a record until sync. The entry replaces those with the same or a higher index.
func (w *Writer) AddEntry(entry *raftpb.Entry) {
	w.last = GetPosition(entry)
	location := w.addRecord(logRecord{recordEntry, [3]uint64{w.last.Term, w.last.Index}, entry.GetData()})
	location.term, location.cached = w.last.Term, entry
	w.changes = append(w.changes, Change{w.last.Index, location, entry.GetData()})
}

// Sync makes the added records durable; only then may they be acknowledged. After a crash or an
// error, replay keeps the records before the first corrupt one.
func (w *Writer) Sync() error {
	if len(w.buffer) == 0 {
		return nil
	}
	if _, err := w.file.Write(w.buffer); err != nil {
		return err
	}
	w.size += int64(len(w.buffer))
	w.buffer = w.buffer[:0]
	return w.file.SyncData()
}

// TakeChanges returns the records since its last call, for Log.ApplyChanges.
func (w *Writer) TakeChanges() (changes []Change) {
	changes, w.changes = w.changes, nil
	return changes
}

// IsSegmentFull reports whether StartNextSegment is due.
func (w *Writer) IsSegmentFull() bool { return w.size >= w.segmentBytes }

// StartNextSegment continues the log in a new file.
func (w *Writer) StartNextSegment() error { return w.startSegment(w.last, false) }

// Reset durably replaces all entries by an empty log after base.
func (w *Writer) Reset(base Position) error { return w.startSegment(base, true) }

// startSegment continues the log in a new file. It completes the previous file first, so only the
// last file can be corrupted by a crash; replay deletes that file if its header is incomplete.
func (w *Writer) startSegment(previous Position, reset bool) error {
	if err := errors.Join(w.Sync(), w.closeActive()); err != nil {
		return err
	}
	next := &Segment{Number: w.active.Number + 1, Previous: previous, reset: reset}
	file, err := w.fs.Create(w.GetSegmentPath(next.Number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.active, w.file, w.size, w.last = next, file, 0, previous
	header := logRecord{kind: recordSegment, numbers: [3]uint64{previous.Term, previous.Index}}
	if reset {
		header.numbers[2] = 1
	}
	w.changes = append(w.changes, Change{location: w.addRecord(header)})
	w.AddHardState(w.HardState)
	if err := w.Sync(); err != nil {
		return err
	}
	if err := durablefile.SyncDirectory(w.fs, w.directory); err != nil {
		return err
	}
	return w.openForReading(next)
}

func (w *Writer) openForReading(s *Segment) (err error) {
	if s.file, err = w.fs.Open(w.GetSegmentPath(s.Number)); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.readFiles[s.Number] = s.file
	return nil
}

// RemoveSegments deletes files whose entries are in the flushed state. If a crash brings some of
// them back, RemoveObsoleteSegments deletes those that do not adjoin the rest.
func (w *Writer) RemoveSegments(segments []*Segment) error {
	for _, s := range segments {
		w.mutex.Lock()
		delete(w.readFiles, s.Number)
		w.mutex.Unlock()
		if err := errors.Join(s.file.Close(), w.fs.RemoveAll(w.GetSegmentPath(s.Number))); err != nil {
			return err
		}
	}
	return nil
}

// RemoveObsoleteSegments deletes the files that replay found before a gap.
func (w *Writer) RemoveObsoleteSegments() (err error) {
	for _, number := range w.obsoleteNumbers {
		err = errors.Join(err, w.fs.Remove(w.GetSegmentPath(number)))
	}
	return err
}

func (w *Writer) closeActive() (err error) {
	if w.file != nil {
		err, w.file = w.file.Close(), nil
	}
	return err
}

// Close closes all files.
func (w *Writer) Close() error {
	err := w.closeActive()
	for _, file := range w.readFiles {
		err = errors.Join(err, file.Close())
	}
	return err
}
