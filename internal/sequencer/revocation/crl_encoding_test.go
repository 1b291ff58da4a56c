package revocation

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"math"
	"math/big"
	"runtime"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const testTime = 1_800_000_000

func newCRLIssuer(scheme mtc.Scheme) (*x509.Certificate, crypto.Signer) {
	issuer := &x509.Certificate{RawSubject: mtc.MarshalIssuerName("32473.1"), SubjectKeyId: []byte{1, 2}, KeyUsage: x509.KeyUsageCRLSign}
	return issuer, testutil.Must(mtc.GenerateKey(scheme))
}

func TestCRLEncodingMatchesTheStandardLibrary(t *testing.T) {
	const year2050 = 2_524_608_000
	extensions := []pkix.Extension{testutil.Must(marshalDistributionPoint([]string{"http://ca.test"}, 3))}
	for _, scheme := range []mtc.Scheme{mtc.SchemeMLDSA44, mtc.SchemeEd25519Padded} {
		issuer, key := newCRLIssuer(scheme)
		for _, now := range []int64{testTime, year2050 - 1, year2050} {
			all := []crlEntry{{1, now, now - crlRetentionSeconds - 1, 0}, {2, now - 1, now - crlRetentionSeconds, 0}, {math.MaxUint64, now, now, 9}}
			for count := range len(all) + 1 {
				template := &x509.RevocationList{
					Number: big.NewInt(now * 1000), ThisUpdate: time.Unix(now, 0), NextUpdate: time.Unix(now, 0).Add(crlValidity), ExtraExtensions: extensions,
				}
				for _, entry := range all[min(1, count):count] { // The first has expired.
					template.RevokedCertificateEntries = append(template.RevokedCertificateEntries, x509.RevocationListEntry{
						SerialNumber: new(big.Int).SetUint64(uint64(entry.serial)), RevocationTime: time.Unix(entry.revokedAt, 0), ReasonCode: entry.reason,
					})
				}
				expected := testutil.Must(x509.ParseRevocationList(testutil.Must(x509.CreateRevocationList(rand.Reader, template, issuer, key))))
				der := testutil.Must(createCRL(issuer, key, state.CRLRecord{Number: uint64(now) * 1000, ThisUpdate: now}, all[:count], extensions))
				actual := testutil.Must(x509.ParseRevocationList(der))
				if !bytes.Equal(actual.RawTBSRevocationList, expected.RawTBSRevocationList) {
					t.Errorf("%s at %d: the CRL is %x, expected %x", scheme, now, actual.RawTBSRevocationList, expected.RawTBSRevocationList)
				}
				testutil.RequireNoError(t, (&x509.Certificate{PublicKey: key.Public()}).CheckSignature(actual.SignatureAlgorithm, actual.RawTBSRevocationList, actual.Signature))
			}
		}
	}
}

func TestCRLEntriesKeepTheStrongestUnexpiredRevocation(t *testing.T) {
	newEntry := func(index uint64, reason int) crlEntry {
		return crlEntry{serial: mtc.NewSerial(1, index), reason: reason}
	}
	const compromise = sequencerapi.ReasonKeyCompromise
	entries := []crlEntry{newEntry(7, 0), newEntry(6, 4), newEntry(4, 0), newEntry(7, compromise), newEntry(6, 4)}
	if actual := compactCRLEntries(entries, verify.ExpiredSizes{5}); !slices.Equal(actual, []crlEntry{newEntry(6, 4), newEntry(7, compromise)}) {
		t.Errorf("the entries are %v", actual)
	}
}

// The test is not parallel, so it counts only its own allocations.
func TestCRLMemoryIsProportionalToItsSize(t *testing.T) {
	issuer, key := newCRLIssuer(mtc.SchemeMLDSA44)
	entries := make([]crlEntry, 100_000)
	for i := range entries {
		entries[i] = crlEntry{mtc.NewSerial(1, uint64(i)), testTime, testTime, sequencerapi.ReasonKeyCompromise}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	der := testutil.Must(createCRL(issuer, key, state.CRLRecord{ThisUpdate: testTime}, entries, nil))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 3*uint64(len(der))/2 {
		t.Errorf("a CRL of %d bytes allocated %d bytes, expected at most 1.5 times as many", len(der), allocated)
	}
}
