package frontend

import (
	"crypto/x509"
	"encoding/json/v2"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// startBacklogFrontend returns a frontend with a shard for each of backlogs, and a function that posts a signed request to it. Every
// order is processing, unless the frontend asks the shard to delay its reply. A stall ends once the frontend delays one more poll than delayedCount.
func startBacklogFrontend(t *testing.T, delayedCount int64, backlogs ...shardapi.Backlog) (*Frontend, func(path, payload string) *httpsserver.Response) {
	key := generateKey()
	var started atomic.Pointer[Frontend]
	var shards []rpc.Caller
	for _, backlog := range backlogs {
		mux := rpc.NewMux()
		respondWith(mux, shardapi.GetAccount, func(r *shardapi.AccountRequest) shardapi.AccountReply {
			backlog := backlog
			if frontend := started.Load(); frontend != nil && frontend.orderHandler.polls.delayedPollCount.Load() > delayedCount {
				backlog.StallTime = 0
			}
			return shardapi.AccountReply{Account: &shardapi.Account{ID: r.ID, PublicKeyInfo: testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))}, Backlogs: []shardapi.Backlog{backlog}}
		})
		respondWith(mux, shardapi.GetOrder, func(r *shardapi.OrderRequest) shardapi.OrderReply {
			state := &shardapi.OrderState{Order: shardapi.Order{ID: r.ID}, Finalization: shardapi.Finalization{Stage: shardapi.FinalizationSequenced}}
			if r.WaitMilliseconds > 0 {
				state.Serial = mtc.NewSerial(1, 0)
			}
			return shardapi.OrderReply{State: state}
		})
		shards = append(shards, rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend})
	}
	frontend := newTestFrontend(t, shards[0])
	settings := frontend.view.Load().Settings
	settings.Shards, settings.OrderShardCount = shards, len(shards)
	testutil.RequireNoError(t, frontend.Reload(settings))
	testutil.WaitUntil(t, time.Minute, func() error {
		for index, route := range frontend.view.Load().Routes {
			if route.GetBacklog(0) != backlogs[index] {
				return fmt.Errorf("the backlog of shard %d is %+v, expected %+v", index, route.GetBacklog(0), backlogs[index])
			}
		}
		return nil
	})
	frontend.orderHandler.polls.delayedPollCount.Store(delayedCount)
	started.Store(frontend)
	client := &acmeclient.Client{Transport: directTransport{frontend}, Directory: &acme.Directory{NewNonce: testBaseURL + pathNewNonce}}
	account := testutil.Must(acmeclient.NewAccount(key))
	account.URL = frontend.urls.formatAccount(pathAccount, shardapi.AccountID{})
	return frontend, func(path, payload string) *httpsserver.Response {
		request, _, err := client.SignRequest(t.Context(), account, testBaseURL+path, []byte(payload))
		testutil.RequireNoError(t, err)
		var response httpsserver.Response
		frontend.Serve(&httpsserver.Request{Method: http.MethodPost, Path: path, ContentType: acme.MediaTypeJOSE, Body: request.Body, Address: netip.IPv6Loopback()}, &response)
		return &response
	}
}

func decodeOrderStatus(t *testing.T, response *httpsserver.Response) acme.Status {
	t.Helper()
	var order acme.Order
	if err := json.Unmarshal(response.Body, &order); err != nil || response.Status != http.StatusOK {
		t.Fatalf("the response has status %d and the body %s, expected an order", response.Status, response.Body)
	}
	return order.Status
}

func newOrderPath() string { return pathOrder + "/" + shardapi.NewOrderID(0, time.Now()).String() }

// manyPolls exceeds the polls that any frontend delays.
const manyPolls = 1 << 30

func TestPostponedPollsAreSpreadOverAPeriodThatGrowsWithTheStall(t *testing.T) {
	t.Parallel()
	for stallTime, period := range map[time.Duration]int{10 * time.Second: 6, 15 * time.Second: 12, time.Hour: 24} {
		_, post := startBacklogFrontend(t, manyPolls, shardapi.Backlog{StallTime: stallTime})
		const meanCount = 60
		counts := make([]int, period)
		for range meanCount * period {
			response := post(newOrderPath(), "")
			status, seconds := decodeOrderStatus(t, response), response.RetryAfterSeconds
			if status != acme.StatusProcessing || seconds < 1 || seconds > period {
				t.Fatalf("after a stall of %v the order is %s with Retry-After %d, expected no delay and 1 to %d", stallTime, status, seconds, period)
			}
			counts[seconds-1]++
		}
		if slices.Min(counts) < meanCount/4 || slices.Max(counts) > 2*meanCount {
			t.Errorf("after a stall of %v the counts by Retry-After are %v, expected about %d each", stallTime, counts, meanCount)
		}
	}
}

func TestBacklogLastsUntilThePostponedOrdersHaveReturned(t *testing.T) {
	t.Parallel()
	frontend, post := startBacklogFrontend(t, manyPolls, shardapi.Backlog{StallTime: time.Hour})
	startTime := time.Now()
	if frontend.HasBacklog(startTime) {
		t.Error("HasBacklog is true before an order was postponed")
	}
	post(newOrderPath(), "")
	const period = 24 * time.Second
	if before, after := frontend.HasBacklog(startTime.Add(period-time.Second)), frontend.HasBacklog(time.Now().Add(period)); !before || after {
		t.Errorf("HasBacklog is %t before the end of the poll period and %t after it, expected true and false", before, after)
	}
}

func TestOrderEndsWithTheStallWhileFewPollsAreDelayed(t *testing.T) {
	t.Parallel()
	for stallTime, delayedCount := range map[time.Duration]int64{3 * time.Second: manyPolls, 12 * time.Second: 2000, time.Hour: 200} {
		_, post := startBacklogFrontend(t, delayedCount, shardapi.Backlog{StallTime: stallTime})
		if status := decodeOrderStatus(t, post(newOrderPath(), "")); status != acme.StatusValid {
			t.Errorf("after a stall of %v with %d delayed polls the order is %s, expected a delay until it is valid", stallTime, delayedCount, status)
		}
	}
}

func TestPollIsDelayedWithoutTheShardWhileItsBacklogStalls(t *testing.T) {
	t.Parallel()
	frontend, post := startBacklogFrontend(t, manyPolls, shardapi.Backlog{StallTime: time.Hour})
	frontend.orderHandler.polls.delayedPollCount.Store(0) // The stall does not end.
	startTime, response := time.Now(), post(newOrderPath(), "")
	if status := decodeOrderStatus(t, response); status != acme.StatusProcessing || response.RetryAfterSeconds != 1 || time.Since(startTime) < call.LongPollTimeout {
		t.Errorf("after %v the order is %s with Retry-After %d, expected processing and 1 after %v", time.Since(startTime), status, response.RetryAfterSeconds, call.LongPollTimeout)
	}
}

func TestPollIsDelayedBeforeItsRetryAfter(t *testing.T) {
	t.Parallel()
	frontend, post := startBacklogFrontend(t, manyPolls, shardapi.Backlog{StallTime: time.Hour})
	id := shardapi.NewOrderID(0, time.Now())
	path := pathOrder + "/" + id.String()
	delay := time.Duration(post(path, "").RetryAfterSeconds) * time.Second
	if !frontend.orderHandler.polls.schedule.isDue(id, time.Now().Add(delay)) {
		t.Errorf("the poll is not due after its Retry-After of %v", delay)
	}
	frontend.orderHandler.polls.schedule.setDueTime(id, time.Now().Add(time.Minute)) // The delay may have been a second.
	if status := decodeOrderStatus(t, post(path, "")); status != acme.StatusValid {
		t.Errorf("at an early poll the order is %s, expected a delay until it is valid", status)
	}
}

func TestFullBacklogRejectsNewOrdersBeforeAuthentication(t *testing.T) {
	t.Parallel()
	full := shardapi.Backlog{StallTime: time.Hour, IsFull: true}
	for expected, backlogs := range map[int][]shardapi.Backlog{http.StatusServiceUnavailable: {full, full}, http.StatusBadRequest: {full, {}}} {
		frontend, post := startBacklogFrontend(t, manyPolls, backlogs...)
		var response httpsserver.Response
		frontend.Serve(&httpsserver.Request{Method: http.MethodPost, Path: pathNewOrder, ContentType: acme.MediaTypeJOSE, Body: []byte("no JWS")}, &response)
		if response.Status != expected || expected == http.StatusServiceUnavailable && response.RetryAfterSeconds < minFullBacklogSeconds {
			t.Errorf("with the backlogs %+v, newOrder has status %d and Retry-After %d, expected %d", backlogs, response.Status, response.RetryAfterSeconds, expected)
		}
		decodeOrderStatus(t, post(newOrderPath(), ""))
	}
}

func TestFullBacklogRejectsOnlyTheOrdersOfItsCA(t *testing.T) {
	t.Parallel()
	frontend, _ := startBacklogFrontend(t, 0, shardapi.Backlog{StallTime: time.Hour, IsFull: true})
	settings := frontend.view.Load().Settings
	addFurtherCAs(&settings)
	rules := []shardapi.Rule{{Kind: shardapi.RuleCAShare, Subject: firstCAID.String(), Count: 50}, {Kind: shardapi.RuleCAShare, Subject: secondCAID.String(), Count: 50}}
	testutil.RequireNoError(t, errors.Join(frontend.Reload(settings), frontend.view.AdoptRules(&shardapi.RuleList{Version: 1, Rules: rules})))
	for index := range 20 {
		order := &shardapi.Order{Identifiers: []acme.Identifier{{Value: fmt.Sprint("site", index, ".test")}}}
		ca := testutil.Must(frontend.view.SelectIssuer(frontend.view.Load(), order.Identifiers[0]))
		if err := frontend.view.CheckIssuer(frontend.view.Load(), order); errors.Is(err, rpc.ErrOverloaded) != (ca.ID == firstCAID) || frontend.view.IsBacklogFull() {
			t.Errorf("an order for CA %v gives the error %v, or all orders are rejected", ca.ID, err)
		}
	}
}
