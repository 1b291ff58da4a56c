package verify_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func newRevocations(number uint64, serials ...mtc.Serial) *verify.Revocations {
	revocations := &verify.Revocations{Number: number, Time: time.Unix(1_800_000_000, 0).UTC(), Serials: new(verify.SerialSet)}
	for _, serial := range serials {
		revocations.Serials.Add(serial)
	}
	return revocations
}

func signList(t testing.TB, ca *testlog.CA, list *verify.RevocationList) []byte {
	header, serials, err := list.Sign(ca.Signer)
	testutil.RequireNoError(t, err)
	return slices.Concat(header, serials)
}

func parseList(ca *testlog.CA, document []byte) (*verify.RevocationList, error) {
	list, serials, err := verify.ParseRevocationHeader(ca.Policy.CAVerifier(), document)
	if err != nil {
		return nil, err
	}
	return list, list.DecodeSerials(serials, nil)
}

func newTestList() *verify.RevocationList {
	list := &verify.RevocationList{
		Revocations: *newRevocations(7, mtc.NewSerial(1, 10_000_000_000), mtc.NewSerial(2, 0)),
		Ranges:      []mtc.SerialRange{{Start: mtc.NewSerial(1, 5), End: mtc.NewSerial(2, 9)}},
	}
	list.Expired = verify.ExpiredSizes{3, 0}
	list.Landmarks = verify.SignedLandmarks{{{Number: 2, Size: 3, Expiry: 5}, {Number: 3, Size: 9, Expiry: 6}}, {{}}}
	return list
}

func TestEveryByteOfARevocationListIsAuthenticated(t *testing.T) {
	for _, scheme := range []mtc.Scheme{mtc.SchemeMLDSA44, mtc.SchemeEd25519Padded} {
		ca, expected := testlog.NewCA(t, scheme), newTestList()
		document := signList(t, ca, expected)
		list := testutil.Must(parseList(ca, document))
		if !reflect.DeepEqual(list.Landmarks, expected.Landmarks) || list.Number != 7 || !list.Time.Equal(expected.Time) || !slices.Equal(list.Ranges, expected.Ranges) ||
			!slices.Equal(list.Expired, expected.Expired) || list.Serials.Len() != 2 || !list.Serials.Contains(mtc.NewSerial(1, 10_000_000_000)) {
			t.Errorf("%s: the list is %+v, expected %+v", scheme, list, expected)
		}
		for i := range document {
			changed := bytes.Clone(document)
			changed[i] ^= 1
			for _, invalid := range [][]byte{changed, document[:i]} {
				if _, err := parseList(ca, invalid); err == nil {
					t.Fatalf("%s: a list that is changed or cut at byte %d is accepted", scheme, i)
				}
			}
		}
	}
}

func TestStatementIsValidOnlyUnderItsLabel(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeMLDSA44)
	signature := testutil.Must(ca.Signer.SignStatement(mtc.LabelSealedSize, []byte("contents")))
	for label, expected := range map[mtc.StatementLabel]error{mtc.LabelSealedSize: nil, mtc.LabelRevocations: mtc.ErrInvalidSignature} {
		if err := ca.Policy.CAVerifier().VerifyStatement(label, []byte("contents"), signature); !errors.Is(err, expected) {
			t.Errorf("label %q: error is %v, expected %v", label, err, expected)
		}
	}
}

func TestVerifierKeepsTheLaterRevocations(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	log := ca.NewLog(1)
	der := log.BuildStandalone(log.Append(ca.NewEntry("a.example", time.Now())))
	verifier := testutil.Must(ca.Policy.NewVerifier(&verify.Snapshot{Revocations: newRevocations(2, mtc.NewSerial(1, 0))}))
	for _, older := range []*verify.Snapshot{nil, {}, {Revocations: newRevocations(1)}} {
		setErr := verifier.SetSnapshot(older)
		if _, err := verifier.Verify(der, verify.Options{}); setErr == nil || !errors.Is(err, verify.ErrRevoked) {
			t.Errorf("snapshot %+v: SetSnapshot gives error %v, and Verify then %v", older, setErr, err)
		}
	}
}

func TestZeroQuorumMustBeAskedFor(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	if _, err := verify.NewVerifier(&verify.Trust{CACertificate: ca.Trust.CACertificate, Cosigners: ca.Trust.Cosigners}, nil); err == nil {
		t.Error("a Trust with cosigners and no quorum is accepted")
	}
	text := strings.Replace(string(testutil.Must(ca.Trust.Marshal())), `"quorum": 3`, `"quorum": 0`, 1)
	if _, err := verify.ParseTrust([]byte(text)); err == nil {
		t.Error("a trust file with cosigners and a quorum of 0 is accepted")
	}
	log := ca.NewLog(1)
	der := log.BuildCertificate(log.Append(ca.NewEntry("a.example", time.Now())), mtc.Subtree{End: 1}, ca.SelectSigners())
	explicit := testutil.Must(verify.ParseTrust([]byte(strings.Replace(text, `"quorum"`, `"allow_zero_quorum": true, "quorum"`, 1))))
	for _, trust := range []*verify.Trust{explicit, {CACertificate: ca.Trust.CACertificate}} {
		_, err := testutil.Must(verify.NewVerifier(trust, nil)).Verify(der, verify.Options{})
		testutil.RequireNoError(t, err)
	}
}

func FuzzParseRevocations(f *testing.F) {
	ca, list := testlog.NewCA(f, mtc.SchemeEd25519Padded), newTestList()
	document := signList(f, ca, list)
	f.Add(document)
	f.Add(testutil.Must(list.Serials.MarshalBinary()))
	f.Add(mtc.AppendSerialRanges(nil, list.Ranges))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseList(ca, data); err == nil && parsed.Number != list.Number {
			t.Errorf("accepted list %+v, which the CA did not sign", parsed)
		}
		if ranges, err := mtc.ParseSerialRanges(data); err == nil && !bytes.Equal(mtc.AppendSerialRanges(nil, ranges), data) {
			t.Errorf("ranges %v have another encoding", ranges)
		}
		var set, reparsed verify.SerialSet
		if set.UnmarshalBinary(data) == nil {
			if err := reparsed.UnmarshalBinary(testutil.Must(set.MarshalBinary())); err != nil || reparsed.Len() != set.Len() {
				t.Errorf("%d serial numbers become %d, error %v", set.Len(), reparsed.Len(), err)
			}
		}
	})
}

// BenchmarkRevocations revokes count of entryCount consecutive entries, one by one and at random.
func BenchmarkRevocations(b *testing.B) {
	ca, first := testlog.NewCA(b, mtc.SchemeMLDSA44), mtc.NewSerial(1, 10_000_000_000)
	for _, test := range []struct {
		name              string
		count, entryCount int
	}{
		{"none", 0, 1}, {"100k contiguous", 1e5, 1e5}, {"100k of 42M", 1e5, 42e6},
		{"40M contiguous", 40e6, 40e6}, {"40M of 42M", 40e6, 42e6}, {"40M of 80M", 40e6, 80e6}, {"40M of 1G", 40e6, 1e9},
	} {
		b.Run(test.name, func(b *testing.B) {
			list, random := &verify.RevocationList{Revocations: *newRevocations(1)}, rand.New(rand.NewPCG(1, 2))
			for index, remaining := 0, test.count; remaining > 0; index++ {
				if random.IntN(test.entryCount-index) < remaining {
					list.Serials.Add(first + mtc.Serial(index))
					remaining--
				}
			}
			b.Run("sign", func(b *testing.B) {
				var document []byte
				for b.Loop() {
					list.Serials.RemoveExpired(nil)
					document = signList(b, ca, list)
				}
				b.ReportMetric(float64(len(document)), "list-bytes")
			})
			list.Serials.RemoveExpired(nil)
			file := testutil.Must((&verify.Snapshot{Revocations: &list.Revocations}).Marshal())
			b.Run("load", func(b *testing.B) {
				for b.Loop() {
					testutil.Must(ca.Policy.NewVerifier(testutil.Must(verify.ParseSnapshot(file))))
				}
				b.ReportMetric(float64(len(file)), "file-bytes")
			})
			b.Run("look up", func(b *testing.B) {
				for b.Loop() {
					list.Serials.Contains(first + mtc.Serial(random.IntN(test.entryCount)))
				}
			})
		})
	}
}
