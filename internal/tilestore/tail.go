package tilestore

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/mtc"
)

const (
	tailName       = "tail"
	tailHeaderSize = 8 + 2 + 4 // first index, entry count, bundle length
)

// tailRecord holds entries of one tile. A record of TileWidth entries has a compressed bundle and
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

// parseTailRecord returns the record at the start of data and its length, or 0 if it is not intact.
func parseTailRecord(data []byte) (tailRecord, int) {
	if len(data) < tailHeaderSize {
		return tailRecord{}, 0
	}
	bundleOffset := tailHeaderSize + hashSize*int(binary.BigEndian.Uint16(data[8:]))
	length := int64(bundleOffset) + int64(binary.BigEndian.Uint32(data[10:])) + checksumSize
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
// It skips the records of sealed segments.
func (s *Store) replayTail() error {
	sealedSize := s.size
	data, err := s.directory.readFile(tailName)
	for len(data) > 0 && err == nil {
		record, length := parseTailRecord(data)
		if length == 0 || record.firstIndex >= sealedSize && !s.replayRecord(record) {
			s.logger.Warn("ignoring the end of the tile store's tail file: it is incomplete, damaged or superseded",
				"directory", s.directory.path, "size", s.size, "ignored_bytes", len(data))
			break
		}
		data = data[length:]
	}
	return err
}

// replayRecord applies record if it continues the log.
func (s *Store) replayRecord(record tailRecord) bool {
	count, width := len(record.leafHashes), s.size%TileWidth
	if count == TileWidth && record.firstIndex == s.size-width && len(record.bundle) > 0 {
		s.extendLog(func(m *memorySegment) { m.completeTile(bytes.Clone(record.bundle), record.leafHashes) })
		return true
	}
	if count == 0 || int(width)+count >= TileWidth || record.firstIndex != s.size {
		return false
	}
	entries, err := mtc.ParseBundle(record.bundle, count)
	if err == nil {
		s.extendLog(func(m *memorySegment) { m.appendEntries(entries, record.leafHashes) })
	}
	return err == nil
}

// tailWriter appends to the tail file.
type tailWriter struct {
	file         vfs.File
	firstIndex   uint64 // of the last segment in the file
	entryCount   int    // entries of that segment that the file holds
	partialBytes int    // length of the bundle of the last entryCount%TileWidth of them
	buffer       []byte // reused between writes
}

// replaceTail starts a tail file that holds segments.
//
// Recovery: a crash leaves the old tail file or the new one, and each holds every synchronized
// entry that is not in a durable segment file.
func replaceTail(d directory, segments []segmentSnapshot) (*tailWriter, error) {
	t := &tailWriter{}
	file, err := d.replaceFile(tailName, func(w io.Writer) error {
		_, err := w.Write(t.encodeRecords(segments))
		return err
	})
	if err != nil {
		return nil, err
	}
	t.file = file
	return t, d.sync()
}

// appendRecords makes the entries of segments durable.
//
// Recovery: replayTail stops at the first incomplete record, which follows all synchronized ones.
func (t *tailWriter) appendRecords(segments []segmentSnapshot) error {
	data := t.encodeRecords(segments)
	if len(data) == 0 {
		return nil
	}
	if _, err := t.file.Write(data); err != nil {
		return err
	}
	return t.file.SyncData()
}

// encodeRecords returns the records of the entries that the file lacks, and counts them as written.
func (t *tailWriter) encodeRecords(segments []segmentSnapshot) []byte {
	t.buffer = t.buffer[:0]
	for _, segment := range segments {
		if segment.firstIndex > t.firstIndex {
			t.firstIndex, t.entryCount, t.partialBytes = segment.firstIndex, 0, 0
		}
		if segment.firstIndex == t.firstIndex {
			t.buffer = t.encodeSegmentRecords(t.buffer, segment)
		}
	}
	return t.buffer
}

// encodeSegmentRecords appends to data the records of segment from entryCount on.
func (t *tailWriter) encodeSegmentRecords(data []byte, segment segmentSnapshot) []byte {
	appendRecord := func(start, end int, bundle []byte) {
		data = tailRecord{segment.firstIndex + uint64(start), segment.leaves[start:end], bundle}.appendTo(data)
		t.entryCount = end
	}
	firstTile := t.entryCount / TileWidth
	compressBundles(segment.bundles[firstTile:])
	for tile := firstTile; tile < len(segment.bundles); tile++ {
		appendRecord(tile*TileWidth, (tile+1)*TileWidth, segment.bundles[tile].compress())
		t.partialBytes = 0
	}
	if t.entryCount < len(segment.leaves) {
		appendRecord(t.entryCount, len(segment.leaves), segment.partial[t.partialBytes:])
		t.partialBytes = len(segment.partial)
	}
	return data
}

// closeTail makes the next Sync start a new tail file. The caller holds syncMutex.
func (s *Store) closeTail() error {
	tail := s.tail
	if s.tail = nil; tail == nil {
		return nil
	}
	return tail.file.Close()
}
