package statedb

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"testing"
	"time"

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

// BenchmarkAgedDatabase reports the costs that follow the number of a shard's files, each of which has one record here.
func BenchmarkAgedDatabase(b *testing.B) {
	directory, sourceDirectory, config := b.TempDir(), b.TempDir(), Config{Logger: slog.New(slog.DiscardHandler), IsBuffered: true}
	makeKey := func(number int) []byte { return binary.BigEndian.AppendUint64([]byte("table-epoch"), uint64(number)) }
	db := testutil.Must(Open(config, NewFence(unsyncedFS{vfs.Default}, func(error) {}), directory, true))
	var paths []string
	for number := range *agedFileCount {
		paths = append(paths, filepath.Join(sourceDirectory, fmt.Sprint(number)))
		file := testutil.Must(unsyncedFS{vfs.Default}.Create(paths[len(paths)-1], vfs.WriteCategoryUnspecified))
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), db.options.MakeWriterOptions(0, db.Pebble.TableFormat()))
		testutil.RequireNoError(b, writer.Set(makeKey(number), nil))
		testutil.RequireNoError(b, writer.Close())
		if len(paths) == 1000 || number == *agedFileCount-1 {
			testutil.RequireNoError(b, db.Pebble.Ingest(context.Background(), paths))
			paths = nil
		}
	}
	testutil.RequireNoError(b, db.Close())

	measure := func(name string, work func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		startCPU := tuning.ReadCPUTime()
		work()
		b.ReportMetric(float64((tuning.ReadCPUTime() - startCPU).Milliseconds()), name+"-cpu-ms")
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/(1<<20), name+"-allocated-MiB")
	}
	db = nil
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
		testutil.RequireNoError(b, db.Buffer.Update(func() error { db.Buffer.Set(makeKey(*agedFileCount), nil); return nil }))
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
