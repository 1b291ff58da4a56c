// Package connectionlimit divides the connections of a public listener, and their memory, between client addresses.
// One address may use everything while there is room, and the largest holder loses first when there is none
// (journal/connection-shares.md).
package connectionlimit

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/admission"
)

const (
	// A connection without a request for minIdleTime is idle. That covers slow clients in a handshake, a request
	// or a response too. After abandonedTime it is evicted before those of larger holders.
	minIdleTime   = 2 * time.Second
	abandonedTime = 10 * time.Second
	// An address with up to smallConnectionCount connections or smallMemorySize bytes is never the largest holder.
	smallConnectionCount = 8
	smallMemorySize      = 1 << 20
	// MaxMemorySize bounds the sum of Connection.AddMemory, separately for protected connections and for the others.
	MaxMemorySize = 128 << 20
	// Open in addition to a listener's capacity are the protected connections, and a fraction that is being closed.
	closingDivisor     = 32
	maxProtectedCount  = 512
	evictionRetryDelay = 20 * time.Millisecond
	// After a search that found no room for a large holder, such holders are rejected without one for searchInterval.
	searchInterval = time.Millisecond
)

var processStartTime = time.Now()

// readClock returns monotonic nanoseconds. On a wall clock that stepped back, no connection would be idle until it caught up.
func readClock() int64 { return int64(time.Since(processStartTime)) }

// tier contains the pools of a set of connections that compete only with each other.
type tier struct{ connections, memory *admission.Pool[*Connection] }

func newTier(capacity int) *tier {
	return &tier{newPool(int64(capacity), smallConnectionCount), newPool(MaxMemorySize, smallMemorySize)}
}

func newPool(capacity, smallSize int64) *admission.Pool[*Connection] {
	return admission.NewRankedPool(capacity, admission.Ranking[*Connection]{GetRank: (*Connection).getRank, SmallSize: smallSize})
}

// Listener is a net.Listener whose connections have the type *Connection.
type Listener struct {
	net.Listener
	controller *admission.Controller // may be nil
	filter     *synFilter            // may be nil
	// protectedNetworks has the key Client.Network of each connection that was protected.
	protectedNetworks sync.Map
	isPreemptive      bool
	public, protected *tier
	closing           chan struct{} // has an element for each evicted connection whose socket is still open
	closed            atomic.Bool
	// Accept sets now, so that a search reads no clock, and only Accept uses nextSearch. Both are from readClock.
	now        atomic.Int64
	nextSearch int64

	mutex   sync.Mutex
	members map[*Connection]struct{}
}

// NewListener returns a listener that owns the TCP listener inner, and has at most capacity connections.
func NewListener(inner net.Listener, capacity int) *Listener {
	return &Listener{
		Listener: inner, public: newTier(capacity), protected: newTier(maxProtectedCount),
		closing: make(chan struct{}, capacity/closingDivisor+1), members: make(map[*Connection]struct{}),
	}
}

// NewPreemptiveListener is NewListener for a server of large responses that are cheap to request again. At the limit
// a new connection evicts even a busy one of an equal holder, so that a client can send the request that earns it
// Protect. controller, if not nil, serves Connection.AdmitRequest.
func NewPreemptiveListener(inner net.Listener, capacity int, controller *admission.Controller) *Listener {
	listener := NewListener(inner, capacity)
	listener.isPreemptive, listener.controller = true, controller
	return listener
}

// SetMemorySize replaces MaxMemorySize for the connections that are not protected. Call it before Accept.
func (l *Listener) SetMemorySize(size int64) { l.public.memory = newPool(size, smallMemorySize) }

// DropRejectedNetworks makes the kernel ignore the connection attempts of a network for a moment after Accept has rejected
// one. tcp is the listener that the inner one wraps. Behind the PROXY protocol, which hides networks from the kernel,
// it has no effect. Call it before Accept.
func (l *Listener) DropRejectedNetworks(tcp net.Listener) {
	if direct, ok := tcp.(syscall.Conn); ok {
		socket, _ := direct.SyscallConn() // It fails only for a nil listener.
		l.filter = newSYNFilter(socket)
	}
}

// Accept returns the next connection that fits. Only one goroutine may call it.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		if !l.isPreemptive {
			l.waitWhileEvenlyFull()
		}
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		address := GetAddress(accepted)
		l.now.Store(readClock())
		client := admission.IdentifyAddress(address)
		if l.isPreemptive && l.mayPreempt(client) || l.makeRoom(client) {
			return l.addConnection(accepted, client), nil
		}
		accepted.Close()
		if l.filter != nil {
			l.filter.chargeRejection(address, time.Now())
		}
	}
}

// mayPreempt reports whether client has few connections, or may share its address with one that earns Protect: on
// this machine, or behind a proxy that hides addresses.
func (l *Listener) mayPreempt(client admission.Client) bool {
	_, wasProtected := l.protectedNetworks.Load(client.Network)
	isLocal := client == admission.IdentifyAddress(netip.AddrFrom4([4]byte{127, 0, 0, 1})) || client == admission.IdentifyAddress(netip.IPv6Loopback())
	return wasProtected || isLocal || l.public.connections.GetUsage(client).OwnSize <= smallConnectionCount
}

// isPreferred reports whether client has earned Protect before, and has too few connections to be a proxy for the public. Its turn
// would otherwise come once in each round of thousands of addresses.
func (l *Listener) isPreferred(client admission.Client) bool {
	_, wasProtected := l.protectedNetworks.Load(client.Network)
	return wasProtected && l.public.connections.GetUsage(client).OwnSize <= 2*smallConnectionCount
}

// waitWhileEvenlyFull waits for an idle connection while the listener is full and every address has few. Meanwhile
// new connections wait in the kernel's backlog, and cost no CPU.
func (l *Listener) waitWhileEvenlyFull() {
	for !l.closed.Load() {
		if usage := l.public.connections.GetUsage(admission.Client{}); !usage.IsFull || usage.LargestSize > smallConnectionCount {
			return
		}
		l.now.Store(readClock())
		if victim, _, isFull := l.public.connections.FindCandidates(); isFull && victim.isIdle(minIdleTime) {
			evictConnections(victim)
		} else if isFull {
			time.Sleep(evictionRetryDelay)
		}
	}
}

// makeRoom reports whether a connection of client fits, after an eviction if necessary. A large holder is rejected
// instead of delayed, because its connections would fill the backlog ahead of all others.
func (l *Listener) makeRoom(client admission.Client) bool {
	usage := l.public.connections.GetUsage(client)
	isLarge := 2*usage.OwnSize >= usage.LargestSize
	if !usage.IsFull || isLarge && l.now.Load() < l.nextSearch {
		return !usage.IsFull
	}
	switch victim, lowest, isFull := l.public.connections.FindCandidates(); {
	case !isFull:
	case lowest.isIdle(abandonedTime):
		evictConnections(lowest)
	case !isLarge || victim.isIdle(minIdleTime):
		evictConnections(victim)
	default:
		l.nextSearch = l.now.Load() + int64(searchInterval)
		return false
	}
	return true
}

func (l *Listener) addConnection(accepted net.Conn, client admission.Client) *Connection {
	added := &Connection{Conn: accepted, Client: client, listener: l}
	if l.controller != nil {
		added.closed = make(chan struct{})
	}
	added.idleStart.Store(l.now.Load())
	if l.isPreemptive {
		added.limitUnsentBytes()
	}
	l.mutex.Lock()
	l.members[added] = struct{}{}
	l.mutex.Unlock()
	added.moveToTier(nil, l.public)
	return added
}

func (l *Listener) removeConnection(removed *Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.members, removed)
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

// ReservesMemory reports whether any bytes count against a memory limit.
func (l *Listener) ReservesMemory() bool {
	var client admission.Client
	return l.public.memory.GetUsage(client).LargestSize > 0 || l.protected.memory.GetUsage(client).LargestSize > 0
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

// GetAddress returns the address of the client of a TCP connection.
func GetAddress(conn net.Conn) netip.Addr {
	return conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
}
