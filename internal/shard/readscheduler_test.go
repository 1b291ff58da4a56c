package shard

import (
	"bytes"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

func TestPollsOfOlderOrdersAreNotReadOnTheLoop(t *testing.T) {
	f := newFixture(t)
	ready := f.createReadyOrder("a.test")
	valid, pending := f.createOrder("a.test"), f.createOrder("b.test")
	f.finalize(valid, "key")
	f.environment.Run(time.Second)
	poll := func() (encoded []byte) {
		for order, status := range map[*shardapi.Order]acme.Status{ready: acme.StatusReady, valid: acme.StatusValid, pending: acme.StatusPending} {
			f.checkStatus(order, status)
		}
		for _, order := range []*shardapi.Order{ready, valid, pending} {
			current := call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID}).State
			current.Time -= f.shard.state.GetMetadata().Time
			authorization := call(f, shardapi.GetAuthorization, new(order.AuthorizationID(0)))
			authorization.Time -= f.shard.state.GetMetadata().Time
			encoded = append(append(encoded, rpc.Encode(current)...), rpc.Encode(authorization)...)
		}
		return append(encoded, rpc.Encode(call(f, shardapi.ListOrders, &shardapi.ListOrdersRequest{Account: testAccount}))...)
	}
	expected := poll()
	f.shard.loop.Post(func() { _ = f.shard.state.Load(f.shard.replica.BufferedState()) })
	if actual := poll(); !bytes.Equal(actual, expected) {
		t.Errorf("without the cache the replies are %q, expected %q", actual, expected)
	}
	for _, order := range []*shardapi.Order{ready, valid, pending} {
		if f.shard.state.Orders.IsCached(order.ID) { // Every read on the loop fills the cache.
			t.Errorf("order %v was read on the loop", order.ID)
		}
	}
}
