package tlsproxy

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/connectionlimit"
)

const (
	dialTimeout            = 10 * time.Second
	maxIdleConnectionCount = 256
)

// ParseUpstream accepts an http or https URL that has only a host and a port.
func ParseUpstream(text string) (*url.URL, error) {
	upstream, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err != nil || upstream.Scheme != "http" && upstream.Scheme != "https" || upstream.Hostname() == "" ||
		*upstream != (url.URL{Scheme: upstream.Scheme, Host: upstream.Host}) {
		return nil, fmt.Errorf("the upstream is %q, expected http://HOST:PORT or https://HOST:PORT without a path", text)
	}
	if port, err := strconv.ParseUint(upstream.Port(), 10, 16); upstream.Port() != "" && (err != nil || port == 0) {
		return nil, fmt.Errorf("the upstream's port is %s, expected 1 to 65535", upstream.Port())
	}
	return upstream, nil
}

func newForwarder(upstream *url.URL, timeout time.Duration, logger *log.Logger) http.Handler {
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = upstream.Scheme, upstream.Host
			request.Out.URL.RawPath = escapeRawPath(request.In.URL.RawPath)
			request.Out.URL.RawQuery = request.In.URL.RawQuery // Only the upstream interprets it.
			for name := range request.Out.Header {
				if isForwardingHeader(name) {
					delete(request.Out.Header, name)
				}
			}
			if carriesRequests(request.Out.Header.Get("Upgrade")) {
				request.Out.Header.Del("Upgrade")
				request.Out.Header.Del("Connection")
			}
			request.SetXForwarded()
		},
		Transport: &http.Transport{
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
				if err != nil {
					return nil, err
				}
				return stallConn{conn.(*net.TCPConn), timeout}, nil // ResponseHeaderTimeout starts only after the request body.
			},
			TLSHandshakeTimeout: dialTimeout, ResponseHeaderTimeout: timeout,
			MaxIdleConnsPerHost: maxIdleConnectionCount, IdleConnTimeout: idleTimeout, DisableCompression: true,
		},
		ErrorLog: logger,
		ErrorHandler: func(writer http.ResponseWriter, request *http.Request, err error) {
			if hasBodyTimedOut(request) {
				http.Error(writer, "the request body is incomplete", http.StatusRequestTimeout)
				return
			}
			status := http.StatusBadGateway
			if netError, ok := errors.AsType[net.Error](err); ok && netError.Timeout() {
				status = http.StatusGatewayTimeout
			}
			if request.Context().Err() == nil {
				logger.Printf("Cannot forward a request for %.200q: %v", request.URL.Path, err)
			}
			http.Error(writer, http.StatusText(status), status)
		},
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodConnect {
			http.Error(writer, "this is no forward proxy", http.StatusMethodNotAllowed)
			return
		}
		isComplete := false
		defer func() { // After a panic, net/http closes the connection in the way that ends an HTTP/1.0 body (RFC 9112, Section 9.8).
			if !isComplete && !request.ProtoAtLeast(1, 1) {
				connectionlimit.FindConnection(request).Reset()
			}
		}()
		proxy.ServeHTTP(forwardingWriter{writer, request}, request)
		isComplete = true
	})
}

// forwardingWriter keeps net/http from changing an exchange between the client and the upstream.
type forwardingWriter struct {
	http.ResponseWriter
	request *http.Request
}

// Unwrap serves http.ResponseController.
func (w forwardingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w forwardingWriter) WriteHeader(status int) {
	if status < http.StatusOK {
		if w.request.ProtoAtLeast(1, 1) { // RFC 9110, Section 15.2
			w.ResponseWriter.WriteHeader(status)
		}
		return
	}
	if _, hasType := w.Header()["Content-Type"]; !hasType {
		w.Header()["Content-Type"] = nil // net/http must not guess a type that the upstream omits.
	}
	if w.request.ProtoMajor == 1 && !hasBodyEnded(w.request) {
		// The upstream may still read the body (RFC 9110, Section 7.5), which net/http would discard. If it does not, the rest
		// must not be taken for another request.
		_ = http.NewResponseController(w.ResponseWriter).EnableFullDuplex() // HTTP/1 always supports it.
		w.Header().Set("Connection", "close")
	}
	w.ResponseWriter.WriteHeader(status)
}

// escapeRawPath percent-encodes the bytes for which url.URL would ignore its RawPath, and so decode reserved characters such as %2F.
func escapeRawPath(rawPath string) string {
	var escaped strings.Builder
	for _, character := range []byte(rawPath) {
		if character <= ' ' || character > '~' || strings.IndexByte("\"#<>?\\^`{|}", character) >= 0 {
			fmt.Fprintf(&escaped, "%%%02X", character)
		} else {
			escaped.WriteByte(character)
		}
	}
	return escaped.String()
}

// carriesRequests reports an Upgrade field, such as h2c, after which the client could send requests that the proxy does not check.
func carriesRequests(upgrade string) bool {
	upgrade = strings.ToLower(upgrade)
	return strings.Contains(upgrade, "h2") || strings.Contains(upgrade, "http") || strings.Contains(upgrade, "tls")
}

// isForwardingHeader reports a field that an upstream may trust as its proxy's. CGI and WSGI read _ as -.
func isForwardingHeader(name string) bool {
	name = strings.ReplaceAll(strings.ToLower(name), "_", "-")
	return strings.HasPrefix(name, "x-forwarded-") || name == "forwarded" || name == "x-real-ip" || name == "proxy"
}
