package sequencer_test

import (
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/verify"
)

const deletionInterval = 12 * time.Hour

// deletionCluster has a valid certificate, and a revoked one with the same key.
type deletionCluster struct {
	*sequencertest.Cluster
	t              *testing.T
	shard          *sequencertest.Shard
	valid, revoked *sequencertest.Order
	startTime      time.Time
}

func startDeletionCluster(t *testing.T) *deletionCluster {
	cluster, shard := startCluster(t, sequencertest.Options{Configure: func(config *sequencer.Config) { config.LandmarkInterval = deletionInterval }})
	// No interval ends by itself during the test.
	cluster.StepClock(deletionInterval - time.Duration(cluster.Now().UnixNano())%deletionInterval)
	orders := shard.Issue(2)
	cluster.DownloadLandmarkRelative(orders[1], cluster.Readers...)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[1].Serial})
	return &deletionCluster{cluster, t, shard, orders[0], orders[1], cluster.Now()}
}

// allocateLandmarks steps the wall clocks by each of steps, and waits each time until a new landmark is on all readers.
func (c *deletionCluster) allocateLandmarks(steps ...time.Duration) {
	for _, step := range steps {
		c.StepClock(step)
		order := c.shard.Issue(1)[0]
		for _, reader := range c.Readers {
			c.DownloadLandmarkRelative(order, reader)
		}
	}
}

// runWithLandmarks is allocateLandmarks for time that really passes.
func (c *deletionCluster) runWithLandmarks(durations ...time.Duration) {
	for _, duration := range durations {
		c.SkipTime(duration)
		c.allocateLandmarks(0)
	}
}

func listIntervals(count int) []time.Duration {
	return slices.Repeat([]time.Duration{deletionInterval}, count)
}

// waitForCurrentCRL returns the CRL for the revoked certificate, and the revocation list, once both have the clocks' time.
func (c *deletionCluster) waitForCurrentCRL() (crl *x509.RevocationList, list *verify.RevocationList) {
	isCurrent := func(at time.Time) bool { return c.Now().Sub(at).Abs() < time.Hour }
	c.WaitUntil("a CRL has the clocks' time", func() bool {
		crl, _ = fetchCRL(c.t, c.Cluster, c.revoked)
		return crl != nil && isCurrent(crl.ThisUpdate)
	})
	return crl, waitForRevocationList(c.t, c.Cluster, "has the clocks' time", func(list *verify.RevocationList) bool { return isCurrent(list.Time) })
}

// correctClocks sets the clocks back to the time at which the first certificates were issued.
func (c *deletionCluster) correctClocks() (*x509.RevocationList, *verify.RevocationList) {
	c.waitForCurrentCRL()
	c.StepClock(c.startTime.Sub(c.Now()))
	return c.waitForCurrentCRL()
}

func (c *deletionCluster) hasRevocation() bool {
	return waitForStatus(c.Cluster, c.revoked.Serial, 0).Revoked
}

func (c *deletionCluster) getExpiredSize() uint64 {
	head := testutil.Must(sequencerapi.GetHead.Call(c.Dial(rpc.RoleReader, c.Replicas...), &sequencerapi.HeadRequest{}, sequencertest.Timeout))
	return head.Logs[0].ExpiredSize
}

// checkRevocationAfterCorrection requires the right status of both certificates from every source.
func (c *deletionCluster) checkRevocationAfterCorrection() {
	crl, list := c.correctClocks()
	if ranges := testutil.Must(verify.FindRevokedRanges(crl)); len(ranges) > 0 || len(crl.RevokedCertificateEntries) != 1 {
		c.t.Errorf("the CRL has %d entries and the ranges %v, expected 1 entry", len(crl.RevokedCertificateEntries), ranges)
	}
	if list.Expired.Contains(c.valid.Serial) || !list.Serials.Contains(c.revoked.Serial) || !c.hasRevocation() {
		c.t.Errorf("the list has the expired sizes %v and %d serial numbers; revoked on a reader: %v", list.Expired, list.Serials.Len(), c.hasRevocation())
	}
}

func TestClocksThatAreAheadDeleteNoRevocation(t *testing.T) {
	for name, steps := range map[string][]time.Duration{
		"10 days for a lifetime":      append([]time.Duration{10 * day}, listIntervals(15)...),
		"a landmark in each interval": listIntervals(30),
		"400 days for a landmark":     {400 * day},
	} {
		t.Run(name, func(t *testing.T) {
			c := startDeletionCluster(t)
			c.allocateLandmarks(steps...)
			nodes := slices.Concat(c.Replicas, c.Readers)
			sequencertest.StopNodes(nodes...)
			sequencertest.StartNodes(nodes...)
			c.checkRevocationAfterCorrection()
		})
	}
}

func TestRestoreAfterClocksWereAheadKeepsRevocations(t *testing.T) {
	c := startDeletionCluster(t)
	rollBack := backUp(c.Replicas...)
	c.allocateLandmarks(deletionInterval, 10*day, deletionInterval, deletionInterval)
	sequencertest.StopNodes(c.Replicas...)
	rollBack()
	recoverFromHalt(t, c.Cluster, "")
	c.checkRevocationAfterCorrection()
}

// Certificates that were issued under clocks that stay ahead for longer than a lifetime become valid again.
func TestCRLRejectsCertificatesWhoseRevocationsAreDeleted(t *testing.T) {
	c := startDeletionCluster(t)
	if c.runWithLandmarks(listIntervals(22)...); c.hasRevocation() {
		t.Fatal("the revocation is kept after 11 days with a landmark in each interval")
	}
	if crl, _ := c.waitForCurrentCRL(); len(testutil.Must(verify.FindRevokedRanges(crl))) > 0 {
		t.Error("the CRL has a range although no clock was set back")
	}
	crl, list := c.correctClocks()
	if ranges := testutil.Must(verify.FindRevokedRanges(crl)); len(ranges) != 1 || !ranges[0].Contains(c.revoked.Serial) || !list.Expired.Contains(c.revoked.Serial) {
		t.Errorf("the CRL has the ranges %v and the list the expired sizes %v, expected %v in both", ranges, list.Expired, c.revoked.Serial)
	}
}

func TestRestoreKeepsTheDeletionOfRevocations(t *testing.T) {
	for name, isLogClosed := range map[string]bool{"current log": false, "closed log": true} {
		t.Run(name, func(t *testing.T) {
			c := startDeletionCluster(t)
			if isLogClosed {
				testutil.RequireNoError(t, moveToNextLog(c.Cluster, 1, false))
				c.allocateLandmarks(deletionInterval)
			}
			rollBack := backUp(c.Replicas...)
			revoke(t, c.Cluster, sequencerapi.RevokeRequest{Serial: c.valid.Serial})
			c.runWithLandmarks(6*day, 6*day)
			sequencertest.StopNodes(c.Replicas...)
			rollBack()
			recoverFromHalt(t, c.Cluster, "")
			// Otherwise the search for blocked keys revokes expired certificates again, and corrected clocks make them valid.
			if list := waitForRevocationList(t, c.Cluster, "has the next log", func(list *verify.RevocationList) bool {
				return len(list.Expired) == int(c.shard.Orders[len(c.shard.Orders)-1].Serial.LogNumber())+1
			}); !list.Expired.Contains(c.valid.Serial) {
				t.Errorf("the list has the expired sizes %v, expected %v among them", list.Expired, c.valid.Serial)
			}
		})
	}
}

func TestRunningTimeSurvivesRestartsAndChangesOfLeader(t *testing.T) {
	c := startDeletionCluster(t)
	c.runWithLandmarks(6 * day)
	sequencertest.StopNodes(c.Replicas...)
	c.SkipTime(20 * day) // Downtime does not count.
	sequencertest.StartNodes(c.Replicas...)
	if c.allocateLandmarks(0); !c.hasRevocation() {
		t.Fatal("the revocation is deleted after 6 days of running time")
	}
	for _, replica := range c.Replicas {
		c.WaitUntil("the replica has the landmark", func() bool { return replica.Status().Landmark == 3 })
	}
	c.SkipTime(5 * day)
	sequencertest.StopNodes(c.WaitForLeader())
	if c.allocateLandmarks(0); c.hasRevocation() {
		t.Error("the revocation is kept after 11 days of running time")
	}
}

func TestRunningTimeAloneDeletesNothing(t *testing.T) {
	c := startDeletionCluster(t)
	c.SkipTime(400 * day)
	if c.allocateLandmarks(-399 * day); !c.hasRevocation() || c.getExpiredSize() != 0 {
		t.Errorf("the expired size is %d after one day of the wall clock, expected 0", c.getExpiredSize())
	}
}

func TestClocksThatAreAheadForADayDeleteNothing(t *testing.T) {
	c := startDeletionCluster(t)
	c.allocateLandmarks(10*day, deletionInterval)
	if size := c.getExpiredSize(); size != 0 {
		t.Errorf("the expired size is %d, expected 0", size)
	}
	c.checkRevocationAfterCorrection()
}

func TestBatchRecordsOutlastTheirOrders(t *testing.T) {
	c := startDeletionCluster(t)
	if c.runWithLandmarks(listIntervals(int(shardapi.OrderRetention / deletionInterval))...); c.getExpiredSize() != 0 {
		t.Fatal("batch records have expired 10 days after their orders")
	}
	if c.runWithLandmarks(listIntervals(2)...); c.getExpiredSize() == 0 {
		t.Error("no batch record has expired after 11 days")
	}
}

func TestClocksThatStayAheadDeleteNothing(t *testing.T) {
	c := startDeletionCluster(t)
	for range 1024 { // Batch records are deleted in files of this many.
		c.shard.Issue(1)
	}
	c.StepClock(deletionInterval)
	c.DownloadLandmarkRelative(c.shard.Orders[len(c.shard.Orders)-1], c.Readers...)
	c.allocateLandmarks(400*day, deletionInterval, deletionInterval)
	c.runWithLandmarks(8 * day)
	c.correctClocks()
	_, err := readerapi.GetBatch.Call(c.Dial(rpc.RoleFrontend, c.Readers...), &readerapi.SerialRequest{Serial: c.valid.Serial}, sequencertest.Timeout)
	testutil.RequireNoError(t, err)
	location := testutil.Must(sequencerapi.LocateSerial.Call(c.Dial(rpc.RoleFrontend, c.Replicas...), &sequencerapi.SerialRequest{Serial: c.valid.Serial}, sequencertest.Timeout))
	if !location.Found {
		t.Errorf("the serial map has lost %s", c.valid.Serial.Describe())
	}
}

func TestKeyScanCoversEntriesThatExpiredOnlyByTheWallClock(t *testing.T) {
	c := startDeletionCluster(t)
	c.allocateLandmarks(400 * day)
	revoke(t, c.Cluster, sequencerapi.RevokeRequest{Serial: c.revoked.Serial, Reason: sequencerapi.ReasonKeyCompromise, BlockKey: true})
	waitForRevocationList(t, c.Cluster, "has the other certificate with the key", func(list *verify.RevocationList) bool { return list.Serials.Contains(c.valid.Serial) })
}

func TestKeyCompromiseWhileClocksAreAheadRevokesEarlierCertificates(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders := shard.Issue(2)
	cluster.StepClock(time.Hour)
	cluster.DownloadLandmarkRelative(orders[1], cluster.Readers...)
	cluster.StepClock(10 * day)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[1].Serial, Reason: sequencerapi.ReasonKeyCompromise, BlockKey: true})
	waitForRevocationList(t, cluster, "has the result of the key scan", func(list *verify.RevocationList) bool { return list.Serials.Len() == 2 })
	cluster.StepClock(-10 * day)
	list := waitForRevocationList(t, cluster, "has the corrected time and the reported certificate", func(list *verify.RevocationList) bool {
		return !list.Time.After(cluster.Now()) && list.Serials.Contains(orders[1].Serial)
	})
	if !list.Serials.Contains(orders[0].Serial) {
		t.Errorf("%s is unexpired and has the compromised key, but is not revoked", orders[0].Serial.Describe())
	}
}
