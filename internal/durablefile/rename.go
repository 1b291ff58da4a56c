package durablefile

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RenameWithSuffix durably appends suffix to the name of path, if path exists. It may be repeated after an error.
func RenameWithSuffix(fileSystem vfs.FS, path, suffix string) error {
	_, err := fileSystem.Stat(path)
	if err == nil {
		err = fileSystem.Rename(path, path+suffix)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}
