package node

import (
	"path/filepath"
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testutil"
)

func TestOnlyReplicasWhoseStoreChangesNeedARestart(t *testing.T) {
	directory := t.TempDir()
	cluster := testutil.Must(config.LoadCluster("../../deploy/cluster.toml"))
	testutil.Must(provision.Create(cluster, directory))
	expectedKeys := map[string][]string{"sequencer-1": nil, "reader-1": nil, "shard-1-1": {"wal_archives"}}
	nodes := map[string]*node{}
	for name := range expectedKeys {
		nodes[name] = testutil.Must(newNode(filepath.Join(directory, name, provision.NodeFile)))
		nodes[name].role.Store(new(role))
	}
	cluster.WALArchives = []config.WALArchive{
		{Machine: config.Machine{Address: "moved.ca.example.com:7400"}},
		{Machine: config.Machine{Address: "added.ca.example.com:7400"}, Groups: []string{"shard-1"}},
	}
	testutil.Must(provision.Update(cluster, directory))
	for name, expected := range expectedKeys {
		if keys := testutil.Must(nodes[name].reload()).RestartKeys; !slices.Equal(keys, expected) {
			t.Errorf("%s needs a restart for %q, expected %q", name, keys, expected)
		}
	}
}
