package statedb

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tuning"
)

var agedFileCount = flag.Int("aged-files", 1000, "the number of files in BenchmarkAgedDatabase; a shard has about 700 for each GB")

func readHeapMiB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

func makeAgedKey(number int) []byte {
	return binary.BigEndian.AppendUint64([]byte("table-epoch"), uint64(number))
}

// createAgedDatabase returns the directory of a closed database with fileCount files, each of which has one record.
func createAgedDatabase(t testing.TB, config Config, fileCount int) string {
	directory, sourceDirectory := t.TempDir(), t.TempDir()
	db := testutil.Must(Open(config, NewFence(unsyncedFS{vfs.Default}, func(error) {}), directory, true))
	var paths []string
	for number := range fileCount {
		paths = append(paths, filepath.Join(sourceDirectory, fmt.Sprint(number)))
		file := testutil.Must(unsyncedFS{vfs.Default}.Create(paths[len(paths)-1], vfs.WriteCategoryUnspecified))
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), db.options.MakeWriterOptions(0, db.Pebble.TableFormat()))
		testutil.RequireNoError(t, writer.Set(makeAgedKey(number), nil))
		testutil.RequireNoError(t, writer.Close())
		if len(paths) == 1000 || number == fileCount-1 {
			testutil.RequireNoError(t, db.Pebble.Ingest(context.Background(), paths))
			paths = nil
		}
	}
	testutil.RequireNoError(t, db.Close())
	return directory
}

// The allocations of a start stand for its time (journal/shard-age.md).
func TestKnownIssueRestartTimeGrowsWithTheShard(t *testing.T) {
	config := Config{Logger: slog.New(slog.DiscardHandler), IsBuffered: true, Tune: func(options *pebble.Options) { options.DisableTableStats = true }}
	countAllocations := func(fileCount int) float64 {
		directory := createAgedDatabase(t, config, fileCount)
		return testing.AllocsPerRun(1, func() {
			db := testutil.Must(Open(config, NewFence(unsyncedFS{vfs.Default}, func(error) {}), directory, false))
			testutil.RequireNoError(t, errors.Join(db.Buffer.LoadBounds(), db.Close()))
		})
	}
	var violation error
	if factor := countAllocations(1000) / countAllocations(100); factor > 1.3 {
		violation = fmt.Errorf("a start with 10 times the files allocates %.1f times the objects, expected at most 1.3", factor)
	}
	testutil.ExpectFailure(t, violation, `a start with 10 times the files allocates ([\d.]+) times the objects, expected at most 1\.3`, testutil.Severity{Min: 4, Max: 12})
}

// BenchmarkAgedDatabase reports the costs that follow the number of a shard's files.
func BenchmarkAgedDatabase(b *testing.B) {
	config := Config{Logger: slog.New(slog.DiscardHandler), IsBuffered: true}
	directory := createAgedDatabase(b, config, *agedFileCount)

	measure := func(name string, work func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		startCPU := tuning.ReadCPUTime()
		work()
		b.ReportMetric(float64((tuning.ReadCPUTime() - startCPU).Milliseconds()), name+"-cpu-ms")
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/(1<<20), name+"-allocated-MiB")
	}
	var db *DB
	startHeap := readHeapMiB()
	measure("open", func() {
		db = testutil.Must(Open(config, NewFence(vfs.Default, func(error) {}), directory, false))
		testutil.RequireNoError(b, db.Buffer.LoadBounds())
	})
	defer db.Close()
	measure("statistics", func() {
		for !db.Pebble.Metrics().Table.InitialStatsCollectionComplete {
			time.Sleep(time.Second)
		}
	})
	b.ReportMetric(readHeapMiB()-startHeap, "heap-MiB")
	measure("flush", func() {
		testutil.RequireNoError(b, db.Buffer.Update(func() error { db.Buffer.Set(makeAgedKey(*agedFileCount), nil); return nil }))
		testutil.RequireNoError(b, db.Flush())
	})
	measure("names", func() { db.FindMissingFile() })
	measure("list", func() { _, _ = ListTables(db.Pebble) })
}

// unsyncedFS creates files whose synchronization does nothing.
type unsyncedFS struct{ vfs.FS }

func (f unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return unsyncedFile{file}, err
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }
