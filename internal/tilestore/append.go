package tilestore

import (
	"bytes"
	"fmt"

	"heliotrope.example/mtca/mtc"
)

// maxUnsyncedBytes bounds the memory of entries that wait for Sync. An append that exceeds it
// calls Sync itself.
const maxUnsyncedBytes = 96 << 20

// Append adds entries at firstIndex, which must not exceed Size. leafHashes[i] must be
// mtc.HashLeaf(entries[i]). Entries that the store already contains are skipped, or give ErrConflict
// if their hashes differ. The entries are copied, readable at once, and durable after Sync.
func (s *Store) Append(firstIndex uint64, entries [][]byte, leafHashes []mtc.Hash) error {
	if len(entries) != len(leafHashes) {
		return fmt.Errorf("append has %d entries and %d leaf hashes", len(entries), len(leafHashes))
	}
	for i, entry := range entries {
		if len(entry) > MaxEntrySize {
			return fmt.Errorf("entry %d has %d bytes, the limit is %d", firstIndex+uint64(i), len(entry), MaxEntrySize)
		}
	}
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	start, err := s.countStored(firstIndex, leafHashes)
	for err == nil && start < len(entries) {
		end := min(len(entries), start+TileWidth-int((firstIndex+uint64(start))%TileWidth))
		s.segments.extendLog(func(segment *memorySegment) { segment.appendEntries(entries[start:end], leafHashes[start:end]) })
		err = s.limitUnsynced(measureBundle(entries[start:end]), end-start)
		start = end
	}
	return err
}

// AppendBundle is Append for a full tile whose bundle is already compressed. The caller has
// checked that compressed is a gzip stream of exactly the entries that hash to leafHashes.
// The store serves a copy of those bytes and does not compress them again.
func (s *Store) AppendBundle(firstIndex uint64, compressed []byte, leafHashes []mtc.Hash) error {
	if firstIndex%TileWidth != 0 || len(leafHashes) != TileWidth {
		return fmt.Errorf("%d entries at index %d are not a full tile", len(leafHashes), firstIndex)
	}
	if len(compressed) == 0 || len(compressed) > MaxBundleSize {
		return fmt.Errorf("compressed bundle has %d bytes, expected 1 to %d", len(compressed), MaxBundleSize)
	}
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	if storedCount, err := s.countStored(firstIndex, leafHashes); err != nil || storedCount == TileWidth {
		return err
	}
	compressed = bytes.Clone(compressed)
	s.segments.extendLog(func(segment *memorySegment) { segment.completeTile(compressed, leafHashes) })
	return s.limitUnsynced(len(compressed), TileWidth)
}

// countStored returns how many of leafHashes the store contains already, after comparing those that
// are not pruned. The caller holds appendMutex.
func (s *Store) countStored(firstIndex uint64, leafHashes []mtc.Hash) (int, error) {
	if err := s.Err(); err != nil {
		return 0, err
	}
	size := s.Size()
	if firstIndex > size {
		return 0, fmt.Errorf("%w: append at index %d, size %d", ErrOutOfRange, firstIndex, size)
	}
	end := min(size, firstIndex+uint64(len(leafHashes)))
	start := min(end, max(firstIndex, s.MinimumIndex()))
	stored, err := s.ReadLeafHashes(start, end)
	if err != nil {
		return 0, err
	}
	for i, hash := range stored {
		if index := start + uint64(i); hash != leafHashes[index-firstIndex] {
			return 0, fmt.Errorf("%w: leaf %d is %x, not %x", ErrConflict, index, hash[:], leafHashes[index-firstIndex][:])
		}
	}
	return int(end - firstIndex), nil
}

func (s *Store) limitUnsynced(bundleBytes, entryCount int) error {
	if s.writer.unsyncedBytes.Add(int64(bundleBytes+2*hashSize*entryCount)) > maxUnsyncedBytes {
		return s.Sync()
	}
	return nil
}
