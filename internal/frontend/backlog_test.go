package frontend

import (
	"crypto/x509"
	"encoding/json/v2"
	"fmt"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// startBacklogFrontend returns a frontend with a shard for each of backlogs, and a function that posts a signed request to it. Every
// order is processing, unless the frontend asks the shard to hold its reply.
func startBacklogFrontend(t *testing.T, backlogs ...shardapi.Backlog) (*Frontend, func(path, payload string) *httpsserver.Response) {
	key := generateKey()
	var shards []rpc.Caller
	for _, backlog := range backlogs {
		mux := rpc.NewMux()
		answerWith(mux, shardapi.GetAccount, func(r *shardapi.AccountRequest) shardapi.AccountReply {
			return shardapi.AccountReply{Account: &shardapi.Account{ID: r.ID, PublicKeyInfo: testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))}, Backlog: backlog}
		})
		answerWith(mux, shardapi.GetOrder, func(r *shardapi.OrderRequest) shardapi.OrderReply {
			state := &shardapi.OrderState{Order: shardapi.Order{ID: r.ID}, Finalization: shardapi.Finalization{Stage: shardapi.FinalizationSequenced}}
			if r.WaitMilliseconds > 0 {
				state.Serial = mtc.NewSerial(1, 0)
			}
			return shardapi.OrderReply{State: state}
		})
		shards = append(shards, rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend})
	}
	frontend := newTestFrontend(t, shards[0])
	settings := frontend.settings.Load().Settings
	settings.Shards, settings.OrderShardCount = shards, len(shards)
	testutil.RequireNoError(t, frontend.Reload(settings))
	testutil.WaitUntil(t, time.Minute, func() error {
		for index, route := range frontend.settings.Load().routes {
			if route.GetBacklog() != backlogs[index] {
				return fmt.Errorf("the backlog of shard %d is %+v, expected %+v", index, route.GetBacklog(), backlogs[index])
			}
		}
		return nil
	})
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

func TestRetryAfterOfAPollGrowsWithTheStall(t *testing.T) {
	t.Parallel()
	for stallTime, expected := range map[time.Duration][2]int{6 * time.Second: {8, 9}, 12 * time.Second: {15, 18}, time.Hour: {20, 24}} {
		_, post := startBacklogFrontend(t, shardapi.Backlog{StallTime: stallTime})
		for range 50 {
			response := post(newOrderPath(), "")
			if status, seconds := decodeOrderStatus(t, response), response.RetryAfterSeconds; status != acme.StatusProcessing || seconds < expected[0] || seconds > expected[1] {
				t.Fatalf("after a stall of %v the order is %s with Retry-After %d, expected no hold and a value in %v", stallTime, status, seconds, expected)
			}
		}
	}
}

func TestPollIsHeldDuringAShortStallOrBeforeItsRetryAfter(t *testing.T) {
	t.Parallel()
	_, post := startBacklogFrontend(t, shardapi.Backlog{StallTime: 3 * time.Second})
	if status := decodeOrderStatus(t, post(newOrderPath(), "")); status != acme.StatusValid {
		t.Errorf("during a failover the order is %s, expected a hold until it is valid", status)
	}

	frontend, post := startBacklogFrontend(t, shardapi.Backlog{StallTime: time.Hour})
	id := shardapi.NewOrderID(0, time.Now())
	path := pathOrder + "/" + id.String()
	delay := time.Duration(post(path, "").RetryAfterSeconds) * time.Second
	if status := decodeOrderStatus(t, post(path, "")); status != acme.StatusValid {
		t.Errorf("at an early poll the order is %s, expected a hold until it is valid", status)
	}
	if !frontend.polls.isDue(id, time.Now().Add(delay)) {
		t.Errorf("the poll is not due after its Retry-After of %v", delay)
	}
}

func TestFullBacklogRejectsNewOrdersBeforeAuthentication(t *testing.T) {
	t.Parallel()
	full := shardapi.Backlog{StallTime: time.Hour, IsFull: true}
	for expected, backlogs := range map[int][]shardapi.Backlog{http.StatusServiceUnavailable: {full, full}, http.StatusBadRequest: {full, {}}} {
		frontend, post := startBacklogFrontend(t, backlogs...)
		var response httpsserver.Response
		frontend.Serve(&httpsserver.Request{Method: http.MethodPost, Path: pathNewOrder, ContentType: acme.MediaTypeJOSE, Body: []byte("no JWS")}, &response)
		if response.Status != expected || expected == http.StatusServiceUnavailable && response.RetryAfterSeconds < minFullBacklogSeconds {
			t.Errorf("with the backlogs %+v, newOrder has status %d and Retry-After %d, expected %d", backlogs, response.Status, response.RetryAfterSeconds, expected)
		}
		decodeOrderStatus(t, post(newOrderPath(), ""))
	}
}
