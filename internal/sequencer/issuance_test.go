package sequencer_test

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func startCluster(t *testing.T, options sequencertest.Options) (*sequencertest.Cluster, *sequencertest.Shard) {
	t.Helper()
	t.Parallel()
	cluster := sequencertest.Start(t, options)
	return cluster, cluster.NewShard(0)
}

// checkConsecutive checks that orders have the serial numbers from first.
func checkConsecutive(t *testing.T, orders []*sequencertest.Order, first mtc.Serial) {
	t.Helper()
	for i, order := range orders {
		if expected := first + mtc.Serial(i); order.Serial != expected {
			t.Fatalf("order %d is at %s, expected %s", order.Sequence, order.Serial.Describe(), expected.Describe())
		}
	}
}

func waitForReplicas(cluster *sequencertest.Cluster, certifiedSize uint64) {
	for _, replica := range cluster.Replicas {
		cluster.WaitUntil(replica.Name+" has caught up", func() bool {
			status := replica.Status()
			return status.Ready && status.CertifiedSize == certifiedSize
		})
	}
}

func TestCertificatesVerifyInBothSchemes(t *testing.T) {
	t.Parallel()
	for _, scheme := range []mtc.Scheme{mtc.SchemeMLDSA44, mtc.SchemeEd25519Padded} {
		t.Run(string(scheme), func(t *testing.T) {
			cluster, shard := startCluster(t, sequencertest.Options{Scheme: scheme})
			for _, count := range []int{1, 1, 2, 3, 300} {
				shard.Issue(count)
			}
			checkConsecutive(t, shard.Orders, mtc.NewSerial(1, 0))
			cluster.CheckCertificates(shard.Orders...)
			certificate, err := mtc.ParseCertificate(cluster.DownloadStandalone(shard.Orders[5], cluster.Readers...))
			testutil.RequireNoError(t, err)
			if count := len(certificate.Proof.Cosignatures); count != 4 {
				t.Errorf("the certificate has %d cosignatures, expected those of the CA and 3 mirrors", count)
			}
			cluster.WaitForCheckpoint(1, 307, slices.Concat(cluster.Readers, cluster.Mirrors)...)
		})
	}
}

func TestEachSequenceNumberGetsOneLeaf(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	other := cluster.NewShard(1)
	orders := shard.Finalize(10)
	for _, step := range []struct {
		name                 string
		start, end, expected uint64
	}{
		{"gap at the start", 1, 3, 0}, {"first run", 0, 4, 4}, {"repeated run", 0, 4, 4}, {"old part", 1, 2, 4},
		{"gap", 5, 8, 4}, {"overlapping run", 2, 7, 7},
	} {
		if next, err := shard.TrySubmit(orders[step.start:step.end]); err != nil || next != step.expected {
			t.Fatalf("%s: next sequence number %d, error %v; expected %d", step.name, next, err, step.expected)
		}
	}
	checkConsecutive(t, other.Issue(2), mtc.NewSerial(1, 7))
	shard.Submit(orders)
	shard.AwaitCertified(orders[3:])
	checkConsecutive(t, orders[3:7], mtc.NewSerial(1, 3))
	checkConsecutive(t, orders[7:], mtc.NewSerial(1, 9))

	for index, expected := range map[uint64]sequencerapi.Location{
		0: {Found: true}, 6: {Found: true, Sequence: 6}, 8: {Found: true, Shard: 1, Sequence: 1}, 11: {Found: true, Sequence: 9}, 12: {},
	} {
		location, err := sequencerapi.LocateSerial.Call(shard.Sequencer, &sequencerapi.SerialRequest{Serial: mtc.NewSerial(1, index)}, sequencertest.Timeout)
		if err != nil || *location != expected {
			t.Errorf("index %d: location %+v, error %v; expected %+v", index, location, err, expected)
		}
	}
}

func TestUnacceptableEntriesBecomeNullEntries(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	cluster.StepClock(3 * time.Hour)
	shard.Finalize(1) // from a frontend whose clock is ahead
	cluster.StepClock(-3 * time.Hour)
	shard.Finalize(1)[0].Deadline = cluster.Now().Unix() - 1
	shard.Finalize(1)[0].Entry[100] ^= 1
	malformed := shard.Finalize(1)[0]
	malformed.Entry = []byte("not an entry")
	malformed.LeafHash = mtc.HashLeaf(malformed.Entry)
	valid := shard.Finalize(1)[0]

	shard.Submit(shard.Orders)
	shard.AwaitCertified(shard.Orders)
	for _, order := range shard.Orders[:4] {
		if order.LoggedHash != mtc.HashLeaf(mtc.NullEntry()) {
			t.Errorf("order %d is not logged as a null entry", order.Sequence)
		}
	}
	cluster.CheckCertificates(valid)
}

func TestIssuanceNeedsThreeMirrors(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	sequencertest.StopNodes(cluster.Mirrors[:2]...)
	shard.Issue(5)

	sequencertest.StopNodes(cluster.Mirrors[2])
	accepted := shard.Finalize(5)
	shard.Submit(accepted)
	leader := cluster.WaitForStatus("the leader rejects runs", func(status sequencer.Status) bool { return status.Leader && !status.Ready })
	rejected := shard.Finalize(5)
	if _, err := shard.TrySubmit(rejected); !errors.Is(err, rpc.ErrOverloaded) {
		t.Fatalf("Submit without a mirror quorum: %v, expected overload", err)
	}
	if status := leader.Status(); status.CertifiedSize != 5 || status.Size != 10 {
		t.Fatalf("status without a mirror quorum: %+v, expected 5 of 10 entries certified", status)
	}
	cluster.WaitForCheckpoint(1, 5, cluster.Readers...)

	sequencertest.StartNodes(cluster.Mirrors[0])
	shard.Submit(rejected)
	shard.AwaitCertified(shard.Orders)
	cluster.CheckCertificates(shard.Orders...)
}

func TestUncertifiedEntriesAreBounded(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.Limits = sequencer.Limits{MaxUncertifiedEntries: 10, RoundInterval: time.Hour}
	}})
	shard.Issue(1)
	shard.Submit(shard.Finalize(10))
	if _, err := shard.TrySubmit(shard.Finalize(1)); !errors.Is(err, rpc.ErrOverloaded) {
		t.Fatalf("Submit with 10 uncertified entries: %v, expected overload", err)
	}
	leader := cluster.WaitForStatus("the status has 11 entries", func(status sequencer.Status) bool { return status.Leader && status.Size == 11 })
	if sealedSize := leader.Status().SealedSize; sealedSize != 1 {
		t.Errorf("the sealed size is %d within the round interval, expected 1", sealedSize)
	}
}

// The former leader's round is in progress when it is cut off, as if its process were paused.
func TestFormerLeaderChangesNothing(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	first := shard.Issue(3)[0]
	certificate := cluster.DownloadStandalone(first, cluster.Readers...)
	for range 2 {
		leader := cluster.WaitForLeader()
		shard.Submit(shard.Finalize(100))
		leader.SetIsolated(true)
		shard.Issue(300)
		leader.SetIsolated(false)
		shard.Issue(1)
		waitForReplicas(cluster, uint64(len(shard.Orders)))
	}
	shard.AwaitCertified(shard.Orders)
	checkConsecutive(t, shard.Orders, mtc.NewSerial(1, 0))
	cluster.CheckCertificates(shard.Orders...)
	cluster.WaitForCheckpoint(1, uint64(len(shard.Orders)), cluster.Mirrors...)
	if !bytes.Equal(certificate, cluster.DownloadStandalone(first, cluster.Readers...)) {
		t.Error("the bytes of a certificate have changed")
	}
}

func TestLogContinuesAfterPowerLossOfAllNodes(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	all := slices.Concat(cluster.Replicas, cluster.Readers, cluster.Mirrors)
	for range 2 {
		shard.Issue(300)
		shard.Submit(shard.Finalize(50))
		sequencertest.StopNodes(all...)
		sequencertest.StartNodes(all...)
	}
	shard.Issue(1)
	shard.AwaitCertified(shard.Orders)
	checkConsecutive(t, shard.Orders, mtc.NewSerial(1, 0))
	cluster.CheckCertificates(shard.Orders...)
}

// Every disk is replaced in turn after the Raft log was compacted, so all data that the readers finally
// copy has passed through snapshots.
func TestEmptyReplicasCopyTheLog(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.Raft.Limits.SegmentBytes, config.Raft.Limits.RetainedLogBytes = 16<<10, 32<<10
		config.Raft.Limits.PeerRetentionTime = 400 * time.Millisecond
	}})
	for _, node := range slices.Concat(cluster.Replicas, cluster.Readers) {
		for range 10 {
			shard.Issue(30)
		}
		waitForReplicas(cluster, uint64(len(shard.Orders)))
		sequencertest.StopNodes(node)
		node.Disk = vfs.NewCrashableMem()
		sequencertest.StartNodes(node)
		waitForReplicas(cluster, uint64(len(shard.Orders)))
	}
	cluster.CheckCertificates(shard.Orders...)
}

// disagreeingPeer makes the root that a replica confirms differ in one bit, as if the caller's own were wrong.
type disagreeingPeer struct {
	rpc.Caller
	disagrees *atomic.Bool
}

func (p disagreeingPeer) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	const methodConfirmRoot = 220
	if method != methodConfirmRoot || !p.disagrees.Load() {
		p.Caller.Send(method, request, timeout, done)
		return
	}
	p.Caller.Send(method, request, timeout, func(reply []byte, err error) {
		if err == nil {
			var confirmation *sequencerapi.ConfirmReply
			if confirmation, err = rpc.Decode[sequencerapi.ConfirmReply](reply); err == nil {
				confirmation.Root[0] ^= 1
				reply = rpc.Encode(confirmation)
			}
		}
		done(reply, err)
	})
}

func TestLeaderSealsOnlyAConfirmedRoot(t *testing.T) {
	var disagrees [3]atomic.Bool // by caller
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		for id, peer := range config.Raft.Peers {
			config.Raft.Peers[id] = disagreeingPeer{peer, &disagrees[config.Raft.ID-1]}
		}
	}})
	shard.Issue(1)
	leader := cluster.WaitForLeader()
	term := leader.Status().Term
	disagrees[slices.Index(cluster.Replicas, leader)].Store(true)

	// The leader stops, and the round completes under one of the replicas that agree.
	shard.Issue(1)
	if successor := cluster.WaitForLeader(); successor == leader || successor.Status().Term <= term {
		t.Errorf("the round completed under %s in term %d; expected a successor of %s", successor.Name, successor.Status().Term, leader.Name)
	}
	waitForReplicas(cluster, 2)
	cluster.CheckCertificates(shard.Orders...)
}

func TestReplyWithoutOutcomesHasTheNextSequence(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(1)
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	shard.Submit(shard.Finalize(2))
	reply := testutil.Must(sequencerapi.AwaitCertified.Call(shard.Sequencer, &sequencerapi.AwaitCertifiedRequest{FirstSequence: 1}, sequencertest.Timeout))
	if len(reply.Spans) > 0 || reply.NextSequence != 3 {
		t.Errorf("the reply is %+v, expected only the next sequence number 3", reply)
	}
}
