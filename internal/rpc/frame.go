package rpc

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

const (
	// maxQueuedBytes bounds the unsent records of one stream, and so also one message.
	maxQueuedBytes = 64 << 20
	// windowBytes is the flow control window. A static one saves gRPC's estimation pings.
	windowBytes = 16 << 20

	// serviceName holds the protocol version. Nodes with different ones exchange no message.
	serviceName = "mtca.v3.Node"
	streamName  = "Exchange"

	recordHeaderSize = 8 + 2 + 4

	// methodProbe is a one-way request that the server answers with a frame to show that it is alive.
	methodProbe = 0
	// allCallsID marks a reply that fails every pending call of its stream. Its payload is the cause.
	allCallsID = 0
)

func describeStream(handler grpc.StreamHandler) grpc.StreamDesc {
	return grpc.StreamDesc{StreamName: streamName, Handler: handler, ServerStreams: true, ClientStreams: true}
}

// record is one request or reply. A frame, the gRPC message, is a sequence of records.
type record struct {
	id      uint64 // 0 in a one-way request
	tag     uint16 // the method of a request, or the outcome of a reply
	payload []byte
}

// appendRecordHeader appends what precedes the payload of r.
func appendRecordHeader(frame []byte, r record) []byte {
	frame = binary.BigEndian.AppendUint64(frame, r.id)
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
		visit(record{binary.BigEndian.Uint64(frame), binary.BigEndian.Uint16(frame[8:]), rest[:size:size]})
		frame = rest[size:]
	}
	return nil
}

// receiveRecords calls visit with the records of each frame until the stream fails.
func receiveRecords(receive func(frame any) error, visit func(record)) error {
	for {
		var frame []byte
		if err := receive(&frame); err != nil {
			return err
		}
		if err := visitRecords(frame, visit); err != nil {
			return err
		}
	}
}

// frameCodec passes frames through gRPC unchanged.
type frameCodec struct{}

func (frameCodec) Name() string { return "frame" }

func (frameCodec) Marshal(frame any) (mem.BufferSlice, error) {
	return frame.(mem.BufferSlice), nil
}

func (frameCodec) Unmarshal(data mem.BufferSlice, frame any) error {
	*frame.(*[]byte) = data.Materialize()
	return nil
}
