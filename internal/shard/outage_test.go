package shard

import (
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

func TestIdleLeaderReportsASequencerThatItDoesNotReach(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		positionError error
		duration      time.Duration
		expected      []int
	}{
		{nil, time.Minute, nil},
		{rpc.ErrUnavailable, outageDelay / 2, nil},
		{rpc.ErrUnavailable, outageDelay, []int{0}},
		{nil, 2 * lostLogInterval, nil},
		{rpc.ErrOverloaded, time.Minute, nil},
	} {
		f.positionError = step.positionError
		f.environment.Run(step.duration)
		if actual := f.shard.ListUnreachableCAs(); !slices.Equal(actual, step.expected) || f.shard.DescribeOutage() != "" {
			t.Errorf("after %+v, the unreachable CAs are %v, and the outage is %q", step, actual, f.shard.DescribeOutage())
		}
	}
}

func TestUncheckedHistoryIsAnOutage(t *testing.T) {
	f := newFixture(t)
	f.archive = simenv.NewArchiveServer()
	f.restartShard()
	f.createOrder("a.test")
	f.positionError = rpc.ErrUnavailable
	f.restartShard()
	if f.environment.Run(2 * outageDelay); f.shard.DescribeOutage() == "" || !f.shard.replica.Status().Ready {
		t.Errorf("the status is %+v without an outage, expected a ready leader with one", f.shard.replica.Status())
	}
	f.positionError = nil
	if f.environment.Run(2 * lostLogInterval); f.shard.DescribeOutage() != "" {
		t.Errorf("after the check, the outage is %q", f.shard.DescribeOutage())
	}
}
