package testutil

import (
	"strings"
	"testing"
)

// ExpectFailure ends a test of a known issue, whose name must start with TestKnownIssue and occur in README.md.
// violation is the result of checking the promise. The test passes only if its text contains symptom, so it fails
// both after a fix and for any other error.
func ExpectFailure(t testing.TB, violation error, symptom string) {
	t.Helper()
	switch {
	case violation == nil:
		t.Errorf("expected the failure %q, but the promise holds: make this an ordinary test and update README.md", symptom)
	case symptom == "" || !strings.Contains(violation.Error(), symptom):
		t.Errorf("expected the failure %q, but got: %v", symptom, violation)
	default:
		t.Logf("expected failure: %v", violation)
	}
}
