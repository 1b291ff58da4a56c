package tlsproxy

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json/v2"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/websocket"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/certrequest"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/mtctls"
)

const (
	testName    = "site.example"
	testTimeout = time.Minute
)

// testProxy is a running proxy with a saved certificate, whose ACME server is down.
type testProxy struct {
	Config
	log       *testlog.Log
	ca        *testlog.CA
	tlsConfig *tls.Config
}

func startProxy(t *testing.T, upstreamTimeout time.Duration, handler http.Handler) *testProxy {
	return startLimitedProxy(t, getDefaultLimits(), upstreamTimeout, handler)
}

func startLimitedProxy(t *testing.T, limits clientLimits, upstreamTimeout time.Duration, handler http.Handler) *testProxy {
	upstream := httptest.NewServer(handler)
	t.Cleanup(upstream.Close)
	acmeServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
	t.Cleanup(acmeServer.Close)
	ca := testlog.NewCA(t, mtc.SchemeMLDSA44)
	p := &testProxy{ca: ca, log: ca.NewLog(1), tlsConfig: mtctls.NewClientConfig(testutil.Must(ca.Policy.NewVerifier(nil)), testName), Config: Config{
		Request: certrequest.Config{
			DirectoryURL: acmeServer.URL, Transport: acmeclient.HTTPTransport{RoundTripper: acmeServer.Client().Transport, Timeout: testTimeout},
			Names: []string{testName}, OutputDirectory: t.TempDir(), Timeout: testTimeout, CheckInterval: time.Hour, Output: io.Discard,
		},
		HTTPSListener: testutil.Must(net.Listen("tcp", "127.0.0.1:0")), HTTPListener: testutil.Must(net.Listen("tcp", "127.0.0.1:0")),
		Upstream: testutil.Must(ParseUpstream(upstream.URL + "/")), UpstreamTimeout: upstreamTimeout,
	}}
	p.writeFile(t, certrequest.KeyFile, testutil.Must(x509.MarshalPKCS8PrivateKey(ca.SubscriberKey)))
	p.replaceCertificate(t)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- runWithLimits(ctx, p.Config, limits) }()
	t.Cleanup(func() {
		cancel()
		testutil.RequireNoError(t, <-result)
	})
	return p
}

func (p *testProxy) writeFile(t *testing.T, name string, content []byte) {
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(p.Request.OutputDirectory, name), content, 0o600))
}

func (p *testProxy) replaceCertificate(t *testing.T) (der []byte) {
	der = p.log.BuildStandalone(p.log.Append(p.ca.NewEntry(testName, time.Now().Add(-time.Hour))))
	p.writeFile(t, certrequest.StandaloneFile, pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: der}))
	return der
}

// newRequest returns a request for path of the site.
func (p *testProxy) newRequest(method, path string, body io.Reader) *http.Request {
	request := testutil.Must(http.NewRequest(method, fmt.Sprint("https://", p.HTTPSListener.Addr(), path), body))
	request.Host = testName
	return request
}

// sendRequest uses a new connection, and returns the response with its body.
func (p *testProxy) sendRequest(t *testing.T, request *http.Request, usesHTTP2 bool) (http.Response, string) {
	transport := &http.Transport{TLSClientConfig: p.tlsConfig.Clone(), ForceAttemptHTTP2: usesHTTP2}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	return *response, string(testutil.Must(io.ReadAll(response.Body)))
}

func TestProxyForwardsRequestsAndReplacesForwardingHeaders(t *testing.T) {
	type summary struct {
		Method, Host, Target string
		Header               http.Header
		BodySize             int64
	}
	p := startProxy(t, testTimeout, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		size, _ := io.Copy(io.Discard, request.Body)
		writer.Header()["Content-Type"] = nil
		writer.WriteHeader(http.StatusCreated)
		_ = json.MarshalWrite(writer, summary{request.Method, request.Host, request.RequestURI, request.Header, size})
	}))
	for _, major := range []int{1, 2} {
		const target, bodySize = "/a%2Fb//../c?x=1;y=%zz", 3 << 20
		request := p.newRequest(http.MethodPut, target, strings.NewReader(strings.Repeat("x", bodySize)))
		for _, name := range []string{"X-Forwarded-For", "X-Forwarded-Proto", "X-Forwarded-Port", "X_forwarded_for", "Forwarded", "X-Real-Ip", "Proxy"} {
			request.Header[name] = []string{"from the client"}
		}
		response, body := p.sendRequest(t, request, major == 2)
		var seen summary
		testutil.RequireNoError(t, json.Unmarshal([]byte(body), &seen))
		actual := fmt.Sprintln(response.ProtoMajor, response.StatusCode, response.Header["Content-Type"], seen.Method, seen.Host, seen.Target, seen.BodySize,
			seen.Header["X-Forwarded-For"], seen.Header["X-Forwarded-Host"], seen.Header["X-Forwarded-Proto"])
		expected := fmt.Sprintln(major, http.StatusCreated, "[] PUT", testName, target, bodySize, "[127.0.0.1] ["+testName+"] [https]")
		if actual != expected || strings.Contains(body, "from the client") {
			t.Errorf("got %sexpected %sthe upstream saw %s", actual, expected, body)
		}
	}
}

func TestProxyForwardsWebSocketsAndStreams(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("/socket", websocket.Handler(func(conn *websocket.Conn) { _, _ = io.Copy(conn, conn) }))
	mux.HandleFunc("/stream", func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintln(writer, "first event")
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	})
	p := startProxy(t, testTimeout, mux)
	conn := testutil.Must(tls.Dial("tcp", p.HTTPSListener.Addr().String(), p.tlsConfig))
	defer conn.Close()
	socket := testutil.Must(websocket.NewClient(testutil.Must(websocket.NewConfig("wss://"+testName+"/socket", "https://"+testName)), conn))
	for _, message := range []string{"one", "two"} {
		var echo string
		testutil.RequireNoError(t, websocket.Message.Send(socket, message))
		if err := websocket.Message.Receive(socket, &echo); echo != message {
			t.Errorf("the echo is %q, error %v; expected %q", echo, err, message)
		}
	}
	transport := &http.Transport{TLSClientConfig: p.tlsConfig.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true}
	response, err := transport.RoundTrip(p.newRequest(http.MethodGet, "/stream", nil))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if line, err := bufio.NewReader(response.Body).ReadString('\n'); line != "first event\n" {
		t.Errorf("the stream starts with %q, error %v", line, err)
	}
}

func TestProxyRespondsToWhatItDoesNotForward(t *testing.T) {
	p := startProxy(t, 50*time.Millisecond, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	broken := startProxy(t, testTimeout, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	secure, plain := fmt.Sprint("https://", p.HTTPSListener.Addr()), fmt.Sprint("http://", p.HTTPListener.Addr())
	for _, c := range []struct {
		proxy             *testProxy
		method, url, host string
		status            int
		location          string
	}{
		{p, http.MethodGet, secure, "SITE.example:443", http.StatusGatewayTimeout, ""},
		{broken, http.MethodGet, fmt.Sprint("https://", broken.HTTPSListener.Addr()), testName, http.StatusBadGateway, ""},
		{p, http.MethodGet, secure, "other.example", http.StatusMisdirectedRequest, ""},
		{p, http.MethodGet, plain, "other.example", http.StatusMisdirectedRequest, ""},
		{p, http.MethodConnect, secure, testName, http.StatusMethodNotAllowed, ""},
		{p, http.MethodPost, plain + "//a%2Fb?c", testName + ":80", http.StatusPermanentRedirect, strings.Replace(secure, "127.0.0.1", testName, 1) + "//a%2Fb?c"},
	} {
		request := testutil.Must(http.NewRequest(c.method, c.url, nil))
		request.Host = c.host
		if response, _ := c.proxy.sendRequest(t, request, false); response.StatusCode != c.status || response.Header.Get("Location") != c.location {
			t.Errorf("%s %s for %s: status %d and Location %q, expected %d and %q", c.method, c.url, c.host, response.StatusCode, response.Header.Get("Location"), c.status, c.location)
		}
	}
}

func TestProxyResumesSessionsOnlyWithTheSameCertificate(t *testing.T) {
	p := startProxy(t, testTimeout, http.NotFoundHandler())
	p.tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	connect := func() *tls.ConnectionState {
		response, _ := p.sendRequest(t, p.newRequest(http.MethodGet, "/", nil), false)
		return response.TLS
	}
	if connect(); !connect().DidResume {
		t.Error("the second connection did not resume")
	}
	expected := p.replaceCertificate(t)
	testutil.WaitUntil(t, testTimeout, func() error {
		if state := connect(); string(state.PeerCertificates[0].Raw) != string(expected) {
			return fmt.Errorf("the connection has the previous certificate; DidResume is %v", state.DidResume)
		}
		return nil
	})
}

func TestProxyDoesNotResumeTheSessionOfARemovedCertificate(t *testing.T) {
	p := startProxy(t, testTimeout, http.NotFoundHandler())
	p.tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	// The newest certificate stays the same. It is for another name, so clients get the previous one.
	issueCertificate := func(name string, age time.Duration) []byte {
		return p.log.BuildStandalone(p.log.Append(p.ca.NewEntry(name, time.Now().Add(-age))))
	}
	p.writeFile(t, certrequest.LandmarkFile, issueCertificate("other.example", 0))
	previous := issueCertificate(testName, time.Minute)
	p.writeFile(t, certrequest.PreviousLandmarkFile, previous)
	waitForCertificate := func(isPrevious bool) {
		testutil.WaitUntil(t, testTimeout, func() error {
			if response, _ := p.sendRequest(t, p.newRequest(http.MethodGet, "/", nil), false); bytes.Equal(response.TLS.PeerCertificates[0].Raw, previous) != isPrevious {
				return fmt.Errorf("the connection has another certificate; DidResume is %v", response.TLS.DidResume)
			}
			return nil
		})
	}
	waitForCertificate(true)
	testutil.RequireNoError(t, os.Remove(filepath.Join(p.Request.OutputDirectory, certrequest.PreviousLandmarkFile)))
	waitForCertificate(false)
}

func TestSessionIsNotResumedIfItsCertificateWasReplacedDuringTheHandshake(t *testing.T) {
	p := startProxy(t, testTimeout, http.NotFoundHandler())
	directory := p.Request.OutputDirectory
	selector := &mtctls.FileSelector{KeyPath: filepath.Join(directory, certrequest.KeyFile), CertificatePaths: []string{filepath.Join(directory, certrequest.StandaloneFile)}}
	listener := testutil.Must(tls.Listen("tcp", "127.0.0.1:0", newTLSConfig(selector)))
	server := &http.Server{Handler: http.NotFoundHandler()}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	// In TLS 1.2 the server creates the ticket after the client has verified the certificate.
	p.tlsConfig.MinVersion, p.tlsConfig.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	p.tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	var replacement []byte
	p.tlsConfig.VerifyConnection = func(tls.ConnectionState) error {
		if replacement != nil {
			return nil
		}
		replacement = p.replaceCertificate(t)
		return selector.Reload()
	}
	request := p.newRequest(http.MethodGet, "/", nil)
	request.URL.Host = listener.Addr().String()
	p.sendRequest(t, request, false)
	for _, isResumed := range []bool{false, true} {
		response, _ := p.sendRequest(t, request, false)
		if isReplaced := bytes.Equal(response.TLS.PeerCertificates[0].Raw, replacement); !isReplaced || response.TLS.DidResume != isResumed {
			t.Fatalf("isReplaced is %v and DidResume is %v, expected true and %v", isReplaced, response.TLS.DidResume, isResumed)
		}
	}
}

func TestProxyServesAClientThatNegotiatesHTTP10(t *testing.T) {
	p := startProxy(t, testTimeout, http.HandlerFunc(discardBody))
	p.tlsConfig.NextProtos = []string{"http/1.0"}
	conn := tls.Client(dialListener(t, p.HTTPSListener), p.tlsConfig)
	if response := readUntilClosed(t, conn, "GET / HTTP/1.0\r\n"+hostField+"\r\n"); !strings.HasPrefix(response, "HTTP/1.0 200") {
		t.Errorf("the response is %q, expected status 200", response)
	}
}

func TestUpstreamPortMustBeInRange(t *testing.T) {
	for text, isValid := range map[string]bool{"http://a.test": true, "http://a.test:65535": true, "http://a.test:65536": false, "http://a.test:0": false} {
		if _, err := ParseUpstream(text); (err == nil) != isValid {
			t.Errorf("%q gives the error %v", text, err)
		}
	}
}

func FuzzParseUpstream(f *testing.F) {
	for _, text := range []string{"http://[::1]:8080/", "https://a.test", "127.0.0.1:8080", "localhost:80", "http://a.test/path", "http://user@a.test", "http://a.test?b", "http://:80"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if upstream, err := ParseUpstream(text); err == nil && (upstream.Hostname() == "" || upstream.RequestURI() != "/" || upstream.User != nil) {
			t.Errorf("%q gives %#v", text, upstream)
		}
	})
}
