package tilestore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/mtc"
)

const (
	tailName       = "tail"
	tailHeaderSize = 8 + 2 + 4 // first index, entry count, bundle length
	// tileRecordPrefixSize is the offset of the bundle in the record of a full tile.
	tileRecordPrefixSize = tailHeaderSize + TileWidth*hashSize
	// defaultResidentBytes of the tail file contain a whole segment of ordinary entries more than twice.
	defaultResidentBytes = 64 << 20
	// tailWriteSize is the amount of records at which a Sync writes them before it encodes more.
	tailWriteSize = 8 << 20
)

// tailRecord contains entries of one tile. A record of TileWidth entries has a compressed bundle and
// supersedes the tile's earlier records. Any other has an uncompressed bundle and leaves the tile
// partial.
type tailRecord struct {
	firstIndex uint64
	leafHashes []mtc.Hash
	bundle     []byte
}

func (r tailRecord) appendTo(data []byte) []byte {
	start := len(data)
	data = binary.BigEndian.AppendUint64(data, r.firstIndex)
	data = binary.BigEndian.AppendUint16(data, uint16(len(r.leafHashes)))
	data = binary.BigEndian.AppendUint32(data, uint32(len(r.bundle)))
	data = append(AppendHashes(data, r.leafHashes), r.bundle...)
	return appendChecksum(data, start, 0)
}

// measureTailRecord returns where the bundle of the record with header starts, and the record's length.
func measureTailRecord(header []byte) (bundleOffset int, length int64) {
	bundleOffset = tailHeaderSize + hashSize*int(binary.BigEndian.Uint16(header[8:]))
	return bundleOffset, int64(bundleOffset) + int64(binary.BigEndian.Uint32(header[10:])) + checksumSize
}

// parseTailRecord returns the record at the start of data and its length, or 0 if it is not intact.
func parseTailRecord(data []byte) (tailRecord, int) {
	if len(data) < tailHeaderSize {
		return tailRecord{}, 0
	}
	bundleOffset, length := measureTailRecord(data)
	if length > int64(len(data)) {
		return tailRecord{}, 0
	}
	body, ok := verifyChecksum(data[:length], 0)
	if !ok {
		return tailRecord{}, 0
	}
	return tailRecord{
		firstIndex: binary.BigEndian.Uint64(body),
		leafHashes: mtc.AppendHashes(nil, body[tailHeaderSize:bundleOffset]),
		bundle:     body[bundleOffset:],
	}, int(length)
}

// replayTail appends the longest run of intact records that continues the sealed segments.
func (w *logWriter) replayTail() error {
	file, err := durablefile.OpenCorrupt(w.directory.fs, w.directory.join(tailName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	source := bufio.NewReaderSize(file, int(min(file.Size, writeBufferSize)))
	var data []byte
	for offset := int64(0); offset < file.Size; offset += int64(len(data)) {
		if data, err = readTailRecord(data[:0], source, file.Size-offset); err != nil {
			return err
		}
		record, length := parseTailRecord(data)
		if length == 0 || !w.replayRecord(record, offset) {
			w.logger.Warn("ignoring the end of the tile store's tail file: it is incomplete, corrupt or superseded",
				"directory", w.directory.path, "size", w.segments.size, "ignored_bytes", file.Size-offset)
			break
		}
	}
	return nil
}

// readTailRecord reads the next record into buffer, or nothing if its length is impossible.
func readTailRecord(buffer []byte, source *bufio.Reader, remainingBytes int64) ([]byte, error) {
	if remainingBytes < tailHeaderSize {
		return nil, nil
	}
	header, err := source.Peek(tailHeaderSize)
	if err != nil {
		return nil, err
	}
	_, length := measureTailRecord(header)
	if length > min(remainingBytes, 2*MaxBundleSize) {
		return nil, nil
	}
	buffer = slices.Grow(buffer, int(length))[:length]
	_, err = io.ReadFull(source, buffer)
	return buffer, err
}

// replayRecord applies the record at offset if it continues the log.
func (w *logWriter) replayRecord(record tailRecord, offset int64) bool {
	count, width := len(record.leafHashes), w.segments.size%TileWidth
	if count == TileWidth && record.firstIndex == w.segments.size-width && len(record.bundle) > 0 {
		w.segments.extendLog(func(m *memorySegment) {
			m.completeTile(bytes.Clone(record.bundle), record.leafHashes)
			m.bundles[len(m.bundles)-1].moveTo(w.directory, offset+tileRecordPrefixSize, w.residentBytes)
		})
		return true
	}
	if count == 0 || int(width)+count >= TileWidth || record.firstIndex != w.segments.size {
		return false
	}
	entries, err := mtc.ParseBundle(record.bundle, count)
	if err == nil {
		w.segments.extendLog(func(m *memorySegment) { m.appendEntries(entries, record.leafHashes) })
	}
	return err == nil
}

// tailWriter appends to the tail file of one segment.
type tailWriter struct {
	directory     directory
	residentBytes int64
	file          vfs.File
	size          int64
	bundleOffsets []int64 // of the full tiles of the last writeRecords
	entryCount    int     // entries of the segment that the file contains
	partialBytes  int     // length of the bundle of the last entryCount%TileWidth of them
	buffer        []byte  // reused between writes
}

// replaceTail starts a tail file that contains segment.
//
// Recovery: a crash leaves the old tail file or the new one, and each contains every synchronized
// entry that is not in a durable segment file.
func (w *logWriter) replaceTail(segment segmentSnapshot) (*tailWriter, error) {
	t := &tailWriter{directory: w.directory, residentBytes: w.residentBytes}
	file, err := w.directory.replaceFile(tailName, func(file io.Writer) error { return t.writeRecords(file, segment) })
	if err != nil {
		return nil, err
	}
	t.file = file
	t.moveBundles(segment)
	return t, w.directory.sync()
}

// appendRecords makes the entries of segment durable.
//
// Recovery: replayTail stops at the first incomplete record, which follows all synchronized ones.
func (t *tailWriter) appendRecords(segment segmentSnapshot) error {
	if len(segment.leaves) == t.entryCount {
		return nil
	}
	err := t.writeRecords(t.file, segment)
	if err == nil {
		err = t.file.SyncData()
	}
	if err == nil {
		t.moveBundles(segment)
	}
	return err
}

// moveBundles lets the bundles of the last writeRecords spill, once they are durable in the tail file.
func (t *tailWriter) moveBundles(segment segmentSnapshot) {
	for i, bundle := range segment.bundles[len(segment.bundles)-len(t.bundleOffsets):] {
		bundle.moveTo(t.directory, t.bundleOffsets[i], t.residentBytes)
	}
}

// writeRecords writes the entries of segment from entryCount on.
func (t *tailWriter) writeRecords(w io.Writer, segment segmentSnapshot) error {
	t.bundleOffsets = t.bundleOffsets[:0]
	appendRecord := func(start, end int, bundle []byte) {
		t.buffer = tailRecord{segment.firstIndex + uint64(start), segment.leaves[start:end], bundle}.appendTo(t.buffer)
		t.entryCount = end
	}
	firstTile := t.entryCount / TileWidth
	compressBundles(segment.bundles[firstTile:])
	for tile := firstTile; tile < len(segment.bundles); tile++ {
		compressed, isLost, err := segment.bundles[tile].loadForWrite()
		if err == nil && len(t.buffer) >= tailWriteSize {
			err = t.writeBuffer(w)
		}
		if err != nil {
			return err
		}
		t.bundleOffsets = append(t.bundleOffsets, t.size+int64(len(t.buffer))+tileRecordPrefixSize)
		appendRecord(tile*TileWidth, (tile+1)*TileWidth, compressed)
		invalidateChecksum(t.buffer, isLost)
		t.partialBytes = 0
	}
	if t.entryCount < len(segment.leaves) {
		appendRecord(t.entryCount, len(segment.leaves), segment.partial[t.partialBytes:])
		t.partialBytes = len(segment.partial)
	}
	return t.writeBuffer(w)
}

func (t *tailWriter) writeBuffer(w io.Writer) error {
	_, err := w.Write(t.buffer)
	t.size, t.buffer = t.size+int64(len(t.buffer)), t.buffer[:0]
	return err
}

// closeTail makes the next Sync start a new tail file. The caller holds syncMutex.
func (w *logWriter) closeTail() error {
	tail := w.tail
	if w.tail = nil; tail == nil {
		return nil
	}
	return tail.file.Close()
}
