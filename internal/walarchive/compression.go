package walarchive

import (
	"sync"

	"github.com/klauspost/compress/s2"
)

// The content of an object is compressed before its encryption, as a sequence of S2 blocks, each after its length as a
// uvarint. Every later step of an append then has fewer bytes to move (journal/wal-archive-cost.md).
const (
	blockBytes = 256 << 10
	// Each goroutine compresses at least this many blocks, because a small append is not worth a wake-up.
	minBlocksPerWorker = 2
)

// blockScratch has the buffers for the compression of one block.
type blockScratch struct{ input, output []byte }

var blockScratches = sync.Pool{New: func() any {
	return &blockScratch{make([]byte, blockBytes), make([]byte, s2.MaxEncodedLen(blockBytes))}
}}

// compressPieces returns a buffer for encryptInPlace with the concatenation of pieces. It uses up to parallelism goroutines.
func compressPieces(pieces [][]byte, parallelism int) []byte {
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	blocks := make([][]byte, (size+blockBytes-1)/blockBytes)
	workerCount := max(min(parallelism, len(blocks)/minBlocksPerWorker), 1)
	compressBlocks := func(firstIndex int) {
		scratch := blockScratches.Get().(*blockScratch)
		defer blockScratches.Put(scratch)
		for index := firstIndex; index < len(blocks); index += workerCount {
			input := scratch.input[:min(blockBytes, size-index*blockBytes)]
			copyPieces(input, pieces, index*blockBytes)
			blocks[index] = appendBytes(nil, s2.Encode(scratch.output, input))
		}
	}
	var workers sync.WaitGroup
	for firstIndex := 1; firstIndex < workerCount; firstIndex++ {
		workers.Go(func() { compressBlocks(firstIndex) })
	}
	compressBlocks(0)
	workers.Wait()
	compressedSize := 0
	for _, block := range blocks {
		compressedSize += len(block)
	}
	buffer := newObjectBuffer(compressedSize)
	for _, block := range blocks {
		buffer = append(buffer, block...)
	}
	return buffer
}

// copyPieces fills destination from offset in the concatenation of pieces.
func copyPieces(destination []byte, pieces [][]byte, offset int) {
	for _, piece := range pieces {
		if offset < len(piece) {
			destination = destination[copy(destination, piece[offset:]):]
		}
		offset = max(offset-len(piece), 0)
	}
}

// decompressContent takes authenticated input, so it limits only the size of each block.
func decompressContent(compressed []byte) ([]byte, error) {
	var blocks [][]byte
	input, size := decoder{remaining: compressed}, 0
	for input.hasMore() {
		block := input.readBytes()
		length, err := s2.DecodedLen(block)
		size += length
		if err != nil || length > blockBytes {
			return nil, errMalformed
		}
		blocks = append(blocks, block)
	}
	content := make([]byte, 0, size)
	for _, block := range blocks {
		decoded, err := s2.Decode(content[len(content):], block)
		if err != nil {
			return nil, errMalformed
		}
		content = content[:len(content)+len(decoded)]
	}
	return content, input.err
}
