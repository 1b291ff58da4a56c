package acmeclient

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/timeutil"
)

// Order is the last known state of an order.
type Order struct {
	acme.Order
	URL string
	// WasPolled means that Finalize had to read the order again.
	WasPolled bool

	requested []acme.Identifier
}

// CreateOrder sends newOrder (RFC 8555, Section 7.4).
func (c *Client) CreateOrder(ctx context.Context, account *Account, request acme.OrderRequest) (*Order, error) {
	order := &Order{requested: request.Identifiers}
	response, err := c.Post(ctx, account, c.Directory.NewOrder, &request, &order.Order)
	if err != nil {
		return nil, fmt.Errorf("create order: %w", err)
	}
	if order.URL = resolveReference(c.Directory.NewOrder, response.Location); order.URL == "" {
		return nil, errors.New("create order: response has no Location")
	}
	return order, nil
}

// FetchMatchingOrder returns the order at url, or nil unless it has the identifiers and the profile of request.
func (c *Client) FetchMatchingOrder(ctx context.Context, account *Account, url string, request acme.OrderRequest) (*Order, error) {
	order := &Order{URL: url, requested: request.Identifiers}
	if _, err := c.Post(ctx, account, url, nil, &order.Order); err != nil {
		return nil, fmt.Errorf("fetch order: %w", err)
	}
	isMissing := func(identifier acme.Identifier) bool { return !slices.Contains(order.Identifiers, identifier) }
	if len(order.Identifiers) != len(request.Identifiers) || slices.ContainsFunc(request.Identifiers, isMissing) ||
		request.Profile != "" && order.Profile != request.Profile {
		return nil, nil
	}
	return order, nil
}

// Authorization is the last known state of an authorization.
type Authorization struct {
	acme.Authorization
	URL string

	pollDelay time.Duration // from the Retry-After of the last response
}

// Authorize completes the pending authorizations of order, one after another.
func (c *Client) Authorize(ctx context.Context, account *Account, order *Order, solver Solver) error {
	if order.Status != acme.StatusPending {
		return nil
	}
	for _, url := range order.Authorizations {
		authorization, err := c.FetchAuthorization(ctx, account, order, url)
		if err != nil {
			return err
		}
		if err := c.CompleteAuthorization(ctx, account, authorization, solver); err != nil {
			return err
		}
	}
	return nil
}

// FetchAuthorization reads the authorization of order at url.
func (c *Client) FetchAuthorization(ctx context.Context, account *Account, order *Order, url string) (*Authorization, error) {
	authorization := &Authorization{URL: url}
	if err := c.ReadAuthorization(ctx, account, authorization); err != nil {
		return nil, err
	}
	// Solvers put the identifier into commands and DNS updates, so the server must not choose it.
	if !slices.ContainsFunc(order.requested, func(identifier acme.Identifier) bool {
		base, _ := identifier.SplitWildcard()
		return base == authorization.Identifier
	}) {
		return nil, fmt.Errorf("authorization %s is for %q, which the order does not name", url, authorization.Identifier.Value)
	}
	return authorization, nil
}

// ReadAuthorization updates authorization with one request.
func (c *Client) ReadAuthorization(ctx context.Context, account *Account, authorization *Authorization) error {
	response, err := c.Post(ctx, account, authorization.URL, nil, &authorization.Authorization)
	if err != nil {
		return fmt.Errorf("fetch authorization: %w", err)
	}
	authorization.pollDelay = response.ParseRetryAfter()
	return nil
}

// CompleteAuthorization responds to a challenge if authorization is pending, and waits for the result.
func (c *Client) CompleteAuthorization(ctx context.Context, account *Account, authorization *Authorization, solver Solver) error {
	name := authorization.Identifier.Value
	cleanUp, err := c.RespondToChallenge(ctx, account, authorization, solver)
	defer cleanUp()
	if err == nil {
		err = c.WaitForAuthorization(ctx, account, authorization)
	}
	if err != nil {
		return fmt.Errorf("validate %s: %w", name, err)
	}
	return nil
}

// RespondToChallenge provisions and submits solver's challenge if authorization is pending. The caller calls cleanUp
// when the validation has ended, and also after an error.
func (c *Client) RespondToChallenge(ctx context.Context, account *Account, authorization *Authorization, solver Solver) (cleanUp func(), err error) {
	if authorization.Status != acme.StatusPending {
		return func() {}, nil
	}
	index := slices.IndexFunc(authorization.Challenges, func(challenge acme.Challenge) bool {
		return challenge.Type == solver.ChallengeType()
	})
	if index < 0 {
		return func() {}, fmt.Errorf("server offers no %s challenge", solver.ChallengeType())
	}
	challenge := &authorization.Challenges[index]
	if challenge.Token == "" && challenge.Type != acme.ChallengeDNSPersist01 || strings.Trim(challenge.Token, acme.Base64URLAlphabet) != "" {
		return func() {}, fmt.Errorf("challenge token %q is not base64url", challenge.Token)
	}
	cleanUp, err = solver.Present(ctx, authorization.Identifier, challenge.Token, account.KeyAuthorization(challenge.Token))
	if cleanUp == nil { // Present may return one with an error, which can come after the record was added.
		cleanUp = func() {}
	}
	if err != nil {
		return cleanUp, err
	}
	response, err := c.Post(ctx, account, challenge.URL, struct{}{}, challenge)
	if err != nil {
		return cleanUp, err
	}
	authorization.pollDelay = response.ParseRetryAfter()
	if challenge.Status == acme.StatusValid || challenge.Status == acme.StatusInvalid {
		authorization.Status = challenge.Status
	}
	return cleanUp, nil
}

// WaitForAuthorization polls while authorization is pending, and returns nil if it is then valid.
func (c *Client) WaitForAuthorization(ctx context.Context, account *Account, authorization *Authorization) error {
	for authorization.Status == acme.StatusPending {
		if err := timeutil.Sleep(ctx, authorization.pollDelay); err != nil {
			return err
		}
		if err := c.ReadAuthorization(ctx, account, authorization); err != nil {
			return err
		}
	}
	return checkAuthorization(&authorization.Authorization)
}

// checkAuthorization returns nil for a valid authorization, and otherwise the cause.
func checkAuthorization(authorization *acme.Authorization) error {
	if authorization.Status == acme.StatusValid {
		return nil
	}
	for _, challenge := range authorization.Challenges {
		if challenge.Error != nil {
			return &InvalidError{Object: "authorization", Status: authorization.Status, Problem: challenge.Error}
		}
	}
	return &InvalidError{Object: "authorization", Status: authorization.Status}
}

// InvalidError reports that an authorization or order reached a final status other than valid.
type InvalidError struct {
	Object  string
	Status  acme.Status
	Problem *acme.Problem // nil if the server gave no cause
}

func (e *InvalidError) Error() string {
	if e.Problem == nil {
		return fmt.Sprintf("%s has status %q", e.Object, e.Status)
	}
	return fmt.Sprintf("%s has status %q: %v", e.Object, e.Status, e.Problem)
}

// NewFinalizeRequest returns the payload for a DER certificate request.
func NewFinalizeRequest(csr []byte) *acme.FinalizeRequest {
	return &acme.FinalizeRequest{CSR: base64.RawURLEncoding.EncodeToString(csr)}
}

// Finalize submits the DER certificate request and waits until order is valid.
func (c *Client) Finalize(ctx context.Context, account *Account, order *Order, csr []byte) error {
	request := NewFinalizeRequest(csr)
	response, err := c.Post(ctx, account, order.Finalize, request, &order.Order)
	if problem, ok := errors.AsType[*acme.Problem](err); ok && problem.Type == acme.OrderNotReady {
		// An earlier attempt whose response was lost may have finalized the order, or the order's
		// status may follow its authorizations' after a delay.
		response, err = c.Post(ctx, account, order.URL, nil, &order.Order)
		for err == nil && order.Status == acme.StatusPending {
			response, err = c.pollAgain(ctx, account, order.URL, response, &order.Order)
		}
		if err == nil && order.Status == acme.StatusReady {
			response, err = c.Post(ctx, account, order.Finalize, request, &order.Order)
		}
	}
	return c.waitForOrder(ctx, account, order, response, err)
}

// ResumeFinalization reads an order that was finalized earlier, and waits until it is valid.
func (c *Client) ResumeFinalization(ctx context.Context, account *Account, order *Order) error {
	response, err := c.Post(ctx, account, order.URL, nil, &order.Order)
	return c.waitForOrder(ctx, account, order, response, err)
}

// waitForOrder polls while order is processing. response and err are the results of the last request for it.
func (c *Client) waitForOrder(ctx context.Context, account *Account, order *Order, response *Response, err error) error {
	for err == nil && order.Status == acme.StatusProcessing {
		order.WasPolled = true
		response, err = c.pollAgain(ctx, account, order.URL, response, &order.Order)
	}
	if err == nil && order.Status != acme.StatusValid {
		err = &InvalidError{Object: "order", Status: order.Status, Problem: order.Error}
	}
	if err != nil {
		return fmt.Errorf("finalize order: %w", err)
	}
	return nil
}

// pollAgain waits as long as the previous response asks, and then reads url into result.
func (c *Client) pollAgain(ctx context.Context, account *Account, url string, previous *Response, result any) (*Response, error) {
	if err := timeutil.Sleep(ctx, previous.ParseRetryAfter()); err != nil {
		return nil, err
	}
	return c.Post(ctx, account, url, nil, result)
}

// Download is the response of a certificate URL.
type Download struct {
	// PEM is valid until the client's next request. It is nil if the certificate is not ready.
	PEM []byte
	// RetryAfter is the server's estimate of when the certificate will be ready.
	RetryAfter time.Duration
	// OptionalAlternateURL, if not empty, will serve the landmark-relative certificate.
	OptionalAlternateURL string
}

// DownloadCertificate fetches an order's certificate URL or an optional alternate in mediaType.
func (c *Client) DownloadCertificate(ctx context.Context, account *Account, url, mediaType string) (Download, error) {
	response, err := c.postSigned(ctx, account, url, mediaType, nil)
	if err != nil {
		return Download{}, fmt.Errorf("download certificate: %w", err)
	}
	if response.StatusCode == http.StatusAccepted {
		return Download{RetryAfter: response.ParseRetryAfter()}, nil
	}
	if len(response.Body) == 0 {
		return Download{}, fmt.Errorf("download certificate: %s returned status %d without a body", url, response.StatusCode)
	}
	return Download{PEM: response.Body, OptionalAlternateURL: response.findLink(url, "acme-optional-alternate")}, nil
}
