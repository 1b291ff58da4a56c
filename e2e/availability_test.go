package e2e

import (
	"context"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// obtainCertificate runs one order, and repeats a request after a 503.
func obtainCertificate(t *testing.T, subscriber *testcluster.Subscriber, name string) *testcluster.Certificate {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	subscriber.Client.Retry = true
	certificate, err := subscriber.ObtainCertificate(ctx, name)
	testutil.RequireNoError(t, err)
	return certificate
}

func TestIssuanceNeedsThreeMirrors(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	load := cluster.StartLoad(t, false)
	cluster.KillNodes("mirror-1", "mirror-2")
	load.WaitForProgress()
	certificates := load.Stop()

	subscriber := cluster.NewSubscriber(t)
	subscriber.Client.Retry = true
	order, err := subscriber.PrepareOrder(t.Context(), "outage.test")
	testutil.RequireNoError(t, err)
	cluster.KillNodes("mirror-3")
	type outcome struct {
		certificate *testcluster.Certificate
		err         error
	}
	outcomes := make(chan outcome, 1)
	go func() {
		certificate, err := subscriber.CompleteOrder(t.Context(), order)
		outcomes <- outcome{certificate, err}
	}()
	select {
	case early := <-outcomes:
		t.Fatalf("with 3 mirrors stopped, the order ended with the error %v; expected it to wait", early.err)
	case <-time.After(8 * time.Second): // Longer than a frontend delays a request.
	}
	published, err := testcluster.FetchCheckpoint(t.Context(), cluster.LogURL)
	testutil.RequireNoError(t, err)
	if published.Size != uint64(len(certificates)) {
		t.Fatalf("with 3 mirrors stopped the published log has %d entries, expected %d", published.Size, len(certificates))
	}

	cluster.StartNodes("mirror-1") // It missed part of the load.
	select {
	case resumed := <-outcomes:
		testutil.RequireNoError(t, resumed.err)
		certificates = append(certificates, resumed.certificate, obtainCertificate(t, subscriber, "recovered.test"))
	case <-time.After(testcluster.Timeout):
		t.Fatal("the waiting order did not complete after a third mirror returned")
	}
	cluster.StartNodes("mirror-2", "mirror-3")
	checkOneEntryPerCertificate(t, cluster, certificates)
}

// checkOneEntryPerCertificate checks that all copies of the log contain exactly the entries of certificates.
func checkOneEntryPerCertificate(t *testing.T, cluster *testcluster.Cluster, certificates []*testcluster.Certificate) {
	t.Helper()
	if size := cluster.WaitUntilLogged(certificates).Size; size != uint64(len(certificates)) {
		t.Fatalf("the log has %d entries for %d certificates", size, len(certificates))
	}
}

func TestLogContinuesAfterEveryNodeIsKilled(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	load := cluster.StartLoad(t, true)
	for range 2 {
		cluster.KillNodes(cluster.ListNames()...)
		cluster.StartNodes(cluster.ListNames()...)
		cluster.WaitUntilReady()
		load.WaitForProgress()
	}
	checkOneEntryPerCertificate(t, cluster, load.Stop())
}
