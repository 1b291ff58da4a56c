package logstore

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
)

// A sequencer replica keeps its head and events in the Raft state. A reader keeps them in files of
// the store's directory, from which an operator can restore the sequencer.
const headFileName = "head"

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
