package validation

import (
	"bufio"
	"compress/gzip"
	"compress/zlib"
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
	maxRedirectURLSize = 2000
	// maxResponseSize bounds all bytes of one response, its header and interim responses included.
	maxResponseSize = 64 << 10
	// maxBodySize leaves room for white space after a key authorization of 87 bytes.
	maxBodySize = 1024
)

// httpResponse is the part of a response that validation needs.
type httpResponse struct {
	status   int
	location string
	coding   string // Content-Encoding
	body     string // read only with status 200; at most maxBodySize+1 bytes
}

// validateHTTP performs http-01 (RFC 8555, Section 8.3; Baseline Requirements, Section 3.2.2.4.19).
func (c *check) validateHTTP(request *Request) *acme.Problem {
	target := &url.URL{Scheme: "http", Host: request.Identifier.Value, Path: challengePathPrefix + request.Token}
	if strings.Contains(target.Host, ":") {
		target.Host = "[" + target.Host + "]"
	}
	port := c.config.HTTPPort
	for redirectCount := 0; ; redirectCount++ {
		response, problem := c.fetchURL(target, port)
		if problem != nil {
			if limit := c.getFirstAttemptTimeout(); time.Since(c.startTime) >= limit {
				return acme.NewProblem(acme.Connection, "fetching %s: timeout; the validation took longer than %s", describeURL(target), limit)
			}
			return problem
		}
		if !isPermittedRedirect(response.status) {
			return checkChallengeResponse(describeURL(target), response, request.KeyAuthorization)
		}
		if redirectCount == maxRedirectCount {
			return acme.NewProblem(acme.Connection, "fetching %s: more than %d redirects", describeURL(target), maxRedirectCount)
		}
		next, nextPort, err := c.resolveRedirect(target, response.location)
		if err != nil {
			return acme.NewProblem(acme.Connection, "fetching %s: invalid redirect to %q: %v", describeURL(target), truncateText(response.location), err)
		}
		target, port = next, nextPort
	}
}

// describeURL returns target for a problem or for evidence, both of which the shard stores.
func describeURL(target *url.URL) string { return truncateText(target.String()) }

// isPermittedRedirect reports whether the Baseline Requirements allow following status.
func isPermittedRedirect(status int) bool {
	return status == http.StatusMovedPermanently || status == http.StatusFound ||
		status == http.StatusTemporaryRedirect || status == http.StatusPermanentRedirect
}

func checkChallengeResponse(target string, response httpResponse, keyAuthorization string) *acme.Problem {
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
	target.User = nil
	target.RawQuery = escapeQuery(target.RawQuery)
	if size := len(target.String()); size > maxRedirectURLSize { // A relative location, or its escapes, can make it longer.
		return nil, 0, fmt.Errorf("the URL has %d bytes, more than %d", size, maxRedirectURLSize)
	}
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
func (c *check) fetchURL(target *url.URL, port int) (httpResponse, *acme.Problem) {
	host := strings.TrimSuffix(target.Hostname(), ".")
	conn, problem := c.connect(host, port)
	if problem != nil {
		return httpResponse{}, problem
	}
	defer conn.Close()
	record := Connection{Address: conn.address.String()}
	if len(c.evidence.Connections) > 0 {
		record.RedirectURL = describeURL(target)
	}
	c.evidence.Connections = append(c.evidence.Connections, record)

	var stream net.Conn = conn
	if target.Scheme == "https" {
		// The subscriber may not have a valid certificate yet; the key authorization is the proof.
		client, err := c.startTLS(conn, host)
		if err != nil {
			return httpResponse{}, newNetworkProblem(acme.Connection, err, "fetching %s from %s", describeURL(target), conn.address)
		}
		defer client.Close()
		stream = client
	}
	response, err := c.exchangeHTTP(stream, target)
	if err != nil {
		return httpResponse{}, newNetworkProblem(acme.Connection, err, "fetching %s from %s", describeURL(target), conn.address)
	}
	return response, nil
}

// exchangeHTTP requires a target that url.Parse accepted, which excludes control characters.
// Without Connection: close, a site that sends no length would not end its body (journal/fixes/validation/response-without-a-length-waited.md).
func (v *Validator) exchangeHTTP(stream io.ReadWriter, target *url.URL) (httpResponse, error) {
	request := "GET " + target.RequestURI() + " HTTP/1.1\r\nHost: " + target.Host +
		"\r\nUser-Agent: " + userAgent + "\r\nAccept: */*\r\nAccept-Encoding: identity\r\nConnection: close\r\n\r\n"
	if _, err := io.WriteString(stream, request); err != nil {
		return httpResponse{}, err
	}
	limited := &io.LimitedReader{R: stream, N: maxResponseSize}
	reader := v.readers.Get().(*bufio.Reader)
	defer v.readers.Put(reader)
	reader.Reset(limited)
	response, err := readResponse(reader)
	if limited.N == 0 {
		return httpResponse{}, fmt.Errorf("the response has more than %d bytes", maxResponseSize)
	}
	return response, err
}

func readResponse(reader *bufio.Reader) (httpResponse, error) {
	for {
		response, err := http.ReadResponse(reader, nil) //nolint:bodyclose // The caller closes the connection.
		if err != nil {
			return httpResponse{}, err
		}
		if response.StatusCode/100 == 1 {
			continue
		}
		result := httpResponse{status: response.StatusCode}
		if locations := response.Header["Location"]; len(locations) > 0 {
			result.location = locations[len(locations)-1] // The Baseline Requirements require the final value.
		}
		if result.status != http.StatusOK {
			return result, nil
		}
		body, err := io.ReadAll(io.LimitReader(response.Body, maxBodySize+1))
		result.body, result.coding = string(body), response.Header.Get("Content-Encoding")
		return result, err
	}
}
