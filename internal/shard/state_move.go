package shard

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// A shard moves its lasting records to its successor while it goes on serving accounts:
//
//  1. commandStartMove: it takes no more orders, and notes in tableJournal each moved key that it writes from then on.
//  2. Its leader sends the moved tables, and then the current value of each key in the journal.
//  3. commandSealMove, near the end of the journal: it refuses the moved methods. The leader sends the rest.
//  4. The last page completes the import, and frontends turn to the successor.
//
// The successor stores the cursor with each page and accepts only the next, so any leader can continue after a crash.
// The cursor names the state from which its page was read. A source that a rollback has cut off from that state starts again.

// movedTables is in ascending order, and precedes tableJournal. Orders have expired, and so have the indexes of them.
var movedTables = []byte{tableAccounts, tableMovedIssuances, tableKeyHashes, tableIssuances, tableKeyClaims, tableOverrides}

// A page bounds the time for which a move occupies the loop of either shard.
const movePageRecordCount, movePageBytes = 1000, 512 << 10

// digestSize is the length of moveState.Digest in a record of tableJournal.
const digestSize = 8

func makeMoveKey() []byte { return []byte{tableMoves} }

func makeImportKey(source uint16) []byte { return binary.BigEndian.AppendUint16(makeMoveKey(), source) }

func makeJournalKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableJournal}, number)
}

// makeMovedIssuanceKey converts a key of tableIssuances on source.
func makeMovedIssuanceKey(source uint16, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{tableMovedIssuances}, source), key[1:]...)
}

func (s *state) loadMove(buffer *writebuffer.Buffer) error {
	stored, err := getRecord[moveState](buffer, makeMoveKey())
	s.move = *cmp.Or(stored, new(moveState))
	return err
}

func (s *state) putMove(buffer *writebuffer.Buffer) error {
	return s.putRecord(buffer, makeMoveKey(), &s.move)
}

// isRefusedByMove reports whether a command of kind has no effect, because it would write what the successor does not get.
func (s *state) isRefusedByMove(kind byte) bool {
	switch kind {
	case commandCreateOrder:
		return s.move.IsStarted
	case commandClaimKey, commandUpdateAccount, commandSuspendAccount, commandChangeOverride, commandImport:
		return s.move.IsSealed
	default:
		return false
	}
}

// journalWrite follows each write of value at key.
func (s *state) journalWrite(buffer *writebuffer.Buffer, key, value []byte) error {
	if !s.move.IsStarted || !slices.Contains(movedTables, key[0]) {
		return nil
	}
	record := append(binary.BigEndian.AppendUint64(nil, s.move.Digest), key...)
	buffer.Set(makeJournalKey(s.move.JournalCount), record)
	hash := sha256.Sum256(slices.Concat(record, value))
	s.move.Digest = binary.BigEndian.Uint64(hash[:])
	s.move.JournalCount++
	return s.putMove(buffer)
}

func (s *state) startMove(buffer *writebuffer.Buffer, now time.Time, command *moveCommand) error {
	finalizedCount, certifiedCount := s.countEntries()
	isInUse := finalizedCount > certifiedCount
	firstKey := makeOrderKey(shardapi.FirstOrderID(s.shard, now.Add(-shardapi.OrderRetention)), partOrder)
	err := buffer.Scan(firstKey, []byte{tableOrders + 1}, func(_, _ []byte) (bool, error) {
		isInUse = true
		return false, nil
	})
	if err != nil || isInUse || s.move.IsStarted {
		return err
	}
	s.move.IsStarted, s.move.Successor, s.move.Digest = true, command.Successor, command.Digest
	return s.putMove(buffer)
}

func (s *state) sealMove(buffer *writebuffer.Buffer, _ time.Time, _ *moveCommand) error {
	s.move.IsSealed = s.move.IsStarted
	return s.putMove(buffer)
}

// descendsFrom reports whether the state is that of cursor, or follows from it by the writes in the journal.
func (s *state) descendsFrom(reader writebuffer.Reader, cursor shardapi.ImportCursor) (bool, error) {
	if cursor.JournalCount >= s.move.JournalCount {
		return cursor.JournalCount == s.move.JournalCount && cursor.Digest == s.move.Digest, nil
	}
	record, err := reader.Get(makeJournalKey(cursor.JournalCount))
	return len(record) > digestSize && binary.BigEndian.Uint64(record) == cursor.Digest, err
}

// readMovePage returns the page that follows cursor, and whether it reaches the end of the journal.
func (s *state) readMovePage(reader writebuffer.Reader, cursor shardapi.ImportCursor) (page *shardapi.ImportRequest, isAtEnd bool, err error) {
	isContinued, err := s.descendsFrom(reader, cursor)
	if err != nil {
		return nil, false, err
	}
	page = &shardapi.ImportRequest{
		Source: s.shard, Start: cursor, Next: shardapi.ImportCursor{JournalCount: s.move.JournalCount, Digest: s.move.Digest, FenceCount: cursor.FenceCount},
		IsRestart: !isContinued && len(cursor.Key) > 0,
	}
	var start []byte
	if isContinued {
		start = cursor.Key
	}
	byteCount := 0
	addRecord := func(key, value []byte) (_ bool, err error) {
		if len(page.Records) >= movePageRecordCount || byteCount >= movePageBytes {
			page.Next.Key = bytes.Clone(key)
			return false, nil
		}
		if key[0] == tableJournal {
			key = value[digestSize:]
			value, err = reader.Get(key)
		}
		page.Records = append(page.Records, shardapi.MovedRecord{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		byteCount += len(key) + len(value)
		return true, err
	}
	for _, table := range append(slices.Clone(movedTables), tableJournal) {
		lower, upper := slices.MaxFunc([][]byte{start, {table}}, bytes.Compare), []byte{table + 1}
		if bytes.Compare(lower, upper) >= 0 {
			continue
		}
		if err := reader.Scan(lower, upper, addRecord); err != nil || page.Next.Key != nil {
			return page, false, err
		}
	}
	page.Next.Key, page.IsLast = makeJournalKey(s.move.JournalCount), s.move.IsSealed
	return page, true, nil
}

func getImport(reader writebuffer.Reader, source uint16) (*shardapi.ImportProgress, error) {
	progress, err := getRecord[shardapi.ImportProgress](reader, makeImportKey(source))
	return cmp.Or(progress, new(shardapi.ImportProgress)), err
}

func isImportable(record shardapi.MovedRecord) bool {
	return len(record.Key) > 1 && slices.Contains(movedTables, record.Key[0]) && len(record.Value) > 0 &&
		(record.Key[0] != tableKeyHashes || len(record.Value) == 8)
}

// discardImport deletes the accounts and overrides of source, which may have lost some of them. The other records are harmless
// until they are overwritten: a claim counts only while its account has the key, and key hashes and issuance records stay true.
func discardImport(buffer *writebuffer.Buffer, source uint16, progress *shardapi.ImportProgress) {
	buffer.DeleteRange(binary.BigEndian.AppendUint16([]byte{tableAccounts}, source), binary.BigEndian.AppendUint16([]byte{tableAccounts}, source+1))
	if progress.HasOverrides {
		buffer.DeleteRange([]byte{tableOverrides}, []byte{tableOverrides + 1})
	}
	*progress = shardapi.ImportProgress{}
}

func (s *state) importPage(buffer *writebuffer.Buffer, now time.Time, page *shardapi.ImportRequest) error {
	progress, err := getImport(buffer, page.Source)
	if err != nil || progress.IsComplete {
		return err
	}
	switch {
	case page.IsFence:
		progress.Next.FenceCount++
		return s.putRecord(buffer, makeImportKey(page.Source), progress)
	case !page.Start.Equal(progress.Next):
		return nil
	case page.IsRestart:
		discardImport(buffer, page.Source, progress)
	}
	for _, record := range page.Records {
		switch record.Key[0] {
		case tableKeyHashes:
			// No hash gets a lower number than it had, so a frontend can go on from its position in the source's list.
			err = errors.Join(err, s.appendKeyHash(buffer, shardapi.KeyHash(binary.BigEndian.Uint64(record.Value))))
		case tableIssuances:
			buffer.Set(makeMovedIssuanceKey(page.Source, record.Key), record.Value)
		default:
			buffer.Set(record.Key, record.Value)
			progress.HasOverrides = progress.HasOverrides || record.Key[0] == tableOverrides
		}
	}
	if page.IsLast && s.onAccountsImported != nil {
		s.onAccountsImported()
	}
	progress.Next, progress.IsComplete = page.Next, page.IsLast
	progress.RecordCount += uint64(len(page.Records))
	s.move.ImportTime = now.Unix()
	return errors.Join(err, s.putMove(buffer), s.putRecord(buffer, makeImportKey(page.Source), progress))
}

// expireMovedIssuances deletes all of them at once, when the last import is older than cutoff.
func (s *state) expireMovedIssuances(buffer *writebuffer.Buffer, cutoff int64) error {
	if s.move.ImportTime == 0 || s.move.ImportTime >= cutoff {
		return nil
	}
	buffer.DeleteRange([]byte{tableMovedIssuances}, []byte{tableMovedIssuances + 1})
	s.move.ImportTime = 0
	return s.putMove(buffer)
}
