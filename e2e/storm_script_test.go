package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// Each loopback address stands for one machine.
func TestStormScriptRunsAndChecksAStorm(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), testutil.ReservePorts(t)
	for _, program := range []string{"mtca", "mtca-sim"} {
		testutil.RequireNoError(t, os.Symlink(testcluster.BuildProgram(t, program), filepath.Join(directory, program)))
	}
	roles := []string{
		"source generator mirror", "source generator auditor mirror archive", "sequencer shard mirror frontend", "sequencer shard mirror frontend", "sequencer shard mirror reader resolver",
	}
	var machines strings.Builder
	for index, names := range roles {
		fmt.Fprintf(&machines, "127.0.1.%d %s\n", index+1, names)
	}
	writeText(t, filepath.Join(directory, "machines"), machines.String())
	runStep := func(arguments ...string) string {
		outputs := make([]string, len(roles))
		var group errgroup.Group
		for index := range roles {
			group.Go(func() error {
				host := fmt.Sprint("127.0.1.", index+1)
				output, err := exec.Command("../scripts/storm.py", append(arguments[:len(arguments):len(arguments)], "--programs", directory, "--shards=1", "--peer-timeout=120",
					"--machines", filepath.Join(directory, "machines"), "--host", host, "--directory", filepath.Join(directory, host), fmt.Sprint("--base-port=", basePort))...).CombinedOutput()
				outputs[index] = string(output)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			t.Fatalf("%s ended with %v:\n%s", arguments[0], err, strings.Join(outputs, "\n"))
		}
		return strings.Join(outputs, "\n")
	}
	t.Cleanup(func() { runStep("stop") })

	runStep("populate", "--size=1000")
	runStep("fetch")
	runStep("start")
	startTime := time.Now().Add(20 * time.Second) // The generators must end their setup by then.
	output := runStep("run", fmt.Sprint("--start-at=", startTime.Unix()), "--rate=10", "--warm-up=2", "--duration=5", "--kill=1:sequencer", "--restart-delay=1",
		"--load-flag=--hang-fraction=0", "--load-flag=--order-timeout=20s")
	output += runStep("report", "--duration=5")
	output += runStep("check", "--check-flag=--degraded="+startTime.Add(-time.Hour).Format(time.RFC3339)+"/"+startTime.Add(time.Hour).Format(time.RFC3339))
	for _, expected := range []string{`Killed sequencer-\d`, `\| sequencer\+shard\+reader\+mirror\+resolver \| 1, `, `\| shard-1 \| [1-9]`, `new order +\d`, `passed +ordered-leaves`, `passed +copies-agree .* 6 copies`} {
		if !regexp.MustCompile(expected).MatchString(output) {
			t.Errorf("the output does not match %q:\n%s", expected, output)
		}
	}
}

func TestStormScriptDoesNotWaitForAFileThatNoStepWrites(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeText(t, filepath.Join(directory, "machines"), "127.0.1.1 source generator auditor archive frontend reader sequencer sequencer sequencer shard shard shard mirror mirror mirror mirror mirror\n")
	flags := []string{"--machines", filepath.Join(directory, "machines"), "--host=127.0.1.1", "--directory", directory, fmt.Sprint("--base-port=", testutil.ReservePorts(t)), "--peer-timeout=1"}
	runStep := func(step string) string {
		output, _ := exec.Command("../scripts/storm.py", append(flags, step)...).CombinedOutput() // The caller checks the output.
		return string(output)
	}
	defer runStep("stop")
	for _, test := range [][2]string{{"fetch", "fetch failed on 127.0.1.1: plan.tar"}, {"status", "fetch failed, "}, {"start", "the step fetch is failed, expected done"}} {
		if output := runStep(test[0]); !strings.Contains(output, test[1]) {
			t.Errorf("%s printed %q, expected %q", test[0], output, test[1])
		}
	}
}

func TestStormScriptExamples(t *testing.T) {
	t.Parallel()
	if output, err := exec.Command("python3", "-m", "doctest", "../scripts/storm_outages.py", "../scripts/storm_table.py").CombinedOutput(); err != nil {
		t.Errorf("doctest ended with %v:\n%s", err, output)
	}
}
