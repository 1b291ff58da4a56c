package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/walarchive"
)

const (
	// The leader suspends the archive once it has failed for suspensionTicks. A paused leader counts no ticks.
	// An order may wait that long twice, for its shard and for the sequencer, and must be delayed by at most 4 s.
	suspensionTicks = 18
	// A suspension ends only after a call that took less than half as long, so a slow store stays suspended.
	resumptionTicks = suspensionTicks / 2
	// archivePollTicks paces the checks of an idle group, so that it has suspended a failed archive before it needs it.
	archivePollTicks = 5
	// A failed call is repeated after archiveRetryTicks, or after suspendedRetryTicks when no entry waits for it.
	archiveRetryTicks    = 2
	suspendedRetryTicks  = 10
	archiveCallTimeout   = 10 * time.Second
	maxArchiveBatchBytes = 16 << 20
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

	phase archiverPhase
	head  walarchive.Head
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

	isCalling bool
	// callTicks is the age of the current or last call, waitTicks the time until the next may start, and ageTicks that of the term.
	callTicks, waitTicks, ageTicks int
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
	// scrubber lasts for the whole term, because its cycle may be longer than the time between two snapshots or outages.
	scrubber *walarchive.Scrubber
}

type archiverPhase int

const (
	phaseLocating archiverPhase = iota
	phaseConfirming
	phaseAppending
)

// archiveHealth is what a session knows about the archive in any role.
type archiveHealth struct {
	// failedTicks is the time that calls have been pending or failing since the last success.
	failedTicks int
	lastError   error
	// cause is why the current suspension began, or the last error since.
	cause string
	// lastCause is that of the last suspension that has ended, which may have been too short for a status to show it.
	lastCause         string
	highestGeneration uint64
	// isReachable is the result of the last attempt to find the head. A follower makes those only during a suspension.
	isReachable bool
}

// IsHistoryConfirmed reports whether the archive has vouched for the applied state at the start of every history after
// checkedID, so that no entry was lost unless the archive lost it too. It turns true when a suspension ends.
func (r *Replica) IsHistoryConfirmed(checkedID uint64) bool {
	return r.session != nil && r.session.applied.Archive.IsActive && r.session.applied.Archive.UnconfirmedHistory <= checkedID
}

// startArchiver runs when the replica becomes the leader. Its log is durable then; see campaign.
func (s *session) startArchiver() {
	last := s.log.GetLast().Index
	a := &archiver{session: s, firstIndex: last + 1}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.record, _ = s.projectArchiveRecord(last)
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
	// While a head awaits its comparison, it is the group that is slow. That head may be ahead of the log.
	if a.phase != phaseConfirming && a.objection == "" && (a.isCalling || health.lastError != nil) {
		health.failedTicks++
	}
}

// advance runs after every event of a leader.
func (a *archiver) advance() {
	s := a.session
	health := &s.archiveHealth
	if s.hardState.Override > s.applied.Override {
		a.proposeOverride()
	}
	hasFailed := health.failedTicks >= suspensionTicks && a.phase != phaseConfirming && a.objection == ""
	if a.record.IsActive && (hasFailed || s.config.Archive == nil) && a.proposeMark(wal.EntrySuspend, wal.GenerationStart{}) {
		s.config.Logger.Warn("continuing without the archive", "error", health.lastError)
	}
	if commitIndex := s.getCommitIndex(); s.config.Archive != nil && !a.isCalling && a.waitTicks <= 0 && commitIndex >= a.requiredIndex {
		switch {
		case a.phase == phaseLocating:
			a.locateHead()
		case a.phase == phaseConfirming:
			a.examineHead()
		case commitIndex >= a.nextIndex:
			a.appendToArchive(commitIndex)
		case a.awaitedCall > a.confirmedCall || a.callTicks >= archivePollTicks:
			head := a.head
			a.callArchive(func(ctx context.Context) error { return s.config.Archive.CheckHead(ctx, head) }, a.confirmHead)
		}
	}
	if a.ctx.Err() == nil {
		a.advanceSnapshots()
		a.releaseEntries()
	}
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
	a.isCalling, a.callTicks = true, 0
	a.callCount++
	phase, requiredIndex := a.phase, a.requiredIndex
	s.runArchiveCall(a.ctx, archiveCallTimeout, call, func(err error) {
		a.isCalling = false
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
			succeed()
		}
	})
}

func (a *archiver) recordArchiveError(err error) {
	health := &a.session.archiveHealth
	if health.lastError == nil {
		a.session.config.Logger.Warn("a call to the archive failed", "error", err)
	}
	health.isReachable = a.phase != phaseLocating
	a.phase, a.waitTicks = phaseLocating, archiveRetryTicks
	if !a.record.IsActive {
		a.waitTicks = suspendedRetryTicks
	}
	if errors.Is(err, walarchive.ErrHeadChanged) && health.lastError == nil {
		a.waitTicks = 0 // The last append of the previous leader has arrived.
	}
	health.lastError, health.cause = err, err.Error()
}

func (a *archiver) locateHead() {
	s := a.session
	var head walarchive.Head
	a.callArchive(func(ctx context.Context) (err error) {
		head, err = s.config.Archive.FindHead(ctx)
		return err
	}, func() {
		s.archiveHealth.isReachable = true
		s.archiveHealth.highestGeneration = max(s.archiveHealth.highestGeneration, head.Generation)
		if s.proposals.proposeEntry(wal.StartEntry(nil, wal.EntryEmpty), &pendingEntry{}) {
			a.phase, a.head, a.requiredIndex = phaseConfirming, head, s.tail.last.Index
		} else {
			a.waitTicks = archiveRetryTicks
		}
	})
}

// examineHead continues the archive's generation, starts another, or gives way to an archive that has more than the log.
// The archive is never repaired in place, so no reader can mistake a partly repaired one for complete.
func (a *archiver) examineHead() {
	s := a.session
	head, relation, corruption := a.head, s.relateEntry(a.head.Last), a.snapshots.corruption
	a.objection, a.snapshots = "", snapshotUploader{isCalling: a.snapshots.isCalling}
	switch {
	case head.Generation == 0:
		a.startGeneration("the archive is empty", false)
	case head.Generation < a.record.Generation:
		a.startGeneration("the archive is missing the current generation", head.IsCorrupt || relation > relationCompacted)
	case head.IsCorrupt && head.Generation == a.record.Generation && head.FirstIndex <= max(a.archivedIndex, a.firstIndex-1):
		a.startGeneration("the last object of the archive is corrupt", false)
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
	}
	s.post(func() {}) // Starts the next call.
}

// yieldToArchive replays an archive that has entries which the log is missing. If that has just failed, the leader waits for an operator.
func (a *archiver) yieldToArchive(head walarchive.Head) {
	s := a.session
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
	entries, err := s.log.Entries(a.nextIndex, commitIndex+1, maxArchiveBatchBytes)
	if err != nil {
		s.fail(err)
		return
	}
	last, _ := s.log.GetEntryID(previous.Index + uint64(len(entries)))
	record, _ := s.projectArchiveRecord(last.Index)
	batch := walarchive.Batch{Previous: previous, Last: last, IsSuspended: !record.IsActive}
	if a.generation == a.head.Generation {
		batch.Previous = a.head.Last // Either checksum may be unknown.
	}
	for _, entry := range entries {
		batch.Entries = append(batch.Entries, walarchive.Entry{Term: entry.GetTerm(), Data: entry.GetData()})
	}
	head, generation, startTime := a.head, a.generation, s.config.Loop.Monotonic()
	a.callArchive(func(ctx context.Context) (err error) {
		head, err = s.config.Archive.Append(ctx, head, generation, batch)
		return err
	}, func() {
		s.replica.metrics.archiveSeconds.Observe((s.config.Loop.Monotonic() - startTime).Seconds())
		a.head, a.nextIndex, a.archivedIndex = head, last.Index+1, last.Index
		if last.Index == commitIndex {
			a.confirmHead()
		} else {
			s.archiveHealth.failedTicks, s.archiveHealth.lastError = 0, nil
		}
	})
}

// requestConfirmation makes the archiver check the head with a call that starts from now on, and returns that call's number.
func (a *archiver) requestConfirmation() (callNumber uint64) {
	a.awaitedCall = a.callCount + 1
	return a.awaitedCall
}

// confirmHead follows a call that left the archive with all entries that were committed at its start, and with no others.
func (a *archiver) confirmHead() {
	s := a.session
	s.archiveHealth.failedTicks, s.archiveHealth.lastError = 0, nil
	a.confirmedCall = a.callCount
	if !a.record.IsActive && a.callTicks < resumptionTicks && a.snapshots.isCurrent(a.record.Generation) &&
		a.proposeMark(wal.EntryResume, wal.GenerationStart{}) {
		s.config.Logger.Info("the archive is complete", "generation", a.generation)
		s.archiveHealth.lastCause = cmp.Or(a.generationCause, s.archiveHealth.cause)
		s.archiveHealth.cause, a.generationCause = "", ""
	}
	s.proposals.completeReads()
}

// isArchiveAwaited reports whether the leader should not serve yet. The first leader of a history gives the archive as long as
// an append to become complete, so that a new group, or one that an operator has recovered, does not start with a suspension.
func (a *archiver) isArchiveAwaited() bool {
	s := a.session
	historyID, _ := s.replica.GetHistory()
	return s.config.Archive != nil && !s.applied.Archive.IsActive && historyID == s.leaderTerm &&
		max(a.ageTicks, s.archiveHealth.failedTicks) < suspensionTicks
}

func (a *archiver) getStatus() ArchiveStatus {
	s := a.session
	status := ArchiveStatus{Generation: a.head.Generation, Index: a.head.Last.Index, LastProblem: s.archiveHealth.lastCause}
	switch health := &s.archiveHealth; {
	case s.config.Archive == nil:
		status.Problem = "no archive is configured"
	case a.objection != "":
		status.Problem = a.objection
	case s.applied.Archive.IsActive && a.record.IsActive:
		status.IsComplete = true
	case health.lastError == nil && health.failedTicks >= resumptionTicks:
		status.Problem = "the archive does not respond"
	case health.cause != "":
		status.Problem = health.cause
	default:
		status.Problem = "the archive is catching up"
	}
	return status
}
