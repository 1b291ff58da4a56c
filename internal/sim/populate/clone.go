package populate

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"heliotrope.example/mtca/internal/walarchive"
)

// isImmutable reports whether a node only ever reads or unlinks the file at index in entries, which are the sorted entries of directory.
func isImmutable(directory string, entries []fs.DirEntry, index int) bool {
	switch extension := filepath.Ext(entries[index].Name()); extension {
	case ".sst", ".seg", ".summary":
		return true
	case ".batches": // Only the last one grows.
		return slices.ContainsFunc(entries[index+1:], func(later fs.DirEntry) bool { return filepath.Ext(later.Name()) == extension })
	}
	return walarchive.IsObjectName(path.Join(filepath.Base(filepath.Dir(directory)), filepath.Base(directory), entries[index].Name()))
}

// LinkTree copies the directory source, which no node may be using, to destination. Immutable files become hard links,
// so both must be on one file system, and a bit that is flipped in one copy is flipped in all.
func LinkTree(source, destination string) error { return copyTree(source, destination, true) }

// CopyTree is LinkTree without links.
func CopyTree(source, destination string) error { return copyTree(source, destination, false) }

func copyTree(source, destination string, mayLink bool) error {
	entries, err := os.ReadDir(source)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	for index, entry := range entries {
		switch from, to := filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name()); {
		case entry.IsDir():
			err = copyTree(from, to, mayLink)
		case mayLink && isImmutable(source, entries, index):
			err = os.Link(from, to)
		default:
			err = copyFile(from, to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func copyFile(sourcePath, destinationPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode().Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}
