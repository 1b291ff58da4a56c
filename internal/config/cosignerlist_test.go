package config

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func newListKeys() map[string]PublicKey {
	return map[string]PublicKey{"ab": testutil.Must(NewPublicKey(testutil.Must(mtc.GenerateKey(mtc.SchemeMLDSA44)).Public()))}
}

func formatIssuer(number int, members string) string {
	return fmt.Sprintf(`{"base_id": "32473.%d", "base_url": "https://ca.test/", "realm": "PUBLICLY_TRUSTED", "key_sha256": "AB"%s}`, number, members)
}

func formatList(issuers ...string) []byte {
	return fmt.Appendf(nil, "\ufeff{\"timestamp\": \"2027-01-01T00:00:00Z\",\r\n\"issuers\": [%s]}", strings.Join(issuers, ","))
}

func TestBadEntryOfTheCosignerListAffectsNoOther(t *testing.T) {
	for expected, entry := range map[string]string{
		"earlier entry":        formatIssuer(1, ""),
		"key_sha256":           strings.Replace(formatIssuer(2, ""), "AB", "CD", 1),
		"base_url":             strings.Replace(formatIssuer(2, ""), "https", "file", 1),
		"base_id":              formatIssuer(-2, ""),
		"safe_to_prune_before": formatIssuer(2, `, "safe_to_prune_before": -1`),
		"min_log_number":       formatIssuer(2, `, "min_log_number": "x"`),
	} {
		list := testutil.Must(parseCosignerList(formatList(formatIssuer(1, ""), entry), newListKeys(), realmPublic))
		if len(list.Issuers) != 1 || len(list.Warnings) != 1 || !strings.Contains(list.Warnings[0], expected) {
			t.Errorf("the list is %+v, expected one CA and a warning about %s", list, expected)
		}
	}
	if _, err := parseCosignerList(formatList(formatIssuer(1, "")), newListKeys(), realmTest); err == nil {
		t.Error("a list without a CA in the realm is accepted")
	}
}

func TestPruningLimitFollowsTheCosignerList(t *testing.T) {
	limit := mtc.NewSerial(2, 500)
	node := &Node{CosignerList: testutil.Must(parseCosignerList(formatList(
		formatIssuer(1, fmt.Sprintf(`, "safe_to_prune_before": "%d"`, limit)), formatIssuer(2, fmt.Sprintf(`, "safe_to_prune_before": %d`, limit)),
		formatIssuer(3, fmt.Sprintf(`, "safe_to_prune_before": %d`, limit)), formatIssuer(4, ""), formatIssuer(5, `, "safe_to_prune_before": null`),
	), newListKeys(), realmPublic))}
	checkLimits := func(expected ...uint64) {
		t.Helper()
		for index := range expected {
			if actual := node.GetPruningLimit(testutil.Must(mtc.ParseTrustAnchorID(fmt.Sprint("32473.", index+1))), 2); actual != expected[index] {
				t.Errorf("CA %d has the limit %d, expected %d", index+1, actual, expected[index])
			}
		}
	}
	checkLimits(500, 500, 500, 0, 0, 0)
	if warnings := node.CosignerList.Warnings; len(warnings) > 0 {
		t.Errorf("the list has the warnings %q", warnings)
	}
	node.Storage.SafeToPruneBefore = map[string]uint64{"32473.2": uint64(limit - 1), "32473.3": uint64(limit + 1), "32473.5": uint64(mtc.NewSerial(3, 0))}
	checkLimits(500, 499, 500, 0, math.MaxUint64, 0)
}

func TestFrozenOrRemovedMirrorStaysFrozen(t *testing.T) {
	for members, expected := range map[string]bool{
		`, "state_history": [{"state": "USABLE"}, {"state": "FROZEN"}]`:   false,
		`, "state_history": [{"state": "REMOVED"}, {"state": "FROZEN"}]`:  true,
		`, "state_history": [{"state": "FROZEN"}], "operator_history": 1`: true,
	} {
		document := fmt.Appendf(nil, `{"issuers": [%s], "mirrors": [%s]}`, formatIssuer(1, ""), formatIssuer(2, members))
		node := &Node{
			Mirror:       &MirrorSettings{ID: ID{testutil.Must(mtc.ParseTrustAnchorID("32473.2"))}},
			CosignerList: testutil.Must(parseCosignerList(document, newListKeys(), realmPublic)),
		}
		if isFrozen := testutil.Must(node.LoadAcceptedCAs())[0].Frozen; isFrozen != expected {
			t.Errorf("with the members %s, frozen is %v", members, isFrozen)
		}
	}
}

func TestChangedKeyOfAListedCAAffectsNoOther(t *testing.T) {
	loadCAs := func(issuers ...string) []AcceptedCA {
		node := &Node{Mirror: new(MirrorSettings), CosignerList: testutil.Must(parseCosignerList(formatList(issuers...), newListKeys(), realmPublic))}
		return testutil.Must(node.LoadAcceptedCAs())
	}
	previous, cas := loadCAs(formatIssuer(1, "")), loadCAs(formatIssuer(1, ""), formatIssuer(2, ""))
	if warnings := KeepListedKeys(cas, previous); len(warnings) != 1 || cas[0].Verifier != previous[0].Verifier || cas[1].Verifier.ID().String() != "32473.2" {
		t.Errorf("the CAs are %+v with the warnings %q, expected the earlier key for the first", cas, warnings)
	}
}

func FuzzParseCosignerList(f *testing.F) {
	keys := newListKeys()
	f.Add(formatList(formatIssuer(1, `, "safe_to_prune_before": "5", "min_log_number": 9, "state_history": [{"state": "FROZEN"}]`)))
	f.Fuzz(func(t *testing.T, data []byte) {
		list, err := parseCosignerList(data, keys, realmPublic)
		if err != nil {
			return
		}
		for _, ca := range testutil.Must((&Node{Mirror: new(MirrorSettings), CosignerList: list}).LoadAcceptedCAs()) {
			if len(ca.LogNumbers) == 0 || ca.Verifier == nil {
				t.Errorf("the CA is %+v, expected a key and a log", ca)
			}
		}
	})
}
