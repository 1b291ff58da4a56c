package frontend

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"net/http"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// newFakeLog returns a reader and sequencer that answer only requests for blocked keys.
// The reader lists delayedKeys only for a request that names their event.
func newFakeLog(delayedKeys ...mtc.Hash) rpc.Caller {
	mux := rpc.NewMux()
	answerWith(mux, sequencerapi.GetHead, func(*sequencerapi.HeadRequest) sequencerapi.Head { return sequencerapi.Head{NextEvent: 1} })
	readerapi.ListBlockedKeys.Handle(mux, func(request *readerapi.BlockedKeysRequest, reply func(*readerapi.BlockedKeys, error)) {
		switch {
		case request.Wait:
			time.AfterFunc(100*time.Millisecond, func() { reply(&readerapi.BlockedKeys{}, nil) })
		case request.Start < request.MinEvent:
			reply(&readerapi.BlockedKeys{Hashes: delayedKeys, Next: 1}, nil)
		default:
			reply(&readerapi.BlockedKeys{}, nil)
		}
	})
	readerapi.GetStatus.Handle(mux, func(_ *readerapi.StatusRequest, reply func(*readerapi.SerialStatus, error)) {
		reply(nil, rpc.ErrUnavailable)
	})
	return rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
}

func replaceLogCallers(frontend *Frontend, readers, sequencer rpc.Caller) {
	settings := *frontend.settings.Load()
	settings.Readers, settings.Sequencer = readers, sequencer
	frontend.settings.Store(&settings)
}

// startAccountFrontend returns a frontend with one account, the hash of its key, and a function that posts to path,
// or to the account's URL if path is empty.
func startAccountFrontend(t *testing.T, path string) (frontend *Frontend, keyHash mtc.Hash, post func(payload string) (status int)) {
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	publicKeyInfo := testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))
	frontend = newTestFrontend(t, newStatelessShard(publicKeyInfo))
	client := &acmeclient.Client{Transport: directTransport{frontend}, Directory: &acme.Directory{NewNonce: testBaseURL + pathNewNonce}}
	account := testutil.Must(acmeclient.NewAccount(key))
	account.URL = frontend.urls.formatAccount(pathAccount, shardapi.AccountID{})
	url := account.URL
	if path != "" {
		url = testBaseURL + path
	}
	return frontend, sha256.Sum256(publicKeyInfo), func(payload string) int {
		request, _, err := client.SignRequest(t.Context(), account, url, []byte(payload))
		testutil.RequireNoError(t, err)
		return testutil.Must(client.Transport.RoundTrip(t.Context(), request)).StatusCode
	}
}

func TestFrontendWithStaleBlockedKeysRefusesChanges(t *testing.T) {
	frontend, _, post := startAccountFrontend(t, "")
	mux := rpc.NewMux()
	readerapi.ListBlockedKeys.Handle(mux, func(_ *readerapi.BlockedKeysRequest, reply func(*readerapi.BlockedKeys, error)) {
		time.AfterFunc(10*time.Millisecond, func() { reply(&readerapi.BlockedKeys{AgeNanoseconds: int64(maxBlockedKeyAge)}, nil) })
	})
	replaceLogCallers(frontend, rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}, unavailableCaller{})
	for deadline := time.Now().Add(time.Minute); frontend.CheckBlockedKeys() == nil && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	if update, read := post(`{"contact":[]}`), post(""); update != http.StatusServiceUnavailable || read != http.StatusOK {
		t.Errorf("an update has status %d and a POST-as-GET %d, expected 503 and 200", update, read)
	}
	replaceLogCallers(frontend, newFakeLog(), unavailableCaller{})
	testutil.WaitUntil(t, time.Minute, frontend.CheckBlockedKeys)
	if status := post(`{"contact":[]}`); status != http.StatusOK {
		t.Errorf("an update with a current reader has status %d, expected 200", status)
	}
}

func TestDeactivationReadsBlockedKeysLinearizably(t *testing.T) {
	frontend, keyHash, post := startAccountFrontend(t, "")
	log := newFakeLog(keyHash)
	replaceLogCallers(frontend, log, log)
	if status := post(`{"status":"deactivated"}`); status != http.StatusUnauthorized {
		t.Errorf("a deactivation with a key that was just blocked has status %d, expected 401", status)
	}
}

func TestRevocationByAnAccountReadsBlockedKeysLinearizably(t *testing.T) {
	frontend, keyHash, post := startAccountFrontend(t, pathRevoke)
	log := newFakeLog(keyHash)
	replaceLogCallers(frontend, log, log)
	if status := post(`{"certificate":"MAA"}`); status != http.StatusUnauthorized {
		t.Errorf("a revocation with a key that was just blocked has status %d, expected 401", status)
	}
}

func TestIssuanceLookupNeedsNoSequencer(t *testing.T) {
	mux, isShardCalled := rpc.NewMux(), false
	answerWith(mux, readerapi.GetStatus, func(*readerapi.StatusRequest) (status readerapi.SerialStatus) {
		status.Location.Found = true
		return status
	})
	readerapi.GetEntry.Handle(mux, func(_ *readerapi.SerialRequest, reply func(*readerapi.EntryReport, error)) {
		reply(nil, rpc.ErrRejected)
	})
	answerWith(mux, shardapi.GetIssuance, func(*shardapi.Position) (reply shardapi.IssuanceReply) {
		isShardCalled = true
		return reply
	})
	caller := rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
	frontend := newTestFrontend(t, caller)
	replaceLogCallers(frontend, caller, unavailableCaller{})
	if _, err := frontend.fetchIssuance(mtc.NewSerial(1, 0), time.Minute); err != nil || !isShardCalled {
		t.Errorf("the lookup has the error %v, and called the shard: %t", err, isShardCalled)
	}
}

func TestKnownIssueBlockedKeyWorksWhileAFrontendLags(t *testing.T) {
	frontend, keyHash, post := startAccountFrontend(t, "")
	log := newFakeLog(keyHash)
	replaceLogCallers(frontend, log, log)
	var violation error
	if post("") == http.StatusOK {
		violation = errors.New("the blocked key reads its account")
	}
	testutil.ExpectFailure(t, violation, "reads its account")
}
