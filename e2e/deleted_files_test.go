package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestRunningNodesReplaceDeletedFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	subscriber := cluster.NewSubscriber(t)
	waitForEntry(t, cluster, obtainCertificate(t, subscriber, "first.test").Serial.Index())
	reader, mirror := cluster.GetNode("reader-1").DataDirectory, cluster.GetNode("mirror-1").DataDirectory
	state, batches := listFilesWithSuffix(t, mirror, "/state")[0], listFilesWithSuffix(t, reader, ".batches")[0]
	events := filepath.Join(reader, "logs/events")
	for step, paths := range [][]string{
		{events, state},
		{filepath.Dir(batches), filepath.Dir(state)},
		{filepath.Join(reader, "logs/log-1")},
		{filepath.Join(reader, "logs")},
		{reader, mirror},
	} {
		for i, path := range paths { // Unlike a recursive removal, a rename does not race with the node.
			testutil.RequireNoError(t, os.Rename(path, filepath.Join(cluster.Directory, fmt.Sprint("deleted-", step, "-", i))))
		}
		waitForEntry(t, cluster, obtainCertificate(t, subscriber, fmt.Sprintf("step%d.test", step)).Serial.Index())
		for _, path := range []string{events, state, batches} {
			testutil.WaitUntil(t, testcluster.Timeout, func() error {
				_, err := os.Stat(path)
				return err
			})
		}
		cluster.WaitUntilReady()
	}
	cluster.StopNodes("reader-1", "mirror-1")
	for _, name := range []string{"reader-1", "mirror-1"} {
		requireStorageCheck(t, cluster, name, true, "entries [0, 6)")
	}
}

func TestRunningReplicasReplaceDeletedDirectories(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--shards", "1")
	subscriber := cluster.NewSubscriber(t)
	obtainCertificate(t, subscriber, "first.test")
	for _, name := range []string{cluster.ListNames(config.RoleShard)[0], cluster.ListNames(config.RoleSequencer)[0]} {
		directory := cluster.GetNode(name).DataDirectory
		logDirectory := filepath.Dir(listFilesWithSuffix(t, directory, "/0000000000000001.log")[0])
		testutil.RequireNoError(t, os.Rename(directory, filepath.Join(cluster.Directory, "deleted-"+name)))
		obtainCertificate(t, subscriber, name+".test")
		for _, path := range []string{logDirectory, filepath.Join(directory, "owner.json")} {
			testutil.WaitUntil(t, testcluster.Timeout, func() error {
				_, err := os.Stat(path)
				return err
			})
		}
		cluster.WaitUntilReady()
		cluster.StopNodes(name)
		requireStorageCheck(t, cluster, name, true, "Raft log: ends at index")
		cluster.StartNodes(name)
		cluster.WaitUntilReady()
	}
}
