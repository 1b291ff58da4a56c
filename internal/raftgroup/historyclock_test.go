package raftgroup

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/clock"
)

func TestHistoryFollowsOnlyAConfirmedClock(t *testing.T) {
	g := startTestGroup(t, 3)
	g.SkipTime(time.Hour)
	getAge := func() time.Duration {
		id, _ := g.findLeader().replica.GetHistory()
		return g.Now().Sub(time.UnixMicro(int64(id)))
	}
	for _, member := range g.members {
		member.ClockError = clock.ErrUnconfirmed
	}
	g.members[0].ClockOffset = time.Hour
	g.restoreDisks(g.cloneDisks()...)
	if g.commit(1); getAge() < 0 {
		t.Errorf("the history is %v ahead of the time", -getAge())
	}
	g.members[1].ClockError = nil
	g.Run(time.Second)
	if g.commit(1); getAge().Abs() > clock.MaxOffset {
		t.Errorf("the history is %v behind the confirmed clock", getAge())
	}
}

func TestOverrideNeedsAConfirmedClock(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(1)
	g.members[0].ClockError = clock.ErrWrong
	g.restoreDisks(g.cloneDisks()[0])
	g.Run(time.Second)
	outcome := new(errPending)
	g.members[0].replica.RequestOverride(func(err error) { *outcome = err })
	requireErrorIs(t, g.awaitOutcome(outcome), clock.ErrWrong)
	g.members[0].ClockError = nil
	g.overrideOnAdvice("have lost their data")
	g.checkConvergence()
}
