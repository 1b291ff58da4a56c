package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	handshakeTimeout = 10 * time.Second
	// idleTimeout is the least time without a received byte after which the server closes a connection.
	idleTimeout = 2 * keepaliveInterval
	// closureTimeout bounds the write that tells a client why its connection ends.
	closureTimeout = time.Second
	// acceptRetryDelay follows a failed accept, whose usual cause is a shortage of file descriptors.
	acceptRetryDelay = 50 * time.Millisecond
)

// Server handles the calls of other nodes.
type Server struct {
	mux       *Mux
	tlsConfig *tls.Config
	authorize Authorizer
	ctx       context.Context
	close     context.CancelFunc
	periods   periodObserver
	// handlerTimes is nil unless RegisterMetrics was called.
	handlerTimes *methodTimes
	// suspension is the cause for which calls are rejected, or nil.
	suspension atomic.Pointer[error]

	mutex   sync.Mutex
	streams map[*serverStream]struct{}
	// sockets has the open listeners and connections.
	sockets map[io.Closer]struct{}
}

// serverStream is the connection of one client.
type serverStream struct {
	chain   []*x509.Certificate // verified, from the leaf to the root
	role    Role
	replies *batcher
	cancel  context.CancelCauseFunc
	// period is the batch period in the client's last frame.
	period atomic.Int64
	// unresponsiveSince is the time from startTime to the first read after the last frame sent, or 0.
	unresponsiveSince atomic.Int64
	startTime         time.Time
	received          atomic.Bool // bytes arrived since the last check of idleTimeout
}

// NewServer returns a server for mux. tlsConfig must require and verify client certificates;
// a connection without a verified one is rejected.
func NewServer(mux *Mux, tlsConfig *tls.Config) *Server {
	s := &Server{
		mux: mux, tlsConfig: adaptServerConfig(tlsConfig), authorize: authorizeAll,
		streams: make(map[*serverStream]struct{}), sockets: make(map[io.Closer]struct{}),
	}
	s.ctx, s.close = context.WithCancel(context.Background())
	return s
}

// Serve accepts connections until Close, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer s.addSocket(listener)()
	for {
		raw, err := listener.Accept()
		switch {
		case err == nil:
			go s.serveConnection(raw)
		case s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

// Close closes the listener and all connections.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.close()
	for socket := range s.sockets {
		_ = socket.Close() // It can only fail if it is closed already.
	}
}

// addSocket lets Close close socket, and closes it at once after Close.
func (s *Server) addSocket(socket io.Closer) (closeAndRemove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sockets[socket] = struct{}{}
	if s.ctx.Err() != nil {
		_ = socket.Close() // See Close.
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.sockets, socket)
		_ = socket.Close() // See Close.
	}
}

// GetBatchDelay returns how long to wait with work on behalf of calls, so that it covers the frames that all busy clients
// send next. It returns 0 while no client has a batch period.
func (s *Server) GetBatchDelay() time.Duration { return s.periods.getBatchDelay() }

// GetBatchPeriod returns the shortest batch period of the busy clients, or 0.
func (s *Server) GetBatchPeriod() time.Duration { return s.periods.getPeriod() }

// SetSuspension fails all pending calls with ErrUnavailable and rejects later ones, until it is
// called with nil. Callers of a stalled node then go elsewhere, and keep their connections.
func (s *Server) SetSuspension(cause error) {
	if cause == nil {
		s.suspension.Store(nil)
		return
	}
	s.suspension.Store(new(fmt.Errorf("%w: %w", ErrUnavailable, cause)))
	s.visitStreams(func(stream *serverStream) {
		stream.replies.add(record{id: allCallsID, tag: tagUnavailable, payload: []byte(cause.Error())})
	})
}

func (s *Server) visitStreams(visit func(*serverStream)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for stream := range s.streams {
		visit(stream)
	}
}

func (s *Server) addStream(stream *serverStream) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streams[stream] = struct{}{}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.streams, stream)
	}
}

// serveConnection reports no error, because the client shows it in its status.
func (s *Server) serveConnection(raw net.Conn) {
	defer s.addSocket(raw)()
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	stream := &serverStream{cancel: cancel, startTime: time.Now()}
	stream.replies = newBatcher(func() time.Duration { return computeReplyInterval(time.Duration(stream.period.Load())) })
	connection, err := handshakeAsServer(ctx, raw, s.tlsConfig, stream.acknowledgeRead)
	if err != nil {
		return
	}
	// The deadline also ends a write to a client that does not read.
	context.AfterFunc(ctx, func() { _ = raw.SetWriteDeadline(time.Now().Add(closureTimeout)) })
	cancel(s.serveStream(ctx, stream, connection))
	if s.ctx.Err() == nil {
		closure := newFrame()
		closure.addRecord(encodeClosure(context.Cause(ctx)))
		_ = connection.writeFrame(&closure, 0)
	}
}

func (s *Server) serveStream(ctx context.Context, stream *serverStream, connection *connection) (err error) {
	state := connection.secured.ConnectionState()
	if stream.role, err = readPeerRole(state.VerifiedChains); err != nil {
		return err
	}
	if state.NegotiatedProtocol != protocolName {
		return NotMemberError("the cluster runs another version of mtca, with the protocol " + protocolName)
	}
	stream.chain = state.VerifiedChains[0]
	defer s.addStream(stream)()
	if err := s.authorize(stream.chain); err != nil { // It follows addStream, so that no change is missed.
		return err
	}
	stream.replies.flush()
	go func() { stream.cancel(s.receiveRequests(ctx, stream, connection)) }()
	go stream.closeWhenIdle(ctx)
	return stream.replies.run(ctx, func(sent *frame) error {
		stream.unresponsiveSince.Store(0)
		return connection.writeFrame(sent, 0)
	})
}

func (s *Server) receiveRequests(ctx context.Context, stream *serverStream, connection *connection) error {
	requests := frameReader{source: connection.secured}
	for {
		records, period, err := requests.readFrame()
		if err != nil {
			return err
		}
		stream.period.Store(int64(period))
		s.periods.observe(period)
		if err := visitRecords(records, func(request record) {
			if ctx.Err() == nil { // The connection stays open for up to closureTimeout after CloseUnauthorized.
				s.dispatch(stream, request)
			}
		}); err != nil {
			return err
		}
	}
}

// acknowledgeRead shows a client that its bytes arrive. The client's probe cannot, while it is queued behind a large request.
func (s *serverStream) acknowledgeRead(int) {
	s.received.Store(true)
	now := time.Since(s.startTime)
	if since := time.Duration(s.unresponsiveSince.Load()); since == 0 {
		s.unresponsiveSince.Store(int64(now))
	} else if now-since > probeAfterChecks*checkInterval {
		s.replies.flush()
	}
}

func (s *serverStream) closeWhenIdle(ctx context.Context) {
	for timeutil.Sleep(ctx, idleTimeout) == nil {
		if !s.received.Swap(false) {
			s.cancel(fmt.Errorf("the server has received nothing for %v", idleTimeout))
		}
	}
}

func (s *Server) dispatch(stream *serverStream, request record) {
	if request.tag == methodProbe {
		stream.replies.flush()
		return
	}
	done := discardReply
	if id := request.id; id != 0 {
		startTime, method := time.Now(), request.tag
		done = func(payload []byte, err error) {
			s.handlerTimes.observe(method, startTime)
			if !stream.replies.add(encodeReply(id, payload, err)) {
				// The rest of the stream's calls are unaffected by one reply that does not fit.
				stream.replies.add(encodeReply(id, nil, fmt.Errorf("%w: reply queue is full", ErrUnavailable)))
			}
		}
	}
	if cause := s.suspension.Load(); cause != nil {
		done(nil, *cause)
		return
	}
	s.mux.callHandler(stream.role, callInfo{stream.chain[0].Subject.CommonName, request.timeout}, request.tag, request.payload, done)
}

func readPeerRole(verifiedChains [][]*x509.Certificate) (Role, error) {
	if len(verifiedChains) == 0 {
		return "", errors.New("client has no verified certificate")
	}
	units := verifiedChains[0][0].Subject.OrganizationalUnit
	if len(units) != 1 {
		return "", fmt.Errorf("client certificate has organizational units %q, expected one role", units)
	}
	return Role(units[0]), nil
}
