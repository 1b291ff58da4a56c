package verify_test

import (
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

func TestEachCANeedsItsOwnID(t *testing.T) {
	first, second := testlog.NewCA(t, mtc.SchemeEd25519Padded), testlog.NewCA(t, mtc.SchemeEd25519Padded)
	first.Trust.FurtherCAs = []verify.FurtherCA{{Certificate: second.Trust.CACertificate}}
	if _, err := verify.NewPolicy(first.Trust); err == nil || !strings.Contains(err.Error(), "repeats the ID or key") {
		t.Errorf("the error is %v, expected the rejection of a new key under the same ID", err)
	}
	for _, parts := range []string{`null`, `{}`, `{"ca_id": "32473.1"}`, `{"ca_id": "32473.3", "further_cas": [{}]}`} {
		_, err := verify.ParseSnapshot([]byte(`{"ca_id": "32473.1", "subtrees": [], "further_cas": [` + parts + `]}`))
		if err == nil || !strings.Contains(err.Error(), `"ca_id" of its own`) {
			t.Errorf("a snapshot with the further CA %s gives the error %v", parts, err)
		}
	}
}
