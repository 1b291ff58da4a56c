package verify_test

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const testSnapshot = `{"subtrees": [
{"log_number": 1, "landmark": 2, "start": 8, "end": 13, "hash": "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU="}],
"revoked": [{"log_number": 1, "start": 3, "end": 4}]}
`

// listSavedForms returns text as editors and shells save it.
func listSavedForms(text string) map[string][]byte {
	return map[string][]byte{
		"clean":            []byte(text),
		"CRLF":             []byte(strings.ReplaceAll(text, "\n", "\r\n")),
		"CR":               []byte(strings.ReplaceAll(text, "\n", "\r")),
		"indented":         []byte("  " + strings.ReplaceAll(text, "\n", "\n  ")),
		"byte order mark":  []byte("\ufeff" + text),
		"no final newline": []byte(strings.TrimSpace(text)),
		"UTF-16":           testutil.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte(text))),
	}
}

func encodePEM(der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: der}))
}

func TestSavedFormsOfTrustAndSnapshot(t *testing.T) {
	trust := testlog.NewCA(t, mtc.SchemeMLDSA44).Trust
	for name, data := range listSavedForms(string(testutil.Must(trust.Marshal()))) {
		if parsed, err := verify.ParseTrust(data); err != nil || !reflect.DeepEqual(parsed, trust) {
			t.Errorf("%s: the trust configuration differs, error %v", name, err)
		}
	}
	for name, data := range listSavedForms(testSnapshot) {
		if parsed, err := verify.ParseSnapshot(data); err != nil || parsed.Subtrees[0].Hash != mtc.HashEmpty() || parsed.Revoked[0].End != 4 {
			t.Errorf("%s: snapshot is %+v, error %v", name, parsed, err)
		}
	}
}

func TestDecodeCertificates(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	log := ca.NewLog(1)
	der := log.BuildStandalone(log.Append(ca.NewEntry("a.example", time.Now())))
	inputs := listSavedForms(encodePEM(der))
	inputs["DER"] = der
	inputs["text around"] = []byte("subject=a.example\n" + encodePEM(der) + "end\n")
	inputs["properties and CA"] = []byte(string(mtc.NewStandaloneProperties(testlog.ID).MarshalPEM()) + encodePEM(der) + ca.Trust.CACertificate)
	inputs["joined on one line"] = []byte(strings.TrimSpace(ca.Trust.CACertificate) + encodePEM(der))
	for name, data := range inputs {
		if certificates, err := verify.DecodeCertificates(data); err != nil || len(certificates) != 1 || !bytes.Equal(certificates[0], der) {
			t.Errorf("%s: %d certificates, error %v", name, len(certificates), err)
		}
	}
	for name, text := range map[string]string{
		"empty": "", "only the CA": ca.Trust.CACertificate, "truncated DER": string(der[:100]),
		"second block truncated": encodePEM(der) + encodePEM(der)[:500],
		"first block corrupt":    strings.Replace(encodePEM(der), "MI", "M!", 1) + encodePEM(der),
	} {
		if _, err := verify.DecodeCertificates([]byte(text)); err == nil {
			t.Errorf("%s: the input is accepted", name)
		}
	}
}

func TestUnsafeTrustConfigurationsAreRejected(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	caKey := testutil.Must(x509.MarshalPKIXPublicKey(ca.Signer.Verifier().PublicKey()))
	for expected, mutate := range map[string]func(*verify.Trust){
		`"quorum" is 6`:                      func(trust *verify.Trust) { trust.Quorum = 6 },
		`"quorum" is -1`:                     func(trust *verify.Trust) { trust.Quorum = -1 },
		"32473.2.1 repeats the ID or key":    func(trust *verify.Trust) { trust.Cosigners[1].ID = trust.Cosigners[0].ID },
		"32473.2.2 repeats the ID or key":    func(trust *verify.Trust) { trust.Cosigners[1].PublicKey = trust.Cosigners[0].PublicKey },
		"repeats the ID or key of 32473.1,":  func(trust *verify.Trust) { trust.Cosigners[1].PublicKey = caKey },
		`"public_key" of 32473.2.3 is not a`: func(trust *verify.Trust) { trust.Cosigners[2].PublicKey = nil },
		`"ca_certificate"`:                   func(trust *verify.Trust) { trust.CACertificate = "" },
		"found 2 PEM blocks":                 func(trust *verify.Trust) { trust.CACertificate += trust.CACertificate },
	} {
		trust := *ca.Trust
		trust.Cosigners = slices.Clone(trust.Cosigners)
		mutate(&trust)
		if _, err := verify.ParseTrust(testutil.Must(trust.Marshal())); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q in it", err, expected)
		}
	}
	text := string(testutil.Must(ca.Trust.Marshal()))
	for _, replacement := range []string{`"qourum": 3`, `"quorum": null`, `"quorum": 3, "quorum": 0`} {
		if _, err := verify.ParseTrust([]byte(strings.Replace(text, `"quorum": 3`, replacement, 1))); err == nil || !strings.Contains(err.Error(), "quorum") {
			t.Errorf("%s: error is %v", replacement, err)
		}
	}
}

// encoding/json writes null for an empty list.
func TestSnapshotWithoutSubtreesIsAccepted(t *testing.T) {
	for _, text := range []string{`{"subtrees": []}`, `{"subtrees": null}`} {
		if snapshot, err := verify.ParseSnapshot([]byte(text)); err != nil || len(snapshot.Subtrees) != 0 {
			t.Errorf("%s gives %+v and the error %v", text, snapshot, err)
		}
	}
}

func TestMalformedSnapshotsAreRejected(t *testing.T) {
	for _, replacement := range [][2]string{
		{`"subtrees"`, `"subtree"`}, {`{"subtrees"`, `{"version": 3, "subtrees"`},
		{`{"subtrees"`, `{"revocations": {"number": 1}, "subtrees"`}, {`{"subtrees"`, `{"revocations": {"serials": "AQ=="}, "subtrees"`}, {`"start": 8`, `"start": 7`}, {`"hash"`, `"root"`},
		{`FU=`, ``}, {`"log_number": 1, "landmark"`, `"landmark"`}, {`"end": 4`, `"end": 3`},
		{`="}]`, `="}, {"log_number": 1, "start": 8, "end": 13, "hash": "57DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU="}]`},
	} {
		if _, err := verify.ParseSnapshot([]byte(strings.Replace(testSnapshot, replacement[0], replacement[1], 1))); err == nil {
			t.Errorf("a snapshot with %s in place of %s is accepted", replacement[1], replacement[0])
		}
	}
}

func FuzzParseFiles(f *testing.F) {
	ca := testlog.NewCA(f, mtc.SchemeEd25519Padded)
	f.Add([]byte(testSnapshot))
	f.Add(testutil.Must(ca.Trust.Marshal()))
	f.Add([]byte(encodePEM([]byte{0x30, 0})))
	f.Fuzz(func(t *testing.T, data []byte) {
		if snapshot, err := verify.ParseSnapshot(data); err == nil {
			if reparsed := testutil.Must(verify.ParseSnapshot(testutil.Must(snapshot.Marshal()))); !slices.Equal(reparsed.Subtrees, snapshot.Subtrees) {
				t.Errorf("subtrees %v are encoded as %v", snapshot.Subtrees, reparsed.Subtrees)
			}
		}
		if trust, err := verify.ParseTrust(data); err == nil && trust.Quorum > len(testutil.Must(verify.NewPolicy(trust)).Mirrors()) {
			t.Errorf("quorum %d cannot be reached", trust.Quorum)
		}
		if certificates, err := verify.DecodeCertificates(data); err == nil && len(certificates) == 0 {
			t.Error("no certificate and no error")
		}
	})
}
