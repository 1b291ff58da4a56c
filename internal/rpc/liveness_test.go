package rpc

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

// filteredWriter calls filter before each write, and drops the data if it returns false.
type filteredWriter struct {
	io.Writer
	filter func(byteCount int) bool
}

func (w filteredWriter) Write(data []byte) (int, error) {
	if !w.filter(len(data)) {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// startProxy forwards connections to address, through filter in both directions.
func startProxy(t *testing.T, address string, filter func(byteCount int) bool) (proxyAddress string) {
	proxy := listen(t)
	go func() {
		for {
			client, err := proxy.Accept()
			if err != nil {
				return
			}
			if server, err := net.Dial("tcp", address); err == nil {
				go func() { _, _ = io.Copy(filteredWriter{server, filter}, client); server.Close() }()
				go func() { _, _ = io.Copy(filteredWriter{client, filter}, server); client.Close() }()
			}
		}
	}()
	return proxy.Addr().String()
}

func TestUnresponsivePeerFailsCallsBeforeTheirTimeoutAndClientReconnects(t *testing.T) {
	t.Parallel()
	config := newTLSConfig(t, RoleFrontend)
	var partitioned atomic.Bool
	client := dial(t, config, startProxy(t, startServer(t, config, replyWithRequest), func(int) bool { return !partitioned.Load() }))
	if err := callEcho(client, "before", testTimeout); err != nil {
		t.Fatal(err)
	}
	partitioned.Store(true)
	if err := callEcho(client, "during", 24*time.Hour); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("error = %v, expected ErrUnavailable", err)
	}
	partitioned.Store(false)
	testutil.WaitUntil(t, testTimeout, func() error { return callEcho(client, "after", testTimeout) })
}

// A graceful close would wait for room in the send buffer.
func TestUnresponsivePeerFailsCallsWhileTheSendBufferIsFull(t *testing.T) {
	t.Parallel()
	config := newTLSConfig(t, RoleFrontend)
	var blocked atomic.Bool
	client := dial(t, config, startProxy(t, startServer(t, config, replyWithRequest), func(int) bool {
		if blocked.Load() {
			<-t.Context().Done()
		}
		return true
	}))
	if err := callEcho(client, "before", testTimeout); err != nil {
		t.Fatal(err)
	}
	blocked.Store(true)
	if err := callEcho(client, strings.Repeat("x", 16<<20), 6*time.Second); err == nil || !strings.Contains(err.Error(), "no response") {
		t.Errorf("error = %v, expected the failure of the session before the timeout of the call", err)
	}
}

// The request takes 2 s.
func TestLargeRequestOnASlowLinkKeepsTheConnection(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 1 << 20
	config := newTLSConfig(t, RoleFrontend)
	client := dial(t, config, startProxy(t, startServer(t, config, replyWithRequest), func(byteCount int) bool {
		time.Sleep(time.Duration(byteCount) * time.Second / bytesPerSecond)
		return true
	}))
	if err := callEcho(client, strings.Repeat("x", 2*bytesPerSecond), testTimeout); err != nil {
		t.Error(err)
	}
}

// Each reply takes twice the timeout to arrive, and the second waits for the first.
func TestRepliesOnASlowLinkOutlastTheirTimeout(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, timeout = 1 << 20, 2 * time.Second
	config := newTLSConfig(t, RoleFrontend)
	large := &acme.Identifier{Value: strings.Repeat("x", 4*bytesPerSecond)}
	address := startServer(t, config, func(request *acme.Identifier, reply func(*acme.Identifier, error)) {
		if request.Value == large.Value[:1] {
			reply(large, nil)
		} else if request.Value != "no response" {
			reply(request, nil)
		}
	})
	client := dial(t, config, startProxy(t, address, func(byteCount int) bool {
		time.Sleep(time.Duration(byteCount) * time.Second / bytesPerSecond)
		return true
	}))
	testutil.RequireNoError(t, callEcho(client, "connect", testTimeout))
	results := make(chan error, 2)
	for range cap(results) {
		echo.Go(client, &acme.Identifier{Value: large.Value[:1]}, timeout, func(_ *acme.Identifier, err error) { results <- err })
	}
	if err := callEcho(client, "no response", timeout); err == nil || !strings.Contains(err.Error(), "timed out") {
		t.Errorf("error = %v, expected the timeout of a call without a reply", err)
	}
	testutil.RequireNoError(t, errors.Join(<-results, <-results))
}

// The reply takes four times the timeout to arrive.
func TestEnforcedTimeoutRunsDuringATransfer(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, timeout = 1 << 20, time.Second
	config := newTLSConfig(t, RoleFrontend)
	large := &acme.Identifier{Value: strings.Repeat("x", 4*bytesPerSecond)}
	address := startServer(t, config, func(request *acme.Identifier, reply func(*acme.Identifier, error)) {
		if request.Value == large.Value[:1] {
			request = large
		}
		reply(request, nil)
	})
	dialer := NewDialer(func() *tls.Config { return config })
	dialer.EnforceTimeouts(echo.ID() + 1)
	client := dialer.Dial(startProxy(t, address, func(byteCount int) bool {
		time.Sleep(time.Duration(byteCount) * time.Second / bytesPerSecond)
		return true
	}))
	defer client.Close()
	testutil.RequireNoError(t, callEcho(client, "connect", testTimeout))
	if _, err := echo.Call(client, &acme.Identifier{Value: large.Value[:1]}, timeout); err == nil || !strings.Contains(err.Error(), "timed out") {
		t.Errorf("error = %v, expected a timeout", err)
	}
	if !dialer.waitsForTransfers(echo.ID() + 1) {
		t.Error("a listed method does not wait for transfers")
	}
}

func TestSuspendedServerFailsCallsAndKeepsTheConnection(t *testing.T) {
	config, arrived := newTLSConfig(t, RoleFrontend), make(chan struct{})
	server, address := serveEcho(t, config, func(request *acme.Identifier, reply func(*acme.Identifier, error)) {
		if request.Value == "no response" {
			close(arrived)
		} else {
			reply(request, nil)
		}
	})
	go func() {
		<-arrived
		server.SetSuspension(errors.New("stalled"))
	}()
	client := dial(t, config, address)
	for _, value := range []string{"no response", "refused"} {
		if err := callEcho(client, value, testTimeout); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "stalled") {
			t.Errorf("%s: error = %v, expected ErrUnavailable with the cause", value, err)
		}
	}
	server.SetSuspension(nil)
	if err := callEcho(client, "resumed", testTimeout); err != nil {
		t.Error(err)
	}
}
