// Package loggen generates large logs for tests and benchmarks. Every entry is built and every
// hash is computed, also for the prefix that is not kept.
package loggen

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// Job describes a log to generate.
type Job struct {
	Source *EntrySource
	Size   uint64
	// KeepCount is the least number of newest entries that are stored. Older segments are pruned.
	KeepCount   uint64
	WorkerCount int

	// DoneCount is the number of entries hashed so far. It may be read during Run.
	DoneCount atomic.Uint64
}

// Run fills the empty store and synchronizes it.
func (j *Job) Run(ctx context.Context, store *tilestore.Store) error {
	if store.Size() != 0 {
		return fmt.Errorf("the store already has %d entries", store.Size())
	}
	prunedCount := (j.Size - min(j.Size, j.KeepCount)) / store.SegmentSize()
	roots := make([]mtc.Hash, prunedCount)
	err := j.runWorkers(ctx, 0, prunedCount, func(worker *worker, number uint64) {
		roots[number] = worker.hashSegment(number*store.SegmentSize(), store.SegmentSize())
	})
	if err == nil && prunedCount > 0 {
		err = store.SkipTo(roots)
	}
	if err == nil {
		err = j.appendFullTiles(ctx, store)
	}
	if err != nil {
		return err
	}
	entries := j.Source.Generate(&EntryBuffer{}, store.Size(), j.Size)
	j.DoneCount.Add(uint64(len(entries)))
	return errors.Join(store.Append(store.Size(), entries, tilestore.HashEntries(entries)), store.Sync())
}

// builtTile is the input of Store.AppendBundle.
type builtTile struct {
	compressed []byte
	leafHashes []mtc.Hash
}

// appendFullTiles builds one batch of tiles while the store writes the previous one.
func (j *Job) appendFullTiles(ctx context.Context, store *tilestore.Store) error {
	const batchTileCount = 2048
	batches := make(chan []builtTile)
	group, ctx := errgroup.WithContext(ctx)
	firstTile, endTile := store.Size()/tilestore.TileWidth, j.Size/tilestore.TileWidth
	group.Go(func() error {
		defer close(batches)
		for start := firstTile; start < endTile; start += batchTileCount {
			batch := make([]builtTile, min(batchTileCount, endTile-start))
			err := j.runWorkers(ctx, start, start+uint64(len(batch)), func(worker *worker, tileIndex uint64) {
				batch[tileIndex-start] = worker.buildTile(tileIndex)
			})
			if err != nil {
				return err
			}
			select {
			case batches <- batch:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		for batch := range batches {
			for _, tile := range batch {
				if err := store.AppendBundle(store.Size(), tile.compressed, tile.leafHashes); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return group.Wait()
}

// runWorkers calls work for each number in [start, end), in parallel.
func (j *Job) runWorkers(ctx context.Context, start, end uint64, work func(*worker, uint64)) error {
	var group errgroup.Group
	var takenCount atomic.Uint64
	for range max(1, j.WorkerCount) {
		group.Go(func() error {
			worker := &worker{job: j}
			for ctx.Err() == nil {
				number := start + takenCount.Add(1) - 1
				if number >= end {
					return nil
				}
				work(worker, number)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// worker contains the buffers of one goroutine.
type worker struct {
	job     *Job
	entries EntryBuffer
	bundle  []byte
}

func (w *worker) hashSegment(start, size uint64) mtc.Hash {
	tileRoots := make([]mtc.Hash, size/tilestore.TileWidth)
	var leafHashes [tilestore.TileWidth]mtc.Hash
	for tile := range tileRoots {
		first := start + uint64(tile)*tilestore.TileWidth
		for i, entry := range w.job.Source.Generate(&w.entries, first, first+tilestore.TileWidth) {
			leafHashes[i] = mtc.HashLeaf(entry)
		}
		tileRoots[tile] = mtc.HashLeaves(leafHashes[:])
	}
	w.job.DoneCount.Add(size)
	return mtc.HashLeaves(tileRoots)
}

func (w *worker) buildTile(tileIndex uint64) builtTile {
	entries := w.job.Source.Generate(&w.entries, tileIndex*tilestore.TileWidth, (tileIndex+1)*tilestore.TileWidth)
	w.bundle = tilestore.EncodeBundle(w.bundle[:0], entries)
	w.job.DoneCount.Add(tilestore.TileWidth)
	return builtTile{tilestore.AppendGzipMember(make([]byte, 0, len(w.bundle)/4), w.bundle), tilestore.HashEntries(entries)}
}
