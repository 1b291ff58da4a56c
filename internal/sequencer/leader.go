package sequencer

import (
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// quorumLossDelay is how long a round may fail on errors, and the rollback check may last,
	// before runs are refused as overload. Shards ride out anything shorter by retrying.
	quorumLossDelay = 2 * time.Second
	// retryDelay follows a failed step of the leader.
	retryDelay = 200 * time.Millisecond
)

// leader is the volatile state of one leadership over one log. A move to the next log, and the start
// or end of a halt, replace it. Callbacks that outlive it do nothing.
type leader struct {
	*Sequencer
	log       *logstore.Log
	halted    bool
	startTime time.Duration
	ended     bool

	proposedEntryCount uint64        // in runs that are not applied yet
	drainDeadline      time.Duration // until then, runs wait for a move to the next log
	abandonDeadline    time.Duration // until then, the leader only allocates the last landmark

	// unmappedRuns holds each stream's last applied run whose first sequence number got no range. No number of that run
	// can claim an entry later. A shard that gets no outcome submits again from its first undecided number.
	unmappedRuns map[streamID]sequenceInterval

	history            historyCheck
	check              rollbackCheck
	claims             mirrorClaims
	sealRecords        sealRecords
	uploaders          mirrorUploaders
	closedLogUploaders []mirrorUploaders // log number n has index n-1
	round              *round            // for the last committed seal; nil until that is signed
	nextRound          time.Duration     // the earliest start of the next one
	checkedSize        uint64            // see getCheckedSize
	crls               *signedCRLs       // nil until the first are signed

	// supersededCRLs holds the sets that a reader may still be copying.
	supersededCRLs  []*signedCRLs
	crlEntries      crlEntries
	keyScan         *keyScan // nil unless one is unfinished
	revocationLists revocationLists
	supplements     checkpointSupplements

	// Each task runs one step at a time.
	sealTask, signTask, closedLogTask, deadlineTask, certifyTask, landmarkTask, crlTask, keyScanTask task
	abandonedTask, deferredTask                                                                      task
}

func newLeader(s *Sequencer) *leader {
	l := &leader{
		Sequencer: s, log: s.machine.getCurrentStore(), halted: s.machine.HaltReason != "", startTime: s.loop.Monotonic(),
		unmappedRuns: make(map[streamID]sequenceInterval),
		sealRecords:  sealRecords{sizes: make(map[uint16]uint64)},
		supplements:  newCheckpointSupplements(),
	}
	if l.halted {
		s.logger.Error("the sequencer has halted; see docs/recovery.md", "reason", s.machine.HaltReason)
		return l
	}
	l.uploaders = l.newUploaders(l.log, func(mirrorIndex int, result *mirrorclient.Result) {
		l.round.results[mirrorIndex] = result
		l.advance()
	})
	l.startHistoryCheck()
	l.startRollbackCheck()
	return l
}

func (l *leader) isCurrent() bool {
	return l.log == l.machine.getCurrentStore() && l.halted == (l.machine.HaltReason != "")
}

func (l *leader) isActive() bool { return !l.ended && l.isCurrent() }

func (l *leader) stop() {
	l.ended = true
	l.stopUploaders(func(int) bool { return true })
}

// advance starts whatever is due. It runs after every change of state and on every tick.
func (l *leader) advance() {
	if l.halted || !l.isActive() || l.claims.openCount > 0 {
		return
	}
	if !l.history.isVerified {
		l.advanceHistoryCheck()
		return
	}
	l.checkHeldSeals() // of the nodes that have answered late
	if l.loop.Monotonic() < l.abandonDeadline {
		l.advanceLandmarks()
		return
	}
	// Restarted mirrors wait for the last seal before they answer the rollback check.
	l.advanceSigning()
	l.advanceDeadlineCheck()
	l.advanceClosedLogs()
	if !l.check.passed {
		l.advanceRollbackCheck()
		// A verified history has every revocation, so clients can refresh while the mirrors are down.
		if l.loop.CheckClock() == nil && !l.machine.HasDeferredEvents && l.check.contradictionCount == 0 {
			l.advanceRevocationList()
			l.advanceCRLs()
		}
		return
	}
	if l.loop.CheckClock() != nil { // The time decides which mirrors count, what is due, and which entries a key scan skips.
		return
	}
	l.advanceCertification()
	l.advanceSealing()
	l.advanceAbandonedEntries()
	l.advanceDeferredEvents()
	l.advanceSupplements()
	l.advanceLandmarks()
	l.advanceKeyScan()
	l.advanceRevocationList()
	l.advanceCRLs()
}

// checkAdmission returns why the leader accepts no runs, or nil (I6).
func (l *leader) checkAdmission() error {
	log, now := l.machine.getCurrentLog(), l.loop.Monotonic()
	uncertifiedCount := log.Size + l.proposedEntryCount - log.CertifiedSize
	switch {
	case l.halted:
		return l.machine.refuseHalted().error
	case !l.check.passed && now-l.startTime < quorumLossDelay:
		return fmt.Errorf("%w: the new leader is checking for a rollback", rpc.ErrUnavailable)
	case !l.history.isVerified:
		return fmt.Errorf("%w: %s", rpc.ErrOverloaded, l.describeHistoryCheck())
	case !l.check.passed:
		return fmt.Errorf("%w: the rollback check is waiting for the checkpoints of %d mirrors; no answer from %s",
			rpc.ErrOverloaded, l.config.MirrorQuorum, l.describeMirrorErrors(l.check.mirrorErrors))
	case now < l.drainDeadline:
		return fmt.Errorf("%w: the sequencer is moving to the next log", rpc.ErrUnavailable)
	case uncertifiedCount >= l.config.Limits.MaxUncertifiedEntries:
		return fmt.Errorf("%w: %d entries are waiting for cosignatures", rpc.ErrOverloaded, uncertifiedCount)
	case l.sealRecords.failure != nil && now-l.sealRecords.failureTime > quorumLossDelay && log.Seal.Size > l.getRecordedSize(l.log.Number):
		return fmt.Errorf("%w: %w", rpc.ErrOverloaded, l.sealRecords.failure)
	case l.round == nil || l.round.start != log.CertifiedSize || log.Seal.Size <= log.CertifiedSize:
		return nil
	}
	duration := now - l.round.startTime
	if duration > l.config.Limits.MaxRoundDuration || duration > quorumLossDelay && !l.hasHealthyQuorum() {
		return fmt.Errorf("%w: fewer than %d mirrors have cosigned size %d within %v",
			rpc.ErrOverloaded, l.config.MirrorQuorum, log.Seal.Size, duration.Round(time.Second))
	}
	return nil
}

// task keeps a recurring job of the leader from overlapping itself.
type task struct {
	running   bool
	notBefore time.Duration
	failing   bool
}

// startTask runs step unless t is running or has just failed. step calls finish once, on the loop.
func (l *leader) startTask(t *task, name string, step func(finish func(error))) {
	if t.running || l.loop.Monotonic() < t.notBefore {
		return
	}
	t.running = true
	step(func(err error) {
		if err != nil {
			t.notBefore = l.loop.Monotonic() + retryDelay
			if !t.failing && l.isActive() {
				l.logger.Warn("leader task failed; retrying", "task", name, "error", err)
			}
		}
		t.running, t.failing = false, err != nil
		l.postChange()
	})
}

// commit proposes c and passes on only the error.
func (l *leader) commit(c *command, done func(error)) {
	l.propose(c, func(_ any, err error) { done(err) })
}

// runOffLoop calls work off the loop, and then next on it, or fail if work fails. It calls neither
// once the leadership has ended.
func runOffLoop[T any](l *leader, work func() (T, error), fail func(error), next func(T)) {
	var result T
	var err error
	l.loop.Go(func() { result, err = work() }, func() {
		switch {
		case !l.isActive():
		case err != nil:
			fail(err)
		default:
			next(result)
		}
	})
}

// post runs callback on the loop unless the leadership has ended. It may be called from any goroutine.
func (l *leader) post(callback func()) {
	l.loop.Post(func() {
		if l.isActive() {
			callback()
		}
	})
}

// after is post with a delay.
func (l *leader) after(delay time.Duration, callback func()) {
	l.loop.After(delay, func() {
		if l.isActive() {
			callback()
		}
	})
}
