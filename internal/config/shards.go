package config

import (
	"fmt"
	"slices"
)

// ListShardIndexes returns the indexes of the shards that are not retired.
func (c *Cluster) ListShardIndexes() (indexes []int) {
	for index, shard := range c.Shards {
		if !shard.Retired {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// StoresAccounts reports whether the shard with shardIndex has accounts: its own, or those of a retired shard.
func (c *Cluster) StoresAccounts(shardIndex int) bool {
	for index := range c.CA.AccountShardCount {
		for c.Shards[index].Retired {
			index = c.Shards[index].Successor - 1
		}
		if index == shardIndex {
			return true
		}
	}
	return false
}

func (c *Cluster) checkShardSuccessor(problems *checker, index int) {
	shard, key := c.Shards[index], fmt.Sprintf("shards[%d].successor", index+1)
	if shard.Successor == 0 {
		problems.require(!shard.Retired, key, 0, "the shard to which the retired one has moved its records")
		return
	}
	visited := []int{index}
	for next := shard.Successor - 1; next != -1; next = c.Shards[next].Successor - 1 {
		if next < 0 || next >= c.CountOrderShards() || slices.Contains(visited, next) {
			problems.require(false, key, shard.Successor, "the number, from 1, of another shard that is not standby, and that does not lead back to this one")
			return
		}
		visited = append(visited, next)
	}
	problems.require(shard.Retired || len(visited) == 2, key, shard.Successor, "a shard without a successor of its own, until this one is retired")
}

// checkRetiredShards checks that a retired shard keeps the successor to which it has moved its records.
func (c *Cluster) checkRetiredShards(problems *checker, previous *Cluster) {
	for index, shard := range c.Shards[:min(len(c.Shards), len(previous.Shards))] {
		before := previous.Shards[index]
		if before.Successor != 0 && (shard.Retired || before.Retired) {
			problems.require(shard.Successor == before.Successor, fmt.Sprintf("shards[%d].successor", index+1), shard.Successor,
				fmt.Sprintf("%d, which has the shard's records", before.Successor))
		}
	}
}
