package frontend

import (
	"crypto/x509"
	"encoding/pem"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestExpiredCertificateIsServedWhileAReaderHasItsProof(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner, issuedAt := node.registerAccount(generateKey()), time.Now().AddDate(0, 0, -8)
	accountID, _ := shardapi.ParseAccountID(owner.URL[strings.LastIndexByte(owner.URL, '/')+1:])
	order, ca := shardapi.Order{ID: shardapi.NewOrderID(0, issuedAt), Account: accountID}, testlog.NewCA(t, mtc.SchemeEd25519Padded)
	log, entry, subtree := ca.NewLog(1), ca.NewEntry("a.test", issuedAt), mtc.Subtree{End: 1}
	log.Append(entry)
	reply := rpc.Encode(&shardapi.OrderReply{
		State:    &shardapi.OrderState{Order: order, Serial: mtc.NewSerial(1, 0)},
		Issuance: &shardapi.Issuance{Entry: entry, PublicKeyInfo: testutil.Must(x509.MarshalPKIXPublicKey(ca.SubscriberKey.Public()))},
	})
	readers := rpc.NewMux()
	readerapi.Prove.Handle(readers, func(_ *readerapi.SerialRequest, reply func(*readerapi.ProveReply, error)) {
		reply(&readerapi.ProveReply{Subtree: subtree}, nil)
	})
	readerapi.ProveLandmark.Handle(readers, func(_ *readerapi.SerialRequest, reply func(*readerapi.LandmarkProof, error)) {
		reply(&readerapi.LandmarkProof{Ready: true, Landmark: 1, Subtree: subtree, SubtreeHash: mtc.HashLeaf(entry)}, nil)
	})
	standalone := log.BuildStandalone(0)
	respondWith(readers, readerapi.GetBatch, func(*readerapi.SerialRequest) readerapi.BatchRecord {
		record := readerapi.BatchRecord{LogNumber: 1, End: 1}
		record.Subtrees[0] = sequencerapi.SignedSubtree{Subtree: subtree, Hash: mtc.HashLeaf(entry), Cosignatures: testutil.Must(mtc.ParseCertificate(standalone)).Proof.Cosignatures}
		return record
	})
	node.changeSettings(func(settings *Settings) {
		settings.CAs[0].Verifier = ca.SelectSigners()[0].Verifier()
		settings.CAs[0].Readers = rpc.LocalCaller{Mux: readers, Role: rpc.RoleFrontend}
	})
	for path, der := range map[string][]byte{pathCertificate: standalone, pathLandmark: log.BuildCertificate(0, subtree, nil)} {
		expected := string(pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: der}))
		node.shards[0].interceptOnce(shardapi.GetOrder.ID(), func(func() ([]byte, error)) ([]byte, error) { return reply, nil })
		response, err := node.client.Post(t.Context(), owner, node.urls.formatOrder(path, order.ID), nil, nil)
		if testutil.RequireNoError(t, err); string(response.Body) != expected {
			t.Errorf("%s returned %q, expected %q", path, response.Body, expected)
		}
	}
}
