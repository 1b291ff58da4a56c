package tilestore

import (
	"bytes"
	"fmt"

	"heliotrope.example/mtca/mtc"
)

// ReadLeafHashes returns the leaf hashes of entries [start, end).
func (s *Store) ReadLeafHashes(start, end uint64) ([]mtc.Hash, error) {
	return s.ReadTileHashes(0, start, end)
}

// ReadTileHashes returns hashes [start, end) of a tile level, which is tree level 8*tileLevel.
func (s *Store) ReadTileHashes(tileLevel int, start, end uint64) ([]mtc.Hash, error) {
	level := tileLevel * TileHeight
	if err := s.checkRange(level, start, end); err != nil || start == end {
		return nil, err
	}
	if level >= s.height {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		return append([]mtc.Hash(nil), s.upper.levels[level-s.height][start:end]...), nil
	}
	if level == 0 {
		return collectRange(start, end, TileWidth, s.readLeafTile)
	}
	return collectRange(start, end, s.SegmentSize()/TileWidth, s.readTileRoots)
}

// ReadEntries returns entries [start, end). The caller may keep and modify them.
func (s *Store) ReadEntries(start, end uint64) ([][]byte, error) {
	if err := s.checkRange(0, start, end); err != nil {
		return nil, err
	}
	return collectRange(start, end, TileWidth, s.readTileEntries)
}

// ReadBundle returns the stored form of a full entry bundle: a gzip stream of entries
// [tileIndex*TileWidth, (tileIndex+1)*TileWidth). The caller must not modify it.
func (s *Store) ReadBundle(tileIndex uint64) ([]byte, error) {
	if err := s.checkRange(TileHeight, tileIndex, tileIndex+1); err != nil {
		return nil, err
	}
	segment, tile, err := s.locateTile(tileIndex)
	switch {
	case err != nil:
		return nil, err
	case segment.isSealed:
		return segment.sealed.readBundle(tile)
	default:
		return segment.memory.bundles[tile].compress(), nil
	}
}

// checkRange checks that nodes [start, end) of a tree level are complete.
func (s *Store) checkRange(level int, start, end uint64) error {
	if size := s.Size(); level < 0 || start > end || end > size>>level {
		return fmt.Errorf("%w: nodes [%d, %d) of level %d, size %d", ErrOutOfRange, start, end, level, size)
	}
	return nil
}

// collectRange returns elements [start, end) of a sequence that readChunk gives in chunks of chunkSize.
func collectRange[T any](start, end, chunkSize uint64, readChunk func(chunkIndex uint64) ([]T, error)) ([]T, error) {
	result := make([]T, 0, min(end-start, 1<<DefaultSegmentHeight))
	for start < end {
		chunk, err := readChunk(start / chunkSize)
		if err != nil {
			return nil, err
		}
		offset := start % chunkSize
		count := min(end-start, chunkSize-offset)
		result = append(result, chunk[offset:offset+count]...)
		start += count
	}
	return result, nil
}

// locateTile returns the segment of a level 0 tile, and the tile's number within it.
func (s *Store) locateTile(tileIndex uint64) (segmentView, int, error) {
	segment, err := s.locateSegment(tileIndex * TileWidth)
	return segment, int(tileIndex % (s.SegmentSize() / TileWidth)), err
}

// readLeafTile returns leaf hashes from the start of a tile to at least its end, or the log's.
func (s *Store) readLeafTile(tileIndex uint64) ([]mtc.Hash, error) {
	segment, tile, err := s.locateTile(tileIndex)
	switch {
	case err != nil:
		return nil, err
	case segment.isSealed:
		return segment.sealed.readLeafHashes(tile)
	default:
		return segment.memory.leaves[tile*TileWidth:], nil
	}
}

func (s *Store) readTileRoots(segmentNumber uint64) ([]mtc.Hash, error) {
	segment, err := s.locateSegment(segmentNumber << s.height)
	if err == nil && segment.isSealed {
		return segment.sealed.readTileRoots()
	}
	return segment.memory.tileRoots, err
}

// readTileEntries returns a copy of the entries of a full or partial tile.
func (s *Store) readTileEntries(tileIndex uint64) ([][]byte, error) {
	segment, tile, err := s.locateTile(tileIndex)
	if err != nil {
		return nil, err
	}
	if segment.isSealed {
		return segment.sealed.readEntries(tile)
	}
	if tile == len(segment.memory.bundles) {
		return mtc.ParseBundle(bytes.Clone(segment.memory.partial), len(segment.memory.leaves)%TileWidth)
	}
	raw, compressed := segment.memory.bundles[tile].getContents()
	if raw != nil {
		return mtc.ParseBundle(bytes.Clone(raw), TileWidth)
	}
	return DecodeBundle(compressed)
}
