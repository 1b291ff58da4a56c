package testutil

import (
	"regexp"
	"strconv"
	"testing"
)

// Severity bounds a number in the error of a known issue. Both ends are included.
type Severity struct{ Min, Max float64 }

// ExpectFailure ends a test of a known issue, whose name must start with TestKnownIssue and occur in docs/known-issues.md.
// violation is the result of checking the promise. The test passes only if the regular expression pattern matches
// its whole text, and each capture group has a number within the severity of the same index.
// It therefore fails after a fix, for any other error, and if the bug becomes more or less severe.
func ExpectFailure(t testing.TB, violation error, pattern string, severities ...Severity) {
	t.Helper()
	if violation == nil {
		t.Errorf("expected the failure %q, but the promise holds: make this an ordinary test and update docs/known-issues.md", pattern)
		return
	}
	match := regexp.MustCompile("^(?:" + pattern + ")$").FindStringSubmatch(violation.Error())
	if match == nil {
		t.Errorf("expected the failure %q, but got: %v", pattern, violation)
		return
	}
	numbers := match[1:]
	if len(numbers) != len(severities) {
		t.Errorf("pattern %q has %d capture groups, expected one for each of the %d severities", pattern, len(numbers), len(severities))
		return
	}
	for index, severity := range severities {
		if number, err := strconv.ParseFloat(numbers[index], 64); err != nil || number < severity.Min || number > severity.Max {
			t.Errorf("expected a severity from %v to %v, but got %q in: %v", severity.Min, severity.Max, numbers[index], violation)
			return
		}
	}
	t.Logf("expected failure: %v", violation)
}
