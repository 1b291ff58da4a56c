package simulation

import (
	"errors"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

func TestIssuanceContinuesWhileOnlyALeaderIsImpaired(t *testing.T) {
	cutLinks := func(s scenario, leader *node, others []*node) {
		for _, other := range others {
			s.Block(leader.Name, other.Name)
			s.Block(other.Name, leader.Name)
		}
	}
	for name, inject := range map[string]func(scenario){
		"sequencer without 3 mirrors": func(s scenario) { cutLinks(s, s.sequencers.findLeader(), s.mirrors[:3]) },
		"sequencer without the shard": func(s scenario) { cutLinks(s, s.sequencers.findLeader(), s.shard.nodes) },
		"shard without the sequencer": func(s scenario) { cutLinks(s, s.shard.findLeader(), s.sequencers.nodes) },
		"shard with a slow disk":      func(s scenario) { s.shard.findLeader().WorkLatency = 700 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t)
			inject(s)
			startTime := s.Elapsed()
			if s.issue(10); s.Elapsed()-startTime > 15*time.Second {
				t.Errorf("10 orders took %v of virtual time, expected at most 15s", s.Elapsed()-startTime)
			}
			s.Heal()
			s.finish()
		})
	}
}

func TestKnownIssueLeaderWhoseUploadsAloneFailKeepsLeading(t *testing.T) {
	s := startScenario(t)
	leader := s.sequencers.findLeader()
	for _, mirror := range s.mirrors[:3] {
		mirror.interruptedUploader = leader.Process()
	}
	s.startOrder()
	var violation error
	if !s.runUntil(time.Minute, s.isIdle) {
		violation = errors.New("nothing is issued for a minute")
	}
	leader.Kill()
	s.waitUntil("another leader has issued the order", s.isIdle)
	testutil.ExpectFailure(t, violation, "nothing is issued")
}
