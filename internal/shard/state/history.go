package state

import (
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

func (s *State) recordHistoryProgress(batch *writebuffer.Buffer, progress *HistoryProgress) error {
	if progress.HasFinalCopy && !s.metadata.HasFinalCopy {
		deleteCopyTables(batch)
	}
	s.metadata.CheckedHistoryID, s.metadata.HasFinalCopy = progress.CheckedHistoryID, progress.HasFinalCopy
	s.metadata.CopyPosition, s.metadata.CheckedEnd = progress.Position, progress.CheckedEnd
	s.metadata.LostLogNumber, s.metadata.FurtherLostLogNumbers = progress.LostLogNumber, progress.FurtherLostLogNumbers
	return s.putMetadata(batch)
}

// ListLostLogNumbers returns a copy of Metadata.LostLogNumber and Metadata.FurtherLostLogNumbers, for at least caCount CAs.
func (s *State) ListLostLogNumbers(caCount int) []uint16 {
	numbers := make([]uint16, max(caCount, 1+len(s.metadata.FurtherLostLogNumbers)))
	numbers[0] = s.metadata.LostLogNumber
	copy(numbers[1:], s.metadata.FurtherLostLogNumbers)
	return numbers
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
