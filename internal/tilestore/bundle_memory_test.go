package tilestore

import (
	"bytes"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

// Entries with the same key and names compress far better than typical ones.
func TestCompressibleBundleIsDecompressedIntoOneBuffer(t *testing.T) {
	expected := bytes.Repeat([]byte("entry"), 10_000)
	data := testutil.Must(DecompressBundle(AppendGzipMember(nil, expected)))
	if !bytes.Equal(data, expected) || cap(data) != len(expected)+bytes.MinRead {
		t.Errorf("the result has %d bytes in a buffer of %d, expected %d in one of %d", len(data), cap(data), len(expected), len(expected)+bytes.MinRead)
	}
}
