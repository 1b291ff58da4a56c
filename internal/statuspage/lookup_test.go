package statuspage

import (
	"bytes"
	"encoding/json/v2"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// newReader returns a reader that responds to each look-up with report or, if it is nil, as for a pruned entry.
func newReader(report *readerapi.EntryReport) rpc.Caller {
	mux := rpc.NewMux()
	readerapi.LookUp.Handle(mux, func(_ *readerapi.SerialRequest, reply func(*readerapi.EntryReport, error)) {
		if report == nil {
			reply(nil, rpc.ErrRejected)
			return
		}
		reply(report, nil)
	})
	return rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
}

func encodePEM(der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: der}))
}

func TestLookupStatesOnlyWhatItVerified(t *testing.T) {
	loop := eventloop.New()
	defer loop.Stop()
	ca := testlog.NewCA(t, mtc.SchemeMLDSA44)
	log := ca.NewLog(1)
	log.Append(ca.NewEntry("first.test", time.Now().Add(-time.Hour)), ca.NewEntry("expired.test", time.Now().AddDate(0, 0, -9)))
	subtree := mtc.Subtree{End: 2}
	der := log.BuildCertificate(0, subtree, ca.SelectSigners(0, 1, 2))
	expiredDER := log.BuildCertificate(1, subtree, ca.SelectSigners(0, 1, 2))
	certificate := testutil.Must(mtc.ParseCertificate(der))
	forged := bytes.Clone(der)
	forged[len(forged)-1] ^= 1 // in the last cosignature
	standalone, relative := encodePEM(der), encodePEM(log.BuildCertificate(0, subtree, nil))
	altered := encodePEM(bytes.Replace(der, []byte("first.test"), []byte("other.test"), 1))

	stale := &readerapi.EntryReport{Entry: certificate.Entry, Landmark: readerapi.LandmarkProof{
		Ready: true, Landmark: 1, Subtree: subtree, SubtreeHash: testutil.Must(certificate.EvaluateProof()), Proof: certificate.Proof.InclusionProof,
	}}
	current, revoked, empty := *stale, *stale, new(readerapi.EntryReport)
	current.IsCurrent = true
	revoked.Status = readerapi.SerialStatus{Revoked: true, Reason: 4}
	type reports = []*readerapi.EntryReport
	for _, test := range []struct {
		name, query         string
		reports             reports
		expectedState       string
		expectedSignerCount int // in the first proof
	}{
		{"current reader", standalone, reports{stale, &current}, "valid", 0},
		{"stale reader", standalone, reports{stale}, "unknown", 0},
		{"stale reader, by serial number", "1/0", reports{stale}, "unknown", 0},
		{"stale reader without the entry", "1/0", reports{empty}, "unknown", 0},
		{"stale reader without the landmark", relative, reports{empty}, "unknown", 0},
		{"one reader knows the revocation", "1/0", reports{stale, &revoked}, "revoked", 0},
		{"altered name", altered, reports{&current}, "invalid", 0},
		{"altered cosignature in a landmark's subtree", encodePEM(forged), reports{&current}, "invalid", 3},
		{"altered name at a pruned index", altered, reports{nil}, "invalid", 0},
		{"expired at a pruned index", encodePEM(expiredDER), reports{nil}, "pruned", 4},
		{"unexpired at a pruned index", standalone, reports{nil}, "unknown", 4},
		{"landmark-relative at a pruned index", relative, reports{nil}, "unknown", 0},
		{"pruned by one reader", standalone, reports{nil, &current}, "valid", 0},
		{"JSON string", fmt.Sprintf(`"certificate": %q,`, standalone), reports{&current}, "valid", 0},
		{"quoted in an e-mail", "> " + strings.ReplaceAll(standalone, "\n", "\n> "), reports{&current}, "valid", 0},
		{"two certificates", standalone + altered, reports{&current}, "the input contains 2 certificates; look up one at a time\n", 0},
	} {
		var readers []rpc.Caller
		for _, report := range test.reports {
			readers = append(readers, newReader(report))
		}
		mux, response := http.NewServeMux(), httptest.NewRecorder()
		Register(mux, Config{Loop: loop, ListCAs: func() []CA { return []CA{{Policy: ca.Policy, Readers: readers}} }})
		mux.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/api/lookup", strings.NewReader(test.query)))
		var result struct {
			State, Detail string
			Proofs        []struct{ Cosigners []string }
		}
		if json.Unmarshal(response.Body.Bytes(), &result, json.MatchCaseInsensitiveNames(true)) != nil {
			result.State = response.Body.String()
		}
		if result.State != test.expectedState || len(result.Proofs) > 0 && len(result.Proofs[0].Cosigners) != test.expectedSignerCount {
			t.Errorf("%s: result = %+v, expected %q with %d signatures", test.name, result, test.expectedState, test.expectedSignerCount)
		}
	}
}

func TestSerialNumbersAreAcceptedAsProgramsPrintThem(t *testing.T) {
	for _, text := range []string{
		"1/23693", " 1 / 23,693\r\n", "log 1, index 23,693", "281474976734349", `"281474976734349"`, "1000000005C8D", "0x1000000005c8d",
		"serial=01000000005C8D\n", "01:00:00:00:00:5c:8d", "Serial Number: 281474976734349 (0x1000000005c8d)", "Serial Number:\n  01:00:00:00:00:5c:8d",
	} {
		if parsed, err := parseQuery([]byte(text)); err != nil || parsed.serial != mtc.NewSerial(1, 23693) {
			t.Errorf("parseQuery(%q) = %v, %v, expected log 1 index 23693", text, parsed, err)
		}
	}
	for _, text := range []string{"", "1/23,69", "23693", "serial="} {
		if parsed, err := parseQuery([]byte(text)); err == nil {
			t.Errorf("parseQuery(%q) = %v, expected an error", text, parsed)
		}
	}
}
