package state

import (
	"errors"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// skipPrunedEntries continues a restored log at the minimum index of a reader, if all entries below that have expired.
func (m restorer) skipPrunedEntries(pruned *sequencerapi.PrunedEntries) error {
	log, store, head := m.getCurrentLog(), m.getCurrentStore(), pruned.Published
	roots, segmentSize := pruned.Reply.SegmentRoots, store.Tiles.SegmentSize()
	end, err := store.VerifySegmentRoots(&pruned.Reply, logstore.Target{Size: head.Size, Root: head.Root})
	switch {
	case err != nil:
		return newConflict("%v", err)
	case end <= log.Size:
		return nil
	case end > head.ExpiredSize:
		return newConflict("the entries below index %d are pruned, but only those below %d have expired", end, head.ExpiredSize)
	}
	completeCount := log.Size / segmentSize
	if err := store.VerifyRoot(completeCount*segmentSize, mtc.HashLeaves(roots[:completeCount])); err != nil {
		return err
	}
	if err = m.skipStore(roots, end); errors.Is(err, tilestore.ErrConflict) { // The store has entries beyond the state's.
		if err = m.options.TruncateStore(); err == nil {
			err = m.skipStore(roots, end)
		}
	}
	if err != nil {
		return errors.Join(errAppendFailed, err)
	}
	log.Size, log.Root = end, mtc.HashLeaves(roots)
	return m.skipExpiredBatches(end)
}

// skipStore extends the store to end, unless the command is replayed.
//
// Recovery: the flush comes first, so no command is replayed that needs the removed entries. copiedEnd
// lets Load accept that they are missing.
func (m restorer) skipStore(roots []mtc.Hash, end uint64) error {
	store := m.getCurrentStore()
	if store.Tiles.Size() >= end {
		return store.VerifyRoot(end, mtc.HashLeaves(roots))
	}
	if err := errors.Join(m.options.FlushState(), m.RecordCopiedEnd(mtc.NewSerial(m.getLogNumber(), end))); err != nil {
		return err
	}
	return store.Tiles.SkipTo(roots)
}
