package tilestore

import (
	"bytes"
	"errors"
	"fmt"

	"heliotrope.example/mtca/mtc"
)

// ReadLeafHashes returns the leaf hashes of entries [start, end).
func (s *Store) ReadLeafHashes(start, end uint64) ([]mtc.Hash, error) {
	data, err := s.ReadTileHashes(0, start, end)
	return mtc.AppendHashes(nil, data), err
}

// ReadTileHashes returns the concatenation of hashes [start, end) of a tile level, which is tree
// level 8*tileLevel.
func (s *Store) ReadTileHashes(tileLevel int, start, end uint64) ([]byte, error) {
	level := tileLevel * TileHeight
	if err := s.checkRange(level, start, end); err != nil || start == end {
		return nil, err
	}
	if level >= s.height {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		return AppendHashes(nil, s.upper.levels[level-s.height][start:end]), nil
	}
	if level == 0 {
		return collectRange(start*hashSize, end*hashSize, TileWidth*hashSize, s.readLeafTile)
	}
	return collectRange(start*hashSize, end*hashSize, s.SegmentSize()/TileWidth*hashSize, s.readTileRoots)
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
	compressed, err := s.readFullBundle(tileIndex)
	if errors.Is(err, errSpillLost) { // A Sync may be between replacing the tail file and recording that.
		s.syncMutex.Lock()
		defer s.syncMutex.Unlock()
		compressed, err = s.readFullBundle(tileIndex)
		if bundle := s.findUnsealedBundle(tileIndex); bundle != nil {
			bundle.isCorrupt.Store(errors.Is(err, errSpillLost))
		}
	}
	return compressed, err
}

func (s *Store) readFullBundle(tileIndex uint64) ([]byte, error) {
	segment, tile, err := s.locateTile(tileIndex)
	switch {
	case err != nil:
		return nil, err
	case segment.isSealed:
		return segment.sealed.readBundle(tile)
	default:
		return segment.memory.bundles[tile].load()
	}
}

// ReadBundles is ReadBundle for tiles from start, at least one and at most up to end. It spares an archive the two
// requests per bundle. The result ends with the bundle that reaches maxBytes, or earlier.
func (s *Store) ReadBundles(start, end uint64, maxBytes int) ([][]byte, error) {
	segment, tile, err := s.locateTile(start)
	if err == nil && segment.isSealed && start < end && start*TileWidth < s.FirstLocalIndex() {
		return segment.sealed.readBundles(tile, int(min(end-start, uint64(segment.sealed.layout.tileCount()-tile))), maxBytes)
	}
	bundle, err := s.ReadBundle(start)
	return [][]byte{bundle}, err
}

// checkRange checks that nodes [start, end) of a tree level are complete.
func (s *Store) checkRange(level int, start, end uint64) error {
	if size := s.Size(); level < 0 || start > end || end > size>>level {
		return fmt.Errorf("%w: nodes [%d, %d) of level %d, size %d", ErrOutOfRange, start, end, level, size)
	}
	return nil
}

// collectRange returns elements [start, end) of a sequence that readChunk gives in chunks of
// chunkSize. The result may alias a chunk.
func collectRange[T any](start, end, chunkSize uint64, readChunk func(chunkIndex uint64) ([]T, error)) (result []T, err error) {
	for start < end {
		chunk, err := readChunk(start / chunkSize)
		if err != nil {
			return nil, err
		}
		offset := start % chunkSize
		count := min(end-start, chunkSize-offset)
		if chunk = chunk[offset : offset+count]; result == nil {
			result = chunk
		} else {
			result = append(result, chunk...)
		}
		start += count
	}
	return result, nil
}

// locateTile returns the segment of a level 0 tile, and the tile's number within it.
func (s *Store) locateTile(tileIndex uint64) (segmentView, int, error) {
	segment, err := s.locateSegment(tileIndex * TileWidth)
	return segment, int(tileIndex % (s.SegmentSize() / TileWidth)), err
}

// readLeafTile returns the concatenated leaf hashes of a full or partial tile.
func (s *Store) readLeafTile(tileIndex uint64) ([]byte, error) {
	segment, tile, err := s.locateTile(tileIndex)
	switch {
	case err != nil:
		return nil, err
	case segment.isSealed:
		return segment.sealed.readLeafHashes(tile)
	default:
		leaves := segment.memory.leaves[tile*TileWidth:]
		return AppendHashes(nil, leaves[:min(len(leaves), TileWidth)]), nil
	}
}

func (s *Store) readTileRoots(segmentNumber uint64) ([]byte, error) {
	segment, err := s.locateSegment(segmentNumber << s.height)
	if err == nil && segment.isSealed {
		return segment.sealed.readTileRoots()
	}
	return AppendHashes(nil, segment.memory.tileRoots), err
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
	if raw := segment.memory.bundles[tile].getRaw(); raw != nil {
		return mtc.ParseBundle(bytes.Clone(raw), TileWidth)
	}
	compressed, err := s.ReadBundle(tileIndex)
	if err != nil {
		return nil, err
	}
	return DecodeBundle(compressed)
}
