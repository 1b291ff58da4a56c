package sequencer_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// snapshotReplicas copies the disks of the running replicas once they have size entries. The returned
// function restarts them from those copies, and may be called repeatedly.
func snapshotReplicas(cluster *sequencertest.Cluster, size uint64) (rollBack func()) {
	var disks []*vfs.MemFS
	for _, replica := range cluster.Replicas {
		cluster.WaitUntil(replica.Name+" has all entries", func() bool { return replica.Status().Size == size })
		disks = append(disks, replica.BackUp())
	}
	return func() {
		sequencertest.StopNodes(cluster.Replicas...)
		for i, replica := range cluster.Replicas {
			replica.Disk = disks[i].CrashClone(vfs.CrashCloneCfg{})
		}
		sequencertest.StartNodes(cluster.Replicas...)
	}
}

// submissionFilter drops the POST requests to mirrors while isBlocking is set, and otherwise records the
// largest checkpoint of log 1 in them.
type submissionFilter struct {
	isBlocking  atomic.Bool
	largestSize atomic.Uint64
}

type filteredTransport struct {
	mirrorclient.Transport
	*submissionFilter
}

func (f *submissionFilter) getOptions(others ...func(*sequencer.Config)) sequencertest.Options {
	return combineOptions(append(others, f.wrapMirrors, func(config *sequencer.Config) { config.Limits.MaxRoundDuration = sequencertest.Timeout }))
}

func (f *submissionFilter) wrapMirrors(config *sequencer.Config) {
	for i, mirror := range config.Mirrors {
		config.Mirrors[i].Transport, config.Mirrors[i].MonitoringTransport = filteredTransport{mirror.Transport, f}, mirror.Transport
	}
}

func combineOptions(steps []func(*sequencer.Config)) sequencertest.Options {
	return sequencertest.Options{Configure: func(config *sequencer.Config) {
		for _, configure := range steps {
			configure(config)
		}
	}}
}

// stopBlocking first stops the replicas, so that nothing of their history leaves.
func (f *submissionFilter) stopBlocking(cluster *sequencertest.Cluster) {
	sequencertest.StopNodes(cluster.Replicas...)
	f.isBlocking.Store(false)
}

func (f filteredTransport) Send(request *mirrorclient.Request, done func(*mirrorclient.Response, error)) {
	if f.isBlocking.Load() {
		return
	}
	if parsed, err := mirrorapi.ParseAddCheckpointRequest(request.Body); err == nil && strings.HasSuffix(parsed.Checkpoint.Origin, ".1") &&
		parsed.Checkpoint.Size > f.largestSize.Load() {
		f.largestSize.Store(parsed.Checkpoint.Size)
	}
	f.Transport.Send(request, done)
}

func waitForSeal(cluster *sequencertest.Cluster, size uint64) {
	for _, replica := range cluster.Replicas {
		cluster.WaitUntil(replica.Name+" has the seal", func() bool { return replica.Status().SealedSize == size })
	}
}

func setIsolated(isolated bool, nodes ...*sequencertest.Node) {
	for _, node := range nodes {
		node.SetIsolated(isolated)
	}
}

func proveLandmark(cluster *sequencertest.Cluster, order *sequencertest.Order) *readerapi.LandmarkProof {
	return testutil.Must(readerapi.ProveLandmark.Call(cluster.Dial(rpc.RoleFrontend, cluster.Readers...), &readerapi.SerialRequest{Serial: order.Serial}, sequencertest.Timeout))
}

// A second history gives the backup an end that the log never had, as an uncommitted run does.
func TestRestoreDiscardsUnsealedEntriesOfTheBackup(t *testing.T) {
	var filter submissionFilter
	cluster, shard := startCluster(t, filter.getOptions())
	issueFirstCertificate(cluster, shard)
	filter.isBlocking.Store(true)
	shard.Submit(shard.Finalize(1)) // Its round delays the next seal.
	waitForSeal(cluster, 2)
	undoRun := snapshotReplicas(cluster, 2)
	uncommitted := shard.Finalize(300)
	shard.Submit(uncommitted)
	cluster.WaitUntil("a reader has the record", func() bool { return hasSealRecord(cluster, 2) })
	sequencertest.StopNodes(cluster.Readers...)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: mtc.NewSerial(1, 0)})
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: mtc.NewSerial(1, 2)})
	restoreBackup := snapshotReplicas(cluster, 302)

	filter.stopBlocking(cluster)
	undoRun()
	sequencertest.StartNodes(cluster.Readers...)
	other := cluster.NewShard(1)
	other.Issue(5000) // enough for the replicas to synchronize their stores
	cluster.WaitForCheckpoint(1, 5002, cluster.Readers...)

	cluster.StepClock(time.Second) // notBefore counts seconds.
	restoreBackup()
	waitForHalt(t, cluster, "rollback detected")
	testutil.RequireNoError(t, runRecovery(newAdminWithoutReaderEntries(cluster), omitNodes()))
	shard.Submit(uncommitted)
	shard.AwaitCertified(shard.Orders)
	for index, order := range uncommitted { // The lost history may have logged them.
		if order.Serial != mtc.NewSerial(2, uint64(index)) || order.LoggedHash != mtc.HashLeaf(mtc.NullEntry()) {
			t.Fatalf("order %d has %s with the hash %v, expected a null entry at that index of log 2", index, order.Serial.Describe(), order.LoggedHash)
		}
	}
	waitForReplicas(cluster, 300)
	backUp(cluster.Replicas...) // The replay after a crash must not meet the discarded run.
	later := shard.Issue(2)
	cluster.CheckCertificates(later[0], other.Orders[0])
	next := revoke(t, cluster, sequencerapi.RevokeRequest{Serial: later[1].Serial}).NextEvent
	if !waitForStatus(cluster, mtc.NewSerial(1, 0), next).Revoked || waitForStatus(cluster, other.Orders[0].Serial, next).Revoked {
		t.Error("expected index 0 to be revoked, and not the certificate at the index of a discarded entry")
	}
}

func TestRestoreReplacesEventsOfTheBackup(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders := shard.Issue(2)
	for _, reader := range cluster.Readers {
		cluster.DownloadLandmarkRelative(orders[0], reader)
	}
	undoRevocation := snapshotReplicas(cluster, 2)
	sequencertest.StopNodes(cluster.Readers...)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[0].Serial})
	restoreBackup := snapshotReplicas(cluster, 2)
	undoRevocation()
	sequencertest.StartNodes(cluster.Readers...)
	waitForStatus(cluster, orders[1].Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[1].Serial}).NextEvent)

	restoreBackup()
	recoverFromHalt(t, cluster, "rollback detected: a reader")
	waitForCRLEntry(t, cluster, orders[1])
	waitForCRLEntry(t, cluster, orders[0])
	cluster.CheckCertificates(shard.Issue(1)...)
}

func TestSecondRestoreFromOneBackupKeepsClaims(t *testing.T) {
	t.Parallel()
	for name, laterCount := range map[string]int{"idle shard": 0, "later run": 1} {
		t.Run(name, func(t *testing.T) {
			cluster, shard := startCluster(t, sequencertest.Options{})
			issueFirstCertificate(cluster, shard)
			rollBack := snapshotReplicas(cluster, 1)
			sequencertest.StopNodes(cluster.Readers...)
			claimed := shard.Issue(1)
			rollBack()
			sequencertest.StartNodes(cluster.Readers...)
			recoverFromHalt(t, cluster, "checkpoint of size 2")
			cluster.WaitForCheckpoint(1, 2, cluster.Readers...) // The batch record precedes the claim.
			shard.Submit(claimed)
			if laterCount > 0 {
				checkConsecutive(t, shard.Issue(laterCount), mtc.NewSerial(2, 0))
				cluster.WaitForCheckpoint(2, 1, cluster.Readers...)
			}
			rollBack()
			recoverFromHalt(t, cluster, "rollback detected")
			shard.Submit(claimed)
			checkConsecutive(t, shard.Issue(1), mtc.NewSerial(uint16(2+laterCount), 0)) // The claimed entry has no second leaf.
		})
	}
}

func TestRestoreFromBackupOlderThanTheBatchRecords(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(1)
	rollBack := snapshotReplicas(cluster, 1)
	var recent *sequencertest.Order
	for _, step := range []time.Duration{time.Hour, 11 * day} {
		cluster.SkipTime(step)
		recent = shard.Issue(3)[0]
		for _, reader := range cluster.Readers {
			cluster.DownloadLandmarkRelative(recent, reader)
		}
	}
	waitForStatus(cluster, recent.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: recent.Serial}).NextEvent)
	eraseDisks(cluster.Readers...) // They delete records only in files of 1,024, but copy none that has expired.
	cluster.WaitForCheckpoint(1, 7, cluster.Readers...)
	rollBack()
	recoverFromHalt(t, cluster, "rollback detected")
	eraseDisks(cluster.Readers...)
	waitForCRLEntry(t, cluster, recent)
	next := shard.Issue(1)
	checkConsecutive(t, next, mtc.NewSerial(2, 0))
	cluster.CheckCertificates(recent, next[0])
}

func TestLostLandmarkNumbersAreNotUsedAgain(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	cluster.DownloadLandmarkRelative(shard.Issue(1)[0], cluster.Readers...)
	rollBack := backUp(slices.Concat(cluster.Replicas, cluster.Readers)...)
	cluster.StepClock(time.Hour)
	cluster.DownloadLandmarkRelative(shard.Issue(1)[0], cluster.Readers...)
	last := shard.Issue(1)[0]
	rollBack()
	recoverFromHalt(t, cluster, "holds a checkpoint of size")
	cluster.WaitForCheckpoint(1, 3, cluster.Readers...)
	cluster.DownloadLandmarkRelative(shard.Issue(1)[0], cluster.Readers...)
	if proof := proveLandmark(cluster, last); proof.Ready || !proof.IsUnobtainable {
		t.Errorf("the landmark proof of %s is %+v, expected a final rejection", last.Serial.Describe(), proof)
	}
}

func TestRecoveryKeepsWhatReadersAndMirrorsStore(t *testing.T) {
	t.Parallel()
	for name, hasMirrors := range map[string]bool{"with mirrors": true, "without mirrors": false} {
		t.Run(name, func(t *testing.T) {
			cluster, shard := startCluster(t, sequencertest.Options{})
			first := shard.Issue(1)[0]
			rollBack := snapshotReplicas(cluster, 1)
			cluster.StepClock(time.Hour)
			shard.PublicKeyInfo = cluster.NewPublicKeyInfo()
			lost := shard.Issue(1)[0]
			cluster.DownloadLandmarkRelative(lost, cluster.Readers...)
			revocation := sequencerapi.RevokeRequest{Serial: lost.Serial, Reason: sequencerapi.ReasonKeyCompromise, BlockKey: true}
			waitForStatus(cluster, lost.Serial, revoke(t, cluster, revocation).NextEvent)
			rollBack()
			waitForHalt(t, cluster, "rollback detected")
			cluster.Mirrors[0].SetIsolated(true)
			requireErrorText(t, runRecovery(cluster.NewAdmin(), omitNodes()), "mirror-1")
			cluster.Mirrors[0].SetIsolated(false)
			service, request := newAdminWithoutReaderEntries(cluster), omitNodes()
			if !hasMirrors {
				service, request = cluster.NewAdmin(), omitNodes(cluster.Mirrors...)
			}
			testutil.RequireNoError(t, runRecovery(service, request))
			eraseDisks(cluster.Readers...)

			waitForCRLEntry(t, cluster, lost)
			blocked := shard.Finalize(1)
			shard.Submit(blocked)
			if shard.AwaitCertified(blocked); blocked[0].IsValid() {
				t.Error("the blocked key is certified again")
			}
			cluster.CheckCertificates(first, lost)
			cluster.DownloadLandmarkRelative(lost, cluster.Readers...)
		})
	}
}

func TestRecoverySignsNoSealOfAnotherHistory(t *testing.T) {
	var filter submissionFilter
	cluster, shard := startCluster(t, filter.getOptions(loseSealRecords))
	issueFirstCertificate(cluster, shard)
	undoSeal := snapshotReplicas(cluster, 1)
	filter.isBlocking.Store(true)
	shard.Submit(shard.Finalize(2))
	waitForSeal(cluster, 3)
	restoreBackup := snapshotReplicas(cluster, 3)
	filter.stopBlocking(cluster)
	undoSeal()
	other := cluster.NewShard(1)
	other.Issue(1)

	restoreBackup()
	waitForHalt(t, cluster, "rollback detected")
	testutil.RequireNoError(t, runRecovery(cluster.NewAdmin(), omitNodes()))
	other.Issue(1)
	cluster.WaitForCheckpoint(2, 1, cluster.Mirrors...)
	if size := filter.largestSize.Load(); size != 2 {
		t.Errorf("the CA has sent a checkpoint of size %d of log 1, expected only sizes up to 2", size)
	}
}

func TestAbandonedLogEndsAlikeEverywhere(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	cluster.DownloadLandmarkRelative(shard.Issue(1)[0], cluster.Readers...)
	delivered := shard.Issue(1)[0]
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	abandoned := shard.Finalize(1)
	shard.Submit(abandoned)
	waitForSeal(cluster, 3)
	testutil.RequireNoError(t, moveToNextLog(cluster, 1, true))
	cluster.DownloadLandmarkRelative(delivered, cluster.Readers...)
	sequencertest.StartNodes(cluster.Mirrors[:3]...)
	cluster.WaitForCheckpoint(1, 3, slices.Concat(cluster.Readers, cluster.Mirrors)...)
	eraseDisks(cluster.Readers[0], cluster.Replicas[0])
	cluster.WaitForCheckpoint(1, 3, cluster.Readers[0])
	if shard.AwaitCertified(abandoned); abandoned[0].IsValid() || !proveLandmark(cluster, abandoned[0]).IsUnobtainable {
		t.Error("the abandoned entry is reported as certified, or as awaiting a landmark")
	}
}

// prunedTileTransport responds as mirrors do that have pruned the first tile.
type prunedTileTransport struct{}

func (prunedTileTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "/tile/0/000") {
		return &http.Response{StatusCode: http.StatusGone, Body: http.NoBody, Request: request}, nil
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestMirrorBelowThePrunedIndexDoesNotBlockARestore(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(100)
	stale := cluster.Mirrors[4]
	cluster.WaitForCheckpoint(1, 100, stale)
	sequencertest.StopNodes(stale)
	shard.Issue(420)
	rollBack := snapshotReplicas(cluster, 520)
	shard.Issue(10)
	rollBack()
	waitForHalt(t, cluster, "rollback detected")
	sequencertest.StartNodes(stale)
	service := cluster.NewAdmin()
	service.HTTPClient = &http.Client{Transport: prunedTileTransport{}}
	testutil.RequireNoError(t, runRecovery(service, omitNodes()))
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
	checkSealedSize(t, cluster, 530)
}

func TestRestoreReadsFromEveryReader(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := snapshotReplicas(cluster, 0)
	order := shard.Issue(1)[0]
	for _, reader := range cluster.Readers {
		cluster.DownloadLandmarkRelative(order, reader)
	}
	rollBack()
	waitForHalt(t, cluster, "rollback detected")
	flipBits(t, cluster.Readers[0].Disk, sequencertest.LogDirectory, func(path string) bool { return strings.HasSuffix(path, ".batches") })
	recoverFromHalt(t, cluster, "rollback detected")
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
	eraseDisks(cluster.Readers...)
	cluster.CheckCertificates(order)
}

// rollBackToOtherBoundaries leaves the replicas with the batch record [1, 2), and the readers with [1, 3).
func rollBackToOtherBoundaries(t *testing.T, options sequencertest.Options) (*sequencertest.Cluster, *sequencertest.Shard) {
	cluster, shard := startCluster(t, options)
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 1, cluster.Readers...)
	restoreEarlier := snapshotReplicas(cluster, 1)
	sequencertest.StopNodes(cluster.Readers...)
	shard.Issue(1)
	waitForReplicas(cluster, 2)
	restoreLater := snapshotReplicas(cluster, 2)
	shard.Issue(1)
	restoreEarlier()
	sequencertest.StartNodes(cluster.Readers...)
	recoverFromHalt(t, cluster, "rollback detected")
	cluster.WaitForCheckpoint(1, 3, cluster.Readers...) // with one record for indexes 1 and 2
	restoreLater()
	return cluster, shard
}

func TestReplicaThatSkipsARestoreReplacesItsBatchRecords(t *testing.T) {
	cluster, shard := rollBackToOtherBoundaries(t, sequencertest.Options{Configure: func(config *sequencer.Config) {
		config.Raft.Limits.SegmentBytes, config.Raft.Limits.RetainedLogBytes, config.Raft.Limits.PeerRetentionTime = 4<<10, 4<<10, time.Nanosecond
	}})
	waitForHalt(t, cluster, "rollback detected")
	replica := cluster.Replicas[0]
	rollBack := backUp(replica)
	recoverFromHalt(t, cluster, "rollback detected")
	for range 30 {
		shard.Issue(30)
	}
	rollBack()
	cluster.WaitUntil("the replica has the second log", func() bool { return replica.Status().LogNumber == 2 })
	if stored := testutil.Must(replica.GetSequencer().Store().GetLog(1).Batches.Read(1)); stored.End != 3 {
		t.Errorf("the record at index 1 ends at %d, expected 3", stored.End)
	}
}

func TestRestoreReplacesBatchRecordsWithOtherBoundaries(t *testing.T) {
	cluster, shard := rollBackToOtherBoundaries(t, sequencertest.Options{})
	recoverFromHalt(t, cluster, "rollback detected")
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
	backUp(cluster.Replicas...)
	eraseDisks(cluster.Readers...)
	cluster.WaitForCheckpoint(1, 3, cluster.Readers...)
	cluster.CheckCertificates(shard.Orders[0], shard.Orders[3])
}

func TestRepeatedRestoreWithFewerRecordsLogsNothingAgain(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 1, cluster.Readers...)
	rollBack := snapshotReplicas(cluster, 1)
	sequencertest.StopNodes(cluster.Readers[1])
	shard.Issue(20)
	cluster.WaitForCheckpoint(1, 21, cluster.Readers[0])
	rollBack()
	waitForHalt(t, cluster, "rollback detected")
	sequencertest.StartNodes(cluster.Readers[1])
	service := cluster.NewAdmin()
	readers := service.ListReaders()
	service.ListReaders = func() []rpc.Caller {
		return []rpc.Caller{methodFilter{readers[0], sequencerapi.FetchBatches.ID()}, readers[1]}
	}
	if runRecovery(service, omitNodes()) == nil {
		t.Fatal("the restore succeeded without the batch records")
	}
	eraseDisks(cluster.Readers[0])
	recoverFromHalt(t, cluster, "rollback detected")
	shard.Submit(shard.Orders)
	checkConsecutive(t, shard.Issue(1), mtc.NewSerial(2, 0))
}

// methodFilter fails the calls of one method.
type methodFilter struct {
	rpc.Caller
	method uint16
}

func (f methodFilter) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if method == f.method {
		done(nil, rpc.ErrUnavailable)
		return
	}
	f.Caller.Send(method, request, timeout, done)
}

func TestRestoreTakesRecordsAndEventsFromDifferentReaders(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	revoked := shard.Issue(1)[0]
	cluster.DownloadLandmarkRelative(revoked, cluster.Readers...)
	rollBack := snapshotReplicas(cluster, 1)
	waitForStatus(cluster, revoked.Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: revoked.Serial}).NextEvent)
	sequencertest.StopNodes(cluster.Readers[0])
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 2, cluster.Readers[1])
	sequencertest.StopNodes(slices.Concat(cluster.Replicas, cluster.Readers)...)
	testutil.RequireNoError(t, cluster.Readers[1].Disk.Remove(sequencertest.LogDirectory+"/events"))
	rollBack()
	sequencertest.StartNodes(cluster.Readers...)
	recoverFromHalt(t, cluster, "rollback detected")
	cluster.WaitForLeader()
	waitForCRLEntry(t, cluster, revoked)
}

// startingReader fails its first call.
type startingReader struct {
	rpc.Caller
	isStarted *atomic.Bool
}

func (s startingReader) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if !s.isStarted.Swap(true) {
		done(nil, rpc.ErrUnavailable)
		return
	}
	s.Caller.Send(method, request, timeout, done)
}

func TestRestoreWaitsForAStartingReader(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := snapshotReplicas(cluster, 0)
	shard.Issue(1)
	rollBack()
	waitForHalt(t, cluster, "rollback detected")
	service := cluster.NewAdmin()
	readers := service.ListReaders()
	readers[1] = startingReader{readers[1], new(atomic.Bool)}
	service.ListReaders, service.ReaderStartTimeout = func() []rpc.Caller { return readers }, sequencertest.Timeout
	testutil.RequireNoError(t, runRecovery(service, omitNodes()))
}

func checkSealedSize(t *testing.T, cluster *sequencertest.Cluster, expected uint64) {
	t.Helper()
	sealed, err := sequencerapi.GetSealedSize.Call(cluster.Dial(rpc.RoleReader, cluster.Replicas...), &sequencerapi.SealedSizeRequest{LogNumber: 1}, sequencertest.Timeout)
	if testutil.RequireNoError(t, err); sealed.Size != expected {
		t.Errorf("the sealed size of log 1 is %d, expected %d", sealed.Size, expected)
	}
}
