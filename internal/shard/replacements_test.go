package shard

import (
	"testing"

	"heliotrope.example/mtca/internal/api/shardapi"
)

func TestReplacementClaimLastsAsLongAsItsOrder(t *testing.T) {
	f := newFixture(t)
	replaced, unclaimed := f.createOrder("a.test").ID, f.createOrder("b.test").ID
	f.advanceExpiry(shardapi.OrderRetention - expiryStep)
	request := f.newOrderRequest("a.test")
	request.Replaced = &replaced
	call(f, shardapi.CreateOrder, request)
	claim := func(id shardapi.OrderID) (owner shardapi.OrderID, isAccepted bool) {
		replacement := shardapi.NewOrderID(1, f.getTime())
		owner = call(f, shardapi.ClaimReplacement, &shardapi.ReplacementClaim{Replaced: id, Replacement: replacement}).ID
		return owner, owner == replacement
	}
	isStored := func(id shardapi.OrderID) bool {
		return call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: id}).State != nil
	}
	for isStored(request.Order.ID) {
		if owner, _ := claim(replaced); owner != request.Order.ID {
			t.Fatalf("at %v the replacement is %v, expected %v", f.getTime(), owner, request.Order.ID)
		}
		f.advanceExpiry(expiryStep)
	}
	if isStored(replaced) || isStored(unclaimed) {
		t.Fatal("the replaced orders have outlasted the replacement")
	}
	for _, expected := range []bool{true, false} {
		if _, isAccepted := claim(unclaimed); isAccepted != expected {
			t.Errorf("a claim on a deleted order is accepted: %t, expected %t", isAccepted, expected)
		}
	}
	f.advanceExpiry(2 * expiryStep)
	if _, isAccepted := claim(replaced); !isAccepted {
		t.Error("the claim has outlasted its order by more than two expiry commands")
	}
}
