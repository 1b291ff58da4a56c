package profile

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func newPolicy(t testing.TB, config Config) *Policy {
	t.Helper()
	config.CAID = testutil.Must(mtc.ParseTrustAnchorID("32473.1"))
	config.CACertificateURL = "http://log.example.com/ca.der"
	config.CRLURLs = []string{"http://log.example.com/crl/1.crl"}
	if config.BlockedKeysFile == "" {
		config.BlockedKeysFile = writeFile(t, strings.Repeat("00", 32))
	}
	policy, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return policy
}

func newIdentifiers(values ...string) []acme.Identifier {
	var identifiers []acme.Identifier
	for _, value := range values {
		identifierType := acme.IdentifierDNS
		if _, err := netip.ParseAddr(value); err == nil {
			identifierType = acme.IdentifierIP
		}
		identifiers = append(identifiers, acme.Identifier{Type: identifierType, Value: value})
	}
	return identifiers
}

func newP256Key() *ecdsa.PrivateKey {
	return testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
}

func marshalKey(key crypto.Signer) []byte {
	return testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))
}

func writeFile(t testing.TB, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "list.txt")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// checkProblem requires no problem if expectedDetail is empty.
func checkProblem(t *testing.T, subject string, problem *acme.Problem, expectedType acme.ProblemType, expectedDetail string) {
	t.Helper()
	if expectedDetail == "" && problem != nil {
		t.Errorf("%s: unexpected problem %v", subject, problem)
	}
	if expectedDetail != "" && (problem == nil || problem.Type != expectedType || !strings.Contains(problem.Detail, expectedDetail)) {
		t.Errorf("%s: problem %v, expected %s with %q", subject, problem, expectedType, expectedDetail)
	}
}

func TestConfigCheckReportsEveryError(t *testing.T) {
	config := Config{
		AllowedSuffixes: []string{".test"},
		Profiles:        map[string]Profile{"long": {LifetimeHours: 169}, "brief": {LifetimeHours: 5}},
	}
	err := config.Check()
	for _, expected := range []string{`default_profile "standard"`, "profiles.long", "profiles.brief", `".test"`} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v does not mention %s", err, expected)
		}
	}
}

func TestCAForPublicNamesNeedsBlockedKeys(t *testing.T) {
	if err := new(Config).Check(); err == nil || !strings.Contains(err.Error(), "Debian weak keys") {
		t.Errorf("error %v does not mention the Debian weak keys", err)
	}
	for _, config := range []Config{{AllowedSuffixes: []string{"test"}}, {BlockedKeysFile: "keys.txt"}} {
		testutil.RequireNoError(t, config.Check())
	}
}
