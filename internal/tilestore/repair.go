package tilestore

import (
	"errors"
	"fmt"
	"slices"
)

var errInvalidBundle = errors.New("invalid entry bundle")

// BundleSource returns a full entry bundle as a gzip stream, like Store.ReadBundle.
type BundleSource func(tileIndex uint64) (compressed []byte, err error)

// CorruptSegments returns the sealed segments in which a read found damage that is not repaired.
func (s *Store) CorruptSegments() []uint64 {
	_, end := s.getSealedRange() // Open also reports files beyond the log, which nothing reads
	return slices.DeleteFunc(s.files.listCorrupt(), func(number uint64) bool { return number >= end })
}

// RepairCount returns how many segments RepairSegment has made local since Open.
func (s *Store) RepairCount() uint64 { return s.repairCount.Load() }

// RepairSegment writes the file of a sealed segment again, from the entries of source. The source
// need not be trusted: entries that do not hash to the segment's root give ErrConflict.
func (s *Store) RepairSegment(number uint64, source BundleSource) error {
	roots := s.SegmentRoots()
	if number >= uint64(len(roots)) {
		return fmt.Errorf("%w: segment %d, %d are sealed", ErrOutOfRange, number, len(roots))
	}
	segment, err := rebuildSegment(number, s.height, true, source)
	if err != nil {
		return fmt.Errorf("repair segment %d: %w", number, err)
	}
	if root := segment.getRoot(); root != roots[number] {
		return fmt.Errorf("%w: source gives segment %d the root %x, not %x", ErrConflict, number, root[:], roots[number][:])
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	// Recovery: a crash leaves the damaged file or the new one.
	return s.runWrite(func() error {
		if err := s.files.write(segment); err != nil {
			return err
		}
		s.repairCount.Add(1)
		return s.files.syncDirectory()
	})
}

// CorruptBundles returns the indexes of the unsealed tiles whose bundle a read found damaged in the tail file.
func (s *Store) CorruptBundles() (tileIndexes []uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, segment := range s.unsealed {
		for tile, bundle := range segment.bundles {
			if bundle.isCorrupt.Load() {
				tileIndexes = append(tileIndexes, segment.number<<(s.height-TileHeight)+uint64(tile))
			}
		}
	}
	return tileIndexes
}

// RepairBundle replaces a bundle of CorruptBundles by compressed, which stays in memory until the next tail file or its
// segment is written. Entries that differ from the stored leaf hashes give ErrConflict.
func (s *Store) RepairBundle(tileIndex uint64, compressed []byte) error {
	entries, err := DecodeBundle(compressed)
	if err != nil {
		return fmt.Errorf("%w %d: %w", errInvalidBundle, tileIndex, err)
	}
	leafHashes := HashEntries(entries)
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	bundle := s.findUnsealedBundle(tileIndex)
	if bundle == nil || !bundle.isCorrupt.Load() { // If it was sealed meanwhile, CorruptSegments lists its segment.
		return nil
	}
	expected, err := s.ReadLeafHashes(tileIndex*TileWidth, (tileIndex+1)*TileWidth)
	if err != nil {
		return err
	}
	if !slices.Equal(leafHashes, expected) {
		return fmt.Errorf("%w: the source's bundle %d does not match the leaf hashes", ErrConflict, tileIndex)
	}
	bundle.restoreCompressed(slices.Clone(compressed))
	return nil
}

// findUnsealedBundle returns nil unless tileIndex is a full tile of a segment that is not sealed.
func (s *Store) findUnsealedBundle(tileIndex uint64) *memoryBundle {
	segment, tile, err := s.locateTile(tileIndex)
	if err != nil || tile >= len(segment.memory.bundles) {
		return nil
	}
	return segment.memory.bundles[tile]
}

// rebuildSegment hashes the entries of a complete segment. Without keepsBundles, it keeps only their lengths.
func rebuildSegment(number uint64, height int, keepsBundles bool, source BundleSource) (*memorySegment, error) {
	segment := newMemorySegment(number, height)
	for tileIndex := number << (height - TileHeight); !segment.isComplete(); tileIndex++ {
		compressed, err := source(tileIndex)
		if err != nil {
			return nil, err
		}
		entries, err := DecodeBundle(compressed)
		if err != nil {
			return nil, fmt.Errorf("%w %d: %w", errInvalidBundle, tileIndex, err)
		}
		segment.completeTile(compressed, HashEntries(entries))
		if !keepsBundles {
			segment.bundles[len(segment.bundles)-1] = &memoryBundle{spill: &bundleLocation{length: len(compressed)}}
		}
	}
	return segment, nil
}
