package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/tilestore"
)

const eventFileName = "events"

// EventFile is a reader's file of event lists with contiguous positions from 0. Append, Compact and
// Read may run concurrently with each other, and only Read with itself.
type EventFile struct {
	store        *Store
	isUnreadable atomic.Bool

	// Lock order: writeMutex, mutex. Changing current needs both, and reading it either.
	writeMutex        sync.Mutex
	isDirectorySynced bool // guarded by writeMutex
	mutex             sync.RWMutex
	current           listFile
}

// listFile is an open file and the frames in it.
type listFile struct {
	file   vfs.File
	frames []frame
}

// getEnd returns the position and the offset of the next list.
func (l listFile) getEnd() (position uint64, offset int64) {
	if len(l.frames) == 0 {
		return 0, int64(len(fileMagic))
	}
	return l.frames[len(l.frames)-1].end, l.frames[len(l.frames)-1].nextOffset()
}

// appendList writes the list that follows the last one, without synchronizing it.
func (l listFile) appendList(list *sequencerapi.EventList) (listFile, error) {
	start, offset := l.getEnd()
	added, err := writeFrame(l.file, offset, start, uint64(list.Next), list)
	return listFile{l.file, append(l.frames, added)}, err
}

// OpenEventFile opens the store's event file and passes each of its lists to visit. Corruption shortens
// the file, and the reader fetches the rest again.
func (s *Store) OpenEventFile(visit func(*sequencerapi.EventList)) (*EventFile, error) {
	file, err := openForAppend(s.options.Tiles.FS, s.formatPath(eventFileName))
	if err != nil {
		return nil, err
	}
	frames, err := recoverFrames(file, 0)
	if err == nil {
		err = visitLists(file, frames, visit)
	}
	opened := &EventFile{store: s, current: listFile{file, frames}}
	if err = errors.Join(err, opened.syncFile()); err != nil {
		return nil, errors.Join(fmt.Errorf("opening %s: %w", s.formatPath(eventFileName), err), file.Close())
	}
	return opened, nil
}

// DeleteEventFile makes the open EventFile lost.
func (s *Store) DeleteEventFile() error {
	return s.options.Tiles.FS.Remove(s.formatPath(eventFileName))
}

// ReadOnlyEventFile is an event file that nothing writes to. It keeps no descriptor between reads.
type ReadOnlyEventFile struct {
	store  *Store
	frames []frame
}

// ReadEvents visits the lists that OpenEventFile would, and changes nothing.
func (s *Store) ReadEvents(visit func(*sequencerapi.EventList)) (*ReadOnlyEventFile, error) {
	file, err := s.options.Tiles.FS.Open(s.formatPath(eventFileName))
	if errors.Is(err, os.ErrNotExist) {
		return &ReadOnlyEventFile{store: s}, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	frames, err := scanFrames(file, 0)
	if err = cmp.Or(visitLists(file, frames, visit), err); err != nil && !errors.Is(err, tilestore.ErrCorrupt) {
		return nil, err
	}
	return &ReadOnlyEventFile{s, frames}, nil
}

// Read is EventFile.Read.
func (f *ReadOnlyEventFile) Read(start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	file, err := f.store.options.Tiles.FS.Open(f.store.formatPath(eventFileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return listFile{file, f.frames}.readList(start, end)
}

func visitLists(file vfs.File, frames []frame, visit func(*sequencerapi.EventList)) error {
	for _, frame := range frames {
		list, err := readRecord[sequencerapi.EventList](file, frame)
		if err != nil {
			return err
		}
		visit(list)
	}
	return nil
}

// syncFile makes the current file and its name durable. The caller holds writeMutex.
func (f *EventFile) syncFile() error {
	if !f.isDirectorySynced {
		if err := durablefile.SyncDirectory(f.store.options.Tiles.FS, f.store.options.Tiles.Directory); err != nil {
			return err
		}
		f.isDirectorySynced = true
	}
	return f.current.file.Sync()
}

func (f *EventFile) getCurrent() listFile {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.current
}

func (f *EventFile) setCurrent(next listFile) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.current = next
}

// Append durably adds the list that follows the last one. After an error the call may be repeated:
// it writes the whole frame again.
func (f *EventFile) Append(list *sequencerapi.EventList) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	next, err := f.current.appendList(list)
	if durablefile.IsUnreadable(err) {
		_, offset := f.current.getEnd()
		_, readErr := f.current.file.ReadAt(make([]byte, 1), offset-1)
		f.isUnreadable.Store(durablefile.IsUnreadable(readErr))
	}
	if err = errors.Join(err, f.syncFile()); err == nil {
		f.setCurrent(next)
	}
	return err
}

// IsLost reports whether the file must be opened again, because it was deleted or an Append has found its end unreadable.
func (f *EventFile) IsLost() bool {
	return f.isUnreadable.Load() || durablefile.IsMissing(f.store.options.Tiles.FS, f.store.formatPath(eventFileName))
}

// Compact replaces the file with one without the events that match isExpired. It blocks Append only
// while it copies the lists that were appended meanwhile.
func (f *EventFile) Compact(ctx context.Context, isExpired func(sequencerapi.Event) bool) error {
	fs, path, old := f.store.options.Tiles.FS, f.store.formatPath(eventFileName), f.getCurrent()
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	compacted := listFile{file: file}
	if _, err = file.WriteAt([]byte(fileMagic), 0); err == nil {
		compacted, err = copyLists(ctx, compacted, old, isExpired)
	}
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if err == nil {
		compacted, err = copyLists(ctx, compacted, listFile{old.file, f.current.frames[len(old.frames):]}, isExpired)
	}
	// Recovery: both files contain every unexpired event. A crash may undo the rename only until the
	// next Append, which first synchronizes the directory.
	if err == nil {
		err = fs.Rename(path+".new", path)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("compacting %s: %w", path, err), file.Close(), fs.Remove(path+".new"))
	}
	f.isDirectorySynced = false
	f.setCurrent(compacted)
	return old.file.Close()
}

// copyLists appends the lists of source to destination without their expired events, and synchronizes it.
func copyLists(ctx context.Context, destination, source listFile, isExpired func(sequencerapi.Event) bool) (listFile, error) {
	for i, frame := range source.frames {
		list, err := readRecord[sequencerapi.EventList](source.file, frame)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return destination, err
		}
		// The next list covers the positions of an empty one.
		if list.Events = slices.DeleteFunc(list.Events, isExpired); len(list.Events) > 0 || i == len(source.frames)-1 {
			if destination, err = destination.appendList(list); err != nil {
				return destination, err
			}
		}
	}
	return destination, destination.file.Sync()
}

// Read returns the events from start, up to end or to the end of a stored list.
func (f *EventFile) Read(start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	f.mutex.RLock() // keeps the file open
	defer f.mutex.RUnlock()
	return f.current.readList(start, end)
}

func (l listFile) readList(start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	frames := l.frames
	position := sort.Search(len(frames), func(i int) bool { return frames[i].end > uint64(start) })
	if position == len(frames) {
		return nil, fmt.Errorf("event position %#x is beyond the stored events", start)
	}
	stored, err := readRecord[sequencerapi.EventList](l.file, frames[position])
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
func (f *EventFile) Close() error {
	file := f.getCurrent().file
	f.setCurrent(listFile{file: file}) // A later Read finds no list.
	return file.Close()
}
