package logstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/mtc"
)

// Import is Copy from a snapshot that Store.Export has written. If the snapshot does not match the targets, the error is
// walarchive.ErrCorrupt, and none of the mismatching data is stored.
func (c *Copier) Import(source *walarchive.Snapshot, targets []Target, done func(error)) {
	ctx, cancel := context.WithCancel(context.Background())
	c.cancelImport = cancel
	c.run(func() error {
		defer cancel()
		return c.Store.importLogs(ctx, source, targets)
	}, done)
}

func (s *Store) importLogs(ctx context.Context, source *walarchive.Snapshot, targets []Target) error {
	for index, target := range targets {
		log, err := s.OpenLog(uint16(index + 1))
		if err != nil {
			return err
		}
		if log.importSource.Load() != source { // A repeated import continues where it stopped.
			if err := s.deleteUncommittedBatches(log, target); err != nil {
				return err
			}
			log.importSource.Store(source)
		}
		// The entries may need the space.
		if err := log.Batches.DeleteBefore(min(target.ExpiredSize, log.Batches.End())); err != nil {
			return err
		}
		if err := log.importEntries(ctx, source, target); err != nil {
			return fmt.Errorf("importing the entries of log %d: %w", log.Number, err)
		}
		if err := log.importBatches(ctx, source, target); err != nil {
			return fmt.Errorf("importing the batch records of log %d: %w", log.Number, err)
		}
	}
	for _, log := range s.listLogs() {
		log.importSource.Store(nil)
	}
	return s.Sync()
}

func (l *Log) importEntries(ctx context.Context, source *walarchive.Snapshot, target Target) error {
	if l.Tiles.Size() >= target.Size {
		return l.VerifyRoot(target.Size, target.Root)
	}
	roots, prunedCount, err := l.importRoots(ctx, source, target)
	if err != nil {
		return err
	}
	segmentSize := l.Tiles.SegmentSize()
	if count := l.Tiles.Size() / segmentSize; count > 0 {
		if err := l.VerifyRoot(count*segmentSize, mtc.HashLeaves(roots[:count])); err != nil {
			return err
		}
	}
	if l.Tiles.Size() < prunedCount*segmentSize {
		if err := l.Tiles.SkipTo(roots[:prunedCount]); err != nil {
			return err
		}
	}
	importer := entryImporter{log: l, segmentRoots: roots, segmentNumber: l.Tiles.Size() / segmentSize}
	var names []string
	for number := importer.segmentNumber; number < uint64(len(roots)); number++ {
		segmentNames := source.ListParts(l.formatSegmentPrefix(number, roots[number]))
		if len(segmentNames) == 0 {
			return fmt.Errorf("%w: the snapshot has no entries for segment %d", walarchive.ErrCorrupt, number)
		}
		names = append(names, segmentNames...)
	}
	if err := walarchive.DecodeParts(ctx, source, names, decodeEntryPart, importer.appendPart); err != nil {
		return err
	}
	if size := l.Tiles.Size(); size < target.Size {
		return fmt.Errorf("%w: the snapshot has %d of %d entries", walarchive.ErrCorrupt, size, target.Size)
	}
	return l.VerifyRoot(target.Size, target.Root)
}

// importRoots returns the roots of all segments, which lead to the target's root.
func (l *Log) importRoots(ctx context.Context, source *walarchive.Snapshot, target Target) (roots []mtc.Hash, prunedCount uint64, err error) {
	data, err := source.ReadPart(ctx, l.formatRootsName())
	if err != nil {
		return nil, 0, err
	}
	stored, err := rpc.Decode[sequencerapi.EntriesReply](data)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", walarchive.ErrCorrupt, err)
	}
	roots = slices.Concat(stored.SegmentRoots, stored.Proof)
	segmentSize := l.Tiles.SegmentSize()
	if uint64(len(roots)) != (target.Size+segmentSize-1)/segmentSize || mtc.HashLeaves(roots) != target.Root {
		return nil, 0, fmt.Errorf("%w: its %d segment roots do not lead to the root %v at size %d", walarchive.ErrCorrupt, len(roots), target.Root, target.Size)
	}
	return roots, uint64(len(stored.SegmentRoots)), nil
}

// entryPart is a part of a segment, with the hashes of each tile.
type entryPart struct {
	*sequencerapi.EntriesReply
	leafHashes [][]mtc.Hash
	tileRoots  []mtc.Hash
}

func decodeEntryPart(data []byte) (*entryPart, error) {
	reply, err := rpc.Decode[sequencerapi.EntriesReply](data)
	if err != nil {
		return nil, err
	}
	part := &entryPart{EntriesReply: reply}
	for _, tile := range reply.Tiles {
		entries, err := decodeTile(tile)
		if err != nil {
			return nil, err
		}
		leafHashes := tilestore.HashEntries(entries)
		part.leafHashes = append(part.leafHashes, leafHashes)
		part.tileRoots = append(part.tileRoots, mtc.HashLeaves(leafHashes))
	}
	return part, nil
}

// entryImporter appends the parts of consecutive segments.
type entryImporter struct {
	log           *Log
	segmentRoots  []mtc.Hash
	segmentNumber uint64
	tileRoots     []mtc.Hash // of the segment's earlier parts
}

// appendPart checks part first, because an append cannot be undone.
func (i *entryImporter) appendPart(part *entryPart) error {
	index := i.segmentNumber*i.log.Tiles.SegmentSize() + uint64(len(i.tileRoots))*tilestore.TileWidth
	i.tileRoots = append(i.tileRoots, part.tileRoots...)
	if i.segmentNumber >= uint64(len(i.segmentRoots)) || mtc.HashLeaves(slices.Concat(i.tileRoots, part.Proof)) != i.segmentRoots[i.segmentNumber] {
		return fmt.Errorf("%w: the entries from index %d do not lead to their segment's root", walarchive.ErrCorrupt, index)
	}
	if len(part.Proof) == 0 {
		i.segmentNumber++
		i.tileRoots = nil
	}
	_, err := i.log.appendTiles(index, part.Tiles, part.leafHashes)
	return err
}

func (l *Log) importBatches(ctx context.Context, source *walarchive.Snapshot, target Target) error {
	if err := l.Batches.DeleteBefore(target.ExpiredSize); err != nil {
		return err
	}
	firstNeeded := l.formatBatchPrefix(l.Batches.End() + 1)
	names := slices.DeleteFunc(source.ListParts(formatLogDirectory(l.Number)+"/batches/"), func(name string) bool { return name < firstNeeded })
	err := walarchive.DecodeParts(ctx, source, names, rpc.Decode[sequencerapi.BatchList], func(list *sequencerapi.BatchList) error {
		for index := range list.Records {
			err := l.verifyRetainedBatch(&list.Records[index])
			if errors.Is(err, tilestore.ErrConflict) { // The entries match the target, so the record is wrong.
				return fmt.Errorf("%w: %s", walarchive.ErrCorrupt, err.Error())
			}
			if err != nil {
				return err
			}
			if err := l.replaceBatch(&list.Records[index]); err != nil {
				return err
			}
		}
		return nil
	})
	if end := l.Batches.End(); err == nil && end < target.CertifiedSize {
		return fmt.Errorf("%w: the snapshot has batch records for %d of %d entries", walarchive.ErrCorrupt, end, target.CertifiedSize)
	}
	return err
}
