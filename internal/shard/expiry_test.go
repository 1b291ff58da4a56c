package shard

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/retention"
	"heliotrope.example/mtca/internal/shard/state"
)

const expiryStep = 2 * time.Hour

// expireAfter proposes an expiry as if the replica had run for runningTime since the last one.
func (f *fixture) expireAfter(runningTime time.Duration) {
	f.shard.loop.Post(func() {
		f.shard.stopwatch = retention.Stopwatch{}
		f.shard.stopwatch.Observe(f.shard.state.GetAges(), func() time.Duration { return f.shard.loop.Monotonic() - runningTime })
		f.shard.proposeExpiry()
	})
	f.environment.Run(100 * time.Millisecond)
}

// advanceExpiry moves the wall clock and the running time forward by duration.
func (f *fixture) advanceExpiry(duration time.Duration) {
	for range duration / expiryStep {
		f.advanceClock(expiryStep)
		f.expireAfter(expiryStep)
	}
}

// runFor advances only the running time.
func (f *fixture) runFor(duration time.Duration) {
	for range duration / expiryStep {
		f.expireAfter(expiryStep)
	}
}

func (f *fixture) issueOrder() *shardapi.Order {
	order := f.createReadyOrder("a.test")
	f.finalize(order, "key")
	f.environment.Run(time.Second)
	return order
}

func (f *fixture) checkRecords(order *shardapi.Order, sequence uint64, expectsOrder, expectsIssuance bool) {
	f.Helper()
	hasOrder := call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID}).State != nil
	hasIssuance := call(f, shardapi.GetIssuance, &shardapi.Position{Sequence: sequence}).Issuance != nil
	if hasOrder != expectsOrder || hasIssuance != expectsIssuance {
		f.Errorf("the order exists: %v, expected %v; its issuance record: %v, expected %v", hasOrder, expectsOrder, hasIssuance, expectsIssuance)
	}
}

func TestClocksThatAreAheadDeleteRecordsOnlyAfterTheirRunningTime(t *testing.T) {
	f := newFixture(t)
	order := f.issueOrder()
	f.advanceClock(10 * testRetention)
	for range 2 * testRetention / expiryStep { // Each replica of a group proposes them by its own timer.
		f.expireAfter(0)
	}
	f.runFor(shardapi.OrderRetention - expiryStep)
	f.checkRecords(order, 0, true, true)
	f.machine.CutPower()
	f.machine.Start()
	f.environment.Run(time.Second)
	f.runFor(2 * expiryStep)
	f.checkRecords(order, 0, false, true)
	f.runFor(testRetention - shardapi.OrderRetention - 2*expiryStep)
	f.checkRecords(order, 0, false, true)
	f.runFor(2 * expiryStep)
	f.checkRecords(order, 0, false, false)
}

func TestRunningTimeAloneDeletesNoRecord(t *testing.T) {
	f := newFixture(t)
	order := f.issueOrder()
	f.advanceClock(time.Hour)
	f.runFor(2 * testRetention)
	f.checkRecords(order, 0, true, true)
}

func TestRecordsFromClocksThatWereBehindGetTheirWholeRetention(t *testing.T) {
	f := newFixture(t)
	f.issueOrder()
	f.advanceExpiry(2 * testRetention)
	f.advanceClock(-2 * testRetention)
	f.expireAfter(0) // It starts an era.
	order := f.issueOrder()
	f.advanceClock(2 * testRetention)
	f.advanceExpiry(shardapi.OrderRetention - expiryStep)
	f.checkRecords(order, 1, true, true)
	f.advanceExpiry(3 * expiryStep)
	f.checkRecords(order, 1, false, true)
}

func TestExpiryCommandsOfEarlierReleasesReplay(t *testing.T) {
	f := newFixture(t)
	order := f.issueOrder()
	f.advanceClock(testRetention)
	for _, step := range []struct {
		count        time.Duration
		expectsOrder bool
	}{{shardapi.OrderRetention/state.WallClockExpiryStep - 1, true}, {2, false}} {
		for range step.count {
			f.shard.loop.Post(func() {
				f.shard.propose(state.CommandExpire, &state.ExpireCommand{IssuanceRetentionSeconds: int64(testRetention.Seconds())}, func(error) {})
			})
			f.environment.Run(10 * time.Millisecond)
		}
		f.checkRecords(order, 0, step.expectsOrder, true)
	}
}
