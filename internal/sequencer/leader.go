package sequencer

import (
	"fmt"
	"time"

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

// leader is the volatile state of one leadership.
type leader struct {
	*leadership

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
	certifier          *certifier        // nil during a halt
	closedLogUploaders []mirrorUploaders // log number n has index n-1
	checkedSize        uint64            // see getCheckedSize
	crls               *signedCRLs       // nil until the first are signed

	// supersededCRLs holds the sets that a reader may still be copying.
	supersededCRLs  []*signedCRLs
	crlEntries      crlEntries
	keyScan         *keyScan // nil unless one is unfinished
	revocationLists revocationLists
	supplements     checkpointSupplements

	// Each task runs one step at a time.
	recordTask, closedLogTask, deadlineTask, landmarkTask, crlTask, keyScanTask task
	abandonedTask, deferredTask                                                 task
}

func newLeader(s *Sequencer) *leader {
	l := &leader{
		leadership:   &leadership{Sequencer: s, log: s.machine.getCurrentStore(), halted: s.machine.HaltReason != "", startTime: s.loop.Monotonic()},
		unmappedRuns: make(map[streamID]sequenceInterval),
		sealRecords:  sealRecords{sizes: make(map[uint16]uint64)},
		supplements:  newCheckpointSupplements(),
	}
	if l.halted {
		s.logger.Error("the sequencer has halted; see docs/recovery.md", "reason", s.machine.HaltReason)
		return l
	}
	l.certifier = newCertifier(l.leadership, func(mirrorIndex int, config *mirrorclient.Config) {
		config.OnAhead = func(claimedSize, targetSize uint64) { l.examineClaim(mirrorIndex, claimedSize, targetSize) }
		config.OnInconsistent = func() { l.examineInconsistency(l.config.Mirrors[mirrorIndex]) }
	})
	l.startHistoryCheck()
	l.startRollbackCheck()
	return l
}

func (l *leader) stop() {
	l.ended = true
	if !l.halted {
		l.certifier.scheduler.stop()
		l.stopUploaders(func(int) bool { return true })
	}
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
	if !l.certifier.isLastSealSigned() && l.advanceSealRecord(&l.recordTask, l.log) {
		l.stopUploaders(func(i int) bool { return l.config.Mirrors[i].isRetired(l.loop.Now()) })
		l.certifier.signLastSeal()
	}
	l.certifier.advanceUploads()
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
	l.certifier.advanceCertification(l.getCheckedSize())
	l.certifier.advanceSealing(l.check.largestSize)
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
	}
	return l.certifier.checkProgress()
}
