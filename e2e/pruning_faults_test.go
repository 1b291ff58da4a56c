package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/s3archive/s3test"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/mtc"
)

// pruningCluster is a cluster with pruning and an archive, whose safe_to_prune_before sets the pace of pruning.
type pruningCluster struct {
	*testcluster.Cluster
	t              *testing.T
	isBucketFailed atomic.Bool
}

func formatPruningLimit(segmentCount uint64) string {
	return fmt.Sprintf("safe_to_prune_before = {'32473.1' = %d}", uint64(mtc.NewSerial(1, segmentCount*segmentSize)))
}

func startPruningCluster(t *testing.T, expiredSize uint64) *pruningCluster {
	testcluster.BuildProgram(t, "mtca") // skips a short test before the server starts
	c, server, secretFile := &pruningCluster{t: t}, s3test.Start(t), filepath.Join(t.TempDir(), "secret")
	testutil.RequireNoError(t, os.WriteFile(secretFile, []byte(server.Config.SecretAccessKey), 0o600))
	proxy := httputil.NewSingleHostReverseProxy(testutil.Must(url.Parse(server.Config.Endpoint)))
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if c.isBucketFailed.Load() {
			http.Error(w, "outage", http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(w, request)
	}))
	t.Cleanup(gateway.Close)
	c.Cluster = testcluster.Start(t, "--initial-log", generateExpiredLog(t, expiredSize), testcluster.WithSettings(t, fmt.Sprintf(
		"[storage]\nretention_days = 35\n%s\n[storage.s3]\nendpoint = %q\nbucket = %q\naccess_key_id = %q\nsecret_key_file = %q\nlocal_mib = 7\n",
		formatPruningLimit(0), gateway.URL, server.Config.Bucket, server.Config.AccessKeyID, secretFile)))
	return c
}

// setPruningLimit changes the file of a node, which reads it at its next start or reload.
func (c *pruningCluster) setPruningLimit(name string, segmentCount uint64) {
	path := c.GetNode(name).ConfigFile
	text := regexp.MustCompile(`(?m)^safe_to_prune_before = .*$`).ReplaceAll(testutil.Must(os.ReadFile(path)), []byte(formatPruningLimit(segmentCount)))
	testutil.RequireNoError(c.t, os.WriteFile(path, text, 0o600))
}

// ageCopies restarts each node with a copy of the log that it has stored for the retention period.
func (c *pruningCluster) ageCopies(names []string) {
	for _, name := range names {
		c.StopNodes(name)
		for _, path := range listFilesWithSuffix(c.t, c.GetNode(name).DataDirectory, "/tiles/manifest") {
			store := testutil.Must(tilestore.Open(tilestore.Options{FS: vfs.Default, Directory: filepath.Dir(path)}))
			storetest.AddRunningTime(c.t, store, expiredLogAge)
			testutil.RequireNoError(c.t, store.Close())
		}
		c.StartNodes(name)
		c.WaitUntilReady()
	}
}

// waitForPruningOfOldCopies waits until every reader and mirror outside newCopies denies the entry at index, and returns
// those of newCopies that serve it. A new copy has no age, and an old disk may have supplied the entry before pruning it again.
func (c *pruningCluster) waitForPruningOfOldCopies(index uint64, newCopies []string) (unpruned []string) {
	names := slices.Concat(c.ListNames(config.RoleReader), c.ListNames(config.RoleMirror))
	for position, logURL := range listLogURLs(c.Cluster) {
		if !slices.Contains(newCopies, names[position]) {
			testutil.WaitUntil(c.t, testcluster.Timeout, func() error { return checkPruned(c.t, logURL, index) })
		} else if checkPruned(c.t, logURL, index) != nil {
			unpruned = append(unpruned, names[position])
		}
	}
	return unpruned
}

// faultOldDisk is the only kind of corruptDisk after which a node keeps its copy of the log.
const faultOldDisk = 1

// corruptDisk applies the fault with number kind to the directory of a stopped node.
func (c *pruningCluster) corruptDisk(name string, kind int, backup string) {
	directory := c.GetNode(name).DataDirectory
	removeFiles := func(suffix string) {
		for _, path := range listFilesWithSuffix(c.t, directory, suffix) {
			testutil.RequireNoError(c.t, os.RemoveAll(path))
		}
	}
	switch kind {
	case 0:
		c.t.Logf("%s gets an empty disk", name)
		testutil.RequireNoError(c.t, os.RemoveAll(directory))
	case faultOldDisk:
		c.t.Logf("%s gets its disk from before the pruning", name)
		testutil.RequireNoError(c.t, os.RemoveAll(directory))
		testutil.RequireNoError(c.t, os.Rename(backup, directory))
	case 2:
		c.t.Logf("%s loses its manifest", name)
		removeFiles("/tiles/manifest")
	case 3:
		c.t.Logf("%s loses its tile store", name)
		removeFiles("/tiles")
	}
}

// Each round prunes one more segment. One sequencer replica, one reader and two mirrors then get a faulty disk, the
// other nodes that store the log crash, and every second round the bucket fails meanwhile.
func TestEveryNodeRecoversFromFaultsUnderLoadWithPruning(t *testing.T) {
	t.Parallel()
	const roundCount, faultKindCount, size = 4, 4, 5*segmentSize + 100
	c, random := startPruningCluster(t, size), rand.New(rand.NewPCG(1, 0))
	names := c.ListNames(config.RoleSequencer, config.RoleReader, config.RoleMirror)
	selectNames := func(role config.Role, count int) []string {
		selected := c.ListNames(role)
		random.Shuffle(len(selected), func(i, j int) { selected[i], selected[j] = selected[j], selected[i] })
		return selected[:count]
	}
	load := c.StartLoad(t, true)
	waitForEntry(t, c.Cluster, size+mtc.TileWidth)
	for round := range uint64(roundCount) {
		faulty, backups := slices.Concat(selectNames(config.RoleSequencer, 1), selectNames(config.RoleReader, 1), selectNames(config.RoleMirror, 2)), t.TempDir()
		c.KillNodes(faulty...)
		for _, name := range faulty {
			testutil.RequireNoError(t, os.CopyFS(filepath.Join(backups, name), os.DirFS(c.GetNode(name).DataDirectory)))
		}
		c.StartNodes(faulty...)
		c.WaitUntilReady()
		for _, name := range names {
			c.setPruningLimit(name, round+1)
			c.RunCommand("admin", "reload", "--config", c.GetNode(name).ConfigFile)
		}
		waitForPruning(t, c.Cluster, (round+1)*segmentSize-1)
		load.WaitForProgress()

		c.isBucketFailed.Store(round%2 == 1)
		c.KillNodes(names...)
		var newCopies []string
		for index, name := range faulty {
			kind := (int(round) + index) % faultKindCount
			c.corruptDisk(name, kind, filepath.Join(backups, name))
			if kind != faultOldDisk {
				newCopies = append(newCopies, name)
			}
		}
		c.StartNodes(names...)
		c.WaitUntilReady(slices.DeleteFunc(c.ListNames(config.RoleSequencer), func(name string) bool { return name == faulty[0] })...)
		c.isBucketFailed.Store(false)
		c.WaitUntilReady()
		load.WaitForProgress()
		waitForEntry(t, c.Cluster, (round+1)*segmentSize)
		aged := c.waitForPruningOfOldCopies((round+1)*segmentSize-1, newCopies)
		if round < roundCount-1 { // A new copy has no age, and would not be pruned in the next round.
			aged = newCopies
		}
		c.ageCopies(aged)
		waitForPruning(t, c.Cluster, (round+1)*segmentSize-1)
	}
	end := c.WaitUntilLoggedFrom(roundCount*segmentSize, load.Stop()).Size
	c.StopNodes(c.ListNames()...)
	for _, name := range names {
		requireStorageCheck(t, c.Cluster, name, true, fmt.Sprintf(", %d)", end))
	}
}

func TestFourEmptiedMirrorsOfAPrunedLogRecover(t *testing.T) {
	t.Parallel()
	const size = segmentSize + 100
	cluster := testcluster.Start(t, "--initial-log", generateExpiredLog(t, size), testcluster.WithSettings(t, "[storage]\nretention_days = 35\n"))
	load := cluster.StartLoad(t, true)
	waitForEntry(t, cluster, size+mtc.TileWidth)
	load.Stop()
	waitForPruning(t, cluster, segmentSize-1)
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		if paths := listFilesWithSuffix(t, cluster.Directory, ".seg"); len(paths) > 0 {
			return fmt.Errorf("%v are not pruned", paths)
		}
		return nil
	})
	emptied := cluster.ListNames(config.RoleMirror)[:4]
	cluster.KillNodes(emptied...)
	for _, name := range emptied {
		testutil.RequireNoError(t, os.RemoveAll(cluster.GetNode(name).DataDirectory))
	}
	cluster.StartNodes(emptied...)
	cluster.WaitUntilReady()
	waitForEntry(t, cluster, obtainCertificate(t, cluster.NewSubscriber(t), "recovered.test").Serial.Index())
}
