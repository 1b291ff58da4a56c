package logclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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
	certificate, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, mtc.Properties{}, err
	}
	serial := certificate.Serial
	landmark, subtree, found := mtc.FindLandmark(landmarks, serial.Index())
	fetch := func() (*Tree, error) { return c.FetchTree(ctx, policy) }
	tree, err := tryReplicas(ctx, c, fetch, func(tree *Tree) bool { return tree.checkpoint.Size < subtree.End })
	if err != nil {
		return nil, mtc.Properties{}, err
	}
	if origin := mtc.LogOrigin(policy.CA().ID, serial.LogNumber()); tree.checkpoint.Origin != origin {
		return nil, mtc.Properties{}, fmt.Errorf("%s serves the log %q, but the certificate is in %q", c.url, tree.checkpoint.Origin, origin)
	}
	if !found {
		return nil, mtc.Properties{}, fmt.Errorf("%w at %s", ErrNoLandmark, serial.Describe())
	}
	if tree.checkpoint.Size < subtree.End {
		return nil, mtc.Properties{}, fmt.Errorf("%s has %d entries, but landmark %d needs %d", c.url, tree.checkpoint.Size, landmark.Number, subtree.End)
	}
	leafHashes, err := tree.HashSubtrees(ctx, mtc.Subtree{Start: serial.Index(), End: serial.Index() + 1})
	if err != nil {
		return nil, mtc.Properties{}, err
	}
	if leafHashes[0] != mtc.HashLeaf(certificate.Entry) {
		return nil, mtc.Properties{}, fmt.Errorf("the certificate differs from the entry at %s", serial.Describe())
	}
	proof := &mtc.Proof{Extensions: certificate.Proof.Extensions, Subtree: subtree}
	if proof.InclusionProof, err = tree.ProveInclusion(ctx, subtree, serial.Index()); err != nil {
		return nil, mtc.Properties{}, err
	}
	der, err = mtc.AppendCertificate(nil, certificate.Entry, certificate.PublicKeyInfo, serial, proof)
	return der, mtc.NewLandmarkProperties(policy.CA().ID, serial.LogNumber(), landmark.Number), err
}
