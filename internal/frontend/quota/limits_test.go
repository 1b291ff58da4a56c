package quota

import (
	"strings"
	"testing"
)

func TestCheckNamesEveryInvalidValue(t *testing.T) {
	limits := NewDefaultLimits()
	if err := limits.Check(); err != nil {
		t.Fatal(err)
	}
	limits.FailedValidations.Count = 0
	limits.CertificatesPerDomain.Overrides = map[string]int64{"example.com": -1}
	err := limits.Check()
	for _, expected := range []string{"failed_validations.count = 0", `certificates_per_domain.overrides."example.com" = -1`} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v does not contain %q", err, expected)
		}
	}
}
