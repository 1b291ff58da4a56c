package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestBatchDelayReplacesTheLinger(t *testing.T) {
	var delay time.Duration
	g := newTestGroup(t, 3)
	for _, member := range g.members {
		member.configure = func(config *Config) { config.GetBatchDelay = func() time.Duration { return delay } }
	}
	g.startAll()
	g.commit(1)
	leader := g.findLeader()

	delay = time.Second
	first := g.propose(leader, "first")
	g.Run(delay / 2)
	second := g.propose(leader, "second")
	if g.Run(delay/2 - time.Millisecond); !errors.Is(*first, errPending) {
		t.Fatalf("the first command ended with %v before the batch delay", *first)
	}
	if err := g.awaitOutcome(first); err != nil || *second != nil {
		t.Errorf("the commands ended with %v and %v, expected one entry for both", err, *second)
	}

	delay = 0
	third := g.propose(leader, "third")
	if g.Run(time.Second / 2); *third != nil {
		t.Errorf("without a batch delay the command ended with %v", *third)
	}
}

func TestManyLateRequestsDoNotWaitForTheNextBatchPeriod(t *testing.T) {
	const delay = 38 * time.Millisecond
	g := newTestGroup(t, 3)
	for _, member := range g.members {
		member.configure = func(config *Config) { config.GetBatchDelay = func() time.Duration { return delay } }
	}
	g.startAll()
	leader := g.findLeader()
	for _, commandCount := range []int{10, 50} {
		g.Run(time.Second)
		startTime, lastIndex := g.Elapsed(), leader.replica.Status().Applied
		var outcome *error
		for i := range commandCount {
			outcome = g.propose(leader, fmt.Sprint(i, " of ", commandCount))
		}
		requireErrorIs(t, g.awaitOutcome(outcome), nil)
		elapsed, entryCount := g.Elapsed()-startTime, leader.replica.Status().Applied-lastIndex
		if isEarly := elapsed < delay; isEarly != (commandCount == 50) || entryCount != 1 {
			t.Errorf("%d commands took %v and %d entries", commandCount, elapsed, entryCount)
		}
	}
}

func TestBatchWaitsBrieflyForCommandsInPreparation(t *testing.T) {
	const delay = 2 * time.Millisecond
	g := newTestGroup(t, 3)
	for _, member := range g.members {
		member.configure = func(config *Config) { config.GetBatchDelay = func() time.Duration { return delay } }
	}
	g.startAll()
	leader := g.findLeader()
	getLastIndex := func() uint64 { return leader.replica.session.tail.last.Index }
	lastIndex := getLastIndex()
	leader.replica.SetPreparing(true)
	first := g.propose(leader, "first")
	g.Run(delay + maxPreparationWait/2)
	prepared := g.propose(leader, "prepared")
	leader.replica.SetPreparing(false)
	if g.Run(time.Microsecond); getLastIndex() != lastIndex+1 {
		t.Fatalf("%d entries follow the end of the preparation, expected 1", getLastIndex()-lastIndex)
	}
	if err := g.awaitOutcome(first); err != nil || *prepared != nil {
		t.Fatalf("the commands ended with %v and %v, expected one entry for both", err, *prepared)
	}

	leader.replica.SetPreparing(true)
	g.propose(leader, "beside a stalled preparation")
	if g.Run(delay + maxPreparationWait + time.Microsecond); getLastIndex() != lastIndex+2 {
		t.Errorf("no entry was proposed after %v", maxPreparationWait)
	}
}

func TestFollowerAcknowledgesAnEntryBeforeItAppliesThePreviousOne(t *testing.T) {
	const writeTime = 10 * time.Millisecond
	g := newTestGroup(t, 3)
	for _, member := range g.members {
		member.configure = func(config *Config) { config.DeferCommitNotices = true }
	}
	g.startAll()
	_, followers := g.splitRoles()
	follower := followers[0]
	follower.MinWorkLatency = writeTime
	followers[1].Kill()
	g.commit(1)
	deferredCount := 0
	for range 20 {
		outcome, commandCount := g.propose(g.findLeader(), fmt.Sprint("command-", g.Elapsed())), len(g.acknowledged)
		g.waitUntil(time.Second, "the follower writes", func() bool { return follower.replica.session.writes.isBusy })
		if g.Run(writeTime / 2); len(follower.list.commands) < commandCount {
			deferredCount++
		}
		requireErrorIs(t, g.awaitOutcome(outcome), nil)
		if len(follower.list.commands) < commandCount {
			t.Fatalf("the follower has %d commands after its write, expected %d", len(follower.list.commands), commandCount)
		}
	}
	if deferredCount < 10 { // A heartbeat sometimes brings the notice earlier.
		t.Errorf("the follower applied %d of 20 entries after the next write, expected most", deferredCount)
	}
}

func TestOnlyManyReadsOvertakeTheEntryOfTheirBatch(t *testing.T) {
	g := startTestGroup(t, 3)
	for _, readCount := range []int{minSeparateReads - 1, minSeparateReads} {
		g.commit(1)
		g.Run(time.Second)
		leader, committedCount := g.findLeader(), len(g.acknowledged)
		command := g.propose(leader, fmt.Sprint("beside ", readCount, " reads"))
		var visibleCounts []int
		for range readCount {
			leader.replica.Read(func(err error) {
				requireErrorIs(t, err, nil)
				visibleCounts = append(visibleCounts, len(leader.list.commands))
			})
		}
		requireErrorIs(t, g.awaitOutcome(command), nil)
		if readCount < minSeparateReads {
			committedCount++
		}
		if !slices.Equal(visibleCounts, slices.Repeat([]int{committedCount}, readCount)) {
			t.Errorf("%d reads saw %v commands, expected %d each", readCount, visibleCounts, committedCount)
		}
	}
}
