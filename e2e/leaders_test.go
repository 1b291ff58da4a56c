package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestShardLeadersSpreadOverHostsUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "3")
	shardNames := cluster.ListNames(config.RoleShard)
	cluster.StopNodes(shardNames...)
	updateCluster(t, cluster, func(settings *config.Cluster) {
		for _, shard := range settings.Shards {
			for index := range shard.Replicas {
				shard.Replicas[index].Address = strings.Replace(shard.Replicas[index].Address, "127.0.0.1", fmt.Sprint("127.0.0.", index+1), 1)
			}
		}
	})
	reloadNodes(t, cluster, cluster.ListNames(config.RoleFrontend, config.RoleReader, config.RoleSequencer)...)
	cluster.StartNodes(shardNames...)
	cluster.WaitUntilReady()
	load := cluster.StartLoad(t, false)
	preferredNames := []string{"shard-1-1", "shard-2-2", "shard-3-3"}
	restartNodes(cluster, load, preferredNames, func(string) {}) // Afterwards, other replicas lead.
	testutil.WaitUntil(t, 2*time.Minute, func() error {
		for _, name := range preferredNames {
			if status := cluster.GetStatus(name); !status.Leader {
				return fmt.Errorf("%s does not lead: %+v", name, status)
			}
		}
		return nil
	})
	load.WaitForProgress()
	checkOneEntryPerCertificate(t, cluster, load.Stop())
}
