package logclient

import (
	"context"
	"errors"
	"fmt"

	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// ErrNoLandmark reports a certificate that is newer than the latest landmark, or
// whose landmark has expired.
var ErrNoLandmark = errors.New("no active landmark covers the certificate")

// BuildLandmarkCertificate returns the landmark-relative form of a DER certificate
// and its properties (draft, Section 6.4.4). landmarks comes from the CA's
// FetchLandmarks; the client may read from the CA or from any mirror.
func (c *Client) BuildLandmarkCertificate(ctx context.Context, policy *verify.Policy, der []byte, landmarks []mtc.Landmark) ([]byte, mtc.Properties, error) {
	certificate, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, mtc.Properties{}, err
	}
	serial := certificate.Serial
	tree, err := c.fetchTree(ctx, policy, serial.LogNumber())
	if err != nil {
		return nil, mtc.Properties{}, err
	}
	landmark, subtree, found := mtc.FindLandmark(landmarks, serial.Index())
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

// fetchTree returns the tree of the server's checkpoint. It requires only the
// CA's signature, because a mirror serves no other mirror's.
func (c *Client) fetchTree(ctx context.Context, policy *verify.Policy, logNumber uint16) (*Tree, error) {
	checkpoint, err := c.FetchCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	if origin := mtc.LogOrigin(policy.CA().ID, logNumber); checkpoint.Origin != origin {
		return nil, fmt.Errorf("%s serves the log %q, expected %q", c.url, checkpoint.Origin, origin)
	}
	if _, err := policy.CAVerifier().VerifyCheckpoint(checkpoint); err != nil {
		return nil, fmt.Errorf("%s: %w", c.url, err)
	}
	return c.NewTree(checkpoint.Checkpoint), nil
}
