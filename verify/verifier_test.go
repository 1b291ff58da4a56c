package verify_test

import (
	"bytes"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// newSnapshot returns a snapshot that trusts one subtree as landmark 1.
func newSnapshot(log *testlog.Log, s mtc.Subtree) *verify.Snapshot {
	hash := testutil.Must(log.Store.HashSubtree(s))
	return &verify.Snapshot{Subtrees: []verify.TrustedSubtree{{LogNumber: log.Number, Landmark: 1, Start: s.Start, End: s.End, Hash: hash}}}
}

func checkVerification(t *testing.T, name string, verifier *verify.Verifier, der []byte, options verify.Options, expected error) {
	t.Helper()
	if _, err := verifier.Verify(der, options); !errors.Is(err, expected) {
		t.Errorf("%s: error is %v, expected %v", name, err, expected)
	}
}

// All cases share one verifier and one subtree, so this also shows that cached cosignatures lend nothing to another certificate.
func TestEverySetOfCosigners(t *testing.T) {
	for _, scheme := range []mtc.Scheme{mtc.SchemeMLDSA44, mtc.SchemeEd25519Padded} {
		ca := testlog.NewCA(t, scheme)
		log, verifier := ca.NewLog(1), testutil.Must(verify.NewVerifier(ca.Trust, nil))
		log.Grow(13, "example", time.Now())
		all := ca.SelectSigners(0, 1, 2, 3, 4)
		unknownSigner := testutil.Must(mtc.NewSigner(testlog.ID.Child(9), testutil.Must(mtc.GenerateKey(scheme))))
		for set := 1<<len(all) - 1; set >= 0; set-- {
			signers := []*mtc.Signer{unknownSigner}
			for i, signer := range all {
				if set>>i&1 == 1 {
					signers = append(signers, signer)
				}
			}
			result, err := verifier.Verify(log.BuildCertificate(10, mtc.Subtree{Start: 8, End: 13}, signers), verify.Options{Name: "host-10.example"})
			if isSufficient := set&1 == 1 && len(signers) >= 5; isSufficient && (err != nil || len(result.Mirrors) != 3) || !isSufficient && !errors.Is(err, verify.ErrUntrusted) {
				t.Errorf("%s, cosigner set %06b: error is %v", scheme, set, err)
			}
		}
	}
}

func TestEveryChangedByteIsRejected(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	log := ca.NewLog(1)
	log.Grow(13, "example", time.Now())
	landmark := mtc.Subtree{End: 8}
	verifier := testutil.Must(ca.Policy.NewVerifier(newSnapshot(log, landmark)))
	for form, der := range map[string][]byte{"standalone": log.BuildStandalone(5), "landmark-relative": log.BuildCertificate(5, landmark, nil)} {
		checkVerification(t, form, verifier, der, verify.Options{}, nil)
		for offset := range der {
			changed := bytes.Clone(der)
			changed[offset] ^= 1 << (offset % 8)
			if _, err := verifier.Verify(changed, verify.Options{}); err == nil {
				t.Fatalf("%s: a change at offset %d is accepted", form, offset)
			}
		}
		checkVerification(t, form+" with trailing data", verifier, append(bytes.Clone(der), 0), verify.Options{}, verify.ErrMalformed)
	}
}

func TestSnapshotDecidesAloneAndOnlyForItsLog(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeMLDSA44)
	log, otherLog, subtree := ca.NewLog(1), ca.NewLog(2), mtc.Subtree{End: 8}
	log.Grow(8, "example", time.Now())
	otherLog.Append(testutil.Must(log.Store.ReadEntries(0, 8))...)
	fork := log.Fork(7)
	fork.Grow(1, "fork.example", time.Now())
	verifier := testutil.Must(ca.Policy.NewVerifier(newSnapshot(log, subtree)))

	if result, err := verifier.Verify(log.BuildCertificate(5, subtree, nil), verify.Options{}); err != nil || !result.LandmarkRelative || result.Landmark != 1 {
		t.Errorf("result is %+v, error %v", result, err)
	}
	checkVerification(t, "same subtree in log 2", verifier, otherLog.BuildCertificate(5, subtree, nil), verify.Options{}, verify.ErrUnknownLandmark)
	grease := testutil.Must(mtc.NewSigner(testlog.ID.Child(9), testutil.Must(mtc.GenerateKey(mtc.SchemeEd25519Padded))))
	checkVerification(t, "only a GREASE cosignature", verifier, otherLog.BuildCertificate(5, subtree, []*mtc.Signer{grease}), verify.Options{}, verify.ErrUnknownLandmark)
	checkVerification(t, "cosigned fork of a trusted subtree", verifier, fork.BuildStandalone(7), verify.Options{}, verify.ErrUntrusted)
	if ids := verifier.TrustAnchorIDs(); !slices.Equal(ids, []mtc.TrustAnchorID{mtc.LandmarkGroupID(testlog.ID, 1, 1)}) {
		t.Errorf("trust anchor IDs are %v", ids)
	}
	if _, err := ca.Policy.NewVerifier(&verify.Snapshot{CAID: testlog.ID.Child(1)}); err == nil {
		t.Error("the snapshot of another CA is accepted")
	}
}

func TestExpiredLandmarksAreNotAdvertised(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	log := ca.NewLog(1)
	log.Grow(8, "example", time.Now())
	for remaining, expected := range map[time.Duration]mtc.TrustAnchorID{time.Hour: mtc.LandmarkGroupID(testlog.ID, 1, 1), -time.Hour: testlog.ID} {
		snapshot := newSnapshot(log, mtc.Subtree{End: 8})
		snapshot.Logs = []verify.LogState{{LogNumber: 1, Expiry: uint64(time.Now().Add(remaining).Unix())}}
		if ids := testutil.Must(ca.Policy.NewVerifier(snapshot)).TrustAnchorIDs(); !slices.Equal(ids, []mtc.TrustAnchorID{expected}) {
			t.Errorf("with an expiry in %v the trust anchor IDs are %v, expected %v", remaining, ids, expected)
		}
	}
}

func TestRevokedRangesAndLogNumbers(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	verifier := testutil.Must(ca.Policy.NewVerifier(&verify.Snapshot{Revoked: []verify.RevokedRange{
		{LogNumber: 5, Start: 0, End: 1}, {LogNumber: 1, Start: 5, End: 6}, {LogNumber: 1, Start: 2, End: 3}, {LogNumber: 1, Start: 1, End: 4},
	}}))
	for logNumber, revokedIndexes := range map[uint16][]uint64{1: {1, 2, 3, 5}, 2: {}, 5: {0}, 6: {0, 1, 2, 3, 4, 5, 6}} {
		log := ca.NewLog(logNumber)
		log.Grow(7, "example", time.Now())
		for index := range log.Store.Size() {
			var expected error
			if slices.Contains(revokedIndexes, index) {
				expected = verify.ErrRevoked
			}
			checkVerification(t, mtc.NewSerial(logNumber, index).Describe(), verifier, log.BuildStandalone(index), verify.Options{}, expected)
		}
	}
}

func TestProfileChecks(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	log, verifier := ca.NewLog(1), testutil.Must(ca.Policy.NewVerifier(nil))
	start := time.Now().Truncate(time.Second)
	newExtension := func(arc int, critical bool, value any) []pkix.Extension {
		return []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, arc}, Critical: critical, Value: testutil.Must(asn1.Marshal(value))}}
	}
	newPurpose := func(arc int) []asn1.ObjectIdentifier { return []asn1.ObjectIdentifier{{1, 3, 6, 1, 5, 5, 7, 3, arc}} }
	for name, test := range map[string]struct {
		certified  string
		extensions []pkix.Extension
		options    verify.Options
		expected   error
	}{
		"first instant":         {"a.example", nil, verify.Options{Time: start}, nil},
		"last instant":          {"a.example", nil, verify.Options{Time: start.Add(testlog.Lifetime - 1)}, nil},
		"too early":             {"a.example", nil, verify.Options{Time: start.Add(-1)}, verify.ErrValidity},
		"expired":               {"a.example", nil, verify.Options{Time: start.Add(testlog.Lifetime)}, verify.ErrValidity},
		"upper case, final dot": {"a.example", nil, verify.Options{Name: "A.Example."}, nil},
		"Unicode":               {"xn--bcher-kva.example", nil, verify.Options{Name: "BÜCHER.example"}, nil},
		"other name":            {"a.example", nil, verify.Options{Name: "b.example"}, verify.ErrName},
		"only a dot":            {"a.example", nil, verify.Options{Name: "."}, verify.ErrName},
		"wildcard":              {"*.a.example", nil, verify.Options{Name: "x.a.example"}, nil},
		"wildcard's parent":     {"*.a.example", nil, verify.Options{Name: "a.example"}, verify.ErrName},
		"wildcard, two labels":  {"*.a.example", nil, verify.Options{Name: "y.x.a.example"}, verify.ErrName},
		"IP address":            {"2001:db8::1", nil, verify.Options{Name: "2001:DB8:0::1"}, nil},
		"other IP address":      {"192.0.2.1", nil, verify.Options{Name: "192.0.2.2"}, verify.ErrName},
		"unknown extension":     {"a.example", newExtension(99, false, 1), verify.Options{}, nil},
		"unknown critical":      {"a.example", newExtension(99, true, 1), verify.Options{}, verify.ErrUsage},
		"CA":                    {"a.example", newExtension(19, true, struct{ IsCA bool }{true}), verify.Options{}, verify.ErrUsage},
		"digitalSignature":      {"a.example", newExtension(15, true, asn1.BitString{Bytes: []byte{0x80}, BitLength: 1}), verify.Options{}, nil},
		"keyEncipherment":       {"a.example", newExtension(15, true, asn1.BitString{Bytes: []byte{0x20}, BitLength: 3}), verify.Options{}, verify.ErrUsage},
		"no key usage bit":      {"a.example", newExtension(15, true, asn1.BitString{}), verify.Options{}, verify.ErrUsage},
		"serverAuth":            {"a.example", newExtension(37, false, newPurpose(1)), verify.Options{}, nil},
		"clientAuth":            {"a.example", newExtension(37, false, newPurpose(2)), verify.Options{}, verify.ErrUsage},
		"no key purpose":        {"a.example", newExtension(37, false, []int{}), verify.Options{}, verify.ErrUsage},
	} {
		index := log.Append(ca.NewEntry(test.certified, start, test.extensions...))
		checkVerification(t, name, verifier, log.BuildStandalone(index), test.options, test.expected)
	}
	afterCA := ca.Policy.CA().NotAfter.Add(time.Second)
	checkVerification(t, "expired CA", verifier, log.BuildStandalone(log.Append(ca.NewEntry("a.example", afterCA))), verify.Options{Time: afterCA}, verify.ErrValidity)
}

func TestCheckpointPolicy(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeMLDSA44)
	for name, test := range map[string]struct {
		logNumber uint16
		signers   []*mtc.Signer
		isValid   bool
	}{
		"quorum": {5, ca.SelectSigners(1, 3, 4), true}, "two mirrors": {1, ca.SelectSigners(1, 3), false}, "one mirror three times": {1, ca.SelectSigners(1, 1, 1), false},
		"no CA": {1, ca.Mirrors, false}, "untrusted log number": {6, ca.SelectSigners(1, 3, 4), false},
	} {
		logNumber, err := ca.Policy.VerifyCheckpoint(ca.NewLog(test.logNumber).SignCheckpoint(0, test.signers))
		if (err == nil) != test.isValid || (err == nil && logNumber != test.logNumber) {
			t.Errorf("%s: log number is %d, error %v", name, logNumber, err)
		}
	}
}

// BenchmarkVerify uses the subtree sizes of a 50,000/s storm (a batch of 12,500 entries) and of an hour at 70/s.
func BenchmarkVerify(b *testing.B) {
	for _, scheme := range []mtc.Scheme{mtc.SchemeMLDSA44, mtc.SchemeEd25519Padded} {
		ca := testlog.NewCA(b, scheme)
		log, landmark := ca.NewLog(1), mtc.Subtree{End: 1 << 17}
		log.Grow(1, "example", time.Now())
		log.Append(slices.Repeat([][]byte{mtc.NullEntry()}, int(landmark.End))...)
		standalone := log.BuildCertificate(0, mtc.Subtree{End: 1 << 13}, ca.SelectSigners(0, 1, 2))
		verifier, options := testutil.Must(ca.Policy.NewVerifier(newSnapshot(log, landmark))), verify.Options{Name: "host-0.example"}
		b.Run(string(scheme)+"/standalone", func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				uncached := testutil.Must(verify.NewVerifier(ca.Trust, nil))
				b.StartTimer()
				testutil.Must(uncached.Verify(standalone, options))
			}
		})
		for name, der := range map[string][]byte{"standalone-cached": standalone, "landmark-relative": log.BuildCertificate(0, landmark, nil)} {
			b.Run(string(scheme)+"/"+name, func(b *testing.B) {
				for b.Loop() {
					testutil.Must(verifier.Verify(der, options))
				}
			})
		}
	}
}
