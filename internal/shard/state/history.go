package state

import (
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

func (s *State) recordHistoryProgress(batch *writebuffer.Buffer, progress *HistoryProgress) error {
	if progress.HasFinalCopy && !s.metadata.HasFinalCopy {
		deleteCopyTables(batch)
	}
	s.metadata.CheckedHistoryID, s.metadata.HasFinalCopy = progress.CheckedHistoryID, progress.HasFinalCopy
	s.metadata.CopyPosition, s.metadata.CheckedEnd = progress.Position, progress.CheckedEnd
	s.metadata.LostLogNumber = progress.LostLogNumber
	return s.putMetadata(batch)
}

func putRestoredAccounts(batch *writebuffer.Buffer, _ time.Time, page *sequencerapi.AccountPage) error {
	for _, record := range page.Records {
		batch.Set(record.Key, record.Value)
	}
	return nil
}

// deleteCopyTables deletes what format version 2 kept about records that the sequencer lacked.
func deleteCopyTables(batch *writebuffer.Buffer) {
	deleteTable(batch, tablePendingCopies)
	deleteTable(batch, tableDeactivation)
}
