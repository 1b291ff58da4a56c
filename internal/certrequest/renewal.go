package certrequest

import (
	"bytes"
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
	"heliotrope.example/mtca/internal/durablefile"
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
	// current is nil if a new certificate is needed.
	current *orderState
	// isUsable means that a TLS server may keep serving the certificate beside its successor.
	isUsable bool
	// replaces is the RFC 9773 identifier that the new order names, or empty.
	replaces string
	// isChanged means that the new order is no plain renewal, and so names replaces only after a rate limit.
	isChanged bool
	// windowStart is the start of the suggested renewal window in Unix seconds, or 0.
	windowStart int64
	// landmarkChecksum is that of LandmarkFile, or empty.
	landmarkChecksum string
	renewalTime      time.Time
	// pollInterval is the time until the renewal information should be read again.
	pollInterval time.Duration
}

// knownWindow is what the last renewal information said about the certificate with id.
type knownWindow struct {
	id          string
	renewalTime time.Time
	isUsable    bool
}

// assessCertificate decides on the saved certificate leaf, which may be nil, and whose order is state.
func (r *requester) assessCertificate(ctx context.Context, leaf *x509.Certificate, state orderState) (result assessment) {
	if leaf == nil {
		return result
	}
	lifetime, now := leaf.NotAfter.Sub(leaf.NotBefore), time.Now()
	result.renewalTime, result.pollInterval = leaf.NotBefore.Add(lifetime/2), failedPollInterval
	result.isUsable = acmeclient.CheckCertificate(leaf, r.Names, r.key.publicKeyInfo) == nil
	result.landmarkChecksum = state.Checksums[LandmarkFile]
	isOwned := state.AccountURL == r.account.URL
	isUnchanged := isOwned && result.isUsable && state.Profile == r.Profile &&
		state.Serial == leaf.SerialNumber.Text(16) && state.matchesChecksum(r.OutputDirectory, StandaloneFile)

	id := formatCertificateID(leaf)
	if info, retryAfter, err := r.fetchRenewalInfo(ctx, id); err != nil {
		fmt.Fprintf(r.Output, "Renewal information is unavailable, so a revocation would go unnoticed: %v\n", err)
		if known := r.lastWindow; known.id == id { // A certificate that was due stays due.
			result.renewalTime = slices.MinFunc([]time.Time{result.renewalTime, known.renewalTime}, time.Time.Compare)
			result.isUsable = result.isUsable && known.isUsable
		}
	} else {
		// The last sixth of the lifetime is left for retries, whatever the server suggests.
		result.pollInterval = max(retryAfter, minPollInterval)
		result.renewalTime = slices.MinFunc([]time.Time{info.SuggestedWindow.Start, leaf.NotAfter.Add(-lifetime / 6)}, time.Time.Compare)
		// A window in the past is how a server reports a revocation. A changed, early or explained one announces it.
		isMoved := info.SuggestedWindow.Start.Unix() != state.WindowStart || info.ExplanationURL != "" ||
			info.SuggestedWindow.Start.Before(leaf.NotBefore.Add(lifetime/3-time.Second))
		result.isUsable = result.isUsable && now.Before(info.SuggestedWindow.End) && !isMoved
		r.lastWindow = knownWindow{id, result.renewalTime, result.isUsable}
		result.windowStart = info.SuggestedWindow.Start.Unix()
		if isOwned { // Also after a change or an interrupted run, because only a replacement is exempt from the name set limit.
			result.replaces, result.isChanged = id, !isUnchanged
		}
	}
	if r.unsaved == nil && computeRemainingTime(r.earliestRenewal) > 0 && result.renewalTime.Before(r.earliestRenewal) {
		result.renewalTime = r.earliestRenewal
	}
	if isUnchanged && !r.Force && now.Before(result.renewalTime) {
		result.current = &state
	}
	return result
}

func formatCertificateID(leaf *x509.Certificate) string {
	return acmeclient.FormatCertificateID(leaf.AuthorityKeyId, leaf.SerialNumber)
}

// recordWindow stores the first renewal window that the server suggests, so that later runs notice a change.
func (r *requester) recordWindow(ctx context.Context, state *orderState) error {
	if state.WindowStart != 0 {
		return nil
	}
	leaf, err := r.loadLeaf(StandaloneFile)
	if err != nil {
		return err
	}
	info, _, err := r.fetchRenewalInfo(ctx, formatCertificateID(leaf))
	if err != nil {
		return nil //nolint:nilerr // The next run asks again.
	}
	state.WindowStart = info.SuggestedWindow.Start.Unix()
	file, err := state.encodeFile()
	if err != nil {
		return err
	}
	return durablefile.Write(r.findPath(orderFile), file.Content, file.Mode) // No server needs to be told.
}

// readReplaceableCertificate returns nil if the certificate is missing or corrupt. Without Force, an unreadable
// file, or a certificate for other names, is an error.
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
	contents, err := inputfile.Read(path)
	if err != nil {
		return nil, orderState{}, err
	}
	certificates, err := acmeclient.ParseCertificates(contents)
	if err != nil && bytes.Contains(contents, []byte("PRIVATE KEY")) { // It may be the only copy.
		return nil, orderState{}, fmt.Errorf("%s has a private key and no usable certificate: %w", path, err)
	} else if err != nil {
		fmt.Fprintf(r.Output, "%s is corrupt, and will be replaced: %v\n", path, err)
		return nil, orderState{}, nil
	}
	leaf := certificates[0]
	if err := acmeclient.CheckCertificate(leaf, r.Names, leaf.RawSubjectPublicKeyInfo); err != nil {
		return nil, orderState{}, fmt.Errorf("%s: %w", path, err)
	}
	state, err := readOrderState(r.findPath(orderFile))
	return leaf, state, err
}

// fetchRenewalInfo implements RFC 9773, Section 4. It makes one attempt, because the next run asks again.
func (r *requester) fetchRenewalInfo(ctx context.Context, id string) (_ *acme.RenewalInfo, retryAfter time.Duration, _ error) {
	return r.fetchRenewalInfoWith(ctx, id, r.client.SendRequest)
}

func (r *requester) fetchRenewalInfoWith(
	ctx context.Context, id string, sendRequest func(context.Context, acmeclient.Request) (*acmeclient.Response, error),
) (_ *acme.RenewalInfo, retryAfter time.Duration, _ error) {
	if r.client.Directory.RenewalInfo == "" {
		return nil, 0, errors.New("the server does not offer it")
	}
	response, err := sendRequest(ctx, acmeclient.Request{Method: http.MethodGet, URL: r.client.Directory.RenewalInfo + "/" + id})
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
