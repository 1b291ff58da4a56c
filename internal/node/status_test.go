package node

import (
	"path/filepath"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testutil"
)

func TestPerspectiveReportsOnlyOnItself(t *testing.T) {
	cluster, directory := testutil.Must(config.LoadCluster("../../deploy/cluster.toml")), t.TempDir()
	for _, registry := range []string{"RIPE", "ARIN", "APNIC"} {
		cluster.Perspectives = append(cluster.Perspectives, config.Perspective{
			Machine: config.Machine{Address: registry + ".example.com:7400"}, Registry: registry, Resolvers: []string{"127.0.0.1:53"},
		})
	}
	testutil.Must(provision.Create(cluster, directory))
	for name, expectedCount := range map[string]int{"perspective-1": 0, "reader-1": len(cluster.ListMembers()) - len(cluster.Mirrors)} {
		if members := testutil.Must(newNode(filepath.Join(directory, name, provision.NodeFile))).listStatusPeers(); len(members) != expectedCount {
			t.Errorf("%s asks %d nodes for their status, expected %d", name, len(members), expectedCount)
		}
	}
}
