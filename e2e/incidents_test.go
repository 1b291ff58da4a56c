package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/sim/check"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// Each test repeats a public incident of another log, CA or Raft group.

// Venafi: a replacement instance restored an outdated backup and signed inconsistent tree heads.
func TestIncidentEveryCANodeRestoredFromBackup(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		r.waitForEntries(100)
		backup := r.injectFault("old-disk", "sequencer", "shard", "reader", "frontend")
		r.waitForEntriesBeyondBackup(100)
		sizeBeforeLoss := r.fetchPublishedSize()
		r.repairFaults(backup)
		r.waitUntilIssuing()
		r.waitForPublishedSize(sizeBeforeLoss + 50)
	}))
}

// The same loss, of the WAL archive too, while rounds are open. Usually the mirrors have a checkpoint without its entries.
func TestIncidentEveryCANodeRestoredDuringARound(t *testing.T) {
	t.Parallel()
	var closedSize uint64
	var restoreTime time.Time
	var origin string
	config := chaos.Config{Directory: t.TempDir()}
	result := recordFaultRunWith(t, config, func(r *faultRun) {
		r.waitForEntries(100)
		backup := r.injectFault("old-disk", "wal-archive", "sequencer", "shard", "reader", "frontend")
		r.waitForEntriesBeyondBackup(100)
		origin = testutil.Must(testcluster.FetchCheckpoint(t.Context(), r.Endpoints.LogURL)).Origin
		// After a failure, an uploader waits for the response to add-checkpoint before it sends entries.
		sequencers, kill := r.listGroup("sequencer"), r.injectFault("kill", "mirror")
		r.waitForReason(sequencers, "have cosigned size")
		block := r.injectFault("block-outbound", "mirror")
		r.repairFaults(kill)
		r.waitForPendingSeal(sequencers, kill.Nodes)
		r.repairFaults(backup, block)
		restoreTime = time.Now()
		r.waitForReason(sequencers, "rollback detected")
		program, configFile := testcluster.BuildProgram(t, "mtca"), sequencers[0].ConfigFile
		logURL := strings.TrimSuffix(r.Endpoints.LogURL, "1") + "2"
		testutil.WaitUntil(t, testcluster.Timeout, func() error { // until every mirror responds
			output, err := exec.CommandContext(t.Context(), program, "admin", "recover", "--yes", "--config", configFile).CombinedOutput()
			if err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			_, sizeText, _ := bytes.Cut(output, []byte("Log 1 is closed with "))
			if _, err := fmt.Sscan(string(sizeText), &closedSize); err != nil {
				t.Fatalf("recover printed no size of the closed log: %s", output)
			}
			return nil
		})
		r.acceptShardLosses()
		for i, status := range devcluster.CollectStatuses(t.Context(), kill.Nodes) {
			if logs := r.parseSizes(status).Logs; len(logs) == 0 || logs[0].PendingSize > closedSize {
				runProgram(t, "", program, "admin", "discard-pending", "--yes", "--origin", origin, "--config", kill.Nodes[i].ConfigFile)
			}
		}
		testutil.RequireNoError(t, r.WaitUntilRecovered(t.Context()))
		waitForCondition(t, "issuance resumes", func() bool {
			checkpoint, err := testcluster.FetchCheckpoint(t.Context(), logURL)
			return err == nil && checkpoint.Size >= 50
		})
	})
	// The checker cannot compare a lost checkpoint with the final log, which ends before it, so each of its uploads is one violation.
	uploadCount := countLostUploads(t, filepath.Join(config.Directory, chaos.HistoryDirectory), origin, closedSize, restoreTime)
	for i, checkResult := range result.Promises {
		if checkResult.Promise == check.NoFork && uploadCount > 0 && checkResult.Violations == uploadCount &&
			strings.Contains(checkResult.Examples[0], "is not a subtree of the final log") {
			result.Promises[i].Outcome = check.Passed
		}
	}
	requireAudit(t, result)
}

// countLostUploads returns the number of add-checkpoint requests beyond closedSize. It requires that they precede restoreTime,
// and have one root for each size.
func countLostUploads(t *testing.T, historyDirectory, origin string, closedSize uint64, restoreTime time.Time) (requestCount int64) {
	t.Helper()
	roots := make(map[uint64]mtc.Hash)
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(historyDirectory, "mirror-*"))) {
		for record, err := range history.ReadFile(path) {
			if testutil.RequireNoError(t, err); record.Mirror == nil || record.Mirror.Endpoint != "add-checkpoint" {
				continue
			}
			_, note, _ := bytes.Cut(record.Mirror.Request, []byte("\n\n"))
			checkpoint := testutil.Must(mtc.ParseSignedCheckpoint(note))
			if checkpoint.Origin != origin || checkpoint.Size <= closedSize {
				continue
			}
			if root, found := roots[checkpoint.Size]; found && root != checkpoint.Root {
				t.Fatalf("the mirrors received the roots %v and %v for size %d, expected one", root, checkpoint.Root, checkpoint.Size)
			}
			if sendTime := record.Mirror.Call.Start; int64(sendTime) > restoreTime.UnixMicro() {
				t.Fatalf("the restored CA sent size %d at %v, beyond the closed size %d", checkpoint.Size, sendTime, closedSize)
			}
			roots[checkpoint.Size] = checkpoint.Root
			requestCount++
		}
	}
	t.Logf("The log is closed at size %d, and %d checkpoints are lost.", closedSize, len(roots))
	return requestCount
}

// Yeti 2022: a leaf hash with a flipped bit entered the tree. TestIncidentUploadEncoding flips a bit in transit.
func TestIncidentFlippedBitInNewestStoredEntries(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		for _, target := range []string{"sequencer:leader", "sequencer:follower", "reader:any"} {
			stopped := r.injectFault("stop", target) // After a kill, the newest entries of a replica are only in its Raft log.
			tail := listFilesWithSuffix(t, stopped.Nodes[0].DataDirectory, "tail")[0]
			corruptFile(t, tail, func(size int) int { return size - 20 })
			r.repairFaults(stopped)
			r.waitUntilIssuing()
		}
	}))
}

// Raio: the log kept sequencing after a write and the following reload had both failed.
func TestIncidentWriteErrorsDuringRecovery(t *testing.T) {
	t.Parallel()
	testutil.RequireProgram(t, "prlimit")
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		for _, targets := range [][]string{{"sequencer:leader", "shard:leader", "reader:any"}, {"sequencer"}, {"mirror-1", "mirror-2", "mirror-3"}} {
			fault := r.injectFault("write-error", targets...)
			r.waitForReason(fault.Nodes, "file too large")
			time.Sleep(2 * time.Second) // A node tries to recover at least once a second at first.
			r.repairFaults(fault)
			r.waitUntilIssuing()
		}
	}))
}

// Mammoth2024h1: a full disk corrupted the log, which then could not add entries that it had acknowledged.
func TestIncidentFullDisks(t *testing.T) {
	t.Parallel()
	if err := chaos.CheckVolumes(t.TempDir()); err != nil {
		testutil.SkipUnlessCI(t, "loop mounts are not permitted: %v", err)
	}
	script := filepath.Join(t.TempDir(), "script")
	// The power loss would expose a cosignature for entries that a mirror failed to store.
	testutil.RequireNoError(t, os.WriteFile(script, []byte(`
		full-disk sequencer:leader,shard:leader 4s
		full-disk mirror-1,mirror-2,mirror-3 6s
		power-loss mirror 0s
		sleep 1s`), 0o644))
	runSimulator(t, new(chaos.Result), "chaos", "--script", script, "--correctness-only")
}

// Nessie 2025: an overloaded log built a backlog and appeared to lose entries.
func TestIncidentOverloadWithDelayedMirror(t *testing.T) {
	cpu := listCPUs(t)[0]
	result := recordFaultRun(t, func(r *faultRun) {
		// One CPU for the whole cluster keeps its capacity far below what the generator can offer.
		for _, status := range devcluster.CollectStatuses(t.Context(), r.Endpoints.Nodes) {
			runProgram(t, "", "taskset", "--all-tasks", "--cpu-list", "--pid", cpu, fmt.Sprint(status.PID))
		}
		delayed := r.injectFault("pause", "mirror-1")
		for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); {
			r.waitForEntries(1)
		}
		r.repairFaults(delayed)
	}, "--rate=2000", "--name-counts=10", "--no-retry", "--warm-up=0s", "--max-in-flight=4000")
	requireEveryPromise(t, result)
	if outcomes := result.Load.Orders.Outcomes; outcomes[load.OutcomeRejected] == 0 || result.Load.Orders.CountMisses() < 2*outcomes[load.OutcomeIssued] {
		t.Errorf("outcomes are %v, expected refusals and at least 3 times as many orders as certificates", outcomes)
	}
	for name, usage := range result.Load.Nodes {
		if slices.ContainsFunc(usage.Memory, func(sample load.MemorySample) bool { return sample.Bytes > 1<<30 }) && load.FindRole(name) != load.GeneratorRole {
			t.Errorf("%s used more than 1 GiB: %v", name, usage.Memory)
		}
	}
}

// Sunlight: a former leader's late write could replace its successor's tile.
func TestIncidentPausedLeaderResumes(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		// Without mirrors the leader is in the middle of a round when it stops.
		outage := r.injectFault("block-outbound", "mirror")
		time.Sleep(time.Second)
		paused := r.injectFault("pause", "sequencer:leader")
		r.repairFaults(outage)
		r.waitForEntries(1000)
		r.repairFaults(paused)
		r.waitUntilIssuing()
	}))
}

// Tessera: the log mishandled a witness that had missed an update.
func TestIncidentMirrorsMissRequestsAndResponses(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		requests, responses := r.injectFault("block-inbound", "mirror-1"), r.injectFault("block-outbound", "mirror-2")
		for range 10 {
			r.waitForEntries(1)
		}
		time.Sleep(16 * time.Second) // The network only delays bytes; they are lost once the CA gives up, after 15 s.
		r.repairFaults(requests, responses)
		stopped := r.injectFault("kill", "mirror-3", "mirror-4")
		r.waitForEntries(200)
		r.repairFaults(stopped)
	}))
}

// Boulder: an error left an order in the status processing for good.
func TestIncidentConcurrentFinalizationAndFrontendCrash(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		survivor := r.newSubscriber(1, nil)
		subscribers := []*testcluster.Subscriber{r.newSubscriber(0, survivor), r.newSubscriber(1, survivor)}
		order, err := survivor.PrepareOrder(t.Context(), "concurrent.test")
		testutil.RequireNoError(t, err)

		outage := r.injectFault("pause", "mirror") // It keeps the order in the status processing.
		ctx, cancel := context.WithCancel(t.Context())
		var requests sync.WaitGroup
		for _, subscriber := range subscribers {
			requests.Go(func() { _, _ = subscriber.CompleteOrder(ctx, new(*order)) }) // Each has its own key.
		}
		waitForStatus := func(expected acme.Status) {
			waitForCondition(t, "the order is "+string(expected), func() bool {
				_, err := survivor.Client.Post(t.Context(), survivor.Account, order.URL, nil, &order.Order)
				return err == nil && order.Status == expected
			})
		}
		waitForStatus(acme.StatusProcessing)
		// Either frontend may have won, so both lose their memory, and no client repeats its request.
		cancel()
		// This uses up the survivor's nonce, the only one that a restarted frontend may reject.
		_, _, err = survivor.Client.SignRequest(t.Context(), survivor.Account, order.URL, nil)
		testutil.RequireNoError(t, err)
		r.repairFaults(r.injectFault("kill", "frontend"), outage)
		requests.Wait()
		waitForStatus(acme.StatusValid)

		download, err := survivor.Client.DownloadCertificate(t.Context(), survivor.Account, order.Certificate, acme.MediaTypeChain)
		testutil.RequireNoError(t, err)
		result, err := testcluster.VerifyPEM((&testcluster.Cluster{Endpoints: r.Endpoints}).NewVerifier(t), download.PEM, "concurrent.test")
		testutil.RequireNoError(t, err)
		// Only the certified key is recorded, so a leaf for the other one has no order.
		r.History.Write(history.Record{Order: &history.Order{Step: history.StepDownload, Key: history.ComputeDigest(result.Certificate.RawSubjectPublicKeyInfo)}})
	}))
}

// etcd: a member that restarted from an old data directory panicked.
func TestIncidentErasedReplicaAndLaggingReplica(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		for _, group := range []string{"sequencer", "shard-1"} {
			replicas := r.listGroup(group)
			lagging := r.injectFault("partition", replicas[2].Name)
			r.waitForEntries(300)
			onlyHolder := r.injectFault("kill", replicas[0].Name)
			r.repairFaults(r.injectFault("empty-disk", replicas[1].Name), lagging)
			r.waitForReason(replicas[1:2], "waiting")
			// An election would take about a second.
			for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				if statuses := devcluster.CollectStatuses(t.Context(), replicas[1:]); slices.ContainsFunc(statuses, func(s nodeapi.Status) bool { return s.Leader }) {
					t.Fatalf("the erased and the lagging replica elected a leader: %+v", statuses)
				}
			}
			r.repairFaults(onlyHolder)
			r.waitUntilIssuing()
		}
	}))
}

// etcd: a node that still considered itself the leader served reads with outdated state.
func TestIncidentFormerLeaderAfterDeactivation(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRun(t, func(r *faultRun) {
		isolated := r.newSubscriber(0, nil)
		majority := r.newSubscriber(1, isolated)
		order, err := isolated.PrepareOrder(t.Context(), "deactivated.test")
		testutil.RequireNoError(t, err)
		csr, _, err := testkey.CreateCSR(testutil.Must(testkey.NewFactory().DeriveKey(testkey.P256, [32]byte{1})), []string{"deactivated.test"})
		testutil.RequireNoError(t, err)

		// The leader is paused until the deactivation is complete, so that it resumes in the belief that it leads.
		paused := r.injectFault("pause", "shard:leader")
		partition := r.injectFault("partition", paused.Nodes[0].Name, "frontend-1")
		_, err = majority.Client.Post(t.Context(), majority.Account, majority.Account.URL, acme.AccountRequest{Status: acme.StatusDeactivated}, nil)
		if problem, ok := errors.AsType[*acme.Problem](err); !ok || problem.Type != acme.Unauthorized { // A retry may find it done.
			testutil.RequireNoError(t, err)
		}
		r.repairFaults(paused)

		isolated.Client.Retry = false
		expectRejection := func(url string, payload any) {
			_, err := isolated.Client.Post(t.Context(), isolated.Account, url, payload, nil)
			if problem, ok := errors.AsType[*acme.Problem](err); !ok || problem.Type != acme.Unauthorized && problem.Status != http.StatusServiceUnavailable {
				t.Errorf("%s returned the error %v after the deactivation, expected unauthorized or status 503", url, err)
			}
		}
		expectRejection(order.URL, nil)
		// The key is not recorded, so a leaf for it has no order.
		expectRejection(order.Finalize, acmeclient.NewFinalizeRequest(csr))
		r.repairFaults(partition)
		r.waitUntilIssuing()
		expectRejection(order.Finalize, acmeclient.NewFinalizeRequest(csr))
	}))
}
