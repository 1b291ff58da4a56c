package tilestore

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
)

const (
	checksumSize    = 4
	temporarySuffix = ".tmp"
	writeCategory   = vfs.DiskWriteCategory("tilestore")
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// appendChecksum appends the CRC-32C of data[start:]. The seed binds a block to its position, so
// that an intact block at a wrong position fails the check.
func appendChecksum(data []byte, start int, seed uint32) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.Update(seed, castagnoliTable, data[start:]))
}

// verifyChecksum returns block without its checksum, and whether that was right.
func verifyChecksum(block []byte, seed uint32) ([]byte, bool) {
	if len(block) < checksumSize {
		return nil, false
	}
	end := len(block) - checksumSize
	return block[:end:end], crc32.Update(seed, castagnoliTable, block[:end]) == binary.BigEndian.Uint32(block[end:])
}

// directory is a directory of a file system.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) join(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) getChild(name string) directory { return directory{d.fs, d.join(name)} }

// create makes the directory and its missing ancestors, and synchronizes the entry of each.
func (d directory) create() error { return durablefile.CreateDirectory(d.fs, d.path, 0o755) }

func (d directory) sync() error { return durablefile.SyncDirectory(d.fs, d.path) }

// readFile returns the contents of the named file, or nil if it does not exist. An unreadable block
// fails its checksum like any other corruption.
func (d directory) readFile(name string) ([]byte, error) {
	data, err := durablefile.ReadCorrupt(d.fs, d.join(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// writeFile atomically and durably replaces the named file.
func (d directory) writeFile(name string, data []byte) error {
	file, err := d.replaceFile(name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), d.sync())
}

// replaceFile atomically gives the named file the contents that write produces, and returns the
// file, still open. The replacement is durable after sync.
func (d directory) replaceFile(name string, write func(io.Writer) error) (vfs.File, error) {
	temporaryPath := d.join(name + temporarySuffix)
	file, err := d.fs.Create(temporaryPath, writeCategory)
	if err != nil {
		return nil, err
	}
	if err = write(file); err == nil {
		err = file.SyncData()
	}
	if err == nil {
		err = d.fs.Rename(temporaryPath, d.join(name))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), d.fs.Remove(temporaryPath))
	}
	return file, nil
}
