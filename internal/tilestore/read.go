package tilestore

import (
	"bytes"
	"errors"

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
	if err := s.segments.checkRange(level, start, end); err != nil || start == end {
		return nil, err
	}
	if level >= s.segments.height {
		return s.segments.readUpperHashes(level, start, end), nil
	}
	if level == 0 {
		return collectRange(start*hashSize, end*hashSize, TileWidth*hashSize, s.segments.readLeafTile)
	}
	return collectRange(start*hashSize, end*hashSize, s.SegmentSize()/TileWidth*hashSize, s.segments.readTileRoots)
}

// ReadEntries returns entries [start, end). The caller may keep and modify them.
func (s *Store) ReadEntries(start, end uint64) ([][]byte, error) {
	if err := s.segments.checkRange(0, start, end); err != nil {
		return nil, err
	}
	return collectRange(start, end, TileWidth, s.readTileEntries)
}

// ReadBundle returns the stored form of a full entry bundle: a gzip stream of entries
// [tileIndex*TileWidth, (tileIndex+1)*TileWidth). The caller must not modify it.
func (s *Store) ReadBundle(tileIndex uint64) ([]byte, error) {
	if err := s.segments.checkRange(TileHeight, tileIndex, tileIndex+1); err != nil {
		return nil, err
	}
	compressed, err := s.segments.readFullBundle(tileIndex)
	if errors.Is(err, errSpillLost) { // A Sync may be between replacing the tail file and recording that.
		s.writer.syncMutex.Lock()
		defer s.writer.syncMutex.Unlock()
		compressed, err = s.segments.readFullBundle(tileIndex)
		if bundle := s.segments.findUnsealedBundle(tileIndex); bundle != nil {
			bundle.isCorrupt.Store(errors.Is(err, errSpillLost))
		}
	}
	return compressed, err
}

func (t *segmentTable) readFullBundle(tileIndex uint64) ([]byte, error) {
	segment, tile, err := t.locateTile(tileIndex)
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
	segment, tile, err := s.segments.locateTile(start)
	if err == nil && segment.isSealed && start < end && start*TileWidth < s.FirstLocalIndex() {
		return segment.sealed.readBundles(tile, int(min(end-start, uint64(segment.sealed.layout.tileCount()-tile))), maxBytes)
	}
	bundle, err := s.ReadBundle(start)
	return [][]byte{bundle}, err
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

// readLeafTile returns the concatenated leaf hashes of a full or partial tile.
func (t *segmentTable) readLeafTile(tileIndex uint64) ([]byte, error) {
	segment, tile, err := t.locateTile(tileIndex)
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

func (t *segmentTable) readTileRoots(segmentNumber uint64) ([]byte, error) {
	segment, err := t.locateSegment(segmentNumber << t.height)
	if err == nil && segment.isSealed {
		return segment.sealed.readTileRoots()
	}
	return AppendHashes(nil, segment.memory.tileRoots), err
}

// readTileEntries returns a copy of the entries of a full or partial tile.
func (s *Store) readTileEntries(tileIndex uint64) ([][]byte, error) {
	segment, tile, err := s.segments.locateTile(tileIndex)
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
