package certrequest

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"net/http"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/verify"
)

// acceptedMediaTypes prefers the form with trust anchor IDs, by which a TLS server selects a certificate.
const acceptedMediaTypes = acme.MediaTypeChainWithProperties + ", " + acme.MediaTypeChain + ";q=0.5"

// unsavedOrder is a valid order, or one that was processing at the timeout. After a failure to await, download, verify or save its certificate,
// a daemon tries that again instead of ordering another one, which would fail alike and use up the CA's rate limit.
type unsavedOrder struct {
	*acmeclient.Order
	// key is that of the certificate, and loadedKey the result of loadCertificateKey before the order.
	key, loadedKey certificateKey
	// isResumed means that the certificate is from an earlier attempt, and may be outdated.
	isResumed bool
	// discardTime ends the attempts, because the CA or the verifier may never accept this order.
	discardTime time.Time
	// resumptionCount counts the attempts that have found this order, or one that it has superseded, processing or with a failed download.
	resumptionCount uint
	// hasFailedDownload is also set if the renewal information of the certificate, which then has certificateID, was unavailable.
	hasFailedDownload bool
	certificateID     string
}

// maxReorderInterval is the most attempts between two orders while the last one stays processing or cannot be downloaded. By default they take about 4 hours.
const maxReorderInterval = 8

// isReorderDue reports whether the current attempt is number 2, 4 or a multiple of maxReorderInterval.
func (u *unsavedOrder) isReorderDue() bool {
	number := u.resumptionCount + 1
	return bits.OnesCount(number) == 1 || number%maxReorderInterval == 0
}

// isUsable reports whether u, which may be nil, is worth another attempt after loadCertificateKey has returned loadedKey.
func (u *unsavedOrder) isUsable(loadedKey certificateKey) bool {
	return u != nil && computeRemainingTime(u.discardTime) > 0 &&
		(loadedKey.isNew && u.loadedKey.isNew || bytes.Equal(loadedKey.publicKeyInfo, u.loadedKey.publicKeyInfo))
}

// obtainCertificate saves the certificate of r.unsaved, or else of a new order.
func (r *requester) obtainCertificate(ctx context.Context, saved assessment) (*orderState, error) {
	if r.unsaved.isUsable(r.key) && r.unsaved.Status == acme.StatusProcessing {
		if err := r.resumeFinalization(ctx, saved); err != nil {
			return nil, err
		}
	} else if r.unsaved.isUsable(r.key) && r.unsaved.hasFailedDownload {
		if err := r.supersedeDownload(ctx, saved); err != nil {
			return nil, err
		}
	}
	isKept := r.unsaved.isUsable(r.key)
	if isKept {
		r.key, r.unsaved.isResumed = r.unsaved.key, true
	} else if err := r.completeOrder(ctx, saved, r.key); err != nil {
		return nil, err
	}
	order := r.unsaved
	r.client.Retry, r.retriedErr = true, nil // An abandoned order would waste its certificate.
	download, err := r.client.DownloadCertificate(ctx, r.account, order.Certificate, acceptedMediaTypes)
	order.hasFailedDownload = err != nil
	switch {
	case err == nil:
	case isTransient(err):
		return nil, err
	case isKept: // Its CA may have retired since the order.
		fmt.Fprintf(r.Output, "Ordering again: %v\n", err)
		r.unsaved, r.key, r.earliestRenewal, r.client.Retry = nil, order.loadedKey, time.Time{}, !r.isDaemon
		return r.obtainCertificate(ctx, saved)
	case r.isDaemon && r.retriedErr != nil: // The same during this attempt, so the next one orders again.
		return nil, fmt.Errorf("%s; the previous response was: %w", err.Error(), r.retriedErr)
	default:
		r.unsaved = nil
		return nil, err
	}
	leaf, err := r.checkDownload(download.PEM)
	if order.isResumed && leaf != nil {
		saved.replaces = formatCertificateID(leaf)
		if isOutdated, err := r.isResumedCertificateOutdated(ctx, leaf, saved.replaces); err != nil {
			order.hasFailedDownload, order.certificateID = true, saved.replaces
			return nil, err
		} else if isOutdated {
			r.unsaved, r.key = nil, order.loadedKey
			return r.obtainCertificate(ctx, saved)
		}
	}
	if err == nil && r.Verifier != nil {
		_, err = r.Verifier.Verify(leaf.Raw, verify.Options{})
	}
	if err != nil {
		return nil, fmt.Errorf("%s returned a bad certificate: %w", order.Certificate, err)
	}
	order.discardTime = leaf.NotAfter // Only the output directory can fail now, and no other order would help.
	return r.saveDownload(download, leaf, saved)
}

// resumeFinalization waits until r.unsaved is valid. It discards an order that has failed or that the CA does not report as
// processing, because another one may succeed, as when only the shard of this one is down.
func (r *requester) resumeFinalization(ctx context.Context, saved assessment) error {
	order := r.unsaved.Order
	order.Status = "" // Only a response in this attempt keeps the order.
	if r.unsaved.resumptionCount++; r.unsaved.isReorderDue() {
		if isFinished, err := r.supersedeOrder(ctx, saved); isFinished {
			return err
		}
	}
	r.client.Retry = true
	err := r.client.ResumeFinalization(ctx, r.account, order)
	switch {
	case err == nil:
		r.unsaved.discardTime = r.computeDiscardTime()
	case order.Status != acme.StatusProcessing || ctx.Err() == nil && !isTransient(err):
		if r.unsaved = nil; ctx.Err() == nil {
			fmt.Fprintf(r.Output, "Ordering again: %v\n", err)
			r.client.Retry = !r.isDaemon
			return nil
		}
	}
	return err
}

// supersedeOrder places another order if r.unsaved is still processing, because its names may have moved to a CA that works. Unless
// isFinished, that has failed and r.unsaved should be awaited.
func (r *requester) supersedeOrder(ctx context.Context, saved assessment) (isFinished bool, err error) {
	previous := r.unsaved
	var current acme.Order
	if _, err := r.client.Post(ctx, r.account, previous.URL, nil, &current); err != nil {
		return false, nil //nolint:nilerr // The wait repeats the request.
	}
	if previous.Status = acme.StatusProcessing; current.Status != acme.StatusProcessing { // The wait reads the outcome.
		return false, nil
	}
	return r.placeFurtherOrder(ctx, saved)
}

// supersedeDownload places another order if that is due and the download of r.unsaved still fails, as supersedeOrder does.
func (r *requester) supersedeDownload(ctx context.Context, saved assessment) error {
	if r.unsaved.resumptionCount++; !r.unsaved.isReorderDue() {
		return nil
	}
	_, err := r.client.DownloadCertificate(ctx, r.account, r.unsaved.Certificate, acceptedMediaTypes)
	if err == nil && r.unsaved.certificateID != "" {
		_, _, err = r.fetchRenewalInfo(ctx, r.unsaved.certificateID)
	}
	if !isTransient(err) {
		return nil // The caller repeats the requests.
	}
	r.earliestRenewal = time.Time{} // isReorderDue bounds these orders.
	_, err = r.placeFurtherOrder(ctx, saved)
	return err
}

// placeFurtherOrder replaces r.unsaved only by an order that is valid, or processing like itself. Its results are those of supersedeOrder.
func (r *requester) placeFurtherOrder(ctx context.Context, saved assessment) (isFinished bool, err error) {
	previous, loadedKey := r.unsaved, r.key
	r.key = previous.key // The CA may return the same order.
	err = r.completeOrder(ctx, saved, previous.loadedKey)
	if previous.Status == acme.StatusValid && r.unsaved.Status != acme.StatusValid {
		r.unsaved = previous
	}
	r.key, r.unsaved.resumptionCount = loadedKey, previous.resumptionCount
	if r.unsaved != previous || ctx.Err() != nil {
		return true, err
	}
	fmt.Fprintf(r.Output, "Waiting for the earlier order: %v\n", err)
	return false, nil
}

func (r *requester) computeDiscardTime() time.Time {
	return time.Now().Add(max(minRenewalInterval, r.CheckInterval))
}

// completeOrder creates, validates and finalizes an order. It sets r.unsaved, also if the order is still processing.
func (r *requester) completeOrder(ctx context.Context, saved assessment, loadedKey certificateKey) error {
	if computeRemainingTime(r.earliestRenewal) > 0 {
		return fmt.Errorf("%s has no usable certificate, but the last order was so recent that the next waits until %s",
			r.OutputDirectory, r.earliestRenewal.Format(time.RFC3339))
	}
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
	order, err := r.createOrder(ctx, request)
	if isRateLimited(err) && request.Replaces != saved.replaces {
		request.Replaces = saved.replaces
		order, err = r.createOrder(ctx, request)
	}
	if err != nil {
		return err
	}
	r.client.Retry = true // An abandoned order would waste its validations or its certificate.
	wasFinalized := order.Status == acme.StatusProcessing || order.Status == acme.StatusValid
	if err := r.client.Authorize(ctx, r.account, order, r.Solver); err != nil {
		r.printPersistentRecords(request.Identifiers)
		return err
	}
	if err = r.finalizeOrder(ctx, order, &template); isCompromiseReport(err) {
		fmt.Fprintf(r.Output, "Replacing %s, and keeping it as replaced-key-*.pem: %v\n", r.findPath(KeyFile), err)
		if r.key, err = generateCertificateKey(describeKey(r.key.Public())); err == nil {
			err = r.finalizeOrder(ctx, order, &template) // RFC 8555, Section 7.4 leaves the order ready.
		}
	}
	unsaved := &unsavedOrder{Order: order, key: r.key, loadedKey: loadedKey, isResumed: wasFinalized, discardTime: r.computeDiscardTime()}
	if err != nil {
		if order.Status == acme.StatusProcessing {
			if r.unsaved = unsaved; order.Expires.After(unsaved.discardTime) {
				unsaved.discardTime = order.Expires
			}
		}
		return err
	}
	if !wasFinalized {
		r.earliestRenewal = time.Now().Add(min(minRenewalInterval, r.CheckInterval))
	}
	r.unsaved = unsaved
	return nil
}

// saveDownload saves the certificate leaf as the successor of the one that saved describes.
func (r *requester) saveDownload(download acmeclient.Download, leaf *x509.Certificate, saved assessment) (*orderState, error) {
	state := orderState{
		Version: orderVersion, AccountURL: r.account.URL, Profile: r.Profile, Serial: leaf.SerialNumber.Text(16),
		LandmarkURL: download.OptionalAlternateURL, PreviousWindowStart: saved.windowStart,
		Checksums: map[string]string{StandaloneFile: computeChecksum(download.PEM), PreviousLandmarkFile: saved.landmarkChecksum},
	}
	if err := r.saveStandaloneCertificate(download.PEM, leaf, &state, saved.isUsable); err != nil {
		return nil, err
	}
	fmt.Fprintf(r.Output, "Saved the standalone certificate (%d bytes, valid until %s) in %s; its key is in %s.\n",
		len(leaf.Raw), leaf.NotAfter.Format(time.RFC3339), r.findPath(StandaloneFile), r.findPath(KeyFile))
	return &state, nil
}

func (r *requester) finalizeOrder(ctx context.Context, order *acmeclient.Order, template *x509.CertificateRequest) error {
	csr, err := x509.CreateCertificateRequest(rand.Reader, template, r.key.Signer)
	if err != nil {
		return fmt.Errorf("create certificate request: %w", err)
	}
	return r.client.Finalize(ctx, r.account, order, csr)
}

// isResumedCertificateOutdated reports whether leaf, which an earlier run ordered, is for a replaced KeyFile,
// or its renewal window has ended, as after a revocation or its expiry. id is its RFC 9773 identifier.
func (r *requester) isResumedCertificateOutdated(ctx context.Context, leaf *x509.Certificate, id string) (bool, error) {
	if !bytes.Equal(leaf.RawSubjectPublicKeyInfo, r.key.publicKeyInfo) {
		return true, nil
	}
	if r.client.Directory.RenewalInfo == "" {
		return leaf.NotAfter.Before(time.Now()), nil
	}
	info, _, err := r.fetchRenewalInfoWith(ctx, id, r.client.SendWithRetries)
	return err == nil && info.SuggestedWindow.End.Before(time.Now()), err
}

// printPersistentRecords shows, in zone file syntax, what dns-persist-01 needs for the account.
func (r *requester) printPersistentRecords(identifiers []acme.Identifier) {
	issuers := r.client.Directory.Meta.CAAIdentities
	if r.Solver.ChallengeType() != acme.ChallengeDNSPersist01 || len(issuers) == 0 {
		return
	}
	fmt.Fprintln(r.Output, "dns-persist-01 needs these records:")
	for _, identifier := range identifiers {
		if slices.Contains(r.Names, "*."+identifier.Value) {
			continue // The wildcard's record covers it.
		}
		name, _ := identifier.GetPersistName(0)
		_, isWildcard := identifier.SplitWildcard()
		fmt.Fprintf(r.Output, "%s. IN TXT %q\n", name, acme.FormatPersistValue(issuers[0], r.account.URL, isWildcard))
	}
}

// createOrder omits "replaces" if the server rejects it, as when the order of a failed run has reserved it, or the certificate is another account's.
// If the new order then exceeds a rate limit, the result is that earlier order, which may be exempt.
func (r *requester) createOrder(ctx context.Context, request acme.OrderRequest) (*acmeclient.Order, error) {
	order, err := r.client.CreateOrder(ctx, r.account, request)
	conflict, isProblem := errors.AsType[*acme.Problem](err)
	if !isProblem || request.Replaces == "" || isRateLimited(err) || conflict.Status >= http.StatusInternalServerError {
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
	return certificates[0], acmeclient.CheckCertificate(certificates[0], r.Names, r.key.publicKeyInfo)
}
