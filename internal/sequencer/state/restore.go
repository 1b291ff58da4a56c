package state

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// restorer applies the steps of `mtca admin recover` to a machine that has halted.
type restorer struct{ *Machine }

// applyRestore trusts the caller to have verified entries against a checkpoint of the CA. It checks
// everything else against those entries.
func (m restorer) applyRestore(batch *pebble.Batch, step *sequencerapi.RestoreStep, now int64) (any, error) {
	if step.RestoreID != 0 {
		if m.HaltReason == "" || step.LogNumber != m.getLogNumber() || !step.IsFirst && step.RestoreID != m.RestoreID {
			return &sequencerapi.Progress{LogNumber: m.getLogNumber(), IsSuperseded: true}, nil
		}
		m.RestoreID = step.RestoreID
	}
	if m.HaltReason == "" && !step.Resume {
		return newRejection(rpc.ErrRejected, "the sequencer has not halted, so there is nothing to restore"), nil
	}
	if step.DismissedHalt != "" {
		if step.DismissedHalt != m.HaltReason || !sequencerapi.IsUnsignedClaim(m.HaltReason) {
			return newRejection(rpc.ErrRejected, "the sequencer has halted for another reason: %s", m.HaltReason), nil
		}
		m.HaltReason = "" // The halt has reset CheckedHistoryID, so the next leader repeats the history check.
	}
	if m.HaltReason != "" {
		err := m.restoreData(batch, step)
		if errors.Is(err, tilestore.ErrConflict) && !errors.Is(err, errAppendFailed) {
			return newRejection(rpc.ErrRejected, "%v", err), nil
		} else if err != nil {
			return nil, err
		}
	}
	if step.Resume && m.HaltReason != "" {
		m.HaltReason, m.SkipDeadline, m.ClaimDeadline = "", 0, now+recoveryPeriodSeconds
		m.OverriddenSerial = 0
	}
	log := m.getCurrentLog()
	return &sequencerapi.Progress{
		LogNumber: m.getLogNumber(), Size: log.Size, Root: log.Root, CertifiedSize: log.CertifiedSize, NextEvent: m.NextEvent,
		SealedSize: log.Seal.Size, HasUnmarkedEntries: log.UnmarkedEnd > log.CertifiedSize,
	}, nil
}

// errAppendFailed marks a failure of this replica's disk, as opposed to data that every replica rejects.
var errAppendFailed = errors.New("appending restored entries")

func (m restorer) restoreData(batch *pebble.Batch, step *sequencerapi.RestoreStep) error {
	if step.Pruned != nil {
		if err := m.skipPrunedEntries(step.Pruned); err != nil {
			return err
		}
	}
	if step.Entries != nil {
		if err := m.restoreEntries(batch, step.Entries); err != nil {
			return err
		}
	}
	if step.SealRecord != nil {
		if err := m.restoreSealRecord(batch, step.SealRecord); err != nil {
			return err
		}
	}
	if log := m.getCurrentLog(); len(step.Batches) > 0 && step.ReplacedCertifiedSize == log.CertifiedSize && step.Batches[0].Start < log.CertifiedSize {
		// Recovery: a replica that crashes before it has the new records copies them from another.
		log.CertifiedSize = step.Batches[0].Start
		log.ReplacementStarts = append(slices.Clip(log.ReplacementStarts), log.CertifiedSize)
		if err := m.getCurrentStore().Batches.DeleteFrom(log.CertifiedSize); err != nil {
			return err
		}
	}
	for i := range step.Batches {
		if err := m.restoreBatch(batch, &step.Batches[i]); err != nil {
			return err
		}
	}
	if step.Head != nil {
		if err := m.restoreHead(batch, step.Head); err != nil {
			return err
		}
	}
	if step.Events != nil {
		if err := m.restoreEvents(batch, step.Events); err != nil {
			return err
		}
	}
	if log := m.getCurrentLog(); step.MarkUnclaimed && log.UnmarkedEnd > log.CertifiedSize {
		end := min(log.UnmarkedEnd, log.Size)
		log.UnmarkedEnd = max(log.CertifiedSize, end-min(end, sequencerapi.MaxRunEntries))
		if err := m.markUnlocatedEntries(batch, log.UnmarkedEnd, end); err != nil {
			return err
		}
	}
	if step.CheckedSize > 0 {
		m.CheckedSerial = max(m.CheckedSerial, mtc.NewSerial(m.getLogNumber(), step.CheckedSize))
	}
	if err := m.skipExpiredBatches(step.ExpiredSize); err != nil {
		return err
	}
	for index, start := range step.RevocationStarts[:min(len(step.RevocationStarts), len(m.Logs))] {
		start = min(start, m.Logs[index].CertifiedSize)
		if err := landmarkApplier(m).deleteRecords(batch, uint16(index+1), start, start); err != nil {
			return err
		}
	}
	if err := m.discardUncommitted(batch, step); err != nil || !step.HasLostLandmarks {
		return err
	}
	head := m.published[m.getLogNumber()-1]
	head.HasLostLandmarks = true
	return m.setPublished(batch, m.getLogNumber(), head)
}

func (m restorer) skipExpiredBatches(expiredSize uint64) error {
	log := m.getCurrentLog()
	if expiredSize <= log.CertifiedSize {
		return nil
	}
	if expiredSize > log.Size {
		return newConflict("expired size %d is beyond the log size %d", expiredSize, log.Size)
	}
	log.raiseExpiredSize(expiredSize)
	log.CertifiedSize = expiredSize
	return m.getCurrentStore().Batches.DeleteBefore(expiredSize)
}

func (m restorer) restoreEntries(batch *pebble.Batch, restored *sequencerapi.RestoredEntries) error {
	size := m.getCurrentLog().Size
	if restored.FirstIndex > size {
		return newConflict("restored entries start at index %d, beyond the log size %d", restored.FirstIndex, size)
	}
	entries := restored.Entries[min(size-restored.FirstIndex, uint64(len(restored.Entries))):]
	leafHashes := tilestore.HashEntries(entries)
	for i, entry := range entries {
		notAfter, _, err := mtc.SummarizeEntry(entry)
		if err != nil {
			continue // a null entry
		}
		m.MaxNotAfter = max(m.MaxNotAfter, notAfter)
		if restored.Unclaimed {
			if err := m.markUnclaimed(batch, leafHashes[i], size+uint64(i)); err != nil {
				return err
			}
		}
	}
	if !restored.Unclaimed && len(entries) > 0 {
		m.getCurrentLog().UnmarkedEnd = size + uint64(len(entries))
	}
	if err := m.appendEntries(entries, leafHashes); err != nil {
		return errors.Join(errAppendFailed, err)
	}
	return nil
}

// restoreSealRecord leaves the seal to the next rollback check or to raiseSeal, because another record may conflict with it.
func (m restorer) restoreSealRecord(batch *pebble.Batch, record *sequencerapi.SealRecord) error {
	log := m.getCurrentLog()
	if record.Tree.Size <= log.Size {
		return nil
	}
	if err := m.getCurrentStore().VerifySealRecord(log.Size, record); err != nil {
		return err
	}
	if log.Recorded.End != log.Size || log.Recorded.End <= log.CertifiedSize {
		log.Recorded = RecordedInterval{Start: log.Size, Deadline: NoDeadline}
	}
	log.Recorded.End, log.Recorded.Deadline = record.Tree.Size, min(log.Recorded.Deadline, record.Deadline)
	return m.restoreEntries(batch, &sequencerapi.RestoredEntries{FirstIndex: record.GetFirstIndex(), Entries: record.Entries, Unclaimed: true})
}

func (m restorer) restoreBatch(batch *pebble.Batch, record *sequencerapi.BatchRecord) error {
	log, store := m.getCurrentLog(), m.getCurrentStore()
	if record.End <= log.CertifiedSize {
		return nil
	}
	if record.Start != log.CertifiedSize || record.End > log.Size {
		return newConflict("batch record [%d, %d) does not fit certified size %d and log size %d", record.Start, record.End, log.CertifiedSize, log.Size)
	}
	if err := store.VerifyBatch(record); err != nil {
		return err
	}
	for _, restored := range record.Ranges {
		mark, err := readRecord[stream](batch, makeStreamKey(NewStreamID(restored.Shard, restored.Epoch)))
		if err == nil && restored.FirstSequence >= mark.NextSequence {
			err = m.putRange(batch, restored)
		}
		if err != nil {
			return err
		}
	}
	if err := m.markUnlocatedEntries(batch, record.Start, record.End); err != nil {
		return err
	}
	return m.appendBatch(record)
}

// markUnlocatedEntries lets shards claim the entries in [start, end) that no range covers. In a batch
// record, those were unclaimed when it was made, after an earlier restore.
func (m restorer) markUnlocatedEntries(batch *pebble.Batch, start, end uint64) error {
	endSerial := mtc.NewSerial(m.getLogNumber(), end)
	ranges, err := ListSerialRanges(batch, mtc.NewSerial(m.getLogNumber(), start), endSerial)
	for _, next := range append(ranges, sequencerapi.IndexRange{FirstSerial: endSerial}) {
		var leafHashes []mtc.Hash
		if end := next.FirstSerial.Index(); err == nil && start < end {
			leafHashes, err = m.getCurrentStore().Tiles.ReadLeafHashes(start, end)
		}
		for i, leafHash := range leafHashes {
			err = errors.Join(err, m.markUnclaimed(batch, leafHash, start+uint64(i)))
		}
		start = next.FirstSerial.Index() + next.Count
	}
	return err
}

func (m restorer) markUnclaimed(batch *pebble.Batch, leafHash mtc.Hash, index uint64) error {
	m.UnclaimedCount++
	return batch.Set(makeUnclaimedKey(leafHash, mtc.NewSerial(m.getLogNumber(), index)), nil, nil)
}

func (m restorer) restoreHead(batch *pebble.Batch, head *sequencerapi.RestoredHead) error {
	log, store := m.getCurrentLog(), m.getCurrentStore()
	if head.SealedSize > log.Size || max(head.SealedSize, log.Seal.Size) < log.CertifiedSize || head.Published.Size > log.CertifiedSize {
		return newConflict("sealed size %d and published size %d do not fit certified size %d and log size %d",
			head.SealedSize, head.Published.Size, log.CertifiedSize, log.Size)
	}
	if err := store.VerifyRoot(head.SealedSize, head.SealedRoot); err != nil {
		return err
	}
	if head.SealedSize > log.Seal.Size {
		log.Seal = Seal{m.getLogNumber(), head.SealedSize, head.SealedRoot, max(head.SealedTimestamp, log.Seal.Timestamp)}
	}
	if head.Published.Size <= m.getPublishedSize() {
		return nil
	}
	if err := store.VerifyRoot(head.Published.Size, head.Published.Root); err != nil {
		return err
	}
	return m.setPublished(batch, m.getLogNumber(), head.Published)
}

func (m restorer) restoreEvents(batch *pebble.Batch, list *sequencerapi.EventList) error {
	for _, event := range list.Events {
		if event.Position < m.NextEvent {
			continue
		}
		if landmark := event.Landmark; landmark != nil {
			if landmark.LogNumber != m.getLogNumber() || landmark.Size > m.getCurrentLog().CertifiedSize {
				return newConflict("landmark %d of log %d is beyond the certified size", landmark.Number, landmark.LogNumber)
			}
			if err := m.events.VerifyLandmark(m.getCurrentStore(), landmark); err != nil {
				return err
			}
		}
		m.NextEvent = event.Position
		if err := m.addEvent(batch, event); err != nil {
			return err
		}
	}
	m.NextEvent = max(m.NextEvent, list.Next)
	return nil
}

func newConflict(format string, arguments ...any) error {
	return newRejection(tilestore.ErrConflict, format, arguments...).error
}
