package backup

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
)

// Destination stores objects under keys that are slash-separated paths. It is safe for concurrent use.
type Destination interface {
	// PutObject creates or replaces an object, atomically and durably. It does not keep data.
	PutObject(ctx context.Context, key string, data []byte) error
	// GetObject returns fs.ErrNotExist for a missing object.
	GetObject(ctx context.Context, key string) ([]byte, error)
	// ListNames returns the path elements that follow prefix in the keys, in any order.
	ListNames(ctx context.Context, prefix string) ([]string, error)
	// RemovePrefix deletes the object whose key is prefix, and those below it. No other key starts with prefix.
	RemovePrefix(ctx context.Context, prefix string) error
}

// Directory is a Destination in the file system. It must exist, so that a misspelled or unmounted path is an error.
type Directory string

func (d Directory) resolvePath(key string) (string, error) {
	_, err := os.Stat(string(d))
	if err != nil {
		err = errors.New(err.Error()) // It must not look like a missing object.
	}
	return filepath.Join(string(d), key), err
}

// PutObject implements Destination.
func (d Directory) PutObject(_ context.Context, key string, data []byte) error {
	path, err := d.resolvePath(key)
	if err != nil {
		return err
	}
	if err := durablefile.Write(path, data, 0o600); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durablefile.CreateDirectory(vfs.Default, filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durablefile.Write(path, data, 0o600)
}

// GetObject implements Destination.
func (d Directory) GetObject(_ context.Context, key string) ([]byte, error) {
	path, err := d.resolvePath(key)
	if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

// ListNames implements Destination.
func (d Directory) ListNames(_ context.Context, prefix string) ([]string, error) {
	path, err := d.resolvePath(prefix)
	if err != nil {
		return nil, err
	}
	names, err := vfs.Default.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// RemovePrefix implements Destination.
func (d Directory) RemovePrefix(_ context.Context, prefix string) error {
	path, err := d.resolvePath(prefix)
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}
