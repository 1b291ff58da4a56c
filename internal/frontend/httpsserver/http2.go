package httpsserver

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// Delayed responses keep their streams open, so a busy client needs many.
	maxStreamCount = 1000
	// receiveWindow bounds the bytes of incomplete requests on one connection. A stream has the same
	// window, which exceeds MaxBodySize, so it never needs an update.
	receiveWindow    = 1 << 20
	windowUpdateSize = receiveWindow / 8
	// Reading pauses while maxUnsentBytes are unsent, so only the open streams can add more. Responses
	// do not pause: a busy process runs the writer only a few times per second.
	maxUnsentBytes = 256 << 10

	// maxHeaderListSize is announced to the client. Above it, the connection may fail instead of the request.
	maxHeaderListSize = 4 * MaxHeaderSize

	// The initial values of RFC 9113, Section 6.5.2. No frame exceeds frameSize in either direction.
	initialWindow   = 65535
	frameSize       = 16 << 10
	headerTableSize = 4096
	maxWindow       = 1<<31 - 1
)

// http2Connection serves RFC 9113 on x/net's framing and header compression. One goroutine reads,
// each request runs on its own, and while there is output one writes whatever has accumulated. Requests and responses are
// whole messages, so concurrent ones share system calls.
type http2Connection struct {
	server  *Server
	secured net.Conn
	source  *meter
	address netip.Addr
	// framer reads without the mutex, and writes to unsent with it.
	framer *http2.Framer

	mutex sync.Mutex
	// changed signals that unsent shrank or closed was set.
	changed sync.Cond
	unsent  outputBuffer
	// isWriting is set while writeFrames runs, and stays set once it has closed the socket.
	isWriting, hasSentHeaders bool
	// streams keeps a reset stream until its handler returns, so resets cannot multiply handlers.
	streams      map[uint32]*http2Stream
	lastStreamID uint32
	sendWindow   int64
	streamWindow int64 // the initial send window of a stream
	// The client may send receiveWindow - bufferedBytes - releasedBytes more.
	bufferedBytes, releasedBytes int
	checkingTimeouts             bool
	// retainedBytes is the sum over the streams, and sendingBytes the capacity of the writer's buffer.
	retainedBytes, sendingBytes int
	draining                    bool // GOAWAY is sent; the connection closes after the last stream
	closed                      bool // nothing more is added to unsent
}

// serveHTTP2 returns when the input has ended. The writer closes the socket.
func (s *Server) serveHTTP2(secured net.Conn, source *meter) {
	c := &http2Connection{
		server: s, secured: secured, source: source, address: getAddress(secured),
		streams:    make(map[uint32]*http2Stream),
		sendWindow: initialWindow, streamWindow: initialWindow,
	}
	c.changed.L = &c.mutex
	input := &frameInput{connection: c, reader: bufio.NewReader(secured), hasDeadline: true}
	c.framer = http2.NewFramer(&c.unsent, input)
	c.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	c.framer.MaxHeaderListSize = maxHeaderListSize
	c.framer.SetMaxReadFrameSize(frameSize)
	c.framer.SetReuseFrames()

	// Writes to unsent cannot fail, here and elsewhere.
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListSize},
	)
	_ = c.framer.WriteWindowUpdate(0, receiveWindow-initialWindow)
	defer context.AfterFunc(s.stopping, c.drain)()

	code := http2.ErrCodeNo
	var err error
	s.abortOnPanic(source.Connection, func() { err = c.readFrames(input) })
	if violation, ok := errors.AsType[http2.ConnectionError](err); ok {
		code = http2.ErrCode(violation)
	} else if errors.Is(err, http2.ErrFrameTooLarge) {
		code = http2.ErrCodeFrameSize
	} else if errors.Is(err, errOverShare) {
		code = http2.ErrCodeEnhanceYourCalm
	}
	c.mutex.Lock()
	defer c.unlock()
	if !c.closed {
		_ = c.framer.WriteGoAway(c.lastStreamID, code, nil)
		c.source.HasUnreadInput.Store(code != http2.ErrCodeNo)
		c.close()
	}
}

// unlock releases the mutex and has the writer send what was added.
func (c *http2Connection) unlock() {
	if c.draining && len(c.streams) == 0 && !c.closed {
		c.source.HasUnreadInput.Store(true)
		c.close()
	}
	c.startWriter()
	c.mutex.Unlock()
}

// startWriter charges the buffers, and starts writeFrames if that has work.
func (c *http2Connection) startWriter() {
	if !c.closed {
		c.source.setHTTPBytes(c.retainedBytes + cap(c.unsent) + c.sendingBytes)
	}
	if !c.isWriting && (len(c.unsent) > 0 || c.closed) {
		c.isWriting = true
		c.server.workers.Go(c.writeFrames)
	}
}

// waitForSignal releases the mutex until condition is signaled.
func (c *http2Connection) waitForSignal(condition *sync.Cond) {
	c.startWriter()
	condition.Wait()
	c.source.addCost(frameCost)
}

// resumeStreams resumes as many blocked responses as the send windows allow.
func (c *http2Connection) resumeStreams() {
	available := c.sendWindow
	for _, stream := range c.streams {
		if available <= 0 {
			return
		}
		if size := min(stream.blockedSize, c.streamWindow+stream.windowChange); size > 0 && !stream.reset {
			available -= size
			stream.resumed.Signal()
		}
	}
}

func (c *http2Connection) close() {
	c.closed = true
	c.changed.Broadcast()
	for _, stream := range c.streams {
		stream.resumed.Signal()
	}
}

func (c *http2Connection) drain() {
	c.mutex.Lock()
	defer c.unlock()
	if !c.closed && !c.draining {
		c.draining = true
		_ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil)
	}
}

// writeFrames sends unsent until that is empty. If the connection is closed, it then closes the socket.
func (c *http2Connection) writeFrames() {
	c.mutex.Lock()
	if len(c.unsent) < maxUnsentBytes {
		c.mutex.Unlock()
		runtime.Gosched() // Handlers that are about to respond join this write.
		c.mutex.Lock()
	}
	for len(c.unsent) > 0 {
		sending := c.unsent
		c.unsent, c.sendingBytes = nil, cap(sending)
		if len(sending) > maxUnsentBytes {
			c.changed.Broadcast()
		}
		c.mutex.Unlock()
		err := net.ErrClosed
		c.server.abortOnPanic(c.source.Connection, func() { _, err = c.secured.Write(sending) })
		sending.release()
		c.mutex.Lock()
		if c.sendingBytes = 0; err != nil {
			c.close()
			c.unsent.release()
		}
	}
	isClosed := c.closed
	c.isWriting = isClosed
	c.unlock()
	if isClosed {
		c.server.abortOnPanic(c.source.Connection, func() { _ = c.secured.Close() })
	}
}

func (c *http2Connection) readFrames(input *frameInput) error {
	if err := c.secured.SetReadDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(input, preface); err != nil || string(preface) != http2.ClientPreface {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	for isFirst := true; ; isFirst = false {
		frame, err := c.framer.ReadFrame()
		if _, isSettings := frame.(*http2.SettingsFrame); isFirst && err == nil && !isSettings {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		if err := c.processFrame(frame, err); err != nil {
			return err
		}
		c.source.addCost(frameCost)
		if err := c.source.payDebt(); err != nil {
			return err
		}
		input.startFrame()
	}
}

// processFrame handles the result of ReadFrame. It returns the errors that end the connection.
func (c *http2Connection) processFrame(frame http2.Frame, err error) error {
	c.mutex.Lock()
	defer c.unlock()
	for len(c.unsent) > maxUnsentBytes && !c.closed {
		c.waitForSignal(&c.changed)
	}
	if c.closed {
		return net.ErrClosed
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		if err == nil { // Unlike the other frames, this one also accompanies errors.
			err = c.receiveHeaders(frame)
		}
	case *http2.DataFrame:
		err = c.receiveData(frame)
	case *http2.RSTStreamFrame:
		err = c.receiveReset(frame.StreamID)
	case *http2.WindowUpdateFrame:
		err = c.receiveWindowUpdate(frame)
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			err = errors.Join(frame.ForeachSetting(c.applySetting), c.framer.WriteSettingsAck())
			c.resumeStreams()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			err = c.framer.WritePing(true, frame.Data)
		}
	case *http2.PushPromiseFrame:
		err = http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if violation, ok := errors.AsType[http2.StreamError](err); ok {
		if !c.draining {
			c.lastStreamID = max(c.lastStreamID, violation.StreamID)
		}
		c.resetStream(violation.StreamID)
		return c.framer.WriteRSTStream(violation.StreamID, violation.Code)
	}
	return err
}

func (c *http2Connection) applySetting(setting http2.Setting) error {
	if err := setting.Valid(); err != nil {
		return err
	}
	if setting.ID == http2.SettingInitialWindowSize {
		c.streamWindow = int64(setting.Val)
	}
	return nil
}

func (c *http2Connection) receiveWindowUpdate(frame *http2.WindowUpdateFrame) error {
	defer c.resumeStreams()
	if frame.StreamID == 0 {
		if c.sendWindow += int64(frame.Increment); c.sendWindow > maxWindow {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		return nil
	}
	stream, err := c.findStream(frame.StreamID)
	if stream != nil {
		if stream.windowChange += int64(frame.Increment); c.streamWindow+stream.windowChange > maxWindow {
			return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeFlowControl}
		}
	}
	return err
}

// releaseBytes lets the client send count more bytes.
func (c *http2Connection) releaseBytes(count int) {
	if c.releasedBytes += count; c.releasedBytes >= windowUpdateSize {
		_ = c.framer.WriteWindowUpdate(0, uint32(c.releasedBytes))
		c.releasedBytes = 0
	}
}
