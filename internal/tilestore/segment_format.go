package tilestore

import (
	"bufio"
	"encoding/binary"
	"io"

	"heliotrope.example/mtca/mtc"
)

// A segment file is a header, one record of fixed size per tile, and the compressed bundles.
// A tile record is 16 leaf blocks with an index block in their middle:
//
//	leaf block:  16 leaf hashes
//	index block: the 16 hashes of the leaf blocks (tree level 4), the siblings of the path from
//	             the tile's root to the segment's root, the offset and length of the bundle
//
// So one read at a computed offset, from a leaf block to the index block, gives a leaf's whole
// path within the segment. The header, each block and each bundle end with a checksum.
const (
	segmentMagic = "MTCASEGM"

	blockHeight     = 4
	blockWidth      = 1 << blockHeight
	blockHashesSize = blockWidth * hashSize
	leafBlockSize   = blockHashesSize + checksumSize
	blocksPerTile   = TileWidth / blockWidth

	// indexBlockOffset is the position of the index block within a tile record.
	indexBlockOffset   = blocksPerTile / 2 * leafBlockSize
	bundleLocationSize = 8 + 4
	maxIndexBlockSize  = blockHashesSize + (DefaultSegmentHeight-TileHeight)*hashSize + bundleLocationSize + checksumSize

	headerPrefixSize = len(segmentMagic) + 1 + 1 + 8
	writeBufferSize  = 256 << 10
)

// segmentLayout computes offsets in the file of a segment of 2^height entries.
type segmentLayout struct{ height int }

func (l segmentLayout) tileCount() int { return 1 << (l.height - TileHeight) }

func (l segmentLayout) headerSize() int {
	return headerPrefixSize + l.tileCount()*hashSize + checksumSize
}

func (l segmentLayout) indexBlockSize() int {
	return maxIndexBlockSize - (DefaultSegmentHeight-l.height)*hashSize
}

func (l segmentLayout) tileRecordSize() int { return blocksPerTile*leafBlockSize + l.indexBlockSize() }

// locateTile returns the offset of a tile's record. The bundles start at locateTile(tileCount()).
func (l segmentLayout) locateTile(tile int) int { return l.headerSize() + tile*l.tileRecordSize() }

// locateLeafBlock returns the offset of a leaf block within a tile record.
func (l segmentLayout) locateLeafBlock(block int) int {
	if block < blocksPerTile/2 {
		return block * leafBlockSize
	}
	return block*leafBlockSize + l.indexBlockSize()
}

func (l segmentLayout) appendHeaderPrefix(data []byte, number uint64) []byte {
	data = append(append(data, segmentMagic...), formatVersion, byte(l.height))
	return binary.BigEndian.AppendUint64(data, number)
}

// seedBlockChecksum binds a block to its offset and to the contents of its segment, so that a
// file from another position or another log fails every read.
func seedBlockChecksum(segmentRoot mtc.Hash, offset int64) uint32 {
	return binary.BigEndian.Uint32(segmentRoot[:]) ^ uint32(offset)
}

// encodeSegment writes the file of a complete segment. If a bundle is lost, so is its block in the file.
func encodeSegment(w io.Writer, segment *memorySegment) (hasLostBundle bool, err error) {
	compressBundles(segment.bundles)
	layout, root := segmentLayout{segment.height}, segment.getRoot()
	buffered := bufio.NewWriterSize(w, min(writeBufferSize, 2*layout.locateTile(layout.tileCount())))

	// A bufio.Writer keeps its first error, and Flush returns it.
	encodeHashes(buffered, segment)
	offset := int64(layout.locateTile(layout.tileCount()))
	var data []byte
	for _, bundle := range segment.bundles {
		compressed, isLost, err := bundle.loadForWrite()
		if err != nil {
			return false, err
		}
		data = appendChecksum(append(data[:0], compressed...), 0, seedBlockChecksum(root, offset))
		invalidateChecksum(data, isLost)
		_, _ = buffered.Write(data)
		offset, hasLostBundle = offset+int64(len(data)), hasLostBundle || isLost
	}
	return hasLostBundle, buffered.Flush()
}

// encodeHashes writes the part of a segment's file before the bundles, of which it needs only the lengths.
// w keeps its errors.
func encodeHashes(w io.Writer, segment *memorySegment) {
	layout := segmentLayout{segment.height}
	data := AppendHashes(layout.appendHeaderPrefix(nil, segment.number), segment.tree.levels[TileHeight])
	_, _ = w.Write(appendChecksum(data, 0, 0))
	offset := int64(layout.locateTile(layout.tileCount()))
	for tile, bundle := range segment.bundles {
		data = appendTileRecord(data[:0], segment, tile, offset)
		_, _ = w.Write(data)
		offset += int64(bundle.compress() + checksumSize)
	}
}

// appendTileRecord encodes the record of a tile into the empty slice record.
func appendTileRecord(record []byte, segment *memorySegment, tile int, bundleOffset int64) []byte {
	levels, recordOffset := segment.tree.levels, segmentLayout{segment.height}.locateTile(tile)
	blockStart := 0
	finishBlock := func() {
		record = appendChecksum(record, blockStart, seedBlockChecksum(segment.getRoot(), int64(recordOffset+blockStart)))
		blockStart = len(record)
	}
	for block := range blocksPerTile {
		if len(record) == indexBlockOffset {
			record = AppendHashes(record, levels[blockHeight][tile*blocksPerTile:][:blocksPerTile])
			for level := TileHeight; level < segment.height; level++ {
				record = append(record, levels[level][tile>>(level-TileHeight)^1][:]...)
			}
			record = binary.BigEndian.AppendUint64(record, uint64(bundleOffset))
			record = binary.BigEndian.AppendUint32(record, uint32(segment.bundles[tile].compress()))
			finishBlock()
		}
		record = AppendHashes(record, levels[0][tile*TileWidth+block*blockWidth:][:blockWidth])
		finishBlock()
	}
	return record
}
