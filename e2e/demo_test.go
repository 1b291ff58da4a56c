package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// TestDemo runs the script of `make run`, and then each command that it suggests.
func TestDemo(t *testing.T) {
	t.Parallel()
	program, basePort, directory := testcluster.BuildProgram(t, "mtca"), testutil.ReservePorts(t), t.TempDir()
	logPath := filepath.Join(directory, "demo.log")
	demo, err := devcluster.StartProcess([]string{
		"../scripts/run-demo.sh", program, directory, strconv.Itoa(basePort), strconv.Itoa(basePort + testcluster.FreePortOffset),
	}, logPath)
	testutil.RequireNoError(t, err)
	defer demo.Stop(testcluster.Timeout)
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		if output := readText(t, logPath); !strings.HasSuffix(output, "\nCtrl-C stops the cluster.\n") {
			return errors.New(output)
		}
		return nil
	})
	output, suggestions, _ := strings.Cut(readText(t, logPath), "Try next")
	if !strings.Contains(output, "standalone.pem: valid") {
		t.Fatalf("the demo verified no certificate:\n%s", output)
	}
	commands := regexp.MustCompile(`(?m)^  .*$`).FindAllString(suggestions, -1)
	if output := runProgram(t, directory, "sh", "-ec", strings.Join(commands, "\n")); !strings.Contains(output, "landmark.pem: valid") {
		t.Fatalf("the suggested commands verified no landmark-relative certificate:\n%s", output)
	}

	demo.Signal(syscall.SIGINT)
	<-demo.Exited
	if _, err := os.Stat(filepath.Join(directory, devcluster.EndpointsFile)); err == nil || !demo.GetState().Success() {
		t.Errorf("after SIGINT the demo ended with %v and endpoints.json gave %v; expected success and no file", demo.GetState(), err)
	}
}
