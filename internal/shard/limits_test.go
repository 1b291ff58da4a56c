package shard

import (
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/testutil"
)

func newCharge(count int64) []shardapi.QuotaRequest {
	return []shardapi.QuotaRequest{{Key: 1, Count: count, Period: 24 * time.Hour, Action: shardapi.ActionCharge, WaivedBy: shardapi.ExemptionRenewal}}
}

func TestChargesCommitWithTheirCommandAndSurviveAPowerLoss(t *testing.T) {
	f := newFixture(t)
	ready, late := f.createReadyOrder("a.test"), f.createReadyOrder("b.test")
	creation, finalization := f.newOrderRequest("c.test"), f.newFinalizeRequest(ready, shardapi.FinalizationSequenced, "key")
	creation.Limits, finalization.Charges = &shardapi.OrderLimits{QuotaRequests: newCharge(3)}, newCharge(3)
	event := &shardapi.EventsRequest{Events: []shardapi.Event{{ID: 1, Job: 1, QuotaRequests: newCharge(3)}}}
	for attempt := range 3 {
		if call(f, shardapi.CreateOrder, creation).State == nil || call(f, shardapi.FinalizeOrder, finalization).State == nil ||
			call(f, shardapi.ApplyEvents, event).Rejections[0] != nil {
			t.Fatalf("attempt %d was rejected", attempt)
		}
		f.machine.CutPower()
		f.machine.Start()
	}
	finalization = f.newFinalizeRequest(late, shardapi.FinalizationSequenced, "key")
	finalization.Charges = newCharge(3)
	if denial := call(f, shardapi.FinalizeOrder, finalization).Denial; denial == nil || denial.Rejection.Wait.Round(time.Hour) != 8*time.Hour {
		t.Fatalf("the fourth event has the denial %+v, expected a wait of 8 hours", denial)
	}
	f.checkStatus(late, acme.StatusReady)
}

func TestOrdersInOneRaftEntryDoNotPassALimit(t *testing.T) {
	f := newFixture(t)
	const requestCount, limit = 10, 3
	storedCount, deniedCount := 0, 0
	for range requestCount {
		request := f.newOrderRequest("a.test")
		request.Limits = &shardapi.OrderLimits{QuotaRequests: newCharge(limit)}
		shardapi.CreateOrder.Go(f.caller, request, 10*time.Second, func(reply *shardapi.OrderReply, err error) {
			if testutil.RequireNoError(t, err); reply.State != nil {
				storedCount++
			} else if reply.Denial != nil && reply.Denial.Rejection != nil {
				deniedCount++
			}
		})
	}
	if f.environment.Run(10 * time.Second); storedCount != limit || deniedCount != requestCount-limit {
		t.Errorf("%d orders were stored and %d denied, expected %d of %d", storedCount, deniedCount, limit, requestCount)
	}
}

// replayCommand commits a command as an earlier version has proposed it.
func (f *fixture) replayCommand(kind byte, message msgp.Marshaler) {
	f.shard.loop.Post(func() { f.shard.propose(kind, message, func(err error) { testutil.RequireNoError(f, err) }) })
	f.environment.Run(time.Second)
}

func TestOrderThatWasPlacedByAccountIsAPrecedentUntilItExpires(t *testing.T) {
	f := newFixture(t)
	checkFlag := func(expected bool) {
		t.Helper()
		if actual := call(f, shardapi.GetAccount, &shardapi.AccountRequest{WithDiversions: true}).HasOrdersPlacedByAccount; actual != expected {
			t.Fatalf("HasOrdersPlacedByAccount is %t", actual)
		}
	}
	checkFlag(false)
	old := f.newOrderRequest("a.test")
	f.replayCommand(state.CommandCreateOrder, old)
	f.recordValidation(old.Order.AuthorizationID(0), shardapi.ValidationSucceeded)
	f.finalize(&old.Order, "key")
	if order := f.createOrder("a.test"); !order.Renewal {
		t.Error("the order is no renewal")
	}
	f.machine.CutPower()
	f.machine.Start()
	for elapsed := time.Duration(0); elapsed < shardapi.OrderLifetime+state.MaxRecordAge+state.WallClockExpiryStep; elapsed += state.WallClockExpiryStep {
		if elapsed < state.MaxRecordAge {
			checkFlag(true)
		}
		f.advanceClock(state.WallClockExpiryStep)
		f.replayCommand(state.CommandExpire, &state.ExpireCommand{})
	}
	checkFlag(false)

	f = newFixture(t)
	f.createOrder("a.test")
	checkFlag(false)
}

func TestCountersExpireOnlyInRunningTime(t *testing.T) {
	const step = 8 * 24 * time.Hour
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			createOrder := func(action shardapi.Action) *shardapi.Denial {
				request := f.newOrderRequest("a.test")
				request.Limits = &shardapi.OrderLimits{QuotaRequests: newCharge(1)}
				request.Limits.QuotaRequests[0].Action = action
				return call(f, shardapi.CreateOrder, request).Denial
			}
			createOrder(shardapi.ActionCharge)
			expectedWait := 24 * time.Hour
			if isRestarted {
				expectedWait -= maxIdleTime
			}
			for _, offset := range []time.Duration{step, -step} {
				if f.advanceClock(offset); isRestarted {
					f.machine.CutPower()
					f.machine.Start()
				}
				for range 2 { // before and after the time command
					if denial := createOrder(shardapi.ActionCheck); denial == nil || denial.Rejection.Wait.Round(time.Minute) != expectedWait {
						t.Fatalf("the denial after a step of %v is %+v, expected a wait of %v", offset, denial, expectedWait)
					}
					f.createOrder("b.test")
				}
			}
			f.environment.Run(10 * time.Minute)
			if wait := createOrder(shardapi.ActionCheck).Rejection.Wait.Round(time.Minute); wait != expectedWait-10*time.Minute {
				t.Errorf("the wait after 10 minutes is %v, expected 10 minutes less than %v", wait, expectedWait)
			}
		})
	}
}
