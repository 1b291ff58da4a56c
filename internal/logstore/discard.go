package logstore

import (
	"errors"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/tilestore"
)

// Discard empties the store, which is not open. If the node's policy may retain entries that its peers have pruned, it sets
// the tile stores aside instead. Stores that were set aside earlier stay, because only the operator deletes them.
//
// Recovery: a crash leaves a store with missing files, and the call may be repeated.
func Discard(options Options) error {
	fs, root := options.Tiles.FS, options.Tiles.Directory
	for number := uint16(1); !durablefile.IsMissing(fs, fs.PathJoin(root, formatLogDirectory(number))); number++ {
		tiles := options.getTileOptions(number)
		if _, err := fs.Stat(tiles.Directory); errors.Is(err, os.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if tiles.PreservesSkipped != nil && tiles.PreservesSkipped() {
			options.Logger.Warn("setting a tile store aside", "moved_to", tiles.ReplacedDirectory)
			if err := tilestore.Discard(tiles); err != nil {
				return err
			}
		}
	}
	_, err := removeUnlessSetAside(fs, root)
	return err
}

// removeUnlessSetAside deletes path, except the tile stores below it that have a suffix. It reports whether anything remains.
func removeUnlessSetAside(fs vfs.FS, path string) (remains bool, _ error) {
	if strings.HasPrefix(fs.PathBase(path), tileDirectoryName+".") {
		return true, nil
	}
	if info, err := fs.Stat(path); err == nil && info.IsDir() {
		names, err := fs.List(path)
		for _, name := range names {
			childRemains, childErr := removeUnlessSetAside(fs, fs.PathJoin(path, name))
			remains, err = remains || childRemains, errors.Join(err, childErr)
		}
		if remains || err != nil {
			return true, err
		}
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return true, err
	}
	return false, fs.RemoveAll(path)
}
