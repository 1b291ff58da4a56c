// Package httpsserver serves ACME over TLS with a bounded number of connections. It parses HTTP/1.1 itself and uses
// x/net's framing for HTTP/2, because with net/http the HTTP layer costs more than all signature checks of an
// order (journal/frontend-speed.md).
package httpsserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/internal/workerpool"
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

	shutdownPollInterval = 20 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	Handler Handler
	// Controller admits handshakes, and input that no admitted request pays for.
	Controller *admission.Controller
	TLS        *tls.Config
	// MaxConnectionCount must leave file descriptors for the rest of the process.
	MaxConnectionCount int
	// MaxBufferedBytes bounds the incomplete requests and unsent responses of all connections.
	MaxBufferedBytes int64
	Logger           *slog.Logger

	// blockedStreamTimeout, if not zero, replaces writeTimeout for an HTTP/2 response that waits for its window.
	blockedStreamTimeout time.Duration
}

// Server serves one listener.
type Server struct {
	config   Config
	listener *connectionlimit.Listener
	date     dateCache
	workers  workerpool.Pool // for handshakes, HTTP/1.1 connections, and the requests and output of HTTP/2
	// stopping ends at Shutdown.
	stopping context.Context
	stop     context.CancelFunc
}

// New returns a server that owns listener.
func New(listener net.Listener, config Config) *Server {
	config.TLS = config.TLS.Clone()
	config.TLS.NextProtos = []string{"h2", "http/1.1", "http/1.0"}
	useDeterministicSignatures(config.TLS)
	// Small initial records would split a certificate into several system calls.
	config.TLS.DynamicRecordSizingDisabled = true
	s := &Server{config: config, listener: connectionlimit.NewListener(listener, config.MaxConnectionCount)}
	// At the listener's limit the kernel drops connection attempts, which a client takes longer to notice than a reset.
	config.Controller.LimitWaitingHandshakes(config.MaxConnectionCount/2 + 1)
	s.listener.SetMemorySize(config.MaxBufferedBytes)
	s.listener.DropRejectedNetworks(listener)
	s.stopping, s.stop = context.WithCancel(context.Background())
	return s
}

// Serve accepts connections until Shutdown.
func (s *Server) Serve() error {
	listener := connectionlimit.RetryingListener{Listener: s.listener, Logger: s.config.Logger}
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return err
		}
		s.submitHandshake(connectionlimit.Unwrap(accepted))
	}
}

// pendingHandshake is a connection that waits at the controller, without a goroutine.
type pendingHandshake struct {
	server   *Server
	accepted *connectionlimit.Connection
	work     admission.Work
}

func (s *Server) submitHandshake(accepted *connectionlimit.Connection) {
	accepted.BeginRequest() // A connection that waits for the server is not idle.
	pending := &pendingHandshake{s, accepted, admission.Work{Client: accepted.Client, Kind: admission.Handshake, Cost: handshakeCost, Connection: new(admission.Connection)}}
	switch s.config.Controller.Submit(&pending.work, pending, time.Now()) {
	case admission.Admitted:
		pending.Resume(true)
	case admission.Rejected:
		pending.resetConnection()
	case admission.Queued:
	}
}

// Resume implements admission.Waiter.
func (p *pendingHandshake) Resume(admitted bool) {
	if !admitted {
		p.server.workers.Go(p.resetConnection)
		return
	}
	p.server.workers.Go(func() {
		p.server.abortOnPanic(p.accepted, func() { p.server.routeConnection(p.accepted, p.work.Connection) })
	})
}

// resetConnection is the only response that costs less than a handshake. A network that completes no order would only connect again.
func (p *pendingHandshake) resetConnection() {
	if p.work.IsInCommonShare() {
		p.accepted.BlockNetwork()
	}
	p.accepted.Reset()
}

// routeConnection completes the handshake and passes the connection to the server of its protocol.
func (s *Server) routeConnection(accepted *connectionlimit.Connection, admissionState *admission.Connection) {
	source := s.newMeter(accepted)
	source.admissionState = admissionState
	accepted.EndRequest()
	if accepted.IsClosedByPeer() {
		accepted.Close()
		return
	}
	secured := connectionlimit.NewTLSConnection(source, s.config.TLS)
	deadline := time.Now().Add(handshakeTimeout)
	err := errors.Join(accepted.SetDeadline(deadline), secured.HandshakeContext(s.stopping))
	switch source.isEstablished = true; {
	case err != nil:
		s.config.Logger.Debug("TLS handshake failed", "address", getAddress(accepted), "error", err)
		accepted.Close()
	case secured.ConnectionState().NegotiatedProtocol == "h2":
		go s.abortOnPanic(accepted, func() { s.serveHTTP2(secured, source) })
	default:
		s.serveHTTP1(secured, source, deadline)
	}
}

func getAddress(conn net.Conn) netip.Addr {
	return conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
}

// Shutdown stops accepting connections, waits for the requests in progress until ctx ends, and
// closes all connections.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.workers.Close()
	defer s.listener.AbortConnections()
	s.stop()
	err := s.listener.Close()
	for s.listener.CountConnections() > 0 && ctx.Err() == nil {
		time.Sleep(shutdownPollInterval)
	}
	return errors.Join(err, ctx.Err())
}

// handleRequest overwrites response with the response to a request on source.
func (s *Server) handleRequest(source *meter, request *Request, response *Response) {
	source.BeginRequest()
	defer source.limitSavings()
	defer source.EndRequest()
	request.Connection = source.admissionState
	*response = Response{Links: response.linkArray[:0]}
	if workerpool.LogPanic(s.config.Logger, func() { s.config.Handler(request, response) }) {
		*response = Response{Status: http.StatusInternalServerError}
	}
	request.ReleaseBody()
	if request.IsAdmitted {
		source.creditRequest()
	}
	if response.RetryAfterSeconds > 0 {
		source.DeferEviction(time.Duration(response.RetryAfterSeconds) * time.Second)
	}
}

// abortOnPanic calls serve, and closes source if that panics. Every goroutine of a connection runs inside it.
func (s *Server) abortOnPanic(source *connectionlimit.Connection, serve func()) {
	if workerpool.LogPanic(s.config.Logger, serve) {
		_ = source.Abort()
	}
}
