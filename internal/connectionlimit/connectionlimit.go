// Package connectionlimit bounds the open connections of a public listener. At the limit it closes
// the longest idle ones, so that clients that hold connections cannot lock out the others.
package connectionlimit

import (
	"cmp"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A connection without a request for minIdleTime may be closed to make room for a new one. That
	// covers idle clients, and slow ones in a handshake, a request or a response.
	minIdleTime = 2 * time.Second
	// maxEvictionDelay covers the Retry-After of an overload or a poll, but not that of a rate limit.
	maxEvictionDelay = 5 * time.Second
	// evictionDivisor amortizes the search: one eviction frees up to this fraction of the capacity.
	evictionDivisor    = 16
	evictionRetryDelay = 20 * time.Millisecond
	// searchInterval follows a search that found fewer idle connections than that fraction.
	searchInterval = 250 * time.Millisecond

	discardTimeout    = 500 * time.Millisecond
	maxDiscardedBytes = 64 << 20
)

// Connection is an accepted connection.
type Connection struct {
	net.Conn
	// HasUnreadInput makes Close discard input first. Set it when a request is refused before its end.
	HasUnreadInput atomic.Bool

	listener     *Listener
	requestCount atomic.Int32
	idleStart    atomic.Int64 // Unix nanoseconds; see DeferEviction
}

// BeginRequest exempts the connection from eviction until the matching EndRequest.
func (c *Connection) BeginRequest() { c.requestCount.Add(1) }

// EndRequest starts the idle time, unless another request is in progress.
func (c *Connection) EndRequest() {
	c.DeferEviction(0)
	c.requestCount.Add(-1)
}

// DeferEviction starts the idle time no earlier than after delay. A client that was told to retry
// then does so on this connection, instead of with another handshake.
func (c *Connection) DeferEviction(delay time.Duration) {
	c.idleStart.Store(max(c.idleStart.Load(), time.Now().Add(min(delay, maxEvictionDelay)).UnixNano()))
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	// Closing with unread input sends a reset, which can destroy the refusal before the client reads it.
	if c.HasUnreadInput.Swap(false) && c.SetReadDeadline(time.Now().Add(discardTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, c.Conn, maxDiscardedBytes)
	}
	return c.Abort()
}

// CloseWrite lets net/http deliver an early response before it closes a connection with unread input.
func (c *Connection) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// Abort closes the connection at once.
func (c *Connection) Abort() error {
	c.listener.mutex.Lock()
	delete(c.listener.members, c)
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}

// Listener is a net.Listener whose connections have the type *Connection.
type Listener struct {
	net.Listener
	capacity int
	closed   atomic.Bool
	// nextSearch is the earliest time of the next search for idle connections. Only Accept uses it.
	nextSearch time.Time

	mutex   sync.Mutex
	members map[*Connection]struct{}
}

// NewListener returns a listener that owns the TCP listener inner, and has at most capacity connections.
func NewListener(inner net.Listener, capacity int) *Listener {
	return &Listener{Listener: inner, capacity: capacity, members: make(map[*Connection]struct{})}
}

// Accept waits until another connection fits. Meanwhile new ones wait in the kernel's backlog, and
// cost no CPU. Only one goroutine may call it.
func (l *Listener) Accept() (net.Conn, error) {
	for !l.closed.Load() && !l.makeRoom() {
		time.Sleep(evictionRetryDelay)
	}
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	added := &Connection{Conn: accepted, listener: l}
	added.idleStart.Store(time.Now().UnixNano())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.members[added] = struct{}{}
	return added, nil
}

// Close ends Accept, and leaves the connections open.
func (l *Listener) Close() error {
	l.closed.Store(true)
	return l.Listener.Close()
}

// CountConnections returns the number of open connections.
func (l *Listener) CountConnections() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.members)
}

// AbortConnections closes the open connections.
func (l *Listener) AbortConnections() {
	for _, member := range l.listConnections() {
		_ = member.Abort()
	}
}

func (l *Listener) listConnections() []*Connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.members))
}

// makeRoom reports whether another connection fits, after closing the longest idle ones if necessary.
func (l *Listener) makeRoom() bool {
	if l.CountConnections() < l.capacity {
		return true
	}
	now := time.Now()
	if now.Before(l.nextSearch) {
		return false
	}
	cutoff, maxCount := now.Add(-minIdleTime).UnixNano(), l.capacity/evictionDivisor+1
	idle := slices.DeleteFunc(l.listConnections(), func(c *Connection) bool { return c.requestCount.Load() > 0 || c.idleStart.Load() > cutoff })
	slices.SortFunc(idle, func(a, b *Connection) int { return cmp.Compare(a.idleStart.Load(), b.idleStart.Load()) })
	for _, evicted := range idle[:min(len(idle), maxCount)] {
		_ = evicted.Abort()
	}
	if len(idle) < maxCount {
		l.nextSearch = now.Add(searchInterval)
	}
	return len(idle) > 0
}
