package load

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync"
)

// handshakeSlots bounds the TLS handshakes that compute at the same time. When the server stalls,
// every arrival opens a connection; unbounded, those handshakes fill the run queues, and DNS answers,
// challenge responses and the proxies of "mtca-sim chaos" wait seconds for the CPU. A handshake holds
// no slot while it waits for the server, so a slow server does not slow the arrivals.
type handshakeSlots struct {
	computing chan struct{}
	// starting lets one new handshake at a time wait for a slot. Otherwise a handshake that the server
	// has answered would wait behind all of them.
	starting sync.Mutex
}

func newHandshakeSlots() *handshakeSlots {
	return &handshakeSlots{computing: make(chan struct{}, max(runtime.GOMAXPROCS(0)*3/4, 1))}
}

func (h *handshakeSlots) performHandshake(conn net.Conn, config *tls.Config) (net.Conn, error) {
	inner := &handshakingConn{Conn: conn, slots: h.computing}
	client := tls.Client(inner, config)
	h.starting.Lock()
	h.computing <- struct{}{}
	h.starting.Unlock()
	err := client.Handshake()
	<-h.computing
	inner.slots = nil
	return client, err
}

type handshakingConn struct {
	net.Conn
	slots chan struct{} // nil after the handshake
}

func (c *handshakingConn) Read(buffer []byte) (int, error) {
	if c.slots != nil {
		<-c.slots
		defer func() { c.slots <- struct{}{} }()
	}
	return c.Conn.Read(buffer)
}
