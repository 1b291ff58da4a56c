package acmeclient

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
)

// MaxResponseSize bounds a response body. The largest real one is a chain of about 60 KB.
const MaxResponseSize = 1 << 20

// UserAgent identifies this client (RFC 8555, Section 6.1).
const UserAgent = "mtca-acmeclient"

// Request is one HTTP request. A non-empty Body has type application/jose+json.
type Request struct {
	Method string
	URL    string
	Accept string
	Body   []byte
}

// Response contains the parts of an HTTP response that ACME uses.
type Response struct {
	StatusCode int
	Nonce      string
	Location   string
	RetryAfter string
	Links      []string // values of the Link header fields
	Body       []byte
}

// Transport performs HTTP requests, without following redirects.
type Transport interface {
	// RoundTrip returns an error only if no complete response arrived; the server may still have
	// processed the request. The response is valid until the next call.
	RoundTrip(ctx context.Context, request Request) (*Response, error)
}

// HTTPTransport is a Transport on top of net/http.
type HTTPTransport struct {
	RoundTripper http.RoundTripper
	// Timeout bounds one request, including its response body.
	Timeout time.Duration
}

// RoundTrip implements Transport.
func (t HTTPTransport) RoundTrip(ctx context.Context, request Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	httpRequest, err := http.NewRequestWithContext(ctx, request.Method, request.URL, bytes.NewReader(request.Body))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("User-Agent", UserAgent)
	if request.Accept != "" {
		httpRequest.Header.Set("Accept", request.Accept)
	}
	if len(request.Body) > 0 {
		httpRequest.Header.Set("Content-Type", acme.MediaTypeJOSE)
	}
	httpResponse, err := t.RoundTripper.RoundTrip(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, httpResponse.Body, MaxResponseSize))
	if err != nil {
		return nil, err
	}
	return &Response{
		StatusCode: httpResponse.StatusCode,
		Nonce:      httpResponse.Header.Get("Replay-Nonce"),
		Location:   httpResponse.Header.Get("Location"),
		RetryAfter: httpResponse.Header.Get("Retry-After"),
		Links:      httpResponse.Header.Values("Link"),
		Body:       body,
	}, nil
}

// ParseRetryAfter returns the delay that the server asks for (RFC 9110, Section 10.2.3), and at least
// minRetryDelay.
func (r *Response) ParseRetryAfter() time.Duration {
	if seconds, err := strconv.ParseInt(r.RetryAfter, 10, 32); err == nil {
		return max(time.Duration(seconds)*time.Second, minRetryDelay)
	}
	if date, err := http.ParseTime(r.RetryAfter); err == nil {
		return max(time.Until(date), minRetryDelay)
	}
	return minRetryDelay
}

// findLink returns the first link with the relation type (RFC 8288, Section 3), resolved against
// requestURL, or "" if there is none.
func (r *Response) findLink(requestURL, relation string) string {
	for _, field := range r.Links {
		for link := range strings.SplitSeq(field, "<") {
			target, parameters, _ := strings.Cut(link, ">")
			for parameter := range strings.SplitSeq(parameters, ";") {
				name, value, _ := strings.Cut(parameter, "=")
				if strings.EqualFold(strings.TrimSpace(name), "rel") && strings.EqualFold(strings.Trim(value, "\", \t"), relation) {
					return resolveReference(requestURL, target)
				}
			}
		}
	}
	return ""
}

// resolveReference returns reference as an absolute URL, or "" if it is empty or malformed.
func resolveReference(requestURL, reference string) string {
	if reference == "" || strings.HasPrefix(reference, "https://") {
		return reference
	}
	base, err := url.Parse(requestURL)
	if err != nil {
		return ""
	}
	resolved, err := base.Parse(reference)
	if err != nil {
		return ""
	}
	return resolved.String()
}
