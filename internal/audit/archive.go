package audit

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/writebuffer"
)

// ObjectStore holds the archived segments of TrailCertificates. All replicas of a shard share one.
type ObjectStore = tilestore.Archive

const (
	// objectVersion is part of the name of an object.
	objectVersion = 1
	// maxBlockSize exceeds blockSize and the largest record.
	maxBlockSize = 16 << 20
)

var getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockSize))
})

// Upload moves one closed segment of TrailCertificates to the archive, in two steps off the loop.
type Upload struct {
	// first is the oldest segment that has not expired.
	first, number uint32
	blocks        [][]byte // nil if no segment is due
}

// listLocalSegments returns the closed segments in the database, which are consecutive, and the number of the first.
func listLocalSegments(reader writebuffer.Reader) (first uint32, segments []*segment, err error) {
	const id = TrailCertificates
	err = reader.Scan(id.makeKey(tablePages, 0, 0), id.makeKey(tablePages, math.MaxUint32, 0), func(key, _ []byte) (bool, error) {
		first, _ = parseKey(key)
		return false, id.scanSegments(reader, first, func(_ uint32, local *segment) bool {
			if local.Size > 0 {
				segments = append(segments, local)
			}
			return true
		})
	})
	return first, segments, err
}

// CountLocalSegments returns the number of closed segments that are not in the archive. reader is a snapshot.
func CountLocalSegments(reader writebuffer.Reader) (uint32, error) {
	_, segments, err := listLocalSegments(reader)
	return uint32(len(segments)), err
}

// ReadUpload reads the oldest closed segment in the database, if the closed ones there exceed localBytes. reader is a snapshot.
func ReadUpload(reader writebuffer.Reader, localBytes int64) (*Upload, error) {
	number, segments, err := listLocalSegments(reader)
	if err != nil {
		return nil, err
	}
	for _, local := range segments {
		localBytes -= int64(local.Size)
	}
	upload := &Upload{number: number}
	upload.first, err = TrailCertificates.findSegment(reader, 0)
	for block := uint32(0); localBytes < 0 && block < segments[0].countBlocks() && err == nil; block++ {
		var records []byte
		records, err = TrailCertificates.readBlock(reader, Cursor{number, block})
		upload.blocks = append(upload.blocks, records)
	}
	return upload, err
}

// Run stores the segment and returns its location. If none is due, it deletes the objects of expired segments and returns nil.
// The name of an object has a hash of its content, so a shard that was restored from a backup overwrites none.
func (u *Upload) Run(ctx context.Context, store ObjectStore) (*Location, error) {
	if u.blocks == nil {
		return nil, store.RemoveBefore(ctx, formatObjectPrefix(u.first))
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	var object []byte
	location := &Location{Segment: u.number}
	for _, records := range u.blocks {
		object = encoder.EncodeAll(records, object) // Each frame has a checksum.
		location.BlockEnds = binary.BigEndian.AppendUint32(location.BlockEnds, uint32(len(object)))
	}
	hash := sha256.Sum256(object)
	location.Object = fmt.Sprintf("%s-%x.v%d.zst", formatObjectPrefix(u.number), hash[:16], objectVersion)
	return location, store.Put(ctx, location.Object, object)
}

func formatObjectPrefix(segment uint32) string { return fmt.Sprintf("%010d", segment) }

func (l *Location) fetchBlock(store ObjectStore, block uint32) ([]byte, error) {
	if store == nil {
		return nil, fmt.Errorf("audit segment %d is in object storage, but the shard's leader has no [storage.s3] table", l.Segment)
	}
	var start uint32
	if block > 0 {
		start = binary.BigEndian.Uint32(l.BlockEnds[4*(block-1):])
	}
	compressed := make([]byte, binary.BigEndian.Uint32(l.BlockEnds[4*block:])-start)
	if len(compressed) == 0 { // A large record covers the block.
		return nil, nil
	}
	if err := store.ReadAt(l.Object, compressed, int64(start)); err != nil {
		return nil, err
	}
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	records, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return nil, fmt.Errorf("block %d of the audit object %s is damaged: %w", block, l.Object, err)
	}
	return records, nil
}
