package shard

import (
	"encoding/binary"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// The first byte of a key selects its table. Every table that expires starts with a time or a
// sequence number, so expiry is a range delete. Package audit has the tables 'A' to 'F'.
const (
	tableMetadata      = 'm' // -> metadata
	tableAccounts      = 'a' // account ID -> Account
	tableKeyClaims     = 'k' // thumbprint -> KeyClaim
	tableKeyHashes     = 'h' // claim number -> KeyHash (8 bytes)
	tableOrders        = 'o' // order ID, part -> see the parts below
	tableIssuances     = 'i' // position -> Issuance
	tableSpans         = 's' // last position -> span
	tableIndex         = 'c' // generation, indexHash -> indexRecord
	tableFilters       = 'f' // closed generation -> close time, Bloom filter
	tableOverrides     = 'r' // part -> OverrideList
	tableAccountOrders = 'l' // day, partition, account ID, order ID -> nothing

	tableMoves          = 'p' // -> moveState; source shard -> ImportProgress
	tableMovedIssuances = 'g' // retired shard, position -> Issuance
	tableJournal        = 'z' // number -> the preceding moveState.Digest (8 bytes), a key that was written during the move
)

// The parts of an order are separate keys, so that no write grows with the number of names.
const (
	partOrder        = 0 // -> Order
	partValidation   = 1 // identifier index -> validationRecord
	partFinalization = 2 // -> Finalization
	partReplacement  = 3 // -> the ID of the order that renews this one, up to metadata.LastVersion1Order
)

const orderKeySize = 1 + len(shardapi.OrderID{}) + 1

func makeMetadataKey() []byte { return []byte{tableMetadata} }

func makeAccountKey(id shardapi.AccountID) []byte { return append([]byte{tableAccounts}, id[:]...) }

func makeClaimKey(thumbprint shardapi.Thumbprint) []byte {
	return append([]byte{tableKeyClaims}, thumbprint[:]...)
}

func makeKeyHashKey(claimNumber uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableKeyHashes}, claimNumber)
}

func makeOrderKey(id shardapi.OrderID, part byte) []byte {
	key := make([]byte, 0, orderKeySize+1)
	return append(append(append(key, tableOrders), id[:]...), part)
}

func makeValidationKey(id shardapi.AuthorizationID) []byte {
	return append(makeOrderKey(id.Order, partValidation), id.Index)
}

func makePositionKey(table byte, epoch uint16, sequence uint64) []byte {
	key := append(make([]byte, 0, 11), table)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(key, epoch), sequence)
}

func toDay(t time.Time) uint32 { return uint32(max(t.Unix(), 0) / (24 * 60 * 60)) }

func makeNumberKey(table byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 37), table), number)
}

func makeIndexKey(generation uint32, hash indexHash) []byte {
	return append(makeNumberKey(tableIndex, generation), hash[:]...)
}

// makePartitionKey returns the prefix of the keys in one partition of tableAccountOrders.
func makePartitionKey(day, partition uint32) []byte {
	return binary.BigEndian.AppendUint32(makeNumberKey(tableAccountOrders, day), partition)
}

func parsePartitionKey(key []byte) (day, partition uint32) {
	return binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint32(key[5:])
}

func appendAccountOrder(prefix []byte, account shardapi.AccountID, order shardapi.OrderID) []byte {
	return append(append(prefix, account[:]...), order[:]...)
}

func parseAccountOrderKey(key []byte) (day uint32, account shardapi.AccountID, order shardapi.OrderID) {
	day, _ = parsePartitionKey(key)
	return day, shardapi.AccountID(key[9:]), shardapi.OrderID(key[9+len(account):])
}

// getRecord returns the record at key, or nil.
func getRecord[T any, P rpc.Message[T]](reader writebuffer.Reader, key []byte) (*T, error) {
	value, err := reader.Get(key)
	if value == nil || err != nil {
		return nil, err
	}
	return rpc.Decode[T, P](value)
}

// putRecord writes record at key.
func (s *state) putRecord(buffer *writebuffer.Buffer, key []byte, record msgp.Marshaler) (err error) {
	if s.scratch, err = record.MarshalMsg(s.scratch[:0]); err != nil {
		return err
	}
	buffer.Set(key, s.scratch)
	return s.journalWrite(buffer, key, s.scratch)
}
