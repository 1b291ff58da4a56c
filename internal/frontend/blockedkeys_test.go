package frontend

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/blockedkeys"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// newFakeLog returns a reader and sequencer that serve only requests for blocked keys.
// The reader lists delayedKeys only for a request that names their event.
func newFakeLog(delayedKeys ...mtc.Hash) rpc.Caller {
	mux := rpc.NewMux()
	respondWith(mux, sequencerapi.GetHead, func(*sequencerapi.HeadRequest) sequencerapi.Head { return sequencerapi.Head{NextEvent: 1} })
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
	settings := frontend.view.Load().Settings
	settings.CAs = slices.Clone(settings.CAs)
	settings.CAs[0].Readers, settings.CAs[0].Sequencer = readers, sequencer
	_ = frontend.Reload(settings) // The other settings were valid before.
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

// newOutdatedReader returns a reader whose list of blocked keys has the maximum age.
func newOutdatedReader() rpc.Caller {
	mux := rpc.NewMux()
	readerapi.ListBlockedKeys.Handle(mux, func(_ *readerapi.BlockedKeysRequest, reply func(*readerapi.BlockedKeys, error)) {
		time.AfterFunc(10*time.Millisecond, func() { reply(&readerapi.BlockedKeys{AgeNanoseconds: int64(blockedkeys.MaxAge)}, nil) })
	})
	return rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
}

func waitForOutdatedKeys(t *testing.T, frontend *Frontend) {
	testutil.WaitUntil(t, time.Minute, func() error {
		if frontend.CheckBlockedKeys() == nil {
			return errors.New("the list of blocked keys is current")
		}
		return nil
	})
}

func TestFrontendWithStaleBlockedKeysRejectsChanges(t *testing.T) {
	frontend, _, post := startAccountFrontend(t, "")
	replaceLogCallers(frontend, newOutdatedReader(), unavailableCaller{})
	waitForOutdatedKeys(t, frontend)
	if update, read := post(`{"contact":[]}`), post(""); update != http.StatusServiceUnavailable || read != http.StatusServiceUnavailable {
		t.Errorf("an update has status %d and a POST-as-GET %d, expected 503 for both", update, read)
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
	respondWith(mux, readerapi.GetStatus, func(*readerapi.StatusRequest) (status readerapi.SerialStatus) {
		status.Location.Found = true
		return status
	})
	readerapi.GetEntry.Handle(mux, func(_ *readerapi.EntryRequest, reply func(*readerapi.EntryReport, error)) {
		reply(nil, rpc.ErrRejected)
	})
	respondWith(mux, shardapi.GetIssuance, func(*shardapi.Position) (reply shardapi.IssuanceReply) {
		isShardCalled = true
		return reply
	})
	caller := rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
	frontend := newTestFrontend(t, caller)
	replaceLogCallers(frontend, caller, unavailableCaller{})
	if _, err := frontend.certificateHandler.records.FetchIssuance(frontend.getFirstIssuer(), mtc.NewSerial(1, 0), time.Minute); err != nil || !isShardCalled {
		t.Errorf("the lookup has the error %v, and called the shard: %t", err, isShardCalled)
	}
}

// runRecorder passes the runs of a shard to a sequencer, and keeps the last entry.
type runRecorder struct {
	rpc.Caller
	lastEntry atomic.Pointer[sequencerapi.RunEntry]
}

func (r *runRecorder) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if method == sequencerapi.Submit.ID() {
		for _, entry := range testutil.Must(rpc.Decode[sequencerapi.Run](request)).Entries {
			r.lastEntry.Store(&entry)
		}
	}
	r.Caller.Send(method, request, timeout, done)
}

// The sequencer's check is in TestEntryOfAnAccountWithABlockedKeyBecomesANullEntry.
func TestEntryReachesTheSequencerWithTheKeyOfItsAccount(t *testing.T) {
	node, _ := startNodes(t, 1)
	recorder := &runRecorder{Caller: rpc.LocalCaller{Mux: newFakeSequencer(), Role: rpc.RoleShard}}
	node.changeSettings(func(settings *Settings) { settings.Shards = []rpc.Caller{startShard(t, 0, recorder)} })
	key := generateKey()
	owner := node.registerAccount(key)
	testutil.RequireNoError(t, node.finalize(owner, node.prepareOrder(owner, "a.test"), generateKey()))
	expected := mtc.Hash(sha256.Sum256(testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))))
	testutil.WaitUntil(t, time.Minute, func() error {
		if entry := recorder.lastEntry.Load(); entry == nil || entry.AccountKeyHash != expected {
			return fmt.Errorf("the last entry is %+v, expected the account key hash %v", entry, expected)
		}
		return nil
	})
}

// A frontend without news of a blocked key cannot distinguish its own partition from an outage of the sequencer.
func TestOutdatedBlockedKeysAllowOnlyFinalizedOrders(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner := node.registerAccount(generateKey())
	finalized, ready := node.prepareOrder(owner, "a.test"), node.prepareOrder(owner, "b.test")
	testutil.RequireNoError(t, node.finalize(owner, finalized, generateKey()))
	node.changeSettings(func(settings *Settings) {
		settings.CAs[0].Readers, settings.Frontends = newOutdatedReader(), settings.Frontends[:1]
	})
	waitForOutdatedKeys(t, node.Frontend)

	testutil.RequireNoError(t, node.post(owner, finalized.URL, nil, nil))
	for _, url := range []string{owner.URL, strings.Replace(owner.URL, pathAccount+"/", pathOrderList+"/", 1), ready.URL, ready.Authorizations[0]} {
		if problem, ok := errors.AsType[*acme.Problem](node.post(owner, url, nil, nil)); !ok || problem.Status != http.StatusServiceUnavailable {
			t.Errorf("%s has the problem %v, expected status 503", url, problem)
		}
	}
}

// expireKeyList makes the frontend's list as old as at the end of an outage of the sequencer, and keeps it so until the result is called.
func expireKeyList(node *testNode, blockedKeys ...mtc.Hash) (endOutage func()) {
	mux, isDown, requested := rpc.NewMux(), new(atomic.Bool), make(chan struct{}, 1)
	isDown.Store(true)
	var hasExpired atomic.Bool
	readerapi.ListBlockedKeys.Handle(mux, func(request *readerapi.BlockedKeysRequest, reply func(*readerapi.BlockedKeys, error)) {
		if !isDown.Load() {
			time.AfterFunc(10*time.Millisecond, func() { reply(&readerapi.BlockedKeys{Hashes: blockedKeys, Next: 1}, nil) })
			return
		}
		if request.Start == 0 && !request.Wait && !hasExpired.Swap(true) {
			reply(&readerapi.BlockedKeys{AgeNanoseconds: int64(blockedkeys.MaxAge)}, nil)
			return
		}
		if request.Start == 0 && !request.Wait { // The follower has stored its last confirmation.
			select {
			case requested <- struct{}{}:
			default:
			}
		}
		reply(nil, rpc.ErrUnavailable)
	})
	node.changeSettings(func(settings *Settings) {
		settings.CAs[0].Readers, settings.Frontends = rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}, settings.Frontends[:1]
	})
	<-requested
	return func() { isDown.Store(false) }
}

func TestOrderWaitsForTheConfirmationOfBlockedKeysAfterAnOutage(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner := node.registerAccount(generateKey())
	time.AfterFunc(200*time.Millisecond, expireKeyList(node))
	testutil.RequireNoError(t, node.finalize(owner, node.prepareOrder(owner, "a.test"), generateKey()))
}

func TestKeyThatIsBlockedWhileItsRequestWaitsIsRejected(t *testing.T) {
	for _, resource := range []string{"order", "authorization"} {
		t.Run(resource, func(t *testing.T) {
			node, _ := startNodes(t, 1)
			key := generateKey()
			owner := node.registerAccount(key)
			order := node.prepareOrder(owner, "a.test")
			url := map[string]string{"order": order.URL, "authorization": order.Authorizations[0]}[resource]
			time.AfterFunc(200*time.Millisecond, expireKeyList(node, sha256.Sum256(testutil.Must(x509.MarshalPKIXPublicKey(key.Public())))))
			if problem, ok := errors.AsType[*acme.Problem](node.post(owner, url, nil, nil)); !ok || problem.Status != http.StatusUnauthorized {
				t.Errorf("the %s has the problem %v, expected status 401", resource, problem)
			}
		})
	}
}

// keyListReader is a reader and sequencer whose list of blocked keys a test can replace.
type keyListReader struct {
	rpc.Caller
	// events is indexed by event position. The zero hash stands for an event that blocks no key.
	events atomic.Pointer[[]mtc.Hash]
	// isBlocking adds a key before each reply.
	isBlocking   atomic.Bool
	requestCount atomic.Int64
	// outdatedEvents, if set, makes the next copy from position 1 an hour old, and replaces events after it.
	outdatedEvents atomic.Pointer[[]mtc.Hash]
}

func newKeyListReader(events ...mtc.Hash) *keyListReader {
	mux := rpc.NewMux()
	r := &keyListReader{Caller: rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}}
	r.events.Store(&events)
	respondWith(mux, sequencerapi.GetHead, func(*sequencerapi.HeadRequest) (head sequencerapi.Head) { return head })
	respondWith(mux, readerapi.ListBlockedKeys, func(request *readerapi.BlockedKeysRequest) readerapi.BlockedKeys {
		time.Sleep(10 * time.Millisecond)
		if count := r.requestCount.Add(1); r.isBlocking.Load() {
			r.events.Store(new(slices.Concat(*r.events.Load(), []mtc.Hash{sha256.Sum256(fmt.Append(nil, count))})))
		}
		keys := readerapi.BlockedKeys{Next: request.Start}
		for index, hash := range *r.events.Load() {
			if position := sequencerapi.EventPosition(index); position >= request.Start && hash != (mtc.Hash{}) && len(keys.Hashes) < readerapi.MaxListedKeys {
				keys.Hashes, keys.Next = append(keys.Hashes, hash), position+1
			}
		}
		if next := r.outdatedEvents.Load(); next != nil && request.Start == 1 && !request.Wait {
			keys.AgeNanoseconds = int64(time.Hour)
			r.events.Store(r.outdatedEvents.Swap(nil))
		}
		return keys
	})
	return r
}

// waitForRequests returns once a frontend that follows r has had the requests to read the whole list twice.
func (r *keyListReader) waitForRequests(t *testing.T) {
	expectedCount := r.requestCount.Load() + 10
	testutil.WaitUntil(t, time.Minute, func() error {
		if count := r.requestCount.Load(); count < expectedCount {
			return fmt.Errorf("%d requests, expected %d", count, expectedCount)
		}
		return nil
	})
}

func TestKeyThatIsBlockedAtAReusedPositionIsRejected(t *testing.T) {
	lostKey := mtc.Hash{1}
	for name, laterEvents := range map[string][]mtc.Hash{
		"shorter history": nil, "other key at the cursor": {{}, {2}, {3}}, "same key at a later position": {{}, {}, lostKey},
	} {
		t.Run(name, func(t *testing.T) {
			for _, payload := range []string{"", `{"status":"deactivated"}`} {
				frontend, keyHash, post := startAccountFrontend(t, "")
				reader := newKeyListReader(mtc.Hash{}, mtc.Hash{}, lostKey)
				replaceLogCallers(frontend, reader, reader)
				reader.waitForRequests(t)
				reader.events.Store(new(append([]mtc.Hash{keyHash}, laterEvents...)))
				if payload == "" { // Only the deactivation reads the list itself.
					reader.waitForRequests(t)
				}
				if status := post(payload); status != http.StatusUnauthorized {
					t.Errorf("payload %q has status %d, expected 401", payload, status)
				}
			}
		})
	}
}

func TestOutdatedListOfBlockedKeysIsReadFromItsStart(t *testing.T) {
	frontend, keyHash, post := startAccountFrontend(t, "")
	reader := newKeyListReader(mtc.Hash{}, mtc.Hash{1})
	replaceLogCallers(frontend, reader, reader)
	reader.waitForRequests(t)
	reader.outdatedEvents.Store(&[]mtc.Hash{keyHash, {1}})
	reader.waitForRequests(t)
	if status := post(""); status != http.StatusUnauthorized {
		t.Errorf("status %d, expected 401", status)
	}
}

func TestContinuouslyBlockedKeysKeepTheListCurrent(t *testing.T) {
	frontend, _, _ := startAccountFrontend(t, "")
	reader := newKeyListReader()
	reader.isBlocking.Store(true)
	replaceLogCallers(frontend, reader, reader)
	reader.waitForRequests(t)
	startTime := time.Now()
	reader.waitForRequests(t)
	if frontend.blockedKeys.GetConfirmationTime().Before(startTime) {
		t.Fatal("no reply with keys has confirmed the list")
	}
	testutil.RequireNoError(t, frontend.blockedKeys.ConfirmAccountKey(&call.Context{StartTime: time.Now()}, mtc.Hash{}))
}

func TestFullPageOfBlockedKeysConfirmsNothing(t *testing.T) {
	frontend, keyHash, post := startAccountFrontend(t, "")
	reader := newKeyListReader(append(slices.Repeat([]mtc.Hash{{1}}, readerapi.MaxListedKeys), keyHash)...)
	replaceLogCallers(frontend, reader, reader)
	if status := post(`{"status":"deactivated"}`); status != http.StatusUnauthorized {
		t.Errorf("status %d, expected 401", status)
	}
}
