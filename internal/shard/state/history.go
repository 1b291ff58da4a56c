package state

import (
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

func (m *metadataRecord) recordHistoryProgress(batch *writebuffer.Buffer, progress *HistoryProgress) error {
	if progress.HasFinalCopy && !m.HasFinalCopy {
		deleteCopyTables(batch)
	}
	m.CheckedHistoryID, m.HasFinalCopy = progress.CheckedHistoryID, progress.HasFinalCopy
	m.CopyPosition, m.CheckedEnd = progress.Position, progress.CheckedEnd
	m.LostLogNumber, m.FurtherLostLogNumbers = progress.LostLogNumber, progress.FurtherLostLogNumbers
	return m.put(batch)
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
		mark, err := getRestrictionMark(batch, record.Key)
		if err != nil {
			return err
		}
		if mark.Number == 0 { // Every numbered restriction is later than the copy of format version 2.
			batch.Set(record.Key, record.Value)
		}
	}
	return nil
}

// deleteCopyTables deletes what format version 2 kept about records that the sequencer was missing.
func deleteCopyTables(batch *writebuffer.Buffer) {
	deleteTable(batch, tablePendingCopies)
	deleteTable(batch, tableDeactivation)
}
