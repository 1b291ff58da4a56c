// Package logclient reads the issuance log of a Merkle Tree CA, or a mirror's
// copy of it, over HTTP (c2sp.org/mtc-tlog and c2sp.org/tlog-tiles).
//
// A Tree authenticates tiles and entries against a checkpoint. On top of it,
// Client.UpdateSnapshot refreshes a relying party's landmarks and revocations, and
// Client.BuildLandmarkCertificate derives the small form of a certificate.
package logclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"

	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/internal/useragent"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	// requestTimeout starts again whenever a response has advanced by 64 KiB.
	requestTimeout = 30 * time.Second
	// maxDocumentSize bounds the landmarks and a landmark proof.
	maxDocumentSize = 32 << 20
	// maxConsistencyProofSize exceeds the 49 hashes of a proof in the largest tree.
	maxConsistencyProofSize = 64 * mtc.HashSize
	// maxConcurrentRequests bounds the tile requests of one call.
	maxConcurrentRequests = 8
)

// ErrNotFound reports that a server does not have, or no longer has, a resource.
var ErrNotFound = errors.New("not found")

// ErrPruned is the ErrNotFound of a resource below the server's minimum index (status 410).
var ErrPruned = fmt.Errorf("%w", ErrNotFound)

// ErrUnavailable reports status 503.
var ErrUnavailable = errors.New("unavailable")

// Client reads one log from one server. It is safe for concurrent use. It waits
// as Retry-After asks, and repeats a request after status 429.
type Client struct {
	// HasReplicas says that the URL leads to several servers, some of which may lag. A tile that is missing
	// or unavailable is then requested again, after the HTTP client's idle connections are closed. So are landmarks
	// and a checkpoint that are too old for a certificate. Set it before the first request.
	HasReplicas bool

	url        string // without a trailing slash
	httpClient *http.Client
	backoff    *backoff // shared by the clients of one server
	// lastCheckpoint spares concurrent or frequent updates the same signature checks.
	lastCheckpoint atomic.Pointer[verifiedCheckpoint]
}

// New returns a client for the log with the given URL prefix, under which
// "/checkpoint" is served. If httpClient is nil, it uses NewHTTPClient.
func New(logURL string, httpClient *http.Client) (*Client, error) {
	parsed, err := url.Parse(logURL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || strings.ContainsAny(logURL, "?#") {
		return nil, fmt.Errorf("log URL %q is not an http or https URL without a query or fragment", logURL)
	}
	if httpClient == nil {
		httpClient = NewHTTPClient(maxConcurrentRequests)
	}
	return &Client{url: strings.TrimRight(logURL, "/"), httpClient: httpClient, backoff: newBackoff()}, nil
}

// NewHTTPClient returns an HTTP client that keeps up to connectionCount idle
// connections to each server and follows no redirects, which tlog-tiles
// forbids.
func NewHTTPClient(connectionCount int) *http.Client {
	// Without HTTP/2, a timeout closes the connection, so a dead one is never reused.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Protocols: &protocols,
			Proxy:     http.ProxyFromEnvironment,
			// A handshake continues after its request has timed out.
			TLSHandshakeTimeout: requestTimeout,
			MaxIdleConnsPerHost: connectionCount,
			IdleConnTimeout:     time.Minute,
			ReadBufferSize:      32 << 10,
		},
	}
}

// SetContact adds an email address or https URL to the User-Agent of all clients of the process. Some mirrors limit the
// rate of requests without one.
func SetContact(contact string) error { return useragent.SetContact(contact) }

// URL returns the log's URL prefix.
func (c *Client) URL() string { return c.url }

// LogNumber returns N if the URL has the form "<CA prefix URL>/N", and otherwise 0.
func (c *Client) LogNumber() uint16 {
	number, err := mtc.ParseDecimal(c.url[strings.LastIndexByte(c.url, '/')+1:])
	if err != nil || number > mtc.MaxLogNumber || strings.Count(c.url, "/") < 3 {
		return 0
	}
	return uint16(number)
}

// WithLogNumber returns the client for another log under the same CA prefix URL.
// LogNumber must not be 0.
func (c *Client) WithLogNumber(logNumber uint16) *Client {
	return &Client{HasReplicas: c.HasReplicas, url: c.url[:strings.LastIndexByte(c.url, '/')+1] + strconv.Itoa(int(logNumber)), httpClient: c.httpClient, backoff: c.backoff}
}

// FetchCheckpoint returns the server's checkpoint, whose signatures and origin
// the caller verifies. The error wraps ErrNotFound if the log has none yet.
func (c *Client) FetchCheckpoint(ctx context.Context) (*mtc.SignedCheckpoint, error) {
	return fetchDocument(ctx, c, "/checkpoint", mtc.MaxNoteSize, mtc.ParseSignedCheckpoint)
}

// verifiedCheckpoint is a signed note that satisfies a policy.
type verifiedCheckpoint struct {
	mtc.Checkpoint
	logNumber uint16
	note      []byte
	policy    *verify.Policy
}

// fetchVerifiedCheckpoint returns the server's checkpoint if the CA and a quorum of mirrors have signed it.
func (c *Client) fetchVerifiedCheckpoint(ctx context.Context, policy *verify.Policy) (*verifiedCheckpoint, error) {
	return fetchDocument(ctx, c, "/checkpoint", mtc.MaxNoteSize, func(note []byte) (*verifiedCheckpoint, error) {
		if last := c.lastCheckpoint.Load(); last != nil && last.policy == policy && bytes.Equal(last.note, note) {
			return last, nil
		}
		signed, err := mtc.ParseSignedCheckpoint(note)
		if err != nil {
			return nil, err
		}
		logNumber, err := policy.VerifyCheckpoint(signed)
		if err != nil {
			return nil, err
		}
		verified := &verifiedCheckpoint{signed.Checkpoint, logNumber, note, policy}
		c.lastCheckpoint.Store(verified)
		return verified, nil
	})
}

// FetchLandmarks returns the landmarks that are active at the given time, as
// mtc.ParseLandmarks does. Only the CA serves them. They are not signed; FetchSignedLandmarks
// authenticates them.
func (c *Client) FetchLandmarks(ctx context.Context, now time.Time) ([]mtc.Landmark, error) {
	return fetchDocument(ctx, c, "/landmarks", maxDocumentSize, func(document []byte) ([]mtc.Landmark, error) {
		return mtc.ParseLandmarks(document, now)
	})
}

func fetchDocument[T any](ctx context.Context, c *Client, path string, sizeLimit int64, parse func([]byte) (T, error)) (value T, err error) {
	document, err := c.fetch(ctx, path, sizeLimit, nil)
	if err != nil {
		return value, err
	}
	if value, err = parse(document); err != nil {
		return value, fmt.Errorf("%s%s: %w", c.url, path, err)
	}
	return value, nil
}

// fetch returns a resource of at most sizeLimit bytes after decompression. It
// overwrites buffer, which may be nil, if the resource fits.
func (c *Client) fetch(ctx context.Context, path string, sizeLimit int64, buffer []byte) (body []byte, err error) {
	err = c.backoff.run(ctx, func() (err error) {
		body, err = c.fetchOnce(ctx, path, sizeLimit, buffer)
		return err
	})
	return body, err
}

// fetchOptional is fetch for a resource that tiles can replace. Status 429 counts as 503, so it is not
// repeated and delays them only briefly: the limit may be that of this path alone.
func (c *Client) fetchOptional(ctx context.Context, path string, sizeLimit int64) (body []byte, err error) {
	err = c.backoff.run(ctx, func() (err error) {
		body, err = c.fetchOnce(ctx, path, sizeLimit, nil)
		if retry, ok := errors.AsType[*retryError](err); ok {
			retry.status = http.StatusServiceUnavailable
		}
		return err
	})
	return body, err
}

func (c *Client) fetchOnce(ctx context.Context, path string, sizeLimit int64, buffer []byte) ([]byte, error) {
	ctx, timer := timeutil.StartTransfer(ctx, requestTimeout)
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", useragent.Get())
	request.Header.Set("Accept-Encoding", "gzip, identity") // tlog-tiles, "Log entries"
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusTooManyRequests {
		useragent.ReportRateLimit()
	}
	if response.StatusCode != http.StatusOK {
		return nil, wrapRetryError(readStatusError(response), response)
	}
	body, err := readBody(response, timer, sizeLimit, buffer)
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", request.URL, err)
	}
	return body, nil
}

// gzipReaders decompress entry bundles faster than net/http does (journal/monitor-audit.md).
var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

func readBody(response *http.Response, timer *timeutil.TransferTimer, sizeLimit int64, buffer []byte) ([]byte, error) {
	var source io.Reader = response.Body
	if strings.EqualFold(response.Header.Get("Content-Encoding"), "gzip") {
		decompressor := gzipReaders.Get().(*gzip.Reader)
		defer gzipReaders.Put(decompressor)
		if err := decompressor.Reset(source); err != nil {
			return nil, err
		}
		source = decompressor
	}
	body := bytes.NewBuffer(buffer[:0])
	body.Grow(int(min(max(response.ContentLength, 0), sizeLimit)) + bytes.MinRead)
	if _, err := body.ReadFrom(io.LimitReader(timer.Observe(source), sizeLimit+1)); err != nil {
		return nil, err
	}
	if int64(body.Len()) > sizeLimit {
		return nil, fmt.Errorf("the response exceeds %d bytes", sizeLimit)
	}
	return body.Bytes(), nil
}

func readStatusError(response *http.Response) error {
	// Reading a short body to its end also keeps the connection reusable.
	detail, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
	message := fmt.Sprintf("status %d %.200q", response.StatusCode, bytes.TrimSpace(detail))
	switch response.StatusCode {
	case http.StatusServiceUnavailable:
		return fmt.Errorf("GET %s: %w (%s)", response.Request.URL, ErrUnavailable, message)
	case http.StatusGone:
		return fmt.Errorf("GET %s: %w (%s)", response.Request.URL, ErrPruned, message)
	case http.StatusNotFound, http.StatusForbidden: // object stores return 403 for a missing key
		return fmt.Errorf("GET %s: %w (%s)", response.Request.URL, ErrNotFound, message)
	}
	return fmt.Errorf("GET %s: %s", response.Request.URL, message)
}
