package reader_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/internal/testutil"
)

const storedTilePath = "/1/tile/entries/000.p/10"

var mutablePaths = []string{"/1/checkpoint", "/1/landmarks", "/1/landmark-proof/1-1", "/revoked-ranges", "/crl/0.crl"}

// startQuietCluster returns a cluster whose readers have 10 entries, their landmark and the same CRLs.
func startQuietCluster(t *testing.T) (*sequencertest.Cluster, *sequencertest.Shard) {
	cluster := sequencertest.Start(t, sequencertest.Options{})
	cluster.StepClock(cluster.Now().Truncate(time.Hour).Add(time.Hour).Sub(cluster.Now())) // No interval ends during the test.
	shard := cluster.NewShard(0)
	order := shard.Issue(10)[9]
	for _, reader := range cluster.Readers {
		cluster.DownloadLandmarkRelative(order, reader)
	}
	waitForEqualCRLs(cluster, 0)
	return cluster, shard
}

// waitForEqualCRLs waits until both readers have the same CRL number, above previousNumber.
func waitForEqualCRLs(cluster *sequencertest.Cluster, previousNumber uint64) {
	cluster.WaitUntil("the readers have the same CRLs", func() bool {
		number := cluster.Readers[0].ReaderStatus().CRLNumber
		return number > previousNumber && number == cluster.Readers[1].ReaderStatus().CRLNumber
	})
}

// checkOnlyTilesAreServed first lets the reader ask its peers several times.
func checkOnlyTilesAreServed(t *testing.T, cluster *sequencertest.Cluster, reader *sequencertest.Node) {
	t.Helper()
	waitForStatusCode(cluster, reader, storedTilePath, http.StatusOK)
	cluster.WaitUntil("a call of the sequencer has failed", func() bool { return reader.ReaderStatus().Error != "" })
	time.Sleep(time.Second)
	for _, path := range append(mutablePaths, "/1/tile/entries/000.p/11", "/1/revocations") {
		checkResponses(t, reader, expectedResponse{path: path, status: http.StatusServiceUnavailable})
	}
	checkResponses(t, reader, expectedResponse{path: storedTilePath, status: 200}, expectedResponse{path: "/1/consistency-proof/3-10", status: 200})
}

func TestReaderThatRestartsWithoutTheSequencerServesWhatItsPeerConfirms(t *testing.T) {
	t.Parallel()
	cluster, shard := startQuietCluster(t)
	paths, bodies := append(mutablePaths, storedTilePath, "/1/revocations"), map[string]string{}
	waitForStatusCode(cluster, cluster.Readers[1], "/1/revocations", http.StatusOK)
	sequencertest.StopNodes(cluster.Replicas...)
	for _, path := range paths {
		_, _, body := cluster.Readers[1].Get(path)
		bodies[path] = string(body)
	}
	for _, restarted := range cluster.Readers { // The second relies on the first.
		sequencertest.StopNodes(restarted)
		sequencertest.StartNodes(restarted)
		cluster.WaitUntil("the reader is ready", func() bool { return restarted.ReaderStatus().Ready })
		for _, path := range paths {
			checkResponses(t, restarted, expectedResponse{path: path, status: 200, body: bodies[path]})
		}
		checkResponses(t, restarted, expectedResponse{path: "/1/tile/entries/000.p/11", status: 503})
		caller, serial := cluster.Dial(rpc.RoleFrontend, restarted), shard.Orders[0].Serial
		testutil.Must(readerapi.Prove.Call(caller, &readerapi.SerialRequest{Serial: serial}, sequencertest.Timeout))
		if status := testutil.Must(readerapi.GetStatus.Call(caller, &readerapi.StatusRequest{Serial: serial, AcceptsStale: true}, sequencertest.Timeout)); !status.IsStale {
			t.Errorf("the status is %+v, expected a stale one", status)
		}
	}

	// Equal disks of two restarted readers may both be old.
	sequencertest.StopNodes(cluster.Readers...)
	sequencertest.StartNodes(cluster.Readers...)
	for _, reader := range cluster.Readers {
		checkOnlyTilesAreServed(t, cluster, reader)
	}
}

func TestReaderOnADiskFromBeforeARevocationServesOnlyTilesWithoutTheSequencer(t *testing.T) {
	t.Parallel()
	cluster, shard := startQuietCluster(t)
	restored := cluster.Readers[0]
	backup, crlNumber := restored.BackUp(), restored.ReaderStatus().CRLNumber
	request := &sequencerapi.RevokeRequest{Serial: shard.Orders[0].Serial}
	testutil.Must(sequencerapi.Revoke.Call(cluster.Dial(rpc.RoleFrontend, cluster.Replicas...), request, sequencertest.Timeout))
	waitForEqualCRLs(cluster, crlNumber)
	sequencertest.StopNodes(cluster.Replicas...)
	sequencertest.StopNodes(restored)
	restored.Disk = backup
	sequencertest.StartNodes(restored)
	checkOnlyTilesAreServed(t, cluster, restored)
}

func TestReaderThatCannotWriteIsNotReady(t *testing.T) {
	t.Parallel()
	cluster, shard := startQuietCluster(t)
	full := cluster.Readers[0]
	full.SetDiskFull(true)
	shard.Issue(1)
	cluster.WaitUntil("the reader is not ready", func() bool { return !full.ReaderStatus().Ready })
	sequencertest.StopNodes(cluster.Replicas...) // Its checkpoint stays outdated when the errors change.
	checkResponses(t, full, expectedResponse{path: "/1/checkpoint", status: 503}, expectedResponse{path: storedTilePath, status: 200})
	if status := full.ReaderStatus(); status.Ready || !strings.Contains(status.Error, "no space left") {
		t.Errorf("the status is %+v, expected the error of the disk", status)
	}
	full.SetDiskFull(false)
	sequencertest.StartNodes(cluster.Replicas...)
	cluster.WaitForCheckpoint(1, 11, full)
	cluster.WaitUntil("the reader is ready", func() bool { return full.ReaderStatus().Ready })
}

func TestReaderDeniesNothingWithoutTheSequencer(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	reader, paths := cluster.Readers[0], []string{"/1/checkpoint", "/1/landmark-proof/1-1", "/2/checkpoint", "/2/landmarks"}
	for _, path := range paths {
		waitForStatusCode(cluster, reader, path, http.StatusNotFound)
	}
	sequencertest.StopNodes(cluster.Replicas...) // The reader cannot tell what they have published last.
	for _, path := range paths {
		checkResponses(t, reader, expectedResponse{path: path, status: http.StatusServiceUnavailable})
	}
	checkResponses(t, reader, expectedResponse{path: "/1/landmarks", status: 200}, expectedResponse{path: "/1/landmark-proof/2-1", status: 404})
}

func TestIdleReaderRepairsAfterAFailedWrite(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	reader := cluster.Readers[0]
	cluster.StepClock(cluster.Now().Truncate(time.Hour).Add(time.Hour).Sub(cluster.Now())) // No interval ends during the test.
	cluster.DownloadLandmarkRelative(cluster.NewShard(0).Issue(300)[299], reader)
	testutil.RequireNoError(t, reader.Disk.RemoveAll(logstore.GetTileDirectory(reader.Disk, sequencertest.LogDirectory, 1)+"/segments"))
	if reader.GetReader().Store().GetLog(1).Tiles.Repairer.ProbeSegment(t.Context(), 0) == nil {
		t.Fatal("the probe has found a deleted segment")
	}
	cluster.WaitUntil("the segment is repaired", func() bool {
		status, _, _ := reader.Get("/1/tile/entries/000")
		log := reader.GetReader().Store().GetLog(1)
		return status == http.StatusOK && log != nil && log.Tiles.Repairer.HasSegmentFile(0)
	})
}
