package e2e

import (
	"cmp"
	"encoding/json/v2"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/sim/check"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// faultRun is a cluster with one shard under load, whose clients and mirror requests are recorded. Its methods fail the
// test on an error.
type faultRun struct {
	*chaos.Controls
	t *testing.T
}

// recordFaultRun runs procedure, and checks the history against the final logs. workloadFlags are those of "mtca-sim load".
func recordFaultRun(t *testing.T, procedure func(*faultRun), workloadFlags ...string) *chaos.Result {
	t.Helper()
	return recordFaultRunWith(t, chaos.Config{}, procedure, workloadFlags...)
}

// recordFaultRunWith is recordFaultRun with the script, the source and the directory of config.
func recordFaultRunWith(t *testing.T, config chaos.Config, procedure func(*faultRun), workloadFlags ...string) *chaos.Result {
	t.Helper()
	config.Program, config.Directory, config.Output = testcluster.BuildProgram(t, "mtca"), cmp.Or(config.Directory, t.TempDir()), t.Output()
	basePort := testutil.ReservePorts(t)
	config.DevFlags = append(config.DevFlags, "--shards=1", fmt.Sprint("--base-port=", basePort), fmt.Sprint("--http01-port=", basePort+testcluster.FreePortOffset))
	defaults := []string{"--rate=100", "--accounts=20", "--warm-up=1s", "--retry", "--order-timeout=15s", "--fail-fraction=0.01"}
	_, err := kong.Must(&config.Workload).Parse(slices.Concat(defaults, workloadFlags))
	testutil.RequireNoError(t, err)
	config.Procedure = func(controls *chaos.Controls) {
		run := &faultRun{controls, t}
		run.waitForEntries(1)
		procedure(run)
	}
	result, err := chaos.Run(t.Context(), config)
	testutil.RequireNoError(t, err)
	return result
}

// requireEveryPromise fails the test unless the run was correct, at whatever speed.
func requireEveryPromise(t *testing.T, result *chaos.Result) {
	t.Helper()
	if err := (chaos.Scenario{}).Evaluate(result, false); err != nil {
		testutil.RequireNoError(t, result.WriteText(t.Output()))
		t.Fatal(err)
	}
	requireAudit(t, result)
}

// requireAudit requires what must hold even beyond the fault model: all signed checkpoints and subtrees are consistent,
// the served entries hash to the signed root, and every received certificate verifies and is stored on a quorum of mirrors.
func requireAudit(t *testing.T, result *chaos.Result) {
	t.Helper()
	for _, promise := range []check.Promise{check.NoFork, check.MirrorOrder, check.CopiesAgree, check.Certificates, check.Logged, check.Stored} {
		checkResult := result.Promises[slices.IndexFunc(result.Promises, func(checkResult check.Result) bool { return checkResult.Promise == promise })]
		if checkResult.Outcome != check.Passed {
			t.Errorf("%s: %s, with %s\n%s", checkResult.Description, checkResult.Outcome, checkResult.FormatCounts(), strings.Join(checkResult.Examples, "\n"))
		}
	}
	if result.Incomplete != "" || result.Load.WrongResponses > 0 {
		t.Errorf("the run has %d wrong answers, and the recovery error %q", result.Load.WrongResponses, result.Incomplete)
	}
}

func (r *faultRun) injectFault(kind string, targets ...string) *chaos.ActiveFault {
	r.t.Helper()
	fault, err := r.InjectFault(r.t.Context(), kind, targets...)
	testutil.RequireNoError(r.t, err)
	return fault
}

func (r *faultRun) repairFaults(faults ...*chaos.ActiveFault) {
	r.t.Helper()
	for _, fault := range faults {
		testutil.RequireNoError(r.t, fault.Repair())
	}
}

// waitUntilIssuing waits for the recovery, and then for new entries.
func (r *faultRun) waitUntilIssuing() {
	r.t.Helper()
	testutil.RequireNoError(r.t, r.WaitUntilRecovered(r.t.Context()))
	r.waitForEntries(50)
}

// fetchPublishedSize returns the largest size that a reader serves, or 0.
func (r *faultRun) fetchPublishedSize() (size uint64) {
	for _, logURL := range r.Endpoints.ReaderLogURLs {
		if checkpoint, err := testcluster.FetchCheckpoint(r.t.Context(), logURL); err == nil {
			size = max(size, checkpoint.Size)
		}
	}
	return size
}

// waitForEntries waits until count more entries are certified.
func (r *faultRun) waitForEntries(count uint64) {
	r.t.Helper()
	r.waitForPublishedSize(r.fetchPublishedSize() + count)
}

// waitForEntriesBeyondBackup waits until count entries are certified that no earlier copy of the sequencer's disks has.
func (r *faultRun) waitForEntriesBeyondBackup(count uint64) {
	r.t.Helper()
	// The seal of one more entry follows every command of such a copy, so the second size includes all of them.
	for _, increment := range []uint64{1, count} {
		var logSize float64
		waitForCondition(r.t, "every sequencer replica reports its size", func() bool {
			for _, status := range devcluster.CollectStatuses(r.t.Context(), r.listGroup("sequencer")) {
				details, _ := status.Details.(map[string]any)
				size, isReported := details["size"].(float64)
				if logSize = max(logSize, size); !isReported {
					return false
				}
			}
			return true
		})
		r.waitForPublishedSize(uint64(logSize) + increment)
	}
}

func (r *faultRun) waitForPublishedSize(expected uint64) {
	r.t.Helper()
	testutil.WaitUntil(r.t, testcluster.Timeout, func() error {
		if size := r.fetchPublishedSize(); size < expected {
			return fmt.Errorf("the published size is %d, expected %d", size, expected)
		}
		return nil
	})
}

// reportedSizes are the details in the status of a sequencer replica or a mirror.
type reportedSizes struct {
	CertifiedSize uint64             `json:"certified_size"`
	Logs          []mirror.LogStatus `json:"logs"`
}

func (r *faultRun) parseSizes(status nodeapi.Status) (sizes reportedSizes) {
	testutil.RequireNoError(r.t, json.Unmarshal(testutil.Must(json.Marshal(status.Details)), &sizes))
	return sizes
}

// waitForPendingSeal waits until a mirror has the checkpoint of an open round. If its responses are lost, it may never get a later one.
func (r *faultRun) waitForPendingSeal(sequencers, mirrors []devcluster.Node) {
	r.t.Helper()
	var certifiedSize uint64
	waitForCondition(r.t, "a mirror has a seal that is not certified", func() bool {
		for _, status := range devcluster.CollectStatuses(r.t.Context(), slices.Concat(sequencers, mirrors)) {
			details := r.parseSizes(status)
			certifiedSize = max(certifiedSize, details.CertifiedSize)
			if len(details.Logs) > 0 && certifiedSize > 0 && details.Logs[0].PendingSize > certifiedSize {
				return true
			}
		}
		return false
	})
}

// waitForReason waits until one of nodes is not ready, with a reason that contains text.
func (r *faultRun) waitForReason(nodes []devcluster.Node, text string) (found devcluster.Node) {
	r.t.Helper()
	testutil.WaitUntil(r.t, testcluster.Timeout, func() error {
		statuses := devcluster.CollectStatuses(r.t.Context(), nodes)
		for i, status := range statuses {
			if !status.Ready && strings.Contains(status.Reason, text) {
				found = nodes[i]
				return nil
			}
		}
		return fmt.Errorf("statuses are %+v, expected the reason %q", statuses, text)
	})
	return found
}

// acceptShardLosses waits until each shard asks for a recovery, and runs that.
func (r *faultRun) acceptShardLosses() {
	r.t.Helper()
	for number := 1; len(r.listGroup(fmt.Sprint("shard-", number))) > 0; number++ {
		replica := r.waitForReason(r.listGroup(fmt.Sprint("shard-", number)), raftgroup.OverrideAdvice)
		runProgram(r.t, "", testcluster.BuildProgram(r.t, "mtca"), "admin", "recover", "--yes", "--config", replica.ConfigFile)
	}
}

func (r *faultRun) listGroup(group string) []devcluster.Node {
	return slices.DeleteFunc(slices.Clone(r.Endpoints.Nodes), func(node devcluster.Node) bool { return node.Group != group })
}

// newSubscriber returns a retrying subscriber that uses only the frontend at index. If account is not nil, the
// subscriber shares its account.
func (r *faultRun) newSubscriber(frontendIndex int, account *testcluster.Subscriber) *testcluster.Subscriber {
	r.t.Helper()
	cluster := &testcluster.Cluster{Endpoints: r.Endpoints, RetryRequests: true}
	cluster.LoadBalancer.AddAddress(r.Endpoints.FrontendAddresses[frontendIndex])
	subscriber := cluster.NewSubscriber(r.t)
	if account != nil {
		subscriber.Account = account.Account
	}
	return subscriber
}
