package frontend

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/mtc"
)

func TestExpiredCertificateIsRequestedFromTheReaders(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner, issuedAt := node.registerAccount(generateKey()), time.Now().AddDate(0, 0, -8)
	accountID, _ := shardapi.ParseAccountID(owner.URL[strings.LastIndexByte(owner.URL, '/')+1:])
	order := shardapi.Order{ID: shardapi.NewOrderID(0, issuedAt), Account: accountID}
	reply := rpc.Encode(&shardapi.OrderReply{
		State:    &shardapi.OrderState{Order: order, Serial: mtc.NewSerial(1, 0)},
		Issuance: &shardapi.Issuance{Entry: testlog.NewCA(t, mtc.SchemeEd25519Padded).NewEntry("a.test", issuedAt)},
	})
	var isRequested atomic.Bool
	readers := rpc.NewMux()
	readerapi.Prove.Handle(readers, func(_ *readerapi.SerialRequest, reply func(*readerapi.ProveReply, error)) {
		isRequested.Store(true)
		reply(nil, rpc.ErrRejected)
	})
	node.changeSettings(func(settings *Settings) { settings.Readers = rpc.LocalCaller{Mux: readers, Role: rpc.RoleFrontend} })
	node.shards[0].interceptOnce(shardapi.GetOrder.ID(), func(func() ([]byte, error)) ([]byte, error) { return reply, nil })
	if err := node.post(owner, node.urls.formatOrder(pathCertificate, order.ID), nil, nil); !isRequested.Load() {
		t.Errorf("the download of a certificate that expired a day ago ended with %v before its proof was requested", err)
	}
}
