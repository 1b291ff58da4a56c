package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"heliotrope.example/mtca/internal/config"
)

func TestOwnerStampSurvivesFlippedBit(t *testing.T) {
	directory, nodeKeys := t.TempDir(), &keys{identity: "key"}
	own := newOwner(&config.Node{Name: "shard-1-2", Role: config.RoleShard}, nodeKeys)
	if err := checkOwner(directory, own); err != nil {
		t.Fatal(err)
	}
	// The two names differ in one bit.
	if checkOwner(directory, newOwner(&config.Node{Name: "shard-1-3", Role: config.RoleShard}, nodeKeys)) == nil {
		t.Fatal("shard-1-3 accepted the directory of shard-1-2")
	}
	path := filepath.Join(directory, ownerFileName)
	stamp, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for index := range stamp {
		damaged := bytes.Clone(stamp)
		damaged[index] ^= 1 << (index % 8)
		if err := os.WriteFile(path, damaged, 0o644); err != nil {
			t.Fatal(err)
		}
		if err := checkOwner(directory, own); err != nil {
			t.Fatalf("%q: %v", damaged, err)
		}
		if repaired, err := os.ReadFile(path); !bytes.Equal(repaired, stamp) {
			t.Fatalf("%q became %q, error %v", damaged, repaired, err)
		}
	}
}
