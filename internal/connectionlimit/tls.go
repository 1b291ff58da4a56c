package connectionlimit

import (
	"crypto/tls"
	"errors"
	"net"
)

// maxTLSInputSize exceeds the largest TLS record (RFC 5246, Section 6.2.3).
const maxTLSInputSize = 5 + 1<<14 + 2048

var errLongTLSMessage = errors.New("the client has sent a TLS message of over one record after the handshake")

// TLSConnection is a server's TLS connection on a Connection, whose reads buffer at most one record. crypto/tls by itself collects
// up to 256 KiB of a handshake message also after the handshake, when a client has no use for any that long.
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

// Read fails if the current Read of a TLSConnection has received a whole record, and still needs more.
func (c *Connection) Read(buffer []byte) (int, error) {
	if c.isReadingTLS && c.tlsInputSize > maxTLSInputSize {
		return 0, errLongTLSMessage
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
