package connectionlimit

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/admission"
)

const (
	// maxEvictionDelay covers the Retry-After of a short overload, but not that of an outage or a rate limit.
	maxEvictionDelay = 5 * time.Second

	discardTimeout    = 500 * time.Millisecond
	maxDiscardedBytes = 4 << 20
)

// socket is what a Connection needs of a *net.TCPConn.
type socket interface {
	syscall.Conn
	CloseWrite() error
}

// Connection is an accepted connection.
type Connection struct {
	net.Conn
	Client admission.Client
	// HasUnreadInput makes Close discard input first. Set it when a request is rejected before its end.
	HasUnreadInput atomic.Bool

	listener     *Listener
	closed       chan struct{} // closed when tier becomes nil; nil if the listener has no controller
	requestCount atomic.Int32
	idleStart    atomic.Int64 // from readClock; see DeferEviction
	// Only the reading goroutine uses these; see TLSConnection.
	isReadingTLS                      bool
	tlsInputSize, chargedTLSInputSize int

	mutex        sync.Mutex                      // acquired before that of a pool
	tier         atomic.Pointer[tier]            // nil once the connection is closed; written with mutex
	slot, memory *admission.Holding[*Connection] // in tier
	memorySize   int64
}

// BeginRequest makes the connection busy until the matching EndRequest.
func (c *Connection) BeginRequest() { c.requestCount.Add(1) }

// CountRequests returns the number of requests in progress.
func (c *Connection) CountRequests() int { return int(c.requestCount.Load()) }

// EndRequest starts the idle time, unless another request is in progress.
func (c *Connection) EndRequest() {
	c.DeferEviction(0)
	c.requestCount.Add(-1)
}

// DeferEviction starts the idle time no earlier than after delay. A client that was told to retry then does so on this
// connection, instead of with another handshake. One that waits for longer than maxEvictionDelay must not keep a new client out.
func (c *Connection) DeferEviction(delay time.Duration) {
	if delay <= maxEvictionDelay {
		c.idleStart.Store(max(c.idleStart.Load(), readClock()+int64(delay)))
	}
}

// AdmitRequest delays a request that takes the CPU time cost, while the CPU is busy and the client has had its share.
// That keeps the scheduler's queues short for the others. It returns net.ErrClosed if the connection was evicted.
func (c *Connection) AdmitRequest(cost time.Duration) error { return c.waitForShare(c.Client, cost) }

// ContinueRequest is AdmitRequest for further work, which does not wait behind the address's new requests.
func (c *Connection) ContinueRequest(cost time.Duration) error {
	return c.waitForShare(admission.Client{Network: c.Client.Network, Account: 1}, cost)
}

// waitForShare also ends when the controller gives up, because a rejection would cost as much as most requests. It ends at
// an eviction, because the memory of the request is no longer charged.
func (c *Connection) waitForShare(client admission.Client, cost time.Duration) error {
	if c.listener.controller != nil && c.tier.Load() == c.listener.public && !c.listener.isPreferred(client) {
		c.listener.controller.WaitUnlessCanceled(&admission.Work{Client: client, Kind: admission.Input, Cost: cost}, c.closed)
	}
	if c.tier.Load() == nil {
		return net.ErrClosed
	}
	return nil
}

// limitUnsentBytes keeps a client that does not read from filling megabytes of the kernel's memory, which AddMemory
// does not see. It does not limit the bytes in flight.
func (c *Connection) limitUnsentBytes() {
	const maxUnsentBytes = 64 << 10
	if raw, err := c.Conn.(socket).SyscallConn(); err == nil { // After an error, the first read fails too.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}

func (c *Connection) isIdle(duration time.Duration) bool {
	return c.requestCount.Load() == 0 && c.idleStart.Load() <= c.listener.now.Load()-int64(duration)
}

// getRank puts idle connections first, and then the others by the age of their last request. A connection that has
// not sent its first request yet so outlasts those with a stalled one.
func (c *Connection) getRank() int64 {
	const busyOffset = 1 << 61
	if c.isIdle(minIdleTime) {
		return c.idleStart.Load()
	}
	return c.idleStart.Load() + busyOffset
}

// AddMemory changes the bytes that the connection's requests occupy. Beyond MaxMemorySize it closes connections of the
// largest holder. It returns net.ErrClosed if this one is closed.
func (c *Connection) AddMemory(change int) error {
	var evicted []*Connection
	c.mutex.Lock()
	current := c.tier.Load()
	if c.memorySize += int64(change); current != nil {
		evicted = current.memory.Resize(c.memory, c.memorySize)
	}
	c.mutex.Unlock()
	evictConnections(evicted...)
	if current == nil {
		return net.ErrClosed
	}
	return nil
}

// Protect takes the connection out of the competition with the public. Call it only for a client that has proven
// something that a replay cannot.
func (c *Connection) Protect() {
	if c.tier.Load() == c.listener.public {
		c.listener.protectedNetworks.Store(c.Client.Network, true)
		c.moveToTier(c.listener.public, c.listener.protected)
	}
}

// moveToTier transfers the holdings of a connection that is in previous. A nil tier contains nothing.
func (c *Connection) moveToTier(previous, next *tier) {
	var evicted []*Connection
	defer func() { evictConnections(evicted...) }()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.tier.CompareAndSwap(previous, next) {
		return
	}
	if previous != nil {
		previous.connections.Resize(c.slot, 0)
		previous.memory.Resize(c.memory, 0)
	}
	if next != nil {
		c.slot = &admission.Holding[*Connection]{Client: c.Client, Owner: c}
		c.memory = &admission.Holding[*Connection]{Client: c.Client, Owner: c}
		evicted = append(next.connections.Resize(c.slot, 1), next.memory.Resize(c.memory, c.memorySize)...)
	} else if c.closed != nil {
		close(c.closed)
	}
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	// Closing with unread input sends a reset, which can destroy the rejection before the client reads it.
	if deadline := time.Now().Add(discardTimeout); c.HasUnreadInput.Swap(false) && c.SetReadDeadline(deadline) == nil {
		if _, err := io.CopyN(io.Discard, c.Conn, maxDiscardedBytes); err == nil {
			time.Sleep(time.Until(deadline))
		}
	}
	return c.Abort()
}

// CloseWrite lets net/http deliver an early response before it closes a connection with unread input.
func (c *Connection) CloseWrite() error { return c.Conn.(socket).CloseWrite() }

// Abort closes the connection at once.
func (c *Connection) Abort() error {
	c.releaseShares()
	return c.Conn.Close()
}

// Reset closes the connection with a TCP reset, which its client notices at once, and which leaves no state in the kernel.
func (c *Connection) Reset() {
	if raw, err := c.Conn.(syscall.Conn).SyscallConn(); err == nil { // After an error, the connection is closed already.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		})
	}
	_ = c.Abort()
}

// BlockNetwork charges the connection to its network as if Accept had rejected it; see Listener.DropRejectedNetworks.
func (c *Connection) BlockNetwork() {
	if filter := c.listener.filter; filter != nil {
		filter.chargeRejection(GetAddress(c), time.Now())
	}
}

func (c *Connection) releaseShares() {
	c.moveToTier(c.listener.public, nil)
	c.moveToTier(c.listener.protected, nil)
	c.listener.removeConnection(c)
}

// evictConnections is Abort without the wait for a goroutine that is reading the socket. On a busy CPU that wait would
// limit Accept to a few connections per second, and leave all new clients in the backlog.
func evictConnections(connections ...*Connection) {
	for _, evicted := range connections {
		evicted.releaseShares()
		evicted.listener.closing <- struct{}{}
		go func() {
			evicted.Conn.Close()
			<-evicted.listener.closing
		}()
	}
}
