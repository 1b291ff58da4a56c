package s3archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minio-go/v7"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/s3archive"
	"heliotrope.example/mtca/internal/tilestore/s3archive/s3test"
	"heliotrope.example/mtca/internal/tilestore/storetest"
)

func newArchive(t *testing.T, config s3archive.Config, prefix string) *s3archive.Archive {
	t.Helper()
	config.CacheBytes = 1 << 20
	bucket, err := s3archive.NewBucket(config)
	testutil.RequireNoError(t, err)
	return bucket.NewArchive(prefix)
}

// startRangeServer responds to every read with the same body and Content-Range, and accepts every write.
func startRangeServer(t *testing.T, contentRange string) *s3archive.Archive {
	return startServer(t, func(w http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if contentRange != "" {
			w.Header().Set("Content-Range", contentRange)
			w.WriteHeader(http.StatusPartialContent)
		}
		_, _ = w.Write([]byte("0123456789"))
	})
}

func startServer(t *testing.T, handler http.HandlerFunc) *s3archive.Archive {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return newArchive(t, s3archive.Config{Endpoint: server.URL, Region: "test", Bucket: "bucket", AccessKeyID: "key", SecretAccessKey: "secret"}, "node")
}

func TestResponseWithAnotherRangeIsNotData(t *testing.T) {
	const unsupported = "must support range requests"
	for contentRange, expected := range map[string]string{
		"": unsupported, "bytes 0-9/100": unsupported, "bytes 20-24/100": unsupported, "bytes 20-24/25": "EOF",
		"bytes 20-29/100": "<nil>", "bytes 20-29/*": "<nil>",
	} {
		if err := startRangeServer(t, contentRange).ReadAt("a", make([]byte, 10), 20); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("Content-Range %q: error is %v, expected %s", contentRange, err, expected)
		}
	}
}

func TestOnlyAnS3ErrorDocumentMeansThatAnObjectIsMissing(t *testing.T) {
	for body, isMissing := range map[string]bool{
		"": false, "default backend - 404": false, "<html><body>Not Found</body></html>": false,
		"<Error><Code>NoSuchBucket</Code></Error>": false, "<Error><Code>NoSuchKey</Code></Error>": true,
	} {
		archive := startServer(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, http.StatusNotFound) })
		if err := archive.ReadAt("a", make([]byte, 1), 0); err == nil || errors.Is(err, fs.ErrNotExist) != isMissing {
			t.Errorf("status 404 with the body %q: error is %v", body, err)
		}
	}
}

// The response takes 12 s, and the read timeout is 10 s.
func TestSlowRangeOutlastsTheReadTimeout(t *testing.T) {
	t.Parallel()
	const partSize, partCount = 128 << 10, 12
	archive := startServer(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Range", fmt.Sprintf("bytes 0-%d/*", partSize*partCount-1))
		w.WriteHeader(http.StatusPartialContent)
		for range partCount {
			time.Sleep(time.Second)
			_, _ = w.Write(make([]byte, partSize))
		}
	})
	testutil.RequireNoError(t, archive.ReadAt("a", make([]byte, partSize*partCount), 0))
}

func TestSegmentsStayLocalIfServerIgnoresRanges(t *testing.T) {
	entries := storetest.NewEntries(t, tilestore.TileWidth)
	store := storetest.Create(t, tilestore.Options{Archive: startRangeServer(t, "")}, entries)
	if err := store.Offload(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "must support range requests") {
		t.Errorf("error is %v, expected one about range requests", err)
	}
	storetest.RequireEntries(t, store, entries)
}

func TestSeaweedFS(t *testing.T) {
	server := s3test.Start(t)
	t.Run("read errors", func(t *testing.T) { testReadErrors(t, server) })
	t.Run("offload, repair and prune", func(t *testing.T) { testStore(t, server) })
	t.Run("outage", func(t *testing.T) { testOutage(t, server) }) // stops the server
}

func testReadErrors(t *testing.T, server *s3test.Server) {
	archive, buffer := newArchive(t, server.Config, "errors"), make([]byte, 4)
	testutil.RequireNoError(t, errors.Join(archive.Put(t.Context(), "a", newObject("0123456789")), archive.ReadAt("a", buffer, 6)))
	if string(buffer) != "6789" {
		t.Errorf("read %q, expected 6789", buffer)
	}
	for _, offset := range []int64{7, 10, 100} {
		if err := archive.ReadAt("a", buffer, offset); !errors.Is(err, io.EOF) {
			t.Errorf("read at offset %d: error is %v, expected io.EOF", offset, err)
		}
	}
	if err := archive.ReadAt("b", buffer, 0); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error is %v, expected fs.ErrNotExist", err)
	}
	config := server.Config
	config.SecretAccessKey = "wrong"
	denied := newArchive(t, config, "errors")
	for _, err := range []error{denied.ReadAt("a", buffer, 0), denied.Put(t.Context(), "a", newObject("0123")), denied.RemoveBefore(t.Context(), "b")} {
		if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
			t.Errorf("error with a wrong secret is %v, expected a temporary one", err)
		}
	}
}

func testStore(t *testing.T, server *s3test.Server) {
	entries, fileSystem := storetest.NewEntries(t, 5*tilestore.TileWidth+7), vfs.NewMem()
	store := storetest.Create(t, tilestore.Options{
		FS: fileSystem, Archive: newArchive(t, server.Config, "node/1"),
		Directory: "/" + storetest.Directory, // Pruning lists the parent, and a MemFS has no ".".
	}, entries)
	testutil.RequireNoError(t, newArchive(t, server.Config, "node/10").Put(t.Context(), "0", newObject("of another store")))
	testutil.RequireNoError(t, store.Offload(t.Context(), 0))
	keys := server.ListKeys(t, "node/1/")
	if local, _ := fileSystem.List(storetest.Directory + "/segments"); len(local) != 0 || len(keys) != 5 {
		t.Fatalf("local files are %v and objects are %v", local, keys)
	}

	_, err := server.Client.PutObject(t.Context(), server.Config.Bucket, keys[3], bytes.NewReader(make([]byte, 1<<16)), 1<<16, minio.PutObjectOptions{})
	testutil.RequireNoError(t, err)
	if _, err := store.ReadEntries(0, store.Size()); !errors.Is(err, tilestore.ErrCorrupt) {
		t.Fatalf("error is %v after an object was corrupted, expected ErrCorrupt", err)
	}
	testutil.RequireNoError(t, store.Repairer.RepairSegment(3, storetest.Create(t, tilestore.Options{}, entries).ReadBundle))
	testutil.RequireNoError(t, store.Offload(t.Context(), 0))
	storetest.RequireEntries(t, store, entries)

	testutil.RequireNoError(t, store.Prune(t.Context(), 2*tilestore.TileWidth))
	if remaining := server.ListKeys(t, "node/"); !slices.Equal(remaining, append(keys[2:], "node/1/pruned", "node/10/0")) {
		t.Errorf("objects after pruning are %v", remaining)
	}
	if corrupt, err := store.Check(t.Context(), func(uint64) {}); corrupt != nil || err != nil {
		t.Errorf("corrupt segments are %v, error %v", corrupt, err)
	}
}

func testOutage(t *testing.T, server *s3test.Server) {
	entries := storetest.NewEntries(t, 3*tilestore.TileWidth)
	store := storetest.Create(t, tilestore.Options{Archive: newArchive(t, server.Config, "outage")}, entries[:2*tilestore.TileWidth])
	testutil.RequireNoError(t, store.Offload(t.Context(), 0))
	_, err := store.ReadBundle(0)
	testutil.RequireNoError(t, errors.Join(err, server.Process.Kill()))
	_, _ = server.Process.Wait()

	added := entries[store.Size():]
	testutil.RequireNoError(t, errors.Join(store.Append(store.Size(), added, tilestore.HashEntries(added)), store.Sync()))
	if store.Offload(t.Context(), 0) == nil {
		t.Error("Offload succeeded during an outage")
	}
	for tileIndex, isReadable := range []bool{true /* cached */, false, true /* local */} {
		if _, err := store.ReadBundle(uint64(tileIndex)); (err == nil) != isReadable || errors.Is(err, tilestore.ErrCorrupt) {
			t.Errorf("bundle %d: error is %v", tileIndex, err)
		}
	}
}

func newObject(contents string) *io.SectionReader {
	return io.NewSectionReader(strings.NewReader(contents), 0, int64(len(contents)))
}

func TestCanceledReadEndsWithoutReportingCorruption(t *testing.T) {
	buckets := make(chan *s3archive.Bucket, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		(<-buckets).CancelReads()
		<-request.Context().Done()
	}))
	defer server.Close()
	bucket := testutil.Must(s3archive.NewBucket(s3archive.Config{Endpoint: server.URL, Region: "test", Bucket: "bucket"}))
	buckets <- bucket
	first := bucket.NewArchive("node").ReadAt("a", make([]byte, 1), 0)
	server.Close()
	for _, err := range []error{first, bucket.NewArchive("node").ReadAt("b", make([]byte, 1), 0)} {
		if !strings.Contains(fmt.Sprint(err), "context canceled") || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
			t.Errorf("the error is %v, expected a cancellation", err)
		}
	}
}

func TestProbeEvictsTheCachedRangesOfItsObject(t *testing.T) {
	var requestCount atomic.Int32
	archive := startServer(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Range", "bytes 0-0/1")
		w.WriteHeader(http.StatusPartialContent)
		_, _ = w.Write([]byte{byte(requestCount.Add(1))})
	})
	buffer := make([]byte, 1)
	if err := errors.Join(archive.ReadAt("a", buffer, 0), archive.Probe(t.Context(), "a"), archive.ReadAt("a", buffer, 0)); err != nil || buffer[0] != 3 {
		t.Errorf("the last read has response %d, expected 3; error %v", buffer[0], err)
	}
}
