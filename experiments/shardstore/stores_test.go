package shardstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tuning"
	"heliotrope.example/mtca/internal/writebuffer"
)

var orderCount = flag.Int("orders", 1_000_000, "the number of orders in BenchmarkStores")

func TestAppendStoreMatchesAMapAcrossRestarts(t *testing.T) {
	directory, random, expected := t.TempDir(), rand.New(rand.NewPCG(1, 1)), map[string][]byte{}
	s := testutil.Must(Open(directory, 1000))
	for step := range 5000 {
		key := fmt.Sprint(random.IntN(2000))
		if actual := testutil.Must(s.Get([]byte(key))); !bytes.Equal(actual, expected[key]) {
			t.Fatalf("step %d: key %s has %d bytes, expected %d others", step, key, len(actual), len(expected[key]))
		}
		expected[key] = bytes.Repeat([]byte{byte(step)}, 1+random.IntN(2*firstReadBytes))
		testutil.RequireNoError(t, errors.Join(s.Set([]byte(key), expected[key]), s.Commit()))
		if step%700 == 0 {
			testutil.Must(s.output.WriteString("a torn write"))
			testutil.RequireNoError(t, s.Close())
			s = testutil.Must(Open(directory, 1000))
		}
	}
	testutil.RequireNoError(t, errors.Join(s.ExpireOldest(), s.Close()))
	if _, err := os.Stat(filepath.Join(directory, "00000000.records")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the expired file has the error %v", err)
	}
}

type store interface {
	Set(key, value []byte) error
	Commit() error
	Get(key []byte) ([]byte, error)
	Close() error
}

// pebbleStore writes through its buffer, or without one through indexed batches. The options are those of package raftgroup.
type pebbleStore struct {
	db     *pebble.DB
	batch  *pebble.Batch
	buffer *writebuffer.Buffer
}

func openPebble(directory string, isBuffered bool) *pebbleStore {
	options := &pebble.Options{
		CacheSize: 256 << 20, MemTableSize: 32 << 20, L0CompactionThreshold: 4, L0StopWritesThreshold: 1000, LBaseMaxBytes: 256 << 20,
		DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6, MaxOpenFiles: 4000,
	}
	options.TargetFileSizes[0], options.Levels[0].FilterPolicy = 8<<20, bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.SpanPolicyFunc = func(startKey []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, []byte{startKey[0] + 1}, nil
	}
	if isBuffered {
		options.CacheSize, options.LBaseMaxBytes, options.Levels[0].BlockSize, options.Levels[0].IndexBlockSize = 128<<20, 32<<20, 2<<10, 4<<10
	}
	options.EnsureDefaults()
	s := &pebbleStore{db: testutil.Must(pebble.Open(directory, options))}
	if isBuffered {
		s.buffer = writebuffer.New(s.db, options, directory)
	} else {
		s.batch = s.db.NewIndexedBatch()
	}
	return s
}

func (s *pebbleStore) Set(key, value []byte) error {
	if s.buffer == nil {
		return s.batch.Set(key, value, nil)
	}
	s.buffer.Set(key, value)
	return nil
}

func (s *pebbleStore) Commit() error {
	if s.buffer == nil {
		defer s.batch.Reset()
		return s.batch.Commit(pebble.NoSync)
	}
	if err := s.buffer.Update(func() error { return nil }); err != nil || s.buffer.Size() < 24<<20 {
		return err
	}
	return s.buffer.Flush()
}

func (s *pebbleStore) Get(key []byte) ([]byte, error) {
	if s.buffer == nil {
		return writebuffer.View{Flushed: s.db}.Get(key)
	}
	return s.buffer.Get(key)
}

func (s *pebbleStore) Close() error {
	if s.buffer == nil {
		return errors.Join(s.db.Flush(), s.db.Close())
	}
	return errors.Join(s.buffer.Flush(), s.db.Close())
}

// recordShape describes a table of a shard under the storm mix, with the mean sizes of a population.
type recordShape struct {
	table                   byte
	countPerOrder           int
	valueBytes, randomBytes int
	// The keys of groupSize consecutive orders are in random order.
	groupSize int
}

var (
	issuanceShape, accountShape = recordShape{'i', 1, 915, 370, 1}, recordShape{'a', 1, 80, 70, 1 << 30}
	shapes                      = []recordShape{
		issuanceShape, accountShape, {'o', 4, 85, 20, 1}, {'C', 2, 28, 16, 2048}, {'N', 1, 21, 12, 4096}, {'R', 1, 18, 16, 4096},
		{'l', 1, 1, 0, 1 << 18}, {'n', 1, 16, 0, 2000},
	}
)

func (r recordShape) makeKey(order, part int) []byte {
	key := binary.BigEndian.AppendUint32([]byte{r.table}, uint32(order/r.groupSize))
	return append(binary.BigEndian.AppendUint64(key, uint64(order)*0x9e3779b97f4a7c15), byte(part))
}

// BenchmarkStores writes -orders orders to one replica, restarts it, and reads random issuance records and accounts.
func BenchmarkStores(b *testing.B) {
	const readCount, entrySize, slotCount = 200_000, 40, 1 << 22
	for _, design := range []struct {
		name string
		open func(directory string) store
	}{
		{"memtable", func(directory string) store { return openPebble(directory, false) }},
		{"buffer", func(directory string) store { return openPebble(directory, true) }},
		{"append", func(directory string) store { return testutil.Must(Open(directory, slotCount)) }},
	} {
		b.Run(design.name, func(b *testing.B) {
			reportCPUTime := func(unit string, count int, work func()) {
				startCPU := tuning.ReadCPUTime()
				work()
				b.ReportMetric((tuning.ReadCPUTime()-startCPU).Seconds()*1e6/float64(count), unit)
			}
			directory, source, value := b.TempDir(), rand.NewChaCha8([32]byte{}), make([]byte, 1000)
			testutil.Must(source.Read(value))
			s := design.open(directory)
			reportCPUTime("write-us/order", *orderCount, func() {
				for order := range *orderCount {
					for _, shape := range shapes {
						for part := range shape.countPerOrder {
							testutil.Must(source.Read(value[:shape.randomBytes]))
							testutil.RequireNoError(b, s.Set(shape.makeKey(order, part), value[:shape.valueBytes]))
						}
					}
					if (order+1)%entrySize == 0 {
						testutil.RequireNoError(b, s.Commit())
					}
				}
				testutil.RequireNoError(b, errors.Join(s.Commit(), s.Close()))
			})
			startTime := time.Now()
			s = design.open(directory)
			defer s.Close()
			b.ReportMetric(time.Since(startTime).Seconds(), "open-s")
			for unit, shape := range map[string]recordShape{"issuance-us": issuanceShape, "account-us": accountShape} {
				reportCPUTime(unit, readCount, func() {
					for range readCount {
						if stored := testutil.Must(s.Get(shape.makeKey(rand.IntN(*orderCount), 0))); len(stored) != shape.valueBytes {
							b.Fatalf("a record has %d bytes, expected %d", len(stored), shape.valueBytes)
						}
					}
				})
			}
			var diskBytes int64
			for _, entry := range testutil.Must(os.ReadDir(directory)) {
				if info, err := entry.Info(); err == nil { // A compaction may delete a file.
					diskBytes += info.Size()
				}
			}
			b.ReportMetric(float64(diskBytes)/float64(*orderCount), "disk-B/order")
		})
	}
}
