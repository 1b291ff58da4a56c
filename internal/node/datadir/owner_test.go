package datadir

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testutil"
)

func TestOwnerStampSurvivesFlippedBit(t *testing.T) {
	directory := t.TempDir()
	own := NewOwner(&config.Node{Name: "shard-1-2", Role: config.RoleShard}, "key")
	if err := checkOwner(directory, own, true); err != nil {
		t.Fatal(err)
	}
	// The two names differ in one bit.
	if checkOwner(directory, NewOwner(&config.Node{Name: "shard-1-3", Role: config.RoleShard}, "key"), true) == nil {
		t.Fatal("shard-1-3 accepted the directory of shard-1-2")
	}
	path := filepath.Join(directory, ownerFileName)
	stamp, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for index := range stamp {
		corrupt := bytes.Clone(stamp)
		corrupt[index] ^= 1 << (index % 8)
		if err := os.WriteFile(path, corrupt, 0o644); err != nil {
			t.Fatal(err)
		}
		if err := checkOwner(directory, own, true); err != nil {
			t.Fatalf("%q: %v", corrupt, err)
		}
		if repaired, err := os.ReadFile(path); !bytes.Equal(repaired, stamp) {
			t.Fatalf("%q became %q, error %v", corrupt, repaired, err)
		}
	}
}

func TestDataWithCorruptOwnerStampIsSetAside(t *testing.T) {
	own := NewOwner(&config.Node{Name: "shard-1-2", Role: config.RoleShard}, "key")
	for _, stamp := range []string{"", "{}", `{"version":1,"na`, "\x00\x00"} {
		directory := t.TempDir()
		for name, contents := range map[string]string{ownerFileName: stamp, "raft": "data"} {
			if err := os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := lockAndCheck(directory, own, nil); !errors.Is(err, errOwnerCorrupt) {
			t.Fatalf("%q: an offline command has the error %v, expected %v", stamp, err, errOwnerCorrupt)
		}
		lock, err := lockAndCheck(directory, own, func(error) error { return renameUnownedData(directory, ".superseded-1") })
		if err != nil {
			t.Fatalf("%q: %v", stamp, err)
		}
		lock.Close()
		kept, err := os.ReadFile(filepath.Join(directory, "raft.superseded-1"))
		if err := errors.Join(err, checkOwner(directory, own, true)); err != nil || string(kept) != "data" {
			t.Errorf("%q: the renamed file contains %q, with error %v", stamp, kept, err)
		}
	}
}

func TestOwnerStampWithOwnChecksumIsRepaired(t *testing.T) {
	directory, own := t.TempDir(), NewOwner(&config.Node{Name: "shard-1-2", Role: config.RoleShard}, "key")
	corrupt := own
	corrupt.Name = "shard-1-1" // It differs in two bits.
	if err := errors.Join(checkOwner(directory, corrupt, true), checkOwner(directory, own, true)); err != nil {
		t.Fatal(err)
	}
	if stamp, err := os.ReadFile(filepath.Join(directory, ownerFileName)); !bytes.Contains(stamp, []byte(own.Name)) {
		t.Errorf("the stamp is %q with error %v, expected the name %q", stamp, err, own.Name)
	}
}

func TestOwnerStampOfAnEarlierFormatIsMigrated(t *testing.T) {
	directory, own := t.TempDir(), NewOwner(&config.Node{Name: "shard-1-2", Role: config.RoleShard}, "key")
	path := filepath.Join(directory, ownerFileName)
	for _, version := range []int{1, 3} {
		earlier := testutil.Must(own.withVersion(version).marshalStamp())
		corrupt := bytes.Clone(earlier)
		corrupt[0] ^= 1
		testutil.RequireNoError(t, errors.Join(os.WriteFile(path, corrupt, 0o644), checkOwner(directory, own, true)))
		if stamp := testutil.Must(os.ReadFile(path)); !bytes.Equal(stamp, earlier) {
			t.Fatalf("the stamp is %q after a check, expected %q", stamp, earlier)
		}
		testutil.RequireNoError(t, migrateOwner(directory, own))
		if stamp := testutil.Must(os.ReadFile(path)); !bytes.HasPrefix(stamp, []byte(`{"version":4,`)) {
			t.Fatalf("the stamp is %q after the migration, expected version 4", stamp)
		}
	}
	testutil.RequireNoError(t, writeOwner(directory, own.withVersion(5)))
	if err := checkOwner(directory, own, true); err == nil || !strings.Contains(err.Error(), "has format version 5") {
		t.Errorf("checkOwner returned %v, expected a rejection of version 5", err)
	}
}

func TestOfflineLockReportsAFlippedBitAndWritesNothing(t *testing.T) {
	directory, own := t.TempDir(), NewOwner(&config.Node{Name: "shard-1-2", Role: config.RoleShard}, "key")
	path, corrupt := filepath.Join(directory, ownerFileName), testutil.Must(own.marshalStamp())
	corrupt[len(corrupt)-8] ^= 1
	testutil.RequireNoError(t, os.WriteFile(path, corrupt, 0o644))
	if _, err := Lock(directory, own, false); !errors.Is(err, errOwnerCorrupt) {
		t.Errorf("the error is %v, expected %v", err, errOwnerCorrupt)
	}
	if stamp := testutil.Must(os.ReadFile(path)); !bytes.Equal(stamp, corrupt) {
		t.Errorf("the stamp is %q, expected the unchanged %q", stamp, corrupt)
	}
}
