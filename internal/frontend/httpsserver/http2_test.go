package httpsserver

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"heliotrope.example/mtca/internal/testutil"
)

const clientTimeout = 30 * time.Second

// frameClient is an HTTP/2 client that sends exactly the frames of a test.
type frameClient struct {
	*http2.Framer
	t    testing.TB
	conn *tls.Conn
}

func (s *testServer) dialHTTP2(t testing.TB, settings ...http2.Setting) *frameClient {
	t.Helper()
	return s.dialHTTP2From(t, "127.0.0.1", settings...)
}

func (s *testServer) dialHTTP2From(t testing.TB, source string, settings ...http2.Setting) *frameClient {
	t.Helper()
	config := s.clientTLS.Clone()
	config.NextProtos = []string{"h2"}
	conn := testutil.Must(tls.DialWithDialer(&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}, "tcp", s.address, config))
	t.Cleanup(func() { conn.NetConn().Close() })
	c := &frameClient{http2.NewFramer(conn, conn), t, conn}
	c.AllowIllegalWrites, c.ReadMetaHeaders = true, hpack.NewDecoder(headerTableSize, nil)
	testutil.Must(io.WriteString(conn, http2.ClientPreface))
	c.check(conn.SetDeadline(time.Now().Add(clientTimeout)), c.WriteSettings(settings...))
	return c
}

func (c *frameClient) check(results ...error) {
	c.t.Helper()
	if err := errors.Join(results...); err != nil {
		c.t.Fatal(err)
	}
}

// writeRequest sends the HEADERS frame of a POST request with the additional names and values in fields.
func writeRequest(framer *http2.Framer, id uint32, endStream bool, fields ...string) error {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for fields = append([]string{":method", "POST", ":scheme", "https", ":path", "/"}, fields...); len(fields) > 0; fields = fields[2:] {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[0], Value: fields[1], Sensitive: true})
	}
	return framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: endStream})
}

// readFrame skips to the next frame of type T.
func readFrame[T http2.Frame](c *frameClient) T {
	c.t.Helper()
	for {
		frame, err := c.ReadFrame()
		c.check(err)
		if found, ok := frame.(T); ok {
			return found
		}
	}
}

// countDataBytes returns the DATA that the server sends before it acknowledges a PING.
func (c *frameClient) countDataBytes() (count int) {
	c.check(c.WritePing(false, [8]byte{}))
	for {
		switch frame := readFrame[http2.Frame](c).(type) {
		case *http2.DataFrame:
			count += len(frame.Data())
		case *http2.PingFrame:
			return count
		}
	}
}

// waitForClose discards what the server sends until it closes the connection.
func (c *frameClient) waitForClose() {
	c.t.Helper()
	if _, err := io.Copy(io.Discard, c.conn); errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("the connection is open after %v", clientTimeout)
	}
}

func setWindow(size uint32) http2.Setting {
	return http2.Setting{ID: http2.SettingInitialWindowSize, Val: size}
}

func TestResponseObeysBothWindows(t *testing.T) {
	const bodySize = 100_000
	server := startServer(t, 10, func(_ *Request, response *Response) {
		*response = Response{Status: http.StatusOK, Body: make([]byte, bodySize)}
	})
	client := server.dialHTTP2(t, setWindow(10))
	receivedCount := 0
	expectTotal := func(expected int, err error) {
		t.Helper()
		for client.check(err); receivedCount < expected; {
			receivedCount += len(readFrame[*http2.DataFrame](client).Data())
		}
		if receivedCount += client.countDataBytes(); receivedCount != expected {
			t.Fatalf("received %d bytes, expected %d", receivedCount, expected)
		}
	}
	expectTotal(10, writeRequest(client.Framer, 1, true))
	expectTotal(10, errors.Join(client.WriteSettings(setWindow(0)), client.WriteWindowUpdate(1, 10))) // negative, then 0
	expectTotal(15, client.WriteSettings(setWindow(5)))
	expectTotal(initialWindow, client.WriteWindowUpdate(1, bodySize))
	expectTotal(bodySize, client.WriteWindowUpdate(0, bodySize))
}

func TestResponseThatWaitsForItsWindowDoesNotWakeTheWriter(t *testing.T) {
	c := &http2Connection{source: new(meter)}
	c.changed.L = &c.mutex
	c.mutex.Lock()
	go func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.changed.Broadcast()
	}()
	if c.waitForSignal(&c.changed); c.isWriting {
		t.Error("the writer was woken without unsent bytes")
	}
}

func TestResetStreamsCountUntilTheirHandlersReturn(t *testing.T) {
	var handlerCount atomic.Int32
	release := make(chan struct{})
	server := startServer(t, 10, func(request *Request, response *Response) {
		handlerCount.Add(1)
		<-release
		echoRequest(request, response)
	})
	defer close(release)
	client := server.dialHTTP2(t)
	const excessID = 2*maxStreamCount + 1
	for id := uint32(1); id <= excessID; id += 2 {
		client.check(writeRequest(client.Framer, id, true), client.WriteRSTStream(id, http2.ErrCodeCancel))
	}
	reset := readFrame[*http2.RSTStreamFrame](client)
	if reset.StreamID != excessID || reset.ErrCode != http2.ErrCodeRefusedStream || handlerCount.Load() > maxStreamCount {
		t.Errorf("%v with %d handlers, expected REFUSED_STREAM for stream %d", reset, handlerCount.Load(), excessID)
	}
}

func TestResetStreamsReturnTheirReceiveWindow(t *testing.T) {
	client := startServer(t, 10, echoRequest).dialHTTP2(t)
	id := uint32(1)
	for ; id < 4*receiveWindow/frameSize; id += 2 {
		client.check(writeRequest(client.Framer, id, false), client.WriteData(id, false, make([]byte, frameSize)), client.WriteRSTStream(id, http2.ErrCodeCancel))
	}
	client.check(writeRequest(client.Framer, id, false), client.WriteData(id, true, make([]byte, frameSize)))
	if status := readFrame[*http2.MetaHeadersFrame](client).PseudoValue("status"); status != "200" {
		t.Errorf("status %s, expected 200", status)
	}
}

func TestConnectionErrors(t *testing.T) {
	server := startServer(t, 100, echoRequest)
	for name, test := range map[string]struct {
		expected http2.ErrCode
		write    func(*http2.Framer) error
	}{
		"even stream":          {http2.ErrCodeProtocol, func(f *http2.Framer) error { return writeRequest(f, 2, true) }},
		"decreasing stream":    {http2.ErrCodeProtocol, func(f *http2.Framer) error { return errors.Join(writeRequest(f, 3, true), writeRequest(f, 1, true)) }},
		"DATA on idle stream":  {http2.ErrCodeProtocol, func(f *http2.Framer) error { return f.WriteData(1, true, nil) }},
		"reset of idle stream": {http2.ErrCodeProtocol, func(f *http2.Framer) error { return f.WriteRSTStream(1, http2.ErrCodeCancel) }},
		"window overflow":      {http2.ErrCodeFlowControl, func(f *http2.Framer) error { return f.WriteWindowUpdate(0, maxWindow) }},
		"invalid setting":      {http2.ErrCodeFlowControl, func(f *http2.Framer) error { return f.WriteSettings(setWindow(maxWindow + 1)) }},
		"oversized frame":      {http2.ErrCodeFrameSize, func(f *http2.Framer) error { return f.WriteData(1, true, make([]byte, frameSize+1)) }},
		"endless header block": {http2.ErrCodeProtocol, func(f *http2.Framer) error {
			fields := bytes.Repeat([]byte{0x90}, frameSize) // Each byte is a field of the static table.
			return errors.Join(f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: fields}), f.WriteContinuation(1, false, fields))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			client := server.dialHTTP2(t)
			client.check(test.write(client.Framer))
			if code := readFrame[*http2.GoAwayFrame](client).ErrCode; code != test.expected {
				t.Errorf("GOAWAY with %v, expected %v", code, test.expected)
			}
			client.waitForClose()
		})
	}
}

func TestBadStreamsLeaveTheConnectionUsable(t *testing.T) {
	t.Parallel()
	client := startServer(t, 10, echoRequest).dialHTTP2(t)
	id := uint32(1)
	for _, field := range [][]string{{"content-length", "1"}, {"content-length", "x"}, {"connection", "close"}, {"Upper", "a"}, {":path", "/"}} {
		client.check(writeRequest(client.Framer, id, true, field...))
		if reset := readFrame[*http2.RSTStreamFrame](client); reset.StreamID != id || reset.ErrCode != http2.ErrCodeProtocol {
			t.Errorf("field %q: %v, expected PROTOCOL_ERROR", field, reset)
		}
		id += 2
	}
	for expected, userAgent := range map[string]string{"200": "a", "408": "a", "431": strings.Repeat("a", MaxHeaderSize)} {
		client.check(writeRequest(client.Framer, id, expected != "408", "user-agent", userAgent))
		if status := readFrame[*http2.MetaHeadersFrame](client).PseudoValue("status"); status != expected {
			t.Errorf("status %s, expected %s", status, expected)
		}
		id += 2
	}
}

func TestServerStopsReadingFromAClientThatDoesNotRead(t *testing.T) {
	t.Parallel()
	client := startServer(t, 10, echoRequest).dialHTTP2(t)
	var pings bytes.Buffer
	for framer := http2.NewFramer(&pings, nil); pings.Len() < 64<<10; {
		client.check(framer.WritePing(false, [8]byte{}))
	}
	const limit = 128 << 20 // above the socket buffers of both directions
	for sentCount := 0; sentCount < limit; sentCount += pings.Len() {
		client.check(client.conn.SetWriteDeadline(time.Now().Add(time.Second)))
		if _, err := client.conn.Write(pings.Bytes()); err != nil {
			return
		}
	}
	t.Errorf("the server read %d bytes of PING frames without sending their acknowledgements", limit)
}

func TestBlockedStreamsShareOneMemoryLimit(t *testing.T) {
	t.Parallel()
	// Only the memory limit can close a connection.
	server := startConfiguredServer(t, Config{Handler: echoRequest, MaxConnectionCount: 10, MaxBufferedBytes: 2 << 20, blockedStreamTimeout: time.Hour})
	modest, excessive := server.dialHTTP2From(t, "127.0.0.2", setWindow(0)), server.dialHTTP2(t, setWindow(0))
	modest.check(writeRequest(modest.Framer, 1, true))
	readFrame[*http2.MetaHeadersFrame](modest)
	for id := uint32(1); id < 200; id += 2 {
		_ = writeRequest(excessive.Framer, id, true) // The server may have closed the connection already.
	}
	excessive.waitForClose()
	if !server.listener.ReservesMemory() {
		t.Error("the remaining blocked stream is not counted")
	}
	closed := server.dialHTTP2From(t, "127.0.0.3", setWindow(0))
	closed.check(writeRequest(closed.Framer, 1, true))
	readFrame[*http2.MetaHeadersFrame](closed)
	closed.check(closed.conn.Close())
	modest.check(modest.WriteWindowUpdate(1, initialWindow))
	readFrame[*http2.DataFrame](modest)
	testutil.WaitUntil(t, clientTimeout, func() error {
		if server.listener.ReservesMemory() {
			return errors.New("bytes remain counted without a blocked stream")
		}
		return nil
	})
	modest.check(modest.WritePing(false, [8]byte{})) // The end of the stream has released them, not that of the connection.
	readFrame[*http2.PingFrame](modest)
}

// FuzzHTTP2 checks that any input gets well-formed frames, and that the connection ends with the input.
// Its coverage depends on scheduling, so run it with -fuzzminimizetime 1x.
func FuzzHTTP2(f *testing.F) {
	var seed bytes.Buffer
	framer := http2.NewFramer(&seed, nil)
	if err := errors.Join(
		writeRequest(framer, 1, false, "content-length", "2"), framer.WriteDataPadded(1, true, []byte("ab"), []byte{0}),
		framer.WriteSettings(setWindow(1)), writeRequest(framer, 3, true), framer.WriteWindowUpdate(3, 5),
		framer.WritePing(false, [8]byte{}), framer.WriteRSTStream(3, http2.ErrCodeCancel), writeRequest(framer, 5, false),
	); err != nil {
		f.Fatal(err)
	}
	f.Add(seed.Bytes())
	server := startServer(f, 100, echoRequest)
	f.Fuzz(func(t *testing.T, input []byte) {
		client := server.dialHTTP2(t)
		testutil.Must(client.conn.Write(input))
		_ = client.conn.CloseWrite() // The server may have closed the connection already.
		for {
			_, err := client.ReadFrame()
			_, isConnectionError := errors.AsType[http2.ConnectionError](err)
			_, isStreamError := errors.AsType[http2.StreamError](err)
			if isConnectionError || isStreamError || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatal(err)
			}
			if err != nil {
				return
			}
		}
	})
}
