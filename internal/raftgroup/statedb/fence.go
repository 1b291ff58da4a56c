package statedb

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/raftgroup/storage"
)

// Fence is the file system that Pebble sees. Pebble reacts to a write error by ending the process,
// or by retrying forever while writers block. So the first error activates the fence, which then drops
// all writes and reports them as successful. The disk stays as a crash would have left it, and the
// database can be closed and opened again. Nothing counts as durable unless GetError returns nil
// afterwards.
type Fence struct {
	vfs.FS
	cause      atomic.Pointer[error]
	onActivate func(error)
}

// NewFence returns a fence that calls onActivate once, on any goroutine.
func NewFence(fs vfs.FS, onActivate func(error)) *Fence {
	return &Fence{FS: fs, onActivate: onActivate}
}

// Activate drops all later writes. Only the first cause counts.
func (f *Fence) Activate(cause error) {
	if f.cause.CompareAndSwap(nil, &cause) {
		f.onActivate(cause)
	}
}

// GetError returns the cause, or nil while the fence is not active.
func (f *Fence) GetError() error {
	if cause := f.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// attempt runs write unless the fence is active, and hides its error.
func (f *Fence) attempt(write func() error) error {
	if f.GetError() == nil {
		if err := write(); err != nil {
			f.Activate(fmt.Errorf("%w: %w", storage.ErrStorage, err))
		}
	}
	return nil
}

func (f *Fence) openForWriting(open func() (vfs.File, error)) (vfs.File, error) {
	result := &fencedFile{File: vfs.NewMemFile(nil), fence: f}
	return result, f.attempt(func() error {
		file, err := open()
		if err == nil {
			result.File = file
		}
		return err
	})
}

// Create implements vfs.FS.
func (f *Fence) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (f *Fence) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (f *Fence) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

// OpenDir implements vfs.FS.
func (f *Fence) OpenDir(name string) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// Open returns a file that activates the fence when a block is unreadable. Pebble would only pass the error on.
func (f *Fence) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &checkedFile{File: file, fence: f}, nil
}

// Link implements vfs.FS.
func (f *Fence) Link(oldName, newName string) error {
	return f.attempt(func() error { return f.FS.Link(oldName, newName) })
}

// Rename implements vfs.FS.
func (f *Fence) Rename(oldName, newName string) error {
	return f.attempt(func() error { return f.FS.Rename(oldName, newName) })
}

// Remove implements vfs.FS.
func (f *Fence) Remove(name string) error {
	return f.attempt(func() error {
		if err := f.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// RemoveAll implements vfs.FS.
func (f *Fence) RemoveAll(name string) error {
	return f.attempt(func() error { return f.FS.RemoveAll(name) })
}

// Unwrap implements vfs.FS.
func (f *Fence) Unwrap() vfs.FS { return f.FS }

type checkedFile struct {
	vfs.File
	fence *Fence
}

func (f *checkedFile) Read(buffer []byte) (int, error) { return f.checkRead(f.File.Read(buffer)) }

func (f *checkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.checkRead(f.File.ReadAt(buffer, offset))
}

func (f *checkedFile) checkRead(count int, err error) (int, error) {
	if err = storage.ClassifyReadError(err); errors.Is(err, storage.ErrUnreadable) {
		err = fmt.Errorf("%w, in the state database: %w", err, storage.ErrStateCorrupt)
		f.fence.Activate(err)
	}
	return count, err
}

type fencedFile struct {
	vfs.File
	fence *Fence
}

func (f *fencedFile) Write(data []byte) (int, error) {
	return len(data), f.fence.attempt(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *fencedFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.fence.attempt(func() error {
		_, err := f.File.WriteAt(data, offset)
		return err
	})
}

func (f *fencedFile) Sync() error     { return f.fence.attempt(f.File.Sync) }
func (f *fencedFile) SyncData() error { return f.fence.attempt(f.File.SyncData) }

func (f *fencedFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.fence.attempt(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, err
}

func (f *fencedFile) Close() error {
	err := f.File.Close()
	return f.fence.attempt(func() error { return err })
}

// pebbleLogger turns Pebble's fatal errors into a failure of the session.
type pebbleLogger struct {
	logger *slog.Logger
	fence  *Fence
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("state database error", "error", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.fence.Activate(fmt.Errorf("%w: %s", storage.ErrStorage, fmt.Sprintf(format, arguments...)))
}
