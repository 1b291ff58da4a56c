package socketloop

import (
	"net"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

func listenOnLoopback(t *testing.T) net.Listener {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener
}

func closeAfterTest(t *testing.T, conn net.Conn) net.Conn {
	t.Cleanup(func() { conn.Close() })
	return conn
}

// dialPair returns a connection from Dial, and its other end from package net.
func dialPair(t *testing.T) (conn, peer net.Conn) {
	listener := listenOnLoopback(t)
	conn = testutil.Must(Dial(t.Context(), listener.Addr().(*net.TCPAddr).AddrPort(), time.Minute))
	return closeAfterTest(t, conn), closeAfterTest(t, testutil.Must(listener.Accept()))
}

// acceptPair returns a connection from NewListener, and its other end from package net.
func acceptPair(t *testing.T) (conn, peer net.Conn) {
	listener := testutil.Must(NewListener(listenOnLoopback(t), ListenerOptions{}))
	defer listener.Close()
	peer = testutil.Must(net.Dial("tcp", listener.Addr().String()))
	return closeAfterTest(t, testutil.Must(listener.Accept())), closeAfterTest(t, peer)
}
