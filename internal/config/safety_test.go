package config

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func loadPublicExample(t *testing.T) *Cluster {
	cluster := loadExample(t)
	cluster.Policy.AllowedSuffixes, cluster.Policy.BlockedKeysFile = nil, "keys.txt"
	for index, registry := range []string{"RIPE", "RIPE", "ARIN", "ARIN", "APNIC"} {
		machine := Machine{Address: fmt.Sprintf("perspective%d.example.com:7400", index+1)}
		cluster.Perspectives = append(cluster.Perspectives, Perspective{machine, registry, []string{"127.0.0.1:53", "10.0.0.2:53"}})
	}
	return cluster
}

func TestUnsafePublicCAIsRejectedWithItsRule(t *testing.T) {
	if err := loadPublicExample(t).Check(); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		key, section string
		edit         func(*Cluster)
	}{
		{"number of perspectives = 0", "3.2.2.9", func(c *Cluster) { c.Perspectives = nil }},
		{"number of perspectives = 2", "3.2.2.9", func(c *Cluster) { c.Perspectives = c.Perspectives[1:3] }},
		{"perspectives[2].address", "3.2.2.9", func(c *Cluster) { c.Perspectives[1].Address = "PERSPECTIVE1.example.com:1" }},
		{"perspectives[1].address", "3.2.2.9", func(c *Cluster) { c.Perspectives[0].Address = "edge1.ca.example.com:1" }},
		{"perspectives[3].resolvers", "3.2.2.9", func(c *Cluster) {
			c.Validation.Resolvers, c.Perspectives[2].Resolvers = []string{"192.0.2.1:53"}, []string{"192.0.2.1:5353"}
		}},
		{"log.url", "7.1.2.11.2", func(c *Cluster) { c.Log.URL = "https://log.example.com" }},
		{"acme.evidence_retention_days = 10", "5.4.3", func(c *Cluster) { c.ACME.EvidenceRetentionDays = 10 }},
		{"sequencer.landmark_interval", "2.6.2", func(c *Cluster) { c.Sequencer.LandmarkInterval.Duration = 45 * time.Minute }},
	} {
		for suffix, isPublic := range map[string]bool{"": true, "com": true, "co.uk": true, "example.com": false, "test": false, "home.arpa": false} {
			cluster := loadPublicExample(t)
			cluster.Policy.AllowedSuffixes = strings.Fields(suffix)
			test.edit(cluster)
			if err := cluster.Check(); isPublic {
				checkErrorMentions(t, err, test.key, "Section "+test.section)
			} else if err != nil {
				t.Errorf("a CA for %s: %v", suffix, err)
			}
		}
	}
}

func TestPublicCANeedsAQuorumOfThreeMirrors(t *testing.T) {
	cluster := loadPublicExample(t)
	cluster.CA.MirrorQuorum, cluster.Mirrors = 2, cluster.Mirrors[:3]
	checkErrorMentions(t, cluster.Check(), "ca.mirror_quorum = 2", "at least 3")
	cluster.Policy.AllowedSuffixes = []string{"example.com"}
	if err := cluster.Check(); err != nil {
		t.Errorf("a private CA: %v", err)
	}
}

func TestQuorumOnOneHostIsRejected(t *testing.T) {
	for hosts, isAccepted := range map[string]bool{
		"a a a": false, "a b A": false, "[2001:db8::1] [2001:db8:0::1] b": false, "a a a b c": false,
		"a a b b c": true, "127.0.0.1 127.0.0.1 127.0.0.1": true, "localhost localhost localhost": true,
	} {
		cluster := loadExample(t)
		cluster.Shards[0].Replicas = nil
		for index, host := range strings.Fields(hosts) {
			cluster.Shards[0].Replicas = append(cluster.Shards[0].Replicas, Machine{Address: fmt.Sprint(host, ":", index+1)})
		}
		if err := cluster.Check(); !isAccepted {
			checkErrorMentions(t, err, "shards[1].replicas", "holds a quorum")
		} else if err != nil {
			t.Errorf("%s: %v", hosts, err)
		}
	}
	public := loadPublicExample(t)
	for index := range 3 {
		public.Sequencer.Replicas[index].Address = fmt.Sprint("127.0.0.1:", index+1)
		public.Mirrors[index].URL = fmt.Sprint("http://mirror.example.net:", index+1)
	}
	checkErrorMentions(t, public.Check(), "sequencer.replicas: the host 127.0.0.1 holds a quorum", "mirrors: the host mirror.example.net holds a quorum")
}
