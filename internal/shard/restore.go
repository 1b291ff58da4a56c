package shard

import (
	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// NewRestorer returns a restorer of a replica of the shard with number.
func NewRestorer(config raftgroup.Config, number uint16) (*raftgroup.Restorer, error) {
	adapter := &replayAdapter{state: state{shard: number, onAccountRestricted: func(shardapi.AccountID) {}}}
	config.StateMachine, config.BufferWrites = adapter, true
	var err error
	adapter.restorer, err = raftgroup.NewRestorer(config)
	return adapter.restorer, err
}

// replayAdapter implements raftgroup.StateMachine without a group. A backup holds no override entry.
type replayAdapter struct {
	state    state
	restorer *raftgroup.Restorer
}

func (a *replayAdapter) Load(pebble.Reader) error { return a.state.load(a.restorer.Buffer()) }

func (a *replayAdapter) Apply(_ *pebble.Batch, command []byte) (any, error) {
	return nil, a.state.apply(a.restorer.Buffer(), command)
}

func (a *replayAdapter) FinishEntry() { a.state.finishEntry(a.restorer.Buffer()) }

func (*replayAdapter) SetLeader(bool) {}
