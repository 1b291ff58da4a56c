package config

import (
	"strings"
	"testing"
)

const (
	exampleArchiveAddress = `address = "archive.ca.example.com:7400"`
	exampleBucket         = `s3 = { endpoint = "https://s3.example.com", bucket = "archive", access_key_id = "id", secret_key_file = "secret" }`
)

func parseWithArchives(t *testing.T, entries ...string) (*Cluster, error) {
	return parseCluster(strings.Replace(readExample(t), exampleArchiveAddress, strings.Join(entries, "\n[[wal_archives]]\n"), 1))
}

func TestEachGroupHasOneWALArchive(t *testing.T) {
	cluster, err := parseWithArchives(t, exampleBucket, exampleArchiveAddress+"\ngroups = ['shard-1']")
	if err != nil {
		t.Fatal(err)
	}
	text, err := cluster.Marshal()
	if err == nil {
		cluster, err = parseCluster(string(text))
	}
	if err != nil {
		t.Fatal(err)
	}
	sequencerStore, _ := cluster.FindWALArchive("sequencer")
	shardStore, _ := cluster.FindWALArchive("shard-1")
	if sequencerStore.Bucket.Bucket != "archive" || sequencerStore.NodeName != "" || shardStore != (WALStore{NodeName: "wal-archive-2"}) {
		t.Errorf("the stores are %+v and %+v, expected the bucket and wal-archive-2", sequencerStore, shardStore)
	}
	for _, member := range cluster.listReplicas() {
		if group := GetReplicaGroup(member.Name); group != member.Group {
			t.Errorf("the group of %s is %q, expected %q", member.Name, group, member.Group)
		}
	}
}

func TestInvalidWALArchivesAreNamed(t *testing.T) {
	for expected, entries := range map[string][]string{
		"wal_archives[1]: expected either address": {exampleArchiveAddress + "\n" + exampleBucket},
		"wal_archives[2]: expected either address": {exampleArchiveAddress, "groups = ['sequencer']"},
		"wal_archives[1] has all the others":       {exampleArchiveAddress, exampleBucket},
		"no entry stores the group shard-1":        {exampleBucket + "\ngroups = ['sequencer']"},
		`wal_archives[1].groups = "shard-2"`:       {exampleBucket + "\ngroups = ['shard-2']", exampleArchiveAddress},
		"that wal_archives[1] does not name too":   {exampleBucket + "\ngroups = ['sequencer']", exampleArchiveAddress + "\ngroups = ['sequencer', 'shard-1']"},
		`wal_archives[1].s3.bucket = "A"`:          {strings.Replace(exampleBucket, `"archive"`, `"A"`, 1)},
		"at most 700ms":                            {exampleArchiveAddress + "\nmax_latency = '701ms'"},
		"sequencer-1 has the same address":         {`address = "node1.ca.example.com:7400"`},
	} {
		_, err := parseWithArchives(t, entries...)
		checkErrorMentions(t, err, expected)
	}
}

func TestDefaultWALArchiveAvoidsTheReplicasHosts(t *testing.T) {
	cluster := loadExample(t)
	cluster.WALArchives = nil
	cluster.Readers[0].Address = "node1.ca.example.com:7420"
	cluster.Frontends[0].StatusListen = "127.0.0.1:8411"
	if err := cluster.PlaceDefaultWALArchive(nil); err != nil || cluster.WALArchives[0].Address != "edge2.ca.example.com:7412" {
		t.Fatalf("the archives are %+v, %v, expected a node at the first unused port of edge2", cluster.WALArchives, err)
	}

	updated := loadExample(t)
	updated.WALArchives = nil
	if err := updated.PlaceDefaultWALArchive(cluster); err != nil || updated.WALArchives[0].Address != cluster.WALArchives[0].Address {
		t.Errorf("an update has the archives %+v, %v, expected the previous one", updated.WALArchives, err)
	}
}
