package raftgroup

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/durablefile"
)

// logWriter appends to the log's files, off the loop. Only removeSegments may run concurrently
// with its other methods.
type logWriter struct {
	// discardedDamage is set if the log was opened without records that no crash explains.
	discardedDamage error

	fs           vfs.FS
	directory    string
	segmentBytes int64

	// obsoleteNumbers holds the segments that replay found before a gap.
	obsoleteNumbers []uint64

	hardState hardState
	last      position
	active    *segment
	file      vfs.File // of active
	size      int64    // of active, without buffer
	buffer    []byte
	changes   []logChange // since the last call of takeChanges

	mutex     sync.Mutex
	readFiles map[uint64]vfs.File // by segment number
}

func (w *logWriter) getSegmentPath(number uint64) string {
	return w.fs.PathJoin(w.directory, fmt.Sprintf("%016d.log", number))
}

func (w *logWriter) addRecord(record logRecord) entryLocation {
	start := len(w.buffer)
	w.buffer = appendRecord(w.buffer, record)
	return entryLocation{segment: w.active, offset: w.size + int64(start), size: len(w.buffer) - start}
}

func (w *logWriter) addHardState(state hardState) {
	w.hardState = state
	w.addRecord(state.encodeRecord())
}

func (w *logWriter) addEntry(entry *raftpb.Entry) {
	w.last = getPosition(entry)
	location := w.addRecord(logRecord{recordEntry, [3]uint64{w.last.Term, w.last.Index}, entry.GetData()})
	location.term, location.cached = w.last.Term, entry
	w.changes = append(w.changes, logChange{w.last.Index, location, entry.GetData()})
}

// sync makes the added records durable; only then may they be acknowledged. After a crash or an
// error, replay keeps the records before the first damaged one.
func (w *logWriter) sync() error {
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

func (w *logWriter) takeChanges() (changes []logChange) {
	changes, w.changes = w.changes, nil
	return changes
}

// startSegment continues the log in a new file. It completes the previous file first, so only the
// last file can be damaged by a crash; replay deletes that file if its header is incomplete.
func (w *logWriter) startSegment(previous position, reset bool) error {
	if err := errors.Join(w.sync(), w.closeActive()); err != nil {
		return err
	}
	next := &segment{number: w.active.number + 1, previous: previous, reset: reset}
	file, err := w.fs.Create(w.getSegmentPath(next.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.active, w.file, w.size, w.last = next, file, 0, previous
	header := logRecord{kind: recordSegment, numbers: [3]uint64{previous.Term, previous.Index}}
	if reset {
		header.numbers[2] = 1
	}
	w.changes = append(w.changes, logChange{location: w.addRecord(header)})
	w.addHardState(w.hardState)
	if err := w.sync(); err != nil {
		return err
	}
	if err := durablefile.SyncDirectory(w.fs, w.directory); err != nil {
		return err
	}
	return w.openForReading(next)
}

func (w *logWriter) openForReading(s *segment) (err error) {
	if s.file, err = w.fs.Open(w.getSegmentPath(s.number)); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.readFiles[s.number] = s.file
	return nil
}

// removeSegments deletes files whose entries are in the flushed state. If a crash brings some of
// them back, disk.open deletes those that do not adjoin the rest.
func (w *logWriter) removeSegments(segments []*segment) error {
	for _, s := range segments {
		w.mutex.Lock()
		delete(w.readFiles, s.number)
		w.mutex.Unlock()
		if err := errors.Join(s.file.Close(), w.fs.RemoveAll(w.getSegmentPath(s.number))); err != nil {
			return err
		}
	}
	return nil
}

func (w *logWriter) closeActive() (err error) {
	if w.file != nil {
		err, w.file = w.file.Close(), nil
	}
	return err
}

func (w *logWriter) close() error {
	err := w.closeActive()
	for _, file := range w.readFiles {
		err = errors.Join(err, file.Close())
	}
	return err
}
