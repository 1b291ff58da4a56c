package httpsserver

import (
	"encoding/binary"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// The first bytes of two representations of RFC 7541: a literal field without indexing (Section 6.2.2), and
// the update of the dynamic table to the size 0 (Section 6.3).
const hpackLiteralField, hpackDisableTable = 0x00, 0x20

// outputBuffer contains frames that are not sent yet. It is nil while there are none, so that all connections share the few
// buffers that are in the processor's cache. Its capacity counts against the connection's memory.
type outputBuffer []byte

// reserve makes room for size more bytes, in a pooled buffer if one is large enough.
func (b *outputBuffer) reserve(size int) {
	if size += len(*b); size <= cap(*b) {
		return
	}
	var larger outputBuffer
	switch {
	case size <= requestBufferSize:
		larger = requestBufferPool.Get().(*[requestBufferSize]byte)[:0]
	case size <= bufferSize:
		larger = bufferPool.Get().(*[bufferSize]byte)[:0]
	case size <= burstBufferSize:
		larger = burstBufferPool.Get().(*[burstBufferSize]byte)[:0]
	default:
		larger = make(outputBuffer, 0, size+size/2)
	}
	larger = append(larger, *b...)
	b.release()
	*b = larger
}

func (b *outputBuffer) release() {
	switch whole := (*b)[:cap(*b)]; len(whole) {
	case requestBufferSize:
		requestBufferPool.Put((*[requestBufferSize]byte)(whole))
	case bufferSize:
		bufferPool.Put((*[bufferSize]byte)(whole))
	case burstBufferSize:
		burstBufferPool.Put((*[burstBufferSize]byte)(whole))
	}
	*b = nil
}

// Write implements io.Writer, and never fails.
func (b *outputBuffer) Write(data []byte) (int, error) {
	b.reserve(len(data))
	*b = append(*b, data...)
	return len(data), nil
}

// burstBufferSize fits the certificates that one round releases to a busy connection.
const burstBufferSize = 64 << 10

var burstBufferPool = sync.Pool{New: func() any { return new([burstBufferSize]byte) }}

const (
	frameHeaderSize  = 9 // RFC 9113, Section 4.1
	usualHeadersSize = 1 << 10
)

// appendFrameHeader lets a response's frames be appended to the output. The framer would first copy each to a buffer of
// its own, which it allocates for each connection.
func appendFrameHeader(output []byte, size int, frameType http2.FrameType, flags http2.Flags, streamID uint32) []byte {
	return binary.BigEndian.AppendUint32(append(output, byte(size>>16), byte(size>>8), byte(size), byte(frameType), byte(flags)), streamID)
}

func (c *http2Connection) writeData(streamID uint32, data []byte, endsStream bool) {
	var flags http2.Flags
	if endsStream {
		flags = http2.FlagDataEndStream
	}
	c.unsent.reserve(frameHeaderSize + len(data))
	c.unsent = append(appendFrameHeader(c.unsent, len(data), http2.FrameData, flags, streamID), data...)
}

// writeHeaders sends the fields as literals, which take as many bytes as in HTTP/1.1 and far less than frameSize. The
// tables of a compressor are not in the processor's cache, and searching them took over 1% of a frontend's time.
func (c *http2Connection) writeHeaders(streamID uint32, response *Response, endsStream bool) {
	c.unsent.reserve(usualHeadersSize)
	start := len(c.unsent)
	output := append(c.unsent, make([]byte, frameHeaderSize)...)
	if !c.hasSentHeaders { // No setting of the client can then require another update.
		output, c.hasSentHeaders = append(output, hpackDisableTable), true
	}
	add := func(name, value string) {
		output = appendHPACKString(appendHPACKString(append(output, hpackLiteralField), name), value)
	}
	add(":status", strconv.Itoa(response.Status))
	if response.Status != http.StatusContinue {
		response.visitHeaders(func(name headerName, value string) { add(name.lowerCase, value) })
		if response.Status != http.StatusNoContent {
			add("content-length", strconv.Itoa(len(response.Body)))
		}
		add("date", c.server.date.format(time.Now()))
	}
	flags := http2.FlagHeadersEndHeaders
	if endsStream {
		flags |= http2.FlagHeadersEndStream
	}
	appendFrameHeader(output[:start], len(output)-start-frameHeaderSize, http2.FrameHeaders, flags, streamID)
	c.unsent = output
}

// appendHPACKString implements RFC 7541, Section 5.2, without Huffman coding.
func appendHPACKString(block []byte, text string) []byte {
	const maxPrefix = 1<<7 - 1
	block = append(block, byte(min(len(text), maxPrefix)))
	if len(text) >= maxPrefix {
		block = binary.AppendUvarint(block, uint64(len(text)-maxPrefix))
	}
	return append(block, text...)
}
