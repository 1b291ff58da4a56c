package frontend

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestOnlyAPrivateCAOffersAccountDigest(t *testing.T) {
	keysPath := filepath.Join(t.TempDir(), "keys.txt")
	testutil.RequireNoError(t, os.WriteFile(keysPath, []byte(strings.Repeat("0", 64)), 0o600))
	for suffix, expected := range map[string][]string{"com": nil, "example.com": {"ca.example.com"}} {
		policy, err := profile.New(profile.Config{CAID: testutil.Must(mtc.ParseTrustAnchorID("32473.1")), AllowedSuffixes: []string{suffix}, BlockedKeysFile: keysPath})
		testutil.RequireNoError(t, err)
		settings := Settings{Policy: policy, Meta: acme.DirectoryMeta{CAAIdentities: []string{"CA.example.com"}}}
		settings.describeIssuerNames()
		if !slices.Equal(settings.Meta.IssuerDomainNames, expected) {
			t.Errorf("a CA for %s has the issuerDomainNames %q, expected %q", suffix, settings.Meta.IssuerDomainNames, expected)
		}
	}
}
