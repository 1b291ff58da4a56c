// Package httpsserver serves ACME over TLS with a bounded number of connections. HTTP/1.1 goes to
// fasthttp, which needs less CPU per request than net/http (journal/frontend-speed.md), and HTTP/2
// to net/http.
package httpsserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"
)

const (
	// MaxBodySize is twice the largest real request: a CSR with 100 names of 253 bytes and an
	// ML-DSA-87 key.
	MaxBodySize = 128 << 10
	// MaxHeaderSize bounds the request line and header fields.
	MaxHeaderSize = 8 << 10
	// ReadTimeout bounds the arrival of one request, from its first byte.
	ReadTimeout = 5 * time.Second

	handshakeTimeout = 10 * time.Second
	writeTimeout     = 15 * time.Second
	idleTimeout      = 2 * time.Minute
	acceptRetryDelay = 20 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	Handler Handler
	TLS     *tls.Config
	// MaxConnectionCount must leave file descriptors for the rest of the process.
	MaxConnectionCount int
	Logger             *slog.Logger
}

// Server serves one listener.
type Server struct {
	config      Config
	listener    net.Listener
	connections connectionSet

	http1                  *fasthttp.Server
	http2                  *http.Server
	http1Queue, http2Queue *connectionQueue
}

// New returns a server that owns listener.
func New(listener net.Listener, config Config) *Server {
	config.TLS = config.TLS.Clone()
	config.TLS.NextProtos = []string{"h2", "http/1.1"}
	// Small initial records would split a certificate into several system calls.
	config.TLS.DynamicRecordSizingDisabled = true
	s := &Server{
		config: config, listener: listener,
		connections: connectionSet{capacity: config.MaxConnectionCount, members: make(map[*connection]struct{})},
		http1Queue:  newConnectionQueue(listener.Addr()), http2Queue: newConnectionQueue(listener.Addr()),
	}
	s.http1, s.http2 = s.newHTTP1Server(), s.newHTTP2Server()
	return s
}

// Serve accepts connections until Shutdown.
func (s *Server) Serve() error {
	var servers errgroup.Group
	servers.Go(func() error { return s.http1.Serve(s.http1Queue) })
	servers.Go(func() error { return s.http2.Serve(s.http2Queue) })
	for {
		accepted, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		if err != nil {
			s.config.Logger.Warn("accepting a connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		go s.routeConnection(s.connections.add(accepted))
		// Meanwhile new connections wait in the kernel's backlog, and cost no CPU.
		for !s.connections.makeRoom() {
			time.Sleep(acceptRetryDelay)
		}
	}
	if err := servers.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// routeConnection completes the handshake and passes the connection to the server of its protocol.
func (s *Server) routeConnection(accepted *connection) {
	secured := tls.Server(accepted, s.config.TLS)
	err := errors.Join(accepted.SetDeadline(time.Now().Add(handshakeTimeout)), secured.Handshake(), accepted.SetDeadline(time.Time{}))
	switch {
	case err != nil:
		s.config.Logger.Debug("TLS handshake failed", "address", accepted.address, "error", err)
		accepted.Close()
	case secured.ConnectionState().NegotiatedProtocol == "h2":
		s.http2Queue.push(secured)
	default:
		s.http1Queue.push(secured)
	}
}

// Shutdown stops accepting connections, waits for the requests in progress until ctx ends, and
// closes all connections.
func (s *Server) Shutdown(ctx context.Context) error {
	var servers errgroup.Group
	servers.Go(s.listener.Close)
	servers.Go(func() error { return errors.Join(s.http1.ShutdownWithContext(ctx), s.http1Queue.Close()) })
	servers.Go(func() error { return s.http2.Shutdown(ctx) })
	defer s.connections.closeAll()
	return servers.Wait()
}

// handle runs the handler for a request on secured, and passes the response to write.
func (s *Server) handle(secured net.Conn, request *Request, write func(*Response)) {
	source := getConnection(secured)
	source.beginRequest()
	defer source.endRequest()
	request.Address = source.address
	var response Response
	s.config.Handler(request, &response)
	write(&response)
	response.releaseBuffer()
}
