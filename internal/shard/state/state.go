// Package state is the replicated state of a shard: its keys, its commands, and what it keeps in memory. Only State.Apply,
// State.FinishEntry and State.StartEpoch change it. keys.go lists the keys, and journal/shard-store.md has the alternatives.
//
// The methods of a State belong to one goroutine, the event loop, unless their comments say otherwise.
package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/api/shardapi"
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
	CommandRestrictions      = 30

	commandHeaderSize = 1 + 8
)

func AppendCommand(dst []byte, kind byte, now time.Time, message msgp.Marshaler) ([]byte, error) {
	return message.MarshalMsg(binary.BigEndian.AppendUint64(append(dst, kind), uint64(now.Unix())))
}

// State is the deterministic state machine of a shard. Every command is idempotent, and one whose
// precondition is false has no effect.
//
// State applies the commands that span its parts. The exported methods of the parts do not change the replicated state.
type State struct {
	// Each part refers only to later ones.
	Renewals RenewalIndex
	Controls ControlIndex
	Orders   OrderTable
	Streams  StreamTable
	accounts accountTable
	Trails   AuditTrails
	indexes  indexSet
	counters *counters.Table
	metadata metadataRecord

	ages           retention.Timeline // equal to the stored record
	onOrderCreated func(*shardapi.Order)
	// result is what the last command returns to its proposer, or nil.
	result any
}

// Observer is notified while a command is applied. Each field may be nil.
type Observer struct {
	// OnAccountRestricted is called when an account's key changes or the account is deactivated, suspended or resumed.
	OnAccountRestricted func(shardapi.AccountID)
	OnOrderCreated      func(*shardapi.Order)
	// OnRestrictionPending is called when a record becomes a result of ListPendingRestrictions.
	OnRestrictionPending func()
}

// New returns the state of the shard with number. The first call must be Load.
func New(number uint16, observer Observer) *State {
	s := &State{onOrderCreated: observer.OnOrderCreated}
	s.Renewals = RenewalIndex{metadata: &s.metadata, orders: &s.Orders, indexes: &s.indexes}
	s.Controls = ControlIndex{metadata: &s.metadata, orders: &s.Orders, indexes: &s.indexes}
	s.Orders = OrderTable{shard: number, metadata: &s.metadata, streams: &s.Streams}
	s.Streams = StreamTable{metadata: &s.metadata}
	s.accounts = accountTable{shard: number, metadata: &s.metadata, trails: &s.Trails, observer: observer}
	s.Trails = AuditTrails{metadata: &s.metadata}
	s.indexes = indexSet{metadata: &s.metadata}
	return s
}

// GetMetadata returns a copy of the metadata, whose slices the caller must not modify.
func (s *State) GetMetadata() Metadata { return s.metadata.Metadata }

// GetAges returns the timeline of the records, which the caller must not modify.
func (s *State) GetAges() *retention.Timeline { return &s.ages }

// Load rebuilds all that the state keeps in memory.
func (s *State) Load(reader writebuffer.Reader) error {
	if err := s.metadata.load(reader); err != nil {
		return err
	}
	ages, err := reader.Get([]byte{tableAges})
	if s.ages = (retention.Timeline{}); ages != nil {
		s.ages, err = retention.ParseTimeline(ages)
	}
	if err != nil {
		return err
	}
	s.Streams.lastSpan = epochSpan{}
	s.counters = new(counters.Table)
	s.Renewals.counters = s.counters
	return errors.Join(s.counters.Load(reader, tableCounters, s.GetTime()), s.Orders.cache.reset(reader), s.Orders.partitions.load(reader),
		s.indexes.load(reader), s.Trails.load(reader))
}

// OpenView returns a state that only reads, from snapshot. It has no order cache and no counters. It may run off the loop.
func (s *State) OpenView(snapshot writebuffer.Reader) (*State, error) {
	view := New(s.Orders.shard, Observer{})
	encoded, err := snapshot.Get(makeMetadataKey())
	if encoded != nil {
		_, err = view.metadata.UnmarshalMsg(encoded)
	}
	view.indexes.current.Store(s.indexes.current.Load())
	view.Orders.partitions.sorted.Store(s.Orders.partitions.sorted.Load())
	view.metadata.updatePlacementFlag()
	return view, err
}

// Apply executes a committed command, and returns its result for the proposer, or nil. FinishEntry must follow in the same update of batch.
func (s *State) Apply(batch *writebuffer.Buffer, command []byte) (any, error) {
	s.result = nil
	err := s.dispatchCommand(batch, command)
	return s.result, err
}

// FinishEntry writes the audit records of the commands since the last call.
func (s *State) FinishEntry(batch *writebuffer.Buffer) { s.Trails.finishPages(batch) }

func (s *State) dispatchCommand(batch *writebuffer.Buffer, command []byte) error {
	if len(command) < commandHeaderSize {
		return fmt.Errorf("command has %d bytes, expected at least %d", len(command), commandHeaderSize)
	}
	switch kind := command[0]; kind {
	case CommandClaimKey:
		return applyMessage(batch, command, s.accounts.claimKey)
	case CommandUpdateAccount:
		return applyMessage(batch, command, s.accounts.updateAccount)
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
		return applyMessage(batch, command, s.Renewals.claimReplacement)
	case CommandCancelReplacement:
		return applyMessage(batch, command, s.Renewals.cancelReplacement)
	case CommandRecordFailure:
		return applyMessage(batch, command, s.accounts.recordFailure)
	case CommandDeleteStreaks:
		return applyMessage(batch, command, s.accounts.deleteStreaks)
	case CommandStoreRules:
		return applyMessage(batch, command, s.accounts.storeRules)
	case CommandSuspendAccount:
		return applyMessage(batch, command, s.accounts.suspendAccount)
	case CommandAppendAudit:
		return applyMessage(batch, command, s.Trails.appendRecords)
	case CommandMarkKeys:
		return applyMessage(batch, command, s.accounts.markKeys)
	case CommandApplyEvents:
		return applyMessage(batch, command, s.applyEvents)
	case CommandRestrictions:
		return applyMessage(batch, command, s.applyRestrictionCommand)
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
