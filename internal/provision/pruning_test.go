package provision

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testutil"
)

func TestUpdateGivesPruningItsLimit(t *testing.T) {
	previous, cluster := loadExample(t), loadExample(t)
	cluster.Storage.SafeToPruneBefore = map[string]uint64{cluster.CA.ID.String(): 0} // as describeNode adds for a public CA
	previous.Storage = cluster.Storage
	directory := createCluster(t, previous)
	path := filepath.Join(directory, "mirror-1", NodeFile)
	earlier := regexp.MustCompile(`(?m)^safe_to_prune_before = .*$`).ReplaceAll(testutil.Must(os.ReadFile(path)), nil)
	testutil.RequireNoError(t, os.WriteFile(path, earlier, 0o644))
	cluster.Storage.RetentionDays = 35
	testutil.Must(Update(cluster, directory))
	if limit := testutil.Must(config.LoadNode(path)).GetPruningLimit(cluster.CA.ID.TrustAnchorID, 1); limit != 0 {
		t.Errorf("the mirror may prune up to index %d", limit)
	}
}
