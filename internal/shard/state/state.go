// Package state is the replicated state of a shard: its keys, its commands, and what it keeps in memory. Only State.Apply,
// State.FinishEntry and State.StartEpoch change it. docs/reference/formats.md lists the keys, and journal/shard-store.md has the alternatives.
//
// The methods of a State belong to one goroutine, the event loop, unless their comments say otherwise.
package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/retention"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/counters"
	"heliotrope.example/mtca/internal/writebuffer"
)

// A command is its kind, the leader's time in Unix seconds (8 bytes), and a message. Stored Raft
// logs contain these numbers.
const (
	CommandClaimKey          = 1
	CommandUpdateAccount     = 2
	CommandCreateOrder       = 3
	CommandRecordValidation  = 4
	CommandFinalizeOrder     = 5
	CommandCertified         = 6
	CommandExpire            = 7
	CommandClaimReplacement  = 8
	CommandRestoreAccounts   = 9
	CommandCancelReplacement = 10
	CommandApplyEvents       = 11
	CommandMarkKeys          = 12
	CommandStoreRules        = 13
	CommandSuspendAccount    = 14
	CommandAppendAudit       = 15
	CommandRecordFailure     = 20
	CommandDeleteStreaks     = 21

	commandHeaderSize = 1 + 8
)

func AppendCommand(dst []byte, kind byte, now time.Time, message msgp.Marshaler) ([]byte, error) {
	return message.MarshalMsg(binary.BigEndian.AppendUint64(append(dst, kind), uint64(now.Unix())))
}

// State is the deterministic state machine of a shard. Every command is idempotent, and one whose
// precondition does not hold has no effect.
type State struct {
	shard      uint16
	metadata   Metadata // equal to the stored record
	orders     orderCache
	indexes    atomic.Pointer[indexes]
	partitions partitionList
	ages       retention.Timeline // equal to the stored record
	counters   *counters.Table
	// hasAccountPlacement means that an order without IsPlacedByName may be a precedent. It is read off the loop.
	hasAccountPlacement atomic.Bool
	// result is what the last command returns to its proposer, or nil.
	result any
	// lastSpan is the span that FindSerial last read. Orders are released in sequence, so most share it.
	lastSpan epochSpan
	scratch  []byte
	observer Observer
	trails   [audit.TrailCount]audit.Trail
	// auditRecord is reused by newOrderRecord.
	auditRecord audit.Record
}

// Observer is notified while a command is applied. Each field may be nil.
type Observer struct {
	// OnAccountRestricted is called when an account's key changes or the account is deactivated, suspended or resumed.
	OnAccountRestricted func(shardapi.AccountID)
	OnOrderCreated      func(*shardapi.Order)
}

// New returns the state of the shard with number. The first call must be Load.
func New(number uint16, observer Observer) *State { return &State{shard: number, observer: observer} }

// GetMetadata returns a copy of the metadata, whose slices the caller must not modify.
func (s *State) GetMetadata() Metadata { return s.metadata }

// GetAges returns the timeline of the records, which the caller must not modify.
func (s *State) GetAges() *retention.Timeline { return &s.ages }

// Load rebuilds all that the state keeps in memory.
func (s *State) Load(reader writebuffer.Reader) error {
	stored, err := getRecord[Metadata](reader, makeMetadataKey())
	switch {
	case err != nil:
		return err
	case stored == nil:
		s.metadata = Metadata{Version: formatVersion, Streams: []Stream{{}}}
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
	return errors.Join(s.counters.Load(reader, tableCounters, s.GetTime()), s.orders.reset(reader), s.partitions.load(reader), s.loadIndexes(reader), s.loadTrails(reader))
}

// OpenView returns a state that only reads, from snapshot. It has no order cache and no counters. It may run off the loop.
func (s *State) OpenView(snapshot writebuffer.Reader) (*State, error) {
	view := &State{shard: s.shard}
	encoded, err := snapshot.Get(makeMetadataKey())
	if encoded != nil {
		_, err = view.metadata.UnmarshalMsg(encoded)
	}
	view.indexes.Store(s.indexes.Load())
	view.partitions.sorted.Store(s.partitions.sorted.Load())
	view.updatePlacementFlag()
	return view, err
}

func (s *State) putMetadata(batch *writebuffer.Buffer) error {
	s.updatePlacementFlag()
	return s.putRecord(batch, makeMetadataKey(), &s.metadata)
}

// Apply executes a committed command, and returns its result for the proposer, or nil. FinishEntry must follow in the same update of batch.
func (s *State) Apply(batch *writebuffer.Buffer, command []byte) (any, error) {
	s.result = nil
	err := s.dispatchCommand(batch, command)
	return s.result, err
}

func (s *State) dispatchCommand(batch *writebuffer.Buffer, command []byte) error {
	if len(command) < commandHeaderSize {
		return fmt.Errorf("command has %d bytes, expected at least %d", len(command), commandHeaderSize)
	}
	switch kind := command[0]; kind {
	case CommandClaimKey:
		return applyMessage(batch, command, s.claimKey)
	case CommandUpdateAccount:
		return applyMessage(batch, command, s.updateAccount)
	case CommandCreateOrder:
		return applyMessage(batch, command, s.createOrder)
	case CommandRecordValidation:
		return applyMessage(batch, command, s.recordValidation)
	case CommandFinalizeOrder:
		return applyMessage(batch, command, s.finalizeOrder)
	case CommandCertified:
		return applyMessage(batch, command, s.recordCertified)
	case CommandExpire:
		return applyMessage(batch, command, s.expireRecords)
	case CommandClaimReplacement:
		return applyMessage(batch, command, s.claimReplacement)
	case CommandCancelReplacement:
		return applyMessage(batch, command, s.cancelReplacement)
	case CommandRecordFailure:
		return applyMessage(batch, command, s.recordFailure)
	case CommandDeleteStreaks:
		return applyMessage(batch, command, s.deleteStreaks)
	case CommandStoreRules:
		return applyMessage(batch, command, s.storeRules)
	case CommandSuspendAccount:
		return applyMessage(batch, command, s.suspendAccount)
	case CommandAppendAudit:
		return applyMessage(batch, command, s.appendAuditRecords)
	case CommandMarkKeys:
		return applyMessage(batch, command, s.markKeys)
	case CommandApplyEvents:
		return applyMessage(batch, command, s.applyEvents)
	case CommandRestoreAccounts:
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
