package frontend

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestOrderWhoseEntryFailsTheLintIsNotRetried(t *testing.T) {
	frontend := newTestAccount(t).frontend
	state := &shardapi.OrderState{
		Order:       shardapi.Order{Identifiers: []acme.Identifier{{Type: acme.IdentifierDNS, Value: "a.test"}}},
		Validations: make([]shardapi.Validation, 1),
	}
	// This is a SubjectPublicKeyInfo of an algorithm that the profile does not allow.
	publicKeyInfo := []byte{0x30, 0x0b, 0x30, 0x05, 0x06, 0x03, 0x2a, 0x03, 0x04, 0x03, 0x02, 0x00, 0x01}
	request, err := frontend.prepareIssuance(t.Context(), netip.Addr{}, "", state, publicKeyInfo)
	testutil.RequireNoError(t, err)
	state.Finalization = shardapi.Finalization{Stage: request.Stage, Problem: request.Problem}
	if status, refusal := state.CurrentStatus(), state.DescribeRefusal(); request.Stage != shardapi.FinalizationFailed ||
		refusal.Status != http.StatusForbidden || !strings.Contains(refusal.Detail, "conforming") {
		t.Errorf("the order is %s and finalization gives %v, expected invalid and status 403", status, refusal)
	}
}

// methodOverride passes the calls of method to override, and all others to shard.
type methodOverride struct {
	shard, override rpc.Caller
	method          uint16
}

func (o methodOverride) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	target := o.shard
	if method == o.method {
		target = o.override
	}
	target.Send(method, request, timeout, done)
}

func TestExpiredCertificateIsNotServed(t *testing.T) {
	now, mux := time.Now(), rpc.NewMux()
	entry := testlog.NewCA(t, mtc.SchemeEd25519Padded).NewEntry("a.test", now)
	_, notAfter, err := mtc.ReadEntryValidity(entry)
	testutil.RequireNoError(t, err)
	var shardTime int64
	answerWith(mux, shardapi.GetOrder, func(r *shardapi.OrderRequest) shardapi.OrderReply {
		state := &shardapi.OrderState{Order: shardapi.Order{ID: r.ID}, Serial: mtc.NewSerial(1, 0), Time: shardTime}
		return shardapi.OrderReply{State: state, Issuance: &shardapi.Issuance{Entry: entry}}
	})
	subscriber := newTestAccountWithShard(t, func(shard rpc.Caller) rpc.Caller {
		return methodOverride{shard, rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}, shardapi.GetOrder.ID()}
	})
	for _, path := range []string{pathCertificate, pathLandmark} {
		for _, shardTime = range []int64{notAfter, notAfter + 1} {
			response := subscriber.post(t, path+"/"+shardapi.NewOrderID(0, now).String(), "")
			isRefused := response.Status == http.StatusNotFound && strings.Contains(string(response.Body), "has expired")
			if isRefused != (shardTime > notAfter) {
				t.Errorf("%s, %d s after notAfter: status %d and body %s", path, shardTime-notAfter, response.Status, response.Body)
			}
		}
	}
}
