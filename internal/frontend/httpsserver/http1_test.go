package httpsserver

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

// http1Client writes raw requests.
type http1Client struct {
	*tls.Conn
	reader *bufio.Reader
}

func (s *testServer) dialHTTP1(t testing.TB) *http1Client {
	conn := testutil.Must(tls.Dial("tcp", s.address, s.clientTLS))
	t.Cleanup(func() { conn.Close() })
	testutil.RequireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return &http1Client{conn, bufio.NewReader(conn)}
}

// sendAndExpect sends text, and requires the next response to have status and a body that starts with bodyPrefix.
func (c *http1Client) sendAndExpect(t *testing.T, text string, status int, bodyPrefix string) testResponse {
	t.Helper()
	if text != "" {
		testutil.Must(io.WriteString(c, text))
	}
	method, _, _ := strings.Cut(text, " ")
	response, err := readResponse(http.ReadResponse(c.reader, &http.Request{Method: method}))
	if err != nil || response.statusCode != status || !strings.HasPrefix(response.body, bodyPrefix) {
		t.Fatalf("after %.80q: response %+v, error %v, expected status %d and the body %q", text, response, err, status, bodyPrefix)
	}
	return response
}

func (c *http1Client) requireClosed(t *testing.T) {
	t.Helper()
	if rest, err := io.ReadAll(c.reader); err != nil || len(rest) > 0 {
		t.Fatalf("read %q and the error %v, expected the end of the connection", rest, err)
	}
}

const getRequest = "GET /get HTTP/1.1\r\nHost: a\r\n\r\n"

func TestRequestFormsShareAConnection(t *testing.T) {
	client := startServer(t, 10, echoRequest).dialHTTP1(t)
	client.sendAndExpect(t, "POST https://a/b?c HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nxy\r\n0\r\n\r\n", 200, "POST /b?c    127.0.0.1 2")

	head := client.sendAndExpect(t, "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n", 200, "")
	if _, err := http.ParseTime(head.header.Get("Date")); err != nil || head.header.Get("Content-Length") != "21" {
		t.Errorf("HEAD has the header %v, expected a date and the length 21", head.header)
	}

	client.sendAndExpect(t, "POST /continue HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n", 100, "")
	client.sendAndExpect(t, "xyz", 200, "POST /continue    127.0.0.1 3")

	client.sendAndExpect(t, "POST /first HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx"+getRequest+getRequest[:9], 200, "POST /first ")
	client.sendAndExpect(t, "", 200, "GET /get ")
	client.sendAndExpect(t, getRequest[9:], 200, "GET /get ")

	for index := range len(getRequest) - 1 { // one TLS record for each byte
		testutil.Must(io.WriteString(client, getRequest[index:index+1]))
	}
	client.sendAndExpect(t, "\n", 200, "GET /get ")
}

func TestLastRequestClosesTheConnection(t *testing.T) {
	server := startServer(t, 10, echoRequest)
	for text, status := range map[string]int{
		"GET / HTTP/1.0\r\n\r\n": 200,
		"GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n" + getRequest: 200,
		"GET / HTTP/1.1\r\n\r\n": 400,
		"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: x\r\n\r\n" + getRequest:                 400,
		"POST / HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 999999\r\n\r\n": 413,
		"GET / HTTP/1.1\r\nHost: " + strings.Repeat("a", MaxHeaderSize) + "\r\n\r\n":           431,
	} {
		client := server.dialHTTP1(t)
		client.sendAndExpect(t, text, status, "")
		client.requireClosed(t)
	}
}

const (
	postPrefix    = "POST / HTTP/1.1\r\nHost: a\r\n"
	chunkedHeader = postPrefix + "Transfer-Encoding: chunked\r\n\r\n"
)

// "curl --http1.0" offers no other protocol.
func TestClientThatNegotiatesHTTP10IsServed(t *testing.T) {
	server := startServer(t, 10, echoRequest)
	server.clientTLS.NextProtos = []string{"http/1.0"}
	server.dialHTTP1(t).sendAndExpect(t, "GET / HTTP/1.0\r\n\r\n", 200, "")
}

// A proxy could find the end of each of these requests elsewhere, so nothing after it may count as a request.
func TestAmbiguousFramingIsRejected(t *testing.T) {
	server := startServer(t, 100, echoRequest)
	for _, text := range []string{
		postPrefix + "Content-Length: 9\r\nContent-Length: 0\r\n\r\n",
		postPrefix + "Content-Length : 0\r\n\r\n",
		postPrefix + "Content-Length: +0\r\n\r\n",
		postPrefix + "Content-Length: 18446744073709551616\r\n\r\n",
		postPrefix + "A: b\rContent-Length: 9\r\n\r\n",
		postPrefix + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
		"POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		chunkedHeader + "1;a\nb\r\nx\r\n0\r\n\r\n",
		chunkedHeader + "1\r\nxyz0\r\n\r\n",
		chunkedHeader + "10000000000000000\r\n\r\n",
		chunkedHeader + "1\r\nx\n0\r\n\r\n",
		chunkedHeader + "+0\r\n\r\n",
		chunkedHeader + "0\r\n",
		chunkedHeader + "0\r\nA: b\n\r\n",
		chunkedHeader + "0\r\nA: b\r\n c\r\n\r\n",
		postPrefix + "Transfer-Encoding: identity\r\n\r\n",
		postPrefix + "Transfer-Encoding: identity\r\nContent-Length: 0\r\n\r\n",
		postPrefix + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		postPrefix + "Transfer-Encoding:\r\n chunked\r\n\r\n0\r\n\r\n",
		postPrefix + "A: b\r\n Content-Length: 9\r\n\r\n",
		postPrefix + "Content Length: 9\r\n\r\n",
		postPrefix + "A: b\nContent-Length: 0\r\n\r\n",
		postPrefix + "\n",
	} {
		client := server.dialHTTP1(t)
		t.Run(text, func(t *testing.T) {
			client.sendAndExpect(t, text+getRequest, http.StatusBadRequest, "")
			client.requireClosed(t)
		})
	}
}

func TestBareLineFeedsAreServedWithoutATimeout(t *testing.T) {
	client := startServer(t, 10, echoRequest).dialHTTP1(t)
	client.sendAndExpect(t, "GET / HTTP/1.1\nHost: a\n\n", http.StatusBadRequest, "")
}

func TestChunkedBodyHasTheSameSizeLimit(t *testing.T) {
	client := startServer(t, 10, echoRequest).dialHTTP1(t)
	largest := fmt.Sprintf("%s1;a=b\r\nx\r\n%X\r\n%s\r\n", chunkedHeader, MaxBodySize-1, strings.Repeat("x", MaxBodySize-1))
	client.sendAndExpect(t, largest+"0\r\nAccept: trailer\r\n\r\n", http.StatusOK, fmt.Sprint("POST /    127.0.0.1 ", MaxBodySize))
	client.sendAndExpect(t, largest+"1\r\n", http.StatusRequestEntityTooLarge, "")
}

func TestAnnouncedBodyTakesNoMemoryBeforeItArrives(t *testing.T) {
	const connectionCount = 50
	server := startServer(t, 2*connectionCount, echoRequest)
	for _, text := range []string{fmt.Sprintf("%sContent-Length: %d\r\n\r\nx", postPrefix, MaxBodySize), fmt.Sprintf("%s%x\r\nx", chunkedHeader, MaxBodySize)} {
		var clients []*http1Client
		for range connectionCount {
			clients = append(clients, server.dialHTTP1(t))
			clients[len(clients)-1].sendAndExpect(t, getRequest, http.StatusOK, "GET")
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for _, client := range clients {
			testutil.Must(io.WriteString(client, text))
		}
		for _, client := range clients {
			testutil.RequireNoError(t, client.CloseWrite())
			client.sendAndExpect(t, "", http.StatusBadRequest, "")
		}
		runtime.ReadMemStats(&after)
		if size := (after.TotalAlloc - before.TotalAlloc) / connectionCount; size > MaxBodySize/2 {
			t.Errorf("%q allocated %d bytes per connection, expected at most %d", text, size, MaxBodySize/2)
		}
	}
}

func TestReadTimeoutAppliesToEachRequestButNotBetweenThem(t *testing.T) {
	t.Parallel()
	server := startServer(t, 10, echoRequest)
	unresponsive, incomplete, idle := server.dialHTTP1(t), server.dialHTTP1(t), server.dialHTTP1(t)
	idle.sendAndExpect(t, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx\r\n", 200, "POST")
	testutil.Must(io.WriteString(idle, "\r\n")) // Neither empty line starts a request.
	incomplete.sendAndExpect(t, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nx", http.StatusRequestTimeout, "")
	unresponsive.requireClosed(t)

	idle.sendAndExpect(t, getRequest, 200, "GET")
	start := time.Now()
	idle.sendAndExpect(t, getRequest[:9], http.StatusRequestTimeout, "")
	if elapsed := time.Since(start); elapsed < ReadTimeout {
		t.Errorf("the request timed out after %v, expected %v", elapsed, ReadTimeout)
	}
}

func TestShutdownClosesIdleConnectionsAndCompletesPartialRequests(t *testing.T) {
	server := startServer(t, 10, echoRequest)
	idle, partial := server.dialHTTP1(t), server.dialHTTP1(t)
	idle.sendAndExpect(t, getRequest, 200, "GET")
	partial.sendAndExpect(t, "POST / HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n", 100, "")
	stopped := make(chan error, 1)
	go func() { stopped <- server.Shutdown(t.Context()) }()
	idle.requireClosed(t)
	partial.sendAndExpect(t, "x", 200, "POST")
	partial.requireClosed(t)
	testutil.RequireNoError(t, <-stopped)
}

// FuzzHTTP1 checks that any input gets only well-formed responses, and then the end of the connection.
func FuzzHTTP1(f *testing.F) {
	f.Add(getRequest + "POST /\x7f HTTP/1.1\r\nHost: a\r\nAccept: a\r\nAccept: b\r\nContent-Length: 1\r\n\r\nx" + "G")
	f.Add("POST http://a HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nA: b\r\n\r\n")
	server := startServer(f, 100, func(request *Request, response *Response) { response.Status = max(request.ErrorStatus, http.StatusOK) })
	f.Fuzz(func(t *testing.T, input string) {
		client := server.dialHTTP1(t)
		testutil.Must(io.WriteString(client, input))
		_ = client.CloseWrite() // The server may have closed the connection already.
		output, err := io.ReadAll(client.reader)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		}
		for reader := bufio.NewReader(bytes.NewReader(output)); len(output) > 0; output, _ = reader.Peek(1) {
			if response, err := readResponse(http.ReadResponse(reader, nil)); err != nil || response.statusCode == http.StatusInternalServerError {
				t.Fatalf("response %+v, error %v", response, err)
			}
		}
	})
}
