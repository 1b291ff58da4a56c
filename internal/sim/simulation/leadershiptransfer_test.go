package simulation

import (
	"testing"
	"time"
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

func TestLeaderWhoseUploadsAloneFailHandsOver(t *testing.T) {
	s := startScenario(t)
	for _, mirror := range s.mirrors[:3] {
		mirror.interruptedUploader = s.sequencers.findLeader().Process()
	}
	s.startOrder()
	if !s.runUntil(30*time.Second, s.isIdle) {
		t.Fatal("nothing is issued for 30s")
	}
}

// Each replica fails whenever it leads, as if the mirrors were at fault.
func TestHandoversBecomeRareWhileEveryLeadersUploadsFail(t *testing.T) {
	s := startScenario(t)
	var leader *node
	leadershipTransferCount := -1
	followLeader := func() bool {
		if current := s.sequencers.findLeader(); current != nil && current != leader {
			leader = current
			leadershipTransferCount++
			for _, mirror := range s.mirrors[:3] {
				mirror.interruptedUploader = leader.Process()
			}
		}
		return false
	}
	followLeader()
	s.startOrder()
	s.runUntil(8*time.Minute, followLeader)
	if leadershipTransferCount < 3 || leadershipTransferCount > 12 {
		t.Errorf("8 minutes had %d handovers, expected 3 to 12", leadershipTransferCount)
	}
	for _, mirror := range s.mirrors {
		mirror.interruptedUploader = nil
	}
	s.finish()
}
