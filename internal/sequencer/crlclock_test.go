package sequencer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/verify"
)

func TestCRLNumbersIncreaseAcrossAClockStepAndARestore(t *testing.T) {
	for _, restartsReaders := range []bool{false, true} {
		t.Run(fmt.Sprint("restart of readers: ", restartsReaders), func(t *testing.T) {
			cluster, shard := startCluster(t, sequencertest.Options{})
			orders := shard.Issue(2)
			cluster.DownloadLandmarkRelative(orders[0], cluster.Readers...)
			rollBack := backUp(cluster.Replicas...)
			cluster.StepClock(2 * day)
			revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[0].Serial})
			earlierCRL, _ := waitForCRLEntry(t, cluster, orders[0])
			earlierList := waitForRevocationList(t, cluster, "has one entry", func(list *verify.RevocationList) bool { return list.Serials.Len() == 1 })
			sequencertest.StopNodes(cluster.Replicas...)
			cluster.StepClock(-2 * day)
			if restartsReaders {
				sequencertest.StopNodes(cluster.Readers...)
				sequencertest.StartNodes(cluster.Readers...)
			}
			rollBack()
			recoverFromHalt(t, cluster, "landmarks or revocations")
			revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[1].Serial, RequestID: 1})
			crl, _ := waitForCRLEntry(t, cluster, orders[1])
			list := waitForRevocationList(t, cluster, "has two entries", func(list *verify.RevocationList) bool { return list.Serials.Len() == 2 })
			if crl.Number.Cmp(earlierCRL.Number) <= 0 || list.Number <= earlierList.Number {
				t.Errorf("the CRL number went from %v to %v, and that of the list from %d to %d", earlierCRL.Number, crl.Number, earlierList.Number, list.Number)
			}
		})
	}
}

func TestRevocationUnderClocksThatWereAheadIsNotPostDated(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	order := shard.Issue(1)[0]
	cluster.StepClock(2 * day)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial})
	waitForCRLEntry(t, cluster, order)
	cluster.StepClock(-2 * day)
	cluster.WaitUntil("a CRL has the corrected time", func() bool {
		crl, _ := fetchCRL(t, cluster, order)
		return crl != nil && !crl.ThisUpdate.After(cluster.Now())
	})
	_, entry := waitForCRLEntry(t, cluster, order)
	reader := cluster.Dial(rpc.RoleFrontend, cluster.Readers[0])
	status := testutil.Must(readerapi.GetStatus.Call(reader, &readerapi.StatusRequest{Serial: order.Serial}, sequencertest.Timeout))
	if revokedAt := time.Unix(status.RevokedAt, 0); entry.RevocationTime.After(cluster.Now()) || revokedAt.After(cluster.Now()) {
		t.Errorf("the revocation date is %v in the CRL and %v in the status, at %v", entry.RevocationTime, revokedAt, cluster.Now())
	}
}

func TestArchiveKeepsTheListNumberAfterAClockStep(t *testing.T) {
	cluster, shard := startArchivedCluster(t, sequencertest.Options{})
	order := shard.Issue(1)[0]
	cluster.DownloadLandmarkRelative(order, cluster.Readers...)
	rollBack := backUp(slices.Concat(cluster.Replicas, cluster.Readers)...)
	fetchNumberAfterRevocation := func() uint64 {
		revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial})
		return waitForRevocationList(t, cluster, "has one entry", func(list *verify.RevocationList) bool { return list.Serials.Len() == 1 }).Number
	}
	cluster.StepClock(2 * day)
	earlierNumber := fetchNumberAfterRevocation()
	sequencertest.StopNodes(cluster.Replicas...)
	cluster.StepClock(-2 * day)
	rollBack()
	if number := fetchNumberAfterRevocation(); number < earlierNumber {
		t.Errorf("the number of the revocation list decreased from %d to %d", earlierNumber, number)
	}
}
