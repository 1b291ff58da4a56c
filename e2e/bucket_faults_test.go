package e2e

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/s3archive/s3test"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// bucketFault responds to a request in place of the bucket. outage ends with the fault.
type bucketFault func(w http.ResponseWriter, outage context.Context)

// bucketGateway forwards requests to a bucket, unless it has a fault.
type bucketGateway struct {
	url          string
	faultHandler atomic.Pointer[func(http.ResponseWriter)]
	faultCount   atomic.Int64 // requests that were not forwarded
}

func startBucketGateway(t *testing.T, endpoint string) *bucketGateway {
	gateway, proxy := &bucketGateway{}, httputil.NewSingleHostReverseProxy(testutil.Must(url.Parse(endpoint)))
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) } // Nodes get killed.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if handle := gateway.faultHandler.Load(); handle != nil {
			gateway.faultCount.Add(1)
			(*handle)(w)
			return
		}
		proxy.ServeHTTP(w, request)
	}))
	t.Cleanup(server.Close)
	gateway.url = server.URL
	return gateway
}

func (g *bucketGateway) startOutage(ctx context.Context, fault bucketFault) (end func()) {
	outage, cancel := context.WithCancel(ctx)
	g.faultCount.Store(0)
	g.faultHandler.Store(new(func(w http.ResponseWriter) { fault(w, outage) }))
	return func() {
		g.faultHandler.Store(nil)
		cancel()
	}
}

// requestBundles asks every reader and mirror for an entry bundle, and ignores the results.
func requestBundles(t *testing.T, cluster *testcluster.Cluster, tileIndex uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var group sync.WaitGroup
	for _, logURL := range listLogURLs(cluster) {
		group.Go(func() {
			path := mtc.Tile{Level: mtc.EntriesLevel, Index: tileIndex, Width: mtc.TileWidth}.Path()
			if response, err := http.DefaultClient.Do(testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, logURL+path, nil))); err == nil {
				_ = response.Body.Close()
			}
		})
	}
	group.Wait()
}

// waitForCertificates is Cluster.WaitUntilLogged for a pruned log.
func waitForCertificates(t *testing.T, cluster *testcluster.Cluster, certificates []*testcluster.Certificate) {
	t.Helper()
	for _, logURL := range listLogURLs(cluster) {
		client := testutil.Must(logclient.New(logURL, nil))
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			checkpoint, err := client.FetchCheckpoint(t.Context())
			if err != nil {
				return err
			}
			tree, bundles := client.NewTree(checkpoint.Checkpoint), map[uint64][][]byte{}
			for _, certificate := range certificates {
				index := certificate.Serial.Index()
				tile := index / mtc.TileWidth
				if index < checkpoint.Size && bundles[tile] == nil {
					bundles[tile], err = tree.ReadBundle(t.Context(), tile, new([]byte))
				}
				if err != nil || index >= checkpoint.Size || mtc.HashLeaf(bundles[tile][index%mtc.TileWidth]) != certificate.LeafHash {
					return fmt.Errorf("%s lacks the certificate with index %d: %w", logURL, index, err)
				}
			}
			return nil
		})
	}
}

func TestEveryNodeRecoversFromCrashesWhileTheBucketFails(t *testing.T) {
	t.Parallel()
	// Each segment is one tile. About 60 are past retention, one more gets there every 4 s, and 1 MiB contains about 40.
	const segmentCount, maxLocalCount = 200, 60
	testcluster.BuildProgram(t, "mtca") // skips a short test before the server starts
	server := s3test.Start(t)
	gateway := startBucketGateway(t, server.Config.Endpoint)
	cluster := testcluster.Start(t, "--landmark-interval=5s",
		"--initial-log", generateSegments(t, segmentCount*mtc.TileWidth, mtc.TileHeight, time.Now().Add(500*time.Second-42*24*time.Hour)),
		testcluster.WithSettings(t, "[storage]\nretention_days = 35\n"+formatArchiveSettings(t, server, gateway.url, 1)))
	waitForRecovery := func() {
		t.Helper()
		cluster.WaitUntilReady()
		for _, name := range cluster.ListNames(config.RoleSequencer, config.RoleReader, config.RoleMirror) {
			testutil.WaitUntil(t, testcluster.Timeout, func() error {
				if count := len(listFilesWithSuffix(t, cluster.GetNode(name).DataDirectory, ".seg")); count > maxLocalCount {
					return fmt.Errorf("%s has %d local segments", name, count)
				}
				return nil
			})
		}
	}
	load := cluster.StartLoad(t, true)
	waitForRecovery()

	random := rand.New(rand.NewPCG(1, 0))
	selectNodes := func(role config.Role, count int) []string {
		names := cluster.ListNames(role)
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		return names[:count]
	}
	for round, fault := range []bucketFault{
		func(w http.ResponseWriter, _ context.Context) {
			http.Error(w, "no healthy upstream", http.StatusServiceUnavailable)
		},
		func(w http.ResponseWriter, _ context.Context) { http.Error(w, "no route", http.StatusNotFound) },
		func(w http.ResponseWriter, _ context.Context) {
			_, _ = io.WriteString(w, "<html>Under maintenance</html>")
		},
		func(http.ResponseWriter, context.Context) { panic(http.ErrAbortHandler) },
		func(_ http.ResponseWriter, outage context.Context) {
			<-outage.Done()
			panic(http.ErrAbortHandler)
		},
	} {
		endOutage := gateway.startOutage(t.Context(), fault)
		requestBundles(t, cluster, uint64(segmentCount-maxLocalCount-1-round)) // archived on every node
		// Every replica crashes in every other round. The other nodes must issue while the bucket still fails.
		killed := append(append(selectNodes(config.RoleSequencer, 1+2*(round%2)), selectNodes(config.RoleReader, 1)...), selectNodes(config.RoleMirror, 2)...)
		t.Logf("round %d: killing %v", round, killed)
		cluster.KillNodes(killed...)
		cluster.StartNodes(killed...)
		cluster.WaitUntilReady()
		load.WaitForProgress()
		sealedIndex := obtainCertificate(t, cluster.NewSubscriber(t), fmt.Sprintf("round-%d.test", round)).Serial.Index() + mtc.TileWidth
		waitForEntry(t, cluster, sealedIndex)
		testutil.WaitUntil(t, testcluster.Timeout, func() error {
			if gateway.faultCount.Load() == 0 {
				return fmt.Errorf("round %d: no request has met the fault", round)
			}
			return nil
		})
		endOutage()
		load.WaitForProgress()
		waitForRecovery()
	}
	waitForCertificates(t, cluster, load.Stop())
	waitForPruning(t, cluster, 50*mtc.TileWidth)
	names := cluster.ListNames(config.RoleSequencer, config.RoleReader, config.RoleMirror)
	cluster.StopNodes(names...)
	for _, name := range names { // That includes every archived segment.
		requireStorageCheck(t, cluster, name, true, "No damage")
	}
}
