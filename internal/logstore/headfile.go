package logstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// A sequencer replica keeps its head and events in the Raft state. A reader keeps them in files of
// the store's directory, from which an operator can restore the sequencer.
const (
	headFileName = "head"
	crlFileName  = "crls"
)

const copiedEndFileName = "copied-end"

func (s *Store) formatPath(name string) string {
	return s.options.Tiles.FS.PathJoin(s.options.Tiles.Directory, name)
}

// ReadHead returns the head of the last WriteHead, or an empty one if it is missing or corrupt.
func (s *Store) ReadHead() (*sequencerapi.Head, error) {
	return readRecordFile[sequencerapi.Head](s, headFileName)
}

// ReadCRLs is ReadHead for the set of the last WriteCRLs.
func (s *Store) ReadCRLs() (*sequencerapi.CRLSet, error) {
	return readRecordFile[sequencerapi.CRLSet](s, crlFileName)
}

// ReadCopiedEnd returns the serial number of the last WriteCopiedEnd, or 0 if its file is missing or corrupt.
func (s *Store) ReadCopiedEnd() (mtc.Serial, error) {
	record, err := readRecordFile[sequencerapi.SerialRequest](s, copiedEndFileName)
	if err != nil {
		return 0, err
	}
	return record.Serial, nil
}

func readRecordFile[T any, P rpc.Message[T]](s *Store, name string) (*T, error) {
	record, err := readStrictRecordFile[T, P](s.options.Tiles.FS, s.formatPath(name))
	if errors.Is(err, tilestore.ErrCorrupt) {
		s.options.Logger.Warn("ignoring a corrupt "+name+" file", "error", err)
		return new(T), nil
	}
	return record, err
}

// readStrictRecordFile returns an empty record for a missing file, and tilestore.ErrCorrupt for a corrupt one.
func readStrictRecordFile[T any, P rpc.Message[T]](fileSystem vfs.FS, path string) (record *T, err error) {
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return new(T), nil
	} else if err != nil {
		return nil, classifyReadError(err)
	}
	defer file.Close()
	frames, err := scanFrames(file, 0)
	if len(frames) > 0 {
		record, err = readRecord[T, P](file, frames[0])
	} else if err == nil {
		err = fmt.Errorf("%w: the file has no intact record", tilestore.ErrCorrupt)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return record, nil
}

// WriteHead durably replaces the head. After a crash, ReadHead returns the old or the new one.
func (s *Store) WriteHead(head *sequencerapi.Head) error {
	return writeRecordFile(s, headFileName, head)
}

// WriteCRLs is WriteHead for a reader's CRLs.
func (s *Store) WriteCRLs(crls *sequencerapi.CRLSet) error {
	return writeRecordFile(s, crlFileName, crls)
}

// WriteCopiedEnd is WriteHead for the serial number below which a sequencer replica copies the entries of a snapshot.
func (s *Store) WriteCopiedEnd(end mtc.Serial) error {
	return writeRecordFile(s, copiedEndFileName, &sequencerapi.SerialRequest{Serial: end})
}

func writeRecordFile[T any, P rpc.Message[T]](s *Store, name string, record P) error {
	return replaceRecordFile(s.options.Tiles.FS, s.formatPath(name), record)
}

func replaceRecordFile[T any, P rpc.Message[T]](fs vfs.FS, path string, record P) error {
	return replaceFile(fs, path, func(file io.WriterAt) error {
		_, err := writeFrame(file, int64(len(fileMagic)), 0, 1, record)
		return err
	})
}

// replaceFile atomically and durably gives the file at path the magic, and the frames that writeFrames adds.
func replaceFile(fs vfs.FS, path string, writeFrames func(io.WriterAt) error) error {
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt([]byte(fileMagic), 0); err == nil {
		err = writeFrames(file)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		_ = fs.Remove(path + ".new") // The caller may never use this path again.
		return err
	}
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	return durablefile.SyncDirectory(fs, fs.PathDir(path))
}
