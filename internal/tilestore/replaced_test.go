package tilestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
)

func TestDiscardFailsAtItsLimitUntilAStoreIsDeleted(t *testing.T) {
	options := getTestOptions(vfs.NewMem())
	options.ReplacedDirectory = options.Directory + ".discarded"
	for range maxReplacedStores {
		createStore(t, options, newReferenceLog(1))
		testutil.RequireNoError(t, Discard(options))
	}
	createStore(t, options, newReferenceLog(1))
	if err := Discard(options); err == nil {
		t.Fatalf("Discard succeeds with %d replaced stores, expected an error", maxReplacedStores)
	}
	testutil.RequireNoError(t, options.FS.RemoveAll(options.ReplacedDirectory+".2"))
	testutil.RequireNoError(t, Discard(options))
}
