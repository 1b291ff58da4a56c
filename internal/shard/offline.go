package shard

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// Offline fills the directory of a new replica by applying the commands that a leader proposes for successful orders,
// at times that the caller chooses. It is not safe for concurrent use.
type Offline struct {
	config  Config
	state   *state.State
	buffer  *writebuffer.Buffer
	replica *raftgroup.OfflineReplica
	// now is the time of the next command, and nextExpiry that of the next expiry command.
	now, nextExpiry time.Time
	// finalizedCount is the number of orders as of the last Commit.
	finalizedCount uint64
	command        []byte // the buffer in which applyCommand encodes
}

// OfflineOrder contains the requests that a frontend sends for one order of names that the account has not validated before.
type OfflineOrder struct {
	Creation     shardapi.CreateOrderRequest
	Validations  []shardapi.ValidationRequest
	Finalization shardapi.FinalizeRequest
	// Serial is the one that the caller will have the sequencer assign.
	Serial mtc.Serial
}

// offlineMachine implements raftgroup.StateMachine.
type offlineMachine struct{ *Offline }

func (m offlineMachine) SetBuffer(buffer *writebuffer.Buffer) { m.buffer = buffer }
func (m offlineMachine) Load(pebble.Reader) error             { return m.state.Load(m.buffer) }
func (m offlineMachine) SetLeader(bool)                       {}

func (m offlineMachine) Apply(_ *pebble.Batch, command []byte) (any, error) {
	return m.state.Apply(m.buffer, command)
}

// CreateOffline uses Number, IssuanceRetention and the part of Raft that raftgroup.CreateOffline names.
func CreateOffline(config Config) (_ *Offline, err error) {
	o := &Offline{config: config, state: state.New(config.Number, state.Observer{})}
	config.Raft.StateMachine = offlineMachine{o}
	if o.replica, err = raftgroup.CreateOffline(config.Raft); err != nil {
		return nil, err
	}
	return o, nil
}

func (o *Offline) applyCommand(kind byte, message msgp.Marshaler) (err error) {
	if o.command, err = state.AppendCommand(o.command[:0], kind, o.now, message); err == nil {
		_, err = o.replica.Apply(o.command)
	}
	return err
}

// AdvanceTime sets the time of the following commands, and applies the periodic commands that are due.
func (o *Offline) AdvanceTime(now time.Time) error {
	if o.nextExpiry.IsZero() {
		o.nextExpiry = now.Add(state.ExpiryInterval)
	}
	for ; !o.nextExpiry.After(now); o.nextExpiry = o.nextExpiry.Add(state.ExpiryInterval) {
		o.now = o.nextExpiry
		runningTime := time.Duration(o.now.UnixNano()) // The shard has had no downtime, and only differences matter.
		if err := o.applyCommand(state.CommandExpire, &state.ExpireCommand{IssuanceRetentionSeconds: int64(o.config.IssuanceRetention.Seconds()), RunningTime: runningTime}); err != nil {
			return err
		}
	}
	if o.now = now; now.Unix() == o.state.GetMetadata().Time {
		return nil
	}
	started, err := o.state.DescribeLayout(o.buffer, now)
	if err != nil {
		return err
	}
	return o.applyCommand(state.CommandCertified, &state.CertifiedCommand{SetsTime: true, Layout: started})
}

// ClaimKey stores an account.
func (o *Offline) ClaimKey(request *shardapi.ClaimRequest) error {
	return o.applyCommand(state.CommandClaimKey, request)
}

// MarkKeys stores marks as a witness.
func (o *Offline) MarkKeys(request *shardapi.MarkKeysRequest) error {
	return o.applyCommand(state.CommandMarkKeys, request)
}

// AddRound makes orders valid. They are this shard's part of one round of the sequencer, in ascending order of their serial numbers.
func (o *Offline) AddRound(orders []*OfflineOrder) error {
	certified := state.CertifiedCommand{ListsNullSequences: true}
	for _, order := range orders {
		if last := len(certified.Spans) - 1; last >= 0 && certified.Spans[last].GetSerial(o.state.Streams.GetOpen(0).Next) == order.Serial {
			certified.Spans[last].Count++
		} else {
			certified.Spans = append(certified.Spans, state.Span{FirstSequence: o.state.Streams.GetOpen(0).Next, Count: 1, FirstSerial: order.Serial})
		}
		order.Creation.Order.IsPlacedByName = true
		err := o.applyCommand(state.CommandCreateOrder, &order.Creation)
		for index := range order.Validations {
			err = errors.Join(err, o.applyCommand(state.CommandRecordValidation, &order.Validations[index]))
		}
		if err = errors.Join(err, o.applyCommand(state.CommandFinalizeOrder, &order.Finalization)); err != nil {
			return err
		}
	}
	return o.applyCommand(state.CommandCertified, &certified)
}

// Commit ends a Raft entry, in which the state machine must have finalized orderCount orders.
func (o *Offline) Commit(orderCount int) error {
	previous := o.finalizedCount
	o.finalizedCount = o.state.Streams.GetOpen(0).Next
	if o.finalizedCount != previous+uint64(orderCount) {
		return fmt.Errorf("the state machine finalized %d of %d orders", o.finalizedCount-previous, orderCount)
	}
	o.state.FinishEntry(o.buffer)
	return o.replica.CommitEntry()
}

// Close makes the state durable.
func (o *Offline) Close() error { return o.replica.Close() }
