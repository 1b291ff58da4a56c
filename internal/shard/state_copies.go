package shard

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

func (s *state) loadPendingCopies(reader pebble.Reader) error {
	s.pendingCopies = make(map[string]pendingCopy)
	return scanRange(reader, []byte{tablePendingCopies}, []byte{tablePendingCopies + 1}, func(key, value []byte) (bool, error) {
		pending, err := rpc.Decode[pendingCopy](value)
		if err == nil {
			s.pendingCopies[string(key[1:])] = *pending
		}
		return true, err
	})
}

// putCopiedRecord is putRecord for a record of which the sequencer holds a copy. Both writes are in one batch,
// so after a crash the next leader sends the record.
func (s *state) putCopiedRecord(batch *pebble.Batch, key []byte, record msgp.Marshaler, isRequired bool) error {
	if err := s.putRecord(batch, key, record); err != nil {
		return err
	}
	pending := s.pendingCopies[string(key)]
	pending.WriteIndex, pending.IsRequired = s.entryIndex, pending.IsRequired || isRequired
	return s.putPendingCopy(batch, key, pending)
}

func (s *state) putPendingCopy(batch *pebble.Batch, key []byte, pending pendingCopy) error {
	s.pendingCopies[string(key)] = pending
	return s.putRecord(batch, makePendingCopyKey(key), &pending)
}

func (s *state) recordCopyProgress(batch *pebble.Batch, progress *copyProgress) (err error) {
	for _, key := range progress.Keys {
		if pending := s.pendingCopies[string(key)]; pending.WriteIndex > progress.Position.Index {
			pending.CopiedIndex = progress.Position.Index
			err = s.putPendingCopy(batch, key, pending)
		} else {
			delete(s.pendingCopies, string(key))
			err = batch.Delete(makePendingCopyKey(key), nil)
		}
		if err != nil {
			return err
		}
	}
	s.metadata.CheckedHistoryID, s.metadata.CopyPosition = progress.CheckedHistoryID, progress.Position
	s.metadata.CheckedEnd = progress.CheckedEnd
	return s.putMetadata(batch)
}

func restoreAccounts(batch *pebble.Batch, _ time.Time, page *sequencerapi.AccountPage) error {
	for _, record := range page.Records {
		if err := batch.Set(record.Key, record.Value, nil); err != nil {
			return err
		}
	}
	return nil
}
