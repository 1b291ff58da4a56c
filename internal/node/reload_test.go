package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/node/roles"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestReloadAppliesNoKeyThatAwaitsARestart(t *testing.T) {
	directory := t.TempDir()
	cluster := testutil.Must(config.LoadCluster("../../deploy/cluster.toml"))
	cluster.Validation.HTTP01Port = 5002
	testutil.Must(provision.Create(cluster, directory))
	n := loadNode(t, directory, "reader-1")
	var applied *config.Cluster
	n.role.Store(&roles.Role{Reload: func(settings *config.Node, _ *liveconfig.Keys) error {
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
				t.Errorf("the restart keys %v are missing %s", keys, key)
			}
		}
	}
}

func TestOnlyReplicasWhoseStoreChangesNeedARestart(t *testing.T) {
	directory := t.TempDir()
	cluster := testutil.Must(config.LoadCluster("../../deploy/cluster.toml"))
	testutil.Must(provision.Create(cluster, directory))
	expectedKeys := map[string][]string{"sequencer-1": nil, "reader-1": nil, "shard-1-1": {"wal_archives"}}
	nodes := map[string]*node{}
	for name := range expectedKeys {
		nodes[name] = loadNode(t, directory, name)
		nodes[name].role.Store(new(roles.Role))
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

func TestReloadKeepsTheCertificateOfTheServedHost(t *testing.T) {
	n, cluster, directory := createReadyFrontend(t)
	cluster.ACME.URL = "https://renamed.example.com"
	testutil.Must(provision.Update(cluster, directory))
	testutil.Must(n.reload())
	testutil.RequireNoError(t, n.live.CurrentKeys().PublicCertificate.Leaf.VerifyHostname("acme.example.com"))
}

func TestNewCertificateEndsTheExclusionOfTheEarlierOne(t *testing.T) {
	directory := t.TempDir()
	cluster := testutil.Must(config.LoadCluster("../../deploy/cluster.toml"))
	testutil.Must(provision.Create(cluster, directory))
	n := loadNode(t, directory, "reader-1")
	n.role.Store(new(roles.Role))
	n.network.Membership.RecordExclusion("sequencer-3", errors.New("replaced"))
	if testutil.Must(n.reload()); n.network.Membership.CheckOwnMembership() == nil {
		t.Error("a reload of the same certificate ended the exclusion")
	}
	testutil.Must(provision.Update(cluster, directory, "reader-1"))
	testutil.Must(n.reload())
	testutil.RequireNoError(t, n.network.Membership.CheckOwnMembership())
}

func TestReloadRejectsAnotherKeyForAFurtherCA(t *testing.T) {
	_, cluster, directory := createReadyFrontend(t)
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	testutil.RequireNoError(t, os.CopyFS(backupDirectory, os.DirFS(directory)))
	for _, name := range []string{"internal-root.key", "tls-root.key", "wal-archive.key"} {
		testutil.RequireNoError(t, os.Chmod(filepath.Join(backupDirectory, "provisioning", name), 0o600))
	}
	id := config.ID{TrustAnchorID: testutil.Must(mtc.ParseTrustAnchorID("32473.3"))}
	cluster.FurtherCAs = []config.FurtherCA{{ID: id, State: config.CAReserve, Log: config.Log{URL: "http://log-2.example.com"}}}
	testutil.Must(provision.Update(cluster, directory))
	n := loadNode(t, directory, "frontend-1")
	n.role.Store(new(roles.Role))

	testutil.Must(provision.Update(cluster, backupDirectory)) // The backup precedes the reserve, so this generates another key.
	testutil.RequireNoError(t, os.Rename(filepath.Join(backupDirectory, provision.TrustFile), n.config.Files.Trust))
	if _, err := n.reload(); !strings.Contains(fmt.Sprint(err), "another key for CA 32473.3") {
		t.Errorf("the error is %v, expected one that names the key of CA 32473.3", err)
	}
}
