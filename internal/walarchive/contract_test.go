package walarchive_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/s3archive/s3test"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/internal/walarchive/archiveapi"
	"heliotrope.example/mtca/internal/walarchive/archivenode"
	"heliotrope.example/mtca/internal/walarchive/s3store"
)

func startNodeStore(t *testing.T) walarchive.Store {
	mux := rpc.NewMux()
	server := archivenode.Start(archivenode.Config{
		Disk: archivenode.DiskOptions{FS: vfs.Default, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)},
		Mux:  mux, GetGroup: func(string) string { return "group" },
	})
	t.Cleanup(func() { server.Close() })
	caller := rpc.LocalCaller{Mux: mux, Role: rpc.RoleShard}
	return &archiveapi.Client{NodeName: "wal-archive-1", Caller: caller, BulkCaller: caller}
}

func TestStoreContract(t *testing.T) {
	for name, start := range map[string]func(*testing.T) walarchive.Store{
		"memory": func(*testing.T) walarchive.Store { return walarchive.NewMemoryStore() },
		"node":   startNodeStore,
		"bucket": func(t *testing.T) walarchive.Store {
			return testutil.Must(s3store.New(s3test.StartMinIO(t).Config, "some/prefix", "group"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := start(t)
			names, incarnation, err := store.List(t.Context(), "group/log/", "", 1)
			if err != nil || len(names) > 0 {
				t.Fatalf("an empty store lists %q, %v", names, err)
			}
			checkObjectLifetime(t, store, incarnation)
			checkConcurrentCreates(t, store, incarnation)
			checkListing(t, store, incarnation)
			checkArchiveRoundTrip(t, store)
		})
	}
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func checkObjectLifetime(t *testing.T, store walarchive.Store, incarnation uint64) {
	const name = "group/blob/01"
	ctx := t.Context()
	requireErrorIs(t, store.Create(ctx, incarnation+1, name, []byte("other")), walarchive.ErrIncarnationChanged)
	for _, content := range [][]byte{[]byte("small"), bytes.Repeat([]byte("large"), 1<<20)} {
		_, err := store.Get(ctx, name)
		requireErrorIs(t, err, walarchive.ErrNotFound)
		requireErrorIs(t, store.Create(ctx, incarnation, name, content), nil)
		requireErrorIs(t, store.Create(ctx, incarnation, name, []byte("other")), walarchive.ErrExists)
		for range 2 {
			data, err := store.Get(ctx, name)
			if err != nil || !bytes.Equal(data, content) {
				t.Fatalf("Get returned %d bytes and the error %v, expected the %d that were stored", len(data), err, len(content))
			}
			clear(data)
		}
		requireErrorIs(t, errors.Join(store.Delete(ctx, name), store.Delete(ctx, name)), nil)
	}
}

func checkConcurrentCreates(t *testing.T, store walarchive.Store, incarnation uint64) {
	for round := range 20 {
		name := fmt.Sprint("group/blob/", round)
		errs := make([]error, 8)
		var creates sync.WaitGroup
		for index := range errs {
			creates.Go(func() { errs[index] = store.Create(t.Context(), incarnation, name, []byte{byte(index)}) })
		}
		creates.Wait()
		data, err := store.Get(t.Context(), name)
		requireErrorIs(t, err, nil)
		for index, err := range errs {
			if (err == nil) != (index == int(data[0])) {
				t.Fatalf("the store has the content of writer %d, but the errors are %v", data[0], errs)
			}
		}
		requireErrorIs(t, store.Delete(t.Context(), name), nil)
	}
}

func checkListing(t *testing.T, store walarchive.Store, incarnation uint64) {
	const prefix = "group/kept/"
	all := []string{prefix + "0a", prefix + "0a-0", prefix + "0b", prefix + "10", prefix + "f"}
	for _, name := range []string{all[3], all[0], all[4], "group/blob/0a", all[2], all[1], "group/manifest/0a"} {
		requireErrorIs(t, store.Create(t.Context(), incarnation, name, []byte("content")), nil)
		defer func() { requireErrorIs(t, store.Delete(t.Context(), name), nil) }()
	}
	for _, test := range []struct {
		startAfter string
		limit      int
		expected   []string
	}{
		{"", walarchive.MaxListLimit, all}, {"", 2, all[:2]}, {"group/blob/", 1, all[:1]}, {all[0], 2, all[1:3]},
		{prefix + "0c", 5, all[3:]}, {all[4], 1, nil}, {"group/log/", 1, nil},
	} {
		names, listedIncarnation, err := store.List(t.Context(), prefix, test.startAfter, test.limit)
		if err != nil || !slices.Equal(names, test.expected) || listedIncarnation != incarnation {
			t.Errorf("List after %q with limit %d = %q, %d, %v, expected %q, %d", test.startAfter, test.limit, names, listedIncarnation, err, test.expected, incarnation)
		}
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if names, _, err := store.List(canceled, prefix, "", 10); err == nil && !slices.Equal(names, all) {
		t.Errorf("a canceled List returned %q without an error", names)
	}
}

func checkArchiveRoundTrip(t *testing.T, store walarchive.Store) {
	ctx := t.Context()
	archive := testutil.Must(walarchive.New(walarchive.Options{Store: store, Group: "group", Key: make([]byte, walarchive.KeySize), Parallelism: 4}))
	appendEntry := func(head walarchive.Head) (walarchive.Head, error) {
		last := walarchive.EntryID{Index: head.Last.Index + 1}
		return archive.Append(ctx, head, 1, walarchive.Batch{Previous: head.Last, Last: last, Entries: make([]walarchive.Entry, 1)})
	}
	first := testutil.Must(appendEntry(testutil.Must(archive.FindHead(ctx))))
	head := first
	for range 9 {
		head = testutil.Must(appendEntry(head))
	}
	writer := testutil.Must(archive.BeginSnapshot(ctx))
	requireErrorIs(t, writer.AddPart(ctx, "part", []byte("content")), nil)
	testutil.Must(writer.Commit(ctx, walarchive.SnapshotInfo{Generation: 1, Index: 5}))

	_, err := appendEntry(first)
	requireErrorIs(t, err, walarchive.ErrHeadChanged)
	_, err = archive.ReadLog(ctx, 1, 1, 1<<20)
	requireErrorIs(t, err, walarchive.ErrPruned)
	if batch, err := archive.ReadLog(ctx, 1, 5, 1<<20); err != nil || batch.Previous.Index != 5 || batch.Last != head.Last {
		t.Errorf("batch = %+v, %v, expected the entries 6 to 10", batch, err)
	}
	requireErrorIs(t, errors.Join(archive.CheckHead(ctx, head), archive.NewScrubber(0).Step(ctx)), nil)
}
