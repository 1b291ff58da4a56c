package durablefile

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateDirectory makes path and its missing ancestors, and makes their entries durable.
//
// It works from the top down, so an interrupted call leaves only the deepest existing directory
// with an entry that may not be durable. The next call synchronizes that entry first.
func CreateDirectory(fileSystem vfs.FS, path string, mode fs.FileMode) error {
	parent := fileSystem.PathDir(path)
	_, err := fileSystem.Stat(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err == nil || parent == path {
		// A parent that this process cannot read received its entry from someone else.
		if err := SyncDirectory(fileSystem, parent); !errors.Is(err, fs.ErrPermission) {
			return err
		}
		return nil
	}
	if err := CreateDirectory(fileSystem, parent, mode); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// IsMissing reports whether path does not exist. Writes to an open file succeed even then, without being stored.
func IsMissing(fileSystem vfs.FS, path string) bool {
	_, err := fileSystem.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
