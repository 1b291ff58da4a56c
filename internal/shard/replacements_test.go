package shard

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/shard/shardapi"
)

func TestReplacementClaimLastsAsLongAsTheIssuanceRecord(t *testing.T) {
	f := newFixture(t)
	replaced, unclaimed, request := f.createOrder("a.test").ID, f.createOrder("b.test").ID, f.newOrderRequest("a.test")
	request.Replaced = &replaced
	call(f, shardapi.CreateOrder, request)
	claim := func(id shardapi.OrderID) (holder shardapi.OrderID, isAccepted bool) {
		replacement := shardapi.NewOrderID(1, f.getTime())
		holder = call(f, shardapi.ClaimReplacement, &shardapi.ReplacementClaim{Replaced: id, Replacement: replacement}).ID
		return holder, holder == replacement
	}
	f.advanceExpiry(shardapi.OrderRetention + 24*time.Hour)
	if holder, _ := claim(replaced); holder != request.Order.ID {
		t.Errorf("after the deletion of the order its replacement is %v, expected %v", holder, request.Order.ID)
	}
	for _, expected := range []bool{true, false} {
		if _, isAccepted := claim(unclaimed); isAccepted != expected {
			t.Errorf("a claim on a deleted order is accepted: %t, expected %t", isAccepted, expected)
		}
	}
	f.advanceExpiry(testRetention - shardapi.OrderRetention + 24*time.Hour)
	if _, isAccepted := claim(replaced); !isAccepted {
		t.Error("the claim has outlasted the issuance record")
	}
}
