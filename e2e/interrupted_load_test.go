package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// The next landmark is an hour away, and the load would last for two.
func TestInterruptedLoadDoesNotWaitForALandmark(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, "--landmark-interval=1h"), t.TempDir()
	certificatePath, reportPath := filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "report.json")
	simulator := testcluster.BuildProgram(t, "mtca-sim")
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, simulator, "load", "--endpoints", filepath.Join(cluster.Directory, "endpoints.json"),
		"--accounts=5", "--rate=30", "--retry", noWarmUpFlag, "--duration=2h", "--landmark-fraction=1", "--landmark-wait=0s", "--certificate-out", certificatePath, "--json", reportPath)
	testutil.RequireNoError(t, command.Start())
	testutil.WaitUntil(t, 2*time.Minute, func() error {
		_, err := os.Stat(certificatePath)
		return err
	})
	testutil.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
	err := command.Wait()
	if _, statErr := os.Stat(reportPath); statErr != nil {
		t.Errorf("the generator ended with %v, and has no report: %v", err, statErr)
	}
}
