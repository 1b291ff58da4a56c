package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestPreferredLeadersAreSpreadOverHosts(t *testing.T) {
	// Each word is a shard, and each letter the host of a replica.
	for layout, expected := range map[string]string{
		"abc abc abc abc":                 "abca",
		"abc def abc def abc def abc def": "adbecfad",
		"abc bcd cde dea eab":             "abcde",
		"abc ABC":                         "aB",
		"abc def":                         "",
		"aaa aaa":                         "",
	} {
		cluster := &Cluster{Sequencer: Sequencer{Replicas: []Machine{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}}}
		for hosts := range strings.FieldsSeq(layout) {
			var shard Shard
			for _, host := range hosts {
				shard.Replicas = append(shard.Replicas, Machine{Address: fmt.Sprintf("%c:1", host)})
			}
			cluster.Shards = append(cluster.Shards, shard)
		}
		var actual string
		for _, member := range cluster.ListMembers() {
			if cluster.IsPreferredLeader(member) {
				actual += member.GetHost()
			}
		}
		if actual != expected {
			t.Errorf("layout %q: the preferred leaders are on %q, expected %q", layout, actual, expected)
		}
	}
}
