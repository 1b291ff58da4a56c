package connectionlimit

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/testutil"
)

func TestIdleConnectionIsEvictedButNotAnActiveOne(t *testing.T) {
	const capacity, statusLine = 2, "HTTP/1.1 200 OK\r\n"
	started, release := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/block" {
			close(started)
			<-release
		}
	}))
	listener := NewListener(server.Listener, capacity)
	server.Listener = listener
	TrackRequests(server.Config)
	server.Start()
	defer server.Close()
	send := func(text string) *bufio.Reader {
		conn := testutil.Must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		testutil.Must(io.WriteString(conn, text))
		return bufio.NewReader(conn)
	}

	active := send("GET /block HTTP/1.1\r\nHost: a\r\n\r\n")
	<-started
	idle := send("")
	if line, err := send("GET / HTTP/1.1\r\nHost: a\r\n\r\n").ReadString('\n'); line != statusLine {
		t.Errorf("request beyond the capacity: %q, error %v", line, err)
	}
	if _, err := idle.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("reading the idle connection returned %v, expected EOF", err)
	}
	if count := listener.CountConnections(); count > capacity {
		t.Errorf("%d connections are open, expected at most %d", count, capacity)
	}
	close(release)
	if line, err := active.ReadString('\n'); line != statusLine {
		t.Errorf("blocked request: %q, error %v", line, err)
	}
}

// acceptPair returns both ends of a new connection to listener.
func acceptPair(t *testing.T, listener *Listener) (client net.Conn, accepted *Connection) {
	t.Helper()
	client = testutil.Must(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { client.Close() })
	accepted = Unwrap(testutil.Must(listener.Accept()))
	t.Cleanup(func() { accepted.Close() })
	return client, accepted
}

func TestConnectionThatMustRetryIsEvictedLast(t *testing.T) {
	listener := NewListener(testutil.Must(net.Listen("tcp", "127.0.0.1:0")), 2)
	defer listener.Close()
	_, retrying := acceptPair(t, listener)
	retrying.BeginRequest()
	retrying.DeferEviction(maxEvictionDelay)
	retrying.EndRequest()
	_, idle := acceptPair(t, listener)
	idle.DeferEviction(maxEvictionDelay + time.Second) // Its client waits for the end of an outage.
	acceptPair(t, listener)
	if open := listener.listConnections(); !slices.Contains(open, retrying) || slices.Contains(open, idle) {
		t.Error("expected the newer, idle connection to be evicted")
	}
}

// dialFrom connects to listener from a loopback address, and sends data.
func dialFrom(t *testing.T, listener net.Listener, source string, data []byte) net.Conn {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}
	conn := testutil.Must(dialer.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { conn.Close() })
	testutil.RequireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	testutil.Must(conn.Write(data))
	return conn
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener
}

// acceptBusy returns count connections from source, each with a request in progress.
func acceptBusy(t *testing.T, listener *Listener, source string, count int) (accepted []*Connection) {
	t.Helper()
	for range count {
		dialFrom(t, listener, source, nil)
		connection := Unwrap(testutil.Must(listener.Accept()))
		t.Cleanup(func() { connection.Close() })
		if connection.BeginRequest(); GetAddress(connection).String() != source {
			t.Fatalf("accepted a connection from %v, expected %s", GetAddress(connection), source)
		}
		accepted = append(accepted, connection)
	}
	return accepted
}

func requireOpenCount(t *testing.T, connections []*Connection, expected int) {
	t.Helper()
	open := connections[0].listener.listConnections()
	if count := len(slices.DeleteFunc(open, func(c *Connection) bool { return !slices.Contains(connections, c) })); count != expected {
		t.Fatalf("%d connections from %v are open, expected %d", count, GetAddress(connections[0]), expected)
	}
}

func TestLargestConsumerLosesBusyConnectionsAndGetsNoMore(t *testing.T) {
	const capacity = 40
	listener := NewListener(listenOnLoopback(t), capacity)
	largest := acceptBusy(t, listener, "127.0.0.2", capacity)
	rejected := dialFrom(t, listener, "127.0.0.2", nil)
	other := acceptBusy(t, listener, "127.0.0.3", 10)
	if _, err := rejected.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("reading a further connection of the largest holder returned %v, expected EOF", err)
	}
	requireOpenCount(t, largest, capacity-10)
	requireOpenCount(t, other, 10)

	// The largest holder may still have what the others have abandoned.
	for _, connection := range other {
		connection.EndRequest()
		connection.idleStart.Add(-int64(abandonedTime))
	}
	time.Sleep(searchInterval)
	largest = append(largest, acceptBusy(t, listener, "127.0.0.2", 10)...)
	requireOpenCount(t, largest, capacity)
}

func TestManyAddressesDoNotDisplaceANewClientWithSeveralConnections(t *testing.T) {
	const capacity = 100
	listener := NewPreemptiveListener(listenOnLoopback(t), capacity, nil)
	for index := range capacity {
		acceptBusy(t, listener, fmt.Sprint("127.0.1.", index), 1)
	}
	client := acceptBusy(t, listener, "127.0.0.2", smallConnectionCount)
	for index := range 10 {
		acceptBusy(t, listener, fmt.Sprint("127.0.2.", index), 1)
	}
	requireOpenCount(t, client, smallConnectionCount)
	if count := listener.CountConnections(); count != capacity {
		t.Errorf("%d connections are open, expected %d", count, capacity)
	}
}

func TestLargestConsumerOfMemoryIsEvictedUnlessProtected(t *testing.T) {
	listener := NewPreemptiveListener(listenOnLoopback(t), 10, nil)
	protected, largest, other := acceptBusy(t, listener, "127.0.0.2", 1), acceptBusy(t, listener, "127.0.0.2", 2), acceptBusy(t, listener, "127.0.0.3", 1)
	testutil.RequireNoError(t, protected[0].AddMemory(MaxMemorySize))
	protected[0].Protect()
	for _, connection := range slices.Concat(largest, other) {
		testutil.RequireNoError(t, connection.AddMemory(MaxMemorySize*2/5))
	}
	requireOpenCount(t, slices.Concat(protected, largest[1:], other), 3)
	if err := largest[0].AddMemory(1); !errors.Is(err, net.ErrClosed) {
		t.Errorf("AddMemory of the largest holder's oldest connection returned %v, expected net.ErrClosed", err)
	}
}

func TestAddressOfAProtectedConnectionDoesNotWaitForTheAdmissionController(t *testing.T) {
	controller := admission.NewController(1) // Without ticks, it resumes no waiter.
	listener := NewPreemptiveListener(listenOnLoopback(t), 100, controller)
	uploader, other := acceptBusy(t, listener, "127.0.0.2", 2), acceptBusy(t, listener, "127.0.0.3", 1)[0]
	uploader[0].Protect()
	testutil.RequireNoError(t, other.AdmitRequest(time.Hour))
	admitted := make(chan error)
	go func() { admitted <- other.AdmitRequest(time.Second) }()
	for _, connection := range uploader {
		testutil.RequireNoError(t, connection.AdmitRequest(time.Second))
	}
	select {
	case err := <-admitted:
		t.Fatalf("AdmitRequest of another address returned %v, expected it to wait for the controller", err)
	case <-time.After(100 * time.Millisecond):
	}
	other.Close()
	testutil.WaitUntil(t, time.Minute, func() error {
		controller.Tick(0, 0, time.Now().Add(time.Minute))
		select {
		case err := <-admitted:
			if !errors.Is(err, net.ErrClosed) {
				t.Errorf("AdmitRequest of a closed connection returned %v, expected net.ErrClosed", err)
			}
			return nil
		default:
			return errors.New("the request still waits")
		}
	})
}

func TestEvictionEndsTheWaitForTheAdmissionController(t *testing.T) {
	controller := admission.NewController(1) // Without ticks, it resumes no waiter.
	controller.Wait(&admission.Work{Cost: time.Hour})
	listener := NewPreemptiveListener(listenOnLoopback(t), 100, controller)
	_, accepted := acceptPair(t, listener)
	result := make(chan error, 1)
	go func() { result <- accepted.ContinueRequest(time.Second) }()
	select {
	case err := <-result:
		t.Fatalf("ContinueRequest returned %v, expected it to wait for the controller", err)
	case <-time.After(50 * time.Millisecond):
	}
	_ = accepted.AddMemory(MaxMemorySize + 1)
	select {
	case err := <-result:
		if !errors.Is(err, net.ErrClosed) {
			t.Fatalf("ContinueRequest returned %v, expected net.ErrClosed", err)
		}
	case <-time.After(10 * time.Second):
		t.Fatal("ContinueRequest still waits after the eviction")
	}
}

// Otherwise the public would be exempt from the controller behind a proxy that hides addresses. A mirror has listen.uploads for that case.
func TestProtectedAddressIsPreferredOnlyWithFewConnections(t *testing.T) {
	listener := NewPreemptiveListener(listenOnLoopback(t), 100, admission.NewController(1))
	uploader := acceptBusy(t, listener, "127.0.0.2", 1)[0]
	uploader.Protect()
	if !listener.isPreferred(uploader.Client) {
		t.Fatal("a new connection of the CA waits for the controller")
	}
	acceptBusy(t, listener, "127.0.0.2", 50)
	if listener.isPreferred(uploader.Client) {
		t.Fatal("an address with 50 public connections is exempt from the controller")
	}
}
