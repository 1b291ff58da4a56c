package validation

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
)

// serveResponse responds to every request with the same bytes.
func serveResponse(t testing.TB, response string) int {
	return serveConnections(t, func(conn net.Conn) {
		if _, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
			_, _ = io.WriteString(conn, response)
		}
	})
}

func formatResponse(status int, body string) string {
	return fmt.Sprintf("HTTP/1.1 %d Status\r\nContent-Length: %d\r\n\r\n%s", status, len(body), body)
}

func TestHTTPResponses(t *testing.T) {
	for name, test := range map[string]struct {
		response string
		expected acme.ProblemType
		detail   string
	}{
		"exact":           {response: formatResponse(200, testKeyAuthorization)},
		"trailing space":  {response: formatResponse(200, testKeyAuthorization+" \r\n")},
		"until close":     {response: "HTTP/1.0 200 OK\r\n\r\n" + testKeyAuthorization},
		"chunked":         {response: fmt.Sprintf("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(testKeyAuthorization), testKeyAuthorization)},
		"interim":         {response: "HTTP/1.1 103 Early Hints\r\n\r\n" + formatResponse(200, testKeyAuthorization)},
		"large header":    {response: "HTTP/1.1 200 OK\r\nA: " + strings.Repeat("a", 20000) + "\r\n\r\n" + testKeyAuthorization},
		"leading space":   {formatResponse(200, " "+testKeyAuthorization), acme.Unauthorized, "expected the key authorization"},
		"extra text":      {formatResponse(200, testKeyAuthorization+"x"), acme.Unauthorized, "expected the key authorization"},
		"token only":      {formatResponse(200, testToken), acme.Unauthorized, "expected the key authorization"},
		"status 404":      {formatResponse(404, testKeyAuthorization), acme.Unauthorized, "status 404"},
		"status 303":      {"HTTP/1.1 303 See Other\r\nLocation: /a\r\n\r\n", acme.Unauthorized, "status 303"},
		"oversized body":  {formatResponse(200, testKeyAuthorization+strings.Repeat(" ", 2000)), acme.Unauthorized, "more than 1024 bytes"},
		"endless header":  {"HTTP/1.1 200 OK\r\nA: " + strings.Repeat("a", 100000) + "\r\n\r\n" + testKeyAuthorization, acme.Connection, "more than 65536 bytes"},
		"incomplete body": {"HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n" + testKeyAuthorization, acme.Connection, "closed"},
		"not HTTP":        {"SSH-2.0-OpenSSH\r\n\r\n", acme.Connection, "malformed"},
		"two locations":   {"HTTP/1.1 302 Found\r\nLocation: /a\r\nLocation: ftp://a.test/\r\n\r\n", acme.Connection, "ftp"},
		"no location":     {"HTTP/1.1 302 Found\r\n\r\n", acme.Connection, "Location"},
	} {
		t.Run(name, func(t *testing.T) {
			_, problem := newFixture(t, Config{HTTPPort: serveResponse(t, test.response)}).validate(acme.ChallengeHTTP01, "a.test")
			checkProblem(t, problem, test.expected, test.detail)
		})
	}
}

func TestHTTPRequestAndEvidence(t *testing.T) {
	for _, identifier := range []string{"www.a.test", "127.0.0.1"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet && request.Host == identifier && request.RequestURI == challengePathPrefix+testToken {
				_, _ = io.WriteString(writer, testKeyAuthorization)
			}
		}))
		defer server.Close()
		encoded, problem := newFixture(t, Config{HTTPPort: getPort(server.Listener)}).validate(acme.ChallengeHTTP01, identifier)
		checkProblem(t, problem, "", "")
		evidence := mustDecodeEvidence(t, encoded)
		if evidence.Method != "http-01" || evidence.Identifier != identifier || len(evidence.Connections) != 1 ||
			evidence.Connections[0] != (Connection{Address: server.Listener.Addr().String()}) {
			t.Errorf("incorrect evidence %+v", evidence)
		}
	}
}

func TestHTTPRedirects(t *testing.T) {
	var location atomic.Value
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		remaining, err := strconv.Atoi(request.URL.Path[1:])
		switch {
		case err != nil:
			writer.Header().Set("Location", location.Load().(string))
			writer.WriteHeader(http.StatusMovedPermanently)
		case remaining > 0:
			http.Redirect(writer, request, fmt.Sprint("/", remaining-1), []int{302, 307, 308}[remaining%3])
		default:
			_, _ = io.WriteString(writer, testKeyAuthorization)
		}
	})
	plain, secure := httptest.NewServer(handler), httptest.NewTLSServer(handler)
	defer plain.Close()
	defer secure.Close()
	fixture := newFixture(t, Config{HTTPPort: getPort(plain.Listener), TLSPort: getPort(secure.Listener)})
	for _, test := range []struct{ location, detail string }{
		{"/0", ""}, {"/9", ""}, {"/0?a=b c", ""}, {"http://B.test./0", ""}, {"https://b.test/1", ""}, {secure.URL + "/0", ""},
		{"/10", "more than 10 redirects"},
		{"/loop", "more than 10 redirects"},
		{"ftp://b.test/0", `scheme "ftp"`},
		{"http://b.test:0/0", "port 0"},
		{"http:///0", "no name"},
		{"/" + strings.Repeat("a", 2000), "2001 bytes"},
	} {
		location.Store(test.location)
		encoded, problem := fixture.validate(acme.ChallengeHTTP01, "a.test")
		if test.detail != "" {
			checkProblem(t, problem, acme.Connection, test.detail)
			continue
		}
		checkProblem(t, problem, "", "")
		if connections := mustDecodeEvidence(t, encoded).Connections; !strings.Contains(connections[len(connections)-1].RedirectURL, "/0") {
			t.Errorf("redirect to %s: the evidence %+v is missing the final URL", test.location, connections)
		}
	}
}

// decodeResponseBody returns the final response's body without its transfer and content codings, as far as they are well-formed.
func decodeResponseBody(text string) string {
	input := bufio.NewReader(strings.NewReader(text))
	response, err := http.ReadResponse(input, nil)
	for err == nil && response.StatusCode < http.StatusOK {
		response, err = http.ReadResponse(input, nil)
	}
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	encoded, err := io.ReadAll(response.Body)
	if err != nil {
		return ""
	}
	var decoder io.Reader
	switch strings.ToLower(response.Header.Get("Content-Encoding")) {
	case "gzip", "x-gzip":
		decoder, err = gzip.NewReader(bytes.NewReader(encoded))
	case "deflate":
		decoder, err = zlib.NewReader(bytes.NewReader(encoded))
	}
	if decoder != nil && err == nil {
		if decoded, err := io.ReadAll(decoder); err == nil {
			return string(decoded)
		}
	}
	return string(encoded)
}

// FuzzHTTPResponse checks that a response passes only with the key authorization, and that its bytes
// reach a problem only as printable text.
func FuzzHTTPResponse(f *testing.F) {
	f.Add(formatResponse(200, testKeyAuthorization))
	f.Add(formatResponse(200, strings.Repeat("€", 100)))
	f.Add(formatEncodedResponse("gzip", compressText(gzip.NewWriter, testKeyAuthorization)))
	f.Add(formatEncodedResponse("deflate", compressText(zlib.NewWriter, testKeyAuthorization)))
	f.Add(formatEncodedResponse("gzip", compressText(gzip.NewWriter, "other")))
	f.Add(formatEncodedResponse("br", "other"))
	for _, body := range []string{testKeyAuthorization, "other"} {
		f.Add(fmt.Sprintf("HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n%s\r\n%x\r\n%s\r\n0\r\n\r\n", body[:1], len(body)-1, body[1:]))
	}
	f.Add("HTTP/1.1 200 OK\r\n" + strings.Repeat("€", 100) + "\r\n\r\n")
	for _, location := range []string{"/?\xff\t", "/?\xff \u0085#\xff", "http://\xff.test/", "http://[::1%25%0a]/", "\xff:"} {
		f.Add("HTTP/1.1 302 Found\r\nLocation: " + location + "\r\n\r\n")
	}
	fixture, dialer := newRecordingFixture(f, map[string]string{})
	f.Fuzz(func(t *testing.T, response string) {
		dialer.responses["192.0.2.1:80"], dialer.dialed = response, nil
		_, problem := fixture.Validate(t.Context(), newRequest(acme.ChallengeHTTP01, "192.0.2.1"))
		if problem == nil && !strings.Contains(response, testKeyAuthorization) && !strings.Contains(decodeResponseBody(response), testKeyAuthorization) {
			t.Fatal("the validation passed without the key authorization")
		}
		if problem != nil && (!utf8.ValidString(problem.Detail) || strings.ContainsFunc(problem.Detail, unicode.IsControl)) {
			t.Fatalf("the detail %q is not printable text", problem.Detail)
		}
	})
}

func TestHTTPAddressLookupFailures(t *testing.T) {
	fixture := newFixture(t, Config{HTTPPort: serveResponse(t, formatResponse(200, testKeyAuthorization))})
	fixture.dns.SetFailure("absent.test", 0, dns.RcodeNameError)
	fixture.dns.SetFailure("broken.test", 0, dns.RcodeServerFailure)
	fixture.dns.SetFailure("broken-aaaa.test", dns.TypeAAAA, dns.RcodeServerFailure)
	_, problem := fixture.validate(acme.ChallengeHTTP01, "absent.test")
	checkProblem(t, problem, acme.DNS, "no A or AAAA record")
	_, problem = fixture.validate(acme.ChallengeHTTP01, "broken.test")
	checkProblem(t, problem, acme.DNS, "SERVFAIL")
	_, problem = fixture.validate(acme.ChallengeHTTP01, "broken-aaaa.test")
	checkProblem(t, problem, "", "")
	_, problem = fixture.validate(acme.ChallengeHTTP01, "*.a.test")
	checkProblem(t, problem, acme.Malformed, "cannot validate")
}

func TestHTTPTimeout(t *testing.T) {
	port := serveConnections(t, func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
	_, problem := newFixture(t, Config{HTTPPort: port, ResponseTimeout: time.Second}).validate(acme.ChallengeHTTP01, "127.0.0.1")
	checkProblem(t, problem, acme.Connection, "timeout")
}

// The site serves one request. Without Connection: close, it omits the rest of its body and waits for the end of its input.
func TestHTTPResponseWithoutALengthNeedsOneRequest(t *testing.T) {
	for name, test := range map[string]struct {
		start, rest string
		expected    acme.ProblemType
	}{
		"one part":   {start: testKeyAuthorization},
		"two parts":  {start: testKeyAuthorization[:10], rest: testKeyAuthorization[10:]},
		"later text": {start: testKeyAuthorization, rest: "x", expected: acme.Unauthorized},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			port := serveConnections(t, func(conn net.Conn) {
				request, err := http.ReadRequest(bufio.NewReader(conn))
				if err != nil {
					return
				}
				if requestCount.Add(1) > 1 {
					_, _ = io.WriteString(conn, formatResponse(http.StatusNotFound, ""))
					return
				}
				_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n"+test.start)
				if request.Close {
					_, _ = io.WriteString(conn, test.rest)
				} else {
					_, _ = io.Copy(io.Discard, conn)
				}
			})
			_, problem := newFixture(t, Config{HTTPPort: port, RetryPeriod: DefaultRetryPeriod}).validate(acme.ChallengeHTTP01, "a.test")
			checkProblem(t, problem, test.expected, "")
			if count := requestCount.Load(); count != 1 {
				t.Errorf("the site got %d requests, expected 1", count)
			}
		})
	}
}

// Without Accept-Encoding a server may choose any coding (RFC 9110, Section 12.5.3).
func TestHTTPRequestExcludesCompression(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Accept-Encoding") == "identity" {
			_, _ = io.WriteString(writer, testKeyAuthorization)
		}
	}))
	defer server.Close()
	_, problem := newFixture(t, Config{HTTPPort: getPort(server.Listener)}).validate(acme.ChallengeHTTP01, "a.test")
	checkProblem(t, problem, "", "")
}

func TestOverloadAndCancellationAreLocalFailures(t *testing.T) {
	connected := make(chan struct{})
	port := serveConnections(t, func(conn net.Conn) {
		close(connected)
		_, _ = io.Copy(io.Discard, conn)
	})
	fixture := newFixture(t, Config{HTTPPort: port, MaxConcurrent: 1, ResponseTimeout: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan *acme.Problem)
	go func() {
		_, problem := fixture.Validate(ctx, newRequest(acme.ChallengeHTTP01, "a.test"))
		result <- problem
	}()
	<-connected
	_, problem := fixture.validate(acme.ChallengeHTTP01, "b.test")
	checkProblem(t, problem, acme.ServerInternal, "already in progress")
	if problem.Status != http.StatusServiceUnavailable {
		t.Errorf("status %d, expected 503", problem.Status)
	}
	_, problem = fixture.checkCAA("a.test")
	checkProblem(t, problem, "", "")
	cancel()
	checkProblem(t, <-result, acme.ServerInternal, "interrupted")
}
