package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestCheckStorageFindsCorruptionToEveryKindOfFile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--initial-log", generateExpiredLog(t, segmentSize+100))
	load := cluster.StartLoad(t, true)
	load.WaitForProgress()
	names := cluster.ListNames(config.RoleSequencer, config.RoleShard, config.RoleReader, config.RoleMirror)
	cluster.KillNodes(names...)
	for _, name := range names {
		requireStorageCheck(t, cluster, name, true, "No damage") // A crash is no corruption.
	}
	cluster.StartNodes(names...)
	load.WaitForProgress()
	checkpoint := cluster.WaitUntilLogged(load.Stop())
	cluster.WaitUntilReady()
	cluster.StopNodes(cluster.ListNames()...)

	tiles := []string{"tiles/", "tiles/manifest", "tiles/tail", "tiles/segments/*.seg"}
	raft := []string{"raft/", "raft/marker.state.*", "raft/log/*.log", "raft/state-*/", "raft/state-*/MANIFEST-*", "raft/state-*/marker.manifest.*", "raft/state-*/*.sst"}
	logs := append(addPrefix("logs/log-1/", tiles), "logs/", "logs/log-1/batches/", "logs/log-1/batches/*.batches")
	for name, patterns := range map[string][]string{
		"mirror-1":    append(addPrefix("*/", tiles), "*/state", mtc.OriginHash(checkpoint.Origin)+"/"),
		"reader-1":    append([]string{"logs/head", "logs/events"}, logs...),
		"sequencer-1": append(logs, raft...),
		"shard-1-1":   raft,
	} {
		for _, pattern := range patterns {
			paths := testutil.Must(filepath.Glob(filepath.Join(cluster.GetNode(name).DataDirectory, pattern)))
			if len(paths) == 0 {
				t.Fatalf("%s has no file %s", name, pattern)
			}
			path, aside := paths[len(paths)-1], filepath.Join(cluster.Directory, "aside")
			t.Run(name+"/"+pattern, func(t *testing.T) {
				testutil.RequireNoError(t, os.Rename(path, aside))
				requireStorageCheck(t, cluster, name, false, "is damaged")
				if original, err := os.ReadFile(aside); err == nil && len(original) > 0 {
					testutil.RequireNoError(t, os.WriteFile(path, original, 0o600))
					corruptFile(t, path, func(size int) int { return size / 4 })
					requireStorageCheck(t, cluster, name, false, "is damaged")
				}
				testutil.RequireNoError(t, os.Rename(aside, path))
			})
		}
		requireStorageCheck(t, cluster, name, true, "No damage")
	}

	for name, patterns := range map[string][]string{
		"mirror-1":    {"*" + mtc.OriginHash(checkpoint.Origin)},
		"reader-1":    {"logs/head", "logs/events"},
		"sequencer-1": {"raft/*"},
		"shard-1-1":   {"raft/*"},
	} {
		for _, pattern := range patterns {
			for _, path := range testutil.Must(filepath.Glob(filepath.Join(cluster.GetNode(name).DataDirectory, pattern))) {
				testutil.RequireNoError(t, os.RemoveAll(path))
			}
		}
		requireStorageCheck(t, cluster, name, false, "no record of confirmed data")
	}
}

func TestCheckStorageFindsLostBatchFilesAfterACrash(t *testing.T) {
	t.Parallel()
	const name = "sequencer-1"
	cluster := testcluster.Start(t)
	load := cluster.StartLoad(t, true)
	load.WaitForProgress()
	flushedSize := cluster.WaitUntilLogged(load.Stop()).Size
	cluster.WaitUntilReady()
	cluster.StopNodes(name) // flushes its state
	cluster.StartNodes(name)
	cluster.WaitUntilReady()
	load = cluster.StartLoad(t, true)
	load.WaitForProgress()
	cluster.WaitUntilLogged(load.Stop())
	cluster.KillNodes(name)
	requireStorageCheck(t, cluster, name, true, "No damage")
	directory := filepath.Join(cluster.GetNode(name).DataDirectory, "logs/log-1/batches")
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(directory, "*.batches"))) {
		testutil.RequireNoError(t, os.Remove(path))
	}
	requireStorageCheck(t, cluster, name, false, "is damaged")

	// Only a file that the replica has just started remains.
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%015d.batches", flushedSize)), nil, 0o600))
	requireStorageCheck(t, cluster, name, false, "has no file with the unexpired record")
}

func TestCheckStorageFindsAnArchiveWithoutASnapshot(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards=1", ed25519Flag)
	cluster.RunCommand("status", "--data-dir", cluster.Directory, "--wait", testcluster.Timeout.String()) // The archives are complete.
	cluster.StopNodes(cluster.ListNames()...)
	const name = "wal-archive-1"
	requireStorageCheck(t, cluster, name, true, "No damage")
	for _, prefix := range []string{"shard-1/blob", "shard-1/manifest"} {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.GetNode(name).DataDirectory, "wal-archive", prefix)))
		requireStorageCheck(t, cluster, name, false, prefix+": it has no objects")
	}
}

func addPrefix(prefix string, names []string) (prefixed []string) {
	for _, name := range names {
		prefixed = append(prefixed, prefix+name)
	}
	return prefixed
}
