package httpsserver

import (
	"net"
	"sync"
)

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
