package certrequest

import (
	"context"
	"crypto/x509"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/inputfile"
)

const (
	// minPollInterval bounds the server's Retry-After from below (RFC 9773, Section 4.3.2).
	minPollInterval = time.Minute
	// failedPollInterval follows a request for renewal information that failed.
	failedPollInterval = 15 * time.Minute
)

// assessment says what becomes of the saved certificate. The zero value means that there is none.
type assessment struct {
	// isCurrent is false if a new certificate is needed.
	isCurrent bool
	// isUsable means that a TLS server may keep serving the certificate beside its successor.
	isUsable bool
	// replaces is the RFC 9773 identifier that the new order names, or empty.
	replaces    string
	renewalTime time.Time
	// pollInterval is the time until the renewal information should be read again.
	pollInterval time.Duration
}

// assessCertificate decides on the saved certificate leaf, which may be nil.
func (r *requester) assessCertificate(ctx context.Context, leaf *x509.Certificate, state orderState) (result assessment) {
	if leaf == nil {
		return result
	}
	lifetime := leaf.NotAfter.Sub(leaf.NotBefore)
	result.renewalTime, result.pollInterval = leaf.NotBefore.Add(lifetime/2), failedPollInterval
	result.isUsable = acmeclient.CheckCertificate(leaf, r.Names, r.key.publicKeyInfo) == nil
	isUnchanged := result.isUsable && state == r.describeOrder(leaf, state.LandmarkURL)

	if info, retryAfter, err := r.fetchRenewalInfo(ctx, leaf); err != nil {
		fmt.Fprintf(r.Output, "Renewal information is unavailable, so a revocation would go unnoticed: %v\n", err)
	} else {
		// The last sixth of the lifetime is left for retries, whatever the server suggests.
		result.renewalTime = slices.MinFunc([]time.Time{info.SuggestedWindow.Start, leaf.NotAfter.Add(-lifetime / 6)}, time.Time.Compare)
		result.pollInterval = max(retryAfter, minPollInterval)
		result.isUsable = result.isUsable && !hasEnded(info)
		if state.AccountURL == r.account.URL {
			result.replaces = formatCertificateID(leaf)
		}
	}
	if result.renewalTime.Before(r.earliestRenewal) {
		result.renewalTime = r.earliestRenewal
	}
	result.isCurrent = isUnchanged && !r.Force && time.Now().Before(result.renewalTime)
	return result
}

// hasEnded reports a window in the past, which is how a server reports a revocation.
func hasEnded(info *acme.RenewalInfo) bool { return !time.Now().Before(info.SuggestedWindow.End) }

func formatCertificateID(leaf *x509.Certificate) string {
	return acmeclient.FormatCertificateID(leaf.AuthorityKeyId, leaf.SerialNumber)
}

// readReplaceableCertificate returns nil if there is no certificate. Without Force, an unreadable one, or one for other
// names, is an error.
func (r *requester) readReplaceableCertificate() (*x509.Certificate, orderState, error) {
	leaf, state, err := r.readSavedCertificate()
	switch {
	case err == nil:
		return leaf, state, nil
	case r.Force || errors.Is(err, fs.ErrNotExist):
		return nil, orderState{}, nil
	}
	return nil, orderState{}, fmt.Errorf("%w; pass --force to replace it, or another --out", err)
}

func (r *requester) readSavedCertificate() (*x509.Certificate, orderState, error) {
	path := r.findPath(StandaloneFile)
	certificates, err := inputfile.Load(path, acmeclient.ParseCertificates)
	if err != nil {
		return nil, orderState{}, err
	}
	leaf := certificates[0]
	if err := acmeclient.CheckCertificate(leaf, r.Names, leaf.RawSubjectPublicKeyInfo); err != nil {
		return nil, orderState{}, fmt.Errorf("%s: %w", path, err)
	}
	state, err := readOrderState(r.findPath(orderFile))
	return leaf, state, err
}

// fetchRenewalInfo implements RFC 9773, Section 4. It makes one attempt, because the next check asks again.
func (r *requester) fetchRenewalInfo(ctx context.Context, leaf *x509.Certificate) (_ *acme.RenewalInfo, retryAfter time.Duration, _ error) {
	if r.client.Directory.RenewalInfo == "" {
		return nil, 0, errors.New("the server does not offer it")
	}
	response, err := r.client.SendRequest(ctx, acmeclient.Request{Method: http.MethodGet, URL: r.client.Directory.RenewalInfo + "/" + formatCertificateID(leaf)})
	if err != nil {
		return nil, 0, err
	}
	var info acme.RenewalInfo
	if err := json.Unmarshal(response.Body, &info); err != nil {
		return nil, 0, err
	}
	if window := info.SuggestedWindow; !window.End.After(window.Start) {
		return nil, 0, fmt.Errorf("the suggested window from %v to %v is empty", window.Start, window.End)
	}
	if response.RetryAfter == "" {
		return &info, r.CheckInterval, nil
	}
	return &info, response.ParseRetryAfter(), nil
}
