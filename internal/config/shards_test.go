package config

import (
	"fmt"
	"slices"
	"testing"
)

func TestSuccessorsOfShardsEndAtAnOpenShard(t *testing.T) {
	moving, retired := func(successor int) Shard { return Shard{Successor: successor} }, func(successor int) Shard { return Shard{Successor: successor, Retired: true} }
	for _, test := range []struct {
		shards   []Shard
		expected string // empty if the file is valid
	}{
		{[]Shard{retired(2), moving(3), {}}, ""},
		{[]Shard{retired(2), retired(3), {}}, ""},
		{[]Shard{moving(2), moving(3), {}}, "shards[1].successor = 2: expected a shard without a successor"},
		{[]Shard{retired(2), retired(1), {}}, "shards[1].successor = 2: expected the number"},
		{[]Shard{moving(-1), {}}, "shards[1].successor = -1: expected the number"},
		{[]Shard{moving(3), {}}, "shards[1].successor = 3: expected the number"},
		{[]Shard{moving(2), {Standby: true}}, "shards[1].successor = 2: expected the number"},
		{[]Shard{retired(0), {}}, "shards[1].successor = 0"},
	} {
		cluster := loadExample(t)
		cluster.CA.AccountShardCount, cluster.Shards = 1, slices.Clone(test.shards)
		for index := range cluster.Shards {
			for _, host := range []string{"a", "b", "c"} {
				cluster.Shards[index].Replicas = append(cluster.Shards[index].Replicas, Machine{Address: fmt.Sprint(host, ".example:", 7410+index)})
			}
		}
		if err := cluster.Check(); test.expected != "" {
			checkErrorMentions(t, err, test.expected)
		} else if last := cluster.ListShardIndexes()[0]; err != nil || !cluster.StoresAccounts(last) {
			t.Errorf("%+v: the error is %v, expected none and accounts on the first shard that is not retired", test.shards, err)
		}
	}
}
