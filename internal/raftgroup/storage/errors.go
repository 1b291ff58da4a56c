// Package storage classifies the failures of a replica's files, and guards those files against use after their closing.
package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/rpc"
)

var (
	// ErrCorrupt and ErrStorage are documented as raftgroup.ErrCorrupt and raftgroup.ErrStorage.
	ErrCorrupt = errors.New("local data is corrupt")
	ErrStorage = errors.New("storage failure")
	// ErrNotOpen is the result of an operation on closed files.
	ErrNotOpen = fmt.Errorf("%w: the replica's storage is not open", rpc.ErrUnavailable)
)

var (
	// ErrStateCorrupt marks corruption in the state database, which leaves the log intact.
	ErrStateCorrupt = fmt.Errorf("%w", ErrCorrupt)
	// ErrUnreadable marks a read that failed with EIO. That is corruption, unless the whole device is only absent for a while.
	ErrUnreadable = fmt.Errorf("%w", ErrCorrupt)
)

// ClassifyReadError marks the error of a read from a corrupt block.
func ClassifyReadError(err error) error {
	if durablefile.IsUnreadable(err) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// IsCorruption reports whether err shows corrupt local data.
func IsCorruption(err error) bool {
	return errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err)
}

// IsTransient reports whether opening the files again may end err.
func IsTransient(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	_, isPathError := errors.AsType[*fs.PathError](err)
	return isErrno || isPathError || errors.Is(err, ErrStorage)
}

// ReadFile returns the contents of a file, with a classified error.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	contents, err := io.ReadAll(file)
	return contents, ClassifyReadError(err)
}
