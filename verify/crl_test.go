package verify_test

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"math/big"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	// distributionPoint is a DistributionPoint with the URL http://a/1, without its SEQUENCE header.
	distributionPoint = "\xa0\x0e\xa0\x0c\x86\x0ahttp://a/1"
	onlyKeyCompromise = "\x83\x02\x06\x40"
)

func wrapSequence(contents string) []byte {
	return append([]byte{0x30, byte(len(contents))}, contents...)
}

func newScope(contents string) pkix.Extension {
	return pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 28}, Critical: true, Value: wrapSequence(contents)}
}

// createCRL returns a CRL that lists entry 0 of log 1, and is valid for a day from thisUpdate.
func createCRL(ca *testlog.CA, thisUpdate time.Time, extensions ...pkix.Extension) []byte {
	block, _ := pem.Decode([]byte(ca.Trust.CACertificate))
	return testutil.Must(x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(1), ThisUpdate: thisUpdate, NextUpdate: thisUpdate.Add(24 * time.Hour), ExtraExtensions: extensions,
		RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: new(big.Int).SetUint64(uint64(mtc.NewSerial(1, 0))), RevocationTime: thisUpdate}},
	}, testutil.Must(x509.ParseCertificate(block.Bytes)), ca.Key))
}

func TestCRLMustCoverTheCertificate(t *testing.T) {
	for _, scheme := range []mtc.Scheme{mtc.SchemeMLDSA44, mtc.SchemeEd25519Padded} {
		ca, now := testlog.NewCA(t, scheme), time.Now()
		log, verifier := ca.NewLog(1), testutil.Must(ca.Policy.NewVerifier(nil))
		points := pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 31}, Value: wrapSequence(string(wrapSequence(distributionPoint)))}
		log.Append(ca.NewEntry("revoked.example", now, points), ca.NewEntry("valid.example", now, points))
		scope := newScope(distributionPoint)
		for name, test := range map[string]struct {
			der      []byte
			expected error
		}{
			"its partition":     {createCRL(ca, now, scope), nil},
			"no partitions":     {createCRL(ca, now), nil},
			"another partition": {createCRL(ca, now, newScope(strings.Replace(distributionPoint, "/1", "/2", 1))), verify.ErrNoCurrentCRL},
			"expired":           {createCRL(ca, now.Add(-25*time.Hour), scope), verify.ErrNoCurrentCRL},
			"after its expiry":  {createCRL(ca, now.Add(testlog.Lifetime+time.Hour), scope), verify.ErrNoCurrentCRL},
		} {
			options := verify.Options{CRLs: testutil.Must(ca.Policy.DecodeCRLs(test.der))}
			checkVerification(t, name, verifier, log.BuildStandalone(0), options, verify.ErrRevoked)
			checkVerification(t, name, verifier, log.BuildStandalone(1), options, test.expected)
		}
	}
}

func TestUnusableCRLsAreRejected(t *testing.T) {
	ca, now := testlog.NewCA(t, mtc.SchemeMLDSA44), time.Now()
	delta := pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 27}, Critical: true, Value: []byte{2, 1, 1}}
	for expected, data := range map[string][]byte{
		"signature":                createCRL(testlog.NewCA(t, mtc.SchemeMLDSA44), now),
		"2.5.29.27":                createCRL(ca, now, delta),
		"issuingDistributionPoint": createCRL(ca, now, newScope(distributionPoint+onlyKeyCompromise)),
		`"CERTIFICATE"`:            []byte(ca.Trust.CACertificate),
		"no PEM block":             nil,
	} {
		if _, err := ca.Policy.DecodeCRLs(data); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %s", err, expected)
		}
	}
}

// FuzzCRLScope signs each input as an issuingDistributionPoint.
func FuzzCRLScope(f *testing.F) {
	ca := testlog.NewCA(f, mtc.SchemeEd25519Padded)
	f.Add(wrapSequence(distributionPoint + "\x81\x01\xff"))
	f.Fuzz(func(t *testing.T, value []byte) {
		scope := newScope("")
		scope.Value = value
		var decoded struct {
			Name              asn1.RawValue `asn1:"tag:0"`
			OnlyUser, Further asn1.RawValue `asn1:"optional"`
		}
		if _, err := ca.Policy.DecodeCRLs(createCRL(ca, time.Now(), scope)); err == nil {
			if _, err := asn1.Unmarshal(value, &decoded); err != nil || decoded.Further.FullBytes != nil {
				t.Errorf("accepted %x, which encoding/asn1 reads as %+v with error %v", value, decoded, err)
			}
		}
	})
}
