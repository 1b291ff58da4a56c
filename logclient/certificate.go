package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// ErrNoLandmark reports a certificate that is newer than the latest landmark, or
// whose landmark has expired.
var ErrNoLandmark = errors.New("no active landmark covers the certificate")

// FetchCoveringLandmarks is FetchSignedLandmarks for the log of serial. With HasReplicas, it
// prefers a server that has a landmark beyond serial.
func (c *Client) FetchCoveringLandmarks(ctx context.Context, policy *verify.Policy, serial mtc.Serial, now time.Time) ([]mtc.Landmark, error) {
	fetch := func() ([]mtc.Landmark, error) { return c.FetchSignedLandmarks(ctx, policy, serial.LogNumber(), now) }
	return tryReplicas(ctx, c, fetch, func(landmarks []mtc.Landmark) bool {
		return !slices.ContainsFunc(landmarks, func(landmark mtc.Landmark) bool { return landmark.Size > serial.Index() })
	})
}

// BuildLandmarkCertificate returns the landmark-relative form of a DER certificate
// and its properties (draft, Section 6.4.4). landmarks comes from FetchSignedLandmarks
// for the certificate's log; the client may read from the CA or from any mirror.
func (c *Client) BuildLandmarkCertificate(ctx context.Context, policy *verify.Policy, der []byte, landmarks []mtc.Landmark) ([]byte, mtc.Properties, error) {
	forms, err := c.BuildLandmarkCertificates(ctx, policy, [][]byte{der}, landmarks)
	if err != nil {
		return nil, mtc.Properties{}, err
	}
	return forms[0].DER, forms[0].Properties, forms[0].Err
}

// LandmarkForm is the landmark-relative form of a certificate, or the reason why it has none, such as ErrNoLandmark.
type LandmarkForm struct {
	DER        []byte
	Properties mtc.Properties
	Err        error
}

const (
	// formsPerBatch bounds the tiles in memory, which take 8 KiB for each certificate.
	formsPerBatch        = 1024
	maxConcurrentBatches = 4
)

// pendingForm is a certificate that a landmark covers.
type pendingForm struct {
	certificate *mtc.Certificate
	subtree     mtc.Subtree
	result      *LandmarkForm
}

// BuildLandmarkCertificates is BuildLandmarkCertificate for any number of certificates of one log, in one pass over its tiles.
// The result has one element for each certificate. An error concerns the server or all certificates.
func (c *Client) BuildLandmarkCertificates(ctx context.Context, policy *verify.Policy, ders [][]byte, landmarks []mtc.Landmark) ([]LandmarkForm, error) {
	forms, certificates := make([]LandmarkForm, len(ders)), make([]*mtc.Certificate, len(ders))
	issuers := make([]*verify.Policy, len(ders))
	var minSize uint64
	for i, der := range ders {
		if certificates[i], forms[i].Err = mtc.ParseCertificate(der); forms[i].Err == nil {
			issuers[i] = policy.SelectIssuer(certificates[i])
			_, subtree, _ := mtc.FindLandmark(landmarks, certificates[i].Serial.Index())
			minSize = max(minSize, subtree.End)
		}
	}
	fetch := func() (*Tree, error) { return c.FetchTree(ctx, policy) }
	tree, err := tryReplicas(ctx, c, fetch, func(tree *Tree) bool { return tree.checkpoint.Size < minSize })
	if err != nil {
		return nil, err
	}
	var pending []pendingForm
	for i, certificate := range certificates {
		if forms[i].Err != nil {
			continue
		}
		serial := certificate.Serial
		landmark, subtree, found := mtc.FindLandmark(landmarks, serial.Index())
		switch origin := mtc.LogOrigin(issuers[i].CA().ID, serial.LogNumber()); {
		case tree.checkpoint.Origin != origin:
			forms[i].Err = fmt.Errorf("%s serves the log %q, but the certificate is in %q", c.url, tree.checkpoint.Origin, origin)
		case !found:
			forms[i].Err = fmt.Errorf("%w at %s", ErrNoLandmark, serial.Describe())
		case tree.checkpoint.Size < subtree.End:
			forms[i].Err = fmt.Errorf("%s has %d entries, but landmark %d needs %d", c.url, tree.checkpoint.Size, landmark.Number, subtree.End)
		default:
			forms[i].Properties = mtc.NewLandmarkProperties(issuers[i].CA().ID, serial.LogNumber(), landmark.Number)
			pending = append(pending, pendingForm{certificate, subtree, &forms[i]})
		}
	}
	slices.SortFunc(pending, func(a, b pendingForm) int { return cmp.Compare(a.certificate.Serial, b.certificate.Serial) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBatches)
	for batch := range slices.Chunk(pending, formsPerBatch) {
		group.Go(func() error { return c.NewTree(tree.checkpoint).buildForms(ctx, batch) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return forms, nil
}

// buildForms sets the result of each element of batch.
func (t *Tree) buildForms(ctx context.Context, batch []pendingForm) error {
	leaves := make([]mtc.Subtree, len(batch))
	for i, form := range batch {
		leaves[i] = mtc.Subtree{Start: form.certificate.Serial.Index(), End: form.certificate.Serial.Index() + 1}
	}
	leafHashes, err := t.HashSubtrees(ctx, leaves...) // loads the tiles above each leaf concurrently
	if err != nil {
		return err
	}
	for i, form := range batch {
		certificate := form.certificate
		if leafHashes[i] != mtc.HashLeaf(certificate.Entry) {
			*form.result = LandmarkForm{Err: fmt.Errorf("the certificate differs from the entry at %s", certificate.Serial.Describe())}
			continue
		}
		proof := &mtc.Proof{Extensions: certificate.Proof.Extensions, Subtree: form.subtree}
		if proof.InclusionProof, err = t.ProveInclusion(ctx, form.subtree, certificate.Serial.Index()); err != nil {
			return err
		}
		form.result.DER, form.result.Err = mtc.AppendCertificate(nil, certificate.Entry, certificate.PublicKeyInfo, certificate.Serial, proof)
	}
	return nil
}
