package tilestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/mtc"
)

// Check recomputes every hash from the unpruned entries, on all cores, and compares it with what
// is stored. It returns the corrupt segments in order, and calls reportProgress, one call at a
// time, with the number of entries checked so far.
func (s *Store) Check(ctx context.Context, reportProgress func(entryCount uint64)) ([]*CorruptSegmentError, error) {
	start, end := s.segments.getSealedRange()
	var (
		mutex           sync.Mutex
		corruptSegments []*CorruptSegmentError
		checkedCount    uint64
	)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for number := start; number < end && groupContext.Err() == nil; number++ {
		group.Go(func() error {
			err := s.CheckSegment(number)
			mutex.Lock()
			defer mutex.Unlock()
			if corrupt, ok := errors.AsType[*CorruptSegmentError](err); ok {
				corruptSegments, err = append(corruptSegments, corrupt), nil
			}
			checkedCount += s.SegmentSize()
			reportProgress(checkedCount)
			return err
		})
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	for index, size := end<<s.segments.height, s.Size(); index < size && err == nil; index += TileWidth {
		err = s.checkLeafHashes(index, min(index+TileWidth, size))
	}
	slices.SortFunc(corruptSegments, func(a, b *CorruptSegmentError) int { return cmp.Compare(a.Number, b.Number) })
	return corruptSegments, err
}

// CheckSegment is Check for one sealed segment, which it lists in CorruptSegments if it is corrupt.
func (s *Store) CheckSegment(number uint64) error {
	return s.segments.checkSegment(number)
}

func (t *segmentTable) checkSegment(number uint64) error {
	isDeleted := t.files.evictUnlessDeleted(number)
	_, err := t.readVerifiedSegment(number)
	if err == nil && isDeleted && !t.isArchived(number) {
		return t.files.reportMissing(number)
	}
	return err
}

// readVerifiedSegment returns a reader of the file of a sealed segment, after it has checked that the file is, byte for
// byte, what its bundles produce, and that they hash to the segment's root.
func (t *segmentTable) readVerifiedSegment(number uint64) (*io.SectionReader, error) {
	view, err := t.locateSegment(number << t.height)
	if err != nil {
		return nil, err
	}
	if !view.isSealed {
		return nil, fmt.Errorf("%w: segment %d is not sealed", ErrOutOfRange, number)
	}
	sealed, segment := view.sealed, newMemorySegment(number, t.height)
	for err == nil && !segment.isComplete() {
		err = hashStoredBundle(sealed, segment)
	}
	if errors.Is(err, errInvalidBundle) || err == nil && segment.getRoot() != sealed.root {
		return nil, t.files.reportCorrupt(number, "the entries do not hash to the segment's root")
	} else if err != nil {
		return nil, err
	}
	var expected bytes.Buffer
	encodeHashes(&expected, segment)
	stored := make([]byte, sealed.layout.locateTile(sealed.layout.tileCount())) // readBundle has checked the rest
	if err := sealed.readAt(stored, 0); err != nil {
		return nil, err
	}
	if !bytes.Equal(expected.Bytes(), stored) {
		return nil, t.files.reportCorrupt(number, "the stored hashes differ from those of the entries")
	}
	return newSegmentReader(sealed, stored, segment.bundles), nil
}

// hashStoredBundle adds the next bundle of sealed to segment, which keeps only its length.
func hashStoredBundle(sealed sealedSegment, segment *memorySegment) error {
	compressed, err := sealed.readBundle(len(segment.bundles))
	if err != nil {
		return err
	}
	bundle, err := segment.hashNextBundle(compressed)
	if err == nil {
		bundle.spill, bundle.compressed = &bundleLocation{length: len(compressed)}, nil
	}
	return err
}

func (s *Store) checkLeafHashes(start, end uint64) error {
	entries, err := s.ReadEntries(start, end)
	if err != nil {
		return err
	}
	hashes, err := s.ReadLeafHashes(start, end)
	for i, hash := range hashes {
		if hash != mtc.HashLeaf(entries[i]) {
			return fmt.Errorf("%w: entry %d does not match its leaf hash", ErrCorrupt, start+uint64(i))
		}
	}
	return err
}
