package sequencer_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// delayedSize is the size of the checkpoint that the tests delay.
const delayedSize = 2

// checkpointInterceptor passes each add-checkpoint request for delayedSize to intercept, and fails it if that returns an error.
type checkpointInterceptor struct {
	mirrorclient.Transport
	intercept func(*mirrorapi.AddCheckpointRequest) error
}

func (c checkpointInterceptor) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	if parsed, err := mirrorapi.ParseAddCheckpointRequest(request.Body); err == nil && parsed.Checkpoint.Size == delayedSize {
		if err := c.intercept(parsed); err != nil {
			done(nil, err)
			return
		}
	}
	c.Transport.Send(request, done)
}

func interceptCheckpoints(config *sequencer.Config, intercept func(*mirrorapi.AddCheckpointRequest) error) {
	for i, mirror := range config.Mirrors {
		config.Mirrors[i].Transport = checkpointInterceptor{mirror.Transport, intercept}
	}
}

func postCheckpoint(t *testing.T, request *mirrorapi.AddCheckpointRequest, expectedStatus int, mirrors ...*sequencertest.Node) {
	t.Helper()
	for _, mirror := range mirrors {
		response, err := http.Post(mirror.URL+mirrorapi.PathAddCheckpoint, mirrorapi.ContentTypeText, bytes.NewReader(request.Marshal()))
		testutil.RequireNoError(t, err)
		if testutil.RequireNoError(t, response.Body.Close()); response.StatusCode != expectedStatus {
			t.Fatalf("add-checkpoint on %s has status %d, expected %d", mirror.Name, response.StatusCode, expectedStatus)
		}
	}
}

// findSecondRoot compares delayed with the checkpoint of that size which the first reader publishes.
func findSecondRoot(t *testing.T, cluster *sequencertest.Cluster, delayed *mtc.SignedCheckpoint) error {
	t.Helper()
	cluster.WaitForCheckpoint(1, delayed.Size, cluster.Readers[0])
	_, _, body := cluster.Readers[0].Get("/1/checkpoint")
	published := testutil.Must(mtc.ParseSignedCheckpoint(body))
	for _, checkpoint := range []*mtc.SignedCheckpoint{delayed, published} {
		_, err := cluster.CA.Verifier().VerifyCheckpoint(checkpoint)
		testutil.RequireNoError(t, err)
	}
	if published.Root != delayed.Root {
		return fmt.Errorf("the CA has signed two roots for size %d: %v and %v", delayed.Size, delayed.Root, published.Root)
	}
	return nil
}

// delayingCluster has one certificate and a backup of its replicas. Until they are restored, no checkpoint of delayedSize reaches a mirror.
type delayingCluster struct {
	*sequencertest.Cluster
	shard      *sequencertest.Shard
	rollBack   func()
	delayed    atomic.Pointer[mirrorapi.AddCheckpointRequest]
	isRestored atomic.Bool
}

func startDelayingCluster(t *testing.T, others ...func(*sequencer.Config)) *delayingCluster {
	d := &delayingCluster{}
	d.Cluster, d.shard = startCluster(t, combineOptions(append(others, func(config *sequencer.Config) {
		isRestored := d.isRestored.Load() // A request of a stopped process stays delayed.
		interceptCheckpoints(config, func(request *mirrorapi.AddCheckpointRequest) error {
			if isRestored {
				return nil
			}
			if request.OldSize == delayedSize-1 {
				d.delayed.Store(request)
			}
			return errors.New("add-checkpoint is delayed")
		})
	})))
	issueFirstCertificate(d.Cluster, d.shard)
	d.rollBack = snapshotReplicas(d.Cluster, 1)
	return d
}

// issueFirstCertificate returns once every node has it.
func issueFirstCertificate(cluster *sequencertest.Cluster, shard *sequencertest.Shard) {
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 1, slices.Concat(cluster.Readers, cluster.Mirrors)...)
	for _, replica := range cluster.Replicas { // A lost landmark would halt the sequencer.
		cluster.WaitUntil(replica.Name+" has the landmark", func() bool { return replica.Status().LandmarkSize == 1 })
	}
}

func (d *delayingCluster) signDelayedCheckpoint() (*sequencertest.Order, *mirrorapi.AddCheckpointRequest) {
	orders := d.shard.Finalize(1)
	d.shard.Submit(orders)
	d.WaitUntil("add-checkpoint is in flight", func() bool { return d.delayed.Load() != nil })
	return orders[0], d.delayed.Load()
}

// restoreReplicas calls whileStopped before it starts them from the backup.
func (d *delayingCluster) restoreReplicas(whileStopped func()) {
	sequencertest.StopNodes(d.Replicas...)
	whileStopped()
	d.isRestored.Store(true)
	d.rollBack()
}

func TestCheckpointInFlightDuringARestoreGetsNoSecondRoot(t *testing.T) {
	d := startDelayingCluster(t, rejectSealsOnMirrors)
	delayed, _ := d.signDelayedCheckpoint()
	d.StepClock(time.Second) // notBefore counts seconds.
	d.restoreReplicas(func() { backUp(d.Readers...) })
	requireLogIsClosedForItsRecord(t, d.Cluster)
	checkSealedSize(t, d.Cluster, delayedSize-1)
	d.shard.Submit(d.shard.Orders[1:])
	d.shard.AwaitCertified(d.shard.Orders)
	if delayed.LoggedHash != mtc.HashLeaf(mtc.NullEntry()) {
		t.Errorf("the order of the delayed checkpoint has a second leaf at %s", delayed.Serial.Describe())
	}
	d.CheckCertificates(d.shard.Orders[0], d.shard.Issue(1)[0])
}

// pausedLeader has signed the checkpoint in request, whose seal the other replicas have lost.
type pausedLeader struct {
	*sequencertest.Node
	request *mirrorapi.AddCheckpointRequest
	resume  func()
}

// overrideDuringPause pauses the leader before it sends a checkpoint, empties the only follower that has the seal, and overrides the wait.
func overrideDuringPause(t *testing.T, configure func(*sequencer.Config)) (*sequencertest.Cluster, pausedLeader) {
	var delayed atomic.Pointer[mirrorapi.AddCheckpointRequest]
	var pausedID atomic.Uint64
	var loops [3]eventloop.Loop
	resumed := make(chan struct{})
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		configure(config)
		id, loop := config.Raft.ID, config.Raft.Loop
		loops[id-1] = loop
		interceptCheckpoints(config, func(request *mirrorapi.AddCheckpointRequest) error {
			if pausedID.CompareAndSwap(0, id) || pausedID.Load() == id {
				loop.Post(func() { <-resumed })
				delayed.Store(request)
				<-resumed
			}
			return nil
		})
	}})
	resume := sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	issueFirstCertificate(cluster, shard)
	survivorIndex := (slices.Index(cluster.Replicas, cluster.WaitForLeader()) + 1) % len(cluster.Replicas)
	cluster.Replicas[survivorIndex].SetIsolated(true)
	shard.Submit(shard.Finalize(1))
	cluster.WaitUntil("the leader is paused", func() bool { return delayed.Load() != nil })
	leaderIndex := int(pausedID.Load() - 1)
	emptiedIndex := 3 - leaderIndex - survivorIndex
	cluster.Replicas[leaderIndex].SetIsolated(true)
	eraseDisks(cluster.Replicas[emptiedIndex])
	cluster.Replicas[survivorIndex].SetIsolated(false)
	cluster.WaitUntil("the override is stored", func() bool {
		result := make(chan error, 1)
		loops[emptiedIndex].Post(func() {
			cluster.Replicas[emptiedIndex].GetSequencer().Replica().RequestOverride(func(err error) { result <- err })
		})
		return <-result == nil
	})
	return cluster, pausedLeader{cluster.Replicas[leaderIndex], delayed.Load(), resume}
}

func TestLeaderPausedDuringAnOverrideSendsNoSecondRoot(t *testing.T) {
	cluster, paused := overrideDuringPause(t, rejectSealsOnMirrors)
	cluster.WaitForStatus("the sequencer has halted", func(status sequencer.Status) bool { return status.Leader && status.Halted })
	testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), omitNodes()))
	order := cluster.NewShard(1).Issue(1)[0]
	paused.resume()
	paused.SetIsolated(false)
	waitForReplicas(cluster, 1)
	cluster.CheckCertificates(order, cluster.NewShard(2).Issue(1)[0])
	cluster.WaitForCheckpoint(2, 2, cluster.Mirrors...)
	checkSealedSize(t, cluster, delayedSize-1)
}

func TestAbandonEndsTheHaltAfterADelayedCheckpoint(t *testing.T) {
	cluster, paused := overrideDuringPause(t, loseSealRecords)
	cluster.WaitForLeader()
	postCheckpoint(t, paused.request, http.StatusOK, cluster.Mirrors[:3]...)
	shard := cluster.NewShard(1)
	shard.Submit(shard.Finalize(1))
	leader := cluster.WaitForStatus("the sequencer has halted", func(status sequencer.Status) bool {
		return status.Halted && strings.Contains(status.Reason, "holds a checkpoint of size 2")
	})
	paused.resume()
	for _, replica := range []*sequencertest.Node{leader, paused.Node} {
		if size := replica.Status().CertifiedSize; size != 1 {
			t.Fatalf("%s has certified size %d, expected 1", replica.Name, size)
		}
	}
	testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), sequencerapi.RecoveryRequest{CloseLog: 1}))
	checkConsecutive(t, cluster.NewShard(2).Issue(1), mtc.NewSerial(2, 0))
}
