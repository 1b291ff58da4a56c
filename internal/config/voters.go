package config

import (
	"fmt"
	"maps"
	"slices"

	"heliotrope.example/mtca/internal/raftgroup"
)

// ListGroup returns the replicas of the Raft group called group.
func (c *Cluster) ListGroup(group string) []Member {
	return slices.DeleteFunc(c.listReplicas(), func(member Member) bool { return member.Group != group })
}

func (c *Cluster) listReplicas() []Member {
	return slices.Concat(c.ListRole(RoleSequencer), c.ListRole(RoleShard))
}

// listVoters returns a copy of replicas without the standby and retired ones.
func listVoters(replicas []Machine) []Machine {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica Machine) bool { return replica.Standby || replica.Retired })
}

func omitStandby(members []Member) []Member {
	return slices.DeleteFunc(members, func(member Member) bool { return member.Standby })
}

// mapVoters returns, by Raft group, the numbers of the replicas that are neither standby nor retired.
func (c *Cluster) mapVoters() map[string][]uint64 {
	voters := map[string][]uint64{}
	for _, member := range omitStandby(c.listReplicas()) {
		voters[member.Group] = append(voters[member.Group], uint64(member.Number))
	}
	return voters
}

// mapInitialVoters returns, by Raft group, the voters with which it was created.
func (c *Cluster) mapInitialVoters() map[string][]uint64 {
	voters := c.mapVoters()
	maps.Copy(voters, c.InitialVoters)
	return voters
}

// GetInitialVoters returns the voters with which group was created. A disk that knows no change stands for them.
func (c *Cluster) GetInitialVoters(group string) raftgroup.ReplicaSet {
	return raftgroup.NewReplicaSet(c.mapInitialVoters()[group]...)
}

// RecordInitialVoters sets c.InitialVoters to those of previous, plus the voters of each group that c changes for the first time.
func (c *Cluster) RecordInitialVoters(previous *Cluster) {
	c.InitialVoters = previous.mapInitialVoters()
	voters := c.mapVoters()
	maps.DeleteFunc(c.InitialVoters, func(group string, initial []uint64) bool {
		return previous.InitialVoters[group] == nil && slices.Equal(initial, voters[group])
	})
}

func checkReplicas(problems *checker, key string, replicas []Machine) {
	voterCount := len(listVoters(replicas))
	problems.require(voterCount == 3 || voterCount == 5, "number of "+key, voterCount, "3 or 5, without the standby and retired ones")
	problems.require(len(replicas) <= raftgroup.MaxReplicaID, "number of "+key, len(replicas),
		fmt.Sprintf("at most %d in all; a new replica may take the entry of a retired one", raftgroup.MaxReplicaID))
}

func (c *Cluster) checkInitialVoters(problems *checker, previous *Cluster) {
	current, expected := c.mapInitialVoters(), previous.mapInitialVoters()
	for _, group := range slices.Sorted(maps.Keys(current)) {
		problems.require(expected[group] == nil || slices.Equal(current[group], expected[group]), "initial_voters."+group, current[group],
			fmt.Sprintf("%v, with which the group was created; change its replicas with mtca init --update", expected[group]))
	}
}

// CheckRemovedReplicas reports the replicas that c removes while they vote according to previous. A group that lost them
// at once might have no quorum with which to remove them, and a shard could not move its records.
func (c *Cluster) CheckRemovedReplicas(previous *Cluster) error {
	var problems checker
	for index, shard := range c.Shards {
		if shard.Retired && (index >= len(previous.Shards) || previous.Shards[index].Successor == 0) {
			problems.add(`shards[%d].retired: set only successor first, and retire the shard after "mtca admin move-shard"`, index+1)
		}
	}
	voters := c.mapVoters()
	for _, member := range omitStandby(previous.listReplicas()) {
		if _, found := c.FindMember(member.Name); !found && voters[member.Group] != nil {
			problems.add("%s: %s still votes; give it standby = true first, and retire it once the group has changed its voters", member.key, member.Name)
		}
	}
	return problems.getError()
}
