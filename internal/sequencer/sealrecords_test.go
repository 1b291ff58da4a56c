package sequencer_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// redirectingCaller sends the calls of one method to the caller that selectTarget returns.
type redirectingCaller struct {
	rpc.Caller
	method       uint16
	selectTarget func(original rpc.Caller) rpc.Caller
}

func (c redirectingCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	target := c.Caller
	if method == c.method {
		target = c.selectTarget(target)
	}
	target.Send(method, request, timeout, done)
}

// failWhile selects a node without handlers while isFailing is set.
func failWhile(isFailing *atomic.Bool) func(original rpc.Caller) rpc.Caller {
	return func(original rpc.Caller) rpc.Caller {
		if isFailing.Load() {
			return rpc.LocalCaller{Mux: rpc.NewMux()}
		}
		return original
	}
}

func redirectReaderCalls(config *sequencer.Config, method uint16, selectTarget func(original rpc.Caller) rpc.Caller) {
	readers := config.ListReaders()
	for i, reader := range readers {
		readers[i] = redirectingCaller{reader, method, selectTarget}
	}
	config.ListReaders = func() []rpc.Caller { return readers }
}

// newConstantCaller returns a caller that responds to method with the zero reply, and knows no other method.
func newConstantCaller[Request, Reply any](method *rpc.Method[Request, Reply]) rpc.Caller {
	mux := rpc.NewMux()
	method.Handle(mux, func(_ *Request, reply func(*Reply, error)) { reply(new(Reply), nil) })
	return rpc.LocalCaller{Mux: mux, Role: rpc.RoleSequencer}
}

// loseSealRecords makes the readers acknowledge records without storing them, as if their disks were rolled back later.
func loseSealRecords(config *sequencer.Config) {
	redirectReaderCalls(config, sequencerapi.RecordSeal.ID(), func(rpc.Caller) rpc.Caller { return newConstantCaller(sequencerapi.RecordSeal) })
}

// rejectSealsOnMirrors makes the mirrors respond as those that implement only tlog-mirror.
func rejectSealsOnMirrors(config *sequencer.Config) {
	for i, mirror := range config.Mirrors {
		config.Mirrors[i].Transport = notFoundTransport{mirror.Transport, func(request *mirrorclient.Request) bool { return request.Path == mirrorapi.PathAddSeal }}
	}
}

func TestSignatureWaitsForASealRecord(t *testing.T) {
	var isStarting atomic.Bool
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		rejectSealsOnMirrors(config)
		redirectReaderCalls(config, sequencerapi.RecordSeal.ID(), failWhile(&isStarting))
		interceptCheckpoints(config, func(*mirrorapi.AddCheckpointRequest) error {
			if isStarting.Load() {
				t.Error("the CA has signed a seal without a record")
			}
			return nil
		})
	}})
	shard.Issue(1)
	isStarting.Store(true)
	waiting := shard.Finalize(1)
	shard.Submit(waiting)
	cluster.WaitForStatus("the leader names the readers", func(status sequencer.Status) bool {
		return !status.Ready && strings.Contains(status.Reason, "have recorded the seal of size 2: reader 1")
	})
	sequencertest.StopNodes(cluster.Readers[0])
	isStarting.Store(false)
	shard.AwaitCertified(waiting)
	checkConsecutive(t, waiting, mtc.NewSerial(1, 1))
}

func requireLogIsClosedForItsRecord(t *testing.T, cluster *sequencertest.Cluster) {
	t.Helper()
	recoverFromHalt(t, cluster, "rollback detected: the seal record of")
	checkConsecutive(t, cluster.NewShard(1).Issue(1), mtc.NewSerial(2, 0))
}

func TestMirrorsRecordTheSealWhileNoReaderDoes(t *testing.T) {
	d := startDelayingCluster(t)
	sequencertest.StopNodes(d.Readers...)
	d.signDelayedCheckpoint()
	d.restoreReplicas(func() { sequencertest.StartNodes(d.Readers...) })
	requireLogIsClosedForItsRecord(t, d.Cluster)
}

func TestCorruptSealRecordStillPreventsASecondRoot(t *testing.T) {
	d := startDelayingCluster(t, rejectSealsOnMirrors)
	d.signDelayedCheckpoint()
	d.restoreReplicas(func() {
		sequencertest.StopNodes(d.Readers...)
		for _, reader := range d.Readers {
			directory := sequencertest.LogDirectory + "/" + logstore.SealDirectoryName
			names, _ := reader.Disk.List(directory) // The slower reader may have none.
			for _, name := range names {
				testutil.RequireNoError(t, testutil.Must(reader.Disk.Create(directory+"/"+name, "")).Close())
			}
		}
		sequencertest.StartNodes(d.Readers...)
	})
	requireLogIsClosedForItsRecord(t, d.Cluster)
}

// delaySeals fails the confirmation of every root while isDelayed is set.
func delaySeals(isDelayed *atomic.Bool) func(*sequencer.Config) {
	return func(config *sequencer.Config) {
		for id, peer := range config.Raft.Peers {
			config.Raft.Peers[id] = redirectingCaller{peer, sequencerapi.ConfirmRoot.ID(), failWhile(isDelayed)}
		}
	}
}

func hasSealRecord(cluster *sequencertest.Cluster, size uint64) bool {
	return slices.ContainsFunc(cluster.NewAdmin().ListReaders(), func(reader rpc.Caller) bool {
		trees := testutil.Must(readerapi.GetStoredHead.Call(reader, &rpc.Empty{}, sequencertest.Timeout)).SealedTrees
		return slices.ContainsFunc(trees, func(tree sequencerapi.SealedTree) bool { return tree.Size == size })
	})
}

// slowLink lets every request of over 16 KiB time out.
type slowLink struct{ rpc.Caller }

func (l slowLink) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if len(request) > 16<<10 {
		time.AfterFunc(timeout, func() { done(nil, rpc.ErrUnavailable) })
		return
	}
	l.Caller.Send(method, request, timeout, done)
}

func TestSealRecordsHaveNoEntries(t *testing.T) {
	_, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		rejectSealsOnMirrors(config)
		redirectReaderCalls(config, sequencerapi.RecordSeal.ID(), func(original rpc.Caller) rpc.Caller { return slowLink{original} })
	}})
	for range 3 {
		shard.Issue(300)
	}
}

func TestLogWithAWaivedMirrorEndsWithItsRecordedSeal(t *testing.T) {
	d := startDelayingCluster(t, rejectSealsOnMirrors)
	_, request := d.signDelayedCheckpoint()
	d.rollBack = func() { sequencertest.StartNodes(d.Replicas...) }
	d.restoreReplicas(func() { sequencertest.StopNodes(d.Mirrors[0]) })
	testutil.RequireNoError(t, runRecovery(d.NewAdmin(), omitNodes(d.Mirrors[0])))
	testutil.RequireNoError(t, findSecondRoot(t, d.Cluster, request.Checkpoint))
}

func TestSealRecordExplainsThePendingSizeOfPlainMirrors(t *testing.T) {
	isBlocking := new(atomic.Bool)
	d := startDelayingCluster(t, rejectSealsOnMirrors, func(config *sequencer.Config) {
		for i, mirror := range config.Mirrors {
			config.Mirrors[i].Transport = notFoundTransport{uploadFilter{mirror.Transport, isBlocking, new(atomic.Bool)}, func(request *mirrorclient.Request) bool {
				return strings.HasSuffix(request.Path, mirrorapi.PathPendingCheckpoint) || strings.HasSuffix(request.Path, mirrorapi.PathSeals)
			}}
		}
	})
	isBlocking.Store(true) // An upload in flight could otherwise complete the pending checkpoint.
	_, request := d.signDelayedCheckpoint()
	isBlocking = new(atomic.Bool) // for the restored replicas
	d.restoreReplicas(func() { postCheckpoint(t, request, http.StatusOK, d.Mirrors...) })
	recoverFromHalt(t, d.Cluster, "rollback detected")
	checkConsecutive(t, d.NewShard(1).Issue(1), mtc.NewSerial(2, 0))
	checkSealedSize(t, d.Cluster, 1)
}

func TestLateSealRecordDoesNotExtendAClosedLog(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := snapshotReplicas(cluster, 0)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, true))
	order := shard.Issue(1)[0]
	cluster.WaitForCheckpoint(2, 1, cluster.Readers...)
	late := &sequencerapi.SealRecord{Tree: sequencerapi.SealedTree{LogNumber: 1, Size: 1, Root: order.LeafHash}, Entries: [][]byte{order.Entry}}
	testutil.Must(sequencerapi.RecordSeal.Call(cluster.NewAdmin().ListReaders()[0], late, sequencertest.Timeout))
	rollBack()
	recoverFromHalt(t, cluster, "holds log 2")
	checkSealedSize(t, cluster, 0)
}
