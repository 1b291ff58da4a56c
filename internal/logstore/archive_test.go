package logstore

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

// archiveLoop is a loop whose time advances only by the latency of requests to archive.
type archiveLoop struct {
	eventloop.Loop
	archive *storetest.Archive
	latency time.Duration
}

func (l archiveLoop) Monotonic() time.Duration {
	return time.Duration(l.archive.CountRequests()) * l.latency
}
func (archiveLoop) Go(work, _ func()) { work() }

func TestRepliesFromASlowArchiveAreReadyBeforeTheCallersTimeout(t *testing.T) {
	const size, attemptTimeout = 1<<tilestore.DefaultSegmentHeight + 300, 3 * time.Second
	archive, entries := &storetest.Archive{}, storetest.NewEntries(t, size)
	store, err := Open(Options{
		Tiles: tilestore.Options{FS: vfs.NewMem(), Directory: "/logs"}, Logger: slog.New(slog.DiscardHandler),
		GetArchive: func(uint16) tilestore.Archive { return archive },
	})
	testutil.RequireNoError(t, err)
	defer store.Close()
	source := testutil.Must(store.OpenLog(1)).Tiles
	testutil.RequireNoError(t, errors.Join(source.Append(0, entries, tilestore.HashEntries(entries)), source.Sync(), source.Offload(t.Context(), 0)))
	target := Target{Size: size, Root: testutil.Must(source.Root(size))}
	for latency, maxTotal := range map[time.Duration]time.Duration{30 * time.Millisecond: time.Second, 500 * time.Millisecond: time.Hour} {
		loop, mux := archiveLoop{archive: archive, latency: latency}, rpc.NewMux()
		Serve(mux, loop, func() *Store { return store })
		_, copied := openStore(t, vfs.NewMem())
		testutil.RequireNoError(t, copied.Tiles.Append(0, entries[:10], tilestore.HashEntries(entries[:10])))
		for copyStart := loop.Monotonic(); copied.Tiles.Size() < size; {
			request, callStart := &sequencerapi.EntriesRequest{LogNumber: 1, Start: copied.Tiles.Size(), TreeSize: size}, loop.Monotonic()
			mux.Dispatch(rpc.RoleReader, sequencerapi.FetchEntries.ID(), rpc.Encode(request), func(encoded []byte, err error) {
				testutil.RequireNoError(t, err)
				testutil.Must(copied.appendVerified(request.Start, testutil.Must(rpc.Decode[sequencerapi.EntriesReply](encoded)), target))
			})
			if now := loop.Monotonic(); now-callStart >= attemptTimeout || now-copyStart > maxTotal {
				t.Fatalf("latency %v: the reply from index %d took %v, and the copy %v", latency, request.Start, now-callStart, now-copyStart)
			}
		}
	}
}
