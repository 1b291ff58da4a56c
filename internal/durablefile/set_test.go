package durablefile

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestWriteSetShowsOldOrNewFilesAfterEachStep(t *testing.T) {
	before := map[string]string{"key": "old key", "certificate": "old certificate", "removed": "old", "other": "same"}
	after := map[string]string{"key": "new key", "certificate": "new certificate", "added": "", "other": "same"}
	files := Set{"key": {[]byte("new key"), 0o600}, "certificate": {[]byte("new certificate"), 0o644}, "removed": nil, "absent": nil, "added": {nil, 0o644}}
	totalCount := len(listSetSteps("", files))
	for stepCount := range totalCount + 1 {
		directory, expected := t.TempDir(), before
		if stepCount >= totalCount-1 {
			expected = after
		}
		checkState := func(stage string, err error) {
			t.Helper()
			actual := map[string]string{}
			for _, name := range []string{"key", "certificate", "removed", "absent", "added", "other"} {
				if content, err := os.ReadFile(filepath.Join(directory, name)); err == nil {
					actual[name] = string(content)
				}
			}
			if info, _ := os.Stat(filepath.Join(directory, "key")); err != nil || !maps.Equal(actual, expected) || info.Mode() != 0o600 {
				t.Fatalf("%s after %d steps: files are %q, error %v; expected %q and a private key file", stage, stepCount, actual, err, expected)
			}
		}
		for name, content := range before {
			if err := Write(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		for _, step := range listSetSteps(directory, files)[:stepCount] {
			if err := step(); err != nil {
				t.Fatal(err)
			}
		}
		checkState("crash", nil)
		checkState("recovery", RecoverSet(directory))
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			if _, isExpected := expected[entry.Name()]; !isExpected || !entry.Type().IsRegular() {
				t.Errorf("recovery after %d steps leaves %v", stepCount, entry)
			}
		}
		expected = after
		checkState("repetition", WriteSet(directory, files))
	}
}

func TestFailedReadlinkDeletesNoFile(t *testing.T) {
	directory := t.TempDir()
	steps := listSetSteps(directory, Set{"key": {[]byte("only copy"), 0o600}})
	for _, step := range steps[:len(steps)-1] {
		if err := step(); err != nil {
			t.Fatal(err)
		}
	}
	if err := recoverSet(directory, func(string) (string, error) { return "", syscall.EIO }); !errors.Is(err, syscall.EIO) {
		t.Errorf("the error is %v, expected EIO", err)
	}
	if err := RecoverSet(directory); err != nil {
		t.Fatal(err)
	}
	if content, err := os.ReadFile(filepath.Join(directory, "key")); string(content) != "only copy" {
		t.Errorf("the file contains %q, error %v", content, err)
	}
}
