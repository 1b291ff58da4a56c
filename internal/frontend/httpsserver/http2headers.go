package httpsserver

import (
	"encoding/binary"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http2"
)

// The first bytes of two representations of RFC 7541: a literal field without indexing (Section 6.2.2), and
// the update of the dynamic table to the size 0 (Section 6.3).
const hpackLiteralField, hpackDisableTable = 0x00, 0x20

// writeHeaders sends the fields as literals, which take as many bytes as in HTTP/1.1 and far less than frameSize. The
// tables of a compressor are not in the processor's cache, and searching them took 2% of a frontend's time.
func (c *http2Connection) writeHeaders(streamID uint32, response *Response, endsStream bool) {
	buffer := requestBufferPool.Get().(*[requestBufferSize]byte)
	defer requestBufferPool.Put(buffer)
	block := buffer[:0]
	if !c.hasSentHeaders { // No setting of the client can then require another update.
		block, c.hasSentHeaders = append(block, hpackDisableTable), true
	}
	add := func(name, value string) {
		block = appendHPACKString(appendHPACKString(append(block, hpackLiteralField), name), value)
	}
	add(":status", strconv.Itoa(response.Status))
	if response.Status != http.StatusContinue {
		response.visitHeaders(func(name headerName, value string) { add(name.lowerCase, value) })
		if response.Status != http.StatusNoContent {
			add("content-length", strconv.Itoa(len(response.Body)))
		}
		add("date", c.server.date.format(time.Now()))
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block, EndHeaders: true, EndStream: endsStream})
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
