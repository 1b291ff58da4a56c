package raftgroup

import (
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/walarchive"
)

const (
	// The leader suspends the archive once it has failed for suspensionTicks. A paused leader counts no ticks.
	// An order may wait that long twice, for its shard and for the sequencer, and must be delayed by at most 4 s.
	suspensionTicks = 18
	// A gap of minPause between two ticks is long enough for a copy of the group to take over.
	minPause = 2 * time.Second
	// comparisonTicks outlasts the timeout of a call on a dead connection, and the next call.
	comparisonTicks = 150

	// The archive is slow once its calls have exceeded Limits.MaxArchiveLatency by maxExcessLatency in total. No single call suffices.
	maxExcessLatency     = 1500 * time.Millisecond
	maxCallExcessLatency = time.Second
	// A fast read says little about writes, so it reduces the excess only by readLatencyCredit.
	readLatencyCredit = 10 * time.Millisecond
)

// errArchiveSuspended keeps a replica from adopting a suspended head, whose writer may have revealed later entries or may still run.
// If any replica has that head on its own disk, it leads instead.
var errArchiveSuspended = errors.New("it was suspended after the end of this replica's log")

// isBeyondHead reports whether the entry at index was archived after run began, and so possibly during a suspension.
func (p *replayer) isBeyondHead(run *replayRun, index uint64) bool {
	return index > run.head.Last.Index && !run.head.IsCorrupt && !p.session.restart.overridden
}

// IsArchiveSuspended reports whether the group has an archive, and applies entries without waiting for it.
func (r *Replica) IsArchiveSuspended() bool {
	return r.config.Archive != nil && r.session != nil && !r.session.applied.Archive.IsActive
}

// writerFence decides whether a leader may reveal entries that the archive has not stored. The archive is what separates two
// copies of a group, so the leader must first compare the head with its log after any sign of another writer.
type writerFence struct {
	session *session

	// isFenced means that another writer has changed the archive. No timeout ends that.
	isFenced bool
	// waitTicks is the remaining wait for a comparison, after a pause or after the listing of an unknown head.
	waitTicks int
	// pauseCount identifies the calls that started after the last pause.
	pauseCount int

	lastMonotonic    time.Duration
	lastWallTime     time.Time
	isClockConfirmed bool
}

// tick runs in every role, because a paused follower may lead next.
func (f *writerFence) tick() {
	f.waitTicks--
	f.detectPause()
	if s := f.session; s.archiver == nil && s.node != nil && s.applied.Position.Term == s.hardState.Term {
		f.isFenced = false // Another leader has released entries.
	}
}

// detectPause also reads the wall clock, because the monotonic one stands still while a machine is suspended.
func (f *writerFence) detectPause() {
	s := f.session
	monotonic, wallTime, isClockConfirmed := s.config.Loop.Monotonic(), s.config.Loop.Now(), s.config.Loop.CheckClock() == nil
	hasPaused := monotonic-f.lastMonotonic >= minPause || f.isClockConfirmed && (!isClockConfirmed || wallTime.Sub(f.lastWallTime) >= minPause)
	// An archive that had failed before the pause has fenced nobody.
	if hasPaused && !f.lastWallTime.IsZero() && s.config.Archive != nil && (s.applied.Archive.IsActive || s.archiveHealth.isReachable) {
		f.waitTicks = comparisonTicks
		f.pauseCount++
	}
	f.lastMonotonic, f.lastWallTime, f.isClockConfirmed = monotonic, wallTime, isClockConfirmed
}

// observeError takes the error of a call that was conditional on the head.
func (f *writerFence) observeError(err error) {
	switch {
	case !errors.Is(err, walarchive.ErrHeadChanged) || errors.Is(err, walarchive.ErrIncarnationChanged):
	case f.session.archiveHealth.lastError == nil:
		f.isFenced = true
	default: // The leader's own failed append may have arrived.
		f.waitTicks = comparisonTicks
	}
}

// observeOwnHead follows a call that found no other writer. pauseCount is that at its start.
func (f *writerFence) observeOwnHead(pauseCount int) {
	if f.detectPause(); pauseCount == f.pauseCount {
		f.isFenced, f.waitTicks = false, 0
	}
}

// mayBypassArchive reports whether the leader may start a suspension, or reveal anything during one.
func (a *archiver) mayBypassArchive() bool {
	f := &a.session.writerFence
	f.detectPause() // After a pause, other events may precede the tick.
	return !f.isFenced && f.waitTicks <= 0 && a.objection == ""
}

// isMissingArchive reports whether the archive would be suspended with this replica as the leader, as far as it has measured that.
func (s *session) isMissingArchive() bool {
	isMeasured := !s.applied.Archive.IsActive || s.config.Preferred && s.leaderTerm == 0
	return s.config.Archive != nil && isMeasured && (!s.archiveHealth.isReachable || s.archiveHealth.hasSlowReads)
}

// recordLatency takes the duration of a successful call.
func (h *archiveHealth) recordLatency(latency, maxLatency time.Duration, isWrite bool) {
	excess := min(latency-maxLatency, maxCallExcessLatency)
	if !isWrite {
		excess = max(excess, -readLatencyCredit)
	}
	h.excessLatency = min(max(h.excessLatency+excess, 0), maxExcessLatency)
	h.isSlow = h.excessLatency == maxExcessLatency || h.isSlow && h.excessLatency > 0
	if excess > 0 {
		h.slowLatency = latency
	}
	if h.isSlow {
		h.cause = h.describeLatency(maxLatency)
	}
}

func (h *archiveHealth) describeLatency(maxLatency time.Duration) string {
	return fmt.Sprintf("the archive is slow: a call took %v, and max_latency is %v", h.slowLatency.Round(time.Millisecond), maxLatency)
}

// isListingAfterFailedRead reports whether only reads have failed in this term, and the next listing has not timed out. Two copies
// would both suspend the archive if that listing counted with the reads.
func (a *archiver) isListingAfterFailedRead() bool {
	return a.generation == 0 && a.phase == phaseLocating && a.isCalling && a.callTicks < suspensionTicks && isReadError(a.session.archiveHealth.lastError)
}

// suspendIfNeeded suspends an archive that fails or is slow. A slow one must first store a head that announces the suspension.
// That append is conditional, so only one copy of the group suspends, and no other continues from that head; see continueReplay.
func (a *archiver) suspendIfNeeded() {
	s := a.session
	health := &s.archiveHealth
	// While a head awaits its comparison, it is the group that is slow. That head may be ahead of the log.
	hasFailed := health.failedTicks >= suspensionTicks && a.phase != phaseConfirming && !a.isListingAfterFailedRead()
	isAnnounced := health.isSlow && a.phase == phaseAppending && a.head.IsSuspended && a.head.Last.Term == s.leaderTerm
	if a.record.IsActive && (s.config.Archive == nil || (hasFailed || isAnnounced) && a.mayBypassArchive()) &&
		a.proposeMark(wal.EntrySuspend, wal.GenerationStart{}) {
		s.config.Logger.Warn("continuing without the archive", "cause", health.cause)
	}
}
