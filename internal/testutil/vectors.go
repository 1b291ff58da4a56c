package testutil

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// FindVector returns the path of an external test vector, which is kept in shared/vectors beside the repository.
// It calls SkipUnlessCI if the file is absent.
func FindVector(t testing.TB, name string) string {
	t.Helper()
	_, sourcePath, _, _ := runtime.Caller(0)
	path := filepath.Join(filepath.Dir(sourcePath), "..", "..", "..", "shared", "vectors", name)
	if _, err := os.Stat(path); err != nil {
		SkipUnlessCI(t, "the external test vector is absent: %v", err)
	}
	return path
}
