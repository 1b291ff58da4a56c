package certrequest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/timeutil"
)

var errNoLandmarkForm = errors.New("the server offers no landmark-relative certificate")

// obtainLandmarkCertificate fails only with Wait, because the landmark-relative form is optional
// (draft-ietf-plants-merkle-tree-certs-09, Section 9.1).
func (r *requester) obtainLandmarkCertificate(ctx context.Context) error {
	for {
		delay, err := r.updateLandmarkCertificate(ctx)
		switch {
		case errors.Is(err, errNoLandmarkForm) && !r.Wait:
			return nil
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

// updateLandmarkCertificate saves a missing LandmarkFile, or returns a positive delay if it is not ready.
func (r *requester) updateLandmarkCertificate(ctx context.Context) (delay time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	err := r.runLocked(func() error {
		if _, err := os.Stat(r.findPath(LandmarkFile)); err == nil {
			return nil
		}
		state, err := readOrderState(r.findPath(orderFile))
		if err != nil {
			return err
		} else if state.LandmarkURL == "" {
			return errNoLandmarkForm
		}
		if delay, err = r.fetchLandmarkCertificate(ctx, state); err != nil || delay > 0 {
			return errors.Join(err, r.removeRevokedPredecessor(ctx))
		}
		return nil
	})
	return delay, err
}

func (r *requester) fetchLandmarkCertificate(ctx context.Context, state orderState) (time.Duration, error) {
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
	if err := r.saveFiles(durablefile.Set{LandmarkFile: newPublicFile(download.PEM)}); err != nil {
		return 0, err
	}
	fmt.Fprintf(r.Output, "Saved the landmark-relative certificate (%d bytes) in %s.\n", len(leaf.Raw), r.findPath(LandmarkFile))
	return 0, nil
}

// removeRevokedPredecessor removes PreviousLandmarkFile if its renewal window has ended. That matters only while
// LandmarkFile is missing: a client that knows of a later revocation also has the new landmark, and gets that file.
func (r *requester) removeRevokedPredecessor(ctx context.Context) error {
	if previous, err := inputfile.Load(r.findPath(PreviousLandmarkFile), acmeclient.ParseCertificates); err == nil {
		if info, _, err := r.fetchRenewalInfo(ctx, previous[0]); err == nil && hasEnded(info) {
			return r.saveFiles(durablefile.Set{PreviousLandmarkFile: nil})
		}
	}
	return nil
}
