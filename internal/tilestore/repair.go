package tilestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/mtc"
)

var errInvalidBundle = errors.New("invalid entry bundle")

// BundleSource returns a full entry bundle as a gzip stream, like Store.ReadBundle.
type BundleSource func(tileIndex uint64) (compressed []byte, err error)

// Repairer lists the corrupt segments and bundles of a Store, and replaces them from other copies of the log. It is safe for concurrent use.
type Repairer struct {
	segments    *segmentTable
	writer      *logWriter
	repairCount atomic.Uint64
}

// CorruptSegments returns the sealed segments in which a read found corruption that is not repaired.
func (r *Repairer) CorruptSegments() []uint64 {
	_, end := r.segments.getSealedRange() // Open also reports files beyond the log, which nothing reads
	return slices.DeleteFunc(r.segments.files.listCorrupt(), func(number uint64) bool { return number >= end })
}

// RepairCount returns how many segments RepairSegment has made local since Open.
func (r *Repairer) RepairCount() uint64 { return r.repairCount.Load() }

// RepairSegment writes the file of a sealed segment again, from the entries of source. The source
// need not be trusted: entries that do not hash to the segment's root give ErrConflict.
func (r *Repairer) RepairSegment(number uint64, source BundleSource) error {
	roots := r.segments.getRoots()
	if number >= uint64(len(roots)) {
		return fmt.Errorf("%w: segment %d, %d are sealed", ErrOutOfRange, number, len(roots))
	}
	repair := r.StartRepair(number)
	for !repair.segment.isComplete() {
		compressed, err := source(repair.segment.getNextTileIndex())
		if err == nil {
			err = repair.AddBundle(compressed)
		}
		if err != nil {
			return errors.Join(fmt.Errorf("repair segment %d: %w", number, err), repair.Close())
		}
	}
	return errors.Join(repair.Commit(), repair.Close())
}

// CorruptBundles returns the indexes of the unsealed tiles whose bundle a read found corrupt in the tail file.
func (r *Repairer) CorruptBundles() []uint64 { return r.segments.listCorruptBundles() }

// RepairBundle replaces a bundle of CorruptBundles by compressed, and writes the tail file again.
// Entries that differ from the stored leaf hashes give ErrConflict.
func (r *Repairer) RepairBundle(tileIndex uint64, compressed []byte) error {
	entries, err := DecodeBundle(compressed)
	if err != nil {
		return fmt.Errorf("%w %d: %w", errInvalidBundle, tileIndex, err)
	}
	leafHashes := HashEntries(entries)
	r.writer.syncMutex.Lock()
	defer r.writer.syncMutex.Unlock()
	bundle := r.segments.findUnsealedBundle(tileIndex)
	if bundle == nil || !bundle.isCorrupt.Load() { // If it was sealed meanwhile, CorruptSegments lists its segment.
		return nil
	}
	expected, err := r.segments.readLeafTile(tileIndex)
	if err != nil {
		return err
	}
	if !slices.Equal(leafHashes, mtc.AppendHashes(nil, expected)) {
		return fmt.Errorf("%w: the source's bundle %d does not match the leaf hashes", ErrConflict, tileIndex)
	}
	bundle.restoreCompressed(slices.Clone(compressed))
	// Recovery: replayTail stops at the corrupt record, so no later entry is durable until the file is replaced.
	err = r.writer.runWrite(func() error { return errors.Join(r.writer.closeTail(), r.writer.writeUnsynced()) })
	bundle.isCorrupt.Store(err != nil)
	return err
}

// HasSegmentFile reports whether a segment has a local file.
func (r *Repairer) HasSegmentFile(number uint64) bool {
	return !durablefile.IsMissing(r.writer.directory.fs, r.segments.files.directory.join(formatSegmentName(number)))
}

// ProbeSegment lists a sealed segment in CorruptSegments if it has neither a file nor an object.
func (r *Repairer) ProbeSegment(ctx context.Context, number uint64) error {
	err := fs.ErrNotExist
	if !r.segments.files.evictUnlessDeleted(number) {
		err = r.segments.files.readLocal(number, make([]byte, 1), 0)
	}
	if r.segments.files.archive != nil && errors.Is(err, fs.ErrNotExist) {
		err = r.segments.files.describeArchiveError(number, r.segments.files.archive.Probe(ctx, formatSegmentName(number)))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return r.segments.files.reportMissing(number)
	}
	return err
}

// RecheckArchivedSegment removes an archived segment from CorruptSegments if a new download is intact, because
// only a response may have been corrupted. It reports whether it has.
func (r *Repairer) RecheckArchivedSegment(ctx context.Context, number uint64) bool {
	isIntact := r.segments.isArchived(number) && r.ProbeSegment(ctx, number) == nil && r.segments.checkSegment(number) == nil
	if isIntact {
		r.segments.files.setCorrupt(number, false)
	}
	return isIntact
}
