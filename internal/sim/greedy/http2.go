package greedy

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// batchSize is the number of requests or frames in one write.
	batchSize = 100
	// The initial values of RFC 9113, Section 6.5.2.
	frameSize     = 16 << 10
	initialWindow = 65535
	maxWindow     = 1<<31 - 1
	// incompleteStreamCount bodies fill a connection window of 1 MiB.
	incompleteStreamCount = 8
)

// frameWriter encodes the frames of one connection. Writes to its buffers cannot fail.
type frameWriter struct {
	*http2.Framer
	frames, headerBlock bytes.Buffer
	encoder             *hpack.Encoder
	nextStreamID        uint32
}

// newFrameWriter starts with the preface, in which the client announces window for each stream.
func newFrameWriter(window uint32) *frameWriter {
	w := &frameWriter{nextStreamID: 1}
	w.Framer, w.encoder = http2.NewFramer(&w.frames, nil), hpack.NewEncoder(&w.headerBlock)
	w.frames.WriteString(http2.ClientPreface)
	_ = w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	_ = w.WriteWindowUpdate(0, maxWindow-initialWindow)
	return w
}

// openStream writes the header of a request and returns its stream. Only a POST request has a body.
func (w *frameWriter) openStream(method string, target *url.URL, extra ...hpack.HeaderField) uint32 {
	w.headerBlock.Reset()
	for _, field := range append([]hpack.HeaderField{
		{Name: ":method", Value: method}, {Name: ":scheme", Value: "https"},
		{Name: ":authority", Value: target.Host}, {Name: ":path", Value: target.Path},
	}, extra...) {
		_ = w.encoder.WriteField(field)
	}
	id := w.nextStreamID
	w.nextStreamID += 2
	_ = w.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: w.headerBlock.Bytes(), EndHeaders: true, EndStream: method != http.MethodPost})
	return id
}

// takeFrames returns what was written since the last call. It is valid until the next write.
func (w *frameWriter) takeFrames() []byte { return w.frames.Next(w.frames.Len()) }

// repeatFrames sends what write adds, in batches, until the connection fails.
func (c *connection) repeatFrames(window uint32, write func(*frameWriter)) error {
	w := newFrameWriter(window)
	return c.repeatSend(batchSize, func() []byte {
		for range batchSize {
			write(w)
		}
		return w.takeFrames()
	})
}

// exchangeFrames is repeatFrames for a client that reads and discards all responses.
func (c *connection) exchangeFrames(ctx context.Context, window uint32, write func(*frameWriter)) error {
	go discardInput(ctx, c) //nolint:errcheck // A write reports the end of the connection too.
	return c.repeatFrames(window, write)
}

func resetStreams(ctx context.Context, c *connection) error {
	return c.exchangeFrames(ctx, maxWindow, func(w *frameWriter) {
		_ = w.WriteRSTStream(w.openStream(http.MethodGet, c.url), http2.ErrCodeCancel)
	})
}

func sendWithoutReading(_ context.Context, c *connection) error {
	return c.repeatFrames(maxWindow, func(w *frameWriter) { w.openStream(http.MethodGet, c.url) })
}

func sendWithZeroWindow(ctx context.Context, c *connection) error {
	return c.exchangeFrames(ctx, 0, func(w *frameWriter) { w.openStream(http.MethodGet, c.url) })
}

func sendPings(ctx context.Context, c *connection) error {
	return c.exchangeFrames(ctx, maxWindow, func(w *frameWriter) { _ = w.WritePing(false, [8]byte{}) })
}

func sendSettings(ctx context.Context, c *connection) error {
	return c.exchangeFrames(ctx, maxWindow, func(w *frameWriter) {
		_ = w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxWindow}, http2.Setting{ID: http2.SettingHeaderTableSize})
	})
}

// sendLargeHeaders refers to one indexed field twice, so a request of 10 bytes decodes to 7 KB.
func sendLargeHeaders(ctx context.Context, c *connection) error {
	field := hpack.HeaderField{Name: "x-padding", Value: strings.Repeat("a", 3500)}
	return c.exchangeFrames(ctx, maxWindow, func(w *frameWriter) { w.openStream(http.MethodGet, c.url, field, field) })
}

// sendIncompleteStreams sends bodies without their last frame, and replaces the connection when they have timed out.
func sendIncompleteStreams(ctx context.Context, c *connection) error {
	const lifetime = 6 * time.Second
	target, err := url.Parse(c.getPostURL())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lifetime)
	defer cancel()
	go func() {
		_ = discardInput(ctx, c)
		cancel()
	}()
	w := newFrameWriter(maxWindow)
	for range incompleteStreamCount {
		id := w.openStream(http.MethodPost, target, hpack.HeaderField{Name: "content-type", Value: acme.MediaTypeJOSE})
		for range maxBodySize / frameSize {
			_ = w.WriteData(id, false, zeros[:frameSize-1])
			if err := c.send(0, w.takeFrames()); err != nil {
				return err
			}
		}
		c.countRequests(1)
	}
	_ = timeutil.Sleep(ctx, lifetime)
	return nil
}
