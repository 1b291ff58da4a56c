package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/raftgroup/storage"
)

const sectorBytes = 512

// CheckFiles returns the log that a start would find.
func CheckFiles(fs vfs.FS, directory string) (*Log, error) {
	w, log := &Writer{fs: fs, directory: directory}, &Log{}
	numbers, err := w.listSegments()
	if err != nil {
		return nil, err
	}
	for i, number := range numbers {
		path := w.GetSegmentPath(number)
		contents, err := storage.ReadFile(fs, path)
		if err != nil {
			return nil, err
		}
		if _, err := w.replaySegment(log, number, contents); err != nil {
			return nil, fmt.Errorf("%w: %s: %w", storage.ErrCorrupt, path, err)
		}
		if offset := findInvalidRecord(contents); offset < len(contents) && (i < len(numbers)-1 || !isTornWrite(contents, offset)) {
			return nil, fmt.Errorf("%w: %s fails its checksum at offset %d", storage.ErrCorrupt, path, offset)
		}
	}
	return log, nil
}

// findInvalidRecord returns the offset of the first record that fails its checksum, or the length of contents.
func findInvalidRecord(contents []byte) (offset int) {
	for _, size := parseRecord(contents); size > 0; _, size = parseRecord(contents[offset:]) {
		offset += size
	}
	return offset
}

// isTornWrite reports whether the invalid record at offset is what an interrupted append leaves: the file ends
// within it, or has only zeros from within it. A flipped bit in its length would look like the former.
func isTornWrite(contents []byte, offset int) bool {
	writtenEnd := max(offset, len(bytes.TrimRight(contents, "\x00")))
	if writtenEnd == offset || len(contents)-offset < recordHeaderBytes {
		return true
	}
	rest := bytes.Clone(contents[offset:])
	length := binary.LittleEndian.Uint32(rest)
	for bit := range 32 {
		binary.LittleEndian.PutUint32(rest, length^1<<bit)
		if _, size := parseRecord(rest); size > 0 {
			return false
		}
	}
	return int64(offset)+RecordPrefixBytes+int64(length) > int64(min(len(contents), (writtenEnd+sectorBytes-1)/sectorBytes*sectorBytes))
}
