package tilestore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Exists reports whether path contains a store.
func Exists(fileSystem vfs.FS, path string) (bool, error) {
	_, err := fileSystem.Stat(directory{fileSystem, path}.join(manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Clone creates at destinationPath a copy of the store at sourcePath, which nothing may be
// writing. Sealed segments are hard links, so both paths must be on one file system. A store only
// ever replaces or unlinks such a file, so the copies stay independent.
func Clone(fileSystem vfs.FS, sourcePath, destinationPath string) error {
	source, destination := directory{fileSystem, sourcePath}, directory{fileSystem, destinationPath}
	sourceFiles, destinationSegments := newSegmentFiles(source, 1, nil), destination.getChild(segmentsDirectoryName)
	numbers, err := sourceFiles.list()
	if err != nil {
		return fmt.Errorf("%s is not a tile store: %w", sourcePath, err)
	}
	if exists, err := Exists(fileSystem, destinationPath); err != nil || exists {
		return errors.Join(fmt.Errorf("%s already contains a tile store", destinationPath), err)
	}
	if err := destinationSegments.create(); err != nil {
		return err
	}
	for _, number := range numbers {
		name := formatSegmentName(number)
		if err := fileSystem.Link(sourceFiles.directory.join(name), destinationSegments.join(name)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if err := destinationSegments.sync(); err != nil {
		return err
	}
	// Recovery: the manifest is last, so an interrupted Clone can be repeated.
	for _, name := range []string{rootsName, tailName, retentionName, manifestName} {
		data, err := source.readFile(name)
		if err == nil {
			err = destination.writeFile(name, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
