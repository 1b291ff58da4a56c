package state

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/hashindex"
	"heliotrope.example/mtca/internal/writebuffer"
)

// The first byte of a key selects its table. Every table that expires starts with a time or a
// sequence number, so expiry is a range delete. Package audit has the tables 'E' to 'J'.
const (
	tableMetadata      = 'm' // -> metadata
	tableAges          = 't' // -> retention.Timeline
	tableRules         = 'u' // -> RuleList
	tableAccounts      = 'a' // account ID -> Account
	tableStreaks       = 'P' // account ID, hash of a name -> FailureStreak
	tableKeyClaims     = 'k' // thumbprint -> KeyClaim
	tableKeyHashes     = 'h' // only format versions 1 and 2 wrote it, and nothing reads it
	tableKeyMarks      = 'w' // thumbprint of another shard's key -> nothing
	tableKeyCursors    = 'v' // that shard's number -> KeyCursor
	tableOrders        = 'o' // order ID, part -> see the parts below
	tableIssuances     = 'i' // position -> Issuance
	tableSpans         = 's' // last position -> span
	tableAccountOrders = 'l' // day, partition, account ID, order ID -> orderOutcome
	tableCancellations = 'x' // order ID of a replacement that may not be created -> that ID
	tableEvidence      = 'e' // order ID, identifier index -> the evidence of a successful validation that no issuance record has
	tableCounters      = 'n' // see package counters
	tableDeactivation  = 'd' // only in format version 2
	tablePendingCopies = 'p' // only in format version 2

	tableRestrictions     = 'q' // key of an account, a claim or the rules -> restrictionMark
	tableRestrictionOrder = 'Q' // number of a restriction, that key -> nothing

	// The tables of the indexes; see package hashindex.
	tableControls, tableControlSummaries = 'C', 'D'
	tableNameSets, tableNameSetSummaries = 'N', 'O'
	tableMarks, tableMarkSummaries       = 'R', 'S'

	// Only the commands before Metadata.Layout write these.
	tableIndex        = 'c' // generation, hash -> indexRecord
	tableFilters      = 'f' // closed generation -> close time, Bloom filter
	tableReplacements = 'r' // order ID -> a copy of partReplacement that outlasts the order
)

// The parts of an order are separate keys, so that no write grows with the number of names.
const (
	partOrder        = 0 // -> Order
	partValidation   = 1 // identifier index -> validationRecord
	partFinalization = 2 // -> Finalization
	partReplacement  = 3 // -> the ID of the order that renews this one, before Metadata.Layout
)

const orderKeySize, maxKeySize = 1 + len(shardapi.OrderID{}) + 1, 64

func makeMetadataKey() []byte { return []byte{tableMetadata} }

func makeAccountKey(id shardapi.AccountID) []byte { return append([]byte{tableAccounts}, id[:]...) }

func makeClaimKey(thumbprint shardapi.Thumbprint) []byte {
	return append([]byte{tableKeyClaims}, thumbprint[:]...)
}

func makeMarkKey(thumbprint shardapi.Thumbprint) []byte {
	return append([]byte{tableKeyMarks}, thumbprint[:]...)
}

func makeOrderKey(id shardapi.OrderID, part byte) []byte {
	key := make([]byte, 0, orderKeySize+1)
	return append(append(append(key, tableOrders), id[:]...), part)
}

func makeReplacementKey(id shardapi.OrderID) []byte {
	return append([]byte{tableReplacements}, id[:]...)
}

func makeCancellationKey(id shardapi.OrderID) []byte {
	return append([]byte{tableCancellations}, id[:]...)
}

func makeValidationKey(id shardapi.AuthorizationID) []byte {
	return append(makeOrderKey(id.Order, partValidation), id.Index)
}

func makeEvidenceKey(id shardapi.AuthorizationID) []byte {
	key := make([]byte, 0, orderKeySize)
	return append(append(append(key, tableEvidence), id.Order[:]...), id.Index)
}

func makePositionKey(table byte, epoch uint16, sequence uint64) []byte {
	key := append(make([]byte, 0, 11), table)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(key, epoch), sequence)
}

func toDay(t time.Time) uint32 { return uint32(max(t.Unix(), 0) / (24 * 60 * 60)) }

func makeNumberKey(table byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 40), table), number)
}

func makeIndexKey(generation uint32, hash hashindex.Hash) []byte {
	return append(makeNumberKey(tableIndex, generation), hash[:]...)
}

// makePartitionKey returns the prefix of the keys in one partition of tableAccountOrders.
func makePartitionKey(p partition) []byte {
	return binary.BigEndian.AppendUint32(makeNumberKey(tableAccountOrders, p.day), p.number)
}

func parsePartitionKey(key []byte) partition {
	return partition{binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint32(key[5:])}
}

func appendAccountOrder(prefix []byte, account shardapi.AccountID, order shardapi.OrderID) []byte {
	return append(append(prefix, account[:]...), order[:]...)
}

// getRecord returns the record at key, or nil.
func getRecord[T any, P rpc.Message[T]](reader writebuffer.Reader, key []byte) (*T, error) {
	value, err := reader.Get(key)
	if value == nil {
		return nil, err
	}
	return rpc.Decode[T, P](value)
}

// deleteTable deletes the keys that start with table.
func deleteTable(batch *writebuffer.Buffer, table byte) {
	batch.DeleteRange([]byte{table}, append([]byte{table}, bytes.Repeat([]byte{0xff}, maxKeySize)...))
}

// recordEncoder writes records through a buffer that it reuses.
type recordEncoder struct{ buffer []byte }

// encode returns a result that is valid until the next call.
func (e *recordEncoder) encode(record msgp.Marshaler) (_ []byte, err error) {
	e.buffer, err = record.MarshalMsg(e.buffer[:0])
	return e.buffer, err
}

// put adds a write of record to batch.
func (e *recordEncoder) put(batch *writebuffer.Buffer, key []byte, record msgp.Marshaler) error {
	value, err := e.encode(record)
	if err == nil {
		batch.Set(key, value)
	}
	return err
}
