package logstore

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/mtc"
)

// In a snapshot of the WAL archive, log number N has the parts
//
//	log-N/roots                       an EntriesReply: SegmentRoots has the roots of the pruned segments, and Proof
//	                                  those of the others, of which the last may be incomplete
//	log-N/entries/SEGMENT-ROOT/TILE   an EntriesReply: consecutive tiles of a segment, and in Proof the roots of its later tiles
//	log-N/batches/END-DIGEST          a BatchList that ends at index END
//
// The names of entries and batch records determine their content, and are the same on every replica. So each is read
// and uploaded once, except for the incomplete last part.
const (
	// maxPartBytes ends a part with the tile or record that reaches it.
	maxPartBytes = 4 << 20
	// A part has 2^meanRecordCountBits batch records on average.
	meanRecordCountBits = 6
)

func (l *Log) formatRootsName() string { return formatLogDirectory(l.Number) + "/roots" }

func (l *Log) formatSegmentPrefix(number uint64, root mtc.Hash) string {
	return fmt.Sprintf("%s/entries/%010x-%x/", formatLogDirectory(l.Number), number, root[:16])
}

func (l *Log) formatBatchPrefix(end uint64) string {
	return fmt.Sprintf("%s/batches/%012x-", formatLogDirectory(l.Number), end)
}

// Export adds log number n, up to targets[n-1], to a snapshot. It omits the complete segments below initialSize in
// log 1, which the importer gets elsewhere. It may run concurrently with appends. If pruning or expiry deletes data
// before it is read, it fails, and a later state succeeds.
func (s *Store) Export(ctx context.Context, targets []Target, initialSize uint64, writer *walarchive.SnapshotWriter) error {
	for index, target := range targets {
		log := s.GetLog(uint16(index + 1))
		if log == nil {
			return fmt.Errorf("log %d is not open", index+1)
		}
		if err := log.exportBatches(ctx, target, writer); err != nil {
			return fmt.Errorf("exporting the batch records of log %d: %w", log.Number, err)
		}
		if err := log.exportEntries(ctx, target, initialSize, writer); err != nil {
			return fmt.Errorf("exporting the entries of log %d: %w", log.Number, err)
		}
		initialSize = 0
	}
	return nil
}

func (l *Log) exportEntries(ctx context.Context, target Target, initialSize uint64, writer *walarchive.SnapshotWriter) error {
	if target.Size == 0 {
		return nil
	}
	segmentSize := l.Tiles.SegmentSize()
	prunedCount := min(l.Tiles.MinimumIndex(), target.Size) / segmentSize
	roots, err := l.readRoots(0, target.Size, segmentSize)
	if err != nil {
		return err
	}
	if root := mtc.HashLeaves(roots); root != target.Root {
		return fmt.Errorf("%w: the root at size %d is %v, expected %v", tilestore.ErrConflict, target.Size, root, target.Root)
	}
	first := max(prunedCount, initialSize/segmentSize)
	err = writer.RunInParallel(ctx, len(roots)-int(first), func(ctx context.Context, index int) error {
		number := first + uint64(index)
		return l.exportSegment(ctx, l.formatSegmentPrefix(number, roots[number]), number*segmentSize, min((number+1)*segmentSize, target.Size), writer)
	})
	if err != nil {
		return err
	}
	return writer.AddPart(ctx, l.formatRootsName(), rpc.Encode(&sequencerapi.EntriesReply{SegmentRoots: roots[:prunedCount], Proof: roots[prunedCount:]}))
}

// readRoots returns the roots of the tiles or segments, of width entries, that cover [start, end).
func (l *Log) readRoots(start, end, width uint64) (roots []mtc.Hash, err error) {
	if width == tilestore.TileWidth { // One read for all complete tiles, which may be in a bucket.
		data, err := l.Tiles.ReadTileHashes(1, start/width, end/width)
		if err != nil {
			return nil, err
		}
		roots = mtc.AppendHashes(nil, data)
		start = end - end%width
	}
	for ; start < end; start += width {
		root, err := l.Tiles.HashSubtree(mtc.Subtree{Start: start, End: min(start+width, end)})
		if err != nil {
			return nil, err
		}
		roots = append(roots, root)
	}
	return roots, nil
}

func (l *Log) exportSegment(ctx context.Context, prefix string, start, end uint64, writer *walarchive.SnapshotWriter) error {
	if writer.ReuseParts(prefix) {
		return nil
	}
	tileRoots, err := l.readRoots(start, end, tilestore.TileWidth)
	if err != nil {
		return err
	}
	for tileCount := 0; tileCount < len(tileRoots); {
		name := fmt.Sprintf("%s%02x", prefix, tileCount)
		tiles, err := l.readTiles(start+uint64(tileCount)*tilestore.TileWidth, end)
		if err != nil {
			return err
		}
		tileCount += len(tiles)
		if err := writer.AddPart(ctx, name, rpc.Encode(&sequencerapi.EntriesReply{Tiles: tiles, Proof: tileRoots[tileCount:]})); err != nil {
			return err
		}
	}
	return nil
}

// readTiles returns the tiles of one part, from the entry at index start.
func (l *Log) readTiles(start, end uint64) (tiles []sequencerapi.EntryTile, err error) {
	for byteCount := 0; start < end && byteCount < maxPartBytes; {
		if end-start < tilestore.TileWidth {
			entries, err := l.Tiles.ReadEntries(start, end)
			return append(tiles, sequencerapi.EntryTile{Entries: entries}), err
		}
		bundles, err := l.Tiles.ReadBundles(start/tilestore.TileWidth, end/tilestore.TileWidth, maxPartBytes-byteCount)
		if err != nil {
			return nil, err
		}
		for _, bundle := range bundles {
			tiles = append(tiles, sequencerapi.EntryTile{Bundle: bundle})
			start += tilestore.TileWidth
			byteCount += len(bundle)
		}
	}
	return tiles, nil
}

// batchPart is the batch records in [start, end).
type batchPart struct {
	name       string
	start, end uint64
}

func (l *Log) exportBatches(ctx context.Context, target Target, writer *walarchive.SnapshotWriter) error {
	var missing []batchPart
	for start := target.ExpiredSize; start < target.CertifiedSize; {
		part, err := l.findBatchPart(start, target.CertifiedSize)
		if err != nil {
			return err
		}
		if !writer.ReusePart(part.name) {
			missing = append(missing, part)
		}
		start = part.end
	}
	return writer.RunInParallel(ctx, len(missing), func(ctx context.Context, index int) error {
		var list sequencerapi.BatchList
		for start := missing[index].start; start < missing[index].end; {
			record, err := l.Batches.Read(start)
			if err != nil {
				return err
			}
			list.Records = append(list.Records, *record)
			start = record.End
		}
		return writer.AddPart(ctx, missing[index].name, rpc.Encode(&list))
	})
}

// findBatchPart returns the part that begins at start, from the index of the records alone. The records select the
// boundaries, so that the expiry of earlier ones moves none.
func (l *Log) findBatchPart(start, limit uint64) (batchPart, error) {
	digest := sha256.New()
	end := start
	for byteCount, isLast := 0, false; !isLast; {
		source, found, err := l.Batches.findFrame(end)
		if err != nil {
			return batchPart{}, l.Batches.recordCorruption(source, err)
		}
		end = found.end
		byteCount += int(found.size)
		digest.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, end), found.checksum))
		isLast = end >= limit || byteCount >= maxPartBytes || found.checksum>>(32-meanRecordCountBits) == 0
	}
	return batchPart{fmt.Sprintf("%s%x", l.formatBatchPrefix(end), digest.Sum(nil)[:16]), start, end}, nil
}
