package sequencer

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/retention"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

const (
	// tickInterval paces retries, the check for due landmarks and CRLs, and Status.
	tickInterval = 100 * time.Millisecond
	// maxLinger is short because runScheduler batches the runs, and a seal follows them at once.
	maxLinger = 2 * time.Millisecond
	// maxWaitingRequests is far above the number of shards, readers and replicas, which wait for one
	// reply at a time.
	maxWaitingRequests = 4096
)

// Sequencer is one replica. Unless a comment says otherwise, its fields and methods belong to the loop.
type Sequencer struct {
	config      Config
	loop        eventloop.Loop
	logger      *slog.Logger
	ca          *mtc.CA
	certificate *x509.Certificate
	signer      *mtc.Signer
	metrics     *metrics

	replica *raftgroup.Replica
	// machine belongs to raftAdapter and to the code that opens the store. All else reads state, its view.
	machine *state.Machine
	state   *state.View
	loaded  bool    // state reflects the state database
	leader  *leader // nil unless this replica leads
	stopped bool
	// stopwatch extends the ages of the landmarks.
	stopwatch retention.Stopwatch

	store atomic.Pointer[logstore.Store] // the machine's, for other goroutines
	// appliedTargets describes the applied state to the store.
	appliedTargets atomic.Pointer[[]logstore.Target]
	download       *logstore.Copier // of the last FetchExternal
	syncing        bool
	syncedSize     uint64 // the size of the current log when the last background Sync began
	repairing      bool
	// prefersReaders alternates after a failed repair, so that unresponsive or useless sources hide no other.
	prefersReaders bool

	changePosted bool
	// confirmations wait for applied entries, and longPolls for any other change.
	confirmations, longPolls *eventloop.WaitQueue
	cancelTick               func()
	status                   atomic.Pointer[Status]
	mirrorMonitor            atomic.Pointer[MirrorMonitor] // nil before StartMirrorMonitor
}

// Start starts a replica, which joins its group in the background. It must be called on the loop.
func Start(config Config) (*Sequencer, error) {
	config.Limits = config.Limits.withDefaults()
	config.Raft.Limits.MaxLinger = cmp.Or(config.Raft.Limits.MaxLinger, maxLinger)
	loop := config.Raft.Loop
	s := &Sequencer{
		config: config, loop: loop, logger: config.Raft.Logger,
		confirmations: eventloop.NewWaitQueue(loop, confirmTimeout, maxWaitingRequests),
		longPolls:     eventloop.NewWaitQueue(loop, sequencerapi.LongPollTimeout, maxWaitingRequests),
	}
	s.machine = state.NewMachine(state.Options{
		InitialLog: config.InitialLog, TruncateStore: s.truncateStore, FlushState: func() error { return s.replica.FlushState() },
	})
	s.state = s.machine.View()
	if len(config.Raft.Peers) < 2 {
		return nil, errors.New("the sequencer needs more than one replica, because a second one confirms every root")
	}
	if err := s.loadIdentity(); err != nil {
		return nil, err
	}
	s.status.Store(&Status{})
	s.metrics = newMetrics(s)
	config.Raft.StateMachine = raftAdapter{s}
	var err error
	if s.replica, err = raftgroup.Start(config.Raft); err != nil {
		return nil, err
	}
	s.registerHandlers(config.Raft.Mux)
	s.tick()
	return s, nil
}

func (s *Sequencer) loadIdentity() (err error) {
	if s.ca, err = mtc.ParseCACertificate(s.config.CACertificate); err != nil {
		return fmt.Errorf("CA certificate: %w", err)
	}
	if s.certificate, err = x509.ParseCertificate(s.config.CACertificate); err != nil {
		return fmt.Errorf("CA certificate: %w", err)
	}
	s.signer, err = mtc.NewSigner(s.ca.ID, s.config.Key)
	return err
}

// Replica returns the Raft replica, for OverrideRestartRule and TransferLeadership.
func (s *Sequencer) Replica() *raftgroup.Replica { return s.replica }

// GetMaxLogNumber returns the last log number that the CA certificate allows. It may be called from any goroutine.
func (s *Sequencer) GetMaxLogNumber() uint16 { return s.ca.MaxSerial.LogNumber() }

// Store returns the log store, or nil while it is not open. It may be called from any goroutine.
func (s *Sequencer) Store() *logstore.Store { return s.store.Load() }

// Stop ends the replica at once and closes its files.
func (s *Sequencer) Stop() error {
	s.replica.Stop()
	s.stopped = true
	s.setLeader(false)
	s.cancelTick()
	return s.closeStore()
}

// Close transfers leadership and stops the replica. It must not be called on the loop.
func (s *Sequencer) Close() error {
	err := s.replica.Close()
	stopped := make(chan error)
	s.loop.Post(func() { stopped <- s.Stop() })
	return errors.Join(err, <-stopped)
}

func (s *Sequencer) tick() {
	s.cancelTick = s.loop.After(tickInterval, s.tick)
	if s.loaded {
		s.maintainStore()
	} else if s.Store() == nil && durablefile.IsDiskFull(s.replica.HaltCause()) {
		_ = s.openStore() // Only archiving its segments makes room. Load reports a failure.
	}
	if s.leader != nil {
		s.leader.advance()
	}
	s.updateStatus()
}

// postChange schedules the reactions to applied commands, for when their batch is committed.
func (s *Sequencer) postChange() {
	if s.changePosted {
		return
	}
	s.changePosted = true
	s.loop.Post(func() {
		s.changePosted = false
		if s.leader != nil && !s.leader.isCurrent() {
			s.setLeader(true)
		}
		s.confirmations.Notify()
		s.longPolls.Notify()
		if s.leader != nil {
			s.leader.advance()
		}
	})
}

// setLeader discards the state of the previous leadership, if any.
func (s *Sequencer) setLeader(isLeader bool) {
	if s.leader != nil {
		s.leader.stop()
		s.leader = nil
	}
	if isLeader && !s.stopped {
		s.leader = newLeader(s)
	}
	s.postChange()
}

// propose replicates c, and calls done with its result or rejection. Only the results of the history check do not depend on the time.
func (s *Sequencer) propose(c *state.Command, done func(result any, err error)) {
	var err error
	if c.Time, err = s.readClock(); err != nil && c.HaltReason == "" && c.CheckedHistoryID == 0 {
		done(nil, err)
		return
	}
	s.proposeEncoded(rpc.Encode(c), done)
}

func (s *Sequencer) proposeEncoded(encoded []byte, done func(result any, err error)) {
	s.replica.Propose(encoded, func(result any, err error) {
		if rejection, isRejected := result.(state.Rejection); isRejected {
			result, err = nil, rejection.Unwrap()
		}
		done(result, err)
	})
}

func (s *Sequencer) newNotLeaderError() error {
	return rpc.NotLeaderError{LeaderID: s.replica.Status().LeaderID}
}
