package frontend

import (
	"crypto/x509"
	"encoding/base64"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// laggingReader has copied no event until hasEvents is set.
type laggingReader struct {
	rpc.Caller
	hasEvents *atomic.Bool
}

func (r laggingReader) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if method == readerapi.GetStatus.ID() && testutil.Must(rpc.Decode[readerapi.StatusRequest](request)).MinEvent > 0 && !r.hasEvents.Load() {
		done(nil, rpc.ErrUnavailable)
		return
	}
	r.Caller.Send(method, request, timeout, done)
}

func TestRevocationIsConfirmedOnlyOnceAReaderHasIt(t *testing.T) {
	node, _ := startNodes(t, 1, func(*Settings) {})
	owner, key := node.registerAccount(generateKey()), generateKey()
	order := node.prepareOrder(owner, "a.test")
	testutil.RequireNoError(t, node.finalize(owner, order, key))
	serial, readers := node.waitForOrder(order, acme.StatusValid).Serial, node.view.Load().CAs[0].Readers
	entry := testutil.Must(readerapi.GetEntry.Call(readers, &readerapi.EntryRequest{Serial: serial}, time.Minute)).Entry
	der := testutil.Must(mtc.AppendCertificate(nil, entry, testutil.Must(x509.MarshalPKIXPublicKey(key.Public())), serial, &mtc.Proof{Subtree: mtc.Subtree{End: 1}}))
	request := acme.RevocationRequest{Certificate: base64.RawURLEncoding.EncodeToString(der)}

	var hasEvents, isRevoked atomic.Bool
	mux := rpc.NewMux()
	respondWith(mux, sequencerapi.GetHead, func(*sequencerapi.HeadRequest) (head sequencerapi.Head) { return head })
	// Without a response to its probe, the frontend would use the other one's sequencer.
	respondWith(mux, sequencerapi.LocateSerial, func(*sequencerapi.SerialRequest) (location sequencerapi.Location) { return location })
	respondWith(mux, sequencerapi.Revoke, func(*sequencerapi.RevokeRequest) sequencerapi.RevokeReply {
		return sequencerapi.RevokeReply{AlreadyRevoked: isRevoked.Swap(true), NextEvent: 1}
	})
	replaceLogCallers(node.Frontend, laggingReader{readers, &hasEvents}, rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend})
	for range 2 { // The second request finds the revocation of the first.
		checkProblem(t, node.post(owner, testBaseURL+pathRevoke, request, nil), acme.ServerInternal)
	}
	hasEvents.Store(true)
	checkProblem(t, node.post(owner, testBaseURL+pathRevoke, request, nil), acme.AlreadyRevoked)
}
