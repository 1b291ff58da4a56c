package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/retention"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/counters"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// A command is its kind, the leader's time in Unix seconds (8 bytes), and a message. Stored Raft
// logs contain these numbers.
const (
	commandClaimKey          = 1
	commandUpdateAccount     = 2
	commandCreateOrder       = 3
	commandRecordValidation  = 4
	commandFinalizeOrder     = 5
	commandCertified         = 6
	commandExpire            = 7
	commandClaimReplacement  = 8
	commandRestoreAccounts   = 9
	commandCancelReplacement = 10
	commandApplyEvents       = 11
	commandMarkKeys          = 12

	commandHeaderSize = 1 + 8
)

func appendCommand(dst []byte, kind byte, now time.Time, message msgp.Marshaler) ([]byte, error) {
	return message.MarshalMsg(binary.BigEndian.AppendUint64(append(dst, kind), uint64(now.Unix())))
}

// state is the deterministic state machine of a shard. Every command is idempotent, and one whose
// precondition does not hold has no effect.
type state struct {
	shard      uint16
	metadata   metadata // equal to the stored record
	orders     orderCache
	indexes    atomic.Pointer[indexes]
	partitions partitionList
	ages       retention.Timeline // equal to the stored record
	counters   *counters.Table
	// hasOrdersPlacedByAccount means that an order without IsPlacedByName may be a precedent. It is read off the loop.
	hasOrdersPlacedByAccount atomic.Bool
	// result is what the last command returns to its proposer, or nil.
	result any
	// lastSpan is the span that findSerial last read. Orders are released in sequence, so most share it.
	lastSpan epochSpan
	scratch  []byte

	// onAccountRestricted is called when an account's key changes or the account is deactivated.
	onAccountRestricted func(shardapi.AccountID)
	// onOrderCreated, unless it is nil, is called with each new order.
	onOrderCreated func(*shardapi.Order)
}

func (s *state) load(reader writebuffer.Reader) error {
	stored, err := getRecord[metadata](reader, makeMetadataKey())
	switch {
	case err != nil:
		return err
	case stored == nil:
		s.metadata = metadata{Version: formatVersion, Streams: []stream{{}}}
	case stored.Version != formatVersion:
		return fmt.Errorf("shard state has format version %d, expected %d", stored.Version, formatVersion)
	default:
		s.metadata = *stored
	}
	ages, err := reader.Get([]byte{tableAges})
	if s.ages = (retention.Timeline{}); ages != nil {
		s.ages, err = retention.ParseTimeline(ages)
	}
	if err != nil {
		return err
	}
	s.lastSpan, s.counters = epochSpan{}, new(counters.Table)
	s.updatePlacementFlag()
	return errors.Join(s.counters.Load(reader, tableCounters, s.getTime()), s.orders.reset(reader), s.partitions.load(reader), s.loadIndexes(reader))
}

// openView returns a state that only reads, from snapshot. It has no order cache and no counters. It may run off the loop.
func (s *state) openView(snapshot writebuffer.Reader) (*state, error) {
	view := &state{shard: s.shard}
	encoded, err := snapshot.Get(makeMetadataKey())
	if encoded != nil {
		_, err = view.metadata.UnmarshalMsg(encoded)
	}
	view.indexes.Store(s.indexes.Load())
	view.updatePlacementFlag()
	return view, err
}

func (s *state) putMetadata(batch *writebuffer.Buffer) error {
	s.updatePlacementFlag()
	return s.putRecord(batch, makeMetadataKey(), &s.metadata)
}

func (s *state) apply(batch *writebuffer.Buffer, command []byte) error {
	if len(command) < commandHeaderSize {
		return fmt.Errorf("command has %d bytes, expected at least %d", len(command), commandHeaderSize)
	}
	s.result = nil
	switch kind := command[0]; kind {
	case commandClaimKey:
		return applyMessage(batch, command, s.claimKey)
	case commandUpdateAccount:
		return applyMessage(batch, command, s.updateAccount)
	case commandCreateOrder:
		return applyMessage(batch, command, s.createOrder)
	case commandRecordValidation:
		return applyMessage(batch, command, s.recordValidation)
	case commandFinalizeOrder:
		return applyMessage(batch, command, s.finalizeOrder)
	case commandCertified:
		return applyMessage(batch, command, s.recordCertified)
	case commandExpire:
		return applyMessage(batch, command, s.expireRecords)
	case commandClaimReplacement:
		return applyMessage(batch, command, s.claimReplacement)
	case commandCancelReplacement:
		return applyMessage(batch, command, s.cancelReplacement)
	case commandMarkKeys:
		return applyMessage(batch, command, s.markKeys)
	case commandApplyEvents:
		return applyMessage(batch, command, s.applyEvents)
	case commandRestoreAccounts:
		return applyMessage(batch, command, putRestoredAccounts)
	default:
		return fmt.Errorf("command kind %d is unknown to this version", kind)
	}
}

func applyMessage[T any, P rpc.Message[T]](
	batch *writebuffer.Buffer, command []byte, apply func(*writebuffer.Buffer, time.Time, *T) error,
) error {
	message, err := rpc.Decode[T, P](command[commandHeaderSize:])
	if err != nil {
		return err
	}
	return apply(batch, time.Unix(int64(binary.BigEndian.Uint64(command[1:])), 0), message)
}
