package mtctls

import (
	"encoding/binary"
	"net"
)

const (
	recordHeaderSize    = 5
	recordTypeHandshake = 22
	handshakeHeaderSize = 4
	// maxRecordedSize exceeds the largest ClientHello that crypto/tls accepts.
	maxRecordedSize = 80 << 10
)

// NewListener returns a listener whose connections record their ClientHello for a
// Selector. Use it below TLS, as the argument of tls.NewListener or
// http.Server.ServeTLS.
func NewListener(inner net.Listener) net.Listener {
	return listener{inner}
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &recordingConn{Conn: conn}, nil
}

// recordingConn extracts the trust_anchors extension from the first ClientHello.
// A second ClientHello, after a HelloRetryRequest, must repeat it.
//
// crypto/tls serializes reads, and calls GetCertificate between two of them.
type recordingConn struct {
	net.Conn
	isDone       bool   // recording has ended, and the buffers are released
	pending      []byte // the start of an incomplete record
	message      []byte // the payloads of complete records
	trustAnchors []byte // the extension's data, if the ClientHello has it
}

// NetConn returns the accepted connection, as tls.Conn.NetConn does.
func (c *recordingConn) NetConn() net.Conn { return c.Conn }

func (c *recordingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.isDone && c.recordBytes(buffer[:count]) {
		c.isDone, c.pending, c.message = true, nil, nil
	}
	return count, err
}

// recordBytes consumes received bytes and reports whether recording has ended.
func (c *recordingConn) recordBytes(data []byte) (isDone bool) {
	c.pending = append(c.pending, data...)
	for len(c.pending) >= recordHeaderSize {
		if c.pending[0] != recordTypeHandshake {
			return true
		}
		recordSize := recordHeaderSize + int(binary.BigEndian.Uint16(c.pending[3:]))
		if len(c.pending) < recordSize {
			break
		}
		c.message, c.pending = append(c.message, c.pending[recordHeaderSize:recordSize]...), c.pending[recordSize:]
		if len(c.message) >= handshakeHeaderSize && len(c.message)-handshakeHeaderSize >= int(binary.BigEndian.Uint32(c.message)&0xffffff) {
			c.trustAnchors = findTrustAnchorsExtension(c.message[handshakeHeaderSize:])
			return true
		}
	}
	return len(c.message) > maxRecordedSize
}
