package frontend

import (
	"crypto/x509"
	"errors"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestBatchRecordIsFetchedConcurrentlyWithTheProofAndVerified(t *testing.T) {
	ca, subtree := testlog.NewCA(t, mtc.SchemeEd25519Padded), mtc.Subtree{End: 1}
	log, entry := ca.NewLog(1), ca.NewEntry("a.test", time.Now())
	log.Append(entry)
	certificate := testutil.Must(mtc.ParseCertificate(log.BuildStandalone(0)))
	record := readerapi.BatchRecord{LogNumber: 1, End: 1}
	record.Subtrees[0] = sequencerapi.SignedSubtree{Subtree: subtree, Hash: mtc.HashLeaf(entry), Cosignatures: certificate.Proof.Cosignatures}
	for _, age := range []time.Duration{0, coldOrderAge} {
		readers, batchRequested := rpc.NewMux(), make(chan struct{})
		reportBatchRequest := sync.OnceFunc(func() { close(batchRequested) })
		respondWith(readers, readerapi.GetBatch, func(*readerapi.SerialRequest) readerapi.BatchRecord {
			reportBatchRequest()
			return record
		})
		respondWith(readers, readerapi.Prove, func(*readerapi.SerialRequest) readerapi.ProveReply {
			select {
			case <-batchRequested:
			case <-time.After(time.Minute):
				t.Error("the batch record was not requested before the reply with the proof")
			}
			return readerapi.ProveReply{Subtree: subtree}
		})
		frontend := newTestFrontend(t, unavailableCaller{})
		issued := &issuedEntry{nil, shardapi.NewOrderID(0, time.Now().Add(-age)), mtc.NewSerial(1, 0), entry, testutil.Must(x509.MarshalPKIXPublicKey(ca.SubscriberKey.Public()))}
		download := func() error {
			e := &exchange{Request: new(httpsserver.Request), response: new(httpsserver.Response), startTime: time.Now()}
			issued.issuer = frontend.getFirstIssuer()
			return frontend.writeStandalone(e, issued, rpc.LocalCaller{Mux: readers, Role: rpc.RoleFrontend})
		}
		if err := download(); !errors.Is(err, errBadProof) {
			t.Errorf("with the cosignature of another CA, the error is %v, expected errBadProof", err)
		}
		frontend = newTestFrontend(t, unavailableCaller{})
		frontend.getFirstIssuer().Verifier = ca.SelectSigners()[0].Verifier()
		testutil.RequireNoError(t, download())
	}
}
