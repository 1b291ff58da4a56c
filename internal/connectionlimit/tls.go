package connectionlimit

import (
	"crypto/tls"
	"net"
)

// maxTLSInputSize exceeds the largest TLS record (RFC 5246, Section 6.2.3).
const maxTLSInputSize = 5 + 1<<14 + 2048

// TLSConnection is a server's TLS connection on a Connection, which is charged for reads that span more than one record. crypto/tls
// collects up to 256 KiB of a handshake message also after the handshake, in a buffer that never shrinks.
type TLSConnection struct {
	*tls.Conn
	source *Connection
}

// NewTLSConnection is tls.Server for a conn that Unwrap accepts. The handshake must precede the first Read.
func NewTLSConnection(conn net.Conn, config *tls.Config) *TLSConnection {
	return &TLSConnection{tls.Server(conn, config), Unwrap(conn)}
}

// Read must not overlap with another one.
func (c *TLSConnection) Read(buffer []byte) (int, error) {
	c.source.isReadingTLS, c.source.tlsInputSize = true, 0
	return c.Conn.Read(buffer)
}

// Read charges the connection if the current Read of a TLSConnection has received a whole record, and still needs more.
func (c *Connection) Read(buffer []byte) (int, error) {
	if growth := c.tlsInputSize - c.chargedTLSInputSize; c.isReadingTLS && c.tlsInputSize > maxTLSInputSize && growth > 0 {
		c.chargedTLSInputSize = c.tlsInputSize
		if err := c.AddMemory(2 * growth); err != nil {
			return 0, err
		}
	}
	count, err := c.Conn.Read(buffer)
	c.tlsInputSize += count
	return count, err
}

// TLSListener is tls.NewListener with connections of the type TLSConnection.
type TLSListener struct {
	net.Listener
	Config *tls.Config
}

// Accept implements net.Listener.
func (l TLSListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewTLSConnection(conn, l.Config), nil
}
