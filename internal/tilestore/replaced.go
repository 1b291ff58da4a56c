package tilestore

import (
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/durablefile"
)

// maxReplacedStores keeps a repeated fault from filling the disk with tail files.
const maxReplacedStores = 32

// listReplacedPaths returns the possible paths of replaced stores, starting with that of the latest.
func listReplacedPaths(latestPath string) []string {
	paths := []string{latestPath}
	for number := 1; number < maxReplacedStores; number++ {
		paths = append(paths, fmt.Sprintf("%s.%d", latestPath, number))
	}
	return paths
}

// Discard moves a store that is not open to options.ReplacedDirectory. An earlier store there may contain the
// last copy of its entries, so it gets a numeric suffix.
//
// Recovery: if a crash undoes a rename, the owner finds the same fault again.
func Discard(options Options) error {
	if err := freeReplacedDirectory(options); err != nil {
		return err
	}
	return options.FS.Rename(options.Directory, options.ReplacedDirectory)
}

// CloneAside is Discard that also leaves the store in its place.
func CloneAside(options Options) error {
	if err := freeReplacedDirectory(options); err != nil {
		return err
	}
	return Clone(options.FS, options.Directory, options.ReplacedDirectory)
}

// HasReplacedStore reports whether a store that Discard or CloneAside has left still exists.
func HasReplacedStore(options Options) bool { return len(findReplacedPaths(options)) > 0 }

func freeReplacedDirectory(options Options) error {
	paths := listReplacedPaths(options.ReplacedDirectory)
	index := slices.IndexFunc(paths, func(path string) bool { return durablefile.IsMissing(options.FS, path) })
	if index < 0 {
		if _, err := options.FS.Stat(paths[len(paths)-1]); err != nil {
			return err
		}
		return fmt.Errorf("cannot replace tile store %s: move or delete some of the %d stores %s*", options.Directory, len(paths), paths[0])
	}
	if index == 0 {
		return nil
	}
	return durablefile.RenameWithSuffix(options.FS, paths[0], paths[index][len(paths[0]):])
}

// findReplacedPaths returns the stores that Discard has left.
func findReplacedPaths(options Options) []string {
	if options.ReplacedDirectory == "" {
		return nil
	}
	return slices.DeleteFunc(listReplacedPaths(options.ReplacedDirectory), func(path string) bool { return durablefile.IsMissing(options.FS, path) })
}

// removeDuplicate deletes a segment that has just been written from the store at replacedPath, if it has the same
// entries there, so that the disk need not store the log twice. Any other file may be the last copy of its entries.
//
// Recovery: the new file is durable first. A crash may leave the duplicate.
func (w *logWriter) removeDuplicate(segment *memorySegment, replacedPath string) error {
	if slices.Contains(w.segments.files.listCorrupt(), segment.number) {
		return nil
	}
	replaced := newSegmentFiles(directory{w.directory.fs, replacedPath}, 1, nil)
	root, err := readSegmentRoot(replaced.readLocal, segmentLayout{w.segments.height}, segment.number)
	_ = replaced.close() // nothing was written
	if isDuplicate := err == nil && root == segment.getRoot(); !isDuplicate {
		return nil
	}
	if err := w.segments.files.syncDirectory(); err != nil {
		return err
	}
	if err := replaced.remove(segment.number); err != nil {
		w.logger.Warn("cannot delete a duplicate segment", "directory", replacedPath, "error", err)
	}
	return nil
}
