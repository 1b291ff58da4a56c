package frontend

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/mtc"
)

func TestExpiredCertificateIsNotServed(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner, issuedAt := node.registerAccount(generateKey()), time.Now().AddDate(0, 0, -8)
	accountID, _ := shardapi.ParseAccountID(owner.URL[strings.LastIndexByte(owner.URL, '/')+1:])
	order := shardapi.Order{ID: shardapi.NewOrderID(0, issuedAt), Account: accountID}
	reply := rpc.Encode(&shardapi.OrderReply{
		State:    &shardapi.OrderState{Order: order, Serial: mtc.NewSerial(1, 0)},
		Issuance: &shardapi.Issuance{Entry: testlog.NewCA(t, mtc.SchemeEd25519Padded).NewEntry("a.test", issuedAt)},
	})
	for _, path := range []string{pathCertificate, pathLandmark} {
		node.shards[0].interceptOnce(shardapi.GetOrder.ID(), func(func() ([]byte, error)) ([]byte, error) { return reply, nil })
		err := node.post(owner, node.urls.formatOrder(path, order.ID), nil, nil)
		if problem, ok := errors.AsType[*acme.Problem](err); !ok || problem.Status != http.StatusNotFound || !strings.Contains(problem.Detail, "has expired") {
			t.Errorf("%s: error %v, expected status 404 for an expired certificate", path, err)
		}
	}
}
