package maintenance

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/mtc"
)

const (
	prunedLogSize  = 8*segmentSize + 10
	caMinimumIndex = 5 * segmentSize
)

// prunedCA is a simulated CA and mirror, and the maintenance of that mirror's store.
type prunedCA struct {
	t          *testing.T
	cluster    *mirrortest.Cluster
	mirror     *mirrortest.Mirror
	maintainer *Maintainer
	log        Log
	now        time.Time
}

// startPrunedCA lets the mirror cosign cosignedSize entries. The CA then prunes to caMinimumIndex.
func startPrunedCA(t *testing.T, cosignedSize uint64) *prunedCA {
	log := mirrortest.NewLog(t, prunedLogSize, mtc.SchemeEd25519Padded)
	log.Store = storetest.Create(t, tilestore.Options{}, log.Entries)
	c := &prunedCA{t: t, cluster: mirrortest.NewCluster(t, log, 1), maintainer: newMaintainer(Policy{})}
	c.mirror = c.cluster.Mirrors[0]
	c.mirror.Configure = func(config *mirror.Config) { config.Logs[0].StoreOptions.SegmentHeight = tilestore.TileHeight }
	c.mirror.Restart(c.mirror.Disk)
	if cosignedSize > 0 {
		c.cluster.Certify(cosignedSize)
	}
	testutil.RequireNoError(t, log.Store.Prune(t.Context(), caMinimumIndex))
	c.log = Log{Origin: log.Origin, Verifier: log.Signer.Verifier(), SourceURLs: []string{startSource(t, log.Store, log.Signer)}}
	log.SealedSize.Store(prunedLogSize - 5)
	c.cluster.Seal(prunedLogSize)
	return c
}

// addPeers adds one peer for each of minimumIndexes, with a copy of log that is pruned to it.
func (c *prunedCA) addPeers(log *mirrortest.Log, minimumIndexes ...uint64) {
	for _, index := range minimumIndexes {
		store := storetest.Create(c.t, tilestore.Options{}, log.Entries)
		testutil.RequireNoError(c.t, store.Prune(c.t.Context(), index))
		c.log.PeerURLs = append(c.log.PeerURLs, startSource(c.t, store, log.Signer))
	}
}

// addEmptyPeers adds peers up to a total of four.
func (c *prunedCA) addEmptyPeers() {
	for len(c.log.PeerURLs) < 4 {
		c.log.PeerURLs = append(c.log.PeerURLs, startSource(c.t, storetest.Create(c.t, tilestore.Options{}, nil), nil))
	}
}

// runPasses returns the error of the last pass.
func (c *prunedCA) runPasses(count int) (err error) {
	for range count {
		c.cluster.Run(passInterval)
		current := c.mirror.Server.GetMaintainedStore(c.log.Origin)
		if c.log.Store, c.log.Mirror = current.Store, current; current.Store != nil {
			err = c.maintainer.maintainLog(c.t.Context(), c.log, c.now)
		}
	}
	return err
}

func TestMirrorBehindTheMinimumIndexRecovers(t *testing.T) {
	const m = caMinimumIndex
	for name, test := range map[string]struct {
		cosignedSize, joinIndex uint64
		peerIndexes             []uint64
		expectedIndex           uint64
	}{
		"emptied":                 {0, 0, []uint64{m, m}, m},
		"lagging":                 {350, 0, []uint64{m, m, m}, m},
		"lagging, at a boundary":  {512, 0, []uint64{m, m}, m},
		"one peer prunes later":   {0, 0, []uint64{m + segmentSize, m - segmentSize}, m - segmentSize},
		"one peer does not prune": {350, 0, []uint64{m, m, m, 0}, 0},
		"the operator's index":    {350, m, nil, m},
	} {
		t.Run(name, func(t *testing.T) {
			c := startPrunedCA(t, test.cosignedSize)
			c.log.JoinIndex = test.joinIndex
			c.addPeers(c.cluster.Log, test.peerIndexes...)
			c.addEmptyPeers()
			testutil.RequireNoError(t, c.runPasses(12))
			c.mirror.WaitForResult(prunedLogSize)
			if index := c.log.Store.MinimumIndex(); index != test.expectedIndex {
				t.Errorf("minimum index is %d, expected %d", index, test.expectedIndex)
			}
			storetest.RequireEntries(t, c.log.Store, c.cluster.Log.Entries)
		})
	}
}

func TestMirrorSkipsNothingOnTheWordOfTooFew(t *testing.T) {
	const m = caMinimumIndex
	for name, test := range map[string]struct {
		cosignedSize               uint64
		peerIndexes, forkedIndexes []uint64
	}{
		"the CA alone":            {0, nil, nil},
		"one peer":                {0, []uint64{m}, nil},
		"peers on another branch": {0, []uint64{m}, []uint64{m, m, m}},
		"no majority":             {350, []uint64{m, m}, nil},
		"another branch in full":  {350, nil, []uint64{0}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startPrunedCA(t, test.cosignedSize)
			c.addPeers(c.cluster.Log, test.peerIndexes...)
			c.addPeers(c.cluster.Log.Fork(300), test.forkedIndexes...)
			c.addEmptyPeers()
			err := c.runPasses(8)
			if err == nil || !strings.Contains(err.Error(), "minimum_indexes") || c.log.Store.Size() != test.cosignedSize {
				t.Errorf("the store has size %d, expected %d; error %v", c.log.Store.Size(), test.cosignedSize, err)
			}
		})
	}
}

func TestMirrorThatRetainsEntriesWaitsForAnUnresponsiveSource(t *testing.T) {
	unresponsive := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer unresponsive.Close()
	for retention, expectedIndex := range map[time.Duration]uint64{0: 0, 3650 * day: 0, 35 * day: caMinimumIndex} {
		c := startPrunedCA(t, 0)
		c.maintainer, c.now = newMaintainer(Policy{Retention: retention}), getTime(0)
		c.addPeers(c.cluster.Log, caMinimumIndex, caMinimumIndex, caMinimumIndex)
		c.log.PeerURLs = append(c.log.PeerURLs, unresponsive.URL)
		for _, c.now = range []time.Time{c.now, {}, getTime(1)} { // Neither a wrong clock nor a step ends the wait.
			if err := c.runPasses(8); c.log.Store.MinimumIndex() != expectedIndex {
				t.Errorf("retention %v: minimum index is %d, expected %d; error %v", retention, c.log.Store.MinimumIndex(), expectedIndex, err)
			}
		}
		state := c.maintainer.logs[c.log.Origin]
		state.firstSkipAttempt = state.firstSkipAttempt.Add(-unresponsiveSourceTimeout)
		_ = c.runPasses(1)
		c.mirror.WaitForResult(prunedLogSize)
	}
}

func TestCorruptionThatTheCAHasPrunedDoesNotStopAMirror(t *testing.T) {
	for segment, expectReady := range map[string]bool{"0000000000001.seg": true, "0000000000006.seg": false} {
		c := startPrunedCA(t, prunedLogSize-5)
		c.mirror.WaitForResult(prunedLogSize)
		c.mirror.Configure = func(config *mirror.Config) {
			directory := mirror.GetStoreDirectory(config.FS, config.Directory, c.log.Origin)
			testutil.RequireNoError(t, config.FS.Remove(config.FS.PathJoin(directory, "segments", segment)))
		}
		c.mirror.Restart(c.mirror.Disk)
		c.cluster.Run(time.Minute)
		if status := c.mirror.GetStatus(); !strings.Contains(status.Reason, "1 damaged segments") {
			t.Fatalf("status is %+v, expected a corrupt segment before any read", status)
		}
		if _, err := c.mirror.Server.GetStore(c.log.Origin).ReadEntries(0, prunedLogSize); !errors.Is(err, tilestore.ErrCorrupt) {
			t.Fatalf("error is %v, expected ErrCorrupt", err)
		}
		if !expectReady { // Only a peer says that it has pruned the segment.
			c.log.SourceURLs = nil
			c.addPeers(c.cluster.Log, 7*segmentSize)
		}
		if err, status := c.runPasses(1), c.mirror.Server.Status(); err == nil || status.Ready != expectReady {
			t.Errorf("without %s: status %+v, error %v", segment, status, err)
		}
		c.addPeers(c.cluster.Log, 0)
		_ = c.runPasses(lostRetryPassCount)
		storetest.RequireEntries(t, c.log.Store, c.cluster.Log.Entries)
	}
}

func TestMirrorSkipsEntriesThatItHasCosigned(t *testing.T) {
	for name, test := range map[string]struct {
		cosignedSize  uint64
		isForged      bool
		expectedIndex uint64
	}{
		"emptied":            {0, false, caMinimumIndex},
		"old disk":           {350, false, caMinimumIndex},
		"forged cosignature": {0, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := startPrunedCA(t, test.cosignedSize)
			cosigner := c.mirror.Signer
			if test.isForged {
				cosigner = testutil.Must(mtc.NewSigner(cosigner.ID(), testutil.Must(mtc.GenerateKey(mtc.SchemeEd25519Padded))))
			}
			c.log.SourceURLs = []string{startSource(t, c.cluster.Log.Store, c.cluster.Log.Signer, cosigner)}
			c.addPeers(c.cluster.Log, caMinimumIndex)
			c.addEmptyPeers()
			if err := c.runPasses(12); c.log.Store.MinimumIndex() != test.expectedIndex {
				t.Fatalf("minimum index is %d, expected %d; error %v", c.log.Store.MinimumIndex(), test.expectedIndex, err)
			}
			if !test.isForged {
				c.mirror.WaitForResult(prunedLogSize)
			}
		})
	}
}

func TestMirrorCopiesFromAPeerBelowItsPendingCheckpoint(t *testing.T) {
	c := startPrunedCA(t, 0)
	c.log.PeerURLs = []string{startSource(t, storetest.Create(t, tilestore.Options{}, c.cluster.Log.Entries[:caMinimumIndex+1]), c.cluster.Log.Signer)}
	testutil.RequireNoError(t, c.runPasses(16))
	c.mirror.WaitForResult(prunedLogSize)
	c.mirror.AuditEntries(prunedLogSize)
}

func TestClaimedMinimumIndexIsBounded(t *testing.T) {
	if _, err := (source{}).fetchSegmentRoots(t.Context(), 1<<47, 1<<16); err == nil || !strings.Contains(err.Error(), "the limit is") {
		t.Errorf("error is %v, expected one that names the limit", err)
	}
}
