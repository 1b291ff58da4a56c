package logstore

import (
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
)

// A sequencer replica keeps its head and events in the Raft state. A reader keeps them in files of
// the store's directory, from which an operator can restore the sequencer.
const headFileName = "head"

// headsPerFile bounds the file to about a megabyte. Appending costs half as much as replacing it.
const headsPerFile = 64

// headWriter appends to the head file.
type headWriter struct {
	mutex sync.Mutex
	file  vfs.File // nil before the first write, and after a failed one
	last  frame
}

func (w *headWriter) close() (err error) {
	if w.file != nil {
		err, w.file = w.file.Close(), nil
	}
	return err
}

func (s *Store) formatPath(name string) string {
	return s.options.Tiles.FS.PathJoin(s.options.Tiles.Directory, name)
}

// ReadHead returns the head of the last WriteHead, or an earlier or empty one if it is missing or damaged.
func (s *Store) ReadHead() (*sequencerapi.Head, error) {
	file, err := s.options.Tiles.FS.Open(s.formatPath(headFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return &sequencerapi.Head{}, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	head := &sequencerapi.Head{}
	frames, err := scanFrames(file, 0)
	for _, candidate := range slices.Backward(frames) {
		if head, err = readRecord[sequencerapi.Head](file, candidate); !errors.Is(err, tilestore.ErrCorrupt) {
			break
		}
	}
	if errors.Is(err, tilestore.ErrCorrupt) {
		s.options.Logger.Warn("ignoring a corrupt head file", "error", err)
		return &sequencerapi.Head{}, nil
	}
	return head, err
}

// WriteHead durably replaces the head. After a crash, ReadHead returns the old or the new one.
func (s *Store) WriteHead(head *sequencerapi.Head) (err error) {
	w := &s.heads
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.file == nil || w.last.end >= headsPerFile {
		err = s.replaceHeadFile(head)
	} else if w.last, err = writeFrame(w.file, w.last.nextOffset(), w.last.end, w.last.end+1, head); err == nil {
		err = w.file.SyncData()
	}
	if err != nil { // The kernel may have dropped the write, so the next one starts a new file.
		return errors.Join(err, w.close())
	}
	return nil
}

func (s *Store) replaceHeadFile(head *sequencerapi.Head) (err error) {
	w, fs, path := &s.heads, s.options.Tiles.FS, s.formatPath(headFileName)
	if err := w.close(); err != nil {
		return err
	}
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file = file
	if _, err = file.WriteAt([]byte(fileMagic), 0); err == nil {
		w.last, err = writeFrame(file, int64(len(fileMagic)), 0, 1, head)
	}
	if err := errors.Join(err, file.Sync()); err != nil {
		return err
	}
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	return durablefile.SyncDirectory(fs, s.options.Tiles.Directory)
}
