// Package testutil contains helpers that the tests of several packages share.
package testutil

import (
	"io/fs"
	"os"
	"os/exec"
	"testing"
	"time"
)

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Must returns value, and panics if err is not nil. It is for setup steps that are not under test.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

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

// ReadTree returns the content of every file under directory, by relative path. A directory has empty content.
func ReadTree(t testing.TB, directory string) map[string]string {
	t.Helper()
	files, root := map[string]string{}, os.DirFS(directory)
	err := fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = fs.ReadFile(root, path)
		}
		files[path] = string(content)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}
