package sequencer_test

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// operationLimit is that of revoked ranges and of renewal windows.
const operationLimit = 4096

// callConcurrently calls operation with each index in [start, end).
func callConcurrently(t *testing.T, start, end int, operation func(index int) error) {
	t.Helper()
	var calls errgroup.Group
	calls.SetLimit(64)
	for index := start; index < end; index++ {
		calls.Go(func() error { return operation(index) })
	}
	testutil.RequireNoError(t, calls.Wait())
}

// expireCertificates returns a new certificate, once the records of all earlier ones are deleted.
func expireCertificates(cluster *sequencertest.Cluster, shard *sequencertest.Shard) (order *sequencertest.Order) {
	for range 2 {
		cluster.SkipTime(11 * day)
		order = shard.Issue(1)[0]
		cluster.StepClock(time.Hour) // The landmark of this interval may precede the order.
		cluster.DownloadLandmarkRelative(order, cluster.Readers[0])
	}
	return order
}

func TestOnlyDisjointUnexpiredRangesCountAgainstTheLimit(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	const runSize = 256 // One run of all entries can outlast an election timeout on a slow machine.
	for range 2*operationLimit/runSize + 1 {
		shard.Submit(shard.Finalize(runSize))
	}
	shard.Issue(1)
	caller := cluster.Dial(rpc.RoleSequencer, cluster.Replicas...)
	revokeOne := func(index int) error {
		serial := mtc.NewSerial(1, uint64(index))
		_, err := sequencerapi.RevokeRange.Call(caller, &sequencerapi.RevokedRange{Start: serial, End: serial + 1}, sequencertest.Timeout)
		return err
	}
	callConcurrently(t, 0, operationLimit, func(index int) error { return revokeOne(2 * index) })
	if err := revokeOne(2 * operationLimit); !errors.Is(err, rpc.ErrRejected) {
		t.Fatalf("a range beyond the limit has the error %v, expected a rejection", err)
	}
	testutil.RequireNoError(t, revokeOne(1)) // It joins two ranges.
	testutil.RequireNoError(t, revokeOne(2*operationLimit))
	order := expireCertificates(cluster, shard)
	testutil.RequireNoError(t, revokeOne(int(order.Serial.Index())))
	cluster.WaitUntil("the reader has the range", func() bool { return waitForStatus(cluster, order.Serial, 0).Revoked })
}

func TestRenewalWindowAppliesUntilItsCertificatesExpire(t *testing.T) {
	cluster, shard := startCluster(t, sequencertest.Options{})
	orders, caller := shard.Issue(2), cluster.Dial(rpc.RoleSequencer, cluster.Replicas...)
	setWindow := func(order *sequencertest.Order, end int) error {
		window := &sequencerapi.RenewalWindow{Start: order.Serial, End: order.Serial + 1, WindowEnd: int64(end)}
		_, err := sequencerapi.SetRenewalWindow.Call(caller, window, sequencertest.Timeout)
		return err
	}
	testutil.RequireNoError(t, setWindow(orders[0], 1))
	// A retried call adds a window twice, so the last ones are set one at a time.
	callConcurrently(t, 1, operationLimit/2, func(index int) error { return setWindow(orders[1], index) })
	var err error
	for end := operationLimit; err == nil && end < 2*operationLimit; end++ {
		err = setWindow(orders[1], end)
	}
	if !errors.Is(err, rpc.ErrRejected) {
		t.Errorf("a window beyond the limit has the error %v, expected a rejection", err)
	}
	nextEvent := revoke(t, cluster, sequencerapi.RevokeRequest{Serial: orders[1].Serial}).NextEvent
	if waitForStatus(cluster, orders[0].Serial, nextEvent).RenewalWindow == nil {
		t.Error("the first window no longer applies")
	}
	testutil.RequireNoError(t, setWindow(expireCertificates(cluster, shard), 1))
}
