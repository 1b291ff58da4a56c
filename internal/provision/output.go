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
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/secretfile"
)

type outputFile struct {
	path    string // relative to the output directory
	content []byte
	mode    fs.FileMode
}

// output collects files in memory, so that an error in preparing any of them leaves the directory unchanged.
type output struct {
	directory string
	files     []outputFile
	// replacing permits the replacement of every existing file but a signing key.
	replacing bool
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
		mayReplace := o.replacing && !strings.HasPrefix(filepath.Base(file.path), signingKeyPrefix)
		if _, err := os.Lstat(o.getPath(file.path)); err == nil && !mayReplace {
			return nil, fmt.Errorf("%s already exists; nothing was written", o.getPath(file.path))
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	var changed []string
	for _, file := range o.files {
		path := o.getPath(file.path)
		if existing, err := os.ReadFile(path); err == nil && bytes.Equal(existing, file.content) {
			continue
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return nil, err
		}
		if err := durablefile.Write(path, file.content, file.mode); err != nil {
			return nil, err
		}
		changed = append(changed, file.path)
	}
	slices.Sort(changed)
	return changed, durablefile.SyncDirectory(vfs.Default, o.directory)
}
