package frontend

import (
	"math/big"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/routing"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// countCalls counts the calls of n to the shards and readers from now on.
func (n *testNode) countCalls() *callCounter {
	counter := &callCounter{counts: make(map[uint16]int)}
	n.changeSettings(func(settings *Settings) {
		settings.Shards, settings.CAs[0].Readers = nil, countedCaller{settings.CAs[0].Readers, counter}
		for _, shard := range n.shards {
			settings.Shards = append(settings.Shards, countedCaller{shard, counter})
		}
	})
	testutil.WaitUntil(n.t, time.Minute, func() error { // Until its first probe, any shard may have a precedent.
		if slices.ContainsFunc(n.view.Load().Routes, (*routing.Route).MayHaveOrdersPlacedByAccount) {
			return rpc.ErrUnavailable
		}
		return nil
	})
	return counter
}

func (c *callCounter) checkCounts(t *testing.T, expectedCounts map[uint16]int) {
	t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for method, expected := range expectedCounts {
		if c.counts[method] != expected {
			t.Errorf("method %d was called %d times, expected %d", method, c.counts[method], expected)
		}
	}
}

func (n *testNode) getRenewalInfo(certificateID string) error {
	return n.post(n.registerAccount(generateKey()), testBaseURL+pathRenewalInfo+"/"+certificateID, nil, nil)
}

func TestReplacementReadsNoEntryAndOnItsOwnShardNoIssuanceRecord(t *testing.T) {
	node, _ := startNodes(t, 2, withStatus(openWindow), withOrderLimits(50))
	owner, kept := node.registerAccount(generateKey()), node.findName("z", 0)
	certificates := []string{node.obtain(owner, kept), node.obtain(owner, kept), node.obtain(owner, kept)}
	counter := node.countCalls()
	testutil.RequireNoError(t, node.getRenewalInfo(certificates[2]))
	node.createOrder(owner, newReplacement(certificates[0], kept))
	node.createOrder(owner, newReplacement(certificates[1], node.findName("a", 0), kept))
	counter.checkCounts(t, map[uint16]int{readerapi.GetStatus.ID(): 3, shardapi.CreateOrder.ID(): 2, shardapi.GetIssuance.ID(): 0})
	node.createOrder(owner, newReplacement(certificates[2], node.findName("a", 1), kept))
	counter.checkCounts(t, map[uint16]int{readerapi.GetEntry.ID(): 0, shardapi.GetIssuance.ID(): 1})
}

func TestReplacementReusesTheStatusOnlyOfADueCertificate(t *testing.T) {
	for _, test := range []struct {
		isDue         bool
		delay         time.Duration
		expectedCount int64
	}{{true, 0, 1}, {true, time.Second, 2}, {false, 0, 2}} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Hour) })
			subscriber, mux, readCount := newTestAccount(t), rpc.NewMux(), new(atomic.Int64)
			summary := readerapi.SummarizeEntry(testlog.NewCA(t, mtc.SchemeEd25519Padded).NewEntry("a.test", time.Now()))
			respondWith(mux, readerapi.GetStatus, func(*readerapi.StatusRequest) readerapi.SerialStatus {
				readCount.Add(1)
				status := readerapi.SerialStatus{Location: sequencerapi.Location{Found: true}, Entry: summary}
				if test.isDue {
					openWindow(&status)
				}
				return status
			})
			ca := subscriber.frontend.view.Load().CAs[0]
			replaceLogCallers(subscriber.frontend, overridingCaller{ca.Readers, mux, []uint16{readerapi.GetStatus.ID()}}, ca.Sequencer)
			id := acmeclient.FormatCertificateID([]byte(ca.ID), new(big.Int).SetUint64(uint64(mtc.NewSerial(1, 0))))
			subscriber.checkResponse(t, pathRenewalInfo+"/"+id, "", "suggestedWindow")
			time.Sleep(test.delay)
			response := subscriber.post(t, pathNewOrder, `{"identifiers":[{"type":"dns","value":"a.test"}],"replaces":"`+id+`"}`)
			if response.Status != http.StatusCreated || readCount.Load() != test.expectedCount {
				t.Errorf("%+v: status %d and body %s after %d reads", test, response.Status, response.Body, readCount.Load())
			}
		})
	}
}

func TestShardConfirmsOnlyAPredecessorThatTheOrderMayReplace(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner, other := node.registerAccount(generateKey()), node.registerAccount(generateKey())
	certificate := node.obtain(owner, "a.test")
	checkProblem(t, node.postOrder(other, newReplacement(certificate, "a.test")), acme.Unauthorized)
	checkProblem(t, node.postOrder(owner, newReplacement(certificate, "b.test")), acme.Malformed)
	node.createOrder(owner, newReplacement(certificate, "a.test"))
	checkProblem(t, node.postOrder(owner, newReplacement(certificate, "a.test")), acme.AlreadyReplaced)
}

// A restored shard has lost the record of the logged entry, and has that of another at its position.
func TestRecordOfAnotherEntryIsNotReplaced(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner := node.registerAccount(generateKey())
	recorded, lost := node.obtain(owner, "a.test", "b.test"), node.obtain(owner, "a.test")
	node.changeSettings(withStatus(func(status *readerapi.SerialStatus) { status.Location.Sequence = 0 }))
	checkProblem(t, node.postOrder(owner, newReplacement(lost, "b.test")), acme.Malformed)
	node.createOrder(owner, newReplacement(lost, "a.test"))
	node.createOrder(owner, newReplacement(recorded, "a.test"))
}

func TestStaleStatusPermitsAReplacementButNoRenewalInformationOrRateLimit(t *testing.T) {
	node, _ := startNodes(t, 1, withOrderLimits(3))
	owner := node.registerAccount(generateKey())
	first, second, current := node.obtain(owner, "a.test"), node.obtain(owner, "a.test"), node.view.Load().CAs[0].Readers
	node.changeSettings(withStatus(func(status *readerapi.SerialStatus) { status.IsStale = true }))
	node.changeSettings(func(settings *Settings) { settings.CAs[0].ReaderMembers = []rpc.Caller{unavailableCaller{}} })
	checkProblem(t, node.getRenewalInfo(first), acme.ServerInternal)
	node.complete(owner, node.validateOrder(owner, node.createOrder(owner, newReplacement(first, "a.test"))))
	checkProblem(t, node.postOrder(owner, newReplacement(second, "a.test")), acme.ServerInternal)

	node.changeSettings(func(settings *Settings) { settings.CAs[0].ReaderMembers = []rpc.Caller{unavailableCaller{}, current} })
	testutil.RequireNoError(t, node.getRenewalInfo(first))
	checkProblem(t, node.postOrder(owner, newReplacement(second, "a.test")), acme.RateLimited)
}

// timeoutRecorder fails the calls of one method, and reports their timeouts.
type timeoutRecorder struct {
	rpc.Caller
	method   uint16
	timeouts chan time.Duration
}

func (r timeoutRecorder) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if method != r.method {
		r.Caller.Send(method, request, timeout, done)
		return
	}
	r.timeouts <- timeout
	done(nil, rpc.ErrUnavailable)
}

func TestSearchForAPrecedentEndsWithTheRequest(t *testing.T) {
	node, _ := startNodes(t, 1)
	recorder := timeoutRecorder{node.shards[0], shardapi.GetControl.ID(), make(chan time.Duration, 1)}
	node.changeSettings(func(settings *Settings) { settings.Shards = []rpc.Caller{recorder} })
	const remaining = cluster.OptionalShardTimeout / 10
	ctx := &call.Context{StartTime: time.Now().Add(remaining - call.ResponseTimeout)}
	_, _ = node.view.FetchControlFrom(ctx, []uint16{0}, new(shardapi.ControlRequest), func(*shardapi.ControlReply) bool { return false })
	if timeout := <-recorder.timeouts; timeout > remaining {
		t.Errorf("the timeout is %v, expected at most %v", timeout, remaining)
	}
}
