// Package acmeclient is an RFC 8555 client with the extensions for Merkle Tree Certificates
// (draft-ietf-plants-merkle-tree-certs-09, Section 9). "mtca request" and the load generator share it.
package acmeclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// minRetryDelay separates two polls or retries when Retry-After is absent or shorter.
	minRetryDelay = 250 * time.Millisecond
	// A request is repeated at once up to this often, after badNonce and after a lost connection.
	maxNonceRetries      = 10
	maxConnectionRetries = 3
)

// Client sends requests, one at a time, for any number of accounts. It is not safe for concurrent
// use. An error that the server reported wraps an *acme.Problem.
type Client struct {
	Transport Transport
	Directory *acme.Directory
	// Retry makes a request continue, until its context ends, after status 429, a 5xx status or
	// repeated connection failures. It observes Retry-After.
	Retry bool
	// OnRetry, if set, is told about each failure that Retry does not return.
	OnRetry func(err error, delay time.Duration)

	nonce   string // unused, or empty
	encoder jwsEncoder
}

// ConnectionError reports that a request got no response, or status 408. The server may have processed it.
type ConnectionError struct {
	URL string
	Err error
}

func (e *ConnectionError) Error() string { return fmt.Sprintf("request to %s: %v", e.URL, e.Err) }
func (e *ConnectionError) Unwrap() error { return e.Err }

// FetchDirectory sets c.Directory from directoryURL.
func (c *Client) FetchDirectory(ctx context.Context, directoryURL string) error {
	response, err := c.SendWithRetries(ctx, Request{Method: http.MethodGet, URL: directoryURL})
	if err != nil {
		return fmt.Errorf("fetch directory: %w", err)
	}
	var directory acme.Directory
	if err := json.Unmarshal(response.Body, &directory); err != nil || directory.NewOrder == "" {
		return fmt.Errorf("%s is not an ACME directory: its content starts with %.80q", directoryURL, response.Body)
	}
	c.Directory = &directory
	return nil
}

// FetchRenewalInfo returns the renewal information of a certificate (RFC 9773, Section 4).
func (c *Client) FetchRenewalInfo(ctx context.Context, certificateID string) (*acme.RenewalInfo, error) {
	response, err := c.SendWithRetries(ctx, Request{Method: http.MethodGet, URL: c.Directory.RenewalInfo + "/" + certificateID})
	var info acme.RenewalInfo
	if err == nil {
		err = json.Unmarshal(response.Body, &info)
	}
	if err != nil {
		return nil, fmt.Errorf("fetch renewal information of %s: %w", certificateID, err)
	}
	return &info, nil
}

// Register creates the account, or finds the existing one with the same key, and sets account.URL.
// It reports whether the account is new.
func (c *Client) Register(ctx context.Context, account *Account, request acme.AccountRequest) (created bool, err error) {
	response, err := c.Post(ctx, account, c.Directory.NewAccount, request, nil)
	if err != nil {
		return false, fmt.Errorf("register account: %w", err)
	}
	if account.URL = resolveReference(c.Directory.NewAccount, response.Location); account.URL == "" {
		return false, errors.New("register account: response has no Location")
	}
	return response.StatusCode == http.StatusCreated, nil
}

// ChangeKey gives account the key of next, which is unregistered, and sets next.URL (RFC 8555, Section 7.3.5).
func (c *Client) ChangeKey(ctx context.Context, account, next *Account) error {
	payload, err := json.Marshal(map[string]any{"account": account.URL, "oldKey": jsontext.Value(account.jwk)})
	if err != nil {
		return err
	}
	inner, err := new(jwsEncoder).encodeJWS(next, c.Directory.KeyChange, "", payload)
	if err != nil {
		return err
	}
	if _, err := c.postSigned(ctx, account, c.Directory.KeyChange, "", inner); err != nil {
		return fmt.Errorf("change key: %w", err)
	}
	next.URL = account.URL
	return nil
}

// Post sends payload as JSON, or a POST-as-GET request if it is nil, and decodes the response into
// result unless that is nil. The response is valid until the next request.
func (c *Client) Post(ctx context.Context, account *Account, url string, payload, result any) (*Response, error) {
	var encoded []byte
	if payload != nil {
		var err error
		if encoded, err = json.Marshal(payload); err != nil {
			return nil, err
		}
	}
	response, err := c.postSigned(ctx, account, url, "", encoded)
	if err == nil && result != nil {
		if err := json.Unmarshal(response.Body, result); err != nil {
			return nil, fmt.Errorf("decode response of %s: %w", url, err)
		}
	}
	return response, err
}

func (c *Client) postSigned(ctx context.Context, account *Account, url, accept string, payload []byte) (*Response, error) {
	return c.repeatRequest(ctx, func() (*Response, error) {
		request, _, err := c.SignRequest(ctx, account, url, payload)
		if err != nil {
			return nil, err
		}
		request.Accept = accept
		return c.SendRequest(ctx, request)
	})
}

// SignRequest returns a POST request, valid until the next call, and the nonce that it uses.
func (c *Client) SignRequest(ctx context.Context, account *Account, url string, payload []byte) (request Request, nonce string, err error) {
	if c.nonce == "" {
		if _, err := c.SendRequest(ctx, Request{Method: http.MethodHead, URL: c.Directory.NewNonce}); err != nil {
			return Request{}, "", err
		}
		if c.nonce == "" {
			return Request{}, "", fmt.Errorf("response of %s has no Replay-Nonce", c.Directory.NewNonce)
		}
	}
	nonce, c.nonce = c.nonce, ""
	body, err := c.encoder.encodeJWS(account, url, nonce, payload)
	return Request{Method: http.MethodPost, URL: url, Body: body}, nonce, err
}

// SendRequest sends request once and keeps the response's nonce. An error status is an *acme.Problem.
func (c *Client) SendRequest(ctx context.Context, request Request) (*Response, error) {
	response, err := c.Transport.RoundTrip(ctx, request)
	if err != nil {
		return nil, &ConnectionError{URL: request.URL, Err: err}
	}
	c.nonce = cmp.Or(response.Nonce, c.nonce)
	if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	if response.StatusCode == http.StatusRequestTimeout { // RFC 9110, Section 15.5.9 allows a repetition.
		return nil, &ConnectionError{URL: request.URL, Err: errors.New("the server did not receive the complete request in time (HTTP 408)")}
	}
	var problem acme.Problem
	if json.Unmarshal(response.Body, &problem) != nil || problem.Type == "" {
		problem = acme.Problem{
			Type:   acme.ProblemType(fmt.Sprintf("HTTP %d", response.StatusCode)),
			Detail: fmt.Sprintf("%s returned %.200q", request.URL, response.Body),
		}
	}
	problem.RetryAfterSeconds = int(response.ParseRetryAfter() / time.Second)
	return nil, problem.WithStatus(response.StatusCode)
}

// SendWithRetries is SendRequest with the retries of Post, for a request without a nonce.
func (c *Client) SendWithRetries(ctx context.Context, request Request) (*Response, error) {
	return c.repeatRequest(ctx, func() (*Response, error) { return c.SendRequest(ctx, request) })
}

// repeatRequest calls attempt until it succeeds or fails in a way that a repetition cannot change.
func (c *Client) repeatRequest(ctx context.Context, attempt func() (*Response, error)) (*Response, error) {
	var nonceRetries, connectionRetries int
	for {
		response, err := attempt()
		if err == nil {
			return response, nil
		}
		_, connectionFailed := errors.AsType[*ConnectionError](err)
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		problem, isProblem := errors.AsType[*acme.Problem](err)
		delay := minRetryDelay
		switch {
		case ctx.Err() != nil || untrusted:
			return nil, err
		case isProblem && problem.Type == acme.BadNonce && nonceRetries < maxNonceRetries:
			nonceRetries++
			continue
		case connectionFailed && connectionRetries < maxConnectionRetries:
			connectionRetries++
			continue
		case c.Retry && isProblem && (problem.Status == http.StatusTooManyRequests || problem.Status >= http.StatusInternalServerError):
			nonceRetries, delay = 0, max(time.Duration(problem.RetryAfterSeconds)*time.Second, delay)
		case !c.Retry || !connectionFailed:
			return nil, err
		}
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < delay {
			return nil, err
		}
		if c.OnRetry != nil {
			c.OnRetry(err, delay)
		}
		if timeutil.Sleep(ctx, delay) != nil {
			return nil, err
		}
	}
}
