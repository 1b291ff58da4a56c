package s3test

import (
	"os/exec"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

// StartMinIO runs the program minio until the test ends. Unlike SeaweedFS, it synchronizes its writes.
func StartMinIO(t testing.TB) *Server {
	t.Helper()
	program := testutil.RequireProgram(t, "minio")
	directory := t.TempDir()
	address := testutil.ReserveAddress(t).String()
	var output strings.Builder
	command := exec.Command(program, "server", "--quiet", "--address", address, "data")
	command.Dir, command.Stdout, command.Stderr = directory, &output, &output
	command.Env = []string{
		"HOME=" + directory, "MINIO_ROOT_USER=" + accessKeyID, "MINIO_ROOT_PASSWORD=" + secretAccessKey,
		"MINIO_BROWSER=off", "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off",
	}
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_, _ = command.Process.Kill(), command.Wait()
		if t.Failed() {
			t.Logf("output of minio:\n%s", output.String())
		}
	})
	return createBucket(t, address, command.Process)
}
