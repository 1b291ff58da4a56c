package simenv

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func readContent(t *testing.T, fileSystem vfs.FS) string {
	t.Helper()
	opened, err := fileSystem.Open("/file")
	if err != nil {
		return "missing"
	}
	content, err := io.ReadAll(opened)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// startWithFile returns a machine with an open file that durably stores "a".
func startWithFile(t *testing.T, seed uint64) (*Machine, vfs.File) {
	t.Helper()
	machine := NewEnvironment(seed, nil).AddMachine("machine", "", func(*Process) func() { return nil })
	machine.Start()
	created, createErr := machine.Process().FS.Create("/file", vfs.WriteCategoryUnspecified)
	directory, openErr := machine.Process().FS.OpenDir("/")
	if err := errors.Join(createErr, openErr, writeString(created, "a"), created.Sync(), directory.Sync()); err != nil {
		t.Fatal(err)
	}
	return machine, created
}

func writeString(w io.Writer, text string) error {
	_, err := io.WriteString(w, text)
	return err
}

func TestPowerLossKeepsSynchronizedDataAndAnyPartOfTheRest(t *testing.T) {
	seen := make(map[string]bool)
	for seed := range uint64(50) {
		machine, file := startWithFile(t, seed)
		if err := writeString(file, "bc"); err != nil {
			t.Fatal(err)
		}
		machine.CutPower()
		if writeString(file, "d") == nil {
			t.Fatal("a dead process wrote to its disk")
		}
		machine.Start()
		seen[readContent(t, machine.Process().FS)] = true
	}
	if len(seen) != 3 || !seen["a"] || !seen["ab"] || !seen["abc"] {
		t.Errorf("contents after power loss = %v, expected a, ab and abc", seen)
	}
}

func TestDataOfAFailedSyncNeverBecomesDurable(t *testing.T) {
	machine, file := startWithFile(t, 1)
	backup, writeErr := machine.Disk.Clone(), writeString(file, "b")
	machine.Disk.Intercept = func(Operation, string) (func(), error) { return nil, syscall.EIO }
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error = %v, expected the injected one", err)
	}
	machine.Disk.Intercept = nil
	if err := errors.Join(writeErr, writeString(file, "c"), file.Sync()); err != nil {
		t.Fatal(err)
	}
	machine.Disk.FlipBit("/file", 1)
	contents := [3]string{readContent(t, machine.Process().FS), readContent(t, machine.Disk.MountDurableCopy()), readContent(t, backup.MountDurableCopy())}
	if expected := [3]string{"cbc", "c\x00c", "a"}; contents != expected {
		t.Errorf("readable, durable and backed-up contents = %q, expected %q", contents, expected)
	}
}
