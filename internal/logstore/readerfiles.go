package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
)

// A sequencer replica keeps its head and events in the Raft state. A reader keeps them in these
// files of the store's directory, from which an operator can restore the sequencer.
const (
	headFileName  = "head"
	eventFileName = "events"
)

func (s *Store) formatPath(name string) string {
	return s.options.Tiles.FS.PathJoin(s.options.Tiles.Directory, name)
}

// ReadHead returns the head of the last WriteHead, or an empty one if it is missing or damaged.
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
	if len(frames) > 0 {
		head, err = readRecord[sequencerapi.Head](file, frames[0])
	}
	if errors.Is(err, tilestore.ErrCorrupt) {
		s.options.Logger.Warn("ignoring a corrupt head file", "error", err)
		return &sequencerapi.Head{}, nil
	}
	return head, err
}

// WriteHead durably replaces the head. After a crash, ReadHead returns the old or the new one.
func (s *Store) WriteHead(head *sequencerapi.Head) error {
	fs, path := s.options.Tiles.FS, s.formatPath(headFileName)
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt([]byte(fileMagic), 0); err == nil {
		_, err = writeFrame(file, int64(len(fileMagic)), 0, 1, head)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	return durablefile.SyncDirectory(fs, s.options.Tiles.Directory)
}

// EventFile is an append-only file of event lists with contiguous positions from 0. It has one
// writer and concurrent readers.
type EventFile struct {
	file vfs.File

	mutex  sync.Mutex
	frames []frame
}

// OpenEventFile opens the store's event file and passes each of its lists to visit. Damage shortens
// the file, and the reader fetches the rest again.
func (s *Store) OpenEventFile(visit func(*sequencerapi.EventList)) (*EventFile, error) {
	file, err := s.options.Tiles.FS.OpenReadWrite(s.formatPath(eventFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	frames, err := recoverFrames(file, 0)
	for i := 0; i < len(frames) && err == nil; i++ {
		var list *sequencerapi.EventList
		if list, err = readRecord[sequencerapi.EventList](file, frames[i]); err == nil {
			visit(list)
		}
	}
	if err = errors.Join(err, file.Sync(), durablefile.SyncDirectory(s.options.Tiles.FS, s.options.Tiles.Directory)); err != nil {
		return nil, errors.Join(fmt.Errorf("opening %s: %w", s.formatPath(eventFileName), err), file.Close())
	}
	return &EventFile{file: file, frames: frames}, nil
}

func (f *EventFile) listFrames() []frame {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.frames
}

// Append durably adds the list that follows the last one. After an error the call may be repeated:
// it writes the whole frame again.
func (f *EventFile) Append(list *sequencerapi.EventList) error {
	start, offset := uint64(0), int64(len(fileMagic))
	if frames := f.listFrames(); len(frames) > 0 {
		start, offset = frames[len(frames)-1].end, frames[len(frames)-1].nextOffset()
	}
	added, err := writeFrame(f.file, offset, start, uint64(list.Next), list)
	if err = errors.Join(err, f.file.Sync()); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.frames = append(f.frames, added)
	return nil
}

// Read returns the events from start, up to end or to the end of a stored list.
func (f *EventFile) Read(start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	frames := f.listFrames()
	position := sort.Search(len(frames), func(i int) bool { return frames[i].end > uint64(start) })
	if position == len(frames) {
		return nil, fmt.Errorf("event position %#x is beyond the stored events", start)
	}
	stored, err := readRecord[sequencerapi.EventList](f.file, frames[position])
	if err != nil {
		return nil, err
	}
	list := &sequencerapi.EventList{Next: min(stored.Next, end)}
	for _, event := range stored.Events {
		if start <= event.Position && event.Position < end {
			list.Events = append(list.Events, event)
		}
	}
	return list, nil
}

// Close releases the file.
func (f *EventFile) Close() error { return f.file.Close() }
