package shard

import (
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
)

// A suspension is recorded within suspensionPollInterval, and again after each suspensionRecordInterval with new entries.
const (
	suspensionPollInterval   = 100 * time.Millisecond
	suspensionRecordInterval = 2 * time.Second
)

// recordUnarchivedPosition tells the sequencers how far the shard has applied its log while its WAL archive is suspended.
// That archive may look complete, so only they can show that a later start is missing these entries. No request waits for it.
func (l *leader) recordUnarchivedPosition(recordedIndex uint64) {
	term, index := l.replica.GetAppliedPosition()
	if !l.replica.IsArchiveSuspended() || !l.history.isChecked() || index == recordedIndex {
		l.after(suspensionPollInterval, func() { l.recordUnarchivedPosition(recordedIndex) })
		return
	}
	recordedIndex = index
	for caIndex, sequencer := range l.config.Sequencers {
		if sequencer.Caller == nil {
			continue
		}
		position := sequencerapi.CopyPosition{Epoch: l.state.Streams.GetOpen(caIndex).Epoch, Term: term, Index: index}
		batch := &sequencerapi.RestrictionBatch{Shard: l.config.Number, Unarchived: position}
		sequencerapi.StoreRestrictions.Go(sequencer.Caller, batch, callTimeout, func(_ *sequencerapi.RestrictionCursor, err error) {
			if err != nil {
				l.after(0, func() { recordedIndex = 0 })
			}
		})
	}
	l.after(suspensionRecordInterval, func() { l.recordUnarchivedPosition(recordedIndex) })
}
