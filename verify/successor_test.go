package verify_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// addFormerCA returns a trust configuration in which ca succeeds another CA, and the ID of that one.
func addFormerCA(ca *testlog.CA) (*verify.Trust, mtc.TrustAnchorID) {
	id, key := testutil.Must(mtc.ParseTrustAnchorID("32473.9")), testutil.Must(mtc.GenerateKey(mtc.SchemeEd25519Padded))
	der := testutil.Must(mtc.CreateCACertificate(mtc.CA{ID: id, PublicKey: key.Public(), NotBefore: time.Now(), NotAfter: time.Now()}))
	return ca.Trust.WithCertificates(testutil.Must(verify.NewTrust(der, 0, nil)).CACertificate, ca.Trust.CACertificate), id
}

func TestEachCAHasItsOwnLandmarksAndRevocations(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	log := ca.NewLog(1)
	log.Grow(13, "example", time.Now())
	trust, formerID := addFormerCA(ca)
	landmark := mtc.Subtree{End: 8}
	standalone, relative := log.BuildStandalone(5), log.BuildCertificate(5, landmark, nil)
	withLandmark, revoking := *newSnapshot(log, landmark), verify.Snapshot{Revoked: []verify.RevokedRange{{LogNumber: 1, End: 13}}}
	combine := func(former, successor verify.Snapshot) *verify.Snapshot {
		former.CAID, successor.CAID, former.Successors = formerID, testlog.ID, []*verify.Snapshot{&successor}
		return testutil.Must(verify.ParseSnapshot(testutil.Must(former.Marshal())))
	}
	for name, test := range map[string]struct {
		trust                          *verify.Trust
		snapshot                       *verify.Snapshot
		standaloneError, relativeError error
	}{
		"no snapshot":                       {trust, nil, nil, verify.ErrUnknownLandmark},
		"the successor's landmark":          {trust, combine(revoking, withLandmark), nil, nil},
		"the former CA's landmark":          {trust, combine(withLandmark, verify.Snapshot{}), nil, verify.ErrUnknownLandmark},
		"the successor's revocation":        {trust, combine(withLandmark, revoking), verify.ErrRevoked, verify.ErrRevoked},
		"a snapshot without a CA ID":        {trust, &withLandmark, nil, verify.ErrUnknownLandmark},
		"after the former CA's retirement":  {ca.Trust, combine(revoking, withLandmark), nil, nil},
		"before the successor is published": {trust.WithCertificates(trust.CACertificate), nil, verify.ErrUntrusted, verify.ErrUntrusted},
	} {
		verifier := testutil.Must(verify.NewVerifier(test.trust, test.snapshot))
		_, standaloneError := verifier.Verify(standalone, verify.Options{})
		_, relativeError := verifier.Verify(relative, verify.Options{})
		if !errors.Is(standaloneError, test.standaloneError) || !errors.Is(relativeError, test.relativeError) {
			t.Errorf("%s: the errors are %v and %v, expected %v and %v", name, standaloneError, relativeError, test.standaloneError, test.relativeError)
		}
	}
	if ids := testutil.Must(verify.NewVerifier(trust, nil)).TrustAnchorIDs(); !slices.Equal(ids, []mtc.TrustAnchorID{formerID, testlog.ID}) {
		t.Errorf("the trust anchor IDs are %v, expected those of both CAs", ids)
	}
}

func TestSuccessorNeedsItsOwnID(t *testing.T) {
	first, second := testlog.NewCA(t, mtc.SchemeEd25519Padded), testlog.NewCA(t, mtc.SchemeEd25519Padded)
	_, err := verify.NewPolicy(first.Trust.WithCertificates(first.Trust.CACertificate, second.Trust.CACertificate))
	if err == nil || !strings.Contains(err.Error(), "the same ID or key") {
		t.Errorf("the error is %v, expected the refusal of a new key under the same ID", err)
	}
}
