package walarchive

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCompressedPiecesReturnAsTheirConcatenation(t *testing.T) {
	for _, size := range []int{0, 1, blockBytes - 1, blockBytes, blockBytes + 1, 9*blockBytes + 5} {
		content := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content[:size/3]) // It never fails.
		pieces := append(slices.Collect(slices.Chunk(content, 100_003)), nil)
		for _, parallelism := range []int{1, 3, 8} {
			compressed := compressPieces(pieces, parallelism)[headerSize:]
			if decompressed, err := decompressContent(compressed); err != nil || !bytes.Equal(decompressed, content) {
				t.Errorf("%d bytes with parallelism %d return as %d others, with the error %v", size, parallelism, len(decompressed), err)
			}
			if size > 1 && len(compressed) > size/2 {
				t.Errorf("%d bytes are compressed to %d, expected at most half", size, len(compressed))
			}
		}
	}
}

func FuzzDecompressContent(f *testing.F) {
	f.Add(compressPieces([][]byte{bytes.Repeat([]byte("content"), 20)}, 1)[headerSize:])
	f.Fuzz(func(t *testing.T, compressed []byte) {
		content, err := decompressContent(compressed[:min(len(compressed), 1024)])
		if err != nil {
			return
		}
		if again, err := decompressContent(compressPieces([][]byte{content}, 1)[headerSize:]); err != nil || !bytes.Equal(again, content) {
			t.Errorf("%x returns as %x, with the error %v", content, again, err)
		}
	})
}
