package config

import (
	"cmp"
	"slices"
	"strings"
)

// IsPreferredLeader reports whether member should lead its shard, so that leaders are spread over hosts. Each shard in
// turn prefers its replica on the host with the fewest leaders so far, so an added shard changes no other's choice.
// A shard has no preference where it would gain nothing: on one host, or on hosts that it shares with no other shard.
func (c *Cluster) IsPreferredLeader(member Member) bool {
	if member.Role != RoleShard {
		return false
	}
	getHost := func(replica Member) string { return strings.ToLower(replica.GetHost()) }
	leaderCounts := make(map[string]int)
	var preferred Member
	for shardIndex := range member.ShardIndex + 1 {
		replicas := c.ListShardReplicas(shardIndex)
		preferred = slices.MinFunc(replicas[:cmp.Or(c.Shards[shardIndex].VoterCount, len(replicas))], func(a, b Member) int {
			return cmp.Compare(leaderCounts[getHost(a)], leaderCounts[getHost(b)])
		})
		leaderCounts[getHost(preferred)]++
	}
	hosts := make(map[string]bool)
	for _, replica := range c.ListShardReplicas(member.ShardIndex) {
		hosts[getHost(replica)] = true
	}
	sharesHost := slices.ContainsFunc(c.ListRole(RoleShard), func(other Member) bool {
		return other.ShardIndex != member.ShardIndex && hosts[getHost(other)]
	})
	return preferred.Name == member.Name && len(hosts) > 1 && sharesHost
}
