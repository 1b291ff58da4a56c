package tilestore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"heliotrope.example/mtca/internal/durablefile"
)

// errSpillLost means that the tail file does not have a spilled bundle: it is corrupt, or has just been replaced.
var errSpillLost = errors.New("the tail file has lost an entry bundle")

// memoryBundle is a full bundle that is compressed once, by the first caller that needs it. Once it
// is in the tail file, it may be spilled: its memory is released, and each use reads it again.
type memoryBundle struct {
	mutex      sync.Mutex
	raw        []byte // exactly one of raw, compressed and spill is not nil
	compressed []byte
	spill      *bundleLocation
	isCorrupt  atomic.Bool // a read has found the spilled bundle corrupt
}

// bundleLocation is the position of a compressed bundle in the tail file, or in the file of a repair.
type bundleLocation struct {
	directory directory
	fileName  string
	offset    int64
	length    int
	checksum  uint32
}

func locateBundle(d directory, offset int64, compressed []byte) *bundleLocation {
	return &bundleLocation{d, tailName, offset, len(compressed), crc32.Checksum(compressed, castagnoliTable)}
}

// read opens the file each time, which costs little beside the megabytes of a bundle that is worth spilling.
func (l *bundleLocation) read() ([]byte, error) {
	data := make([]byte, l.length)
	file, err := l.directory.fs.Open(l.directory.join(l.fileName))
	if err == nil {
		if _, err = file.ReadAt(data, l.offset); errors.Is(err, io.EOF) {
			err = nil // The checksum tells.
		}
		err = errors.Join(err, file.Close())
	}
	if errors.Is(err, fs.ErrNotExist) || durablefile.IsUnreadable(err) || err == nil && crc32.Checksum(data, castagnoliTable) != l.checksum {
		return nil, errors.Join(fmt.Errorf("%w at offset %d", errSpillLost, l.offset), err)
	}
	return data, err
}

// compress returns the length of the compressed bundle.
func (b *memoryBundle) compress() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.raw != nil {
		b.compressed = AppendGzipMember(make([]byte, 0, len(b.raw)/3), b.raw)
		b.raw = nil
	}
	if b.spill != nil {
		return b.spill.length
	}
	return len(b.compressed)
}

// getRaw returns the uncompressed bundle, or nil once it is compressed.
func (b *memoryBundle) getRaw() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.raw
}

// load returns the compressed bundle.
func (b *memoryBundle) load() ([]byte, error) {
	b.compress()
	b.mutex.Lock()
	compressed, spill := b.compressed, b.spill
	b.mutex.Unlock()
	if spill != nil {
		return spill.read()
	}
	return compressed, nil
}

// loadForWrite is load for a copy to another file. For a lost bundle it returns zeros, which the caller writes with
// a wrong checksum: the corruption then gets the usual repair, and does not stop every later write.
func (b *memoryBundle) loadForWrite() (compressed []byte, isLost bool, err error) {
	if compressed, err = b.load(); errors.Is(err, errSpillLost) {
		b.isCorrupt.Store(true)
		return make([]byte, b.compress()), true, nil
	}
	return compressed, false, err
}

// invalidateChecksum changes the checksum at the end of data if isLost.
func invalidateChecksum(data []byte, isLost bool) {
	if isLost {
		data[len(data)-1] ^= 1
	}
}

// moveTo records the bundle's position in the current tail file, and spills it if that is beyond residentBytes.
func (b *memoryBundle) moveTo(d directory, offset, residentBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.spill != nil {
		b.spill = &bundleLocation{d, tailName, offset, b.spill.length, b.spill.checksum}
	} else if offset >= residentBytes {
		b.spill, b.compressed = locateBundle(d, offset, b.compressed), nil
	}
}

// restoreCompressed replaces a spilled bundle by a copy in memory. The caller holds syncMutex.
func (b *memoryBundle) restoreCompressed(compressed []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.compressed, b.spill = compressed, nil
}
