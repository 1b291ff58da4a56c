package tilestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"

	"heliotrope.example/mtca/mtc"
)

const (
	// MaxEntrySize is the largest entry that a bundle's 16-bit length prefix can describe.
	MaxEntrySize = mtc.MaxEntrySize
	// MaxBundleSize bounds an entry bundle, compressed or not: it leaves room for the framing
	// that gzip adds to incompressible entries.
	MaxBundleSize = TileWidth*(2+MaxEntrySize) + 1<<16

	// See journal/tile-store-compression.md.
	compressionLevel = gzip.BestSpeed
)

var (
	gzipWriters = sync.Pool{New: func() any {
		writer, _ := gzip.NewWriterLevel(nil, compressionLevel) // fails only for an invalid level
		return writer
	}}
	gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}
)

// EncodeBundle appends entries to destination as an entry bundle (tlog-tiles, "Log entries").
// No entry may exceed MaxEntrySize.
func EncodeBundle(destination []byte, entries [][]byte) []byte {
	for _, entry := range entries {
		destination = binary.BigEndian.AppendUint16(destination, uint16(len(entry)))
		destination = append(destination, entry...)
	}
	return destination
}

// AppendGzipMember appends data to destination as one gzip member. A concatenation of members is
// a gzip stream (RFC 1952, section 2.2), so they can surround the results of ReadBundle.
func AppendGzipMember(destination, data []byte) []byte {
	buffer := bytes.NewBuffer(destination)
	_ = WriteGzipMember(buffer, func(member io.Writer) error { // writes to a bytes.Buffer do not fail
		_, err := member.Write(data)
		return err
	})
	return buffer.Bytes()
}

// WriteGzipMember compresses all that write writes into one gzip member.
func WriteGzipMember(destination io.Writer, write func(member io.Writer) error) error {
	writer := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	writer.Reset(destination)
	if err := write(writer); err != nil {
		return err
	}
	return writer.Close()
}

// DecompressBundle returns the contents of a gzip stream, up to MaxBundleSize bytes.
func DecompressBundle(compressed []byte) ([]byte, error) {
	reader := gzipReaders.Get().(*gzip.Reader)
	defer gzipReaders.Put(reader)
	if err := reader.Reset(bytes.NewBuffer(compressed)); err != nil {
		return nil, fmt.Errorf("decompress entry bundle: %w", err)
	}
	// The last field of a member is its uncompressed size. It is only a hint for the allocation.
	const maxDeflateRatio = 1032
	sizeHint := min(int(binary.LittleEndian.Uint32(compressed[len(compressed)-4:])), maxDeflateRatio*len(compressed), MaxBundleSize)
	buffer := bytes.NewBuffer(make([]byte, 0, sizeHint+bytes.MinRead))
	if _, err := buffer.ReadFrom(io.LimitReader(reader, MaxBundleSize+1)); err != nil {
		return nil, fmt.Errorf("decompress entry bundle: %w", err)
	}
	if buffer.Len() > MaxBundleSize {
		return nil, errors.New("decompress entry bundle: larger than any valid bundle")
	}
	return buffer.Bytes(), nil
}

// DecodeBundle returns the TileWidth entries of a compressed full bundle.
func DecodeBundle(compressed []byte) ([][]byte, error) {
	data, err := DecompressBundle(compressed)
	if err != nil {
		return nil, err
	}
	return mtc.ParseBundle(data, TileWidth)
}
