package certrequest

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/inputfile"
)

// loadLeaf returns the first certificate of file in the output directory.
func (r *requester) loadLeaf(file string) (*x509.Certificate, error) {
	certificates, err := inputfile.Load(r.findPath(file), acmeclient.ParseCertificates)
	if err != nil {
		return nil, err
	}
	return certificates[0], nil
}

// newPlainFile returns the PlainFile for leaf.
func newPlainFile(leaf *x509.Certificate) *durablefile.File {
	return newPublicFile(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: leaf.Raw}))
}

// repairDerivedFiles makes the other certificate files agree with StandaloneFile, whose order is state.
func (r *requester) repairDerivedFiles(state *orderState) error {
	leaf, err := r.loadLeaf(StandaloneFile)
	if err != nil {
		return err
	}
	files, plain := durablefile.Set{}, newPlainFile(leaf)
	if saved, _ := os.ReadFile(r.findPath(PlainFile)); !bytes.Equal(saved, plain.Content) {
		files[PlainFile] = plain
	}
	hasSameSerial := func(other *x509.Certificate) bool { return other.SerialNumber.Cmp(leaf.SerialNumber) == 0 }
	r.removeStaleFile(files, state, LandmarkFile, hasSameSerial)
	r.removeStaleFile(files, state, PreviousLandmarkFile, func(*x509.Certificate) bool { return true })
	if len(files) == 0 {
		return nil
	}
	return r.saveFiles(files)
}

// removeRevokedPredecessor removes PreviousLandmarkFile if its renewal window differs from that in state: a server moves the window
// of a certificate that it has revoked, or is about to revoke. It needs no account, so it works while a renewal does not.
func (r *requester) removeRevokedPredecessor(ctx context.Context, state *orderState) error {
	previous, err := r.loadLeaf(PreviousLandmarkFile)
	if err != nil {
		return nil //nolint:nilerr // repairDerivedFiles removes a corrupt file.
	}
	if info, _, err := r.fetchRenewalInfo(ctx, formatCertificateID(previous)); err != nil || info.SuggestedWindow.Start.Unix() == state.PreviousWindowStart {
		return nil //nolint:nilerr // The next check asks again.
	}
	fmt.Fprintf(r.Output, "Removing %s, which is revoked or about to be.\n", r.findPath(PreviousLandmarkFile))
	return r.saveFiles(durablefile.Set{PreviousLandmarkFile: nil})
}

// removeStaleFile adds the removal of file to files, unless it contains a certificate for the current names and key, which isCurrent accepts.
func (r *requester) removeStaleFile(files durablefile.Set, state *orderState, file string, isCurrent func(*x509.Certificate) bool) {
	leaf, err := r.loadLeaf(file)
	if errors.Is(err, fs.ErrNotExist) || err == nil && state.matchesChecksum(r.OutputDirectory, file) &&
		acmeclient.CheckCertificate(leaf, r.Names, r.key.publicKeyInfo) == nil && isCurrent(leaf) {
		return
	}
	fmt.Fprintf(r.Output, "Removing %s, which is corrupt, replaced or revoked.\n", r.findPath(file))
	files[file] = nil
}
