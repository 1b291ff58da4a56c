package connectionlimit

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/pires/go-proxyproto"
	"golang.org/x/time/rate"
)

const (
	proxyHeaderTimeout = 5 * time.Second
	// maxPendingHeaders bounds the connections whose header is being read. No Listener counts them yet.
	maxPendingHeaders = 512
	// proxyPrefixSize covers the signature, the command, the address family and the length of the rest.
	proxyPrefixSize  = 16
	proxyLogInterval = 10 * time.Second
)

// proxiedConn is a connection that a load balancer opened for the client at source.
type proxiedConn struct {
	*net.TCPConn
	source net.Addr
}

// RemoteAddr implements net.Conn.
func (c *proxiedConn) RemoteAddr() net.Addr { return c.source }

type proxyListener struct {
	net.Listener
	proxies    []netip.Prefix
	logger     *slog.Logger
	logLimiter rate.Sometimes

	ready  chan net.Conn
	closed chan struct{} // is closed after the inner listener
}

// NewProxyListener returns a listener that owns the TCP listener inner. A connection from one of proxies must start
// with a PROXY protocol v2 header, which sets its RemoteAddr. No other peer's data is read as a header.
func NewProxyListener(inner net.Listener, proxies []netip.Prefix, logger *slog.Logger) net.Listener {
	l := &proxyListener{Listener: inner, proxies: proxies, logger: logger, ready: make(chan net.Conn), closed: make(chan struct{})}
	l.logLimiter.Interval = proxyLogInterval
	go l.acceptConnections()
	return l
}

// Accept returns a connection or net.ErrClosed.
func (l *proxyListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.ready:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *proxyListener) Close() error {
	err := l.Listener.Close()
	if err == nil { // Only the first call succeeds.
		close(l.closed)
	}
	return err
}

// acceptConnections reads headers concurrently, so that a late one delays no other connection.
func (l *proxyListener) acceptConnections() {
	pending := make(chan struct{}, maxPendingHeaders)
	for {
		conn, err := RetryingListener{l.Listener, l.logger}.Accept()
		if err != nil {
			return
		}
		peer := GetAddress(conn)
		if !slices.ContainsFunc(l.proxies, func(proxy netip.Prefix) bool { return proxy.Contains(peer.WithZone("")) }) {
			l.deliver(conn)
			continue
		}
		pending <- struct{}{}
		go func() {
			defer func() { <-pending }()
			l.receiveHeader(conn.(*net.TCPConn))
		}()
	}
}

func (l *proxyListener) receiveHeader(conn *net.TCPConn) {
	_ = conn.SetReadDeadline(time.Now().Add(proxyHeaderTimeout)) // It fails only if the read does too.
	source, err := readProxyHeader(conn, conn.RemoteAddr())
	if err == nil {
		_ = conn.SetReadDeadline(time.Time{})
		l.deliver(&proxiedConn{conn, source})
		return
	}
	if !errors.Is(err, io.EOF) { // A health check may only connect.
		l.logLimiter.Do(func() {
			l.logger.Warn("a peer in listen.trusted_proxies sent no valid PROXY protocol v2 header", "peer", conn.RemoteAddr().String(), "error", err)
		})
	}
	conn.Close()
}

func (l *proxyListener) deliver(conn net.Conn) {
	select {
	case l.ready <- conn:
	case <-l.closed:
		conn.Close()
	}
}

// readProxyHeader reads exactly one header, so the connection needs no buffer. It returns the address of the client,
// which is peer for the proxy's own connections (The PROXY protocol, Section 2.2).
func readProxyHeader(reader io.Reader, peer net.Addr) (net.Addr, error) {
	prefix := make([]byte, proxyPrefixSize)
	if _, err := io.ReadFull(reader, prefix); err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(prefix, proxyproto.SIGV2) {
		return nil, fmt.Errorf("the connection starts with %q", prefix)
	}
	rest := io.LimitReader(reader, int64(binary.BigEndian.Uint16(prefix[proxyPrefixSize-2:])))
	header, err := proxyproto.Read(bufio.NewReaderSize(io.MultiReader(bytes.NewReader(prefix), rest), 256))
	if err != nil {
		return nil, err
	}
	if source, isTCP := header.SourceAddr.(*net.TCPAddr); isTCP && header.Command.IsProxy() {
		return source, nil
	}
	return peer, nil
}
