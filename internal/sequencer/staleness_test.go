package sequencer_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
)

func TestSupersededCRLsCanStillBeCopied(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	shard, leader := cluster.NewShard(0), cluster.Dial(rpc.RoleReader, cluster.Replicas...)
	var err error
	for range 10 { // A change of leader discards all sets, so it needs another pair of them.
		orders := shard.Issue(2)
		revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[0].Serial})
		superseded, _ := waitForCRLEntry(t, cluster, orders[0])
		revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[1].Serial})
		waitForCRLEntry(t, cluster, orders[1])
		if _, err = sequencerapi.FetchCRL.Call(leader, &sequencerapi.CRLRequest{Number: superseded.Number.Uint64()}, sequencertest.Timeout); err == nil {
			break
		}
	}
	testutil.RequireNoError(t, err)
}

func TestRestartedReaderHasCRLsWhenItIsReady(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	reader := cluster.Readers[0]
	cluster.WaitUntil("the reader has CRLs", func() bool { return reader.ReaderStatus().CRLNumber != 0 })
	sequencertest.StopNodes(reader)
	sequencertest.StartNodes(reader)
	cluster.WaitUntil("the reader is ready", func() bool { return reader.ReaderStatus().Ready })
	if status, _, body := reader.Get("/crl/0.crl"); status != http.StatusOK {
		t.Errorf("the CRL has status %d: %s", status, body)
	}
}

func TestStaleReaderServesOnlyRevocationsAndSignedData(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	orders, reader := cluster.NewShard(0).Issue(2), cluster.Readers[1]
	waitForStatus(cluster, orders[0].Serial, revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[0].Serial}).NextEvent)
	waitForCRLEntry(t, cluster, orders[0])
	sequencertest.StopNodes(cluster.Replicas...)
	caller := cluster.Dial(rpc.RoleFrontend, reader)
	cluster.WaitUntil("the reader declines to respond from stale state", func() bool {
		_, statusError := readerapi.GetStatus.Call(caller, &readerapi.StatusRequest{Serial: orders[1].Serial}, time.Second)
		_, keysError := readerapi.ListBlockedKeys.Call(caller, &readerapi.BlockedKeysRequest{}, time.Second)
		return errors.Is(statusError, rpc.ErrUnavailable) && errors.Is(keysError, rpc.ErrUnavailable)
	})
	if status, err := readerapi.GetStatus.Call(caller, &readerapi.StatusRequest{Serial: orders[0].Serial}, sequencertest.Timeout); err != nil || !status.Revoked {
		t.Errorf("the revoked certificate has status %+v and error %v", status, err)
	}
	if report, err := readerapi.GetEntry.Call(caller, &readerapi.EntryRequest{Serial: orders[0].Serial}, sequencertest.Timeout); err != nil || len(report.Entry) == 0 {
		t.Errorf("without the sequencer, the entry has the report %+v and the error %v", report, err)
	}
	for _, path := range []string{"/crl/0.crl", "/1/checkpoint", "/1/revocations"} {
		if status, _, _ := reader.Get(path); status != http.StatusOK {
			t.Errorf("GET %s has status %d, expected 200", path, status)
		}
	}
	sequencertest.StartNodes(cluster.Replicas...)
	_, err := readerapi.ListBlockedKeys.Call(caller, &readerapi.BlockedKeysRequest{}, sequencertest.Timeout)
	testutil.RequireNoError(t, err)
}

// The leader cannot tell the loss of its followers from a successor that has logged more entries.
func TestLeaderWithoutQuorumRejectsNoRevocation(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	unknown, leader := cluster.NewShard(0).Issue(1)[0].Serial+1, cluster.WaitForLeader()
	for _, replica := range cluster.Replicas {
		replica.SetIsolated(replica != leader)
	}
	_, err := sequencerapi.Revoke.Call(cluster.Dial(rpc.RoleFrontend, leader), &sequencerapi.RevokeRequest{Serial: unknown}, time.Second)
	if err == nil || errors.Is(err, rpc.ErrRejected) {
		t.Errorf("the revocation has the error %v, expected one that the caller retries", err)
	}
}

func TestRestartedReaderDoesNotServeItsOutdatedCRLs(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	order, reader := cluster.NewShard(0).Issue(1)[0], cluster.Readers[0]
	cluster.WaitUntil("the reader has CRLs", func() bool { return reader.ReaderStatus().CRLNumber != 0 })
	sequencertest.StopNodes(reader)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial})
	current, _ := waitForCRLEntry(t, cluster, order)
	requireFirstCRLNumber(t, cluster, reader, current.Number.Uint64())
}

// requireFirstCRLNumber starts reader, whose first CRLs must have at least minNumber.
func requireFirstCRLNumber(t *testing.T, cluster *sequencertest.Cluster, reader *sequencertest.Node, minNumber uint64) {
	sequencertest.StartNodes(reader)
	var number uint64
	cluster.WaitUntil("the reader has CRLs again", func() bool {
		number = reader.ReaderStatus().CRLNumber
		return number != 0
	})
	if number < minNumber {
		t.Errorf("the reader serves CRL number %d, but the sequencer has %d", number, minNumber)
	}
}

func TestNewLeaderSignsTheRevocationListWithoutMirrors(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	order, reader := cluster.NewShard(0).Issue(1)[0], cluster.Readers[0]
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial})
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	sequencertest.StopNodes(cluster.WaitForLeader(), reader)
	sequencertest.StartNodes(reader)
	cluster.WaitUntil("the reader has a revocation list", func() bool {
		status, _, _ := reader.Get("/1/revocations")
		return status == http.StatusOK && reader.ReaderStatus().Ready
	})
}

func TestReaderServesNoOutdatedCRLsOfAnEarlierLeaderWithoutMirrors(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	order, reader := shard.Issue(1)[0], cluster.Readers[0]
	cluster.WaitUntil("the reader has CRLs", func() bool { return reader.ReaderStatus().CRLNumber != 0 })
	sequencertest.StopNodes(reader)
	revoke(t, cluster, sequencerapi.RevokeRequest{Serial: order.Serial})
	current, _ := waitForCRLEntry(t, cluster, order)
	leader := cluster.WaitForLeader()
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	sequencertest.StopNodes(leader)
	requireFirstCRLNumber(t, cluster, reader, current.Number.Uint64())
}
