package writebuffer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// errUseDatabase means that only Pebble can serve a lookup.
var errUseDatabase = errors.New("the lookup needs the database")

// maxCandidateBlocks bounds the blocks that one lookup reads because their abbreviated separators are equal.
const maxCandidateBlocks = 2

var filterPolicy = bloom.FilterPolicy(10) // A lookup takes the number of probes from the filter, not from this value.

// fileIndex locates the data blocks of one of Pebble's files, with 12 bytes of memory per block. It is immutable.
type fileIndex struct {
	file         vfs.File
	checksumType block.ChecksumType
	// prefix starts all keys of the file.
	prefix []byte
	// Block i spans offsets[i] to offsets[i+1], and none of its abbreviated keys exceeds separators[i].
	separators []uint64
	offsets    []uint32
	filter     []byte // nil if the file has none, or is in the lowest level
}

// blockReader has the buffers for reading one block at a time.
type blockReader struct {
	stored, decompressed []byte
	decoder              colblk.DataBlockDecoder
	iterator             colblk.DataBlockIter
}

var blockReaders = sync.Pool{New: func() any { return new(blockReader) }}

// loadFileIndex returns errUseDatabase for a file with more than point records in contiguous columnar blocks. It does not close file.
func loadFileIndex(options *pebble.Options, file vfs.File, described *storedFile) (*fileIndex, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions()) // It owns nothing but file.
	if err != nil {
		return nil, err
	}
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	if !layout.Format.BlockColumnar() || layout.RangeDel.Length+layout.RangeKey.Length+layout.ValueIndex.Length > 0 || readable.Size() > math.MaxUint32 {
		return nil, errUseDatabase
	}
	x := &fileIndex{
		file: file, checksumType: reader.BlockReader().ChecksumType(), prefix: findCommonPrefix(described.smallest, described.largest),
		separators: make([]uint64, 0, len(layout.Data)), offsets: make([]uint32, 1, len(layout.Data)+1),
	}
	buffers := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(buffers)
	for _, handle := range layout.Index {
		if err := x.addIndexBlock(options, buffers, handle); err != nil {
			return nil, err
		}
	}
	if handle, hasFilter := layout.FilterByName("fullfilter." + filterPolicy.Name()); hasFilter && !described.isLowest {
		x.filter, err = x.readBlock(new(blockReader), handle)
	}
	return x, err
}

func findCommonPrefix(x, y []byte) []byte {
	size := 0
	for size < min(len(x), len(y)) && x[size] == y[size] {
		size++
	}
	return x[:size]
}

func (x *fileIndex) addIndexBlock(options *pebble.Options, buffers *blockReader, handle block.Handle) error {
	encoded, err := x.readBlock(buffers, handle)
	if err != nil {
		return err
	}
	var entries colblk.IndexIter
	if err := entries.Init(options.Comparer, encoded, sstable.NoTransforms); err != nil {
		return err
	}
	for isValid := entries.First(); isValid; isValid = entries.Next() {
		data, err := entries.BlockHandleWithProperties()
		if err != nil || data.Offset != uint64(x.offsets[len(x.offsets)-1]) {
			return errors.Join(errUseDatabase, err)
		}
		x.separators = append(x.separators, x.abbreviateKey(entries.Separator()))
		x.offsets = append(x.offsets, uint32(data.Offset+data.Length+block.TrailerLen))
	}
	return nil
}

// abbreviateKey preserves the order of keys that are not below the file's smallest one, but makes some equal.
func (x *fileIndex) abbreviateKey(key []byte) uint64 {
	suffix, hasPrefix := bytes.CutPrefix(key, x.prefix)
	if !hasPrefix {
		return math.MaxUint64
	}
	var padded [8]byte
	copy(padded[:], suffix)
	return binary.BigEndian.Uint64(padded[:])
}

func (x *fileIndex) countBytes() int64 {
	return int64(8*cap(x.separators) + 4*cap(x.offsets) + cap(x.filter))
}

// readBlock returns verified and decompressed contents, which are valid until the next use of buffers.
func (x *fileIndex) readBlock(buffers *blockReader, handle block.Handle) ([]byte, error) {
	size := int(handle.Length + block.TrailerLen)
	buffers.stored = slices.Grow(buffers.stored[:0], size)[:size]
	if readCount, err := x.file.ReadAt(buffers.stored, int64(handle.Offset)); readCount < size {
		return nil, errors.Join(errUseDatabase, err)
	}
	if err := block.ValidateChecksum(x.checksumType, buffers.stored, handle); err != nil {
		return nil, err
	}
	contents, compression := buffers.stored[:handle.Length], block.CompressionIndicator(buffers.stored[handle.Length])
	if compression == block.NoCompressionIndicator {
		return contents, nil
	}
	size, err := block.DecompressedLen(compression, contents)
	if err != nil {
		return nil, err
	}
	buffers.decompressed = slices.Grow(buffers.decompressed[:0], size)[:size]
	return buffers.decompressed, block.DecompressInto(compression, contents, buffers.decompressed)
}

// findValue is layerView.findValue for a key within the bounds of the file.
func (x *fileIndex) findValue(options *pebble.Options, key []byte) (value []byte, isDecided bool, err error) {
	if x.filter != nil && !filterPolicy.MayContain(pebble.TableFilter, x.filter, key) {
		return nil, false, nil
	}
	abbreviated := x.abbreviateKey(key)
	first, _ := slices.BinarySearch(x.separators, abbreviated)
	if first+maxCandidateBlocks <= len(x.separators) && x.separators[first+maxCandidateBlocks-1] == abbreviated {
		return nil, false, errUseDatabase
	}
	buffers := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(buffers)
	schema := options.KeySchemas[options.KeySchema]
	for i := first; i < len(x.separators) && (i == first || x.separators[i-1] == abbreviated); i++ {
		encoded, err := x.readBlock(buffers, block.Handle{Offset: uint64(x.offsets[i]), Length: uint64(x.offsets[i+1]-x.offsets[i]) - block.TrailerLen})
		if err != nil {
			return nil, false, err
		}
		buffers.decoder.Init(schema, encoded)
		buffers.iterator.InitOnce(schema, options.Comparer, nil)
		if err := buffers.iterator.Init(&buffers.decoder, sstable.NoTransforms); err != nil {
			return nil, false, err
		}
		switch found := buffers.iterator.SeekGE(key, 0); {
		case found == nil:
		case !bytes.Equal(found.K.UserKey, key):
			return nil, false, nil
		case found.Kind() == pebble.InternalKeyKindSet, found.Kind() == pebble.InternalKeyKindSetWithDelete:
			return append([]byte{}, found.InPlaceValue()...), true, nil
		case found.Kind() == pebble.InternalKeyKindDelete:
			return nil, true, nil
		default:
			return nil, false, errUseDatabase
		}
	}
	return nil, false, nil
}
