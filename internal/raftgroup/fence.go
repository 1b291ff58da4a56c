package raftgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/raftgroup/storage"
)

// fence is the file system that Pebble sees. Pebble answers a write error by ending the process,
// or by retrying forever while writers block. So the first error activates the fence, which then drops
// all writes and reports them as successful. The disk stays as a crash would have left it, and the
// database can be closed and opened again. Nothing counts as durable unless getError returns nil
// afterwards.
type fence struct {
	vfs.FS
	cause      atomic.Pointer[error]
	onActivate func(error)
}

func newFence(fs vfs.FS, onActivate func(error)) *fence {
	return &fence{FS: fs, onActivate: onActivate}
}

func (f *fence) activate(cause error) {
	if f.cause.CompareAndSwap(nil, &cause) {
		f.onActivate(cause)
	}
}

func (f *fence) getError() error {
	if cause := f.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// attempt runs write unless the fence is active, and hides its error.
func (f *fence) attempt(write func() error) error {
	if f.getError() == nil {
		if err := write(); err != nil {
			f.activate(fmt.Errorf("%w: %w", storage.ErrStorage, err))
		}
	}
	return nil
}

func (f *fence) openForWriting(open func() (vfs.File, error)) (vfs.File, error) {
	result := &fencedFile{File: vfs.NewMemFile(nil), fence: f}
	return result, f.attempt(func() error {
		file, err := open()
		if err == nil {
			result.File = file
		}
		return err
	})
}

func (f *fence) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *fence) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f *fence) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *fence) OpenDir(name string) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// Open returns a file that activates the fence when a block is unreadable. Pebble would only pass the error on.
func (f *fence) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &checkedFile{File: file, fence: f}, nil
}

func (f *fence) Link(oldName, newName string) error {
	return f.attempt(func() error { return f.FS.Link(oldName, newName) })
}

func (f *fence) Rename(oldName, newName string) error {
	return f.attempt(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *fence) Remove(name string) error {
	return f.attempt(func() error {
		if err := f.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (f *fence) RemoveAll(name string) error {
	return f.attempt(func() error { return f.FS.RemoveAll(name) })
}

func (f *fence) Unwrap() vfs.FS { return f.FS }

type checkedFile struct {
	vfs.File
	fence *fence
}

func (f *checkedFile) Read(buffer []byte) (int, error) { return f.checkRead(f.File.Read(buffer)) }

func (f *checkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.checkRead(f.File.ReadAt(buffer, offset))
}

func (f *checkedFile) checkRead(count int, err error) (int, error) {
	if err = storage.ClassifyReadError(err); errors.Is(err, storage.ErrUnreadable) {
		err = fmt.Errorf("%w, in the state database: %w", err, storage.ErrStateCorrupt)
		f.fence.activate(err)
	}
	return count, err
}

type fencedFile struct {
	vfs.File
	fence *fence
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
