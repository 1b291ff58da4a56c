// Package durablefile creates directories and replaces small files, atomically and durably.
package durablefile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporaryPrefix starts the name of the file that a crash during Write can leave behind.
const TemporaryPrefix = ".incomplete-"

// Write replaces the file at path. Concurrent readers, and a reader after a crash, see the old or the new content.
func Write(path string, content []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, TemporaryPrefix)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.Remove(file.Name())))
	}
	return SyncDirectory(vfs.Default, directory)
}
