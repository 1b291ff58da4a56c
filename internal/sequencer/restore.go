package sequencer

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/raftgroup"
)

// ExportLogs passes the entries and batch records that snapshot refers to, in parts for logstore.Store.Import, to write. It
// must be called off the loop.
func (s *Sequencer) ExportLogs(snapshot *raftgroup.Snapshot, write func(part []byte) error) error {
	var exported *state
	err := snapshot.Read(func(database pebble.Reader) (err error) {
		exported, err = (&machine{initialLog: s.config.InitialLog}).readState(database)
		return err
	})
	if err != nil {
		return err
	}
	store := s.Store()
	if store == nil {
		return errors.New("the log store is not open")
	}
	return store.Export(exported.listTargets(), write)
}

// NewRestorer returns a restorer of a replica whose logs are in store. The caller synchronizes store afterwards.
func NewRestorer(config raftgroup.Config, store *logstore.Store, initialLog InitialLog) (*raftgroup.Restorer, error) {
	config.StateMachine = &replayAdapter{machine{store: store, initialLog: initialLog}}
	return raftgroup.NewRestorer(config)
}

// replayAdapter implements raftgroup.StateMachine without a group.
type replayAdapter struct{ machine }

func (a *replayAdapter) Load(database pebble.Reader) error { return a.load(database) }

func (a *replayAdapter) Apply(batch *pebble.Batch, command []byte) (any, error) {
	return a.apply(batch, command)
}

func (*replayAdapter) SetLeader(bool) {}
