package storetest

import (
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BadBlockFS fails every read and write of one block of a file with EIO, until the file is replaced.
type BadBlockFS struct {
	vfs.FS
	Path   string
	Offset int64 // of the block, which has 4,096 bytes

	mutex      sync.Mutex
	isReplaced bool
}

// Open implements vfs.FS.
func (b *BadBlockFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.Open(path, options...)
	return b.wrapFile(path, file), err
}

// OpenReadWrite implements vfs.FS.
func (b *BadBlockFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.OpenReadWrite(path, category, options...)
	return b.wrapFile(path, file), err
}

// Rename implements vfs.FS. A rename to Path, or of its directory, replaces the file.
func (b *BadBlockFS) Rename(oldPath, newPath string) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReplaced = b.isReplaced || newPath == b.Path || oldPath == b.PathDir(b.Path)
	return b.FS.Rename(oldPath, newPath)
}

func (b *BadBlockFS) wrapFile(path string, file vfs.File) vfs.File {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if file == nil || path != b.Path || b.isReplaced {
		return file
	}
	return &badBlockFile{File: file, owner: b}
}

type badBlockFile struct {
	vfs.File
	owner      *BadBlockFS
	readOffset int64
}

func (f *badBlockFile) access(operation func([]byte, int64) (int, error), buffer []byte, offset int64) (int, error) {
	if offset < f.owner.Offset+4096 && f.owner.Offset < offset+int64(len(buffer)) {
		return 0, &fs.PathError{Op: "access", Path: f.owner.Path, Err: syscall.EIO}
	}
	return operation(buffer, offset)
}

func (f *badBlockFile) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.readOffset)
	f.readOffset += int64(count)
	return count, err
}

func (f *badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.access(f.File.ReadAt, buffer, offset)
}

func (f *badBlockFile) WriteAt(buffer []byte, offset int64) (int, error) {
	return f.access(f.File.WriteAt, buffer, offset)
}
