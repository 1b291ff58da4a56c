package httpsserver

import (
	"cmp"
	"crypto/tls"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A connection without a request for minIdleTime may be closed to make room for a new one. That
	// covers idle clients, and slow ones in a handshake, a request or a response.
	minIdleTime = 2 * time.Second
	// evictionDivisor amortizes the search: one eviction frees up to this fraction of the capacity.
	evictionDivisor = 16

	discardTimeout    = 500 * time.Millisecond
	maxDiscardedBytes = 64 << 20
)

// connection is an accepted TCP connection.
type connection struct {
	net.Conn
	set          *connectionSet
	address      netip.Addr
	requestCount atomic.Int32
	lastUse      atomic.Int64 // Unix nanoseconds
	// hasUnreadInput is set when a request was refused before its end.
	hasUnreadInput atomic.Bool
}

func getConnection(secured net.Conn) *connection { return secured.(*tls.Conn).NetConn().(*connection) }

func (c *connection) beginRequest() { c.requestCount.Add(1) }

func (c *connection) endRequest() {
	c.lastUse.Store(time.Now().UnixNano())
	c.requestCount.Add(-1)
}

func (c *connection) Close() error {
	// Closing with unread input sends a reset, which can destroy the refusal before the client reads it.
	if c.hasUnreadInput.Swap(false) && c.SetReadDeadline(time.Now().Add(discardTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, c.Conn, maxDiscardedBytes)
	}
	return c.abort()
}

func (c *connection) abort() error {
	c.set.mutex.Lock()
	delete(c.set.members, c)
	c.set.mutex.Unlock()
	return c.Conn.Close()
}

// connectionSet holds the open connections.
type connectionSet struct {
	capacity int
	mutex    sync.Mutex
	members  map[*connection]struct{}
}

func (s *connectionSet) add(accepted net.Conn) *connection {
	added := &connection{Conn: accepted, set: s, address: accepted.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()}
	added.lastUse.Store(time.Now().UnixNano())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.members[added] = struct{}{}
	return added
}

// listIfAtLeast returns the members if there are at least count.
func (s *connectionSet) listIfAtLeast(count int) []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.members) < count {
		return nil
	}
	return slices.Collect(maps.Keys(s.members))
}

// makeRoom reports whether another connection fits, after closing the longest idle ones if necessary.
func (s *connectionSet) makeRoom() bool {
	members := s.listIfAtLeast(s.capacity)
	if members == nil {
		return true
	}
	cutoff := time.Now().Add(-minIdleTime).UnixNano()
	idle := slices.DeleteFunc(members, func(c *connection) bool { return c.requestCount.Load() > 0 || c.lastUse.Load() > cutoff })
	slices.SortFunc(idle, func(a, b *connection) int { return cmp.Compare(a.lastUse.Load(), b.lastUse.Load()) })
	for _, evicted := range idle[:min(len(idle), s.capacity/evictionDivisor+1)] {
		_ = evicted.abort()
	}
	return len(idle) > 0
}

func (s *connectionSet) closeAll() {
	for _, member := range s.listIfAtLeast(0) {
		_ = member.abort()
	}
}

// connectionQueue is a net.Listener for connections whose handshake is complete.
type connectionQueue struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newConnectionQueue(address net.Addr) *connectionQueue {
	return &connectionQueue{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (q *connectionQueue) push(secured net.Conn) {
	select {
	case q.connections <- secured:
	case <-q.closed:
		secured.Close()
	}
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case secured := <-q.connections:
		return secured, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error {
	q.closeOnce.Do(func() { close(q.closed) })
	return nil
}

func (q *connectionQueue) Addr() net.Addr { return q.address }
