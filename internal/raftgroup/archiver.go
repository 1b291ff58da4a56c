package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/walarchive"
)

const (
	// archivePollTicks paces the checks of an idle group, so that it has suspended a failed archive before it needs it.
	archivePollTicks = 5
	// A failed call is repeated after archiveRetryTicks, or after suspendedRetryTicks when no entry waits for it.
	archiveRetryTicks    = 2
	suspendedRetryTicks  = 10
	archiveCallTimeout   = 10 * time.Second
	maxArchiveBatchBytes = 16 << 20
	// An append that times out halves the size of the next appendsPerHalving batches, up to maxBatchHalvings times.
	appendsPerHalving, maxBatchHalvings = 4, 6
)

// ArchiveStatus describes the archive as the leader sees it.
type ArchiveStatus struct {
	// IsComplete means that the archive has everything that the group has revealed.
	IsComplete bool
	// Problem says why IsComplete is false.
	Problem string
	// LastProblem is the cause of the last suspension that this replica has ended.
	LastProblem string
	// Generation and Index are those of the last archived entry.
	Generation, Index uint64
}

// archiver appends the committed entries of one leader term to the archive. One call is in flight at a time.
//
// At the start of the term, and after any error, it
//
//  1. finds the head of the archive,
//  2. commits an entry, which proves that no later leader of this history wrote that head, and that this one
//     still led when the store already had that incarnation, and
//  3. compares the head with its log; see examineHead.
//
// Then each append is conditional on the head. So of two leaders with different logs, as after a rollback or in a
// copy of the group, at most one extends the archive at any index, and the other applies nothing.
type archiver struct {
	session *session

	ctx    context.Context
	cancel context.CancelFunc
	// archive is Config.Archive, with the objects of readFailures as corrupt. The scrub does not use it.
	archive      *walarchive.Archive
	readFailures readFailures

	phase archiverPhase
	head  walarchive.Head
	// listedHead is the result of phaseLocating.
	listedHead walarchive.Head
	// unreadableHead, unless it is nil, counts as corrupt if the next listing returns it. isDiagnosing is set during diagnoseHead.
	unreadableHead *walarchive.Head
	isDiagnosing   bool
	claim          headClaim
	// hasAbandonedRead means that giveUpHeadRead has reset archiveHealth.failedTicks in this term.
	hasAbandonedRead bool
	// rejectedAppend is the last one of this term, or nil.
	rejectedAppend *walarchive.RejectedAppendError
	// probeStep is the next step of the store's probe, or nil.
	probeStep walarchive.ProbeStep
	// reducedAppendCount is the number of successful appends until a batch may have maxArchiveBatchBytes again.
	reducedAppendCount int
	// appendLatency is the duration of the last successful append.
	appendLatency time.Duration
	// requiredIndex must be committed before the phase proceeds.
	requiredIndex uint64
	// generation is that of the next append, which starts at nextIndex.
	generation, nextIndex uint64
	// archivedIndex is the last entry of the log that the archive is known to have stored.
	archivedIndex uint64
	// record is the archiveRecord at the end of the log, including proposals.
	record archiveRecord
	// firstIndex is that of the term's first entry.
	firstIndex uint64

	// isAppending means that the call in progress is an append.
	isCalling, isAppending bool
	// callTicks is the age of the current or last call, waitTicks the time until the next may start, and ageTicks that of the term.
	callTicks, waitTicks, ageTicks int
	// nextReadTicks is the ageTicks at which the leader next measures a read of a slow archive.
	nextReadTicks int
	// callStartTime is monotonic, and callPauseCount is writerFence.pauseCount, at the start of that call.
	callStartTime  time.Duration
	callPauseCount int
	// callCount numbers the calls, and confirmedCall is the last that found the head unchanged by others.
	callCount, confirmedCall uint64
	// awaitedCall is the confirmedCall that the waiting reads need.
	awaitedCall uint64
	// objection, unless it is "", says why the leader must serve nothing.
	objection string

	// unfinishedGeneration is the generation that this term has started, until it has a snapshot. In any other generation, a
	// missing snapshot is corruption. A suspension cannot tell the two apart, because an outage opens one too.
	unfinishedGeneration uint64
	// generationCause is why this term started the first generation of the current suspension, or "".
	generationCause string

	snapshots snapshotUploader
	upload    *snapshotUpload // or nil
	// scrubber lasts for the whole term, because its cycle may be longer than the time between two snapshots or outages.
	scrubber *walarchive.Scrubber
	// failedScrubCount is the number of consecutive reads of the snapshot or the log that have failed.
	failedScrubCount int
	// repairEntryIndex is that of the last wal.EntryRepair of this term.
	repairEntryIndex uint64
}

type archiverPhase int

const (
	phaseLocating archiverPhase = iota
	phaseReading
	phaseConfirming
	phaseAppending
	phaseDeferring // see deferGeneration
)

// archiveHealth is what a session knows about the archive in any role.
type archiveHealth struct {
	// failedTicks is the time that calls have been pending or failing since the last append or check that succeeded.
	failedTicks int
	lastError   error
	// excessLatency sums by how much recent calls exceeded Limits.MaxArchiveLatency. isSlow is set from its maximum until it is 0.
	excessLatency time.Duration
	isSlow        bool
	slowLatency   time.Duration // of the last call that exceeded it
	// cause is why the current suspension began, or the last error since.
	cause string
	// lastCause is that of the last suspension that has ended, which may have been too short for a status to show it.
	lastCause         string
	highestGeneration uint64
	// isReachable is the result of the last attempt to find the head. A follower makes those only during a suspension,
	// or if it is preferred. hasSlowReads means that the last read has exceeded Limits.MaxArchiveLatency.
	isReachable, hasSlowReads bool
}

// IsHistoryConfirmed reports whether the archive has vouched for the applied state at the start of every history after
// checkedID, so that no entry was lost unless the archive lost it too. It turns true when a suspension ends.
func (r *Replica) IsHistoryConfirmed(checkedID uint64) bool {
	return r.session != nil && r.session.applied.isConfirmed(checkedID)
}

func (r *appliedRecord) isConfirmed(checkedID uint64) bool {
	return r.Archive.IsActive && r.Archive.UnconfirmedHistory <= checkedID
}

// startArchiver runs when the replica becomes the leader. Its log is durable then; see campaign.
func (s *session) startArchiver() {
	last := s.log.GetLast().Index
	a := &archiver{session: s, firstIndex: last + 1}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.record, _ = s.projectArchiveRecord(last)
	if s.config.Archive != nil {
		a.archive = s.config.Archive.WithUnreadableObjects(&a.readFailures.names)
	}
	// Failures without a leader may be those of a partition that has just ended. If only reads have failed, a listing precedes a suspension.
	if s.election.hasHadLeader || s.replay.hasListing {
		s.archiveHealth.failedTicks, s.archiveHealth.excessLatency, s.archiveHealth.isSlow = 0, 0, false
	}
	s.archiver = a
}

func (s *session) stopArchiver() {
	if s.archiver != nil {
		s.archiver.cancel()
		s.archiver = nil
	}
}

func (a *archiver) countTick() {
	health := &a.session.archiveHealth
	a.ageTicks++
	a.waitTicks--
	a.callTicks++
	a.snapshots.waitTicks--
	if a.phase != phaseConfirming && a.objection == "" && (a.isCalling || health.lastError != nil) {
		health.failedTicks++
	}
}

// advance runs after every event of a leader.
func (a *archiver) advance() {
	s := a.session
	if s.hardState.Override > s.applied.Override {
		a.proposeOverride()
	}
	a.giveUpHeadRead()
	a.suspendIfNeeded()
	if a.phase == phaseDeferring && !s.isHistoryUnchecked() {
		a.awaitClaimRenewal()
		if !a.isCalling {
			a.phase = phaseLocating
		}
	}
	if commitIndex := s.getCommitIndex(); s.config.Archive != nil && !a.isCalling && a.waitTicks <= 0 && commitIndex >= a.requiredIndex {
		switch {
		case a.phase == phaseLocating:
			a.listHead()
		case a.phase == phaseReading:
			a.readHead()
		case a.phase == phaseConfirming:
			a.examineHead()
		case a.phase == phaseDeferring:
			if a.callTicks >= archivePollTicks {
				a.checkHead(a.observeOwnHead)
			}
		case s.archiveHealth.isSlow && !a.record.IsActive && a.ageTicks >= a.nextReadTicks:
			a.nextReadTicks = a.ageTicks + replayIntervalTicks // As the followers measure it.
			a.checkHead(func() { s.archiveHealth.hasSlowReads = a.getCallLatency() > s.config.Limits.MaxArchiveLatency })
		case commitIndex >= a.nextIndex && a.needsProbe():
			a.callArchive(a.takeProbeStep())
		case commitIndex >= a.nextIndex:
			a.appendToArchive(commitIndex)
		case (s.archiveHealth.isSlow || a.head.IsSuspended && a.record.IsActive) && s.tail.last.Index < a.nextIndex && a.proposeEmptyEntry():
			// Only an append announces a suspension, withdraws that, or shows that it may end.
		case a.awaitedCall > a.confirmedCall || a.callTicks >= archivePollTicks:
			a.checkHead(func() {
				s.archiveHealth.recordLatency(a.getCallLatency(), s.config.Limits.MaxArchiveLatency, false)
				a.confirmHead()
			})
		}
	} else if a.isCommitBlockedByReplay() {
		a.yieldToArchive(a.head)
	}
	if a.ctx.Err() == nil {
		a.advanceSnapshots()
		a.releaseEntries()
	}
}

// isCommitBlockedByReplay reports whether the followers may reject the leader's log because they have replayed a head that it is
// missing. They still respond, so it never resigns. If a later leader had written that head, this one would have resigned by now.
func (a *archiver) isCommitBlockedByReplay() bool {
	s := a.session
	return a.phase == phaseConfirming && a.callTicks > resignTicks+2 && s.getCommitIndex() < a.requiredIndex &&
		!a.head.IsCorrupt && a.head.Generation >= a.record.Generation && s.relateEntry(a.head.Last) == relationMissing
}

// runArchiveCall runs call off the loop, and then done on it. The call ends with parent, or after timeout unless that is 0.
func (s *session) runArchiveCall(parent context.Context, timeout time.Duration, call func(context.Context) error, done func(error)) {
	ctx, cancel := context.WithCancel(parent)
	cancelTimer := func() {}
	if timeout > 0 {
		cancelTimer = s.config.Loop.After(timeout, cancel)
	}
	var err error
	s.runUnguardedWork(func() { err = call(ctx) }, func() {
		if err != nil && ctx.Err() != nil {
			err = fmt.Errorf("no response within %v: %w", timeout, err)
		}
		cancelTimer()
		cancel()
		if parent.Err() == nil {
			done(err)
		}
	})
}

// callArchive calls succeed only if call does and the archiver has not been reset meanwhile.
func (a *archiver) callArchive(call func(context.Context) error, succeed func()) {
	s := a.session
	a.isCalling, a.callTicks, a.callStartTime, a.callPauseCount = true, 0, s.config.Loop.Monotonic(), s.writerFence.pauseCount
	a.callCount++
	phase, requiredIndex, callNumber := a.phase, a.requiredIndex, a.callCount
	s.runArchiveCall(a.ctx, archiveCallTimeout, call, func(err error) {
		if callNumber != a.callCount {
			return // See giveUpHeadRead.
		}
		if a.isAppending {
			a.adaptBatchSize(err)
		}
		a.isCalling, a.isAppending = false, false
		if phase == phaseAppending {
			s.writerFence.observeError(err)
			if rejected, isRejected := errors.AsType[*walarchive.RejectedAppendError](err); isRejected {
				a.rejectedAppend = rejected
			}
		} else if phase == phaseReading || err != nil {
			a.readFailures.record(err, s.config.Loop.Monotonic(), a.listedHead.Generation == a.record.Generation && !a.hasOtherKey())
		}
		if phase == phaseReading && isReadError(err) {
			a.diagnoseHead(err)
		}
		switch {
		case a.phase != phase || a.requiredIndex != requiredIndex:
		case errors.Is(err, walarchive.ErrCorrupt):
			a.snapshots.corruption = err
			a.recordArchiveError(err)
		case err != nil:
			// A store that has just shown its head but fails another append is not restarting, so that time counts twice. An idle
			// group does not notice such a store, and an order can wait for its shard and then again for the sequencer.
			if phase == phaseAppending && s.archiveHealth.lastError != nil && !errors.Is(err, walarchive.ErrHeadChanged) {
				s.archiveHealth.failedTicks += a.callTicks + archiveRetryTicks
			}
			a.recordArchiveError(err)
		default:
			s.archiveHealth.failedTicks = max(s.archiveHealth.failedTicks-a.callTicks, 0)
			succeed()
		}
	})
}

func (a *archiver) checkHead(succeed func()) {
	head := a.head
	a.callArchive(func(ctx context.Context) error { return a.archive.CheckHead(ctx, head) }, succeed)
}

// getCallLatency returns the duration of the last call. The ticks bound it, so that a replica that was starved of CPU does not blame the archive.
func (a *archiver) getCallLatency() time.Duration {
	return min(a.session.config.Loop.Monotonic()-a.callStartTime, time.Duration(a.callTicks+1)*tickInterval)
}

func (a *archiver) recordArchiveError(err error) {
	health := &a.session.archiveHealth
	if health.lastError == nil {
		a.session.config.Logger.Warn("a call to the archive failed", "error", err)
	}
	health.isReachable = a.phase == phaseAppending
	a.phase, a.waitTicks = phaseLocating, archiveRetryTicks
	if errors.Is(err, walarchive.ErrForeign) {
		a.session.writerFence.observeOwnHead(a.callPauseCount) // No copy of the group can use this store either.
	}
	if !a.record.IsActive && a.mayBypassArchive() {
		a.waitTicks = suspendedRetryTicks
	}
	if errors.Is(err, walarchive.ErrHeadChanged) && health.lastError == nil {
		a.waitTicks = 0 // The last append of the previous leader has arrived.
	}
	health.lastError, health.cause = err, err.Error()
}

// listHead also ends the reading phase if the leader has given up reading that head.
func (a *archiver) listHead() {
	var listed walarchive.Head
	a.callArchive(func(ctx context.Context) (err error) {
		listed, err = a.archive.ListHead(ctx)
		return err
	}, func() {
		a.fenceUnlessOwn(listed)
		unreadable := a.unreadableHead
		a.phase, a.listedHead, a.unreadableHead = phaseReading, listed, nil
		if unreadable != nil && *unreadable == listed {
			listed.Generation, listed.IsCorrupt = max(listed.Generation, 1), true // An empty log needs the manifest; see Archive.ReadHead.
			a.startConfirmation(listed, a.callPauseCount)
		}
	})
}

func (a *archiver) readHead() {
	s := a.session
	listed, listPauseCount := a.listedHead, a.callPauseCount
	isUnproven, rejected := a.isUnprovenHead(listed), a.rejectedAppend
	var head, proven walarchive.Head
	a.callArchive(func(ctx context.Context) (err error) {
		if head, err = s.config.Archive.ReadHead(ctx, listed); head.IsCorrupt && isUnproven {
			proven = s.config.Archive.FindProvenHead(ctx, listed, rejected)
		}
		return err
	}, func() {
		a.recordProvenHead(proven)
		a.startConfirmation(head, listPauseCount)
	})
}

// startConfirmation takes the head, and writerFence.pauseCount at the start of its listing.
func (a *archiver) startConfirmation(head walarchive.Head, listPauseCount int) {
	s := a.session
	proposeEntry := a.proposeEmptyEntry
	if head.IsCorrupt && a.isKnownHead(a.listedHead) { // Objects are immutable, so a failed read need not stop the appends.
		// The repair is committed before the next append, after which no successor reads this object.
		head, proposeEntry = s.getOwnHead(), func() bool { return a.proposeRepair(wal.RepairLog) }
		s.archiveHealth.cause = "the last object of the archive was corrupt or unreadable"
	}
	s.archiveHealth.isReachable = true
	s.archiveHealth.highestGeneration = max(s.archiveHealth.highestGeneration, head.Generation)
	if proposeEntry() {
		a.phase, a.head, a.requiredIndex, a.callPauseCount = phaseConfirming, head, s.tail.last.Index, listPauseCount
	} else {
		a.phase, a.waitTicks = phaseLocating, archiveRetryTicks
	}
}

func (a *archiver) proposeEmptyEntry() (accepted bool) {
	return a.session.proposals.proposeEntry(wal.StartEntry(nil, wal.EntryEmpty), &pendingEntry{})
}

// examineHead continues the archive's generation, starts another, or gives way to an archive that has more than the log.
// The archive is never repaired in place, so no reader can mistake a partly repaired one for complete.
func (a *archiver) examineHead() {
	s := a.session
	head, relation, corruption := a.head, s.relateEntry(a.head.Last), a.snapshots.corruption
	a.objection, a.snapshots = "", snapshotUploader{isCalling: a.snapshots.isCalling}
	s.writerFence.observeOwnHead(a.callPauseCount) // Unless yieldToArchive says otherwise.
	switch {
	case head.Generation == 0:
		a.startGeneration("the archive is empty", false)
	case head.Generation < a.record.Generation:
		a.startGeneration("the archive is missing the current generation", (head.IsCorrupt || relation > relationCompacted) && !a.isReplacedHead(head))
	case head.IsCorrupt && head.Generation == a.record.Generation && a.isCorruptHeadOwn():
		a.replaceUnknownHead()
	case head.IsCorrupt || head.Generation > a.record.Generation || relation > relationCompacted:
		a.yieldToArchive(head)
	case corruption != nil:
		a.startGeneration(corruption.Error(), false)
	case s.applied.Archive.IsActive && head.Last.Index < s.applied.Position.Index || head.Last.Index < a.archivedIndex:
		a.startGeneration(fmt.Sprintf("the archive is old: it has lost the entries after index %d", head.Last.Index), false)
	case relation == relationCompacted:
		a.startGeneration(fmt.Sprintf("the archive ends at index %d, before the log", head.Last.Index), false)
	default:
		a.phase, a.generation, a.nextIndex, a.archivedIndex = phaseAppending, head.Generation, head.Last.Index+1, head.Last.Index
		s.recordOwnHead(head)
	}
	if a.phase == phaseDeferring {
		a.snapshots.corruption = corruption
		if head.IsCorrupt { // The generation must follow the check at once, because it fences a copy.
			a.unreadableHead = new(a.listedHead)
		}
	}
	s.post(func() {}) // Starts the next call.
}

// isCorruptHeadOwn reports whether a new generation may replace the head. That of an empty log has the index of the snapshot.
func (a *archiver) isCorruptHeadOwn() bool {
	if a.listedHead.Generation == 0 {
		return a.head.FirstIndex <= max(a.archivedIndex, a.firstIndex-1)
	}
	return !a.isUnprovenHead(a.head)
}

// yieldToArchive replays an archive that has entries which the log is missing. If that has just failed, the leader waits for an operator.
func (a *archiver) yieldToArchive(head walarchive.Head) {
	s := a.session
	s.writerFence.isFenced = true
	if problem := s.replay.findReplayProblem(head); problem != "" {
		a.phase, a.waitTicks, a.objection = phaseLocating, replayIntervalTicks, problem+", so "+OverrideAdvice
		return
	}
	s.replay.requestReplay("the archive has entries that the leader is missing")
	s.replay.startReplay(head)
}

// startGeneration continues the log in a new generation, whose first entry announces it.
func (a *archiver) startGeneration(cause string, keepsPrevious bool) {
	s := a.session
	if s.isHistoryUnchecked() {
		a.deferGeneration(cause)
		return
	}
	if !a.proposeGeneration(keepsPrevious) {
		a.phase, a.waitTicks = phaseLocating, archiveRetryTicks
		return
	}
	s.config.Logger.Warn("starting a new generation of the archive", "cause", cause, "generation", a.record.Generation)
	s.archiveHealth.cause, a.generationCause = cause, cmp.Or(a.generationCause, cause)
	a.unfinishedGeneration = a.record.Generation
	a.phase, a.generation, a.nextIndex, a.requiredIndex = phaseAppending, a.record.Generation, s.tail.last.Index, s.tail.last.Index
}

// proposeGeneration bases the number on the term, which exceeds those of lost histories, even if the archive is unreachable.
func (a *archiver) proposeGeneration(keepsPrevious bool) (accepted bool) {
	generation := max(a.session.leaderTerm, a.record.Generation+1, a.session.archiveHealth.highestGeneration+1)
	return a.proposeMark(wal.EntryGeneration, wal.GenerationStart{Generation: generation, KeepsPrevious: keepsPrevious})
}

func (a *archiver) proposeMark(kind wal.EntryKind, start wal.GenerationStart) (accepted bool) {
	data := wal.StartEntry(nil, kind)
	if kind == wal.EntryGeneration {
		data = append(data, rpc.Encode(&start)...)
	}
	accepted = a.session.proposals.proposeEntry(data, &pendingEntry{})
	if accepted {
		a.record.applyMark(wal.ArchiveMark{Kind: kind, Start: start})
	}
	return accepted
}

// appendToArchive archives the next entries, up to commitIndex.
//
// Recovery: an append that fails, or whose leader does, may still arrive. Its entries are committed, so the next
// examineHead finds them in the log.
func (a *archiver) appendToArchive(commitIndex uint64) {
	s := a.session
	previous, isKnown := s.log.GetEntryID(a.nextIndex - 1)
	if !isKnown {
		a.recordArchiveError(fmt.Errorf("the log has been compacted beyond index %d", a.nextIndex))
		return
	}
	halvingCount := (a.reducedAppendCount + appendsPerHalving - 1) / appendsPerHalving
	entries, err := s.log.Entries(a.nextIndex, commitIndex+1, maxArchiveBatchBytes>>halvingCount)
	if err != nil {
		s.fail(err)
		return
	}
	last, _ := s.log.GetEntryID(previous.Index + uint64(len(entries)))
	record, _ := s.projectArchiveRecord(last.Index)
	batch := walarchive.Batch{Previous: previous, Last: last, IsSuspended: !record.IsActive || !a.record.IsActive || s.archiveHealth.isSlow}
	if a.generation == a.head.Generation {
		batch.Previous = a.head.Last // Either checksum may be unknown.
	}
	for _, entry := range entries {
		batch.Entries = append(batch.Entries, walarchive.Entry{Term: entry.GetTerm(), Data: entry.GetData()})
	}
	head, generation := a.head, a.generation
	a.isAppending = true
	// After a power loss, the next leader tolerates only one object beyond the stored head, and this append may be the second.
	storedHead, isSecond := s.writes.storedOwnHead, s.hardState.OwnHead != s.writes.storedOwnHead
	if isSecond && a.appendLatency >= minSlowAppendLatency {
		s.writes.storeHardState(nil)
	}
	a.callArchive(func(ctx context.Context) (err error) {
		head, err = a.archive.Append(ctx, head, generation, batch)
		return err
	}, func() {
		s.replica.metrics.archiveSeconds.Observe((s.config.Loop.Monotonic() - a.callStartTime).Seconds())
		a.head, a.nextIndex, a.archivedIndex = head, last.Index+1, last.Index
		s.recordOwnHead(head)
		if isSecond && s.writes.storedOwnHead == storedHead && s.tail.last.Index == last.Index {
			s.writes.storeHardState(nil)
		}
		a.appendLatency = a.getCallLatency()
		s.archiveHealth.recordLatency(a.appendLatency, s.config.Limits.MaxArchiveLatency, true)
		if last.Index == commitIndex {
			a.confirmHead()
		} else {
			a.observeOwnHead()
		}
	})
}

// adaptBatchSize takes the result of an append. On a slow link, a full batch of a backlog would miss archiveCallTimeout every time.
func (a *archiver) adaptBatchSize(err error) {
	if err == nil {
		a.reducedAppendCount = max(a.reducedAppendCount-1, 0)
	} else if a.getCallLatency() >= archiveCallTimeout/2 {
		a.reducedAppendCount = min(a.reducedAppendCount+appendsPerHalving, maxBatchHalvings*appendsPerHalving)
	}
}

// requestConfirmation makes the archiver check the head with a call that starts from now on, and returns that call's number.
func (a *archiver) requestConfirmation() (callNumber uint64) {
	a.awaitedCall = a.callCount + 1
	return a.awaitedCall
}

// observeOwnHead follows a successful call that was conditional on the head.
func (a *archiver) observeOwnHead() {
	s := a.session
	s.archiveHealth.failedTicks, s.archiveHealth.lastError = 0, nil
	s.writerFence.observeOwnHead(a.callPauseCount)
}

// confirmHead follows a call that left the archive with all entries that were committed at its start, and with no others.
func (a *archiver) confirmHead() {
	s := a.session
	a.observeOwnHead()
	a.confirmedCall = a.callCount
	if !a.record.IsActive && !s.archiveHealth.isSlow && a.getCallLatency() <= s.config.Limits.MaxArchiveLatency && a.snapshots.isCurrent(a.record.Generation) &&
		a.proposeMark(wal.EntryResume, wal.GenerationStart{}) {
		s.config.Logger.Info("the archive is complete", "generation", a.generation)
		s.archiveHealth.lastCause = cmp.Or(a.generationCause, s.archiveHealth.cause)
		s.archiveHealth.cause, a.generationCause, a.failedScrubCount = "", "", 0
		s.archiveHealth.hasSlowReads = false
		a.readFailures.names.Clear()
	}
	s.proposals.completeReads()
}

// isReadConfirmed reports whether the archive permits a read that awaits the call callNumber.
func (a *archiver) isReadConfirmed(callNumber uint64) bool {
	return callNumber <= a.confirmedCall || !a.session.applied.Archive.IsActive && a.mayBypassArchive()
}

// isArchiveAwaited reports whether the leader should not serve yet. The first leader of a history gives the archive as long as
// an append to become complete, so that a group that an operator has recovered does not start with a suspension.
func (a *archiver) isArchiveAwaited() bool {
	s := a.session
	historyID, _ := s.replica.GetHistory()
	return s.config.Archive != nil && !s.applied.Archive.IsActive && historyID == s.leaderTerm && !s.serving && a.phase != phaseDeferring &&
		max(a.ageTicks, s.archiveHealth.failedTicks) < suspensionTicks
}

// isWaitingForComparison reports whether only the signs of another writer keep the leader from suspending a failed archive.
func (a *archiver) isWaitingForComparison() bool {
	return a.session.archiveHealth.failedTicks >= suspensionTicks && !a.mayBypassArchive()
}

func (a *archiver) getStatus() ArchiveStatus {
	s := a.session
	status := ArchiveStatus{Generation: a.head.Generation, Index: a.head.Last.Index, LastProblem: s.archiveHealth.lastCause}
	switch health := &s.archiveHealth; {
	case s.config.Archive == nil:
		status.Problem = "no archive is configured"
	case a.objection != "":
		status.Problem = a.objection
	case a.isWaitingForComparison():
		status.Problem = "a copy of the group may have changed the archive, so the leader waits for it: " + cmp.Or(health.cause, "no response")
	case health.isSlow && (health.lastError == nil || health.isReachable):
		status.Problem = health.describeLatency(s.config.Limits.MaxArchiveLatency)
	case a.failedScrubCount >= maxFailedScrubCount && a.record.IsActive:
		status.Problem = "the archive cannot be verified: " + health.cause
	case (s.applied.Archive.RepairIndex != 0 || s.applied.Position.Index < a.repairEntryIndex) && a.record.IsActive:
		status.Problem = strings.TrimSuffix("the leader is replacing an unreadable object: "+health.cause, ": ")
	case s.applied.Archive.IsActive && a.record.IsActive && !a.head.IsSuspended:
		status.IsComplete = true
	case health.lastError == nil && health.failedTicks >= suspensionTicks:
		status.Problem = "the archive does not respond"
	case health.cause != "":
		status.Problem = health.cause
	default:
		status.Problem = "the archive is catching up"
	}
	return status
}
