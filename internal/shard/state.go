package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// A command is its kind, the leader's time in Unix seconds (8 bytes), and a message. Stored Raft
// logs contain these numbers.
const (
	commandClaimKey         = 1
	commandUpdateAccount    = 2
	commandCreateOrder      = 3
	commandRecordValidation = 4
	commandFinalizeOrder    = 5
	commandCertified        = 6
	commandExpire           = 7
	commandChangeOverride   = 20
	commandSuspendAccount   = 21
	// The last three follow commandStartAudit.
	commandStartAudit  = 30
	commandAppendAudit = 31
	commandCloseAudit  = 32
	commandMoveAudit   = 33

	commandStartMove = 40
	commandSealMove  = 41
	commandImport    = 42

	commandHeaderSize = 1 + 8
)

func appendCommand(dst []byte, kind byte, now time.Time, message msgp.Marshaler) ([]byte, error) {
	return message.MarshalMsg(binary.BigEndian.AppendUint64(append(dst, kind), uint64(now.Unix())))
}

// state is the deterministic state machine of a shard. Every command is idempotent, and one whose
// precondition does not hold has no effect.
type state struct {
	shard    uint16
	metadata metadata  // equal to the stored record, except as load says
	move     moveState // equal to the stored record
	orders   orderCache
	accounts accountCache
	index    hashIndex
	// lastSpan is the span that findSerial last read. Orders are released in sequence, so most share it.
	lastSpan epochSpan
	scratch  []byte

	trails      [audit.TrailCount]audit.Trail
	auditRecord audit.Record // is reused by newOrderRecord

	// onAccountRestricted is called when an account's key, deactivation or suspension changes.
	onAccountRestricted func(shardapi.AccountID)
	// onAccountsImported, unless it is nil, is called when the accounts of another shard become this one's.
	onAccountsImported func()
}

// load requires a buffer without writes. It reads format version 1 in place, and the next write of the
// metadata stores the current version.
func (s *state) load(buffer *writebuffer.Buffer) error {
	stored, err := getRecord[metadata](buffer, makeMetadataKey())
	if err != nil {
		return err
	}
	lastKey, err := writebuffer.FindLastKey(buffer.Latest().Flushed, tableOrders)
	if err != nil {
		return err
	}
	var lastOrder shardapi.OrderID
	if lastKey != nil {
		lastOrder = shardapi.OrderID(lastKey[1:])
	}
	switch {
	case stored == nil:
		stored = &metadata{Version: formatVersion, Streams: []stream{{}}}
	case stored.Version == 1:
		stored.Version, stored.LastVersion1Order, stored.FencedEpoch = formatVersion, lastOrder, stored.getEpoch()
	case stored.Version != formatVersion:
		return fmt.Errorf("shard state has format version %d, expected at most %d", stored.Version, formatVersion)
	}
	s.metadata, s.lastSpan, s.orders = *stored, epochSpan{}, newOrderCache(lastOrder)
	s.accounts.evictAll()
	return errors.Join(s.index.load(buffer, s.metadata.IndexGeneration), s.loadTrails(buffer), s.loadMove(buffer))
}

func (s *state) putMetadata(buffer *writebuffer.Buffer) error {
	return s.putRecord(buffer, makeMetadataKey(), &s.metadata)
}

func (s *state) apply(buffer *writebuffer.Buffer, command []byte) error {
	if len(command) < commandHeaderSize {
		return fmt.Errorf("command has %d bytes, expected at least %d", len(command), commandHeaderSize)
	}
	if s.isRefusedByMove(command[0]) {
		return nil
	}
	switch kind := command[0]; kind {
	case commandClaimKey:
		return applyMessage(buffer, command, s.claimKey)
	case commandUpdateAccount:
		return applyMessage(buffer, command, s.updateAccount)
	case commandCreateOrder:
		return applyMessage(buffer, command, s.createOrder)
	case commandRecordValidation:
		return applyMessage(buffer, command, s.recordValidation)
	case commandFinalizeOrder:
		return applyMessage(buffer, command, s.finalizeOrder)
	case commandCertified:
		return applyMessage(buffer, command, s.recordCertified)
	case commandExpire:
		return applyMessage(buffer, command, s.expireRecords)
	case commandSuspendAccount:
		return applyMessage(buffer, command, s.suspendAccount)
	case commandChangeOverride:
		return applyMessage(buffer, command, s.changeOverride)
	case commandStartAudit, commandAppendAudit, commandCloseAudit, commandMoveAudit:
		return s.applyAuditCommand(buffer, command)
	case commandStartMove:
		return applyMessage(buffer, command, s.startMove)
	case commandSealMove:
		return applyMessage(buffer, command, s.sealMove)
	case commandImport:
		return applyMessage(buffer, command, s.importPage)
	default:
		return fmt.Errorf("command kind %d is unknown to this version", kind)
	}
}

func applyMessage[T any, P rpc.Message[T]](
	buffer *writebuffer.Buffer, command []byte, apply func(*writebuffer.Buffer, time.Time, *T) error,
) error {
	message, err := rpc.Decode[T, P](command[commandHeaderSize:])
	if err != nil {
		return err
	}
	return apply(buffer, time.Unix(int64(binary.BigEndian.Uint64(command[1:])), 0), message)
}
