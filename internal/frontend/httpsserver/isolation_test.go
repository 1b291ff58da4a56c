package httpsserver

import (
	"bytes"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/internal/testutil"
)

func TestOversizedRequestFailsOnlyItsStream(t *testing.T) {
	client := startServer(t, 10, echoRequest).dialHTTP2(t)
	expectStatus := func(expected string) {
		t.Helper()
		if status := readFrame[*http2.MetaHeadersFrame](client).PseudoValue("status"); status != expected {
			t.Fatalf("status %s, expected %s", status, expected)
		}
	}
	client.check(writeRequest(client.Framer, 1, true, "x-padding", strings.Repeat("a", 17_000)))
	expectStatus("431")

	client.check(writeRequest(client.Framer, 3, false, "content-length", "160000"))
	expectStatus("413")
	readFrame[*http2.RSTStreamFrame](client)
	var trailers bytes.Buffer
	client.check(hpack.NewEncoder(&trailers).WriteField(hpack.HeaderField{Name: "x-checksum", Value: "1", Sensitive: true}),
		client.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: trailers.Bytes(), EndHeaders: true, EndStream: true}))

	client.check(writeRequest(client.Framer, 5, true))
	expectStatus("200")
}

// crypto/tls responds to a key update from Read, at any time after the last response.
func TestWriteBelowTLSRenewsAnExpiredDeadline(t *testing.T) {
	listener := connectionlimit.NewListener(testutil.Must(net.Listen("tcp", "127.0.0.1:0")), 1)
	defer listener.Close()
	client := testutil.Must(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	source := &meter{Connection: connectionlimit.Unwrap(testutil.Must(listener.Accept())), isEstablished: true}
	defer source.Close()
	testutil.RequireNoError(t, source.SetWriteDeadline(time.Now().Add(-time.Second)))
	_, err := source.Write([]byte{1})
	testutil.RequireNoError(t, err)
	testutil.Must(io.ReadFull(client, make([]byte, 1)))
}

// Each resumption of a stream is charged to its connection, so the connection's debt counts them.
func TestWindowUpdateResumesOnlyStreamsThatCanSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount, updateCount = 200, 50
		c := &http2Connection{
			server: new(Server), source: &meter{Connection: new(connectionlimit.Connection)}, streams: map[uint32]*http2Stream{},
			lastStreamID: 2 * streamCount, streamWindow: initialWindow, checkingTimeouts: true,
		}
		c.changed.L, c.framer, c.isWriting = &c.mutex, http2.NewFramer(io.Discard, nil), true
		for id := uint32(1); id < 2*streamCount; id += 2 {
			c.streams[id] = &http2Stream{id: id, ended: true, dispatched: true}
		}
		for _, stream := range slices.Collect(maps.Values(c.streams)) {
			go c.respond(stream, &Response{Status: http.StatusOK, Body: make([]byte, 100)})
		}
		synctest.Wait()
		for range updateCount {
			testutil.RequireNoError(t, c.processFrame(&http2.WindowUpdateFrame{Increment: 1}, nil))
			synctest.Wait()
		}
		if resumptionCount := c.source.getDebt() / frameCost; resumptionCount != updateCount {
			t.Errorf("%d updates of 1 byte resumed %d streams", updateCount, resumptionCount)
		}
		testutil.RequireNoError(t, c.processFrame(&http2.WindowUpdateFrame{Increment: 100*streamCount - updateCount}, nil))
		if synctest.Wait(); len(c.streams) > 0 {
			t.Errorf("%d streams wait although the window suffices for all", len(c.streams))
		}
	})
}
