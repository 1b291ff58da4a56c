// Package certrequest implements "mtca request": it obtains a certificate and keeps both of its
// forms up to date in a directory.
package certrequest

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/verify"
)

// acceptedMediaTypes prefers the form with trust anchor IDs, by which a TLS server selects a certificate.
const acceptedMediaTypes = acme.MediaTypeChainWithProperties + ", " + acme.MediaTypeChain + ";q=0.5"

// Config is the input of Run.
type Config struct {
	DirectoryURL string
	Transport    acmeclient.Transport
	Solver       acmeclient.Solver
	// Names is a result of NormalizeNames.
	Names   []string
	Profile string
	Contact []string
	// AgreeToTerms is required by a server that has terms of service.
	AgreeToTerms bool

	AccountKeyPath  string
	OutputDirectory string
	// KeyType applies to a new certificate key. Empty means p256, or any type for an existing key.
	KeyType string
	// Verifier, if not nil, must accept the standalone certificate before it is saved.
	Verifier *verify.Verifier
	// Force replaces a certificate that is not due for renewal.
	Force bool
	// Wait makes Run return only when it has the landmark-relative certificate.
	Wait bool
	// Timeout bounds the work, not counting waits for a landmark.
	Timeout time.Duration
	// Output receives progress messages.
	Output io.Writer
}

type requester struct {
	Config
	client        acmeclient.Client
	account       *acmeclient.Account
	key           crypto.Signer
	publicKeyInfo []byte
}

// Run obtains a certificate unless the saved one is current, and then its landmark-relative form if
// that is available.
func Run(ctx context.Context, config Config) error {
	r := &requester{Config: config}
	r.Names = slices.Compact(slices.Sorted(slices.Values(config.Names)))
	r.client = acmeclient.Client{Transport: config.Transport, OnRetry: func(err error, delay time.Duration) {
		fmt.Fprintf(config.Output, "Retrying in %v: %v\n", delay, err)
	}}
	orderCtx, cancel := context.WithTimeout(ctx, config.Timeout)
	defer cancel()
	state, err := r.updateCertificate(orderCtx)
	if err != nil {
		return err
	}
	return r.obtainLandmarkCertificate(ctx, state)
}

// updateCertificate returns the order of a current StandaloneFile.
func (r *requester) updateCertificate(ctx context.Context) (*orderState, error) {
	lock, err := r.lockOutputDirectory(ctx)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := r.connect(ctx); err != nil {
		return nil, err
	}
	saved, err := r.assessSavedCertificate(ctx)
	if err != nil {
		return nil, err
	}
	state := saved.current
	if state == nil {
		if state, err = r.obtainCertificate(ctx, saved); err != nil {
			return nil, err
		}
	}
	return state, errors.Join(r.repairDerivedFiles(ctx, state), r.recordWindow(ctx, state))
}

// lockOutputDirectory waits until no other run changes the directory, or until ctx ends.
func (r *requester) lockOutputDirectory(ctx context.Context) (io.Closer, error) {
	if err := os.MkdirAll(r.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	for {
		if lock, err := exclusive.LockDirectory(r.OutputDirectory); !errors.Is(err, exclusive.ErrLocked) || ctx.Err() != nil {
			return lock, err
		}
	}
}

// connect loads or creates both keys and registers the account.
func (r *requester) connect(ctx context.Context) error {
	// An unreachable directory is more often a wrong URL than an outage, so retries start after it.
	if err := r.client.FetchDirectory(ctx, r.DirectoryURL); err != nil {
		return err
	}
	r.client.Retry = true
	terms := r.client.Directory.Meta.TermsOfService
	needsAccount := terms != "" && !r.AgreeToTerms // Changed terms block no existing account.
	termsErr := fmt.Errorf("the server has terms of service at %q; pass --agree-to-terms to accept them", terms)
	if _, err := os.Stat(r.AccountKeyPath); needsAccount && errors.Is(err, fs.ErrNotExist) {
		return termsErr
	}
	accountKey, err := loadOrCreateKey(r.AccountKeyPath, "")
	if err != nil {
		return fmt.Errorf("account key: %w", err)
	}
	if r.account, err = acmeclient.NewAccount(accountKey); err != nil {
		return fmt.Errorf("%s: %w", r.AccountKeyPath, err)
	}
	if r.key, err = loadOrCreateKey(r.findPath(KeyFile), r.KeyType); err != nil {
		return fmt.Errorf("certificate key: %w", err)
	}
	if r.publicKeyInfo, err = x509.MarshalPKIXPublicKey(r.key.Public()); err != nil {
		return err
	}
	_, err = r.client.Register(ctx, r.account, acme.AccountRequest{Contact: r.Contact, TermsOfServiceAgreed: r.AgreeToTerms, OnlyReturnExisting: needsAccount})
	if problem, isProblem := errors.AsType[*acme.Problem](err); isProblem && problem.Type == acme.AccountDoesNotExist {
		return termsErr
	}
	return err
}

func (r *requester) findPath(file string) string { return filepath.Join(r.OutputDirectory, file) }

func (r *requester) obtainCertificate(ctx context.Context, saved assessment) (*orderState, error) {
	request := acme.OrderRequest{Profile: r.Profile}
	if !saved.isChanged { // A replacement waits while the shard of the old certificate is down.
		request.Replaces = saved.replaces
	}
	var template x509.CertificateRequest
	for _, name := range r.Names {
		identifier := acme.Identifier{Type: acme.IdentifierDNS, Value: name}
		if address := net.ParseIP(name); address != nil {
			identifier.Type, template.IPAddresses = acme.IdentifierIP, append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
		request.Identifiers = append(request.Identifiers, identifier)
	}
	csr, err := x509.CreateCertificateRequest(rand.Reader, &template, r.key)
	if err != nil {
		return nil, fmt.Errorf("create certificate request: %w", err)
	}
	order, err := r.createOrder(ctx, request)
	if isRateLimited(err) && request.Replaces != saved.replaces {
		request.Replaces = saved.replaces
		order, err = r.createOrder(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	wasFinalized := order.Status == acme.StatusProcessing || order.Status == acme.StatusValid
	if err := r.client.Authorize(ctx, r.account, order, r.Solver); err != nil {
		return nil, err
	}
	if err := r.client.Finalize(ctx, r.account, order, csr); err != nil {
		return nil, err
	}
	download, err := r.client.DownloadCertificate(ctx, r.account, order.Certificate, acceptedMediaTypes)
	if err != nil {
		return nil, err
	}
	leaf, err := r.checkDownload(download.PEM)
	if wasFinalized && leaf != nil {
		saved.replaces = acmeclient.FormatCertificateID(leaf.AuthorityKeyId, leaf.SerialNumber)
		if isOutdated, err := r.isResumedCertificateOutdated(ctx, leaf, saved.replaces); err != nil {
			return nil, err
		} else if isOutdated {
			return r.obtainCertificate(ctx, saved)
		}
	}
	if err == nil && r.Verifier != nil {
		_, err = r.Verifier.Verify(leaf.Raw, verify.Options{})
	}
	if err != nil {
		return nil, fmt.Errorf("%s returned a bad certificate: %w", order.Certificate, err)
	}
	state := orderState{
		Version: orderVersion, AccountURL: r.account.URL, Profile: r.Profile, Serial: leaf.SerialNumber.Text(16),
		LandmarkURL: download.OptionalAlternateURL, PreviousWindowStart: saved.windowStart,
		Checksums: map[string]string{StandaloneFile: computeChecksum(download.PEM), PreviousLandmarkFile: saved.landmarkChecksum},
	}
	if err := saveStandaloneCertificate(r.OutputDirectory, download.PEM, state, saved.isUsable); err != nil {
		return nil, err
	}
	fmt.Fprintf(r.Output, "Saved the standalone certificate (%d bytes, valid until %s) in %s; its key is in %s.\n",
		len(leaf.Raw), leaf.NotAfter.Format(time.RFC3339), r.findPath(StandaloneFile), r.findPath(KeyFile))
	return &state, nil
}

// isResumedCertificateOutdated reports whether leaf, which an earlier run ordered, is for a replaced KeyFile,
// or its renewal window has ended, as after a revocation or its expiry. id is its RFC 9773 identifier.
func (r *requester) isResumedCertificateOutdated(ctx context.Context, leaf *x509.Certificate, id string) (bool, error) {
	if !bytes.Equal(leaf.RawSubjectPublicKeyInfo, r.publicKeyInfo) {
		return true, nil
	}
	info, err := r.fetchRenewalInfoWith(ctx, id, r.client.SendWithRetries)
	return err == nil && info.SuggestedWindow.End.Before(time.Now()), err
}

// createOrder omits "replaces" if the order of a failed run holds it, or the certificate is another account's.
// If the new order then exceeds a rate limit, the result is that earlier order, which may be exempt.
func (r *requester) createOrder(ctx context.Context, request acme.OrderRequest) (*acmeclient.Order, error) {
	order, err := r.client.CreateOrder(ctx, r.account, request)
	conflict, isProblem := errors.AsType[*acme.Problem](err)
	if !isProblem || request.Replaces == "" || conflict.Type != acme.AlreadyReplaced && conflict.Type != acme.Unauthorized {
		return order, err
	}
	request.Replaces = ""
	order, err = r.client.CreateOrder(ctx, r.account, request)
	if !isRateLimited(err) || conflict.Instance == "" {
		return order, err
	}
	order, fetchErr := r.client.FetchMatchingOrder(ctx, r.account, conflict.Instance, request)
	if order == nil {
		return nil, errors.Join(err, fetchErr)
	}
	return order, nil
}

func isRateLimited(err error) bool {
	problem, isProblem := errors.AsType[*acme.Problem](err)
	return isProblem && problem.Status == http.StatusTooManyRequests
}

func (r *requester) checkDownload(body []byte) (*x509.Certificate, error) {
	certificates, err := acmeclient.ParseCertificates(body)
	if err != nil {
		return nil, err
	}
	return certificates[0], acmeclient.CheckCertificate(certificates[0], r.Names, r.publicKeyInfo)
}

// obtainLandmarkCertificate fails only with Wait, because the landmark-relative form is optional
// (draft-ietf-plants-merkle-tree-certs-09, Section 9.1).
func (r *requester) obtainLandmarkCertificate(ctx context.Context, state *orderState) error {
	if _, err := os.Stat(r.findPath(LandmarkFile)); err == nil {
		return nil
	}
	if state.LandmarkURL == "" {
		if r.Wait {
			return errors.New("the server offers no landmark-relative certificate")
		}
		return nil
	}
	for {
		delay, err := r.fetchLandmarkCertificate(ctx, state)
		switch {
		case err != nil && !r.Wait:
			fmt.Fprintf(r.Output, "The landmark-relative certificate is unavailable; run this command again later: %v\n", err)
			return nil
		case err != nil || delay == 0:
			return err
		case !r.Wait:
			fmt.Fprintf(r.Output, "The landmark-relative certificate will be ready in about %v; run this command again then, or add --wait.\n", delay)
			return nil
		}
		fmt.Fprintf(r.Output, "Waiting %v for the next landmark.\n", delay)
		if err := timeutil.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// fetchLandmarkCertificate saves the certificate, or returns a positive delay if it is not ready.
func (r *requester) fetchLandmarkCertificate(ctx context.Context, state *orderState) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	r.client.Retry = r.Wait
	download, err := r.client.DownloadCertificate(ctx, r.account, state.LandmarkURL, acceptedMediaTypes)
	if err != nil || download.PEM == nil {
		return download.RetryAfter, err
	}
	leaf, err := r.checkDownload(download.PEM)
	if err == nil && leaf.SerialNumber.Text(16) != state.Serial {
		err = fmt.Errorf("serial number is %x, expected %s", leaf.SerialNumber, state.Serial)
	}
	if err != nil {
		return 0, fmt.Errorf("%s returned a bad certificate: %w", state.LandmarkURL, err)
	}
	lock, err := r.lockOutputDirectory(ctx)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	if current, err := r.loadLeaf(StandaloneFile); err != nil || current.SerialNumber.Cmp(leaf.SerialNumber) != 0 {
		return 0, cmp.Or(err, fmt.Errorf("another run has replaced the certificate with serial number %s", state.Serial))
	}
	saved, err := readOrderState(r.findPath(orderFile)) // Another run may have changed it.
	if err == nil && saved.Checksums != nil {
		saved.Checksums[LandmarkFile] = computeChecksum(download.PEM)
		err = saved.save(r.OutputDirectory)
	}
	if err != nil {
		return 0, err
	}
	if err := durablefile.Write(r.findPath(LandmarkFile), download.PEM, publicMode); err != nil {
		return 0, err
	}
	fmt.Fprintf(r.Output, "Saved the landmark-relative certificate (%d bytes) in %s.\n", len(leaf.Raw), r.findPath(LandmarkFile))
	return 0, nil
}
