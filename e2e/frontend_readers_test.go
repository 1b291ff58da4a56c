package e2e

import (
	"context"
	"testing"

	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestFrontendWithoutReadersDeliversThroughAnother(t *testing.T) {
	t.Parallel()
	requireEveryPromise(t, recordFaultRunWith(t, chaos.Config{}, func(r *faultRun) {
		fault := r.injectFault("pairwise-partition", "frontend-1", "reader")
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		certificate, err := r.newSubscriber(0, nil).ObtainCertificate(ctx, "relayed.test")
		testutil.RequireNoError(t, err)
		r.History.Write(history.Record{Order: &history.Order{Step: history.StepDownload, Key: history.ComputeDigest(certificate.Certificate.RawSubjectPublicKeyInfo)}})
		r.repairFaults(fault)
		r.waitUntilIssuing()
	}, "--rate=20"))
}
