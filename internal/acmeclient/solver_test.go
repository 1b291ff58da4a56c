package acmeclient

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

func TestWebrootIsReadableUnderAnyUmask(t *testing.T) {
	root := t.TempDir()
	testutil.RequireNoError(t, os.Chmod(root, 0o750))
	defer syscall.Umask(syscall.Umask(0o077))
	remove := testutil.Must(WebrootSolver{Directory: root}.Present(t.Context(), acme.Identifier{}, "token", "key"))
	defer remove()
	for path, expected := range map[string]os.FileMode{".": 0o750, ".well-known": 0o755, HTTP01PathPrefix: 0o755, HTTP01PathPrefix + "token": 0o644} {
		if mode := testutil.Must(os.Stat(filepath.Join(root, path))).Mode().Perm(); mode != expected {
			t.Errorf("%s has mode %o, expected %o", path, mode, expected)
		}
	}
}
