// Package certrequest implements "mtca request": it obtains a certificate and keeps both of its
// forms up to date in a directory.
package certrequest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/verify"
)

// Config is the input of Run and RunDaemon.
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
	// ExternalAccount, if not nil, is bound to a new account.
	ExternalAccount *acmeclient.ExternalAccount

	AccountKeyPath  string
	OutputDirectory string
	// KeyType applies to a new certificate key. Empty means p256, or any type for an existing key.
	KeyType string
	// Verifier, if not nil, must accept the standalone certificate before it is saved.
	Verifier *verify.Verifier
	// LoadInputs, if not nil, precedes each check of the certificate, and updates Transport, ExternalAccount and Verifier from their files.
	LoadInputs func(*Config) error
	// Force replaces, once, a certificate that is not due for renewal.
	Force bool
	// Wait makes Run return only when it has the landmark-relative certificate.
	Wait bool
	// Timeout bounds each order, download and run of DeployHook.
	Timeout time.Duration
	// CheckInterval is the longest time for which RunDaemon sleeps.
	CheckInterval time.Duration

	// DeployHook, if not empty, is a shell command that must succeed once after each change of the files.
	DeployHook string
	// OnChange, if not nil, is called at once after each change of the files.
	OnChange func()
	// Output receives progress messages.
	Output io.Writer
}

type requester struct {
	Config
	// isDaemon leaves the retries before an order exists to RunDaemon's backoff.
	isDaemon bool
	client   acmeclient.Client
	// account is registered, or nil.
	account *acmeclient.Account
	key     certificateKey
	// hasCertificate means that the directory had a certificate for Names at some time.
	hasCertificate bool
	// earliestRenewal keeps a daemon from ordering in a loop when every new certificate is due or unusable at once.
	earliestRenewal time.Time
	// unsaved is the last order, if it is valid or processing, and its certificate was not saved. Otherwise it is nil.
	unsaved *unsavedOrder
	// lastWindow applies while requests for renewal information fail.
	lastWindow knownWindow
	// retriedErr is the last failure that client has retried, since obtainCertificate began a download.
	retriedErr error
}

func newRequester(config Config) *requester {
	r := &requester{Config: config}
	r.Names = slices.Compact(slices.Sorted(slices.Values(config.Names)))
	r.client = acmeclient.Client{Transport: config.Transport, OnRetry: func(err error, delay time.Duration) {
		r.retriedErr = err
		fmt.Fprintf(config.Output, "Retrying in %v: %v\n", delay, err)
	}}
	return r
}

// Run obtains a certificate unless the saved one is current, and then its landmark-relative form if
// that is available.
func Run(ctx context.Context, config Config) error {
	r := newRequester(config)
	saved, state, err := r.updateCertificate(ctx)
	hookErr := r.runDeployHook(ctx)
	if err != nil {
		return errors.Join(err, hookErr)
	}
	if saved.current != nil {
		fmt.Fprintf(r.Output, "%s is current; a run after %s renews it, and --force does so now.\n", r.findPath(StandaloneFile), saved.renewalTime.Format(time.RFC3339))
	}
	err = r.obtainLandmarkCertificate(ctx, state)
	if hookErr == nil {
		hookErr = r.runDeployHook(ctx)
	}
	return errors.Join(err, hookErr)
}

// updateCertificate orders a certificate unless the one that saved describes is current. state is the order of the resulting StandaloneFile.
func (r *requester) updateCertificate(ctx context.Context) (saved assessment, state *orderState, _ error) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	if r.LoadInputs != nil {
		if err := r.LoadInputs(&r.Config); err != nil {
			return saved, nil, err
		}
		r.client.Transport = r.Transport
	}
	err := r.runLocked(ctx, func() (err error) {
		if r.key, err = loadCertificateKey(r.findPath(KeyFile), r.KeyType); err != nil {
			return fmt.Errorf("certificate key: %w", err)
		}
		leaf, savedState, err := r.readReplaceableCertificate()
		if err != nil {
			return err
		}
		r.hasCertificate = r.hasCertificate || leaf != nil
		// An unreachable directory is more often a wrong URL than an outage, so retries start after it.
		r.client.Retry = false
		if err := r.client.FetchDirectory(ctx, r.DirectoryURL); err != nil {
			return err
		}
		var removalErr error
		if leaf != nil {
			removalErr = r.removeRevokedPredecessor(ctx, &savedState)
		}
		if err := r.connect(ctx); err != nil {
			return errors.Join(err, removalErr)
		}
		saved = r.assessCertificate(ctx, leaf, savedState)
		if state = saved.current; state == nil {
			if state, err = r.obtainCertificate(ctx, saved); err != nil {
				return errors.Join(err, removalErr)
			}
			r.Force, r.hasCertificate = false, true
		}
		r.unsaved = nil
		return errors.Join(removalErr, r.repairDerivedFiles(state), r.recordWindow(ctx, state))
	})
	return saved, state, err
}

// HasCertificate reports whether the output directory has a certificate for the names of config.
func HasCertificate(config Config) bool {
	r := newRequester(config)
	leaf, err := r.loadLeaf(StandaloneFile)
	return err == nil && acmeclient.CheckCertificate(leaf, r.Names, leaf.RawSubjectPublicKeyInfo) == nil
}

// connect loads or creates the account key and registers the account.
func (r *requester) connect(ctx context.Context) error {
	r.client.Retry = !r.isDaemon
	// Terms that the server adds later must not stop the renewals of an existing account.
	terms := r.client.Directory.Meta.TermsOfService
	request := acme.AccountRequest{Contact: r.Contact, TermsOfServiceAgreed: r.AgreeToTerms, OnlyReturnExisting: terms != "" && !r.AgreeToTerms}
	termsErr := fmt.Errorf("the server has terms of service at %q; pass --agree-to-terms to accept them", terms)
	if _, err := os.Stat(r.AccountKeyPath); request.OnlyReturnExisting && errors.Is(err, fs.ErrNotExist) {
		return termsErr
	}
	key, err := loadOrCreateAccountKey(r.AccountKeyPath)
	if err != nil {
		return fmt.Errorf("account key: %w", err)
	}
	account, err := acmeclient.NewAccount(key)
	if err != nil {
		return fmt.Errorf("%s: %w", r.AccountKeyPath, err)
	}
	if r.ExternalAccount != nil {
		if request.ExternalAccountBinding, err = r.ExternalAccount.SignBinding(account, r.client.Directory.NewAccount); err != nil {
			return err
		}
	}
	switch _, err := r.client.Register(ctx, account, request); {
	case hasProblemType(err, acme.AccountDoesNotExist):
		return termsErr
	case hasProblemType(err, acme.ExternalAccountRequired):
		return fmt.Errorf("%w; pass --eab-key-id and --eab-key-file", err)
	case err != nil:
		return err
	}
	r.account = account
	return nil
}

func hasProblemType(err error, problemType acme.ProblemType) bool {
	problem, isProblem := errors.AsType[*acme.Problem](err)
	return isProblem && problem.Type == problemType
}
