package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testutil"
)

func TestReloadAppliesNoKeyThatAwaitsARestart(t *testing.T) {
	directory := t.TempDir()
	cluster := testutil.Must(config.LoadCluster("../../deploy/cluster.toml"))
	cluster.Validation.HTTP01Port = 5002
	testutil.Must(provision.Create(cluster, directory))
	n := testutil.Must(newNode(filepath.Join(directory, "reader-1", provision.NodeFile)))
	var applied *config.Cluster
	n.role.Store(&role{reload: func(settings *config.Node, _ *keys) error {
		applied = settings.Cluster
		return nil
	}})

	cluster.Validation.HTTP01Port, cluster.Policy.AllowedSuffixes, cluster.Policy.BlockedKeysFile = 80, nil, "keys.txt"
	cluster.ACME.CAAIdentity, cluster.ACME.Website = "renamed.example", "https://renamed.example"
	for _, registry := range []string{"RIPE", "ARIN", "APNIC"} {
		cluster.Perspectives = append(cluster.Perspectives, config.Perspective{
			Machine: config.Machine{Address: registry + ".example.com:7400"}, Registry: registry, Resolvers: []string{"127.0.0.1:53"},
		})
	}
	testutil.RequireNoError(t, os.WriteFile(n.config.Files.Cluster, testutil.Must(cluster.Marshal()), 0o644))
	for range 2 {
		keys := testutil.Must(n.reload()).RestartKeys
		if applied.Policy.IsPublic() || applied.ACME.CAAIdentity == cluster.ACME.CAAIdentity || applied.ACME.Website != cluster.ACME.Website {
			t.Errorf("the role got %+v and %+v, expected only the new website", applied.Policy, applied.ACME)
		}
		for _, key := range []string{"acme.caa_identity", "validation.http01_port", "policy.allowed_suffixes"} {
			if !slices.Contains(keys, key) {
				t.Errorf("the restart keys %v lack %s", keys, key)
			}
		}
	}
}
