package load

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
)

// Values of RFC 9113, Section 6.5.2, and the windows that net/http announces.
const (
	defaultWindowSize    = 65535
	defaultFrameSize     = 16384
	defaultTableSize     = 4096
	assumedStreamLimit   = 100
	streamWindowSize     = 4 << 20 // above acmeclient.MaxResponseSize, so it is never updated
	connectionWindowSize = 1 << 30
	lastStreamID         = 1<<31 - 1
)

// http2Transport is the acmeclient.Transport of one subscriber for HTTP/2. With net/http, which starts a goroutine for
// each request, the generator would cost more than the server (journal/load-generator.md).
type http2Transport struct {
	frontend    *frontend
	profile     *clientProfile
	sharedIndex int         // in frontend.sharedHTTP2, for a pooled client
	own         http2Dialer // for the others
	stream      *http2Stream
}

// http2Stream is one request. Its connection's mutex guards it until done has a value.
type http2Stream struct {
	response acmeclient.Response
	done     chan error
	timer    *time.Timer
}

var http2StreamPool = sync.Pool{New: func() any { return &http2Stream{done: make(chan error, 1), timer: time.NewTimer(0)} }}

// RoundTrip implements acmeclient.Transport. It observes the deadline of ctx but not its cancellation.
func (t *http2Transport) RoundTrip(ctx context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	if t.stream == nil {
		t.stream = http2StreamPool.Get().(*http2Stream)
	}
	stream, dialer := t.stream, &t.own
	if t.profile.isPooled {
		dialer = &t.frontend.sharedHTTP2[t.sharedIndex]
	}
	stream.response = acmeclient.Response{Links: stream.response.Links[:0], Body: stream.response.Body[:0]}
	stream.timer.Reset(time.Until(t.frontend.computeDeadline(ctx)))
	defer stream.timer.Stop()
	if err := dialer.getConnection(t.frontend, t.profile).exchangeMessages(stream, request); err != nil {
		return nil, err
	}
	return &stream.response, nil
}

// releaseResponse invalidates the result of RoundTrip.
func (t *http2Transport) releaseResponse() {
	if t.stream != nil {
		http2StreamPool.Put(t.stream)
		t.stream = nil
	}
}

// http2Dialer contains at most one usable connection. It is safe for concurrent use.
type http2Dialer struct {
	mutex   sync.Mutex
	current *http2Connection
}

// getConnection returns at once; a new connection is established in the background.
func (d *http2Dialer) getConnection(frontend *frontend, profile *clientProfile) *http2Connection {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.current == nil || d.current.isRetired.Load() {
		d.current = startHTTP2Connection(frontend, profile)
	}
	return d.current
}

// Close ends the connection and its requests. The next request opens another.
func (d *http2Dialer) Close() {
	d.mutex.Lock()
	current := d.current
	d.current = nil
	d.mutex.Unlock()
	if current != nil {
		current.fail(net.ErrClosed)
	}
}

type http2Connection struct {
	userAgent      string
	requestTimeout time.Duration
	// isRetired means that the connection takes no new requests.
	isRetired atomic.Bool

	// writeMutex precedes mutex. It guards the next fields, and keeps stream IDs in the order of their frames.
	writeMutex          sync.Mutex
	framer              *http2.Framer
	encoder             *hpack.Encoder
	headerBlock, unsent bytes.Buffer

	mutex        sync.Mutex
	conn         net.Conn // nil before the handshake ends, and then constant
	err          error    // set once, when the connection fails
	streams      map[uint32]*http2Stream
	nextStreamID uint32
	streamLimit  int
	sendWindow   int
	bodyLimit    int           // the server's initial window of a stream
	changed      chan struct{} // if not nil, closed when a waiting request may be able to start
	lastRead     time.Time
}

func startHTTP2Connection(frontend *frontend, profile *clientProfile) *http2Connection {
	c := &http2Connection{
		userAgent: profile.userAgent, requestTimeout: frontend.requestTimeout, streams: map[uint32]*http2Stream{},
		nextStreamID: 1, streamLimit: assumedStreamLimit, sendWindow: defaultWindowSize, bodyLimit: defaultWindowSize,
	}
	c.encoder = hpack.NewEncoder(&c.headerBlock)
	go func() {
		conn, err := frontend.connect(context.Background(), profile, time.Now().Add(frontend.requestTimeout))
		if err == nil {
			err = c.serveConnection(conn.(*tls.Conn))
			conn.Close()
		}
		c.fail(err)
	}()
	return c
}

// exchangeMessages sends request and waits for the response or for stream.timer.
func (c *http2Connection) exchangeMessages(stream *http2Stream, request acmeclient.Request) error {
	start := time.Now()
	id, err := c.sendRequest(stream, request)
	if err != nil {
		return err
	}
	select {
	case err := <-stream.done:
		return err
	case <-stream.timer.C:
	}
	c.mutex.Lock()
	c.finishStream(id, os.ErrDeadlineExceeded)
	isUnresponsive := c.lastRead.Before(start) && time.Since(start) >= c.requestTimeout
	c.mutex.Unlock()
	if isUnresponsive {
		c.fail(os.ErrDeadlineExceeded)
	} else {
		c.writeFrames(func() error { return c.framer.WriteRSTStream(id, http2.ErrCodeCancel) })
	}
	return <-stream.done
}

// sendRequest waits until the connection has room for all of request. Unless it fails, stream.done gets one value.
func (c *http2Connection) sendRequest(stream *http2Stream, request acmeclient.Request) (id uint32, err error) {
	host, path, err := splitURL(request.URL)
	for err == nil {
		var changed <-chan struct{}
		c.writeMutex.Lock()
		if id, changed, err = c.openStream(stream, len(request.Body)); id != 0 {
			c.flushFrames(c.encodeRequest(id, host, path, request))
			c.writeMutex.Unlock()
			return id, nil
		}
		c.writeMutex.Unlock()
		if err == nil {
			select {
			case <-changed:
			case <-stream.timer.C:
				err = os.ErrDeadlineExceeded
			}
		}
	}
	return 0, err
}

// openStream returns an ID, or a channel to wait for, or an error.
func (c *http2Connection) openStream(stream *http2Stream, bodySize int) (id uint32, changed <-chan struct{}, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.err != nil || c.isRetired.Load():
		return 0, nil, cmp.Or(c.err, errors.New("the HTTP/2 connection takes no more requests"))
	case bodySize > c.bodyLimit:
		return 0, nil, fmt.Errorf("request body has %d bytes, and the server's HTTP/2 stream window %d", bodySize, c.bodyLimit)
	case c.conn == nil || len(c.streams) >= c.streamLimit || bodySize > c.sendWindow:
		if c.changed == nil {
			c.changed = make(chan struct{})
		}
		return 0, c.changed, nil
	}
	id = c.nextStreamID
	c.streams[id], c.nextStreamID, c.sendWindow = stream, id+2, c.sendWindow-bodySize
	if id == lastStreamID {
		c.isRetired.Store(true)
	}
	return id, nil, nil
}

// encodeRequest requires writeMutex.
func (c *http2Connection) encodeRequest(id uint32, host, path string, request acmeclient.Request) error {
	c.headerBlock.Reset()
	addField := func(name, value string) {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) // A bytes.Buffer does not fail.
	}
	addField(":authority", host)
	addField(":method", request.Method)
	addField(":path", path)
	addField(":scheme", "https")
	addField("user-agent", c.userAgent)
	if request.Accept != "" {
		addField("accept", request.Accept)
	}
	remaining := len(request.Body)
	if remaining > 0 {
		addField("content-type", acme.MediaTypeJOSE)
		addField("content-length", strconv.Itoa(remaining))
	}
	err := c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.headerBlock.Bytes(), EndStream: remaining == 0, EndHeaders: true})
	for chunk := range slices.Chunk(request.Body, defaultFrameSize) {
		remaining -= len(chunk)
		err = errors.Join(err, c.framer.WriteData(id, remaining == 0, chunk))
	}
	return err
}

func (c *http2Connection) writeFrames(encode func() error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.flushFrames(encode())
}

// flushFrames requires writeMutex. It fails the connection if it cannot write, or if encodingErr is not nil.
func (c *http2Connection) flushFrames(encodingErr error) {
	err := cmp.Or(encodingErr, c.conn.SetWriteDeadline(time.Now().Add(c.requestTimeout)))
	if err == nil {
		_, err = c.conn.Write(c.unsent.Bytes())
	}
	c.unsent.Reset()
	if err != nil {
		c.fail(err)
	}
}

// fail ends all requests, and makes serveConnection return.
func (c *http2Connection) fail(err error) {
	c.isRetired.Store(true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = cmp.Or(c.err, err)
	for id := range c.streams {
		c.finishStream(id, c.err)
	}
	c.wakeRequests()
	if c.conn != nil {
		_ = c.conn.SetDeadline(time.Now()) // It fails only if the connection is closed.
	}
}

// finishStream requires mutex. It does nothing if the stream has ended.
func (c *http2Connection) finishStream(id uint32, err error) {
	if stream := c.streams[id]; stream != nil {
		delete(c.streams, id)
		stream.done <- err
		c.wakeRequests()
	}
}

// wakeRequests requires mutex.
func (c *http2Connection) wakeRequests() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}
