package reader_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencertest"
	"heliotrope.example/mtca/mtc"
)

type expectedResponse struct {
	path        string
	status      int
	contentType string // not checked if empty
	body        string // not checked if empty
}

func checkResponses(t *testing.T, reader *sequencertest.Node, responses ...expectedResponse) {
	t.Helper()
	for _, expected := range responses {
		status, header, body := reader.Get(expected.path)
		if status != expected.status || expected.contentType != "" && header.Get("Content-Type") != expected.contentType ||
			expected.body != "" && string(body) != expected.body {
			t.Errorf("GET %s: status %d, content type %q, body %.100q; expected %+v", expected.path, status, header.Get("Content-Type"), body, expected)
		}
		if cacheControl := header.Get("Cache-Control"); status == http.StatusServiceUnavailable && cacheControl != "no-store" {
			t.Errorf("GET %s: status 503 with Cache-Control %q", expected.path, cacheControl)
		}
	}
}

func waitForStatusCode(cluster *sequencertest.Cluster, reader *sequencertest.Node, path string, expected int) {
	cluster.WaitUntil("the reader serves "+path, func() bool {
		status, _, _ := reader.Get(path)
		return status == expected
	})
}

func TestPublicEndpoints(t *testing.T) {
	t.Parallel()
	const text = "text/plain; charset=utf-8"
	cluster := sequencertest.Start(t, sequencertest.Options{})
	reader := cluster.Readers[0]
	waitForStatusCode(cluster, reader, "/crl/15.crl", http.StatusOK)
	waitForStatusCode(cluster, reader, "/1/checkpoint", http.StatusNotFound)
	checkResponses(t, reader,
		expectedResponse{"/1/landmarks", 200, text, "0\n0 0\n"},
		expectedResponse{"/1/sealed-size", 200, text, "0\n"},
		expectedResponse{"/revoked-ranges", 200, "application/json", `{"revoked_ranges":[]}`},
		expectedResponse{"/ca.der", 200, "application/pkix-cert", string(cluster.CACertificate)},
	)

	orders := cluster.NewShard(0).Issue(257)
	cluster.WaitForCheckpoint(1, 257, reader)
	checkResponses(t, reader,
		expectedResponse{"/1/checkpoint", 200, text, ""},
		expectedResponse{"/1/sealed-size", 200, text, "257\n"},
		expectedResponse{"/2/sealed-size", 200, text, "0\n"},
		expectedResponse{"/1/tile/0/001.p/1", 200, "", string(orders[256].LeafHash[:])},
		expectedResponse{"/1/tile/entries/000", 200, "", ""},
	)
	for _, path := range []string{
		"/1/tile/0/001", "/1/tile/0/001.p/2", "/2/checkpoint", "/2/landmarks", "/6/sealed-size", "/0/checkpoint", "/01/checkpoint",
		"/checkpoint", "/crl/16.crl", "/crl/1", "/", "/1", "/1/tile", "/1//checkpoint", "/x/revoked-ranges",
	} {
		checkResponses(t, reader, expectedResponse{path: path, status: 404})
	}
	_, _, note := reader.Get("/1/checkpoint")
	checkpoint, err := mtc.ParseSignedCheckpoint(note)
	if err == nil {
		_, err = cluster.NewPolicy(cluster.Mirrors...).VerifyCheckpoint(checkpoint)
	}
	if err != nil {
		t.Errorf("the checkpoint is missing the signatures of the CA and a mirror quorum: %v", err)
	}
}

func TestRestartedReaderWaitsForItsMinimumHead(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	shard, restarted, running := cluster.NewShard(0), cluster.Readers[0], cluster.Readers[1]
	order := shard.Issue(10)[0]
	cluster.WaitForCheckpoint(1, 10, restarted)
	sequencertest.StopNodes(restarted)
	shard.Issue(10)
	certificate := cluster.DownloadStandalone(shard.Orders[19], running)
	sequencertest.StopNodes(cluster.Replicas...)
	sequencertest.StartNodes(restarted)

	waitForStatusCode(cluster, restarted, "/1/tile/0/000.p/10", http.StatusOK)
	for _, path := range []string{"/1/checkpoint", "/1/landmarks", "/1/tile/0/000.p/20", "/revoked-ranges", "/crl/0.crl", "/1/sealed-size"} {
		checkResponses(t, restarted, expectedResponse{path: path, status: 503})
	}
	_, err := readerapi.Prove.Call(cluster.Dial(rpc.RoleFrontend, restarted), &readerapi.SerialRequest{Serial: order.Serial}, readerapi.WaitTimeout)
	if !errors.Is(err, rpc.ErrUnavailable) {
		t.Errorf("Prove below the minimum head: %v, expected ErrUnavailable", err)
	}
	// A reader that has caught up needs no sequencer.
	cluster.WaitForCheckpoint(1, 20, running)
	if !bytes.Equal(certificate, cluster.DownloadStandalone(shard.Orders[19], restarted, running)) {
		t.Error("the certificate changed while the sequencer was down")
	}

	sequencertest.StartNodes(cluster.Replicas...)
	waitForStatusCode(cluster, restarted, "/1/checkpoint", http.StatusOK)
	checkResponses(t, restarted, expectedResponse{path: "/1/tile/0/000.p/20", status: 200})
}

func TestUncertifiedEntriesAreNotPublished(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	shard, reader := cluster.NewShard(0), cluster.Readers[0]
	shard.Issue(1)
	sequencertest.StopNodes(cluster.Mirrors[:3]...)
	shard.Submit(shard.Finalize(1))
	cluster.WaitUntil("the entry is sealed", func() bool {
		_, _, body := reader.Get("/1/sealed-size")
		return string(body) == "2\n"
	})
	cluster.WaitForCheckpoint(1, 1, reader)
	checkResponses(t, reader, expectedResponse{path: "/1/tile/0/000.p/2", status: 404})
	caller, serial := cluster.Dial(rpc.RoleFrontend, reader), mtc.NewSerial(1, 1)
	if status, err := readerapi.GetStatus.Call(caller, &readerapi.StatusRequest{Serial: serial}, sequencertest.Timeout); err != nil || status.Location.Found {
		t.Errorf("status of an uncertified entry: %+v, error %v; expected no location", status, err)
	}

	// A request that arrives before the batch record receives it.
	proved := make(chan error, 1)
	readerapi.Prove.Go(caller, &readerapi.SerialRequest{Serial: serial}, sequencertest.Timeout, func(_ *readerapi.ProveReply, err error) { proved <- err })
	sequencertest.StartNodes(cluster.Mirrors[0])
	if err := <-proved; err != nil {
		t.Error(err)
	}
}

// BenchmarkProve measures the latency of one proof, with encoding but without the network, while a
// number of public clients download entry bundles without compression as fast as they can.
func BenchmarkProve(b *testing.B) {
	cluster := sequencertest.Start(b, sequencertest.Options{SegmentHeight: 16})
	shard, reader := cluster.NewShard(0), cluster.Readers[0]
	for range 10 {
		shard.Issue(10_000)
	}
	cluster.WaitForCheckpoint(1, 100_000, reader)
	caller := cluster.Dial(rpc.RoleFrontend, reader)
	for _, clientCount := range []int{0, 64} {
		b.Run(fmt.Sprint(clientCount, " public clients"), func(b *testing.B) {
			client := &http.Client{Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: clientCount}}
			var clients sync.WaitGroup
			var stopped atomic.Bool
			for i := range clientCount {
				clients.Go(func() {
					for !stopped.Load() {
						if response, err := client.Get(fmt.Sprintf("%s/1/tile/entries/%03d", reader.URL, i)); err == nil {
							_, _ = io.Copy(io.Discard, response.Body)
							response.Body.Close()
						}
					}
				})
			}
			var latencies []time.Duration
			for b.Loop() {
				start := time.Now()
				request := &readerapi.SerialRequest{Serial: mtc.NewSerial(1, rand.Uint64N(100_000))}
				if _, err := readerapi.Prove.Call(caller, request, sequencertest.Timeout); err != nil {
					b.Fatal(err)
				}
				latencies = append(latencies, time.Since(start))
			}
			stopped.Store(true)
			clients.Wait()
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
		})
	}
}

func TestUnconfirmedClockBlocksOnlyTheLandmarkList(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	reader := cluster.Readers[0]
	cluster.NewShard(0).Issue(1)
	cluster.WaitForCheckpoint(1, 1, reader)
	reader.SetClockUnconfirmed(true)
	checkResponses(t, reader, expectedResponse{path: "/1/landmarks", status: 503}, expectedResponse{path: "/1/checkpoint", status: 200})
	reader.SetClockUnconfirmed(false)
	checkResponses(t, reader, expectedResponse{path: "/1/landmarks", status: 200})
}

func TestLaggingReaderDeniesNoTileThatExists(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t, sequencertest.Options{})
	shard, lagging := cluster.NewShard(0), cluster.Readers[1]
	shard.Issue(1)
	cluster.WaitForCheckpoint(1, 1, lagging)
	paths := []string{"/1/tile/0/000.p/2", "/1/tile/entries/000.p/2", "/1/consistency-proof/1-2"}
	lagging.SetDiskFull(true)
	shard.Issue(1)
	waitForStatusCode(cluster, lagging, "/1/tile/0/000.p/3", http.StatusNotFound)
	for _, path := range paths {
		checkResponses(t, lagging, expectedResponse{path: path, status: http.StatusServiceUnavailable})
	}
	sequencertest.StopNodes(cluster.Replicas...)
	checkResponses(t, lagging, expectedResponse{path: paths[0], status: http.StatusServiceUnavailable})
	sequencertest.StartNodes(cluster.Replicas...)
	lagging.SetDiskFull(false)
	for _, path := range paths {
		waitForStatusCode(cluster, lagging, path, http.StatusOK)
	}
}
