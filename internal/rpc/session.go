package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	maxPendingCalls = 1 << 17
	connectTimeout  = 3 * time.Second
	// dialTimeout ends an attempt before TCP repeats its SYN at intervals of more than a second.
	dialTimeout = 1500 * time.Millisecond
	// While a session awaits a response, it checks timeouts and the peer's liveness this often.
	checkInterval = 100 * time.Millisecond
	// A peer that sends no byte is probed after probeAfterChecks checks, and given up after
	// failAfterChecks. Counting checks instead of time tolerates a pause of the own process.
	probeAfterChecks = 2
	failAfterChecks  = 12
	// A client sends a frame at least every keepaliveInterval, so that the server can close the connections of lost ones.
	keepaliveInterval = 30 * time.Second
	// minTransferBytes of one frame make it a transfer, during which the timeouts of calls do not run; see Dialer.EnforceTimeouts.
	minTransferBytes = 16 << 10
)

type pendingCall struct {
	method              uint16
	startTime, deadline time.Time
	done                func([]byte, error)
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

	mutex              sync.Mutex
	pending            map[uint32]pendingCall
	lastID             uint32
	checking           bool // a check is scheduled
	lastCheck          time.Time
	unresponsiveChecks int
	failure            error // once set, pending stays empty
}

func newSession(ctx context.Context, address string, dialer *Dialer) *session {
	s := &session{address: address, dialer: dialer, requests: newBatcher(dialer.pacer.getPeriod), pending: make(map[uint32]pendingCall)}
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
	sent := record{tag: method, payload: request}
	if done != nil {
		s.lastID = max(s.lastID+1, allCallsID+1) // It wraps around long after each earlier call has timed out.
		sent.id, sent.timeout = s.lastID, max(timeout, time.Millisecond)
	}
	if len(s.pending) >= maxPendingCalls || !s.requests.add(sent) {
		return fmt.Errorf("%w: request queue for %s is full", ErrOverloaded, s.address)
	}
	if done != nil {
		now := time.Now()
		s.pending[sent.id] = pendingCall{method: method, startTime: now, deadline: now.Add(timeout), done: done}
	}
	if !s.checking {
		s.checking, s.lastCheck = true, time.Now()
		s.scheduleCheck()
	}
	return nil
}

func (s *session) scheduleCheck() { time.AfterFunc(timeutil.UntilTick(checkInterval), s.checkProgress) }

// checkProgress fails calls past their deadline, and the session if the peer is unresponsive.
func (s *session) checkProgress() {
	now := time.Now()
	var expired []pendingCall
	// A timeout would discard what has arrived, and the repeated call would fare no better. Every reply
	// waits for the frame, whose size is bounded, and an unresponsive peer still ends the session.
	isTransferring := s.isSameFrame.Swap(true) && s.frameBytes.Load() >= minTransferBytes
	s.mutex.Lock()
	for id, call := range s.pending {
		if isTransferring && s.dialer.waitsForTransfers(call.method) {
			call.deadline = call.deadline.Add(now.Sub(s.lastCheck))
			s.pending[id] = call
		} else if now.After(call.deadline) {
			expired = append(expired, call)
			delete(s.pending, id)
		}
	}
	s.lastCheck = now
	s.unresponsiveChecks++
	if s.received.Swap(false) {
		s.unresponsiveChecks = 0
	}
	switch s.unresponsiveChecks {
	case probeAfterChecks:
		s.requests.add(record{tag: methodProbe})
	case failAfterChecks:
		s.cancel(fmt.Errorf("no response for %v", failAfterChecks*checkInterval))
	}
	s.checking = s.failure == nil && (len(s.pending) > 0 || s.unresponsiveChecks > 0)
	if s.checking {
		s.scheduleCheck()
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
	s.pending = make(map[uint32]pendingCall)
	s.mutex.Unlock()
	for _, call := range pending {
		call.done(nil, err)
	}
}

func (s *session) connect(tlsConfig *tls.Config, hooks PeerHooks, connected func()) error {
	timer := time.AfterFunc(connectTimeout, func() { s.cancel(fmt.Errorf("no connection within %v", connectTimeout)) })
	defer timer.Stop()
	connection, err := s.dial(tlsConfig)
	if err != nil {
		return err
	}
	replies := frameReader{source: connection.secured}
	first, _, err := replies.readFrame()
	if err != nil {
		return err
	}
	timer.Stop()
	chain := connection.secured.ConnectionState().VerifiedChains[0]
	s.serverChain.Store(&chain)
	connected()
	if err := hooks.Authorize(chain); err != nil { // It follows connected, so that no change is missed.
		return err
	}
	if err = s.completeCalls(first); err == nil {
		hooks.reportMembership(nil)
		go s.sendRequests(connection)
		err = s.receiveReplies(&replies)
	}
	hooks.reportMembership(err)
	return err
}

// dial returns a connection that is closed when the session ends.
func (s *session) dial(tlsConfig *tls.Config) (*connection, error) {
	raw, err := s.dialer.hosts.DialContext(s.ctx, "tcp", s.address)
	if err != nil {
		return nil, err
	}
	// Without a reset, the kernel would go on sending stale requests.
	context.AfterFunc(s.ctx, func() {
		_ = raw.(*net.TCPConn).SetLinger(0) // Neither call can fail on an open socket.
		_ = raw.Close()
	})
	return handshakeAsClient(raw, s.address, tlsConfig, func(byteCount int) {
		s.received.Store(true)
		s.frameBytes.Add(int64(byteCount))
	})
}

// sendRequests ignores a failed write, because receiveReplies then reports the cause.
func (s *session) sendRequests(connection *connection) {
	go func() {
		for timeutil.Sleep(s.ctx, keepaliveInterval) == nil {
			s.requests.flush()
		}
	}()
	_ = s.requests.run(s.ctx, func(sent *frame) error {
		s.dialer.pacer.countFrame(sent.recordCount)
		return connection.writeFrame(sent, s.dialer.pacer.getPeriod())
	})
}

func (s *session) receiveReplies(replies *frameReader) error {
	for {
		s.frameBytes.Store(0)
		s.isSameFrame.Store(false)
		records, _, err := replies.readFrame()
		if err == nil {
			err = s.completeCalls(records)
		}
		if err != nil {
			return err
		}
	}
}

// completeCalls returns an error if the frame is malformed or ends the connection.
func (s *session) completeCalls(records []byte) error {
	var closure error
	err := visitRecords(records, func(reply record) {
		closure = cmp.Or(closure, decodeClosure(reply))
		if closure == nil {
			s.completeCall(reply)
		}
	})
	return cmp.Or(closure, err)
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
		s.dialer.callTimes.observe(call.method, call.startTime)
		call.done(decodeReply(reply))
	}
}
