package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
)

// The application protocols of TLS (RFC 7301). Nodes with different versions in protocolName exchange no message. They
// agree on versionlessProtocol, so that the server can state the reason on an authenticated connection.
const protocolName, versionlessProtocol = "mtca.v4", "mtca"

// connection carries frames over TLS. One goroutine may read from secured while another calls writeFrame.
type connection struct {
	secured *tls.Conn
	socket  *bufferedSocket
}

// newConnection follows the handshake, so that a peer without a certificate causes no large allocation.
func newConnection(secured *tls.Conn, socket *bufferedSocket) *connection {
	socket.enableReadBuffer()
	return &connection{secured, socket}
}

func adaptConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.MinVersion, config.NextProtos = tls.VersionTLS13, []string{protocolName, versionlessProtocol}
	config.DynamicRecordSizingDisabled, config.SessionTicketsDisabled = true, true
	return config
}

func adaptServerConfig(config *tls.Config) *tls.Config {
	adapted := adaptConfig(config)
	if config.GetConfigForClient != nil {
		adapted.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			selected, err := config.GetConfigForClient(hello)
			if selected == nil {
				return nil, err
			}
			return adaptConfig(selected), err
		}
	}
	return adapted
}

var errEarlierVersion = errors.New("the peer runs an earlier version of mtca, without the protocol " + protocolName)

// handshakeAsClient calls onRead with the size of each read, so that a large frame on a slow link counts as progress.
func handshakeAsClient(raw net.Conn, address string, config *tls.Config, onRead func(byteCount int)) (*connection, error) {
	config = adaptConfig(config)
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // The dialer has accepted address.
	}
	socket := newBufferedSocket(raw, onRead)
	secured := tls.Client(socket, config)
	switch err := secured.Handshake(); { //nolint:noctx // The session closes raw when it ends.
	case err == nil:
		return newConnection(secured, socket), nil
	case strings.Contains(err.Error(), "no application protocol"): // crypto/tls exports no type for a received alert.
		return nil, errEarlierVersion
	default:
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
}

// handshakeAsServer calls onRead like handshakeAsClient.
func handshakeAsServer(ctx context.Context, raw net.Conn, config *tls.Config, onRead func(byteCount int)) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket := newBufferedSocket(raw, onRead)
	secured := tls.Server(socket, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	return newConnection(secured, socket), nil
}

// writeFrame sends f with the sender's batch period.
func (c *connection) writeFrame(f *frame, period time.Duration) error {
	if len(f.parts) > 0 {
		putFrameHeader(f.parts[0], f.byteCount, period)
	} else {
		putFrameHeader(f.tail, f.byteCount, period)
	}
	c.socket.startBuffering()
	for _, part := range f.parts {
		if _, err := c.secured.Write(part); err != nil {
			return err
		}
	}
	if _, err := c.secured.Write(f.tail); err != nil {
		return err
	}
	return c.socket.flush()
}
