package shard

import (
	"fmt"
	"strings"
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

func TestOverridesAreBoundedAndSentOnlyAfterAChange(t *testing.T) {
	f := newFixture(t)
	change := func(version uint64, subject string, count int64) *shardapi.OverrideList {
		override := shardapi.Override{Subject: subject, Count: count, Comment: strings.Repeat("x", shardapi.MaxOverrideBytes/3)}
		return call(f, shardapi.ChangeOverride, &shardapi.OverrideChange{Override: override, Version: version})
	}
	check := func(list *shardapi.OverrideList, expected string) {
		t.Helper()
		actual := fmt.Sprint("version ", list.Version)
		for _, override := range list.Overrides {
			actual += fmt.Sprintf(" %s=%d", override.Subject, override.Count)
		}
		if actual != expected {
			t.Errorf("the list is %q, expected %q", actual, expected)
		}
	}
	change(1, "b", 1)
	check(change(2, "a", 2), "version 2 a=2 b=1")
	check(change(3, "c", 3), "version 2 a=2 b=1")
	check(change(4, "b", 4), "version 4 a=2 b=4")
	check(change(5, "a", 0), "version 5 b=4")
	check(call(f, shardapi.ListOverrides, &shardapi.OverridesRequest{Version: 5}), "version 5")
	check(call(f, shardapi.ListOverrides, &shardapi.OverridesRequest{Version: 6}), "version 5 b=4")
}
