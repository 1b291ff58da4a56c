package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

const (
	maxPendingCalls = 1 << 17
	connectTimeout  = 3 * time.Second
	// dialTimeout ends an attempt before TCP repeats its SYN at intervals of more than a second.
	dialTimeout = 1500 * time.Millisecond
	// While a session awaits an answer, it checks timeouts and the peer's liveness this often.
	checkInterval = 100 * time.Millisecond
	// A peer that sends no byte is probed after probeAfterChecks checks, and given up after
	// failAfterChecks. Counting checks instead of time tolerates a pause of the own process.
	probeAfterChecks = 2
	failAfterChecks  = 12
	// minTransferBytes of one frame make it a transfer, during which the timeouts of calls do not run.
	minTransferBytes = 16 << 10
)

type pendingCall struct {
	deadline time.Time
	done     func([]byte, error)
}

// session is one connection of a Client, with the calls that await a reply on it.
type session struct {
	address  string
	dialer   *Dialer
	ctx      context.Context
	cancel   context.CancelCauseFunc
	requests *batcher
	received atomic.Bool // bytes arrived since the last check
	// frameBytes counts the bytes that have arrived since the last complete frame.
	frameBytes atomic.Int64
	// isSameFrame means that no frame was completed since the last check.
	isSameFrame atomic.Bool
	// serverChain is the verified chain of the server, or nil before the handshake.
	serverChain atomic.Pointer[[]*x509.Certificate]

	mutex        sync.Mutex
	pending      map[uint64]pendingCall
	lastID       uint64
	checking     bool // a check is scheduled
	lastCheck    time.Time
	silentChecks int
	failure      error // once set, pending stays empty
}

func newSession(ctx context.Context, address string, dialer *Dialer) *session {
	s := &session{address: address, dialer: dialer, requests: newBatcher(&dialer.pacer), pending: make(map[uint64]pendingCall)}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	return s
}

// send queues a call. If it returns an error, it does not call done.
func (s *session) send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	var id uint64
	if done != nil {
		s.lastID++
		id = s.lastID
	}
	if len(s.pending) >= maxPendingCalls || !s.requests.add(record{id, method, request}) {
		return fmt.Errorf("%w: request queue for %s is full", ErrOverloaded, s.address)
	}
	if done != nil {
		s.pending[id] = pendingCall{time.Now().Add(timeout), done}
	}
	if !s.checking {
		s.checking, s.lastCheck = true, time.Now()
		time.AfterFunc(checkInterval, s.checkProgress)
	}
	return nil
}

// checkProgress fails calls past their deadline, and the session if the peer is silent.
func (s *session) checkProgress() {
	now := time.Now()
	var expired []pendingCall
	// A timeout would discard what has arrived, and the repeated call would fare no better. Every reply
	// waits for the frame, whose size is bounded, and silence still ends the session.
	isTransferring := s.isSameFrame.Swap(true) && s.frameBytes.Load() >= minTransferBytes
	s.mutex.Lock()
	for id, call := range s.pending {
		if isTransferring {
			call.deadline = call.deadline.Add(now.Sub(s.lastCheck))
			s.pending[id] = call
		} else if now.After(call.deadline) {
			expired = append(expired, call)
			delete(s.pending, id)
		}
	}
	s.lastCheck = now
	s.silentChecks++
	if s.received.Swap(false) {
		s.silentChecks = 0
	}
	switch s.silentChecks {
	case probeAfterChecks:
		s.requests.add(record{tag: methodProbe})
	case failAfterChecks:
		s.cancel(fmt.Errorf("no response for %v", failAfterChecks*checkInterval))
	}
	s.checking = s.failure == nil && (len(s.pending) > 0 || s.silentChecks > 0)
	if s.checking {
		time.AfterFunc(checkInterval, s.checkProgress)
	}
	s.mutex.Unlock()
	for _, call := range expired {
		call.done(nil, fmt.Errorf("%w: call to %s timed out", ErrUnavailable, s.address))
	}
}

// run connects, calls connected, exchanges frames until the session fails, and then fails all
// pending calls.
func (s *session) run(tlsConfig *tls.Config, hooks PeerHooks, connected func()) {
	s.cancel(s.connect(tlsConfig, hooks, connected))
	failure := fmt.Errorf("%w: %s: %w", ErrUnavailable, s.address, context.Cause(s.ctx))
	s.mutex.Lock()
	s.failure = failure
	s.mutex.Unlock()
	s.failPending(failure)
}

func (s *session) failPending(err error) {
	s.mutex.Lock()
	pending := s.pending
	s.pending = make(map[uint64]pendingCall)
	s.mutex.Unlock()
	for _, call := range pending {
		call.done(nil, err)
	}
}

func (s *session) connect(tlsConfig *tls.Config, hooks PeerHooks, connected func()) error {
	connection, err := grpc.NewClient("passthrough:///"+s.address,
		grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithContextDialer(s.dial),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDisableRetry(),
	)
	if err != nil {
		return err
	}
	s.cancel(s.exchangeFrames(connection, hooks, connected)) // It precedes Close, which could block otherwise; see dial.
	return connection.Close()
}

func (s *session) exchangeFrames(connection *grpc.ClientConn, hooks PeerHooks, connected func()) error {
	timer := time.AfterFunc(connectTimeout, func() { s.cancel(fmt.Errorf("no connection within %v", connectTimeout)) })
	defer timer.Stop()
	description := describeStream(nil)
	stream, err := connection.NewStream(s.ctx, &description, "/"+serviceName+"/"+streamName,
		grpc.ForceCodecV2(frameCodec{}), grpc.MaxCallRecvMsgSize(maxQueuedBytes))
	if err != nil {
		return err
	}
	header, err := stream.Header() // It is nil if the server has refused the stream.
	if err != nil {
		return err
	}
	timer.Stop()
	server, _ := peer.FromContext(stream.Context())
	chain := server.AuthInfo.(credentials.TLSInfo).State.VerifiedChains[0]
	s.serverChain.Store(&chain)
	connected()
	if err := hooks.Authorize(chain); err != nil { // It follows connected, so that no change is missed.
		return err
	}
	if header != nil {
		hooks.reportMembership(nil)
	}
	// A send error also ends the stream, whose receiving side then reports the cause.
	go func() { _ = s.requests.run(s.ctx, stream.SendMsg) }()
	err = decodeStreamError(receiveRecords(func(frame any) error {
		s.frameBytes.Store(0)
		s.isSameFrame.Store(false)
		return stream.RecvMsg(frame)
	}, s.completeCall))
	hooks.reportMembership(err)
	return err
}

func (s *session) completeCall(reply record) {
	if reply.id == allCallsID {
		s.failPending(fmt.Errorf("%w: %s: %s", ErrUnavailable, s.address, reply.payload))
		return
	}
	s.mutex.Lock()
	call, found := s.pending[reply.id]
	delete(s.pending, reply.id)
	s.mutex.Unlock()
	if found {
		call.done(decodeReply(reply))
	}
}

func (s *session) dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := s.dialer.hosts.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	// gRPC's Close waits 5 s for room in a full send buffer, and the kernel would go on sending stale
	// requests afterwards. A reset avoids both.
	context.AfterFunc(s.ctx, func() {
		_ = connection.(*net.TCPConn).SetLinger(0) // Both fail only if gRPC has closed the connection.
		_ = connection.Close()
	})
	return observedConn{connection, func(byteCount int) {
		s.received.Store(true)
		s.frameBytes.Add(int64(byteCount))
	}}, nil
}
