package shard

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/retention"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
)

// Config configures one replica of a shard.
type Config struct {
	// Raft is complete except for StateMachine.
	Raft raftgroup.Config
	// Number is the index of the shard in its cluster.
	Number uint16
	// Sequencers is indexed by CA, and is not empty.
	Sequencers []Sequencer
	// IssuanceRetention is how long issuance records and their evidence are kept.
	IssuanceRetention time.Duration
	// GetBatchPeriod, unless it is nil, returns Run.BatchPeriod.
	GetBatchPeriod func() time.Duration
}

// Shard is one replica of a shard. Unless a method says otherwise, it must be called on the loop.
type Shard struct {
	config  Config
	loop    eventloop.Loop
	logger  *slog.Logger
	replica *raftgroup.Replica
	metrics *metrics
	state   *state.State
	buffer  *writebuffer.Buffer // of the loaded state
	leader  *leader             // nil unless this replica leads

	history    historyChecker
	reads      readScheduler
	accounts   accountHandlers
	audit      auditHandlers
	ruleProbes ruleProbes

	// isBacklogStalled is set while a sequencer accepts runs after submitter.outcomeDeadline.
	isBacklogStalled atomic.Bool
	outage           atomic.Pointer[sequencerOutage] // nil unless this replica leads
	// queueDelay is how long the latest request waited for the loop.
	queueDelay time.Duration
	stopwatch  retention.Stopwatch // extends state.GetAges
	steps      stepDetector
	command    []byte // the buffer in which propose encodes
}

// Start starts a replica, which joins its group in the background.
func Start(config Config) (*Shard, error) {
	s := &Shard{config: config, loop: config.Raft.Loop, logger: config.Raft.Logger, metrics: newMetrics(config.Raft.Registerer, config.Raft.Loop.Now())}
	s.metrics.activity.Serve(config.Raft.Mux)
	s.accounts = accountHandlers{shard: s, leases: leaseTracker{loop: s.loop}}
	s.audit = auditHandlers{shard: s}
	s.steps.loop = s.loop
	s.state = state.New(config.Number, state.Observer{
		OnAccountRestricted: s.accounts.leases.withholdAccount, OnOrderCreated: s.reads.prefetchSources, OnRestrictionPending: s.handlePendingRestriction,
	})
	config.Raft.StateMachine = s
	config.Raft.DeferCommitNotices, config.Raft.DeferSpareFollowers = true, true
	var err error
	if s.replica, err = raftgroup.Start(config.Raft); err != nil {
		return nil, err
	}
	s.history = historyChecker{config: &s.config, loop: s.loop, logger: s.logger, replica: s.replica, state: s.state}
	s.reads = readScheduler{loop: s.loop, metrics: s.metrics, replica: s.replica, state: s.state}
	s.registerHandlers(config.Raft.Mux)
	s.loop.After(state.ExpiryInterval, s.proposeExpiry)
	return s, nil
}

// Replica returns the Raft replica, through which the caller observes and stops the shard. It may
// be called from any goroutine.
func (s *Shard) Replica() *raftgroup.Replica { return s.replica }

// SetBuffer implements raftgroup.BufferedMachine.
func (s *Shard) SetBuffer(buffer *writebuffer.Buffer) { s.buffer = buffer }

// Load implements raftgroup.StateMachine.
func (s *Shard) Load(pebble.Reader) error {
	s.accounts.leases.withholdAll()
	defer s.stopwatch.Observe(s.state.GetAges(), s.loop.Monotonic)
	defer func() { s.steps.reset(s.state.GetTime()) }()
	return s.state.Load(s.buffer)
}

// Apply implements raftgroup.StateMachine.
func (s *Shard) Apply(_ *pebble.Batch, command []byte) (any, error) {
	defer s.stopwatch.Observe(s.state.GetAges(), s.loop.Monotonic)
	defer func() { s.steps.observeTime(s.state.GetTime()) }()
	return s.state.Apply(s.buffer, command)
}

// FinishEntry implements raftgroup.EntryFinisher.
func (s *Shard) FinishEntry() { s.state.FinishEntry(s.buffer) }

// ApplyOverride implements raftgroup.OverrideObserver.
func (s *Shard) ApplyOverride(*pebble.Batch) error { return s.state.StartEpoch(s.buffer) }

// SetLeader implements raftgroup.StateMachine.
func (s *Shard) SetLeader(isLeader bool) {
	if s.leader != nil {
		s.leader.stop()
		s.leader = nil
	}
	if isLeader {
		s.leader = startLeader(s)
	}
}

// propose replicates a command. When done runs without an error, the state includes its effect.
func (s *Shard) propose(kind byte, message msgp.Marshaler, done func(error)) {
	s.proposeAt(kind, s.loop.Now(), message, func(_ any, err error) { done(err) })
}

// proposeAt is propose with stamp as the time of the command, and with the command's result.
func (s *Shard) proposeAt(kind byte, stamp time.Time, message msgp.Marshaler, done func(any, error)) {
	var err error
	if s.command, err = state.AppendCommand(s.command[:0], kind, stamp, message); err != nil {
		done(nil, err)
		return
	}
	s.replica.Propose(s.command, done)
}

// CheckServing implements raftgroup.ServingChecker.
func (s *Shard) CheckServing() string { return s.history.advanceCheck(s.leader) }

// GetCheckedHistoryID implements raftgroup.HistoryChecker.
func (s *Shard) GetCheckedHistoryID() uint64 { return s.state.GetMetadata().CheckedHistoryID }
