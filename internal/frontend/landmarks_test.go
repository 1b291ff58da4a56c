package frontend

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/certificates"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

type ignoringWaiter struct{}

func (ignoringWaiter) Resume(bool) {}

func TestLandmarkDownloadYieldsToWaitingOrders(t *testing.T) {
	subscriber := newTestAccount(t)
	f, busy := subscriber.frontend, admission.IdentifyAddress(subscriber.address)
	for range 2 { // The first uses up the budget for the rest of the test, and the second waits.
		f.controller.Submit(&admission.Work{Client: busy, Cost: 24 * time.Hour}, ignoringWaiter{}, time.Now().Add(time.Hour))
	}
	download := func(client admission.Client) (*httpsserver.Response, error) {
		c := &requestContext{response: new(httpsserver.Response), ctx: call.Context{Work: admission.Work{Client: client}}}
		return c.response, f.certificateHandler.serveLandmarkCertificate(c)
	}
	if response, err := download(busy); err != nil || response.Status != http.StatusAccepted || response.RetryAfterSeconds < overloadDelaySeconds {
		t.Errorf("response is %+v, error %v; expected status 202 with Retry-After", response, err)
	}
	if _, err := download(admission.IdentifyAddress(netip.MustParseAddr("192.0.2.1"))); err == nil {
		t.Error("the download of another address was postponed, expected the error for its missing order")
	}
}

// landmarkFixture is a frontend whose reader has a landmark once isReady is set, and one certificate of owner.
type landmarkFixture struct {
	*testAccount
	locator                 certificates.Locator
	isReady, isOrderInvalid atomic.Bool
	readerCalls, shardCalls atomic.Int64
	expected                string
	releaseOrders           chan struct{}
}

func newLandmarkFixture(t *testing.T) *landmarkFixture {
	f := &landmarkFixture{testAccount: newTestAccount(t), releaseOrders: make(chan struct{})}
	f.locator = certificates.Locator{Order: shardapi.NewOrderID(0, time.Now()), Serial: mtc.NewSerial(1, 0), Position: shardapi.Position{Sequence: 7}}
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	log, entry, subtree := ca.NewLog(1), ca.NewEntry("a.test", time.Now()), mtc.Subtree{End: 1}
	log.Append(entry)
	f.expected = string(pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: log.BuildCertificate(0, subtree, nil)}))
	issuance := &shardapi.Issuance{Order: f.locator.Order, Entry: entry, PublicKeyInfo: testutil.Must(x509.MarshalPKIXPublicKey(ca.SubscriberKey.Public()))}
	mux := rpc.NewMux()
	respondWith(mux, readerapi.ProveLandmark, func(*readerapi.SerialRequest) readerapi.LandmarkProof {
		f.readerCalls.Add(1)
		return readerapi.LandmarkProof{Ready: f.isReady.Load(), RetryAfterSeconds: 100, Landmark: 1, Subtree: subtree, SubtreeHash: mtc.HashLeaf(entry)}
	})
	respondWith(mux, shardapi.GetValidIssuance, func(request *shardapi.ValidIssuanceRequest) (reply shardapi.IssuanceReply) {
		if f.shardCalls.Add(1); request.Position == f.locator.Position && request.Serial == f.locator.Serial && !f.isOrderInvalid.Load() {
			reply.Issuance = issuance
		}
		return reply
	})
	respondWith(mux, shardapi.GetOrder, func(*shardapi.OrderRequest) shardapi.OrderReply {
		if f.shardCalls.Add(1); f.isOrderInvalid.Load() {
			return shardapi.OrderReply{State: &shardapi.OrderState{Order: shardapi.Order{ID: f.locator.Order}}}
		}
		return shardapi.OrderReply{State: &shardapi.OrderState{Order: shardapi.Order{ID: f.locator.Order}, Serial: f.locator.Serial}, Issuance: issuance}
	})
	shardapi.CreateOrder.Handle(mux, func(_ *shardapi.CreateOrderRequest, reply func(*shardapi.OrderReply, error)) {
		go func() {
			<-f.releaseOrders
			reply(nil, rpc.ErrOverloaded)
		}()
	})
	settings := f.frontend.view.Load().Settings
	settings.CAs = slices.Clone(settings.CAs)
	methods := []uint16{readerapi.ProveLandmark.ID(), shardapi.GetValidIssuance.ID(), shardapi.GetOrder.ID(), shardapi.CreateOrder.ID()}
	settings.CAs[0].Readers = overridingCaller{settings.CAs[0].Readers, mux, methods}
	settings.Shards = []rpc.Caller{overridingCaller{settings.Shards[0], mux, methods}}
	testutil.RequireNoError(t, f.frontend.Reload(settings))
	return f
}

// overridingCaller sends methods to mux.
type overridingCaller struct {
	rpc.Caller
	mux     *rpc.Mux
	methods []uint16
}

func (c overridingCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if slices.Contains(c.methods, method) {
		c.Caller = rpc.LocalCaller{Mux: c.mux, Role: rpc.RoleFrontend}
	}
	c.Caller.Send(method, request, timeout, done)
}

// checkDownload sends a locator as if it were that of the request's account.
func (f *landmarkFixture) checkDownload(t *testing.T, locator certificates.Locator, status int, readerCalls, shardCalls int64) {
	t.Helper()
	owner, _ := f.frontend.urls.parseAccount(f.account.URL)
	response := f.post(t, pathLandmark+"/"+locator.Order.String()+"/"+locator.Format(owner), "")
	if response.Status != status || (status == http.StatusOK) != (string(response.Body) == f.expected) {
		t.Errorf("status %d and body %s, expected %d", response.Status, response.Body, status)
	}
	if readers, shards := f.readerCalls.Swap(0), f.shardCalls.Swap(0); readers != readerCalls || shards != shardCalls {
		t.Errorf("%d calls to readers and %d to the shard, expected %d and %d", readers, shards, readerCalls, shardCalls)
	}
}

func TestLocatorSavesTheCallsOfALandmarkDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) })
		f := newLandmarkFixture(t)
		later := f.locator
		later.Serial++
		f.checkDownload(t, later, http.StatusAccepted, 1, 0)
		f.checkDownload(t, f.locator, http.StatusAccepted, 1, 0)
		f.checkDownload(t, later, http.StatusAccepted, 0, 0)
		time.Sleep(time.Second)
		f.isReady.Store(true)
		f.checkDownload(t, f.locator, http.StatusOK, 1, 1)

		// The order corrects a wrong locator.
		moved := f.locator
		moved.Position.Sequence++
		f.checkDownload(t, moved, http.StatusOK, 2, 2)
		f.checkDownload(t, later, http.StatusOK, 2, 2)

		path := pathLandmark + "/" + f.locator.Order.String() + "/" + f.locator.Format(shardapi.AccountID{})
		f.account.URL = f.frontend.urls.formatAccount(pathAccount, shardapi.AccountID{11: 1})
		f.checkDownload(t, f.locator, http.StatusForbidden, 1, 2)
		f.isReady.Store(false)
		if response := f.post(t, path, ""); response.Status != http.StatusForbidden {
			t.Errorf("the URL of another account has status %d before the landmark, expected 403", response.Status)
		}
	})
}

func TestComputedLocatorDownloadsNoEntryOfAnInvalidOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) })
		f := newLandmarkFixture(t)
		f.isReady.Store(true)
		f.isOrderInvalid.Store(true)
		f.checkDownload(t, f.locator, http.StatusNotFound, 1, 2)
	})
}

func TestLandmarkDownloadSparesACongestedShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) })
		f := newLandmarkFixture(t)
		f.isReady.Store(true)
		var orders sync.WaitGroup
		for !f.frontend.orderHandler.service.IsShardCongested(0) {
			client := *f.testAccount
			client.client = &acmeclient.Client{Transport: f.client.Transport, Directory: f.client.Directory}
			orders.Go(func() { client.post(t, pathNewOrder, `{"identifiers":[{"type":"dns","value":"a.test"}]}`) })
			time.Sleep(10 * time.Millisecond)
		}
		f.checkDownload(t, f.locator, http.StatusAccepted, 1, 0)
		close(f.releaseOrders)
		orders.Wait()
		time.Sleep(5 * time.Second)
		f.checkDownload(t, f.locator, http.StatusOK, 1, 1)
	})
}

func TestLandmarkDownloadThatIsNotAdmittedIsPostponed(t *testing.T) {
	subscriber := newTestAccount(t)
	subscriber.frontend.controller.Wait(&admission.Work{Cost: 24 * time.Hour})
	response := subscriber.post(t, pathLandmark+"/"+shardapi.NewOrderID(0, time.Now()).String(), "")
	if response.Status != http.StatusAccepted || response.RetryAfterSeconds < overloadDelaySeconds {
		t.Errorf("response is %+v, expected status 202 with Retry-After", response)
	}
}
