package rpc

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"time"
)

// Each direction of a connection is a sequence of frames. A frame has a header and a sequence of records:
//
//	frame header:  uint32 size of the records, uint8 batch period of the sender in milliseconds
//	record header: uint32 timeout in milliseconds, uint32 id, uint16 tag, uint32 size of the payload
//
// The server sends the first frame. It is empty if the server accepts the client. Otherwise it has the same layout in all versions.
const (
	frameHeaderSize  = 4 + 1
	recordHeaderSize = 4 + 4 + 2 + 4

	// maxQueuedBytes bounds the unsent records of one direction, and so also a frame and a message.
	maxQueuedBytes = 64 << 20

	// methodProbe is a one-way request to which the server responds with a frame to show that it is alive.
	methodProbe = 0
	// allCallsID marks a reply that fails every pending call of its connection. Its payload is the cause.
	allCallsID = 0
)

// record is one request or reply.
type record struct {
	id      uint32 // 0 in a one-way request
	tag     uint16 // the method of a request, or the outcome of a reply
	payload []byte
	// timeout is how long the sender of a request waits for its reply. It is 0 in other records.
	timeout time.Duration
}

// appendRecordHeader appends what precedes the payload of r.
func appendRecordHeader(frame []byte, r record) []byte {
	frame = binary.BigEndian.AppendUint32(frame, uint32(min(r.timeout.Milliseconds(), math.MaxUint32)))
	frame = binary.BigEndian.AppendUint32(frame, r.id)
	frame = binary.BigEndian.AppendUint16(frame, r.tag)
	return binary.BigEndian.AppendUint32(frame, uint32(len(r.payload)))
}

func appendRecord(frame []byte, r record) []byte {
	return append(appendRecordHeader(frame, r), r.payload...)
}

// visitRecords calls visit with each record of frame. Payloads alias frame.
func visitRecords(frame []byte, visit func(record)) error {
	for len(frame) > 0 {
		if len(frame) < recordHeaderSize {
			return fmt.Errorf("record header is truncated to %d bytes", len(frame))
		}
		size, rest := binary.BigEndian.Uint32(frame[10:]), frame[recordHeaderSize:]
		if uint64(size) > uint64(len(rest)) {
			return fmt.Errorf("record payload of %d bytes is truncated to %d", size, len(rest))
		}
		timeout := time.Duration(binary.BigEndian.Uint32(frame)) * time.Millisecond
		visit(record{binary.BigEndian.Uint32(frame[4:]), binary.BigEndian.Uint16(frame[8:]), rest[:size:size], timeout})
		frame = rest[size:]
	}
	return nil
}

// putFrameHeader fills the first frameHeaderSize bytes of frame.
func putFrameHeader(frame []byte, byteCount int, period time.Duration) {
	binary.BigEndian.PutUint32(frame, uint32(byteCount))
	frame[4] = byte(period / time.Millisecond)
}

// frameReader reads the frames of one connection.
type frameReader struct {
	source io.Reader
	header [frameHeaderSize]byte
}

// readFrame returns the records of the next frame in a new buffer, which decoded messages may alias.
func (r *frameReader) readFrame() (records []byte, period time.Duration, err error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return nil, 0, err
	}
	size := binary.BigEndian.Uint32(r.header[:])
	if size > maxQueuedBytes {
		return nil, 0, fmt.Errorf("frame of %d bytes exceeds the limit of %d", size, maxQueuedBytes)
	}
	records = make([]byte, size)
	if _, err := io.ReadFull(r.source, records); err != nil {
		return nil, 0, err
	}
	return records, time.Duration(r.header[4]) * time.Millisecond, nil
}
