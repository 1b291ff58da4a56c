package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"go.etcd.io/raft/v3"

	"heliotrope.example/mtca/internal/raftgroup/statedb"
	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
)

const (
	// tickInterval is also the heartbeat interval. Timeouts count ticks, not time, so a replica
	// that was starved of CPU does not blame its leader.
	tickInterval = 100 * time.Millisecond
	callTimeout  = time.Second
)

// session is the life of a replica from opening its disk to the next failure. Its fields belong
// to the loop unless their comment says otherwise.
//
// It owns the files and the Raft node, and runs each event. Each of its parts has its own state and a pointer to the session,
// through which it reads the other parts and calls their methods.
type session struct {
	replica *Replica
	config  *Config

	// ctx ends the session's calls to the archive.
	ctx    context.Context
	cancel context.CancelFunc

	startTime time.Duration
	opened    bool // disk, state and log are set
	isLogOnly bool // the state database is corrupt, so opened stays false
	detached  bool // no callback of the session runs any more
	// tickDueTime is when the last tick would have run on an idle loop, and nextTickTime is that for the next.
	tickDueTime, nextTickTime time.Duration
	// guard covers all work off the loop, so that closeFiles can wait for it.
	guard storage.Guard
	fence *statedb.Fence
	disk  *disk
	state *stateStore
	log   *wal.Log

	node       *raft.RawNode // nil until the restart rule lets the replica join
	hardState  wal.HardState // may be ahead of the disk; nothing that depends on it is sent until it is not
	applied    appliedRecord
	leaderID   uint64
	leaderTerm uint64 // the current term while Raft considers this replica the leader, else 0
	serving    bool   // the argument of the last SetLeader call
	objection  string // the last result of checkServing

	// The path of an entry.
	proposals proposalQueue
	tail      logTail
	writes    writeQueue
	transport transport
	spares    spareFollowers
	release   releaser
	applier   applier

	// The choice of the voters and of the leader.
	restart      restartRule
	historyClock historyClock
	voters       voterSet
	change       voterChanger
	election     election
	transfer     transferController
	measurements measurements
	progress     progressMonitor

	// The archive.
	archiver      *archiver // nil unless leaderTerm is set
	archiveHealth archiveHealth
	writerFence   writerFence
	replay        replayer

	// Snapshots and maintenance.
	downloads downloader
	exports   exporter
	compactor compactor
	scrubber  scrubber
}

func (r *Replica) newSession() *session {
	s := &session{replica: r, config: &r.config, startTime: r.config.Loop.Monotonic()}
	s.proposals.session = s
	s.tail.session = s
	s.writes.session = s
	s.spares.session = s
	s.release.session = s
	s.applier.session = s
	s.restart.session = s
	s.historyClock.session = s
	s.voters.session = s
	s.change.session = s
	s.election.session = s
	s.transfer.session = s
	s.measurements.session = s
	s.writerFence.session = s
	s.replay.session = s
	s.progress.session = s
	s.downloads.session = s
	s.compactor.session = s
	s.scrubber.session = s
	s.transport = transport{session: s, links: make(map[uint64]*peerLink)}
	s.exports = exporter{session: s, byReceiver: make(map[uint64]*export)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.voters.applyMembership()
	s.fence = statedb.NewFence(r.config.FS, func(err error) { s.post(func() { s.fail(err) }) })
	s.disk = &disk{config: s.config, fence: s.fence}
	r.session = s
	return s
}

func (r *Replica) openSession() {
	if r.stopped || r.session != nil || r.releasing != nil {
		return // DiscardEntriesAfter may have come before a scheduled attempt.
	}
	s := r.newSession()
	var contents *diskContents
	s.runWork(func() (err error) {
		contents, err = s.disk.open()
		return err
	}, func() {
		s.state, s.log, s.applied = contents.state, contents.log, contents.applied
		r.sharedState.Store(s.state)
		if corruption := s.disk.writer.DiscardedCorruption; contents.hardState.IsCut {
			corruption = cmp.Or(corruption, errors.New("an earlier start has cut the log"))
			r.discardedCorruption.Store(&corruption)
		}
		s.hardState, s.writes.storedOwnHead = contents.hardState, contents.hardState.OwnHead
		s.tail.load()
		// A log that is known to be missing applied entries must not pass for an old one, or a majority of such logs would lose them unnoticed.
		appliedBeforeDeletion := r.recovery.takeAppliedBeforeDeletion()
		s.hardState.Incomplete = s.hardState.Incomplete || s.tail.last.Index < appliedBeforeDeletion
		s.opened = true
		s.voters.applyMembership()
		s.voters.adoptMembership(s.applied.Membership)
		r.discarder.discardEntries(s, s.applier.startStateMachine)
	})
}

// releaseSession closes the files of the detached session s in the background, and then calls next.
func (r *Replica) releaseSession(s *session, next func()) {
	r.session, r.releasing = nil, s
	r.config.Loop.Go(s.closeFiles, func() {
		r.releasing = nil
		next()
	})
}

func (s *session) tick() {
	s.tickDueTime, s.nextTickTime = s.nextTickTime, s.config.Loop.Monotonic()+tickInterval
	s.after(tickInterval, s.tick)
	s.progress.tick()
	s.writerFence.tick()
	if s.replay.run != nil {
		s.compactor.compactLog()
		return
	}
	if s.leaderTerm == 0 {
		s.replay.tick()
	}
	s.historyClock.tick()
	s.restart.yieldToCheckedPeer()
	s.restart.tick()
	if s.node != nil && !s.detached {
		s.restart.retireOverride()
		s.retireCut()
		s.retireMissingHead()
		s.writes.tick()
		s.measurements.tick()
		s.election.tick()
		s.exports.closeIdle()
		s.compactor.compactLog()
	}
}

// run executes one event of the session and then everything that Raft asks for as a result.
func (s *session) run(event func()) {
	if s.detached {
		return
	}
	defer func() {
		if value := recover(); value != nil {
			s.fail(s.convertPanic(value))
		}
	}()
	event()
	s.processReady()
	if !s.detached {
		status := s.computeStatus()
		s.transport.flushOutbox(status.Ready)
		s.replica.setStatus(status)
	}
}

func (s *session) convertPanic(value any) error {
	err, ok := value.(error)
	if ok && (storage.IsCorruption(err) || storage.IsTransient(err)) {
		return err // Raft panics with the errors of its Storage.
	}
	s.config.Logger.Error("recovered from a panic", "panic", value, "stack", string(debug.Stack()))
	return fmt.Errorf("%w: %v", errPanic, value)
}

// post schedules event from any goroutine.
func (s *session) post(event func()) { s.config.Loop.Post(func() { s.run(event) }) }

func (s *session) after(delay time.Duration, event func()) {
	s.config.Loop.After(delay, func() { s.run(event) })
}

// runWork runs work off the loop, and then done on it. An error from work fails the session.
func (s *session) runWork(work func() error, done func()) {
	s.runMeasuredWork(work, func(time.Duration) { done() })
}

// runMeasuredWork is runWork, and passes done the duration of work alone.
func (s *session) runMeasuredWork(work func() error, done func(duration time.Duration)) {
	var err error
	s.startWork(func() { err = s.guard.Run(work) }, func(duration time.Duration) {
		if err != nil {
			s.fail(err)
		} else {
			done(duration)
		}
	})
}

// runUnguardedWork is runWork for work that closeFiles need not wait for.
func (s *session) runUnguardedWork(work, done func()) {
	s.startWork(work, func(time.Duration) { done() })
}

func (s *session) startWork(work func(), done func(duration time.Duration)) {
	var panicError error
	s.config.Loop.GoMeasured(func() {
		defer func() {
			if value := recover(); value != nil {
				panicError = s.convertPanic(value)
			}
		}()
		work()
	}, func(duration time.Duration) {
		if panicError != nil {
			s.fail(panicError)
		}
		s.run(func() { done(duration) })
	})
}

func (s *session) computeStatus() Status {
	status := Status{Leader: s.serving, LeaderID: s.leaderID, Term: s.hardState.Term, Applied: s.applied.Position.Index}
	if s.archiver != nil {
		status.Archive = s.archiver.getStatus()
	}
	if s.opened {
		status.Voters = s.change.getVoterStatus()
	}
	status.HasAppliedMinimumPosition = s.restart.isCaughtUp && s.applied.Position.Compare(s.restart.minimumPosition) >= 0
	switch {
	case s.isLogOnly:
		status.Reason = "halted: " + s.replica.recovery.haltCause.Error()
	case !s.opened:
		status.Reason = reasonOpening
	case s.applier.isRepairing:
		status.Reason = "copying missing data from other replicas"
	case s.replay.run != nil:
		status.Reason = fmt.Sprintf("replaying the archive, at index %d of %d", s.applied.Position.Index, s.replay.run.head.Last.Index)
	case s.restart.lossReason != "":
		status.Reason = s.restart.lossReason
	case s.node == nil && s.replay.isNeeded && s.replay.result == nil:
		status.Reason = "waiting for the archive; " + s.replay.describeArchive()
	case s.node == nil:
		status.Reason = fmt.Sprintf("waiting for replicas %v to report their logs", s.restart.listUnresponsivePeers())
	case s.restart.awaitsFirstJoin && !s.restart.isCaughtUp:
		status.Reason = "waiting for all replicas to join the new group"
	case s.downloads.current != nil && (!s.downloads.current.complete || s.leaderID != raft.None):
		status.Reason = fmt.Sprintf("copying a snapshot from replica %d", s.downloads.current.sourceID)
	case !s.restart.isCaughtUp && s.getMissingHead() != nil:
		status.Reason = fmt.Sprintf("waiting for the archived entries up to index %d; %s", s.hardState.MissingHead.Index, s.replay.describeArchive())
	case !s.restart.isCaughtUp:
		status.Reason = fmt.Sprintf("catching up from %v to the floor %v", s.tail.last, s.restart.minimumPosition)
	case s.leaderID == raft.None:
		status.Reason = "no leader"
	case s.objection != "":
		status.Reason = s.objection
	case s.archiver != nil && !s.serving && s.archiver.isWaitingForComparison():
		status.Reason = status.Archive.Problem + ` (only if no copy runs and that object is permanently lost, run "mtca admin recover")`
	case s.applied.Position.Term != s.hardState.Term || s.leaderTerm != 0 && !s.serving:
		status.Reason = "applying the log"
	default:
		status.Ready = true
	}
	return status
}

// fail ends the session, unless it has ended already.
func (s *session) fail(cause error) {
	if !s.detached {
		s.replica.recovery.handleFailure(s, cause)
	}
}

// detach stops the session's callbacks and fails what waits for it.
func (s *session) detach() {
	s.detached = true
	s.cancel()
	s.stopArchiver()
	s.leaderID = raft.None
	s.proposals.failPending()
	s.setServing(false)
}

// closeFiles closes the files of a detached session. It may block, and may be called repeatedly.
func (s *session) closeFiles() {
	s.guard.Close(func() {
		s.exports.closeAll()
		if err := s.disk.close(); err != nil {
			s.config.Logger.Warn("closing storage", "error", err)
		}
	})
}
