package profile

import (
	"slices"
	"strings"
	"testing"

	zx509 "github.com/zmap/zcrypto/x509"
	"github.com/zmap/zlint/v3"
	"github.com/zmap/zlint/v3/lint"
)

// TestZlint requires exactly the findings that docs/reference/certificate-profile.md explains.
func TestZlint(t *testing.T) {
	policy := newPolicy(t, Config{})
	identifiers := newIdentifiers("*.example.com", "example.com", "xn--bcher-kva.de", "1.1.1.1", "2600::1")
	for keyName, key := range getSupportedKeys() {
		expected := []string{"e_signature_algorithm_not_supported", "n_ct_sct_policy_count_unsatisfied", "w_ext_subject_key_identifier_missing_sub_cert"}
		if strings.HasPrefix(keyName, "ML-DSA") {
			expected = append([]string{"e_algorithm_identifier_improper_encoding", "e_public_key_type_not_allowed"}, expected...)
		}
		for profileName := range policy.Profiles() {
			certificate, err := zx509.ParseCertificate(buildCertificate(t, policy, profileName, identifiers, marshalKey(key)))
			if err != nil {
				t.Fatal(err)
			}
			var findings []string
			for name, result := range zlint.LintCertificate(certificate).Results {
				if result.Status > lint.Pass {
					findings = append(findings, name)
				}
			}
			if slices.Sort(findings); !slices.Equal(findings, expected) {
				t.Errorf("%s with the profile %s: findings %q, expected %q", keyName, profileName, findings, expected)
			}
		}
	}
}
