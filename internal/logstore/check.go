package logstore

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/tilestore"
)

// GetTileDirectory returns the directory of a log's tile store below the root of a store.
func GetTileDirectory(fs vfs.FS, root string, number uint16) string {
	return fs.PathJoin(root, formatLogDirectory(number), tileDirectoryName)
}

// CheckBatches verifies the checksums of a log's batch records, in a store that is not open, and
// that the records are contiguous, in a reader's store from the expired size of its head. It changes nothing.
func CheckBatches(fs vfs.FS, root string, number uint16) error {
	s := &BatchStore{fs: fs, directory: fs.PathJoin(root, formatLogDirectory(number), batchDirectoryName)}
	if err := s.listFiles(); err != nil {
		return err
	}
	head, err := (&Store{options: Options{Tiles: tilestore.Options{FS: fs, Directory: root}, Logger: slog.New(slog.DiscardHandler)}}).ReadHead()
	if err != nil {
		return err
	}
	if int(number) <= len(head.Logs) && len(s.files) > 0 {
		if start, expiredSize := s.files[0].start, head.Logs[number-1].ExpiredSize; start > expiredSize {
			return fmt.Errorf("%w: %s has no file with the unexpired records [%d, %d)", tilestore.ErrCorrupt, s.directory, expiredSize, start)
		}
	}
	for i, file := range s.files {
		// Damage to the last file cannot be told from an interrupted write, and only shortens it.
		if i+1 < len(s.files) {
			if err := checkFrames(fs, s.formatPath(file.start), file.start, s.files[i+1].start); err != nil {
				return fmt.Errorf("%s: %w", s.formatPath(file.start), err)
			}
		}
	}
	return nil
}

// checkFrames checks that the records of a file are intact and cover [start, end).
func checkFrames(fs vfs.FS, path string, start, end uint64) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	frames, err := scanFrames(file, start)
	for i := 0; i < len(frames) && err == nil; i++ {
		_, err = frames[i].readPayload(file)
		start = frames[i].end
	}
	if err == nil && start != end {
		err = fmt.Errorf("%w: the records end at index %d, expected %d", tilestore.ErrCorrupt, start, end)
	}
	return err
}
