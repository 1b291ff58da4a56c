package sequencer_test

import (
	"crypto"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestEntriesWithTimesOutOfBoundsAreNotLogged(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	cases := []struct {
		name                          string
		notBefore, lifetime, deadline time.Duration
		isValid                       bool
	}{
		{"ordinary", -time.Hour, 7*day - time.Second, 8 * time.Hour, true},
		{"backdated by 23 hours", -23 * time.Hour, 2 * day, time.Hour, true},
		{"post-dated", 30 * time.Minute, 7*day - time.Second, time.Hour, false},
		{"backdated by 25 hours", -25 * time.Hour, 2 * day, time.Hour, false},
		{"one second too long", -time.Hour, 7 * day, time.Hour, false},
		{"expired", -7 * time.Hour, 6 * time.Hour, time.Hour, false},
		{"validated in the future", -time.Hour, day, 9 * time.Hour, false},
		{"no time left to sign", -time.Hour, day, 3 * time.Minute, false},
	}
	orders, now := shard.Finalize(len(cases)), cluster.Now().Truncate(time.Second)
	for i, test := range cases {
		entry, err := mtc.ParseEntry(orders[i].Entry)
		testutil.RequireNoError(t, err)
		entry.NotBefore, entry.NotAfter = now.Add(test.notBefore).UTC(), now.Add(test.notBefore+test.lifetime).UTC()
		encoded, err := entry.Marshal()
		testutil.RequireNoError(t, err)
		orders[i].RunEntry = sequencerapi.RunEntry{Entry: encoded, LeafHash: mtc.HashLeaf(encoded), Deadline: now.Add(test.deadline).Unix()}
	}
	shard.Submit(orders)
	shard.AwaitCertified(orders)
	for i, test := range cases {
		if isNull := orders[i].LoggedHash == mtc.HashLeaf(mtc.NullEntry()); orders[i].IsValid() != test.isValid || isNull == test.isValid {
			t.Errorf("%s: valid is %v, expected %v, or else a null entry", test.name, orders[i].IsValid(), test.isValid)
		}
	}
}

// blockingKey makes every signature wait while mutex is locked.
type blockingKey struct {
	crypto.Signer
	mutex *sync.RWMutex
}

func (k blockingKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	return k.Signer.Sign(random, message, options)
}

func TestEntrySignedAfterItsDeadlineIsRevokedAndNotDelivered(t *testing.T) {
	var mutex sync.RWMutex
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) { config.Key = blockingKey{config.Key, &mutex} }})
	shard.Issue(1)
	late := shard.Finalize(1)
	func() {
		mutex.Lock()
		defer mutex.Unlock()
		shard.Submit(late)
		cluster.StepClock(25 * time.Hour)
	}()
	if shard.AwaitCertified(late); late[0].IsValid() {
		t.Fatal("an entry that was signed 24 hours after its deadline is valid")
	}
	waitForCRLEntry(t, cluster, late[0])
	cluster.CheckCertificates(shard.Issue(1)...)
}

// The mirrors' checkpoint proves that the CA signed the entries, but not when.
func TestRestoredEntryIsNotDeliveredAfterItsDeadline(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := backUp(slices.Concat(cluster.Replicas, cluster.Readers)...)
	delivered := shard.Issue(1)[0]
	undecided := shard.Finalize(1)[0]
	shard.Submit(shard.Orders[1:])
	cluster.WaitForCheckpoint(1, 2, cluster.Mirrors...)
	rollBack()
	cluster.StepClock(25 * time.Hour)
	recoverFromHalt(t, cluster, "holds a checkpoint of size 2")
	shard.Issue(1)
	if shard.AwaitCertified(shard.Orders[1:]); undecided.IsValid() {
		t.Fatal("the order that was undecided at the rollback is valid")
	}
	if isRevokedOnReaders(cluster, delivered.Serial) {
		t.Error("the delivered certificate is revoked")
	}
}

func TestRestoreWithoutReadersRevokesNoDeliveredCertificate(t *testing.T) {
	var isSealDelayed atomic.Bool
	cluster, shard := startCluster(t, sequencertest.Options{Configure: delaySeals(&isSealDelayed)})
	isSealDelayed.Store(true)
	shard.Submit(shard.Finalize(1)) // The first order is in progress in the sequencer's backup, and the second in the shard's.
	rollBack := snapshotReplicas(cluster, 1)
	isSealDelayed.Store(false)
	shard.Issue(1)
	shard.AwaitCertified(shard.Orders)
	cluster.CheckCertificates(shard.Orders...)
	sequencertest.StopNodes(cluster.Replicas...)
	eraseDisks(cluster.Readers...)
	cluster.StepClock(12 * time.Hour)
	rollBack()
	recoverFromHalt(t, cluster, "holds a checkpoint of size 2")
	run := &sequencerapi.Run{FirstSequence: 1, Entries: []sequencerapi.RunEntry{shard.Orders[1].RunEntry}, IsRestored: true}
	cluster.NewShard(1).Issue(1)
	testutil.Must(sequencerapi.Submit.Call(shard.Sequencer, run, sequencertest.Timeout))
	for _, order := range shard.Orders {
		if revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial, RequestID: 1}).AlreadyRevoked {
			t.Errorf("the restore has revoked %s", order.Serial.Describe())
		}
	}
}

func TestLateClaimRevokesNoDeliveredCertificateWithAnEqualEntry(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rollBack := backUp(slices.Concat(cluster.Replicas, cluster.Readers)...)
	delivered := shard.Issue(1)[0]
	shard.Finalize(1)[0].RunEntry = delivered.RunEntry
	rollBack()
	cluster.StepClock(10 * time.Hour)
	recoverFromHalt(t, cluster, "size 1")
	shard.Submit(shard.Orders[1:])
	if revoke(t, cluster, sequencerapi.RevokeRequest{Serial: delivered.Serial, RequestID: 1}).AlreadyRevoked {
		t.Errorf("the restore has revoked %s", delivered.Serial.Describe())
	}
}

func TestRestoreWithoutReadersDeliversNoLateEntry(t *testing.T) {
	for _, hasArchive := range []bool{true, false} {
		t.Run(fmt.Sprint("archive: ", hasArchive), func(t *testing.T) {
			start := startCluster
			if hasArchive {
				start = startArchivedCluster
			}
			var isSealDelayed atomic.Bool
			cluster, shard := start(t, sequencertest.Options{Configure: delaySeals(&isSealDelayed)})
			isSealDelayed.Store(true)
			late := shard.Finalize(1)
			shard.Submit(late)
			rollBack := snapshotReplicas(cluster, 1)
			cluster.StepClock(10 * time.Hour)
			isSealDelayed.Store(false)
			if shard.AwaitCertified(late); late[0].IsValid() {
				t.Fatal("the late entry is valid before the restore")
			}
			shard.Issue(1)
			sequencertest.StopNodes(cluster.Replicas...)
			eraseDisks(cluster.Readers...)
			rollBack()
			if !hasArchive {
				recoverFromHalt(t, cluster, "size 2")
			}
			if shard.AwaitCertified(late); late[0].IsValid() {
				t.Error("the late entry is valid")
			}
			if hasArchive {
				waitForCRLEntry(t, cluster, late[0])
			}
		})
	}
}

// abandonUnsignedEntry abandons log 1 after its second entry has waited for its signature for delay. It reports whether
// that entry is revoked when the readers publish it.
func abandonUnsignedEntry(t *testing.T, delay time.Duration, isAfterRollback bool) (isRevoked bool) {
	var mutex sync.RWMutex
	cluster, shard := startArchivedCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) { config.Key = blockingKey{config.Key, &mutex} }})
	rollBack := snapshotReplicas(cluster, 0)
	if issueFirstCertificate(cluster, shard); isAfterRollback {
		rollBack()
		cluster.WaitForLeader()
	}
	func() {
		mutex.Lock()
		defer mutex.Unlock()
		shard.Submit(shard.Finalize(1))
		waitForSeal(cluster, 2)
		cluster.StepClock(delay)
		testutil.RequireNoError(t, moveToNextLog(cluster, 1, true))
	}()
	cluster.WaitForCheckpoint(1, 2, cluster.Readers...)
	if isRevokedOnReaders(cluster, shard.Orders[0].Serial) {
		t.Error("the delivered certificate is revoked")
	}
	return isRevokedOnReaders(cluster, mtc.NewSerial(1, 1))
}

// isRevokedOnReaders first waits until the readers have every committed event.
func isRevokedOnReaders(cluster *sequencertest.Cluster, serial mtc.Serial) bool {
	head := testutil.Must(sequencerapi.GetHead.Call(cluster.Dial(rpc.RoleReader, cluster.Replicas...), &sequencerapi.HeadRequest{}, sequencertest.Timeout))
	return waitForStatus(cluster, serial, head.NextEvent).Revoked
}

func TestLateEntryOfAnAbandonedLogIsRevoked(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{0: false, 10 * time.Hour: true} {
		t.Run(delay.String(), func(t *testing.T) {
			if isRevoked := abandonUnsignedEntry(t, delay, false); isRevoked != expected {
				t.Errorf("revoked is %v, expected %v", isRevoked, expected)
			}
		})
	}
}

func TestLateEntryThatIsAbandonedAfterARollbackIsRevoked(t *testing.T) {
	if !abandonUnsignedEntry(t, 10*time.Hour, true) {
		t.Error("the late entry is not revoked")
	}
}

func TestSerialIsLocatedForTheRetentionOfItsEvidence(t *testing.T) {
	const retention = 739 * day
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) { config.EvidenceRetention = retention }})
	first := shard.Issue(1)[0]
	cluster.DownloadLandmarkRelative(first, cluster.Readers...)
	for _, step := range []struct {
		elapsed   time.Duration
		isLocated bool
	}{{retention, true}, {8 * day, false}} {
		cluster.SkipTime(step.elapsed)
		cluster.DownloadLandmarkRelative(shard.Issue(1)[0], cluster.Readers...)
		location, err := sequencerapi.LocateSerial.Call(shard.Sequencer, &sequencerapi.SerialRequest{Serial: first.Serial}, sequencertest.Timeout)
		if testutil.RequireNoError(t, err); location.Found != step.isLocated {
			t.Errorf("after %v more, the location is %+v, expected Found = %v", step.elapsed, location, step.isLocated)
		}
	}
}

func TestOutcomeOfNullEntriesOutlastsTheNextLandmark(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	rejected := shard.Finalize(1)
	rejected[0].Deadline = 0
	shard.Submit(rejected)
	cluster.WaitForStatus("the null entry has a landmark", func(status sequencer.Status) bool { return status.LandmarkSize == 1 })
	cluster.StepClock(2 * time.Hour)
	cluster.DownloadLandmarkRelative(cluster.NewShard(7).Issue(1)[0], cluster.Readers...)
	reply, err := sequencerapi.AwaitCertified.Call(shard.Sequencer, &sequencerapi.AwaitCertifiedRequest{}, sequencertest.Timeout)
	if err != nil || len(reply.Spans) != 1 || reply.Spans[0].LeafHashes[0] != mtc.HashLeaf(mtc.NullEntry()) {
		t.Errorf("the outcome is %+v with error %v, expected the null entry", reply, err)
	}
}

func TestLeaderWithAWrongClockLogsAndDatesNothing(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	issued := shard.Issue(1)[0]
	setUnconfirmed := func(isUnconfirmed bool) {
		for _, replica := range cluster.Replicas {
			replica.SetClockUnconfirmed(isUnconfirmed)
		}
	}
	setUnconfirmed(true)
	_, revokeError := sequencerapi.Revoke.Call(cluster.Dial(rpc.RoleFrontend, cluster.Replicas...), &sequencerapi.RevokeRequest{Serial: issued.Serial}, time.Second)
	events := testutil.Must(sequencerapi.FetchEvents.Call(cluster.Dial(rpc.RoleReader, cluster.Replicas...),
		&sequencerapi.EventsRequest{End: math.MaxUint64}, sequencertest.Timeout))
	if slices.ContainsFunc(events.Events, func(event sequencerapi.Event) bool { return event.Revocation != nil }) {
		t.Error("a revocation has the date of an unconfirmed clock")
	}
	setUnconfirmed(false)
	waiting := shard.Finalize(1)
	run := &sequencerapi.Run{FirstSequence: 1, Entries: []sequencerapi.RunEntry{waiting[0].RunEntry}, Time: cluster.Now().Add(-2 * day).Unix()}
	_, submitError := sequencerapi.Submit.Call(shard.Sequencer, run, time.Second)
	if !errors.Is(revokeError, rpc.ErrUnavailable) || !errors.Is(submitError, rpc.ErrUnavailable) {
		t.Errorf("the errors are %v for a revocation and %v for a run, expected two rejections", revokeError, submitError)
	}
	shard.Submit(waiting)
	shard.AwaitCertified(waiting)
	cluster.CheckCertificates(waiting...)
}
