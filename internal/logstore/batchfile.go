package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
)

// A batch file is batchFileMagic followed by frames. A frame is a header and one encoded batch
// record. The header holds, in big-endian order, the record's start and end index (8 bytes each),
// and the payload size, the payload's CRC-32 and the CRC-32 of the preceding fields (4 bytes each).
const (
	batchFileMagic  = "mtcabat\x01" // the last byte is the format version
	frameHeaderSize = 28
	maxPayloadSize  = 64 << 20
)

// frame locates one batch record in its file.
type frame struct {
	start, end uint64
	offset     int64 // of the header
	size       uint32
	checksum   uint32
}

func (f frame) nextOffset() int64 { return f.offset + frameHeaderSize + int64(f.size) }

// writeFrame writes record at offset.
func writeFrame(file io.WriterAt, offset int64, record *sequencerapi.BatchRecord) (frame, error) {
	payload := rpc.Encode(record)
	written := frame{record.Start, record.End, offset, uint32(len(payload)), crc32.ChecksumIEEE(payload)}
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

// readPayload returns the frame's payload, or tilestore.ErrCorrupt if it is truncated or damaged.
func (f frame) readPayload(file io.ReaderAt) ([]byte, error) {
	payload := make([]byte, f.size)
	count, err := file.ReadAt(payload, f.offset+frameHeaderSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if count < len(payload) || crc32.ChecksumIEEE(payload) != f.checksum {
		return nil, fmt.Errorf("%w: batch record [%d, %d) does not match its checksum", tilestore.ErrCorrupt, f.start, f.end)
	}
	return payload, nil
}

// scanFrames returns the contiguous frames of a file whose first record begins at index start.
// It stops at the first header that is missing or damaged, and does not read payloads.
func scanFrames(file io.ReaderAt, start uint64) ([]frame, error) {
	var header [frameHeaderSize]byte
	magic := header[:len(batchFileMagic)]
	if _, err := file.ReadAt(magic, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if !bytes.Equal(magic, []byte(batchFileMagic)) {
		return nil, fmt.Errorf("%w: batch file begins with %q, expected %q", tilestore.ErrCorrupt, magic, batchFileMagic)
	}
	frames := []frame{}
	for offset := int64(len(batchFileMagic)); ; {
		count, err := file.ReadAt(header[:], offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		next := frame{
			start: binary.BigEndian.Uint64(header[0:]), end: binary.BigEndian.Uint64(header[8:]), offset: offset,
			size: binary.BigEndian.Uint32(header[16:]), checksum: binary.BigEndian.Uint32(header[20:]),
		}
		intact := count == frameHeaderSize && crc32.ChecksumIEEE(header[:24]) == binary.BigEndian.Uint32(header[24:])
		if !intact || next.start != start || next.end <= start || next.size > maxPayloadSize {
			return frames, nil
		}
		frames = append(frames, next)
		start, offset = next.end, next.nextOffset()
	}
}
