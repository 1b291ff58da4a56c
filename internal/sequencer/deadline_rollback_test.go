package sequencer_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// openRoundCluster has a backup in which the log's only entry is not sealed. A mirror's checkpoint of
// that entry does not contradict the backup.
type openRoundCluster struct {
	*sequencertest.Cluster
	t             *testing.T
	shard         *sequencertest.Shard
	loops         [3]eventloop.Loop
	isSealDelayed atomic.Bool
	rollBack      func()
}

func startOpenRoundCluster(t *testing.T, configure ...func(*sequencer.Config)) *openRoundCluster {
	c := &openRoundCluster{t: t}
	c.Cluster, c.shard = startCluster(t, combineOptions(append(configure, delaySeals(&c.isSealDelayed), func(config *sequencer.Config) {
		c.loops[config.Raft.ID-1] = config.Raft.Loop
	})))
	waitForArchive(c.Cluster)
	for _, reader := range c.Readers {
		c.WaitUntil(reader.Name+" is ready", func() bool { return reader.ReaderStatus().Ready })
	}
	c.isSealDelayed.Store(true)
	c.shard.Submit(c.shard.Finalize(1))
	c.rollBack = snapshotReplicas(c.Cluster, 1)
	return c
}

func (c *openRoundCluster) completeRound() {
	c.isSealDelayed.Store(false)
	c.shard.AwaitCertified(c.shard.Orders)
	c.WaitForCheckpoint(1, 1, c.Mirrors...)
}

// deliverAndStopReplicas completes the round in time, and then passes the entry's deadline.
func (c *openRoundCluster) deliverAndStopReplicas() {
	c.completeRound()
	c.CheckCertificates(c.shard.Orders...)
	sequencertest.StopNodes(c.Replicas...)
	c.StepClock(12 * time.Hour)
}

// restoreWithOverride keeps the readers stopped until then, so that no leader verifies the history before the override.
func (c *openRoundCluster) restoreWithOverride() {
	sequencertest.StopNodes(c.Readers...)
	c.rollBack()
	c.WaitUntil("an override is applied", func() bool {
		leader := c.WaitForStatus("a replica leads", func(status sequencer.Status) bool { return status.Leader })
		replica, isApplied := leader.GetSequencer().Replica(), make(chan bool, 1)
		c.loops[slices.Index(c.Replicas, leader)].Post(func() {
			if replica.GetOverrideID() == 0 {
				replica.RepeatOverride()
			}
			isApplied <- replica.GetOverrideID() != 0
		})
		return <-isApplied
	})
	sequencertest.StartNodes(c.Readers...)
}

// isEntryRevoked first waits until the entry is certified.
func (c *openRoundCluster) isEntryRevoked() bool {
	c.shard.Issue(1)
	return revoke(c.t, c.Cluster, sequencerapi.RevokeRequest{Serial: mtc.NewSerial(1, 0), RequestID: 1}).AlreadyRevoked
}

func TestOverrideWithoutReadersRevokesNoDeliveredCertificate(t *testing.T) {
	for name, erasedMirrorCount := range map[string]int{"with cosignatures": 0, "without a quorum of cosignatures": 3} {
		t.Run(name, func(t *testing.T) {
			c := startOpenRoundCluster(t)
			c.deliverAndStopReplicas()
			eraseDisks(slices.Concat(c.Readers, c.Mirrors[:erasedMirrorCount])...)
			c.restoreWithOverride()
			c.WaitForStatus("the check has ended", func(status sequencer.Status) bool { return status.Leader && (status.Ready || status.Halted) })
			recoverFromHalt(t, c.Cluster, "after an override") // The log may otherwise use the number of its lost landmark again.
			if c.isEntryRevoked() {
				t.Error("the delivered certificate is revoked")
			}
		})
	}
}

func TestOverrideWithRestartedReadersRevokesALateEntry(t *testing.T) {
	c := startOpenRoundCluster(t)
	sequencertest.StopNodes(c.Readers...)
	c.StepClock(12 * time.Hour)
	c.completeRound()
	if c.restoreWithOverride(); !c.isEntryRevoked() {
		t.Error("the late entry is not revoked")
	}
}

func TestRollbackWithoutAnOverrideRevokesNoDeliveredCertificate(t *testing.T) {
	c := startOpenRoundCluster(t)
	rollBackReaders := backUp(c.Readers...)
	c.deliverAndStopReplicas()
	rollBackReaders()
	backUp(c.Mirrors...) // A restarted mirror serves its checkpoint only after the history is verified.
	if c.rollBack(); c.isEntryRevoked() {
		t.Error("the delivered certificate is revoked")
	}
}

func TestArchiveKeepsADeliveryThatAllOtherNodesHaveLost(t *testing.T) {
	c := startOpenRoundCluster(t, newTestArchive(t).configure)
	rollBackOthers := backUp(slices.Concat(c.Readers, c.Mirrors)...)
	c.deliverAndStopReplicas()
	rollBackOthers()
	if c.rollBack(); c.isEntryRevoked() {
		t.Error("the delivered certificate is revoked")
	}
}

func TestAbandonmentAfterARestoreRevokesNoDeliveredCertificate(t *testing.T) {
	var mutex sync.RWMutex
	c := startOpenRoundCluster(t, func(config *sequencer.Config) { config.Key = blockingKey{config.Key, &mutex} })
	c.completeRound()
	c.StepClock(12 * time.Hour)
	c.shard.Issue(1)
	c.WaitForCheckpoint(1, 2, c.Mirrors...)
	sequencertest.StopNodes(c.Replicas...)
	eraseDisks(c.Readers...)
	c.rollBack()
	waitForHalt(t, c.Cluster, "size 2")
	func() {
		mutex.Lock() // No round certifies the restored entries again.
		defer mutex.Unlock()
		testutil.RequireNoError(t, runRecovery(c.NewAdmin(), omitNodes()))
	}()
	if c.WaitForCheckpoint(1, 2, c.Readers...); isRevokedOnReaders(c.Cluster, c.shard.Orders[0].Serial) {
		t.Error("the delivered certificate is revoked")
	}
}
