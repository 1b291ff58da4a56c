package raftgroup

import (
	"errors"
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
