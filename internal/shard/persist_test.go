package shard

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

func TestPersistUntilIsTheDeadlineOfTheEntry(t *testing.T) {
	f := newFixture(t)
	order, until := f.createOrder("a.test"), f.getTime().Add(20*time.Minute).Unix()
	result := shardapi.Validation{Stage: shardapi.ValidationSucceeded, Type: acme.ChallengeDNSPersist01, Time: f.getTime().Unix()}
	result.LimitLifetime(until)
	call(f, shardapi.RecordValidation, &shardapi.ValidationRequest{ID: order.AuthorizationID(0), Validation: result})
	f.finalize(order, "key")
	if issuance := call(f, shardapi.GetIssuance, &shardapi.Position{}).Issuance; issuance.Deadline != until {
		t.Errorf("the deadline is %d, expected %d", issuance.Deadline, until)
	}
}
