package provision

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/secretfile"
)

type outputFile struct {
	Path    string      `json:"path"` // relative to the output directory
	Content []byte      `json:"content"`
	Mode    fs.FileMode `json:"mode"`
}

// output collects files in memory, so that an error in preparing any of them leaves the directory unchanged.
type output struct {
	directory string
	files     []outputFile
	// replacing permits the replacement of every existing file but a signing key.
	replacing bool
	// unreportedPaths changed in earlier runs that may not have listed them.
	unreportedPaths []string
}

func (o *output) addPublic(path string, content []byte) {
	o.files = append(o.files, outputFile{path, content, 0o644})
}

func (o *output) addSecret(path string, content []byte) {
	o.files = append(o.files, outputFile{path, content, secretfile.Mode})
}

func (o *output) addKey(path string, key crypto.Signer) error {
	content, err := secretfile.MarshalPrivateKey(key)
	o.addSecret(path, content)
	return err
}

func (o *output) getPath(path string) string { return filepath.Join(o.directory, path) }

// write writes the files in the order in which they were added, and returns the paths of those that changed.
func (o *output) write() ([]string, error) {
	for _, file := range o.files {
		mayReplace := o.replacing && filepath.Base(file.Path) != signingKeyFile
		if _, err := os.Lstat(o.getPath(file.Path)); err == nil && !mayReplace {
			return nil, fmt.Errorf("%s already exists; nothing was written", o.getPath(file.Path))
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	change := pendingChange{Paths: slices.Clone(o.unreportedPaths)}
	for _, file := range o.files {
		if existing, err := os.ReadFile(o.getPath(file.Path)); err != nil || !bytes.Equal(existing, file.Content) {
			change.Files, change.Paths = append(change.Files, file), append(change.Paths, file.Path)
		}
	}
	slices.Sort(change.Paths)
	change.Paths = slices.Compact(change.Paths)
	if !o.replacing || len(change.Files) == 0 {
		return change.Paths, o.writeFiles(change.Files)
	}
	if err := o.storePending(change); err != nil {
		return nil, err
	}
	return change.Paths, o.applyPending(change)
}

func (o *output) writeFiles(files []outputFile) error {
	for _, file := range files {
		path := o.getPath(file.Path)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := durablefile.Write(path, file.Content, file.Mode); err != nil {
			return err
		}
	}
	return durablefile.SyncDirectory(vfs.Default, o.directory)
}
