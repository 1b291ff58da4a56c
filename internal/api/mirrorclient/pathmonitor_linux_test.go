package mirrorclient_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/testutil"
)

// setPacketLoss makes the kernel drop all packets for socket, or none.
func setPacketLoss(socket any, isLost bool) error {
	accept := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1}
	if isLost {
		accept.K = 0
	}
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	if controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &accept})
	}); controlErr != nil {
		return controlErr
	}
	return err
}

func TestRequestThatStalledInAnOutageEndsWithIt(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]*mirrorclient.Request{
		"small":  {Timeout: 20 * time.Second},
		"upload": {Timeout: 20 * time.Second, WriteBody: func(body io.Writer) error { _, err := body.Write([]byte{1}); return err }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			accepted := make(chan net.Conn, 100)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, received *http.Request) { _, _ = io.Copy(io.Discard, received.Body) }))
			server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
				accepted <- connection
				return ctx
			}
			server.Start()
			defer server.Close()
			transport := mirrorclient.NewHTTPTransport(server.URL)
			testutil.Must(send(transport, request))

			// The connection never recovers, like one whose retransmission timeout has grown long.
			testutil.RequireNoError(t, setPacketLoss(<-accepted, true))
			testutil.RequireNoError(t, setPacketLoss(server.Listener, true))
			var hasOutageEnded atomic.Bool
			defer time.AfterFunc(4*time.Second, func() {
				hasOutageEnded.Store(true)
				_ = setPacketLoss(server.Listener, false)
			}).Stop()
			if _, err := send(transport, request); err == nil || !strings.Contains(err.Error(), "outage that has ended") || !hasOutageEnded.Load() {
				t.Fatalf("error is %v, expected an abort after the outage; it has ended: %v", err, hasOutageEnded.Load())
			}
			testutil.Must(send(transport, request))
		})
	}
}

func TestRequestToASlowServerIsNotAborted(t *testing.T) {
	t.Parallel()
	transport := startServer(t, func(http.ResponseWriter, *http.Request) { time.Sleep(4 * time.Second) })
	testutil.Must(send(transport, &mirrorclient.Request{Timeout: time.Minute}))
}

// The link drops the connection attempts for 3 s, while the response arrives slowly.
func TestRequestOnAFullLinkIsNotAborted(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(nil)
	server.Config.Handler = http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		for _, isLost := range []bool{true, true, true, false} {
			if err := setPacketLoss(server.Listener, isLost); err != nil {
				t.Error(err)
			}
			for range 100 {
				_, _ = response.Write([]byte{'a'})
				response.(http.Flusher).Flush()
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
	server.Start()
	defer server.Close()
	testutil.Must(send(mirrorclient.NewHTTPTransport(server.URL), &mirrorclient.Request{Timeout: time.Minute}))
}
