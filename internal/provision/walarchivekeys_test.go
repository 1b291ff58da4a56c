package provision

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testutil"
)

func TestUpdateAddsTheWALArchiveAndNeverReplacesItsKeys(t *testing.T) {
	loadWithArchives := func(archives []config.WALArchive) *config.Cluster {
		cluster := loadExample(t)
		cluster.WALArchives = archives
		return cluster
	}
	directory := createCluster(t, loadWithArchives([]config.WALArchive{}))
	for path := range testutil.ReadTree(t, directory) {
		if strings.Contains(path, "wal-archive") {
			t.Errorf("a deployment without an archive has the file %s", path)
		}
	}

	cluster := loadWithArchives(nil)
	changed := testutil.Must(Update(cluster, directory))
	testutil.RequireNoError(t, ConfirmReported(directory))
	for _, path := range []string{"wal-archive-1/node.toml", "shard-1-5/wal-archive.key", "sequencer-1/node.toml"} {
		if !slices.Contains(changed, path) {
			t.Errorf("the update did not write %s", path)
		}
	}
	groupsByKey := map[string]string{}
	for _, member := range cluster.ListMembers() {
		node := testutil.Must(config.LoadNode(filepath.Join(directory, member.Name, NodeFile)))
		key, err := os.ReadFile(filepath.Join(directory, member.Name, walArchiveKeyFile))
		if isReplica := member.Group != ""; (err == nil) != isReplica || (node.Files.WALArchiveKey != "") != isReplica {
			t.Errorf("%s names the key %q, and reading it gives the error %v", member.Name, node.Files.WALArchiveKey, err)
		}
		if group, exists := groupsByKey[string(key)]; exists && group != member.Group {
			t.Errorf("%s has the key of the group %q", member.Name, group)
		}
		groupsByKey[string(key)] = member.Group
	}
	if len(groupsByKey) != 3 {
		t.Errorf("the nodes have %d keys, expected none, and one for each of 2 groups", len(groupsByKey))
	}

	if changed := testutil.Must(Update(loadWithArchives(nil), directory)); len(changed) > 0 {
		t.Errorf("a second update changed %q", changed)
	}
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, walArchiveRootKeyFile)))
	if _, err := Update(loadWithArchives(nil), directory); err == nil || !strings.Contains(err.Error(), "restore "+walArchiveRootKeyFile) {
		t.Errorf("error = %v without the root key, expected the advice to restore it", err)
	}
}
