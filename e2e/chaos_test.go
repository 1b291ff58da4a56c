package e2e

import (
	"encoding/json/v2"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/sim/check"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

const noWarmUpFlag = "--warm-up=0s"

// runSimulator runs a command of mtca-sim that starts its own cluster, and decodes its JSON report.
func runSimulator(t *testing.T, report any, arguments ...string) {
	t.Helper()
	program, simulator := testcluster.BuildProgram(t, "mtca"), testcluster.BuildProgram(t, "mtca-sim")
	path := filepath.Join(t.TempDir(), "report.json")
	command := exec.Command(simulator, append(arguments, "--program", program, "--json", path,
		fmt.Sprint("--base-port=", testutil.ReservePorts(t)))...)
	if !slices.Contains(arguments, "--rate") {
		command.Args = append(command.Args, "--rate=50", "--accounts=20")
	}
	if !slices.Contains(arguments, noWarmUpFlag) {
		command.Args = append(command.Args, "--warm-up=1s")
	}
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	encoded, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, json.Unmarshal(encoded, report))
}

func TestMixedLoad(t *testing.T) {
	t.Parallel()
	var report load.Report
	profiles := t.TempDir()
	runSimulator(t, &report, "load", "--dev", "--dev-flag=--landmark-interval=2s", "--duration=4s", "--retry", "--order-timeout=90s",
		"--account-keys=p256,p384,rsa2048,rsa4096", "--certificate-keys=p256,p384,rsa2048,rsa3072,rsa4096,mldsa44,mldsa65,mldsa87",
		"--name-counts=1=3,4", "--clients=http1,http2,new", "--reuse-fraction=0.3", "--reuse-sites=20", "--fail-fraction=0.1",
		"--landmark-fraction=0.5", "--flood-rate=5", "--lazy-accounts", "--profile-nodes", profiles)
	for name, tally := range map[string]load.Tally{"orders": report.Orders, "flood": report.Flood, "landmarks": report.Landmarks} {
		if tally.CountMisses() > 0 || tally.Outcomes[load.OutcomeIssued] == 0 {
			t.Errorf("%s have the outcomes %v; first errors: %q", name, tally.Outcomes, report.Examples)
		}
	}
	if !report.ProofsVerified || report.ReusedAuthorizations == 0 || report.Failing.Outcomes[load.OutcomeExpectedFailure] == 0 || report.Failing.CountMisses() > 0 {
		t.Errorf("proofs verified: %v, reused: %d, failing orders: %v", report.ProofsVerified, report.ReusedAuthorizations, report.Failing.Outcomes)
	}
	for name := range report.Nodes {
		if profile, err := os.ReadFile(filepath.Join(profiles, name+".pprof")); len(profile) == 0 {
			t.Errorf("%s has no profile: %v", name, err)
		}
	}
	for _, role := range []string{"frontend", "shard", "sequencer", "reader", "mirror", load.GeneratorRole} {
		if usage := report.Summary.Roles[role]; usage.Nodes == 0 || usage.PeakMemoryBytes == 0 {
			t.Errorf("usage of %s is %+v", role, usage)
		}
	}
}

func TestCheckVerifiesRecordedLandmarkCertificates(t *testing.T) {
	t.Parallel()
	script, directory := filepath.Join(t.TempDir(), "script.txt"), filepath.Join(t.TempDir(), "run")
	testutil.RequireNoError(t, os.WriteFile(script, []byte("sleep 3s\n"), 0o644))
	var result chaos.Result
	runSimulator(t, &result, "chaos", "--script", script, "--directory", directory, "--correctness-only",
		"--dev-flag=--landmark-interval=1s", "--landmark-fraction=1", "--order-timeout=90s")
	recordCount := 0
	for record, err := range history.ReadFile(filepath.Join(directory, chaos.HistoryDirectory, "clients-0"+history.Extension)) {
		if testutil.RequireNoError(t, err); record.Certificate != nil && record.Certificate.LandmarkRelative {
			recordCount++
		}
	}
	hasPassed := slices.ContainsFunc(result.Promises, func(checkResult check.Result) bool {
		return checkResult.Promise == check.Certificates && checkResult.Outcome == check.Passed
	})
	if recordCount == 0 || !hasPassed {
		t.Errorf("the history has %d landmark-relative certificates, expected some, and the verdicts %+v", recordCount, result.Promises)
	}
}

func runScenario(t *testing.T, name string, flags ...string) (result chaos.Result) {
	runSimulator(t, &result, append([]string{"chaos", "--scenario", name, "--short", "--correctness-only", "--source=.."}, flags...)...)
	if len(result.Faults) == 0 && result.Capacity == 0 || len(result.Results) == 0 || len(result.Promises) == 0 {
		t.Errorf("the run has %d faults, a measured capacity of %.0f, %d verdicts and %d promises",
			len(result.Faults), result.Capacity, len(result.Results), len(result.Promises))
	}
	return result
}

// listScenarios returns the names of the scenarios that overload the cluster, or of the others without greedy clients.
func listScenarios(isOverload bool) []string {
	return slices.DeleteFunc(chaos.ListScenarioNames(), func(name string) bool {
		scenario := testutil.Must(chaos.NewScenario(name, chaos.ScenarioOptions{Short: true}))
		return scenario.GreedyDivisor != 0 || (scenario.Demand != nil) != isOverload
	})
}

func TestChaosScenarios(t *testing.T) {
	t.Parallel()
	for _, name := range listScenarios(false) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := chaos.CheckClockFaults(); err != nil && name == "wrong-clocks" {
				testutil.SkipUnlessCI(t, "%v", err)
			}
			if strings.HasSuffix(name, "-backlog") {
				testutil.RequireProgram(t, "certbot")
			}
			runScenario(t, name)
		})
	}
}

// The other scenarios run at 50 orders/s, where a fault finds few requests in progress and no queue. This one takes the whole
// machine, at about half of its capacity. On a slower machine orders are late or rejected, which it accepts.
func TestLeaderFaultsUnderHeavyLoad(t *testing.T) {
	const ratePerCore, maxRate = 150, 2400
	rate := min(ratePerCore*runtime.GOMAXPROCS(0), maxRate)
	result := runScenario(t, "leader-faults", "--rate", strconv.Itoa(rate), "--accounts=1000")
	t.Logf("outcomes at %d orders/s: %v", rate, result.Load.Orders.Outcomes)
}

// One CPU for a whole cluster keeps its capacity far below what the generator can offer.
func TestOverloadScenarios(t *testing.T) {
	names, cpus := listScenarios(true), listCPUs(t)
	for index, name := range names {
		t.Run(name, func(t *testing.T) {
			cpu := cpus[0]
			if len(cpus) >= len(names)*coresPerTest {
				t.Parallel()
				cpu = cpus[index*coresPerTest]
			}
			// Without a rejection, the generator's own bound would have kept the overload from the server.
			// The orders of a warm-up, which do not count, could occupy that bound for the whole run.
			maxInFlight, rejection := "4000", load.OutcomeRejected
			if name == "overload-connections" { // It must fill the queue of handshakes.
				maxInFlight, rejection = "12000", load.OutcomeConnection
			}
			report := runScenario(t, name, "--server-cpus", cpu, "--max-in-flight", maxInFlight, noWarmUpFlag).Load
			rejectedCount := report.Orders.Outcomes[rejection] + report.Flood.Outcomes[rejection]
			t.Logf("outcomes %v, of the flood %v; first errors: %q", report.Orders.Outcomes, report.Flood.Outcomes, report.Examples)
			if rejectedCount == 0 || report.Traffic.MissingRetryAfter > 0 {
				t.Errorf("%d orders were refused, expected some, and %d without Retry-After", rejectedCount, report.Traffic.MissingRetryAfter)
			}
		})
	}
}

func TestChaosOnVolumes(t *testing.T) {
	t.Parallel()
	if err := chaos.CheckVolumes(t.TempDir()); err != nil {
		testutil.SkipUnlessCI(t, "loop mounts are not permitted: %v", err)
	}
	runScenario(t, "bad-disks", "--volumes")
}
