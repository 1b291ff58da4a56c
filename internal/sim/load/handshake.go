package load

import (
	"crypto/tls"
	"net"
	"runtime"
)

// handshakeSlots bounds the TLS handshakes that compute at the same time. When the server stalls,
// every arrival opens a connection; unbounded, those handshakes fill the run queues, and DNS answers,
// challenge responses and the proxies of "mtca-sim chaos" wait seconds for the CPU. A handshake holds
// no slot while it waits for the server, so a slow server does not slow the arrivals.
type handshakeSlots chan struct{}

func newHandshakeSlots() handshakeSlots {
	return make(handshakeSlots, max(runtime.GOMAXPROCS(0)*3/4, 1))
}

func (h handshakeSlots) performHandshake(conn net.Conn, config *tls.Config) (net.Conn, error) {
	inner := &handshakingConn{Conn: conn, slots: h}
	client := tls.Client(inner, config)
	h <- struct{}{}
	err := client.Handshake()
	<-h
	inner.slots = nil
	return client, err
}

type handshakingConn struct {
	net.Conn
	slots handshakeSlots // nil after the handshake
}

func (c *handshakingConn) Read(buffer []byte) (int, error) {
	if c.slots != nil {
		<-c.slots
		defer func() { c.slots <- struct{}{} }()
	}
	return c.Conn.Read(buffer)
}
