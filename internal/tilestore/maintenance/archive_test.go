package maintenance

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/mtc"
)

func TestArchivingFlushesTheOwnerAndKeepsThePublishedRootLocal(t *testing.T) {
	archive, releaseCount := &storetest.Archive{}, 0
	log := Log{Store: storetest.Create(t, tilestore.Options{Archive: archive}, storetest.NewEntries(t, 3*segmentSize)), PublishedSize: segmentSize + 10}
	log.ReleaseEntries = func(context.Context) (uint64, error) {
		if releaseCount++; archive.CountRequests() > 0 {
			t.Error("the archive had a request before the flush")
		}
		return 0, nil
	}
	maintainer := newMaintainer(Policy{HasArchive: true})
	testutil.RequireNoError(t, maintainer.maintainLog(t.Context(), log, getTime(0)))
	endOutage := archive.StartOutage(false)
	if _, err := log.Store.Root(log.PublishedSize); err != nil || releaseCount != 1 {
		t.Errorf("%d flushes, expected 1; error of the published root: %v", releaseCount, err)
	}
	endOutage()
	log.PublishedSize = 3 * segmentSize
	testutil.RequireNoError(t, maintainer.maintainLog(t.Context(), log, getTime(0)))
	defer archive.StartOutage(false)()
	if _, err := log.Store.Root(segmentSize + 10); !errors.Is(err, storetest.ErrUnavailable) {
		t.Errorf("error is %v, expected that the segment is archived once the checkpoint has passed it", err)
	}
}

func TestNextLandmarkIsVerifiableWithoutTheArchive(t *testing.T) {
	const landmarkSize, size = 2*segmentSize - 10, 2*segmentSize + 10
	checkLandmarkIsLocal(t, Log{LandmarkSize: landmarkSize}, landmarkSize, size)
	checkLandmarkIsLocal(t, Log{ReleaseEntries: func(context.Context) (uint64, error) { return landmarkSize, nil }}, landmarkSize, size)
}

func checkLandmarkIsLocal(t *testing.T, log Log, landmarkSize, size uint64) {
	t.Helper()
	archive := &storetest.Archive{}
	log.Store, log.PublishedSize = storetest.Create(t, tilestore.Options{Archive: archive}, storetest.NewEntries(t, int(size))), size
	testutil.RequireNoError(t, newMaintainer(Policy{HasArchive: true}).maintainLog(t.Context(), log, getTime(0)))
	defer archive.StartOutage(false)()
	left, right := mtc.CoverInterval(landmarkSize, size)
	for _, subtree := range []mtc.Subtree{left, right} {
		if _, err := log.Store.HashSubtree(subtree); err != nil {
			t.Errorf("subtree %v: %v", subtree, err)
		}
	}
}

func TestLostObjectsAreFoundWithoutAClientAndReplaced(t *testing.T) {
	entries, archive, signer := storetest.NewEntries(t, 4*segmentSize), &storetest.Archive{}, newSigner(t)
	log := Log{Origin: testOrigin, Verifier: signer.Verifier(), Store: storetest.Create(t, tilestore.Options{Archive: archive}, entries)}
	maintainer := newMaintainer(Policy{HasArchive: true})
	testutil.RequireNoError(t, errors.Join(maintainer.maintainLog(t.Context(), log, getTime(0)), archive.RemoveBefore(t.Context(), "z")))
	now := getTime(0).Add(scrubInterval)
	if err := maintainer.maintainLog(t.Context(), log, now); !slices.Equal(log.Store.Repairer.CorruptSegments(), []uint64{0, 1, 2, 3}) {
		t.Fatalf("corrupt segments are %v, error %v", log.Store.Repairer.CorruptSegments(), err)
	}
	log.SourceURLs = []string{startSource(t, storetest.Create(t, tilestore.Options{}, entries), signer)}
	testutil.RequireNoError(t, maintainer.maintainLog(t.Context(), log, now))
	storetest.RequireEntries(t, log.Store, entries)
	if index := log.Store.FirstLocalIndex(); index != 4*segmentSize {
		t.Errorf("the first local index is %d after the repair", index)
	}
}

// emptyArchive responds to each read at once, so that an outage affects only the uploads.
type emptyArchive struct{ storetest.Archive }

func (*emptyArchive) ReadAt(string, []byte, int64) error { return os.ErrNotExist }

func TestUnresponsiveArchiveDelaysNoRepair(t *testing.T) {
	entries, archive, signer, fs := storetest.NewEntries(t, 2*segmentSize), new(emptyArchive), newSigner(t), vfs.NewMem()
	log := Log{
		Origin: testOrigin, Verifier: signer.Verifier(), Store: storetest.Create(t, tilestore.Options{FS: fs, Archive: archive}, entries),
		SourceURLs: []string{startSource(t, storetest.Create(t, tilestore.Options{}, entries), signer)},
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	defer archive.StartOutage(true)()
	group.Go(func() {
		newMaintainer(Policy{HasArchive: true}).Run(ctx, eventloop.SystemClock{}, func() []Log { return []Log{log} })
	})
	testutil.WaitUntil(t, time.Minute, func() error {
		if archive.CountRequests() < 2 {
			return errors.New("the uploads have not started")
		}
		return nil
	})
	file := testutil.Must(fs.OpenReadWrite(storetest.Directory+"/segments/0000000000000.seg", vfs.WriteCategoryUnspecified))
	testutil.Must(file.WriteAt([]byte("corruption"), 0))
	if err := errors.Join(file.Close(), log.Store.CheckSegment(0)); !errors.Is(err, tilestore.ErrCorrupt) {
		t.Fatalf("error is %v, expected ErrCorrupt", err)
	}
	testutil.WaitUntil(t, time.Minute, func() error { return log.Store.CheckSegment(0) })
}

// rottenArchive fails every read of one object, like a service that has detected corruption.
type rottenArchive struct {
	storetest.Archive
	name string
}

func (a *rottenArchive) ReadAt(name string, buffer []byte, offset int64) error {
	if name == a.name {
		return storetest.ErrUnavailable
	}
	return a.Archive.ReadAt(name, buffer, offset)
}

func TestUnreadableObjectIsRepairedUnlessTheArchiveIsDown(t *testing.T) {
	entries, signer, archive := storetest.NewEntries(t, 3*segmentSize), newSigner(t), new(rottenArchive)
	log := Log{
		Origin: testOrigin, Verifier: signer.Verifier(), Store: storetest.Create(t, tilestore.Options{Archive: archive}, entries),
		SourceURLs: []string{startSource(t, storetest.Create(t, tilestore.Options{}, entries), signer)},
	}
	testutil.RequireNoError(t, log.Store.Offload(t.Context(), 0))
	archive.name = "0000000000001.seg"
	maintainer, endOutage := newMaintainer(Policy{}), archive.StartOutage(false)
	for _, expectedCount := range []uint64{0, 1} {
		if _, err := log.Store.ReadBundle(1); !errors.Is(err, tilestore.ErrArchiveUnavailable) {
			t.Fatalf("error is %v, expected ErrArchiveUnavailable", err)
		}
		for range 2 {
			_ = maintainer.maintainLog(t.Context(), log, getTime(0)) // It fails during the outage.
		}
		if endOutage(); log.Store.Repairer.RepairCount() != expectedCount {
			t.Fatalf("%d segments are repaired, expected %d", log.Store.Repairer.RepairCount(), expectedCount)
		}
	}
	storetest.RequireEntries(t, log.Store, entries)
}

func TestUnreadableObjectWithoutASourceStopsNoCosignature(t *testing.T) {
	log, archive := mirrortest.NewLog(t, 4*segmentSize, mtc.SchemeEd25519Padded), new(rottenArchive)
	cluster := mirrortest.NewCluster(t, log, 1)
	m := cluster.Mirrors[0]
	m.Configure = func(config *mirror.Config) {
		config.Logs[0].StoreOptions.SegmentHeight, config.Logs[0].StoreOptions.Archive = tilestore.TileHeight, archive
	}
	m.Restart(m.Disk)
	cluster.Certify(3*segmentSize + 1)
	store := m.Server.GetStore(log.Origin)
	testutil.RequireNoError(t, store.Offload(t.Context(), 0))
	archive.name = "0000000000001.seg"
	if _, err := store.ReadBundle(1); err == nil || len(store.Repairer.FindUnreadableObjects(t.Context())) != 1 {
		t.Fatalf("the corrupt segments are %v, expected segment 1; error %v", store.Repairer.CorruptSegments(), err)
	}
	cluster.Certify(4 * segmentSize)
}
