package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/s3archive/s3test"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

const segmentSize = 1 << tilestore.DefaultSegmentHeight

func listLogURLs(cluster *testcluster.Cluster) []string {
	urls := append([]string(nil), cluster.ReaderLogURLs...)
	for _, mirror := range cluster.Mirrors {
		urls = append(urls, mirror.LogURL)
	}
	return urls
}

// waitForEntry waits until every reader and mirror serves the entry at index, authenticated by its checkpoint.
func waitForEntry(t *testing.T, cluster *testcluster.Cluster, index uint64) {
	t.Helper()
	for _, url := range listLogURLs(cluster) {
		client, err := logclient.New(url, nil)
		testutil.RequireNoError(t, err)
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			checkpoint, err := client.FetchCheckpoint(t.Context())
			if err != nil || checkpoint.Size <= index {
				return fmt.Errorf("%s has no checkpoint beyond index %d: %w", url, index, err)
			}
			_, err = client.NewTree(checkpoint.Checkpoint).ReadBundle(t.Context(), index/mtc.TileWidth, new([]byte))
			return err
		})
	}
}

// waitForPruning waits until every reader and mirror denies the entry at index.
func waitForPruning(t *testing.T, cluster *testcluster.Cluster, index uint64) {
	t.Helper()
	for _, logURL := range listLogURLs(cluster) {
		testutil.WaitUntil(t, testcluster.Timeout, func() error { return checkPruned(t, logURL, index) })
	}
}

// checkPruned returns nil if the log at logURL denies the entry at index.
func checkPruned(t *testing.T, logURL string, index uint64) error {
	url := logURL + mtc.Tile{Level: mtc.EntriesLevel, Index: index / mtc.TileWidth, Width: mtc.TileWidth}.Path()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	response, err := http.DefaultClient.Do(request)
	if err == nil && response.Body.Close() == nil && response.StatusCode != http.StatusGone {
		err = fmt.Errorf("%s has status %d, expected 410", url, response.StatusCode)
	}
	return err
}

func listFilesWithSuffix(t *testing.T, directory, suffix string) (paths []string) {
	t.Helper()
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error { // a running node removes files
		if strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// corruptFile flips a bit in a new copy of a file, which may be a hard link.
func corruptFile(t *testing.T, path string, getOffset func(size int) int) {
	t.Helper()
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	data[getOffset(len(data))] ^= 4
	testutil.RequireNoError(t, os.Remove(path))
	testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
}

func requireStorageCheck(t *testing.T, cluster *testcluster.Cluster, name string, expectSuccess bool, expectedText string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), cluster.Program, "admin", "check-storage", "--config", cluster.GetNode(name).ConfigFile).CombinedOutput()
	if (err == nil) != expectSuccess || !strings.Contains(string(output), expectedText) {
		t.Errorf("check-storage of %s: error %v, expected the text %q in:\n%s", name, err, expectedText, output)
	}
}

func TestPrunedLogSurvivesEmptyAndCorruptDisks(t *testing.T) {
	t.Parallel()
	const size, minimumIndex = 5*segmentSize + 100, 3 * segmentSize
	directory := filepath.Join(t.TempDir(), "log")
	output, err := exec.CommandContext(t.Context(), testcluster.BuildProgram(t, "mtca-sim"),
		"generate-log", "--out", directory, "--size", fmt.Sprint(size), "--keep", fmt.Sprint(size-minimumIndex)).CombinedOutput()
	if err != nil {
		t.Fatalf("generate-log: %v\n%s", err, output)
	}
	cluster := testcluster.Start(t, "--initial-log", directory)
	subscriber := cluster.NewSubscriber(t)
	if index := obtainCertificate(t, subscriber, "first.test").Serial.Index(); index != size {
		t.Fatalf("the first certificate has index %d, expected %d", index, size)
	}
	requireStorageCheck(t, cluster, "reader-1", false, "locked")

	emptied, corrupted := []string{"sequencer-1", "reader-1", "mirror-1"}, []string{"reader-2", "mirror-2"}
	cluster.StopNodes(append(emptied, corrupted...)...)
	for _, name := range emptied {
		testutil.RequireNoError(t, os.RemoveAll(cluster.GetNode(name).DataDirectory))
	}
	for _, name := range corrupted { // in the last bundle of the first segment
		corruptFile(t, listFilesWithSuffix(t, cluster.GetNode(name).DataDirectory, ".seg")[0], func(size int) int { return size - 100 })
		requireStorageCheck(t, cluster, name, false, "segment 3: the block at offset")
	}
	cluster.StartNodes(append(emptied, corrupted...)...)
	waitForEntry(t, cluster, minimumIndex+segmentSize-1)
	waitForEntry(t, cluster, obtainCertificate(t, subscriber, "second.test").Serial.Index())
	waitForPruning(t, cluster, minimumIndex-1)
	cluster.WaitUntilReady()

	cluster.StopNodes(cluster.ListNames()...)
	for _, name := range append(emptied, corrupted...) {
		requireStorageCheck(t, cluster, name, true, fmt.Sprintf("entries [%d, %d)", minimumIndex, size+2))
	}
	requireStorageCheck(t, cluster, "shard-1-1", true, "No damage")
	corruptFile(t, listFilesWithSuffix(t, cluster.GetNode("shard-1-1").DataDirectory, ".sst")[0], func(int) int { return 10 })
	requireStorageCheck(t, cluster, "shard-1-1", false, "checksum")
}

const expiredLogAge = 50 * 24 * time.Hour

// generateExpiredLog returns the directory of a log whose entries were all issued, and stored, 50 days ago.
func generateExpiredLog(t *testing.T, size uint64) string {
	t.Helper()
	return generateExpiredSegments(t, size, tilestore.DefaultSegmentHeight)
}

func generateExpiredSegments(t *testing.T, size uint64, segmentHeight int) string {
	t.Helper()
	return generateSegments(t, size, segmentHeight, time.Now().Add(-expiredLogAge))
}

func generateSegments(t *testing.T, size uint64, segmentHeight int, endTime time.Time) string {
	t.Helper()
	caID, _ := mtc.ParseTrustAnchorID("32473.1")
	source, err := loggen.NewEntrySource(caID, size, endTime)
	testutil.RequireNoError(t, err)
	directory := t.TempDir()
	store, err := tilestore.Open(tilestore.Options{FS: vfs.Default, Directory: directory, SegmentHeight: segmentHeight})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, (&loggen.Job{Source: source, Size: size, KeepCount: size}).Run(t.Context(), store))
	storetest.AddRunningTime(t, store, expiredLogAge)
	testutil.RequireNoError(t, store.Close())
	return directory
}

func formatArchiveSettings(t *testing.T, server *s3test.Server, endpoint string, localMiB int) string {
	t.Helper()
	secretFile := filepath.Join(t.TempDir(), "secret")
	testutil.RequireNoError(t, os.WriteFile(secretFile, []byte(server.Config.SecretAccessKey+"\r\n"), 0o600))
	return fmt.Sprintf("[storage.s3]\nendpoint = %q\nbucket = %q\nprefix = 'ca'\naccess_key_id = %q\nsecret_key_file = %q\nlocal_mib = %d\n",
		endpoint, server.Config.Bucket, server.Config.AccessKeyID, secretFile, localMiB)
}

func TestSegmentsAreArchivedAndThenPruned(t *testing.T) {
	t.Parallel()
	// The log's second segment ends with new entries, which keep it from being pruned.
	const size = 2*segmentSize - 10
	testcluster.BuildProgram(t, "mtca") // skips a short test before the server starts
	server := s3test.Start(t)
	settings := formatArchiveSettings(t, server, server.Config.Endpoint, 0)
	cluster := testcluster.Start(t, "--landmark-interval=2s", "--initial-log", generateExpiredLog(t, size), testcluster.WithSettings(t, settings))
	nodeCount := len(cluster.ListNames(config.RoleSequencer, config.RoleReader, config.RoleMirror))
	waitForObjects := func(countPerNode, markersPerNode int) {
		t.Helper()
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			keys, local := server.ListKeys(t, "ca/"), listFilesWithSuffix(t, cluster.Directory, ".seg")
			segmentKeys := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return strings.HasSuffix(key, "/pruned") })
			if len(segmentKeys) != countPerNode*nodeCount || len(keys)-len(segmentKeys) != markersPerNode*nodeCount || len(local) != 0 {
				return fmt.Errorf("the objects are %v and the local segments are %v", keys, local)
			}
			return nil
		})
	}

	load := cluster.StartLoad(t, true)
	waitForEntry(t, cluster, size+2*mtc.TileWidth)
	load.Stop()
	waitForObjects(2, 0)
	waitForEntry(t, cluster, 0)
	directory, backup := cluster.GetNode("reader-1").DataDirectory, filepath.Join(t.TempDir(), "backup")
	cluster.StopNodes("reader-1")
	testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(directory)))

	cluster.Restart(testcluster.WithSettings(t, "[storage]\nretention_days = 35\n"+settings))
	waitForPruning(t, cluster, segmentSize-1)
	waitForObjects(1, 1)
	waitForEntry(t, cluster, segmentSize)
	obtainCertificate(t, cluster.NewSubscriber(t), "pruned.test")

	cluster.StopNodes("reader-1")
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(backup, directory)))
	requireStorageCheck(t, cluster, "reader-1", true, fmt.Sprintf("entries [%d, ", segmentSize)) // What was pruned since is no corruption.
	testutil.RequireNoError(t, server.Process.Kill())
	requireStorageCheck(t, cluster, "reader-1", false, "the check is incomplete")
}

func TestOpenSegmentsStayWithinTheDescriptorLimit(t *testing.T) {
	t.Parallel()
	testutil.RequireProgram(t, "prlimit")
	const descriptorLimit = 256
	cluster := testcluster.Start(t, "--initial-log", generateExpiredSegments(t, descriptorLimit*mtc.TileWidth, mtc.TileHeight))
	names := cluster.ListNames(config.RoleReader, config.RoleMirror)
	cluster.StopNodes(names...)
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; slices.Contains(names, node.Name) {
			node.Command = append([]string{"prlimit", fmt.Sprint("--nofile=", descriptorLimit)}, node.Command...)
		}
	}
	cluster.StartNodes(names...)
	subscriber := cluster.NewSubscriber(t)
	waitForEntry(t, cluster, obtainCertificate(t, subscriber, "first.test").Serial.Index())
	for _, url := range listLogURLs(cluster) {
		client := testutil.Must(logclient.New(url, logclient.NewHTTPClient(1)))
		tree := client.NewTree(testutil.Must(client.FetchCheckpoint(t.Context())).Checkpoint)
		for number := range uint64(descriptorLimit) {
			_, err := tree.ReadBundle(t.Context(), number, new([]byte))
			testutil.RequireNoError(t, err)
		}
	}
	obtainCertificate(t, subscriber, "second.test")
}
