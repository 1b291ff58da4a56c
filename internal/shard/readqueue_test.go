package shard

import (
	"bytes"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

func TestPollsOfOlderOrdersAreNotReadOnTheLoop(t *testing.T) {
	f := newFixture(t)
	ready := f.createReadyOrder("a.test")
	valid, pending := f.createOrder("a.test"), f.createOrder("b.test")
	f.finalize(valid, "key")
	f.world.Run(time.Second)
	poll := func() (encoded []byte) {
		for order, status := range map[*shardapi.Order]acme.Status{ready: acme.StatusReady, valid: acme.StatusValid, pending: acme.StatusPending} {
			f.checkStatus(order, status)
		}
		for _, order := range []*shardapi.Order{ready, valid, pending} {
			state := call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID}).State
			state.Time -= f.shard.state.metadata.Time
			authorization := call(f, shardapi.GetAuthorization, new(order.AuthorizationID(0)))
			authorization.Time -= f.shard.state.metadata.Time
			encoded = append(append(encoded, rpc.Encode(state)...), rpc.Encode(authorization)...)
		}
		return append(encoded, rpc.Encode(call(f, shardapi.ListOrders, &shardapi.ListOrdersRequest{Account: testAccount}))...)
	}
	expected := poll()
	f.shard.loop.Post(func() { _ = f.shard.state.orders.reset(f.shard.replica.BufferedState()) })
	if actual := poll(); !bytes.Equal(actual, expected) {
		t.Errorf("without the cache the replies are %q, expected %q", actual, expected)
	}
	if count := len(f.shard.state.orders.orders); count != 0 { // Every read on the loop fills the cache.
		t.Errorf("%d orders were read on the loop, expected 0", count)
	}
}
