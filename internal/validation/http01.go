package validation

import (
	"bufio"
	"compress/gzip"
	"compress/zlib"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode"

	"heliotrope.example/mtca/internal/acme"
)

const (
	challengePathPrefix = "/.well-known/acme-challenge/"
	userAgent           = "Heliotrope validation (mtca)"

	maxRedirectCount   = 10
	maxRedirectURLSize = 8000 // RFC 9110, Section 4.1
	// maxResponseSize bounds all bytes of one response, its header and interim responses included.
	maxResponseSize = 64 << 10
	// maxBodySize leaves room for white space after a key authorization of 87 bytes.
	maxBodySize = 1024
	// localTimeoutFactor times the response timeout bounds a check at one perspective, with all its
	// redirects. It allows for a lookup, two connection attempts and a response.
	localTimeoutFactor = 4
)

// validateHTTP performs http-01 (RFC 8555, Section 8.3; Baseline Requirements, Section 3.2.2.4.19).
func (v *Validator) validateHTTP(ctx context.Context, request *Request, evidence *Evidence) *acme.Problem {
	target := &url.URL{Scheme: "http", Host: request.Identifier.Value, Path: challengePathPrefix + request.Token}
	if strings.Contains(target.Host, ":") {
		target.Host = "[" + target.Host + "]"
	}
	port := v.config.HTTPPort
	var user *url.Userinfo
	timeout := localTimeoutFactor * v.config.ResponseTimeout
	deadline := time.Now().Add(timeout)
	for redirectCount := 0; ; redirectCount++ {
		if redirectCount == 1 { // The timeouts of its steps bound the first request, which so saves the cost of a context.
			bounded, cancel := context.WithDeadline(ctx, deadline)
			defer cancel()
			ctx = bounded
		}
		response, problem := v.fetchURL(ctx, target, user, port, evidence)
		if problem != nil {
			if ctx.Err() != nil && !IsLocalFailure(problem) {
				return acme.NewProblem(acme.Connection, "fetching %s: timeout; the validation took longer than %s", target, timeout)
			}
			return problem
		}
		if !isPermittedRedirect(response.status) {
			return checkChallengeResponse(target, response, request.KeyAuthorization)
		}
		if redirectCount == maxRedirectCount {
			return acme.NewProblem(acme.Connection, "fetching %s: more than %d redirects", target, maxRedirectCount)
		}
		next, nextPort, err := v.resolveRedirect(target, response.location)
		if err != nil {
			return acme.NewProblem(acme.Connection, "fetching %s: invalid redirect to %q: %v", target, truncateText(response.location), err)
		}
		target, port, user = next, nextPort, next.User
		target.User = nil // The password stays out of problems and evidence.
	}
}

// isPermittedRedirect reports whether the Baseline Requirements allow following status.
func isPermittedRedirect(status int) bool {
	return status == http.StatusMovedPermanently || status == http.StatusFound ||
		status == http.StatusTemporaryRedirect || status == http.StatusPermanentRedirect
}

func checkChallengeResponse(target *url.URL, response httpResponse, keyAuthorization string) *acme.Problem {
	body := response.decodeBody()
	switch {
	case response.status != http.StatusOK:
		return acme.NewProblem(acme.Unauthorized, "%s answered with HTTP status %d, expected 200", target, response.status)
	case len(body) > maxBodySize:
		return acme.NewProblem(acme.Unauthorized, "%s answered with more than %d bytes, expected the key authorization", target, maxBodySize)
	case strings.TrimRightFunc(body, unicode.IsSpace) == keyAuthorization:
		return nil
	case response.coding != "":
		return acme.NewProblem(acme.Unauthorized, "%s answered with %q and Content-Encoding %q, expected the key authorization %q, plain or with gzip or deflate",
			target, truncateText(body), truncateText(response.coding), keyAuthorization)
	}
	return acme.NewProblem(acme.Unauthorized, "%s answered with %q, expected the key authorization %q", target, truncateText(body), keyAuthorization)
}

// decodeBody returns at most maxBodySize+1 bytes. Some servers compress although the request excludes it,
// and others name a coding that they do not apply, so a body that cannot be decoded is returned as it is.
func (r httpResponse) decodeBody() string {
	var reader io.Reader
	var err error
	switch strings.ToLower(r.coding) { // RFC 9110, Section 8.4.1
	case "gzip", "x-gzip":
		reader, err = gzip.NewReader(strings.NewReader(r.body))
	case "deflate":
		reader, err = zlib.NewReader(strings.NewReader(r.body))
	default:
		return r.body
	}
	if err != nil {
		return r.body
	}
	decoded, err := io.ReadAll(io.LimitReader(reader, maxBodySize+1))
	if err != nil {
		return r.body
	}
	return string(decoded)
}

// resolveRedirect returns the URL and the port that a Location header names.
func (v *Validator) resolveRedirect(base *url.URL, location string) (*url.URL, int, error) {
	if location == "" || len(location) > maxRedirectURLSize {
		return nil, 0, fmt.Errorf("the Location header has %d bytes, expected 1 to %d", len(location), maxRedirectURLSize)
	}
	target, err := base.Parse(location)
	if err != nil {
		return nil, 0, fmt.Errorf("not a URL: %s", truncateText(err.Error()))
	}
	var port int
	switch target.Scheme {
	case "http":
		port = v.config.HTTPPort
	case "https":
		port = v.config.TLSPort
	default:
		return nil, 0, fmt.Errorf("scheme %q is not http or https", target.Scheme)
	}
	if text := target.Port(); text != "" {
		port, err = strconv.Atoi(text)
		if err != nil || port != v.config.HTTPPort && port != v.config.TLSPort {
			return nil, 0, fmt.Errorf("port %s is not %d or %d", text, v.config.HTTPPort, v.config.TLSPort)
		}
	}
	if target.Hostname() == "" || strings.ContainsFunc(target.Host, isNotVisibleASCII) {
		return nil, 0, fmt.Errorf("host %q has no name in ASCII", truncateText(target.Host))
	}
	target.Host = strings.ToLower(target.Host)
	target.RawQuery = escapeQuery(target.RawQuery)
	return target, port, nil
}

// escapeQuery percent-encodes the bytes that url.Parse permits in a query but a request line does not.
func escapeQuery(query string) string {
	var escaped []byte
	for _, character := range []byte(query) {
		if isNotVisibleASCII(rune(character)) {
			escaped = fmt.Appendf(escaped, "%%%02X", character)
		} else {
			escaped = append(escaped, character)
		}
	}
	return string(escaped)
}

func isNotVisibleASCII(character rune) bool {
	return character < '!' || character > '~'
}

// fetchURL sends one GET request on a new connection.
func (v *Validator) fetchURL(ctx context.Context, target *url.URL, user *url.Userinfo, port int, evidence *Evidence) (httpResponse, *acme.Problem) {
	host := strings.TrimSuffix(target.Hostname(), ".")
	conn, problem := v.connect(ctx, host, port)
	if problem != nil {
		return httpResponse{}, problem
	}
	defer conn.Close()
	record := Connection{Address: conn.address.String()}
	if len(evidence.Connections) > 0 {
		record.RedirectURL = truncateText(target.String())
	}
	evidence.Connections = append(evidence.Connections, record)

	var stream net.Conn = conn
	if target.Scheme == "https" {
		// The subscriber may not have a valid certificate yet; the key authorization is the proof.
		client, err := v.startTLS(ctx, conn, host)
		if err != nil {
			return httpResponse{}, newNetworkProblem(acme.Connection, err, "fetching %s from %s", target, conn.address)
		}
		defer client.Close()
		stream = client
	}
	response, err := v.exchangeHTTP(stream, target, user)
	if err != nil {
		return httpResponse{}, newNetworkProblem(acme.Connection, err, "fetching %s from %s", target, conn.address)
	}
	return response, nil
}

// exchangeHTTP requires a target that url.Parse accepted, which excludes control characters.
func (v *Validator) exchangeHTTP(stream io.ReadWriter, target *url.URL, user *url.Userinfo) (httpResponse, error) {
	buffers := v.buffers.Get().(*httpBuffers)
	defer v.buffers.Put(buffers)
	request := append(append(buffers.request[:0], "GET "...), target.RequestURI()...)
	request = append(append(request, " HTTP/1.1\r\nHost: "...), target.Host...)
	if user != nil {
		password, _ := user.Password()
		request = base64.StdEncoding.AppendEncode(append(request, "\r\nAuthorization: Basic "...), []byte(user.Username()+":"+password))
	}
	request = append(request, "\r\nUser-Agent: "+userAgent+"\r\nAccept: */*\r\nAccept-Encoding: identity\r\nConnection: close\r\n\r\n"...)
	if _, err := stream.Write(request); err != nil {
		return httpResponse{}, err
	}
	buffers.limited = io.LimitedReader{R: stream, N: maxResponseSize}
	buffers.reader.Reset(&buffers.limited)
	response, err := readResponse(&buffers.reader)
	if buffers.limited.N == 0 {
		return httpResponse{}, fmt.Errorf("the response has more than %d bytes", maxResponseSize)
	}
	return response, err
}

// httpBuffers holds the memory of one exchange.
type httpBuffers struct {
	limited io.LimitedReader
	reader  bufio.Reader
	request [320]byte
}
