package tilestore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// repairSpillName is the file for the bundles of a repair beyond Options.ResidentBytes.
const repairSpillName = "repair" + temporarySuffix

// SegmentRepair collects the bundles of a sealed segment from a source that need not be trusted. A store has
// one at a time, whose methods must not be called concurrently.
type SegmentRepair struct {
	repairer  *Repairer
	segment   *memorySegment
	byteCount int64    // of all bundles
	spill     vfs.File // nil while every bundle is in memory
	spillSize int64
}

// StartRepair returns an empty repair, which the caller closes.
func (r *Repairer) StartRepair(number uint64) *SegmentRepair {
	return &SegmentRepair{repairer: r, segment: newMemorySegment(number, r.segments.height)}
}

// AddBundle adds the segment's next full bundle, which is a gzip stream.
func (r *SegmentRepair) AddBundle(compressed []byte) (err error) {
	bundle, err := r.segment.hashNextBundle(compressed)
	if r.byteCount += int64(len(compressed)); err != nil || r.byteCount <= r.repairer.writer.residentBytes {
		return err
	}
	directory := r.repairer.writer.directory
	if r.spill == nil {
		if err := r.repairer.writer.runReclaim(func() error { // After Close the path may be another store's.
			spill, err := directory.fs.Create(directory.join(repairSpillName), writeCategory)
			if err == nil {
				r.spill = spill
			}
			return err
		}); err != nil {
			return err
		}
	}
	if _, err := r.spill.Write(slices.Clone(compressed)); err != nil { // A vfs.File may change what it writes.
		return err
	}
	bundle.spill, bundle.compressed = locateBundle(directory, r.spillSize, compressed), nil
	bundle.spill.fileName = repairSpillName
	r.spillSize += int64(len(compressed))
	return nil
}

// Commit replaces the segment's file. Entries that do not hash to the segment's root give ErrConflict.
func (r *SegmentRepair) Commit() error {
	segments, writer := r.repairer.segments, r.repairer.writer
	number, roots := r.segment.number, segments.getRoots()
	if number >= uint64(len(roots)) || !r.segment.isComplete() {
		return fmt.Errorf("%w: %d bundles of segment %d, %d segments are sealed", ErrOutOfRange, len(r.segment.bundles), number, len(roots))
	}
	if root := r.segment.getRoot(); root != roots[number] {
		return fmt.Errorf("%w: source gives segment %d the root %x, not %x", ErrConflict, number, root[:], roots[number][:])
	}
	writer.syncMutex.Lock()
	defer writer.syncMutex.Unlock()
	// Recovery: a crash leaves the corrupt file or the new one.
	return writer.runWrite(func() error {
		if err := segments.files.write(r.segment); err != nil {
			return err
		}
		r.repairer.repairCount.Add(1)
		return segments.files.syncDirectory()
	})
}

// Close deletes the spilled bundles.
//
// Recovery: after a crash the segment is repaired again, which replaces and deletes the file.
func (r *SegmentRepair) Close() error {
	if r.spill == nil {
		return nil
	}
	directory := r.repairer.writer.directory
	return errors.Join(r.spill.Close(), r.repairer.writer.runReclaim(func() error { return directory.fs.Remove(directory.join(repairSpillName)) }))
}
