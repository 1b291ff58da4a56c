package provision

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

// interruptAt makes run fail when it writes the file at path, as a crash at that point would end it.
func interruptAt(t *testing.T, path string, run func() ([]string, error)) {
	t.Helper()
	testutil.RequireNoError(t, os.Rename(path, path+".saved"))
	testutil.RequireNoError(t, os.Mkdir(path, 0o700))
	if _, err := run(); err == nil {
		t.Fatalf("writing %s succeeded", path)
	}
	testutil.RequireNoError(t, os.Remove(path))
	testutil.RequireNoError(t, os.Rename(path+".saved", path))
}

func TestRepeatedUpdateListsTheFilesOfAnInterruptedOne(t *testing.T) {
	directory := createCluster(t, loadExample(t))
	update := func() ([]string, error) {
		cluster := loadExample(t)
		cluster.ACME.EvidenceRetentionDays++
		return Update(cluster, directory)
	}
	interruptAt(t, filepath.Join(directory, "reader-2", clusterFile), update)
	for range 2 { // The first repetition ends before it prints the list.
		changed := testutil.Must(update())
		for _, member := range loadExample(t).ListMembers() {
			path := filepath.Join(member.Name, clusterFile)
			if _, err := os.Stat(filepath.Join(directory, path)); err == nil && !slices.Contains(changed, path) {
				t.Fatalf("the changed paths %q are missing %s", changed, path)
			}
		}
	}
	testutil.RequireNoError(t, ConfirmReported(directory))
	if changed := testutil.Must(update()); len(changed) > 0 {
		t.Errorf("the paths %q are listed after their report", changed)
	}
}

func TestRotationContinuesAfterARootWasWrittenWithoutItsKey(t *testing.T) {
	directory := createCluster(t, loadExample(t))
	interruptAt(t, filepath.Join(directory, internalRootKeyFile), func() func() ([]string, error) {
		p := testutil.Must(openProvisioner(directory))
		testutil.RequireNoError(t, p.addInternalRoot())
		return p.write
	}())
	for _, step := range []RotationStep{AddRoot, RenewCertificates, RetireRoots} {
		if _, err := RotateInternalTLS(directory, step); err != nil {
			t.Fatalf("step %s: %v", step, err)
		}
	}
}
