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
	repair := s.StartRepair(number)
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

// RepairBundle replaces a bundle of CorruptBundles by compressed, and writes the tail file again.
// Entries that differ from the stored leaf hashes give ErrConflict.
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
	// Recovery: replayTail stops at the damaged record, so no later entry is durable until the file is replaced.
	err = s.runWrite(func() error { return errors.Join(s.closeTail(), s.writeUnsynced()) })
	bundle.isCorrupt.Store(err != nil)
	return err
}

// findUnsealedBundle returns nil unless tileIndex is a full tile of a segment that is not sealed.
func (s *Store) findUnsealedBundle(tileIndex uint64) *memoryBundle {
	segment, tile, err := s.locateTile(tileIndex)
	if err != nil || tile >= len(segment.memory.bundles) {
		return nil
	}
	return segment.memory.bundles[tile]
}

func (m *memorySegment) getNextTileIndex() uint64 {
	return m.number<<(m.height-TileHeight) + uint64(len(m.bundles))
}

// hashNextBundle completes the next tile with the entries of compressed, and returns its bundle.
func (m *memorySegment) hashNextBundle(compressed []byte) (*memoryBundle, error) {
	if m.isComplete() {
		return nil, fmt.Errorf("%w: bundle %d is beyond segment %d", ErrOutOfRange, m.getNextTileIndex(), m.number)
	}
	entries, err := DecodeBundle(compressed)
	if err != nil {
		return nil, fmt.Errorf("%w %d: %w", errInvalidBundle, m.getNextTileIndex(), err)
	}
	m.completeTile(compressed, HashEntries(entries))
	return m.bundles[len(m.bundles)-1], nil
}
