package logstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// fetchTimeout leaves a group caller time to try every member.
const fetchTimeout = 10 * time.Second

// Copier fills a store from other nodes. Its methods work off the loop and call done on it. The
// caller runs one at a time. A failed copy keeps what it has stored, so a retry continues there.
type Copier struct {
	Loop   eventloop.Loop
	Source rpc.Caller // any node that serves FetchEntries and FetchBatches
	Store  *Store

	canceled     bool
	cancelImport context.CancelFunc
}

// Cancel, on the loop, makes the operation in progress and all later ones fail.
func (c *Copier) Cancel() {
	c.canceled = true
	if c.cancelImport != nil {
		c.cancelImport()
	}
}

// Target is the committed state of one log.
type Target struct {
	Size          uint64
	Root          mtc.Hash
	CertifiedSize uint64 // where the last batch record ends
	ExpiredSize   uint64 // where the first needed batch record starts
	// MayHaveLaterDeletions tells CheckBatches that ExpiredSize is only a lower bound.
	MayHaveLaterDeletions bool
	// ReplacementStarts has the indexes from which restores have replaced the batch records. A copy deletes the stored ones from there.
	ReplacementStarts []uint64
}

// ListTargets returns what a reader with heads must store.
func ListTargets(heads []sequencerapi.LogHead) []Target {
	targets := make([]Target, len(heads))
	for i, head := range heads {
		targets[i] = Target{Size: head.Size, Root: head.Root, CertifiedSize: head.Size, ExpiredSize: head.ExpiredSize}
	}
	return targets
}

// Copy extends log number n to at least targets[n-1] and synchronizes the store. If the stored log
// is not consistent with its target, the error is tilestore.ErrConflict. If the source has pruned the end
// of a target, it is tilestore.ErrPruned.
func (c *Copier) Copy(targets []Target, done func(error)) { c.copyLog(1, targets, done) }

func (c *Copier) copyLog(number uint16, targets []Target, done func(error)) {
	if int(number) > len(targets) {
		c.run(c.Store.Sync, done)
		return
	}
	target := targets[number-1]
	var log *Log
	runSteps(done,
		func(next func(error)) {
			c.run(func() (err error) {
				if log, err = c.Store.OpenLog(number); err != nil {
					return err
				}
				if err := c.Store.deleteUncommittedBatches(log, target); err != nil {
					return err
				}
				return log.Batches.DeleteBefore(min(target.ExpiredSize, log.Batches.End())) // The entries may need the space.
			}, next)
		},
		func(next func(error)) { c.copyEntries(log, target, next) },
		func(next func(error)) {
			c.run(func() error {
				return errors.Join(log.VerifyRoot(target.Size, target.Root), log.Batches.DeleteBefore(target.ExpiredSize))
			}, next)
		},
		func(next func(error)) {
			c.fetchBatches(log, log.Batches.End(), target.CertifiedSize, log.replaceBatch, log.Batches.DeleteBefore, next)
		},
		func(next func(error)) { c.copyLog(number+1, targets, next) },
	)
}

// replaceBatch appends record in place of those that it overlaps, which a restored sequencer has not
// seen. If that leaves a gap, it fails, and the next copy starts earlier.
func (l *Log) replaceBatch(record *sequencerapi.BatchRecord) error {
	if end := l.Batches.End(); record.Start < end && end < record.End {
		if err := l.Batches.DeleteFrom(record.Start); err != nil {
			return err
		}
	}
	return l.Batches.Append(record)
}

// runSteps runs asynchronous steps in order until one fails.
func runSteps(done func(error), steps ...func(next func(error))) {
	if len(steps) == 0 {
		done(nil)
		return
	}
	steps[0](func(err error) {
		if err != nil {
			done(err)
			return
		}
		runSteps(done, steps[1:]...)
	})
}

// run calls work off the loop.
func (c *Copier) run(work func() error, done func(error)) {
	var err error
	c.Loop.Go(func() { err = work() }, func() { done(err) })
}

// fetchRange requests [start, end) in parts. consume runs off the loop and returns where the next
// part starts.
func fetchRange[Request, Reply any](c *Copier, method *rpc.Method[Request, Reply], start, end uint64,
	newRequest func(start uint64) *Request, consume func(start uint64, reply *Reply) (uint64, error), done func(error),
) {
	if start >= end {
		done(nil)
		return
	}
	if c.canceled {
		done(context.Canceled)
		return
	}
	method.Go(c.Source, newRequest(start), fetchTimeout, func(reply *Reply, err error) {
		var next uint64
		c.Loop.Go(func() {
			if err == nil {
				next, err = consume(start, reply)
			}
			if err == nil && next <= start {
				err = fmt.Errorf("the reply for [%d, %d) is empty", start, end)
			}
		}, func() {
			if err != nil {
				done(err)
				return
			}
			fetchRange(c, method, next, end, newRequest, consume, done)
		})
	})
}

func (c *Copier) fetchEntries(log *Log, start, treeSize uint64, consume func(uint64, *sequencerapi.EntriesReply) (uint64, error), done func(error)) {
	fetchRange(c, sequencerapi.FetchEntries, start, treeSize, func(start uint64) *sequencerapi.EntriesRequest {
		return &sequencerapi.EntriesRequest{LogNumber: log.Number, Start: start, TreeSize: treeSize}
	}, consume, done)
}

// fetchBatches passes the verified records in [start, end) to consume, off the loop. If the source says
// that some have expired, it calls skipExpired with their end, and continues there.
func (c *Copier) fetchBatches(log *Log, start, end uint64, consume func(*sequencerapi.BatchRecord) error,
	skipExpired func(uint64) error, done func(error),
) {
	fetchRange(c, sequencerapi.FetchBatches, start, end, func(start uint64) *sequencerapi.BatchesRequest {
		return &sequencerapi.BatchesRequest{LogNumber: log.Number, Start: start, End: end, AcceptsExpiredSize: true}
	}, func(next uint64, reply *sequencerapi.BatchList) (uint64, error) {
		if reply.ExpiredSize > next {
			return reply.ExpiredSize, skipExpired(reply.ExpiredSize)
		}
		for i := range reply.Records {
			record := &reply.Records[i]
			if err := log.verifyRetainedBatch(record); err != nil {
				return 0, err
			}
			if err := consume(record); err != nil {
				return 0, err
			}
			next = record.End
		}
		return next, nil
	}, done)
}

// verifyRetainedBatch accepts a record that has outlived its entries, whose certificates have then long expired.
func (l *Log) verifyRetainedBatch(record *sequencerapi.BatchRecord) error {
	err := l.VerifyBatch(record)
	if errors.Is(err, tilestore.ErrPruned) && !errors.Is(err, tilestore.ErrConflict) {
		return nil
	}
	return err
}

func (c *Copier) copyEntries(log *Log, target Target, done func(error)) {
	c.fetchEntries(log, log.Tiles.Size(), target.Size, func(start uint64, reply *sequencerapi.EntriesReply) (uint64, error) {
		if len(reply.SegmentRoots) > 0 {
			return log.skipPruned(reply, target)
		}
		return log.appendVerified(start, reply, target)
	}, done)
}

// skipPruned adopts the segment roots of reply if they lead to the target's root.
func (l *Log) skipPruned(reply *sequencerapi.EntriesReply, target Target) (end uint64, err error) {
	if end, err = l.VerifySegmentRoots(reply, target); err != nil {
		return 0, err
	}
	return end, l.Tiles.SkipTo(reply.SegmentRoots)
}

// VerifySegmentRoots returns the end of the segments of reply if their roots lead to the target's root.
func (l *Log) VerifySegmentRoots(reply *sequencerapi.EntriesReply, target Target) (end uint64, err error) {
	end = uint64(len(reply.SegmentRoots)) * l.Tiles.SegmentSize()
	if end > target.Size {
		return 0, fmt.Errorf("%w: the source has log %d from index %d, beyond the target size %d", tilestore.ErrPruned, l.Number, end, target.Size)
	}
	if err := mtc.VerifyConsistencyProof(mtc.Subtree{End: end}, mtc.HashLeaves(reply.SegmentRoots), target.Size, target.Root, reply.Proof); err != nil {
		return 0, fmt.Errorf("pruned segments of log %d: %w", l.Number, err)
	}
	return end, nil
}

// appendVerified appends the entries of reply at start if they lead to the target's root. The check
// comes first because an append cannot be undone.
func (l *Log) appendVerified(start uint64, reply *sequencerapi.EntriesReply, target Target) (end uint64, err error) {
	tileHashes := make([][]mtc.Hash, len(reply.Tiles))
	extended := extendedTree{stored: l.Tiles, storedSize: start}
	for i, tile := range reply.Tiles {
		entries, err := decodeTile(tile)
		if err != nil {
			return 0, err
		}
		tileHashes[i] = tilestore.HashEntries(entries)
		extended.leafHashes = append(extended.leafHashes, tileHashes[i]...)
	}
	if err := extended.verifyConsistency(target.Size, target.Root, reply.Proof); err != nil {
		return 0, fmt.Errorf("entries of log %d from index %d: %w", l.Number, start, err)
	}
	return l.appendTiles(start, reply.Tiles, tileHashes)
}

// appendTiles appends verified tiles at start. tileHashes has the leaf hashes of each.
func (l *Log) appendTiles(start uint64, tiles []sequencerapi.EntryTile, tileHashes [][]mtc.Hash) (end uint64, err error) {
	end = start
	for i, tile := range tiles {
		if len(tile.Bundle) > 0 {
			err = l.Tiles.AppendBundle(end, tile.Bundle, tileHashes[i])
		} else {
			err = l.Tiles.Append(end, tile.Entries, tileHashes[i])
		}
		if err != nil {
			return 0, err
		}
		end += uint64(len(tileHashes[i]))
	}
	return end, nil
}

// extendedTree is the tree of the first storedSize entries of a store, followed by leafHashes.
type extendedTree struct {
	stored     mtc.HashReader
	storedSize uint64
	leafHashes []mtc.Hash
}

// ReadHash implements mtc.HashReader.
func (t extendedTree) ReadHash(level int, index uint64) (mtc.Hash, error) {
	start, end := index<<level, (index+1)<<level
	if end <= t.storedSize {
		return t.stored.ReadHash(level, index)
	}
	if start >= t.storedSize {
		return mtc.HashLeaves(t.leafHashes[start-t.storedSize : end-t.storedSize]), nil
	}
	left, leftErr := t.ReadHash(level-1, 2*index)
	right, rightErr := t.ReadHash(level-1, 2*index+1)
	return mtc.HashChildren(left, right), errors.Join(leftErr, rightErr)
}

func (t extendedTree) verifyConsistency(treeSize uint64, root mtc.Hash, proof []mtc.Hash) error {
	prefix := mtc.Subtree{End: t.storedSize + uint64(len(t.leafHashes))}
	hash, err := mtc.HashSubtree(t, prefix)
	if err != nil {
		return err
	}
	if err := mtc.VerifyConsistencyProof(prefix, hash, treeSize, root, proof); err != nil {
		return fmt.Errorf("%w: %w", tilestore.ErrConflict, err)
	}
	return nil
}
