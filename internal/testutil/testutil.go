// Package testutil holds helpers that the tests of several packages share.
package testutil

import (
	"os"
	"os/exec"
	"testing"
	"time"
)

// SkipUnlessCI skips a test whose prerequisite is missing. With CI=true it fails the test instead.
func SkipUnlessCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}

// RequireProgram returns the path of the external program name, or calls SkipUnlessCI if it is not on PATH.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		SkipUnlessCI(t, "the program %s is not installed: %v", name, err)
	}
	return path
}

// WaitUntil calls check until it returns nil, and fails the test with the last error after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for interval := time.Millisecond; ; interval = min(2*interval, 100*time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("condition not met within %v: %v", timeout, err)
		}
		time.Sleep(interval)
	}
}
