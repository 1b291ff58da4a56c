package tilestore

import (
	"fmt"
	"io"
	"slices"
	"sync"
)

// segmentReader reads the file of a verified segment while it keeps only the hashes and one bundle. It checks each
// bundle again, so corruption after the verification fails the read.
type segmentReader struct {
	sealed sealedSegment
	hashes []byte  // the file before the first bundle
	bounds []int64 // the offset of each bundle, and then the file's size

	mutex sync.Mutex
	tile  int
	block []byte // the bundle of tile with its checksum, or nil
}

func newSegmentReader(sealed sealedSegment, hashes []byte, bundles []*memoryBundle) *io.SectionReader {
	bounds := []int64{int64(len(hashes))}
	for tile, bundle := range bundles {
		bounds = append(bounds, bounds[tile]+int64(bundle.compress()+checksumSize))
	}
	return io.NewSectionReader(&segmentReader{sealed: sealed, hashes: hashes, bounds: bounds}, 0, bounds[len(bundles)])
}

// ReadAt implements io.ReaderAt for ranges within the file.
func (r *segmentReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for count = copy(buffer, r.hashes[min(offset, r.bounds[0]):]); count < len(buffer); {
		position := offset + int64(count)
		nextTile, _ := slices.BinarySearch(r.bounds, position+1)
		if tile := nextTile - 1; r.block == nil || r.tile != tile {
			bundle, err := r.sealed.readBundle(tile)
			if err != nil {
				return count, err
			}
			if int64(len(bundle)+checksumSize) != r.bounds[nextTile]-r.bounds[tile] {
				return count, fmt.Errorf("a repair has replaced segment %d since its verification", r.sealed.number)
			}
			r.tile, r.block = tile, appendChecksum(bundle, 0, seedBlockChecksum(r.sealed.root, r.bounds[tile]))
		}
		count += copy(buffer[count:], r.block[position-r.bounds[r.tile]:])
	}
	return count, nil
}
