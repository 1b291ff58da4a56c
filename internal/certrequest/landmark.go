package certrequest

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/timeutil"
)

var errNoLandmarkForm = errors.New("the server offers no landmark-relative certificate")

// obtainLandmarkCertificate fails only with Wait, because the landmark-relative form is optional
// (draft-ietf-plants-merkle-tree-certs-09, Section 9.1).
func (r *requester) obtainLandmarkCertificate(ctx context.Context, state *orderState) error {
	for {
		delay, err := r.updateLandmarkCertificate(ctx, state)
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

// updateLandmarkCertificate saves a missing LandmarkFile for the order state, or returns a positive delay if it is not ready.
func (r *requester) updateLandmarkCertificate(ctx context.Context, state *orderState) (time.Duration, error) {
	if _, err := os.Stat(r.findPath(LandmarkFile)); err == nil {
		return 0, nil
	}
	if state.LandmarkURL == "" {
		return 0, errNoLandmarkForm
	}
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
	if err := r.runLocked(ctx, func() error { return r.saveLandmarkCertificate(download.PEM, leaf) }); err != nil {
		return 0, err
	}
	fmt.Fprintf(r.Output, "Saved the landmark-relative certificate (%d bytes) in %s.\n", len(leaf.Raw), r.findPath(LandmarkFile))
	return 0, nil
}

func (r *requester) saveLandmarkCertificate(certificate []byte, leaf *x509.Certificate) error {
	if current, err := r.loadLeaf(StandaloneFile); err != nil || current.SerialNumber.Cmp(leaf.SerialNumber) != 0 {
		return cmp.Or(err, fmt.Errorf("another run has replaced the certificate with serial number %x", leaf.SerialNumber))
	}
	state, err := readOrderState(r.findPath(orderFile)) // Another run may have changed it.
	if err != nil {
		return err
	}
	files := durablefile.Set{LandmarkFile: newPublicFile(certificate)}
	if state.Checksums != nil {
		state.Checksums[LandmarkFile] = computeChecksum(certificate)
		if files[orderFile], err = state.encodeFile(); err != nil {
			return err
		}
	}
	return r.saveFiles(files)
}
