package durablefile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stagingDirectory exists during WriteSet, and after a crash until RecoverSet. It contains the directories "old" and "new",
// and the symbolic link "current" to one of them.
const stagingDirectory = TemporaryPrefix + "update"

// File is the content and permission of one file.
type File struct {
	Content []byte
	Mode    fs.FileMode
}

// Set maps the names of files in one directory to their next state. nil removes a file.
type Set map[string]*File

// WriteSet changes several files in directory at one instant: at all times, also after a crash, their paths lead to all
// of the old or all of the new contents. Before and after the call they are regular files. The caller excludes other
// writers, and calls RecoverSet before it reads the files in order to change them.
func WriteSet(directory string, files Set) error {
	for _, step := range listSetSteps(directory, files) {
		if err := step(); err != nil {
			return fmt.Errorf("update %s: %w", directory, errors.Join(err, RecoverSet(directory)))
		}
	}
	return nil
}

// listSetSteps returns the durable steps of WriteSet. Only the second change of "current" is visible to readers.
func listSetSteps(directory string, files Set) []func() error {
	staging := filepath.Join(directory, stagingDirectory)
	replaceLink := func(target, path string) func() error {
		return func() error { return replaceEntry(staging, os.Symlink, target, path) }
	}
	steps := []func() error{
		func() error { return stageSet(directory, files) },
		replaceLink("old", filepath.Join(staging, "current")),
	}
	for name := range files {
		steps = append(steps, replaceLink(getLinkTarget(name), filepath.Join(directory, name)))
	}
	return append(steps, replaceLink("new", filepath.Join(staging, "current")), func() error { return RecoverSet(directory) })
}

func getLinkTarget(name string) string { return filepath.Join(stagingDirectory, "current", name) }

// stageSet writes the present and the next state of files to the staging directory.
func stageSet(directory string, files Set) error {
	staging := filepath.Join(directory, stagingDirectory)
	for _, path := range []string{staging, filepath.Join(staging, "old"), filepath.Join(staging, "new")} {
		// Other users read the files through these directories, whatever the umask.
		if err := errors.Join(os.Mkdir(path, 0o755), os.Chmod(path, 0o755), SyncDirectory(vfs.Default, filepath.Dir(path))); err != nil {
			return err
		}
	}
	for name, file := range files {
		if err := copyIfPresent(filepath.Join(directory, name), filepath.Join(staging, "old", name)); err != nil {
			return err
		}
		if file != nil {
			if err := Write(filepath.Join(staging, "new", name), file.Content, file.Mode); err != nil {
				return err
			}
		}
	}
	return nil
}

func copyIfPresent(source, destination string) error {
	info, err := os.Stat(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return Write(destination, content, info.Mode().Perm())
}

// replaceEntry atomically replaces path with the link to target that createLink makes.
func replaceEntry(staging string, createLink func(target, path string) error, target, path string) error {
	temporaryPath := filepath.Join(staging, "link")
	_ = os.Remove(temporaryPath) // A crash may have left it. If it remains, createLink fails.
	if err := createLink(target, temporaryPath); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(vfs.Default, filepath.Dir(path))
}

// RecoverSet turns the links of an unfinished WriteSet into regular files. It changes no content.
func RecoverSet(directory string) error { return recoverSet(directory, os.Readlink) }

func recoverSet(directory string, readLink func(path string) (string, error)) error {
	staging := filepath.Join(directory, stagingDirectory)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Type() != fs.ModeSymlink {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		if target, err := readLink(path); err != nil {
			return err // The staging directory may contain the only copy of the file.
		} else if target != getLinkTarget(entry.Name()) {
			continue
		}
		err := replaceEntry(staging, os.Link, filepath.Join(directory, getLinkTarget(entry.Name())), path)
		if errors.Is(err, fs.ErrNotExist) {
			err = os.Remove(path)
		}
		if err != nil {
			return err
		}
	}
	if _, err := os.Lstat(staging); errors.Is(err, fs.ErrNotExist) {
		return nil // A read-only file system rejects even the removal of a missing file.
	}
	return os.RemoveAll(staging)
}
