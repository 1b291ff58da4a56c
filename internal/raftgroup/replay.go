package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/walarchive"
)

const (
	// replayIntervalTicks paces the comparisons of a replica without a leader.
	replayIntervalTicks = 30
	// A group that stores data starts without its archive after this long. It may only be starting too.
	archiveStartTicks = 50
	// A leader repeats a replay that has failed at the same head only after replayProblemLifetime.
	replayProblemLifetime = 30 * time.Second
	replayProblemPrefix   = "the archive cannot be replayed: "
	maxReplayBatchBytes   = 16 << 20
)

// replayer brings a replica up to the head of the archive. The archive contains only committed entries, so a
// replica may adopt them at any time, without a leader, in place of any others. It does so
//
//   - before it joins, unless a running majority vouches for the group's state,
//   - as a leader whose log is missing the head, and as a follower whose log differs from a released one, and
//   - whenever it has had no leader for a while, because the entries of a lost history may keep it from following one.
//
// Its Raft node is stopped meanwhile. The term, the vote and the minimum position stay.
type replayer struct {
	session *session

	// isNeeded means that the restart rule waits for a result.
	isNeeded bool
	// isRollback means that the group has run on a state that the archive contradicts, so a new history must start.
	isRollback bool
	// reportedGeneration is the highest that the replicas have reported as applied. An archive of an earlier one is old.
	reportedGeneration uint64
	isLocating         bool
	probeTicks         int
	waitTicks          int
	run                *replayRun    // nil unless the replay is changing the log or the state
	result             *replayResult // of the last comparison; nil while the contents of the archive are unknown
	// readError, unless it is nil, has interrupted the last replay, and none has advanced since stallTime.
	readError error
	stallTime time.Duration
	// isHeadOutdated means that a peer has reported a missing head since the last comparison began.
	isHeadOutdated bool
	// listedHead is that of the last comparison. isReadingNewHead means that it is beyond the log, and that its first reads are in progress.
	listedHead       walarchive.Head
	isReadingNewHead bool
	// hasListing means that the last listing has succeeded.
	hasListing bool
}

type replayRun struct {
	head walarchive.Head
	// generation is that of head, unless an operator has given it up for an earlier one.
	generation uint64
	// If readError is not nil, head is only a predecessor of the archive's, unreadableHead.
	readError      error
	unreadableHead walarchive.Head
}

type replayResult struct {
	head walarchive.Head
	// problem, unless it is "", says why the replica is missing entries of the archive.
	problem string
	time    time.Duration
}

// tick runs on a replica that does not lead.
func (p *replayer) tick() {
	s := p.session
	health := &s.archiveHealth
	if s.leaderID != raft.None && !p.isRollback {
		p.waitTicks, health.failedTicks, health.lastError, health.cause = replayIntervalTicks, 0, nil, ""
		p.probeArchive()
		return
	}
	p.waitTicks--
	if p.isLocating || health.lastError != nil {
		health.failedTicks++
	}
	if p.waitTicks <= 0 && (p.isNeeded || p.isRollback || s.node != nil) {
		p.compareWithArchive()
	}
}

// probeArchive lets a follower take over from a leader that alone cannot reach the archive, and keeps a preferred one that cannot from doing so.
func (p *replayer) probeArchive() {
	if p.session.applied.Archive.IsActive && !p.session.config.Preferred {
		p.session.archiveHealth.isReachable = false
	} else if p.probeTicks++; p.probeTicks%replayIntervalTicks == 0 {
		p.compareWithArchive()
	}
}

// observeJoin follows the start of the Raft node.
func (p *replayer) observeJoin() {
	p.isNeeded = false
	if !p.isRollback && p.session.getMissingHead() == nil {
		p.waitTicks = replayIntervalTicks
	}
}

// discardResult makes the next hasConsultedArchive compare the replica with the archive again.
func (p *replayer) discardResult() { p.isNeeded, p.result, p.readError = false, nil, nil }

// requestReplay follows evidence that the replica's group was rolled back or copied while it ran.
func (p *replayer) requestReplay(cause string) {
	if !p.isRollback {
		p.session.config.Logger.Warn("the group has lost entries that are archived", "cause", cause)
		p.isRollback, p.waitTicks = true, 0
	}
}

// hasConsultedArchive reports whether the restart rule may take a minimum position although no running majority vouches for it.
func (p *replayer) hasConsultedArchive(summary *roundSummary) bool {
	s := p.session
	// An override on another replica has replayed what it could, and has given up the rest.
	if s.config.Archive == nil || summary.highest.PendingOverride != 0 && !s.restart.overridden {
		p.isNeeded = false
		return true
	}
	p.reportedGeneration = summary.generation
	if !p.isNeeded {
		p.isNeeded = true
		p.compareWithArchive()
	}
	hasTimedOut := s.archiveHealth.failedTicks >= archiveStartTicks ||
		p.readError != nil && s.config.Loop.Monotonic()-p.stallTime >= archiveStartTicks*tickInterval
	if isReadError(s.archiveHealth.lastError) && s.restart.overridden && p.isLocating {
		return false // The override may replay more of the objects before the head.
	}
	// However slowly the first reads fail, the replica must remember the head, unless a peer that has joined is not missing it.
	isHeadInPeerLog := summary.joinedCount > 0 && p.listedHead.FirstIndex <= summary.highest.Last.Index
	hasTimedOut = hasTimedOut && (!p.isReadingNewHead || isHeadInPeerLog && !s.restart.overridden)
	// Only the archive can tell a new group from one that has lost every disk.
	return p.result != nil || hasTimedOut && (summary.hasEntries || s.restart.overridden)
}

// isArchiveComplete reports whether the replica has replayed an archive that has all that the reporting replicas may have revealed.
func (p *replayer) isArchiveComplete(summary *roundSummary) bool {
	result := p.result
	return result != nil && result.problem == "" && result.head.Generation != 0 && !result.head.IsSuspended &&
		result.head.Generation >= summary.generation && result.head.Last.Index >= summary.releasedIndex
}

// describeArchive returns why the archive does not make up for lost disks.
func (p *replayer) describeArchive() string {
	s := p.session
	switch result := p.result; {
	case s.config.Archive == nil:
		return "the group has no archive"
	case s.archiveHealth.lastError != nil:
		return "the archive fails: " + s.archiveHealth.lastError.Error()
	case p.readError != nil:
		return "reading the archive fails: " + p.readError.Error()
	case result == nil:
		return "the archive does not respond"
	case result.problem != "":
		return result.problem
	case result.head.Generation == 0:
		return "the archive is empty"
	}
	return "the archive is old or was suspended"
}

// describeRemedy is describeArchive with what follows from it. An archive that fails may still have everything.
func (p *replayer) describeRemedy() string {
	s := p.session
	switch {
	case s.config.Archive == nil || p.result != nil && s.archiveHealth.lastError == nil:
		return p.describeArchive() + ", so " + OverrideAdvice
	case s.getMissingHead() != nil:
		return p.describeArchive() + "; waiting for the archive"
	}
	return p.describeArchive() + `; waiting for the archive (only if it is permanently lost, run "mtca admin recover")`
}

// findReplayProblem returns why a replay cannot reach head, as far as that is known, or "".
func (p *replayer) findReplayProblem(head walarchive.Head) string {
	if !head.IsCorrupt && p.session.relateEntry(head.Last) == relationConflicting && !p.isSupersededBy(head.Generation) && !p.session.applied.yieldsToArchive(head) {
		return replayProblemPrefix + p.makeConflictError(head).Error()
	}
	if result := p.result; result != nil && result.head == head && p.session.config.Loop.Monotonic()-result.time < replayProblemLifetime {
		return result.problem
	}
	return ""
}

func (p *replayer) compareWithArchive() {
	s := p.session
	health := &s.archiveHealth
	if s.config.Archive == nil || p.isLocating || p.run != nil {
		return
	}
	p.isLocating, p.isHeadOutdated = true, false
	startTime, hasLeader := s.config.Loop.Monotonic(), s.leaderID != raft.None && !p.isRollback
	p.locateHead(!hasLeader, func(head, intact walarchive.Head, err error) {
		p.isLocating, p.isReadingNewHead, p.waitTicks = false, false, archiveRetryTicks
		isJoining := s.restart.hasMinimumPosition && s.node == nil
		mayReplay := !isJoining && !s.downloads.isBusy() && (s.leaderID == raft.None || p.isRollback)
		if err != nil {
			health.lastError, health.cause, health.isReachable = err, err.Error(), false
			if mayReplay && head.Generation != 0 {
				p.replayBeforeUnreadableHead(head, intact, err)
			}
			return
		}
		*health = archiveHealth{highestGeneration: max(health.highestGeneration, head.Generation), isReachable: true}
		health.hasSlowReads = s.config.Loop.Monotonic()-startTime > 2*s.config.Limits.MaxArchiveLatency // FindHead makes two calls.
		switch {
		case !mayReplay:
		case head.Generation != 0 && head == s.replica.recovery.supersededHead && !p.isRollback:
			p.recordReplayResult(head, "the archive has a history that an operator has given up")
		case !p.isRollback && p.isOverrideUnarchived(head):
			p.recordReplayResult(head, "the archive precedes an override")
		case !p.isRollback && !s.writes.isBusy && p.hasArchiveHead(head):
			p.recordReplayResult(head, "")
		default:
			p.rememberHead(intact)
			p.startReplay(head)
		}
	})
}

// locateHead passes the result of Archive.FindHead to done. If that head is corrupt or unreadable and needsIntact is set, intact is the
// result of findIntactHead. That is a separate call, because a head whose read hangs uses up the timeout of the first.
func (p *replayer) locateHead(needsIntact bool, done func(head, intact walarchive.Head, err error)) {
	s := p.session
	var head, intact walarchive.Head
	var isListed bool
	s.runArchiveCall(s.ctx, archiveCallTimeout, func(ctx context.Context) error {
		listed, err := s.config.Archive.ListHead(ctx)
		if isListed = err == nil; isListed {
			s.post(func() { p.observeListedHead(listed) })
			head, err = s.config.Archive.FindHeadFrom(ctx, listed)
		}
		return err
	}, func(err error) {
		p.hasListing = isListed
		if !needsIntact || head.Generation == 0 || err == nil && !head.IsCorrupt {
			done(head, intact, err)
			return
		}
		s.runArchiveCall(s.ctx, 0, func(ctx context.Context) error { // Each of its few requests has a timeout.
			intact = findIntactHead(ctx, s.config.Archive, head)
			return nil
		}, func(error) { done(head, intact, err) })
	})
}

// observeListedHead precedes the reads of a comparison.
func (p *replayer) observeListedHead(listed walarchive.Head) {
	lastIndex := p.session.log.GetLast().Index
	record, _ := p.session.projectArchiveRecord(lastIndex)
	isBeyondLog := cmp.Or(cmp.Compare(listed.Generation, record.Generation), cmp.Compare(listed.FirstIndex, lastIndex)) > 0
	p.listedHead, p.isReadingNewHead = listed, isBeyondLog && !listed.HasSameName(p.listedHead)
	p.hasListing = true
}

// findIntactHead returns the newest entry of head's generation that an intact object authenticates, or the zero Head.
func findIntactHead(ctx context.Context, archive *walarchive.Archive, head walarchive.Head) walarchive.Head {
	if intact := archive.FindIntactPredecessor(ctx, head); intact.Generation != 0 {
		return intact
	}
	if snapshot, _ := archive.FindSnapshot(ctx); snapshot != nil && snapshot.Generation == head.Generation {
		if applied, err := rpc.Decode[appliedRecord](snapshot.Metadata); err == nil {
			last := wal.EntryID{Term: applied.Position.Term, Index: applied.Position.Index, Checksum: applied.Checksum}
			return walarchive.Head{Generation: head.Generation, Last: last, IsSuspended: !applied.Archive.IsActive}
		}
	}
	return walarchive.Head{}
}

// replayBeforeUnreadableHead remembers a head that the store lists but does not return, and replays the archive up to intact.
// The group then waits for that head, and an override gives up only the entries after intact.
func (p *replayer) replayBeforeUnreadableHead(listed, intact walarchive.Head, readError error) {
	s := p.session
	listed.IsCorrupt = true
	if s.writes.isBusy || listed.HasSameName(s.replica.recovery.supersededHead) || p.isOverrideUnarchived(listed) {
		return
	}
	if p.rememberHead(listed); !p.hasArchiveHead(intact) && s.isHeadMissing(describeHead(intact)) {
		p.startRun(&replayRun{head: intact, generation: intact.Generation, unreadableHead: listed, readError: readError})
	}
}

// rememberHead records head if the replica is missing it, and tells the peers before they elect a leader.
func (p *replayer) rememberHead(head walarchive.Head) {
	if s := p.session; !p.hasArchiveHead(head) && s.recordMissingHead(describeHead(head)) {
		s.replica.peers.callAll(methodReport, func(map[uint64]*report) {}) // The request has it.
	}
}

// isOverrideUnarchived reports whether the replica has joined with an override that no generation of the archive follows yet.
// The override has replayed what the group keeps, so head may only add entries that the operator has discarded.
func (p *replayer) isOverrideUnarchived(head walarchive.Head) bool {
	s := p.session
	return s.node != nil && s.hardState.Override > s.applied.Override && precedesOverride(describeHead(head), s.hardState.Override)
}

func (p *replayer) startReplay(head walarchive.Head) {
	p.startRun(&replayRun{head: head, generation: head.Generation})
}

func (p *replayer) startRun(run *replayRun) {
	s := p.session
	p.run = run
	s.restart.observeDataChange()
	s.downloads.abort() // A complete one waits for a leader, which may not come.
	s.stopNode(func() {
		p.rememberHead(run.head)
		p.continueReplay(run)
	})
}

// hasArchiveHead reports whether the durable log leaves nothing to replay.
func (p *replayer) hasArchiveHead(head walarchive.Head) bool {
	s := p.session
	record, _ := s.projectArchiveRecord(s.log.GetLast().Index)
	switch {
	case head.Generation == 0 || head.Generation < max(s.applied.Archive.Generation, p.reportedGeneration):
		return true
	case head.IsCorrupt:
		return false
	}
	return head.Generation <= record.Generation && s.relateEntry(head.Last) <= relationCompacted
}

func (p *replayer) recordReplayResult(head walarchive.Head, problem string) {
	p.result = &replayResult{head: head, problem: problem, time: p.session.config.Loop.Monotonic()}
	p.waitTicks, p.readError = replayIntervalTicks, nil
	p.session.downloads.discardInterrupted()
	if p.isHeadOutdated && problem == "" {
		p.result, p.waitTicks = nil, 0
	}
}

// continueReplay takes the next step of run. No write is in progress.
func (p *replayer) continueReplay(run *replayRun) {
	s := p.session
	switch head, applied := run.head, s.applied.Position; {
	case p.hasArchiveHead(head):
		p.finishReplay(run, nil)
	case head.IsSuspended && !s.restart.overridden:
		p.finishReplay(run, errArchiveSuspended)
	case applied.Index >= p.getLastReplayedIndex():
		p.finishReplay(run, errEntriesDiscarded)
	case !head.IsCorrupt && run.generation == head.Generation && s.relateEntry(head.Last) == relationConflicting:
		p.resolveArchiveConflict(run)
	case head.IsCorrupt && run.generation == head.Generation && s.applied.Archive.Generation == head.Generation && applied.Index+1 >= head.FirstIndex:
		p.finishReplay(run, fmt.Errorf("%w: its last object, from index %d", walarchive.ErrCorrupt, head.FirstIndex))
	default:
		p.replayLog(run)
	}
}

func (p *replayer) getLastReplayedIndex() uint64 {
	return cmp.Or(p.session.replica.discarder.lastKeptIndex.Load(), math.MaxUint64)
}

// finishReplay starts the Raft node again, if the replica had joined.
func (p *replayer) finishReplay(run *replayRun, err error) {
	s := p.session
	p.run = nil
	if run.head.IsCorrupt && !p.hasArchiveHead(run.head) {
		s.recordMissingHead(describeHead(run.head)) // The replay may have reached its generation.
	}
	if run.readError != nil {
		p.rememberHead(run.unreadableHead)
		err = run.readError // Whatever this replay has found, the head may still become readable.
	}
	switch {
	case err == nil:
		s.config.Logger.Info("the replica has all entries of the archive", "last", s.tail.last)
		p.recordReplayResult(run.head, "")
	case errors.Is(err, walarchive.ErrCorrupt) || errors.Is(err, errOtherHistory) || errors.Is(err, errEntriesDiscarded) || errors.Is(err, errArchiveSuspended):
		s.config.Logger.Error("replaying the archive failed", "error", err)
		p.recordReplayResult(run.head, replayProblemPrefix+err.Error())
	default:
		if p.readError == nil {
			s.config.Logger.Warn("replaying the archive failed; retrying", "error", err)
			p.stallTime = s.config.Loop.Monotonic()
		}
		p.result, p.readError, p.waitTicks = nil, err, archiveRetryTicks
	}
	s.restart.discardRound()
	if !s.restart.hasMinimumPosition {
		return
	}
	if p.isRollback {
		s.hardState.Term, s.hardState.Vote = s.makeHistoryTerm(s.hardState.Term), raft.None
	}
	p.isRollback = false
	s.writes.storeHardState(s.startNode)
}

// isSupersededBy reports whether generation began after the applied state's history. If the two conflict, an operator has
// given up that history. In any other conflict, the group has continued on old disks without its archive.
func (p *replayer) isSupersededBy(generation uint64) bool {
	return generation > p.session.applied.Archive.Generation && p.session.applied.Position.Term <= generation
}

func (p *replayer) makeConflictError(head walarchive.Head) error {
	return fmt.Errorf("%w: it is applied up to %v, and the archive ends at %v", errOtherHistory, p.session.applied.Position, wal.Position{Term: head.Last.Term, Index: head.Last.Index})
}

// resolveArchiveConflict handles applied entries that the archive's history is missing.
func (p *replayer) resolveArchiveConflict(run *replayRun) {
	if !p.isSupersededBy(run.generation) && !p.session.applied.yieldsToArchive(run.head) {
		p.finishReplay(run, p.makeConflictError(run.head))
		return
	}
	s := p.session
	var archived report
	s.runArchiveCall(s.ctx, 0, func(ctx context.Context) error {
		snapshot, err := s.config.Archive.FindSnapshot(ctx)
		if snapshot != nil && snapshot.Generation == run.generation {
			_, err = archived.Applied.UnmarshalMsg(snapshot.Metadata)
		}
		return err
	}, func(err error) {
		switch {
		case err != nil && !errors.Is(err, walarchive.ErrCorrupt):
			p.finishReplay(run, err)
		case archived.isMissingOverrideOf(s.makeReport()):
			p.finishReplay(run, p.makeConflictError(run.head))
		default:
			s.failWithOtherHistory()
			s.replica.recovery.yieldTo(wal.Position{Term: run.head.Last.Term, Index: run.head.Last.Index})
		}
	})
}

// replayLog stores and applies the archived entries that follow the applied one. The call has no timeout, because a slow
// store could miss it every time. Each of its requests has one.
//
// Recovery: they are written like any others, so a crash leaves an old disk.
func (p *replayer) replayLog(run *replayRun) {
	s := p.session
	applied := s.applied.Position
	var batch walarchive.Batch
	s.runArchiveCall(s.ctx, 0, func(ctx context.Context) (err error) {
		batch, err = s.config.Archive.ReadLog(ctx, run.generation, applied.Index, maxReplayBatchBytes)
		return err
	}, func(err error) {
		if errors.Is(err, walarchive.ErrPruned) || errors.Is(err, walarchive.ErrCorrupt) {
			p.replaySnapshot(run, err)
			return
		} else if err != nil {
			p.finishReplay(run, err)
			return
		}
		var entries, missing []*raftpb.Entry
		id := batch.Previous
		for _, archived := range batch.Entries {
			if id.Index == applied.Index && s.relateEntry(id) != relationContained {
				p.resolveArchiveConflict(run)
				return
			}
			header, _ := wal.SplitEntry(archived.Data)
			id = wal.EntryID{Term: archived.Term, Index: id.Index + 1, Checksum: header.ChainChecksum(id.Checksum)}
			if id.Index > applied.Index && id.Index <= p.getLastReplayedIndex() && !p.isBeyondHead(run, id.Index) {
				entries = append(entries, wal.MakeEntry(wal.Position{Term: id.Term, Index: id.Index}, archived.Data))
				if len(missing) > 0 || s.relateEntry(id) != relationContained {
					missing = append(missing, entries[len(entries)-1])
				}
			}
		}
		term := id.Term
		if len(missing) > 0 && missing[0].GetIndex() <= s.tail.last.Index && s.restart.hasMinimumPosition {
			term = max(term, s.hardState.Term+1) // It voids the leader's record of the replaced entries, which that would probe without end.
		}
		p.prepareReplayedTerm(term)
		s.tail.trackEntries(missing)
		s.writes.enqueue(writeRequest{entries: missing, done: func() { p.applyReplayedEntries(run, entries) }})
	})
}

// prepareReplayedTerm precedes the write of an entry or a snapshot of term.
func (p *replayer) prepareReplayedTerm(term uint64) {
	s := p.session
	if term > s.hardState.Term {
		s.hardState.Incomplete = s.makeReport().isEmpty()
		s.hardState.Term, s.hardState.Vote = term, raft.None
		s.writes.storeHardState(nil)
	}
}

// applyReplayedEntries yields the loop after every maxMessageBytes.
func (p *replayer) applyReplayedEntries(run *replayRun, entries []*raftpb.Entry) {
	p.readError = nil
	p.session.post(func() {
		for byteCount := 0; len(entries) > 0 && byteCount < maxMessageBytes; entries = entries[1:] {
			byteCount += len(entries[0].GetData())
			if !p.session.applier.applyAndComplete(entries[0]) {
				return
			}
		}
		if len(entries) > 0 {
			p.applyReplayedEntries(run, entries)
		} else {
			p.continueReplay(run)
		}
	})
}

// replaySnapshot installs the archive's snapshot, because its log cannot be read from the applied entry on.
func (p *replayer) replaySnapshot(run *replayRun, logError error) {
	s := p.session
	incomplete := fmt.Errorf("%w: it has no snapshot beyond index %d, and no log from there: %w", walarchive.ErrCorrupt, s.applied.Position.Index, logError)
	var snapshot *walarchive.Snapshot
	var applied *appliedRecord
	s.runArchiveCall(s.ctx, 0, func(ctx context.Context) (err error) {
		if snapshot, err = s.config.Archive.FindSnapshot(ctx); snapshot != nil {
			applied, err = rpc.Decode[appliedRecord](snapshot.Metadata)
		}
		return err
	}, func(err error) {
		switch own := s.makeReport(); {
		case err != nil:
			p.finishReplay(run, err)
		case snapshot == nil || snapshot.Generation < s.applied.Archive.Generation:
			p.finishReplay(run, incomplete)
		case snapshot.Generation < run.generation && s.restart.overridden:
			// The operator accepts a loss, and an earlier generation is the most that is left.
			run.generation = snapshot.Generation
			p.replayLog(run)
		case snapshot.Generation < run.generation:
			p.finishReplay(run, incomplete)
		case snapshot.Index > p.getLastReplayedIndex():
			p.finishReplay(run, errEntriesDiscarded)
		case snapshot.Generation > run.generation || !applied.Archive.IsActive && p.isBeyondHead(run, snapshot.Index):
			p.finishReplay(run, walarchive.ErrHeadChanged)
		case (&report{Applied: *applied}).supersedes(own) || applied.Position.Index > own.Applied.Position.Index && applied.Position.Term < own.Applied.Position.Term:
			p.resolveArchiveConflict(run)
		case applied.Position.Index <= own.Applied.Position.Index:
			p.finishReplay(run, incomplete)
		case s.relateEntry(wal.EntryID{Term: applied.Position.Term, Index: applied.Position.Index, Checksum: applied.Checksum}) == relationContained:
			p.replayOwnLog(run, applied.Position.Index) // Installing the snapshot would discard the acknowledged entries after it.
		default:
			p.downloadArchivedSnapshot(run, snapshot)
		}
	})
}

// replayOwnLog applies the entries up to lastIndex, which are known to be archived.
func (p *replayer) replayOwnLog(run *replayRun, lastIndex uint64) {
	s := p.session
	entries, err := s.log.Entries(s.applied.Position.Index+1, lastIndex+1, maxReplayBatchBytes)
	if err != nil {
		s.fail(err)
		return
	}
	p.applyReplayedEntries(run, entries)
}

// downloadArchivedSnapshot copies snapshot and installs it.
func (p *replayer) downloadArchivedSnapshot(run *replayRun, snapshot *walarchive.Snapshot) {
	s := p.session
	s.downloads.copyFromArchive(snapshot, func(d *download, hasAdvanced bool, err error) {
		if hasAdvanced {
			p.readError = nil
		}
		switch {
		case err == nil:
			p.prepareReplayedTerm(d.applied.Position.Term)
			s.tail.trackSnapshot(&d.applied)
			s.writes.enqueue(writeRequest{install: d, done: func() { s.post(func() { p.continueReplay(run) }) }})
		case !errors.Is(err, walarchive.ErrCorrupt) && (storage.IsCorruption(err) || errors.Is(err, storage.ErrStorage)):
			s.fail(err)
		default:
			s.downloads.interrupt()
			p.finishReplay(run, err)
		}
	})
}
