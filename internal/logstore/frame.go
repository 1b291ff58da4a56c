package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
)

// Each file of this package is fileMagic followed by frames. A frame is a header and one MessagePack
// record, which covers an interval of log indexes or event positions. The header contains, in big-endian
// order, the interval's start and end (8 bytes each), and the payload size, the payload's CRC-32 and
// the CRC-32 of the preceding fields (4 bytes each).
const (
	formatVersion = 1
	// The magic contains the version twice, so that a flipped bit does not pass for a newer format.
	versionBase     = 'b'
	fileMagic       = "mtcare" + string(versionBase+formatVersion) + string(rune(formatVersion))
	frameHeaderSize = 28
	maxPayloadSize  = 64 << 20
)

// frame locates one record in its file.
type frame struct {
	start, end uint64
	offset     int64 // of the header
	size       uint32
	checksum   uint32
}

func (f frame) nextOffset() int64 { return f.offset + frameHeaderSize + int64(f.size) }

// writeFrame writes record at offset.
func writeFrame(file io.WriterAt, offset int64, start, end uint64, record msgp.MarshalSizer) (frame, error) {
	return writePayload(file, offset, start, end, rpc.Encode(record))
}

func writePayload(file io.WriterAt, offset int64, start, end uint64, payload []byte) (frame, error) {
	written := frame{start, end, offset, uint32(len(payload)), crc32.ChecksumIEEE(payload)}
	return written, written.write(file, payload)
}

func (f frame) write(file io.WriterAt, payload []byte) error {
	encoded := make([]byte, 0, frameHeaderSize+len(payload))
	encoded = binary.BigEndian.AppendUint64(encoded, f.start)
	encoded = binary.BigEndian.AppendUint64(encoded, f.end)
	encoded = binary.BigEndian.AppendUint32(encoded, f.size)
	encoded = binary.BigEndian.AppendUint32(encoded, f.checksum)
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
	_, err := file.WriteAt(append(encoded, payload...), f.offset)
	return err
}

func classifyReadError(err error) error {
	if durablefile.IsUnreadable(err) {
		return fmt.Errorf("%w: %w", tilestore.ErrCorrupt, err)
	}
	return err
}

// readPayload returns the frame's payload, or tilestore.ErrCorrupt if it is truncated or corrupt.
func (f frame) readPayload(file io.ReaderAt) ([]byte, error) {
	payload := make([]byte, f.size)
	count, err := file.ReadAt(payload, f.offset+frameHeaderSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, classifyReadError(err)
	}
	if count < len(payload) || crc32.ChecksumIEEE(payload) != f.checksum {
		return nil, fmt.Errorf("%w: record [%d, %d) does not match its checksum", tilestore.ErrCorrupt, f.start, f.end)
	}
	return payload, nil
}

// scanFrames returns the contiguous frames of a file whose first record begins at start.
// It stops at the first header that is missing or corrupt, and does not read payloads.
func scanFrames(file io.ReaderAt, start uint64) ([]frame, error) {
	var header [frameHeaderSize]byte
	magic := header[:len(fileMagic)]
	if _, err := file.ReadAt(magic, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, classifyReadError(err)
	}
	name, version := len(magic)-2, magic[len(magic)-1]
	if string(magic[:name]) == fileMagic[:name] && magic[name] == versionBase+version && version > formatVersion {
		return nil, fmt.Errorf("file has format version %d; this program reads version %d", version, formatVersion)
	}
	if !bytes.Equal(magic, []byte(fileMagic)) {
		return nil, fmt.Errorf("%w: file begins with %q, expected %q", tilestore.ErrCorrupt, magic, fileMagic)
	}
	frames := []frame{}
	for offset := int64(len(fileMagic)); ; {
		next, isIntact, err := readHeader(file, &header, offset)
		if err != nil {
			return nil, err
		}
		if !isIntact || next.start != start {
			return frames, nil
		}
		frames = append(frames, next)
		start, offset = next.end, next.nextOffset()
	}
}

// readHeader reads the header at offset into buffer.
func readHeader(file io.ReaderAt, buffer *[frameHeaderSize]byte, offset int64) (parsed frame, isIntact bool, err error) {
	count, err := file.ReadAt(buffer[:], offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return parsed, false, classifyReadError(err)
	}
	parsed = frame{
		start: binary.BigEndian.Uint64(buffer[0:]), end: binary.BigEndian.Uint64(buffer[8:]), offset: offset,
		size: binary.BigEndian.Uint32(buffer[16:]), checksum: binary.BigEndian.Uint32(buffer[20:]),
	}
	hasChecksum := count == frameHeaderSize && crc32.ChecksumIEEE(buffer[:24]) == binary.BigEndian.Uint32(buffer[24:])
	return parsed, hasChecksum && parsed.start < parsed.end && parsed.size <= maxPayloadSize, nil
}

// openForAppend opens or creates a file for recoverFrames.
func openForAppend(fs vfs.FS, path string) (vfs.File, error) {
	if err := durablefile.ReplaceUnreadable(fs, path); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

// recoverFrames returns the frames of file before the first corrupt one, which later appends
// overwrite. It writes them again, because what it reads may be only in the page cache, even marked
// clean by a failed fsync. They are durable after the file's next Sync.
func recoverFrames(file vfs.File, start uint64) ([]frame, error) {
	frames, err := scanFrames(file, start)
	if err != nil && !errors.Is(err, tilestore.ErrCorrupt) {
		return nil, err
	}
	if _, err := file.WriteAt([]byte(fileMagic), 0); err != nil {
		return nil, err
	}
	intact := []frame{}
	for _, candidate := range frames {
		payload, err := candidate.readPayload(file)
		if errors.Is(err, tilestore.ErrCorrupt) {
			break
		} else if err == nil {
			err = candidate.write(file, payload)
		}
		if err != nil {
			return nil, err
		}
		intact = append(intact, candidate)
	}
	return intact, nil
}

// readRecord decodes the payload of source.
func readRecord[T any, P rpc.Message[T]](file io.ReaderAt, source frame) (*T, error) {
	payload, err := source.readPayload(file)
	if err != nil {
		return nil, err
	}
	return rpc.Decode[T, P](payload)
}
