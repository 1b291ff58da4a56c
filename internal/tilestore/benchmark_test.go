package tilestore_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tuning"
	"heliotrope.example/mtca/mtc"
)

// largeLogVariable names the directory of a log from `mtca-sim generate-log`.
const largeLogVariable = "MTCA_BENCHMARK_LOG"

const smallLogSize = 1_000_000

func openBenchmarkStore(b *testing.B, fs vfs.FS, directory string) *tilestore.Store {
	store, err := tilestore.Open(tilestore.Options{FS: fs, Directory: directory})
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { _ = store.Close() })
	return store
}

func newEntrySource(b *testing.B, size uint64) *loggen.EntrySource {
	caID, _ := mtc.ParseTrustAnchorID("32473.1")
	source, err := loggen.NewEntrySource(caID, size, time.Now())
	testutil.RequireNoError(b, err)
	return source
}

// runOnLogs runs a benchmark on a log of a million entries, and on the large log if there is one.
func runOnLogs(b *testing.B, run func(b *testing.B, directory string)) {
	directory, job := b.TempDir(), loggen.Job{Source: newEntrySource(b, smallLogSize), Size: smallLogSize, KeepCount: smallLogSize}
	testutil.RequireNoError(b, job.Run(b.Context(), openBenchmarkStore(b, vfs.Default, directory)))
	b.Run("log=million", func(b *testing.B) { run(b, directory) })
	if large := os.Getenv(largeLogVariable); large != "" {
		b.Run("log=large", func(b *testing.B) { run(b, large) })
	}
}

// proveFunc returns the inclusion proof of an entry in the whole tree.
type proveFunc func(index uint64) ([]mtc.Hash, error)

func newStoreProver(store *tilestore.Store) proveFunc {
	return func(index uint64) ([]mtc.Hash, error) {
		return store.ProveInclusion(mtc.Subtree{End: store.Size()}, index)
	}
}

// measureProofs times proofs at random indexes among the last entryCount, and then verifies up to 1,000 of them.
func measureProofs(b *testing.B, store *tilestore.Store, entryCount uint64, prove proveFunc) {
	start, tree, samples := store.Size()-entryCount, mtc.Subtree{End: store.Size()}, map[uint64][]mtc.Hash{}
	startCPUTime := tuning.ReadCPUTime()
	for b.Loop() {
		index := start + rand.Uint64N(tree.End-start)
		proof, err := prove(index)
		testutil.RequireNoError(b, err)
		if len(samples) < 1000 {
			samples[index] = proof
		}
	}
	b.ReportMetric(float64(b.N)/(tuning.ReadCPUTime()-startCPUTime).Seconds(), "proofs/cpu-s")
	root, err := store.Root(tree.End)
	testutil.RequireNoError(b, err)
	for index, proof := range samples {
		entries, err := store.ReadEntries(index, index+1)
		testutil.RequireNoError(b, err)
		if hash, err := mtc.EvaluateInclusionProof(tree, index, mtc.HashLeaf(entries[0]), proof); err != nil || hash != root {
			b.Fatalf("the proof of index %d is wrong, error %v", index, err)
		}
	}
}

func BenchmarkProveInclusion(b *testing.B) {
	runOnLogs(b, func(b *testing.B, directory string) {
		store := openBenchmarkStore(b, vfs.Default, directory)
		entryCount := store.Size() - store.MinimumIndex()
		b.Run("store", func(b *testing.B) { measureProofs(b, store, entryCount, newStoreProver(store)) })
		if entryCount > smallLogSize { // separates the effect of the tree's size from that of the data's
			b.Run("store-newest-million", func(b *testing.B) { measureProofs(b, store, smallLogSize, newStoreProver(store)) })
		}
		b.Run("TileHashReader", func(b *testing.B) {
			root, err := store.Root(store.Size())
			testutil.RequireNoError(b, err)
			tree := tlog.Tree{N: int64(store.Size()), Hash: tlog.Hash(root)}
			reader := tlog.TileHashReader(tree, tileReader{store})
			measureProofs(b, store, entryCount, func(index uint64) ([]mtc.Hash, error) {
				hashes, err := tlog.ProveRecord(tree.N, int64(index), reader)
				proof := make([]mtc.Hash, len(hashes))
				for i, hash := range hashes {
					proof[i] = mtc.Hash(hash)
				}
				return proof, err
			})
		})
	})
}

// tileReader gives package tlog the tiles of a store.
type tileReader struct{ store *tilestore.Store }

func (tileReader) Height() int                     { return tilestore.TileHeight }
func (tileReader) SaveTiles([]tlog.Tile, [][]byte) {}

func (r tileReader) ReadTiles(tiles []tlog.Tile) ([][]byte, error) {
	data := make([][]byte, len(tiles))
	for i, tile := range tiles {
		start := uint64(tile.N) * tilestore.TileWidth
		var err error
		if data[i], err = r.store.ReadTileHashes(tile.L, start, start+uint64(tile.W)); err != nil {
			return nil, err
		}
	}
	return data, nil
}

func BenchmarkOpen(b *testing.B) {
	runOnLogs(b, func(b *testing.B, directory string) {
		for b.Loop() {
			store, err := tilestore.Open(tilestore.Options{FS: vfs.Default, Directory: directory})
			testutil.RequireNoError(b, err)
			testutil.RequireNoError(b, store.Close())
		}
	})
}

// BenchmarkAppend appends and synchronizes what 250 ms at 500,000 entries per second bring.
func BenchmarkAppend(b *testing.B) {
	const batchSize = 488 * tilestore.TileWidth
	entries := newEntrySource(b, batchSize).Generate(&loggen.EntryBuffer{}, 0, batchSize)
	hashes := tilestore.HashEntries(entries)
	var bundles [][]byte
	for start := 0; start < batchSize; start += tilestore.TileWidth {
		bundles = append(bundles, tilestore.AppendGzipMember(nil, tilestore.EncodeBundle(nil, entries[start:][:tilestore.TileWidth])))
	}
	run := func(name string, appendBatch func(*tilestore.Store) error) {
		b.Run(name, func(b *testing.B) {
			store := openBenchmarkStore(b, vfs.Default, b.TempDir())
			var appendDuration time.Duration
			startCPUTime := tuning.ReadCPUTime()
			for b.Loop() {
				appendCPUTime := tuning.ReadCPUTime()
				testutil.RequireNoError(b, appendBatch(store))
				appendDuration += tuning.ReadCPUTime() - appendCPUTime
				testutil.RequireNoError(b, store.Sync())
			}
			b.ReportMetric(float64(appendDuration.Nanoseconds())/float64(store.Size()), "append-cpu-ns/entry")
			b.ReportMetric(float64((tuning.ReadCPUTime()-startCPUTime).Nanoseconds())/float64(store.Size()), "total-cpu-ns/entry")
		})
	}
	run("entries", func(store *tilestore.Store) error { return store.Append(store.Size(), entries, hashes) })
	run("bundles", func(store *tilestore.Store) (err error) {
		for tile, bundle := range bundles {
			err = errors.Join(err, store.AppendBundle(store.Size(), bundle, hashes[tile*tilestore.TileWidth:][:tilestore.TileWidth]))
		}
		return err
	})
}
