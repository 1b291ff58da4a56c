package maintenance

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/mtc"
)

// A restarted mirror serves no checkpoint until the sequencer runs, which may need this repair first.
func TestRepairNeedsNoCheckpointOfItsSource(t *testing.T) {
	log, entries := createLogWithoutSegment1(t), newDatedEntries(t, 10*segmentSize)
	intact := storetest.Create(t, tilestore.Options{}, entries)
	mux := http.NewServeMux()
	mux.Handle("/tile/", tilehttp.NewHandler(intact, intact.Size))
	mux.HandleFunc("/checkpoint", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
	server := httptest.NewServer(mux)
	defer server.Close()
	log.PeerURLs = []string{server.URL}
	if err := log.Store.CheckSegment(1); !errors.Is(err, tilestore.ErrCorrupt) {
		t.Fatalf("error is %v, expected ErrCorrupt", err)
	}
	testutil.RequireNoError(t, newMaintainer(Policy{}).maintainLog(t.Context(), log, time.Now()))
	storetest.RequireEntries(t, log.Store, entries)
}

func createCorruptLog(t *testing.T, origin string, signer *mtc.Signer, sourceURLs ...string) Log {
	log := createLogWithoutSegment1(t)
	log.Origin, log.Verifier, log.SourceURLs = origin, signer.Verifier(), sourceURLs
	if err := log.Store.CheckSegment(1); !errors.Is(err, tilestore.ErrCorrupt) {
		t.Fatalf("error is %v, expected ErrCorrupt", err)
	}
	return log
}

func TestUnresponsiveSourcesOfOneCADelayNoRepairOfAnother(t *testing.T) {
	unresponsive := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer unresponsive.Close()
	signer, intact := newSigner(t), storetest.Create(t, tilestore.Options{}, newDatedEntries(t, 10*segmentSize))
	otherSigner := testutil.Must(mtc.NewSigner(testutil.Must(mtc.ParseTrustAnchorID("32473.2")), testutil.Must(mtc.GenerateKey(mtc.SchemeEd25519Padded))))
	logs := []Log{
		createCorruptLog(t, "unresponsive", otherSigner, slices.Repeat([]string{unresponsive.URL}, 7)...),
		createCorruptLog(t, testOrigin, signer, startSource(t, intact, signer)),
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { newMaintainer(Policy{}).Run(ctx, eventloop.SystemClock{}, func() []Log { return logs }) })
	testutil.WaitUntil(t, time.Minute, func() error { return logs[1].Store.CheckSegment(1) })
}

func TestMirrorWithoutPeersRepairsUnpublishedSegmentsFromUploads(t *testing.T) {
	const size = 6*tilestore.TileWidth + 10 // The mirror's segments have 2 tiles.
	log := mirrortest.NewLog(t, size+1, mtc.SchemeEd25519Padded)
	cluster := mirrortest.NewCluster(t, log, 1)
	cluster.Certify(size)
	m := cluster.Mirrors[0]
	fs, current := m.Process().FS, m.Server.GetMaintainedStore(log.Origin)
	for _, name := range []string{"0000000000000.seg", "0000000000001.seg"} {
		testutil.RequireNoError(t, fs.Remove(mirror.GetStoreDirectory(fs, "/", log.Origin)+"/segments/"+name))
	}
	testutil.RequireNoError(t, current.Store.Repairer.FindDeletedSegments())
	cluster.Seal(size + 1)
	maintained := Log{
		Origin: log.Origin, Verifier: log.Signer.Verifier(), Store: current.Store, Mirror: current,
		SourceURLs: []string{startSource(t, storetest.Create(t, tilestore.Options{}, log.Entries[:10]), log.Signer)},
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		newMaintainer(Policy{}).Run(ctx, eventloop.SystemClock{}, func() []Log { return []Log{maintained} })
	})
	testutil.WaitUntil(t, time.Minute, func() error {
		if cluster.Run(time.Second); m.GetResultSize() != size+1 {
			return fmt.Errorf("the mirror's status is %+v", m.GetStatus())
		}
		return nil
	})
	for number := range uint64(3) {
		testutil.RequireNoError(t, current.Store.CheckSegment(number))
	}
	m.Audit(size + 1)
}

func TestMirrorWithoutPeersRepairsAnUnpublishedBundleFromUploads(t *testing.T) {
	const size = tilestore.TileWidth + 10
	log := mirrortest.NewLog(t, size+1, mtc.SchemeEd25519Padded)
	cluster := mirrortest.NewCluster(t, log, 1)
	m := cluster.Mirrors[0]
	m.Configure = func(config *mirror.Config) { config.Logs[0].StoreOptions.ResidentBytes = 1 }
	m.Restart(m.Disk)
	cluster.Certify(size)
	fs, current := m.Process().FS, m.Server.GetMaintainedStore(log.Origin)
	testutil.RequireNoError(t, fs.Remove(mirror.GetStoreDirectory(fs, "/", log.Origin)+"/tail"))
	cluster.Seal(size + 1)
	cluster.Run(time.Minute)
	maintained := Log{
		Origin: log.Origin, Verifier: log.Signer.Verifier(), Store: current.Store, Mirror: current,
		SourceURLs: []string{startSource(t, storetest.Create(t, tilestore.Options{}, log.Entries[:10]), log.Signer)},
	}
	result := make(chan error, 1)
	go func() { result <- newMaintainer(Policy{}).maintainLog(t.Context(), maintained, time.Now()) }()
	for len(result) == 0 { // The CA continues to upload during the pass.
		cluster.Run(time.Second)
		time.Sleep(time.Millisecond)
	}
	testutil.RequireNoError(t, <-result)
	m.WaitForResult(size + 1)
	m.Audit(size + 1)
}
