package archivenode

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
)

// A segment is an append-only file of log objects. Creating a file for each would cost three times the CPU time, and a second
// fsync (journal/wal-archive-cost.md). Each record starts at a multiple of blockBytes, so that no write touches the block of an
// acknowledged object, and a reader finds the next record after a corrupt one. A record is a header and the object:
//
//	checksum (4) | offset (8) | size (4) | CRC-32C of the object (4) | file name, padded with zeros (64)
//
// Integers are little-endian. The checksum is the CRC-32C of the segment's number and the rest of the header. The index
// file of a full segment repeats its headers, so that a start need not read the segment.
const (
	segmentPrefix = "segment-"
	indexSuffix   = ".index"

	maxSegmentBytes = 16 << 20
	maxObjectBytes  = 64 << 20 // as for an RPC
	blockBytes      = 4096
	sectorBytes     = 512
	nameOffset      = 20
	headerBytes     = nameOffset + 64
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type segment struct {
	number uint64
	path   string
	size   atomic.Int64 // of the file
	// objectCount is the number of listed objects in the segment. It belongs to objectDirectory.changeMutex.
	objectCount int
	// unreadableOffsets are the blocks that scanRecords could not read.
	unreadableOffsets []int64
}

func formatSegmentName(number uint64) string { return fmt.Sprintf("%s%016x", segmentPrefix, number) }

func parseSegmentName(fileName string) (number uint64, isSegment bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(fileName, segmentPrefix), 16, 64)
	return number, err == nil && fileName == formatSegmentName(number)
}

type recordHeader struct {
	fileName       string
	offset         int64
	size, checksum uint32
}

func (h *recordHeader) getEnd() int64 { return h.offset + headerBytes + int64(h.size) }

func alignToBlock(offset int64) int64 { return (offset + blockBytes - 1) / blockBytes * blockBytes }

func (s *segment) computeHeaderChecksum(encoded []byte) uint32 {
	return crc32.Update(crc32.Checksum(binary.LittleEndian.AppendUint64(nil, s.number), castagnoliTable), castagnoliTable, encoded[4:headerBytes])
}

func (s *segment) encodeHeader(header recordHeader) []byte {
	encoded := make([]byte, headerBytes)
	binary.LittleEndian.PutUint64(encoded[4:], uint64(header.offset))
	binary.LittleEndian.PutUint32(encoded[12:], header.size)
	binary.LittleEndian.PutUint32(encoded[16:], header.checksum)
	copy(encoded[nameOffset:], header.fileName)
	binary.LittleEndian.PutUint32(encoded, s.computeHeaderChecksum(encoded))
	return encoded
}

func (s *segment) parseHeader(encoded []byte) (header recordHeader, isValid bool) {
	if len(encoded) < headerBytes || binary.LittleEndian.Uint32(encoded) != s.computeHeaderChecksum(encoded) {
		return header, false
	}
	header = recordHeader{
		fileName: string(bytes.TrimRight(encoded[nameOffset:headerBytes], "\x00")),
		offset:   int64(binary.LittleEndian.Uint64(encoded[4:])),
		size:     binary.LittleEndian.Uint32(encoded[12:]),
		checksum: binary.LittleEndian.Uint32(encoded[16:]),
	}
	return header, header.offset >= 0 && header.offset < maxSegmentBytes && header.size <= maxObjectBytes
}

// readIndex returns nil unless the segment has a complete index file.
func (s *segment) readIndex(fileSystem vfs.FS) (headers []recordHeader) {
	index, _ := readFile(fileSystem, s.path+indexSuffix) // The segment itself has the same headers.
	for encoded := range slices.Chunk(index, headerBytes) {
		header, isValid := s.parseHeader(encoded)
		if !isValid {
			return nil
		}
		headers = append(headers, header)
	}
	if len(headers) == 0 || headers[len(headers)-1].fileName != "" {
		return nil
	}
	return headers[:len(headers)-1]
}

// scanRecords omits a last record that a crash has interrupted. hasCorruptTail means that the file ends with data which is
// neither a record nor what a crash leaves, and so may be an acknowledged object.
func (s *segment) scanRecords(file vfs.File) (headers []recordHeader, hasCorruptTail bool, err error) {
	encoded, recordEnd := make([]byte, headerBytes), int64(0)
	for offset := int64(0); offset < maxSegmentBytes; {
		count, err := file.ReadAt(encoded, offset)
		if errors.Is(err, io.EOF) && count < headerBytes {
			break
		} else if err != nil && count < headerBytes {
			if !durablefile.IsUnreadable(err) {
				return nil, false, err
			}
			s.unreadableOffsets = append(s.unreadableOffsets, offset)
		}
		if header, isValid := s.parseHeader(encoded[:count]); isValid && header.offset == offset {
			headers = append(headers, header)
			offset = alignToBlock(header.getEnd())
			recordEnd, hasCorruptTail = offset, false
			continue
		}
		if offset == recordEnd {
			hasCorruptTail = count < headerBytes || !isZero(encoded)
		}
		offset += blockBytes
	}
	if len(headers) == 0 {
		return nil, hasCorruptTail, nil
	}
	isTorn, err := isRecordTorn(file, headers[len(headers)-1])
	if isTorn {
		headers = headers[:len(headers)-1]
	}
	return headers, hasCorruptTail, err
}

// checkUnreadableBlock returns errMismatch if the unreadable block with the given rank, modulo their number, is readable now.
func (s *segment) checkUnreadableBlock(fileSystem vfs.FS, rank uint64) error {
	file, err := fileSystem.Open(s.path)
	if err != nil {
		return nil // It has been pruned, or still fails.
	}
	defer file.Close()
	offset := s.unreadableOffsets[rank%uint64(len(s.unreadableOffsets))]
	if _, err := file.ReadAt(make([]byte, headerBytes), offset); err != nil && !errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("%w: %s has become readable at offset %d", errMismatch, s.path, offset)
}

// isRecordTorn reports whether the file ends within the record, or the record fails its checksum and has a sector of zeros.
// Any other mismatch is a corrupt object, which stays listed.
func isRecordTorn(file vfs.File, header recordHeader) (bool, error) {
	info, err := file.Stat()
	if err != nil || info.Size() < header.getEnd() {
		return err == nil, err
	}
	record := make([]byte, header.getEnd()-header.offset)
	if count, err := file.ReadAt(record, header.offset); count < len(record) {
		if durablefile.IsUnreadable(err) {
			return false, nil
		}
		return false, err
	}
	return crc32.Checksum(record[headerBytes:], castagnoliTable) != header.checksum &&
		slices.ContainsFunc(slices.Collect(slices.Chunk(record, sectorBytes)), isZero), nil
}

func isZero(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }

// removeFiles may leave files, which only waste space until the next start lists them again.
func (s *segment) removeFiles(fileSystem vfs.FS) {
	_ = fileSystem.Remove(s.path + indexSuffix)
	_ = fileSystem.Remove(s.path)
}

// segmentWriter appends to a segment that it has created. No segment is continued after an error or a restart.
type segmentWriter struct {
	*segment
	fileSystem vfs.FS
	file       vfs.File
	index      []byte
}

func createSegment(fileSystem vfs.FS, directoryPath string, number uint64) (*segmentWriter, error) {
	created := &segment{number: number, path: fileSystem.PathJoin(directoryPath, formatSegmentName(number))}
	// A crash may have restored the index of a removed segment with the same number.
	if err := fileSystem.Remove(created.path + indexSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	file, err := fileSystem.Create(created.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := durablefile.SyncDirectory(fileSystem, directoryPath); err != nil {
		created.removeFiles(fileSystem)
		return nil, errors.Join(err, file.Close())
	}
	return &segmentWriter{segment: created, fileSystem: fileSystem, file: file}, nil
}

func (w *segmentWriter) isFull() bool { return alignToBlock(w.size.Load()) >= maxSegmentBytes }

// appendRecord makes one object durable.
//
// Recovery: a crash leaves the whole record, or one that scanRecords omits. After a failed fsync the page cache may contain
// data that no later fsync writes, so the header is erased.
func (w *segmentWriter) appendRecord(fileName string, data []byte) (recordHeader, error) {
	header := recordHeader{fileName: fileName, offset: alignToBlock(w.size.Load()), size: uint32(len(data)), checksum: crc32.Checksum(data, castagnoliTable)}
	if err := checkFileSize(w.fileSystem, w.path, w.size.Load()); err != nil {
		return header, err
	}
	encoded := w.encodeHeader(header)
	w.index = append(w.index, encoded...)
	_, err := w.file.WriteAt(encoded, header.offset)
	if err == nil {
		_, err = w.file.WriteAt(data, header.offset+headerBytes)
	}
	if err == nil {
		err = w.file.SyncData()
	}
	if err != nil {
		_, _ = w.file.WriteAt(make([]byte, headerBytes), header.offset)
		return header, err
	}
	w.size.Store(header.getEnd())
	return header, checkFileSize(w.fileSystem, w.path, header.getEnd()) // Writes to a deleted or replaced file succeed.
}

// writeIndex follows the last successful append. The index ends with a header without a name, and need not be durable.
func (w *segmentWriter) writeIndex() {
	if file, err := w.fileSystem.Create(w.path+indexSuffix, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.WriteAt(append(w.index, w.encodeHeader(recordHeader{})...), 0)
		_ = file.Close()
	}
}
