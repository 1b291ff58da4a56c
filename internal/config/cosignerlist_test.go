package config

import (
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func newCosignerFixture() (cluster *Cluster, keys map[string]PublicKey, formatMirror func(id, state, operator string) string) {
	key := testutil.Must(NewPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public()))
	keys = testutil.Must(ParseCosignerKeys(append([]byte("# a mirror\r\n"), pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: key.DER()})...)))
	return &Cluster{CA: CA{ID: ID{testutil.Must(mtc.ParseTrustAnchorID("32473.1"))}}}, keys, func(id, state, operator string) string {
		return fmt.Sprintf(`{"base_id": %q, "state_history": [{"state": %q}, {"state": "CANDIDATE"}], "operator_history": [{"name": %q}, {"name": "Own"}],
			"base_url": "https://read.test/", "submission_prefix": "https://write.test/", "realm": "PUBLICLY_TRUSTED", "type": "MIRROR", "key_sha256": %q}`,
			id, state, operator, slices.Collect(maps.Keys(keys))[0])
	}
}

func formatCosignerList(mirrors ...string) []byte {
	return []byte(`{"timestamp": "2027-01-01T00:00:00Z", "version": "2.0.2", "issuers": [{"base_id": "32473.1", "operator_history": [{"name": "Own"}]}],
		"mirrors": [` + strings.Join(mirrors, ",") + "]}")
}

func TestCosignerListSelectsMirrorsByStateRealmAndOperator(t *testing.T) {
	cluster, keys, formatMirror := newCosignerFixture()
	cluster.Cosigners.AffiliatedOperators = []string{"Sister"}
	cluster.Mirrors = []Mirror{{ID: ID{testutil.Must(mtc.ParseTrustAnchorID("32473.9.5"))}, PublicKey: "AAAA"}}
	list, err := cluster.ParseCosignerList(append([]byte("\ufeff"), formatCosignerList(
		formatMirror("32473.2", "USABLE", "Other"), formatMirror("32473.3", "USABLE", "Own"), formatMirror("32473.4", "USABLE", "Sister"),
		formatMirror("32473.5", "QUALIFIED", "Other"), formatMirror("32473.6", "CANDIDATE", "Other"),
		formatMirror("32473.7", "FROZEN", "Other"), formatMirror("32473.8", "REMOVED", "Other"),
		strings.Replace(formatMirror("32473.9", "USABLE", "Other"), realmPublic, realmTest, 1),
		// Each of these gives a warning.
		formatMirror("32473.2", "USABLE", "Other"), formatMirror("32473.9.1", "PAUSED", "Other"), formatMirror("x", "USABLE", "Other"),
		strings.Replace(formatMirror("32473.9.2", "USABLE", "Other"), `"key_sha256": "`, `"key_sha256": "00`, 1),
		strings.Replace(formatMirror("32473.9.3", "USABLE", "Other"), "https://write", "file://write", 1), formatMirror("32473.9.5", "USABLE", "Other"),
	)...), keys)
	testutil.RequireNoError(t, err)
	actual := make(map[string]bool)
	for _, mirror := range list.Mirrors {
		actual[mirror.ID.String()] = mirror.IsUsable
	}
	expected := map[string]bool{"32473.2": true, "32473.3": false, "32473.4": false, "32473.5": false, "32473.6": false}
	if first := list.Mirrors[0]; !maps.Equal(actual, expected) || len(list.Warnings) != 6 || first.URL != "https://write.test" || first.MonitoringURL != "https://read.test" {
		t.Errorf("the list is %+v, expected 6 warnings and the usability %v", list, expected)
	}
}

func TestUnusableCosignerListIsAnError(t *testing.T) {
	cluster, keys, formatMirror := newCosignerFixture()
	usable := formatCosignerList(formatMirror("32473.2", "USABLE", "Other"))
	for expected, data := range map[string][]byte{
		"unexpected EOF":                     usable[:len(usable)-2],
		"invalid character":                  []byte("<html>"),
		"affiliated_operators must name":     []byte(`{"mirrors": []}`),
		"no mirror in the state USABLE":      formatCosignerList(formatMirror("32473.2", "USABLE", "Own"), formatMirror("32473.3", "QUALIFIED", "Other")),
		"keys_file has no key with the hash": []byte(strings.Replace(string(usable), `"key_sha256": "`, `"key_sha256": "00`, 1)),
	} {
		_, err := cluster.ParseCosignerList(data, keys)
		checkErrorMentions(t, err, expected)
	}
}

func FuzzParseCosignerList(f *testing.F) {
	cluster, keys, formatMirror := newCosignerFixture()
	f.Add(formatCosignerList(formatMirror("32473.2", "USABLE", "Other")))
	f.Fuzz(func(t *testing.T, data []byte) {
		list, err := cluster.ParseCosignerList(data, keys)
		if err != nil {
			return
		}
		for _, mirror := range list.Mirrors {
			_, err := mirror.PublicKey.NewVerifier(mirror.ID)
			testutil.RequireNoError(t, err)
		}
	})
}
