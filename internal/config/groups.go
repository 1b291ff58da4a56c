package config

import (
	"cmp"
	"fmt"
	"slices"
)

// raftGroup is a sequencer or a shard.
type raftGroup struct {
	name       string
	key        string // its table in the cluster file
	replicas   []Machine
	voterCount int // from the first replica
}

func (c *Cluster) listRaftGroups() []raftGroup {
	var groups []raftGroup
	for _, ca := range c.ListActiveCAs() {
		replicas := ca.Sequencer.Replicas
		groups = append(groups, raftGroup{ca.FormatName("sequencer"), ca.formatKey("", "sequencer"), replicas, cmp.Or(ca.Sequencer.VoterCount, len(replicas))})
	}
	for index, shard := range c.Shards {
		groups = append(groups, raftGroup{
			fmt.Sprint("shard-", index+1), fmt.Sprintf("shards[%d]", index+1), shard.Replicas, cmp.Or(shard.VoterCount, len(shard.Replicas)),
		})
	}
	return groups
}

// CountVoters returns how many replicas of the Raft group called name, from the first, should vote.
func (c *Cluster) CountVoters(name string) int {
	groups := c.listRaftGroups()
	if index := slices.IndexFunc(groups, func(group raftGroup) bool { return group.name == name }); index >= 0 {
		return groups[index].voterCount
	}
	return 0
}

func (g raftGroup) check(problems *checker) {
	problems.require(len(g.replicas) == 3 || len(g.replicas) == 5, "number of "+g.key+".replicas", len(g.replicas), "3 or 5")
	problems.require(g.voterCount == 3 || g.voterCount == len(g.replicas), g.key+".voters", g.voterCount, "3, or the number of replicas")
}

// checkRemovedReplicas rejects the removal of replicas that still vote. One more failure would then stop their group.
func checkRemovedReplicas(problems *checker, c, previous *Cluster) {
	for _, group := range c.listRaftGroups() {
		voterCount := previous.CountVoters(group.name)
		problems.require(len(group.replicas) >= voterCount, "number of "+group.key+".replicas", len(group.replicas),
			fmt.Sprintf("%d; set %s.voters = 3 first, and remove the last two once the group has changed its voters", voterCount, group.key))
	}
}
