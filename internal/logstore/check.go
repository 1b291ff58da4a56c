package logstore

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
)

// GetTileDirectory returns the directory of a log's tile store below the root of a store.
func GetTileDirectory(fs vfs.FS, root string, number uint16) string {
	return fs.PathJoin(root, formatLogDirectory(number), tileDirectoryName)
}

// listBatchFiles returns a BatchStore that knows its files and has opened none.
func listBatchFiles(fs vfs.FS, root string, number uint16) (*BatchStore, error) {
	s := &BatchStore{fs: fs, directory: fs.PathJoin(root, formatLogDirectory(number), batchDirectoryName)}
	return s, s.listFiles()
}

// FindBatchStart returns the index at which the first batch file of a log starts, or 0 if it has none.
func FindBatchStart(fs vfs.FS, root string, number uint16) (uint64, error) {
	s, err := listBatchFiles(fs, root, number)
	if len(s.files) == 0 {
		return 0, err
	}
	return s.files[0].start, err
}

// CheckBatches verifies that the batch records of a log, in a store that is not open, are intact and
// contiguous, and cover what target needs. It changes nothing.
func CheckBatches(fs vfs.FS, root string, number uint16, target Target) error {
	s, err := listBatchFiles(fs, root, number)
	if err != nil {
		return err
	}
	// No deletion removes the last file.
	if target.ExpiredSize < target.CertifiedSize && (len(s.files) == 0 || !target.MayHaveLaterDeletions && s.files[0].start > target.ExpiredSize) {
		return fmt.Errorf("%w: %s has no file with the unexpired record at index %d", tilestore.ErrCorrupt, s.directory, target.ExpiredSize)
	}
	for i, file := range s.files {
		end := target.CertifiedSize // What follows in the last file may be an interrupted write.
		if i+1 < len(s.files) {
			end = s.files[i+1].start
		}
		if err := checkFrames(fs, s.formatPath(file.start), file.start, end); err != nil {
			return err
		}
	}
	return nil
}

// CheckReaderFiles verifies the head, events and CRLs of a reader's store that is not open, and returns
// what the head says that its logs contain. It changes nothing.
func CheckReaderFiles(fs vfs.FS, root string) ([]Target, error) {
	head, err := readStrictRecordFile[sequencerapi.Head](fs, fs.PathJoin(root, headFileName))
	eventPath := fs.PathJoin(root, eventFileName)
	if err != nil {
		return nil, err
	}
	if info, err := fs.Stat(eventPath); len(head.Logs) == 0 && err == nil && info.Size() > int64(len(fileMagic)) {
		return nil, fmt.Errorf("%w: %s has events, but no file %s", tilestore.ErrCorrupt, root, headFileName)
	}
	_, err = readStrictRecordFile[sequencerapi.CRLSet](fs, fs.PathJoin(root, crlFileName))
	return ListTargets(head.Logs), errors.Join(err, checkFrames(fs, eventPath, 0, uint64(head.NextEvent)), NewSealStore(fs, fs.PathJoin(root, SealDirectoryName)).CheckFiles())
}

// checkFrames checks that a file has intact records for [start, end).
func checkFrames(fs vfs.FS, path string, start, end uint64) error {
	if start >= end {
		return nil
	}
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	frames, err := scanFrames(file, start)
	for i := 0; i < len(frames) && start < end && err == nil; i++ {
		_, err = frames[i].readPayload(file)
		start = frames[i].end
	}
	if err == nil && start < end {
		err = fmt.Errorf("%w: the records end at %d, expected %d", tilestore.ErrCorrupt, start, end)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
