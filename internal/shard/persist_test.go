package shard

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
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

// The index decides which authorization a new order reuses, and whether the account may revoke a certificate for the name.
func TestShortAuthorizationDoesNotMaskALongerOne(t *testing.T) {
	f := newFixture(t)
	persistences := []time.Duration{4 * time.Hour, 100 * time.Hour, 20 * time.Minute, 6 * time.Hour, 30 * time.Minute}
	var ids []shardapi.AuthorizationID
	for range persistences {
		ids = append(ids, f.createOrder("a.test").AuthorizationID(0))
	}
	var starts []int64
	for index, persistence := range persistences {
		result := shardapi.Validation{Stage: shardapi.ValidationSucceeded, Type: acme.ChallengeDNSPersist01, Time: f.getTime().Unix()}
		result.LimitLifetime(f.getTime().Add(persistence).Unix())
		call(f, shardapi.RecordValidation, &shardapi.ValidationRequest{ID: ids[index], Validation: result})
		starts = append(starts, result.GetLifetimeStart())
	}
	f.restartShard()
	for _, index := range []int{1, 3, 0, 4, 2} { // by descending persistence
		order := f.createOrder("a.test")
		control := call(f, shardapi.GetControl, &shardapi.ControlRequest{Account: testAccount, Identifiers: order.Identifiers})
		if isReused := order.AuthorizationID(0) == ids[index]; control.Times[0] != starts[index] || isReused != (persistences[index] > 2*time.Hour) {
			t.Errorf("with a longest persistence of %v, the order reuses %v and the control time is %d, expected %d", persistences[index], order.Reused, control.Times[0], starts[index])
		}
		f.recordValidation(ids[index], shardapi.ValidationDeactivated)
	}
}
