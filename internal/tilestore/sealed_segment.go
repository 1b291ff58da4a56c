package tilestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"heliotrope.example/mtca/mtc"
)

// sealedSegment reads and verifies the blocks of one segment file. Tiles and leaves are numbered
// from the start of the segment.
type sealedSegment struct {
	files  *segmentFiles
	layout segmentLayout
	number uint64
	root   mtc.Hash
}

func (s sealedSegment) readAt(buffer []byte, offset int64) error {
	err := s.files.readAt(s.number, buffer, offset)
	if errors.Is(err, fs.ErrNotExist) {
		return s.files.reportMissing(s.number)
	}
	return err
}

// verifyBlock returns the contents of a block that was read at offset.
func (s sealedSegment) verifyBlock(block []byte, offset int64) ([]byte, error) {
	contents, ok := verifyChecksum(block, seedBlockChecksum(s.root, offset))
	if !ok {
		return nil, s.files.reportCorrupt(s.number, fmt.Sprintf("the block at offset %d fails its checksum", offset))
	}
	return contents, nil
}

// parseSegmentHeader returns the concatenated tile roots of an intact header of the given segment.
func parseSegmentHeader(header []byte, layout segmentLayout, number uint64) ([]byte, bool) {
	body, ok := verifyChecksum(header, 0)
	tileRoots, hasPrefix := bytes.CutPrefix(body, layout.appendHeaderPrefix(nil, number))
	return tileRoots, ok && hasPrefix
}

// readSegmentRoot computes the root of a segment from the header of its file.
func readSegmentRoot(readAt func(uint64, []byte, int64) error, layout segmentLayout, number uint64) (mtc.Hash, error) {
	header := make([]byte, layout.headerSize())
	if err := readAt(number, header, 0); err != nil {
		return mtc.Hash{}, err
	}
	tileRoots, ok := parseSegmentHeader(header, layout, number)
	if !ok {
		return mtc.Hash{}, &CorruptSegmentError{number, "the header fails its checksum"}
	}
	return hashPerfectTree(tileRoots), nil
}

// readTileRoots returns the concatenated roots of the tiles.
func (s sealedSegment) readTileRoots() ([]byte, error) {
	// The header's checksum does not depend on the segment's root. That of the adjacent block does,
	// and shows that the file belongs to this log without 255 hash computations.
	headerSize := s.layout.headerSize()
	data := make([]byte, headerSize+leafBlockSize)
	if err := s.readAt(data, 0); err != nil {
		return nil, err
	}
	tileRoots, ok := parseSegmentHeader(data[:headerSize], s.layout, s.number)
	if !ok {
		return nil, s.files.reportCorrupt(s.number, "the header fails its checksum")
	}
	_, err := s.verifyBlock(data[headerSize:], int64(headerSize))
	return tileRoots, err
}

// readLeafHashes returns the TileWidth concatenated leaf hashes of a tile.
func (s sealedSegment) readLeafHashes(tile int) ([]byte, error) {
	record, recordOffset := make([]byte, s.layout.tileRecordSize()), s.layout.locateTile(tile)
	if err := s.readAt(record, int64(recordOffset)); err != nil {
		return nil, err
	}
	hashes := record[:0] // never overtakes the block that is read
	for block := range blocksPerTile {
		offset := s.layout.locateLeafBlock(block)
		contents, err := s.verifyBlock(record[offset:][:leafBlockSize], int64(recordOffset+offset))
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, contents...)
	}
	return hashes, nil
}

// readBundle returns the compressed bundle of a tile.
func (s sealedSegment) readBundle(tile int) ([]byte, error) {
	bundles, err := s.readBundles(tile, 1, 0)
	if err != nil {
		return nil, err
	}
	return bundles[0], nil
}

// readBundles returns the compressed bundles of up to count tiles, with two reads. They end with the
// one that reaches maxBytes.
func (s sealedSegment) readBundles(firstTile, count, maxBytes int) ([][]byte, error) {
	indexOffset, indexSize, recordSize := s.layout.locateTile(firstTile)+indexBlockOffset, s.layout.indexBlockSize(), s.layout.tileRecordSize()
	records := make([]byte, (count-1)*recordSize+indexSize)
	if err := s.readAt(records, int64(indexOffset)); err != nil {
		return nil, err
	}
	var bounds []int64 // of adjacent blocks
	for i := 0; i < count && (i == 0 || bounds[i]-bounds[0] < int64(maxBytes)); i++ {
		indexBlock, err := s.verifyBlock(records[i*recordSize:][:indexSize], int64(indexOffset+i*recordSize))
		if err != nil {
			return nil, err
		}
		location := indexBlock[len(indexBlock)-bundleLocationSize:]
		offset, length := int64(binary.BigEndian.Uint64(location)), binary.BigEndian.Uint32(location[8:])
		if i == 0 {
			bounds = append(bounds, offset)
		}
		if offset < 0 || offset != bounds[i] || length > MaxBundleSize {
			return nil, s.files.reportCorrupt(s.number, fmt.Sprintf("tile %d has a bundle of %d bytes at offset %d", firstTile+i, length, offset))
		}
		bounds = append(bounds, offset+int64(length)+checksumSize)
	}
	bundles := make([][]byte, len(bounds)-1)
	blocks := make([]byte, bounds[len(bundles)]-bounds[0])
	err := s.readAt(blocks, bounds[0])
	for i := 0; i < len(bundles) && err == nil; i++ {
		bundles[i], err = s.verifyBlock(blocks[bounds[i]-bounds[0]:bounds[i+1]-bounds[0]], bounds[i])
	}
	return bundles, err
}

// readEntries returns the TileWidth entries of a tile.
func (s sealedSegment) readEntries(tile int) ([][]byte, error) {
	compressed, err := s.readBundle(tile)
	if err != nil {
		return nil, err
	}
	entries, err := DecodeBundle(compressed)
	if err != nil {
		return nil, s.files.reportCorrupt(s.number, fmt.Sprintf("tile %d: %v", tile, err))
	}
	return entries, nil
}

// leafPath contains the two blocks that determine the path from one leaf to its segment's root.
type leafPath struct {
	leaf       int
	leafBlock  []byte // aliases buffer
	indexBlock []byte // aliases buffer
	buffer     [indexBlockOffset + maxIndexBlockSize]byte
}

// readPath fills path for a leaf, with one read.
func (s sealedSegment) readPath(path *leafPath, leaf int) (err error) {
	recordOffset := s.layout.locateTile(leaf / TileWidth)
	leafOffset := recordOffset + s.layout.locateLeafBlock(leaf%TileWidth/blockWidth)
	indexOffset, indexSize := recordOffset+indexBlockOffset, s.layout.indexBlockSize()
	start, end := min(leafOffset, indexOffset), max(leafOffset+leafBlockSize, indexOffset+indexSize)
	data := path.buffer[:end-start]
	if err := s.readAt(data, int64(start)); err != nil {
		return err
	}
	path.leaf = leaf
	if path.leafBlock, err = s.verifyBlock(data[leafOffset-start:][:leafBlockSize], int64(leafOffset)); err != nil {
		return err
	}
	path.indexBlock, err = s.verifyBlock(data[indexOffset-start:][:indexSize], int64(indexOffset))
	return err
}

// hashSibling returns the hash of the sibling of the leaf's ancestor at level.
func (p *leafPath) hashSibling(level int) mtc.Hash {
	if level >= TileHeight {
		return mtc.Hash(p.indexBlock[blockHashesSize+(level-TileHeight)*hashSize:])
	}
	block, position := p.leafBlock, p.leaf%blockWidth
	if level >= blockHeight {
		block, position, level = p.indexBlock, p.leaf%TileWidth/blockWidth, level-blockHeight
	}
	size := hashSize << level
	return hashPerfectTree(block[(position>>level^1)*size:][:size])
}
