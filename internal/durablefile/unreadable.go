package durablefile

import (
	"errors"
	"io"
	"io/fs"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	blockSize = 4096
	// unreadableSuffix marks the last file that ReplaceUnreadable has replaced. While it exists, no other
	// file gets its bad blocks.
	unreadableSuffix = ".unreadable"
	// errLinuxNeedsCleaning is EUCLEAN, with which Linux reports corrupt metadata.
	errLinuxNeedsCleaning = syscall.Errno(117)
)

// IsUnreadable reports whether the error of a read means that the disk or the file system has lost the data.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || runtime.GOOS == "linux" && errors.Is(err, errLinuxNeedsCleaning)
}

// ReadCorrupt returns the contents of a file with checksums, in which each unreadable block is zeros.
func ReadCorrupt(fileSystem vfs.FS, path string) ([]byte, error) {
	source, err := OpenCorrupt(fileSystem, path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, source.Size)
	_, err = io.ReadFull(source, data)
	return data, errors.Join(err, source.Close())
}

// ReplaceUnreadable durably replaces a file that has unreadable blocks by a copy in which they are zeros,
// because a write to such a block can fail too. A crash leaves either file. A missing file is no error.
func ReplaceUnreadable(fileSystem vfs.FS, path string) error {
	hasUnreadable, err := copyCorrupt(io.Discard, fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || !hasUnreadable {
		return err
	}
	return ReplaceByCopy(fileSystem, path)
}

// ReplaceByCopy is ReplaceUnreadable without its test, which passes while the page cache contains a bad block.
func ReplaceByCopy(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = copyCorrupt(file, fileSystem, path)
	if err = errors.Join(err, file.Sync(), file.Close(), fileSystem.RemoveAll(path+unreadableSuffix)); err != nil {
		return err
	}
	_ = fileSystem.Link(path, path+unreadableSuffix) // Not every file system has hard links.
	if err := fileSystem.Rename(path+".new", path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

func copyCorrupt(destination io.Writer, fileSystem vfs.FS, path string) (hasUnreadable bool, err error) {
	source, err := OpenCorrupt(fileSystem, path)
	if err != nil {
		return false, err
	}
	_, err = io.Copy(destination, source)
	return source.hasUnreadable, errors.Join(err, source.Close())
}

// CorruptReader reads a file from its start, and each unreadable block as zeros.
type CorruptReader struct {
	Size int64

	file          vfs.File
	offset        int64
	hasUnreadable bool // from then on, each read is of one block
}

// OpenCorrupt opens a file that may have unreadable blocks.
func OpenCorrupt(fileSystem vfs.FS, path string) (*CorruptReader, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &CorruptReader{Size: info.Size(), file: file}, nil
}

func (r *CorruptReader) Read(buffer []byte) (count int, err error) {
	if r.offset >= r.Size {
		return 0, io.EOF
	}
	if !r.hasUnreadable {
		count, err = r.file.Read(buffer)
		r.hasUnreadable = IsUnreadable(err)
	}
	if r.hasUnreadable {
		block := buffer[:min(int64(len(buffer)), blockSize-r.offset%blockSize, r.Size-r.offset)]
		if count, err = r.file.ReadAt(block, r.offset); IsUnreadable(err) {
			clear(block)
			count, err = len(block), nil
		}
	}
	r.offset += int64(count)
	return count, err
}

// Close releases the file.
func (r *CorruptReader) Close() error { return r.file.Close() }

// IsDiskFull reports whether err means that the file system or a quota has no space left.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
