package connectionlimit

import (
	"io"
	"net"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

func TestCloseByPeerShowsBehindUnreadInput(t *testing.T) {
	listener := NewListener(testutil.Must(net.Listen("tcp", "127.0.0.1:0")), 1)
	defer listener.Close()
	client, accepted := acceptPair(t, listener)
	testutil.Must(io.WriteString(client, "hello"))
	testutil.Must(accepted.Read(make([]byte, 1)))
	if accepted.IsClosedByPeer() {
		t.Fatal("an open connection with unread input counts as closed")
	}
	client.Close()
	for deadline := time.Now().Add(time.Minute); !accepted.IsClosedByPeer(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a closed connection counts as open")
		}
	}
}
