package monitor

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"math/big"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// checkStatementProblem expects one problem at the CA, with fragment in its message.
func (f *fixture) checkStatementProblem(kind Kind, fragment string) Event {
	f.t.Helper()
	event := f.checkProblems(string(kind) + " at ca")[kind][0]
	if !strings.Contains(event.Message, fragment) {
		f.t.Errorf("the message is %q, expected %q", event.Message, fragment)
	}
	return event
}

// replaceResponses makes the CA serve change(body) for the paths that start with prefix.
func (f *fixture) replaceResponses(prefix string, change func(body []byte) []byte) {
	f.reader.SetFilter(func(path string, body []byte) []byte {
		if strings.HasPrefix(path, prefix) {
			return change(body)
		}
		return body
	})
}

// serveAlteredList makes the CA serve its current list after change, with the next number and a valid signature.
func (f *fixture) serveAlteredList(change func(*verify.RevocationList)) {
	f.replaceResponses("/revocations", func(body []byte) []byte {
		list, _, err := verify.ParseRevocationHeader(f.ca.Signer.Verifier(), body)
		testutil.RequireNoError(f.t, err)
		list.Number, list.Serials = list.Number+1, new(verify.SerialSet)
		list.Landmarks = verify.SignedLandmarks{append([]mtc.Landmark{{}}, f.log.ListLandmarks()...)}
		change(list)
		header, serials, err := list.Sign(f.ca.Signer)
		testutil.RequireNoError(f.t, err)
		return append(header, serials...)
	})
}

func flipLastBit(body []byte) []byte {
	body[len(body)-1] ^= 1
	return body
}

func listSerialsOfLog1(indexes ...uint64) (serials []mtc.Serial) {
	for _, index := range indexes {
		serials = append(serials, mtc.NewSerial(1, index))
	}
	return serials
}

func listRangeOfLog1(start, end uint64) []mtc.SerialRange {
	return []mtc.SerialRange{{Start: mtc.NewSerial(1, start), End: mtc.NewSerial(1, end)}}
}

func TestWithdrawnRevocationIsReportedOnceWithEvidence(t *testing.T) {
	f := newFixture(t)
	f.reader.Publish(f.log, testlog.View{RevokedSerials: listSerialsOfLog1(3, 7), Revoked: listRangeOfLog1(10, 20)})
	f.checkProblems()
	withoutSerial := testlog.View{RevokedSerials: listSerialsOfLog1(3, 8), Revoked: listRangeOfLog1(10, 30)}
	f.reader.Publish(f.log, withoutSerial)
	event := f.checkStatementProblem(KindInvalidRevocations, "no longer revokes log 1 index 7")
	for path, expected := range map[string]bool{event.EvidenceFile: false, strings.Replace(event.EvidenceFile, "-later", "-earlier", 1): true} {
		if list := testutil.Must(parseSignedList(f.ca.Policy, testutil.Must(os.ReadFile(path)))); list.Serials.Contains(mtc.NewSerial(1, 7)) != expected {
			t.Errorf("%s has the revocation: %t, expected %t", path, !expected, expected)
		}
	}
	f.checkProblems()

	withoutSerial.Revoked = listRangeOfLog1(11, 30)
	f.reader.Publish(f.log, withoutSerial)
	f.checkStatementProblem(KindInvalidRevocations, "no longer revokes the range from log 1 index 10")
}

func TestExpiredRevocationsAndOlderListsAreNoProblem(t *testing.T) {
	f := newFixture(t)
	f.log = f.ca.NewLog(1)
	f.log.Grow(300, "example", time.Now().AddDate(0, 0, -20))
	f.log.AllocateLandmark(time.Now().AddDate(0, 0, -20))
	f.log.Grow(300, "example", time.Now().AddDate(0, 0, -9))
	f.log.Grow(300, "example", time.Now())
	f.log.AllocateLandmark(time.Now())
	f.publishEverywhere(f.log)
	first := testlog.View{ListNumber: 10, RevokedSerials: listSerialsOfLog1(3, 400), Revoked: listRangeOfLog1(290, 310)}
	f.reader.Publish(f.log, first)
	f.checkProblems()
	f.reader.Publish(f.log, testlog.View{
		ListNumber: 20, Expired: verify.ExpiredSizes{300}, RevokedSerials: listSerialsOfLog1(400, 700), Revoked: listRangeOfLog1(300, 310),
		CRL: &testlog.View{ListNumber: 21, RevokedSerials: listSerialsOfLog1(700), Revoked: listRangeOfLog1(300, 310)},
	})
	f.checkProblems()
	f.reader.Publish(f.log, first) // as by a lagging reader
	f.checkProblems()

	f.reader.Publish(f.log, testlog.View{ListNumber: 30, Expired: verify.ExpiredSizes{701}})
	f.checkStatementProblem(KindInvalidRevocations, "omits the revocations below index 701 as expired, but entry 600 is valid")
}

func TestEntriesOfAnInitialLogMayCountAsExpired(t *testing.T) {
	f := newFixture(t)
	f.log.AllocateLandmark(time.Now())
	f.reader.Publish(f.log, testlog.View{Expired: verify.ExpiredSizes{999}})
	f.checkProblems()
	f.reader.Publish(f.log, testlog.View{Expired: verify.ExpiredSizes{1000}})
	f.checkStatementProblem(KindInvalidRevocations, "omits the revocations below index 1000")
}

func TestRevocationListMustBeServedSignedAndCurrent(t *testing.T) {
	f := newFixture(t)
	for range 2 { // without and with a stored list
		f.replaceResponses("/revocations", func([]byte) []byte { return nil })
		f.checkStatementProblem(KindUnavailable, "/revocations")
		f.replaceResponses("/revocations", flipLastBit)
		f.checkStatementProblem(KindInvalidRevocations, "revocation list")
		f.reader.SetFilter(nil)
		f.checkProblems()
	}
	f.reader.Publish(f.log, testlog.View{Time: time.Now().Add(-3 * time.Hour)})
	f.checkStatementProblem(KindLagging, "so relying parties reject it")
}

func TestLandmarksMustAgreeWithTheLogAndTheirEarlierVersions(t *testing.T) {
	f := newFixture(t)
	f.log.AllocateLandmark(time.Now())
	f.log.Grow(100, "example", time.Now())
	f.log.AllocateLandmark(time.Now())
	f.publishEverywhere(f.log)
	f.checkProblems()

	f.replaceResponses("/landmarks", func(body []byte) []byte { return bytes.Replace(body, []byte("1000 "), []byte("999 "), 1) })
	f.checkStatementProblem(KindInvalidLandmark, "/landmarks contradicts revocation list")
	f.replaceResponses("/landmark-proof/", flipLastBit)
	f.checkStatementProblem(KindInvalidLandmark, "/landmark-proof/1-2 gives root")
	f.serveAlteredList(func(list *verify.RevocationList) { list.Landmarks[0] = list.Landmarks[0][:2] })
	f.checkStatementProblem(KindInvalidLandmark, "the latest landmark is 1 instead of 2")

	f.log.Grow(1, "example", time.Now().Add(time.Hour))
	f.log.AllocateLandmark(time.Now())
	f.reader.SetFilter(nil)
	f.publishEverywhere(f.log)
	f.checkStatementProblem(KindInvalidLandmark, "but entry 1100 is valid until")
}

func TestChangedLandmarkContradictsTheEarlierList(t *testing.T) {
	earlier := verify.SignedLandmarks{{{}, {Number: 1, Size: 10, Expiry: 100}, {Number: 2, Size: 20, Expiry: 200}}}
	for expectedError, later := range map[string]verify.SignedLandmarks{
		"":                           {{{Number: 2, Size: 20, Expiry: 200}, {Number: 3, Size: 30, Expiry: 300}}, {{}}},
		"landmark 2 has size 21":     {{{Number: 2, Size: 21, Expiry: 200}}},
		"and expiry 199 instead":     {{{Number: 2, Size: 20, Expiry: 199}}},
		"it has 0 logs instead of 1": {},
	} {
		if err := compareLandmarks(earlier, later); (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("landmarks %v have the error %v, expected %q", later, err, expectedError)
		}
	}
}

func TestStatementBeyondTheLogIsAProblemOnlyAfterTheMaximumLag(t *testing.T) {
	f := newFixture(t)
	f.serveAlteredList(func(list *verify.RevocationList) {
		list.Landmarks[0] = append(list.Landmarks[0], mtc.Landmark{Number: 1, Size: 1001, Expiry: uint64(time.Now().Add(testlog.Lifetime - 2*time.Hour).Unix())})
	})
	f.checkStatementProblem(KindLagging, "need 1001 entries")

	f.reader.SetFilter(nil)
	for _, view := range []testlog.View{{RevokedSerials: listSerialsOfLog1(1000)}, {Revoked: listRangeOfLog1(0, 1001)}} {
		f.config.StateDirectory, f.config.MaxLag = t.TempDir(), time.Hour
		f.reader.Publish(f.log, view)
		f.checkProblems()
		f.config.MaxLag = time.Nanosecond
		f.checkStatementProblem(KindLagging, "need 1001 entries")
	}
	f.log.Grow(1, "example", time.Now())
	f.reader.Publish(f.log, testlog.View{Revoked: listRangeOfLog1(0, 1001)})
	f.config.MirrorURLs = nil
	f.checkProblems()
}

func TestCRLsMustAgreeWithTheRevocationList(t *testing.T) {
	f := newFixture(t)
	serials, ranges := listSerialsOfLog1(5), listRangeOfLog1(10, 20)
	for _, test := range []struct {
		crl      testlog.View
		listAge  time.Duration
		kind     Kind
		fragment string
	}{
		{crl: testlog.View{ListNumber: 9}},
		{crl: testlog.View{ListNumber: 11, RevokedSerials: listSerialsOfLog1(5, 6), Revoked: ranges}},
		{testlog.View{ListNumber: 9, Revoked: ranges}, 90 * time.Minute, KindInvalidRevocations, "log 1 index 5, which is unexpired, but no CRL does"},
		{testlog.View{ListNumber: 11, Revoked: ranges}, 0, KindInvalidRevocations, "log 1 index 5, which is unexpired, but no CRL does"},
		{testlog.View{ListNumber: 11, RevokedSerials: serials}, 0, KindInvalidRevocations, "log 1 index 20, but CRL 0 does not"},
		{testlog.View{ListNumber: 9, RevokedSerials: listSerialsOfLog1(6)}, 0, KindInvalidRevocations, "a CRL revokes log 1 index 6, but the later"},
		{testlog.View{ListNumber: 9, Time: time.Now().AddDate(0, 0, -5)}, 0, KindLagging, "so verifiers reject it"},
	} {
		f.config.StateDirectory = t.TempDir()
		f.reader.Publish(f.log, testlog.View{ListNumber: 10, Time: time.Now().Add(-test.listAge), RevokedSerials: serials, Revoked: ranges, CRL: &test.crl})
		if test.kind == "" {
			f.checkProblems()
		} else {
			f.checkStatementProblem(test.kind, test.fragment)
		}
	}
	f.reader.Publish(f.log, testlog.View{ListNumber: 10, RevokedSerials: serials, Revoked: ranges})
	f.replaceResponses("/15.crl", flipLastBit)
	f.checkStatementProblem(KindInvalidRevocations, "CRL 15")
}

func TestUnchangedStatementsAreNotDownloadedAgain(t *testing.T) {
	f := newFixture(t)
	f.log.AllocateLandmark(time.Now())
	f.publishEverywhere(f.log)
	f.config.Report = func(event Event) error {
		if event.Kind.IsProblem() {
			t.Errorf("unexpected problem: %+v", event)
		}
		return nil
	}
	monitor := testutil.Must(New(f.config))
	testutil.Must(monitor.RunOnce(t.Context()))
	f.publishEverywhere(f.log)
	var headerCount atomic.Int32
	f.reader.SetFilter(func(path string, body []byte) []byte {
		if path == "/revocations/header" {
			headerCount.Add(1)
		} else if path == "/revocations" || strings.HasSuffix(path, ".crl") || strings.HasPrefix(path, "/landmark-proof/") {
			t.Errorf("%s is downloaded again", path)
		}
		return body
	})
	if testutil.Must(monitor.RunOnce(t.Context())); headerCount.Load() != 1 {
		t.Errorf("the header is requested %d times, expected once", headerCount.Load())
	}
}

func TestLandmarkThatNoRefreshObtainsIsAProblem(t *testing.T) {
	f := newFixture(t)
	f.log.AllocateLandmark(time.Now())
	f.publishEverywhere(f.log)
	var requestCount atomic.Int32
	f.replaceResponses("/revocations", func(body []byte) []byte {
		if requestCount.Add(1) > 1 { // Only the monitor's own request succeeds.
			return nil
		}
		return body
	})
	f.checkStatementProblem(KindUnavailable, "a relying party cannot obtain landmark 1")
}

func TestCRLOfAnotherPartitionIsAProblem(t *testing.T) {
	f := newFixture(t)
	scope := []byte("http://ca.example/crl/0.crl")
	for _, tag := range []byte{0x86, 0xa0, 0xa0, 0x30} { // RFC 5280, Section 5.2.5
		scope = append([]byte{tag, byte(len(scope))}, scope...)
	}
	crl := testutil.Must(x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(1), ThisUpdate: time.Now(), NextUpdate: time.Now().AddDate(0, 0, 1),
		ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 28}, Critical: true, Value: scope}},
	}, &x509.Certificate{RawSubject: mtc.MarshalIssuerName(testlog.ID), SubjectKeyId: []byte(testlog.ID), KeyUsage: x509.KeyUsageCRLSign}, f.ca.Key))
	f.replaceResponses("/1.crl", func([]byte) []byte { return crl })
	f.checkStatementProblem(KindInvalidRevocations, "ends in /crl/1.crl")
}
