package durablefile

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SupersededInfix marks the name of data that a node no longer uses, and that only an operator may delete.
const SupersededInfix = ".superseded-"

// MakeSupersededSuffix returns the suffix for data that is set aside at now.
func MakeSupersededSuffix(now time.Time) string {
	return SupersededInfix + now.UTC().Format("20060102T150405.000000Z")
}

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
