package certificates

import (
	"crypto/x509"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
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
	caID := testutil.Must(mtc.ParseTrustAnchorID("32473.1"))
	otherVerifier := testutil.Must(mtc.NewSigner(caID, testutil.Must(mtc.GenerateKey(mtc.SchemeEd25519Padded)))).Verifier()
	for _, age := range []time.Duration{0, coldOrderAge} {
		readers, batchRequested := rpc.NewMux(), make(chan struct{})
		reportBatchRequest := sync.OnceFunc(func() { close(batchRequested) })
		readerapi.GetBatch.Handle(readers, func(_ *readerapi.SerialRequest, reply func(*readerapi.BatchRecord, error)) {
			reportBatchRequest()
			reply(&record, nil)
		})
		readerapi.Prove.Handle(readers, func(_ *readerapi.SerialRequest, reply func(*readerapi.ProveReply, error)) {
			select {
			case <-batchRequested:
			case <-time.After(time.Minute):
				t.Error("the batch record was not requested before the reply with the proof")
			}
			reply(&readerapi.ProveReply{Subtree: subtree}, nil)
		})
		assembler := NewAssembler(t.Context(), cluster.NewView(t.Context(), cluster.Config{Clock: eventloop.SystemClock{}}), slog.New(slog.DiscardHandler))
		issued := &IssuedEntry{nil, Locator{Order: shardapi.NewOrderID(0, time.Now().Add(-age)), Serial: mtc.NewSerial(1, 0)}, entry, testutil.Must(x509.MarshalPKIXPublicKey(ca.SubscriberKey.Public()))}
		download := func(verifier *mtc.Verifier) error {
			issued := *issued // A prefetch may still read that of the previous download.
			issued.Issuer = &cluster.Issuer{CA: cluster.CA{ID: caID, Verifier: verifier}, Activation: &cluster.Activation{Context: t.Context()}}
			certificate, err := assembler.BuildStandaloneFrom(&call.Context{StartTime: time.Now()}, &issued, rpc.LocalCaller{Mux: readers, Role: rpc.RoleFrontend})
			if err == nil {
				_, err = certificate.AppendPEM(nil)
			}
			return err
		}
		if err := download(otherVerifier); !errors.Is(err, errBadProof) {
			t.Errorf("with the cosignature of another CA, the error is %v, expected errBadProof", err)
		}
		testutil.RequireNoError(t, download(ca.SelectSigners()[0].Verifier()))
	}
}
