package main

import (
	"os"
	"path/filepath"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func TestSnapshotRunKeepsTheFileOfAnOverlappingRun(t *testing.T) {
	command := &snapshotCommand{Out: filepath.Join(t.TempDir(), "snapshot.json")}
	for _, newer := range []string{"created", "replaced"} {
		original, _ := os.Stat(command.Out) // Both runs start from this file, or from none.
		testutil.RequireNoError(t, command.replaceOutput(original, []byte(newer)))
		err := command.replaceOutput(original, []byte("older"))
		if content := string(testutil.Must(os.ReadFile(command.Out))); err == nil || content != newer {
			t.Errorf("the slower run has the error %v and leaves %q, expected an error and %q", err, content, newer)
		}
	}
}

func TestSnapshotIsWrittenToTheTargetOfALink(t *testing.T) {
	target, command := filepath.Join(t.TempDir(), "target.json"), snapshotCommand{Out: filepath.Join(t.TempDir(), "link.json")}
	testutil.RequireNoError(t, os.Symlink(target, command.Out))
	testutil.RequireNoError(t, command.replaceOutput(nil, []byte("new")))
	if content, err := os.ReadFile(target); string(content) != "new" {
		t.Errorf("the target contains %q, error %v", content, err)
	}
}
