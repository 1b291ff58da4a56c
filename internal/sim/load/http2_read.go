package load

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"heliotrope.example/mtca/internal/acmeclient"
)

// http2Reader is the state of the goroutine that reads a connection.
type http2Reader struct {
	*http2Connection
	decoder *hpack.Decoder
	// decoding receives the fields of the current header block, or is nil if its request has ended.
	decoding          *acmeclient.Response
	blockEndsStream   bool
	unacknowledgedSum uint32 // bytes that the connection's window has not got back
}

// serveConnection sends the preface, and reads frames until the connection fails.
func (c *http2Connection) serveConnection(conn *tls.Conn) error {
	if protocol := conn.ConnectionState().NegotiatedProtocol; protocol != http2.NextProtoTLS {
		return fmt.Errorf("the server negotiated the protocol %q, expected %s", protocol, http2.NextProtoTLS)
	}
	c.framer = http2.NewFramer(&c.unsent, bufio.NewReader(conn))
	c.framer.SetReuseFrames()
	c.unsent.WriteString(http2.ClientPreface)
	err := errors.Join(conn.SetDeadline(time.Time{}), c.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowSize}), c.framer.WriteWindowUpdate(0, connectionWindowSize))
	c.mutex.Lock()
	c.conn, err = conn, errors.Join(err, c.err)
	c.wakeRequests() // The first request carries the preface.
	c.mutex.Unlock()

	reader := &http2Reader{http2Connection: c}
	reader.decoder = hpack.NewDecoder(defaultTableSize, reader.addField)
	for err == nil {
		var frame http2.Frame
		if frame, err = c.framer.ReadFrame(); err == nil {
			c.mutex.Lock()
			err = reader.applyFrame(frame)
			c.mutex.Unlock()
			reader.respondToFrame(frame)
		}
	}
	return err
}

// applyFrame requires mutex.
func (r *http2Reader) applyFrame(frame http2.Frame) error {
	r.lastRead = time.Now()
	id := frame.Header().StreamID
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		r.blockEndsStream = frame.StreamEnded()
		return r.decodeHeaders(id, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return r.decodeHeaders(id, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		if stream := r.streams[id]; stream != nil {
			if stream.response.Body = append(stream.response.Body, frame.Data()...); len(stream.response.Body) > acmeclient.MaxResponseSize {
				return fmt.Errorf("response body has more than %d bytes", acmeclient.MaxResponseSize)
			}
		}
		if frame.StreamEnded() {
			r.finishStream(id, nil)
		}
	case *http2.RSTStreamFrame:
		r.finishStream(id, http2.StreamError{StreamID: id, Code: frame.ErrCode})
	case *http2.WindowUpdateFrame:
		if id == 0 {
			r.sendWindow += int(frame.Increment)
			r.wakeRequests()
		}
	case *http2.SettingsFrame:
		if limit, found := frame.Value(http2.SettingMaxConcurrentStreams); found {
			r.streamLimit = int(limit)
		}
		if size, found := frame.Value(http2.SettingInitialWindowSize); found {
			r.bodyLimit = int(size)
		}
		r.wakeRequests()
	case *http2.GoAwayFrame:
		r.isRetired.Store(true)
		r.wakeRequests()
		for id := range r.streams {
			if id > frame.LastStreamID {
				r.finishStream(id, http2.ConnectionError(frame.ErrCode))
			}
		}
	}
	if r.isRetired.Load() && len(r.streams) == 0 {
		return errors.New("the HTTP/2 connection has ended")
	}
	return nil
}

// decodeHeaders requires mutex.
func (r *http2Reader) decodeHeaders(id uint32, fragment []byte, endsBlock bool) error {
	r.decoding = nil
	if stream := r.streams[id]; stream != nil {
		r.decoding = &stream.response
	}
	if _, err := r.decoder.Write(fragment); err != nil || !endsBlock {
		return err
	}
	if r.blockEndsStream {
		r.finishStream(id, nil)
	}
	return r.decoder.Close()
}

func (r *http2Reader) addField(field hpack.HeaderField) {
	response := r.decoding
	if response == nil {
		return
	}
	switch field.Name {
	case ":status":
		response.StatusCode, _ = strconv.Atoi(field.Value) // The body of a response without a status fails its checks.
	case "replay-nonce":
		response.Nonce = field.Value
	case "location":
		response.Location = field.Value
	case "retry-after":
		response.RetryAfter = field.Value
	case "link":
		if strings.Contains(field.Value, "alternate") {
			response.Links = append(response.Links, field.Value)
		}
	}
}

// respondToFrame writes what frame calls for.
func (r *http2Reader) respondToFrame(frame http2.Frame) {
	switch frame := frame.(type) {
	case *http2.DataFrame:
		if r.unacknowledgedSum += frame.Length; r.unacknowledgedSum > connectionWindowSize/2 {
			r.writeFrames(func() error { return r.framer.WriteWindowUpdate(0, r.unacknowledgedSum) })
			r.unacknowledgedSum = 0
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			r.writeFrames(func() error {
				if size, found := frame.Value(http2.SettingHeaderTableSize); found {
					r.encoder.SetMaxDynamicTableSizeLimit(size)
				}
				return r.framer.WriteSettingsAck()
			})
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			r.writeFrames(func() error { return r.framer.WritePing(true, frame.Data) })
		}
	}
}
