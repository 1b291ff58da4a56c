package simenv

import (
	"io"
	"io/fs"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file implements vfs.File.
type file struct {
	mount  *mount
	name   string
	node   *inode
	offset int64
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mount.disk.mutex.Lock()
	defer f.mount.disk.mutex.Unlock()
	count := copy(buffer, f.node.data[min(int(offset), len(f.node.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	if f.offset += int64(count); count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.mount.intercept(OperationWrite, f.name, func(injected error) error {
		if count = len(data); injected != nil {
			count /= 2
		}
		if count > 0 {
			f.node.data = writeAt(f.node.data, data[:count], int(offset))
			f.node.dirty = append(f.node.dirty, extent{int(offset), int(offset) + count})
		}
		return injected
	})
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) Sync() error {
	return f.mount.intercept(OperationSync, f.name, func(injected error) error {
		if injected == nil {
			f.node.sync()
		}
		f.node.diverged, f.node.dirty = f.node.diverged || injected != nil, nil
		return injected
	})
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.mount.disk.mutex.Lock()
	defer f.mount.disk.mutex.Unlock()
	return fileInfo{path.Base(f.name), int64(len(f.node.data)), f.node.children != nil}, nil
}

func (f *file) SyncData() error                       { return f.Sync() }
func (*file) SyncTo(int64) (fullSync bool, err error) { return false, nil }
func (*file) Preallocate(_, _ int64) error            { return nil }
func (*file) Prefetch(_, _ int64) error               { return nil }
func (*file) Fd() uintptr                             { return vfs.InvalidFd }
func (*file) Close() error                            { return nil }

type fileInfo struct {
	name        string
	size        int64
	isDirectory bool
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) IsDir() bool          { return i.isDirectory }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
