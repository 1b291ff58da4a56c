// Package sequencer is the role that assigns log indexes, signs checkpoints, collects the mirrors'
// cosignatures, allocates landmarks and records revocations. docs/log.md describes the protocol and
// the invariants I1 to I7 that comments refer to.
//
// The files machine*.go hold the deterministic state machine that every replica runs. The files
// leader*.go hold what only the leader does; it changes state by proposing commands.
package sequencer

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/longpoll"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

const (
	// maxWaitingRequests is far above the number of shards, readers and replicas, which wait for one
	// reply at a time.
	maxWaitingRequests = 4096
	// maxLinger is short, because the schedule already batches runs, and each command of a round waits for the previous one.
	maxLinger = time.Millisecond
)

// Sequencer is one replica. Unless a comment says otherwise, its fields and methods belong to the loop.
type Sequencer struct {
	config      Config
	loop        eventloop.Loop
	logger      *slog.Logger
	authorities []*authority // parallel to config.CAs
	metrics     *metrics

	replica *raftgroup.Replica
	machine machine
	loaded  bool    // machine reflects the state database
	leader  *leader // nil unless this replica leads
	stopped bool

	store      atomic.Pointer[logstore.Store] // machine.store, for other goroutines
	download   *logstore.Copier               // of the last FetchExternal
	syncing    bool
	syncedSize uint64 // the size of the current log when the last background Sync began
	repairing  bool

	mirrorProbes []*mirrorclient.Probe // parallel to config.Mirrors
	mirrorOutage string                // why the mirrors that respond to this replica are no quorum, or ""
	// keyOutage says why the key of the current CA fails, and otherKeyOutage that of another one.
	keyOutage, otherKeyOutage string

	changePosted bool
	// confirmations wait for applied entries, and longPolls for any other change.
	confirmations, longPolls *longpoll.Queue
	cancelTick               func()
	status                   atomic.Pointer[Status]
}

// Start starts a replica, which joins its group in the background. It must be called on the loop.
func Start(config Config) (*Sequencer, error) {
	config.Limits = config.Limits.withDefaults()
	loop := config.Raft.Loop
	s := &Sequencer{
		config: config, loop: loop, logger: config.Raft.Logger,
		machine:       machine{initialLog: config.InitialLog},
		confirmations: longpoll.NewQueue(loop, confirmTimeout, maxWaitingRequests),
		longPolls:     longpoll.NewQueue(loop, sequencerapi.LongPollTimeout, maxWaitingRequests),
	}
	if !slices.ContainsFunc(slices.Collect(maps.Keys(config.Raft.Peers)), func(id uint64) bool { return id != config.Raft.ID }) {
		return nil, errors.New("the sequencer needs more than one replica, because a second one confirms every root")
	}
	if err := s.loadAuthorities(); err != nil {
		return nil, err
	}
	s.status.Store(&Status{})
	s.metrics = newMetrics(s)
	config.Raft.StateMachine = raftAdapter{s}
	config.Raft.Limits.MaxLinger = cmp.Or(config.Raft.Limits.MaxLinger, maxLinger)
	var err error
	if s.replica, err = raftgroup.Start(config.Raft); err != nil {
		return nil, err
	}
	s.registerHandlers(config.Raft.Mux)
	s.useMirrors(config.Mirrors)
	s.tick()
	return s, nil
}

// Replica returns the Raft replica, for OverrideFloor and TransferLeadership.
func (s *Sequencer) Replica() *raftgroup.Replica { return s.replica }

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

// Close hands over leadership and stops the replica. It must not be called on the loop.
func (s *Sequencer) Close() error {
	err := s.replica.Close()
	stopped := make(chan error)
	s.loop.Post(func() { stopped <- s.Stop() })
	return errors.Join(err, <-stopped)
}

// tick paces retries, the check for due landmarks and CRLs, and Status.
func (s *Sequencer) tick() {
	s.cancelTick = s.loop.After(s.replica.UntilNextTick(), s.tick)
	if s.loaded {
		s.maintainStore()
	}
	if s.leader != nil {
		s.leader.advance()
	}
	s.probeMirrors()
	s.updateFitness()
	s.updateKeyFitness()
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
	if _, err := s.config.CAs.FindByLog(s.getCurrentLogNumber()); err == nil && isLeader && !s.stopped {
		s.leader = newLeader(s)
	}
	s.postChange()
}

// propose replicates c, and calls done with its result or refusal.
func (s *Sequencer) propose(c *command, done func(result any, err error)) {
	var err error
	if c.Time, err = s.readClock(); err != nil {
		done(nil, err)
		return
	}
	s.proposeEncoded(rpc.Encode(c), done)
}

func (s *Sequencer) proposeEncoded(encoded []byte, done func(result any, err error)) {
	s.replica.Propose(encoded, func(result any, err error) {
		if refused, isRefusal := result.(refusal); isRefusal {
			result, err = nil, refused.error
		}
		done(result, err)
	})
}

func (s *Sequencer) newNotLeaderError() error {
	return rpc.NotLeaderError{LeaderID: s.replica.Status().LeaderID}
}
