//go:build !race

package tuning

import (
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/testutil"
)

// The limit needs a process of its own. It would also count the race detector's mappings.
func TestAdviseHeapFitsADataLimitOfTheThirdRelease(t *testing.T) {
	const variable, dataLimit = "MTCA_TEST_LIMITS_DATA", 1_500_000_000
	if os.Getenv(variable) != "" {
		testutil.RequireNoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: dataLimit, Max: dataLimit}))
		AdviseHeap()
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1", "GOMAXPROCS=2")
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("the process failed with %v, expected success:\n%.500s", err, output)
	}
}
