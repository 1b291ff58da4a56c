package raftgroup

import (
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// MaxCommandBytes is the largest command that Propose accepts.
	MaxCommandBytes = 8 << 20
	// An entry is proposed without further linger when it reaches fullEntryBytes.
	fullEntryBytes = 512 << 10
	// Propose and Read fail with rpc.ErrOverloaded while this much is pending.
	maxPendingBytes = 64 << 20
	maxPendingCount = 1 << 17
	// After a batch of n requests, the next one waits n times lingerPerRequest, up to MaxLinger.
	// Batches therefore grow once requests arrive faster than one per lingerPerRequest.
	lingerPerRequest = 2 * time.Millisecond
	// Fewer reads than minSeparateReads wait for the entry of their batch. More are worth a ReadIndex round, which needs no fsync.
	minSeparateReads = 64
	// Requests that have missed the instant of their batch period get an entry of their own if that saves them maxAvoidableWait in
	// sum. It costs the group about 2 ms of CPU time, and follows after lateGatherTime, so that it has the other late frames too.
	maxAvoidableWait = time.Second
	lateGatherTime   = 3 * time.Millisecond
	// maxPreparationWait bounds the delay of a batch by Replica.SetPreparing.
	maxPreparationWait = 3 * time.Millisecond
)

// pendingEntry contains the callers that wait for one log index to be applied.
type pendingEntry struct {
	index     uint64
	byteCount int
	commands  []func(any, error)
	// reads arrived before the entry was proposed, so its commit confirms the leader for them too.
	reads []func(error)
	// archiveCall, for reads without an entry, is the first call to the archive that started after they arrived.
	archiveCall uint64
}

// proposalQueue contains the pending requests of the current leader term, each list in order.
type proposalQueue struct {
	session *session

	open           pendingEntry // not yet given to Raft
	data           []byte       // the entry for open.commands
	flushScheduled bool
	// nextFlushTime is the end of the linger. scheduledTime is when the scheduled flush is due, or 0 if it follows no batch period.
	nextFlushTime, scheduledTime time.Duration
	isEarlyFlushScheduled        bool
	// cancelPreparationWait is set while the scheduled flush is overdue because of Replica.isPreparing.
	cancelPreparationWait func()

	proposed         []*pendingEntry
	unconfirmedReads []*pendingEntry // index numbers the ReadIndex request
	confirmedReads   []*pendingEntry
	lastReadNumber   uint64
	proposedOverride uint64
	// link is the checksum of the last entry with data in the leader's log.
	link uint32

	pendingCount, pendingBytes int
}

// startTerm links the first entry of a new leader to the end of its log, which is durable.
func (queue *proposalQueue) startTerm() {
	log := queue.session.log
	last, _ := log.GetEntryID(log.GetLast().Index)
	queue.link = last.Checksum
}

func (queue *proposalQueue) enqueueCommand(command []byte, done func(any, error)) error {
	if len(command) > MaxCommandBytes {
		return fmt.Errorf("%w: command of %d bytes exceeds the limit of %d", rpc.ErrRejected, len(command), MaxCommandBytes)
	}
	if err := queue.admitRequest(); err != nil {
		return err
	}
	if len(queue.open.commands) == 0 {
		queue.data = wal.StartEntry(queue.data, wal.EntryCommands)
	}
	queue.data = wal.AppendCommand(queue.data, command)
	queue.open.commands = append(queue.open.commands, done)
	queue.open.byteCount += len(command)
	queue.pendingBytes += len(command)
	if len(queue.data) >= fullEntryBytes {
		queue.flushRequests()
		queue.session.post(func() {}) // Passes the entry to the log and the followers.
	}
	return nil
}

func (queue *proposalQueue) enqueueRead(done func(error)) error {
	if err := queue.admitRequest(); err != nil {
		return err
	}
	queue.open.reads = append(queue.open.reads, done)
	return nil
}

func (queue *proposalQueue) admitRequest() error {
	if queue.pendingCount >= maxPendingCount || queue.pendingBytes >= maxPendingBytes {
		return fmt.Errorf("%w: %d requests with %d bytes await the group", rpc.ErrOverloaded, queue.pendingCount, queue.pendingBytes)
	}
	queue.pendingCount++
	if !queue.flushScheduled {
		queue.scheduleFlush()
	} else if queue.scheduledTime != 0 && !queue.isEarlyFlushScheduled {
		queue.scheduleEarlyFlush()
	}
	return nil
}

func (queue *proposalQueue) scheduleFlush() {
	s := queue.session
	now, delay := s.config.Loop.Monotonic(), time.Duration(0)
	if s.config.GetBatchDelay != nil {
		delay = s.config.GetBatchDelay()
	}
	queue.flushScheduled, queue.scheduledTime = true, now+delay
	if delay <= 0 {
		delay, queue.scheduledTime = queue.nextFlushTime-now, 0
	}
	if delay > 0 {
		s.after(delay, queue.flushWhenPrepared)
	} else {
		s.post(queue.runScheduledFlush)
	}
}

// flushWhenPrepared waits for the commands that would otherwise miss their batch period.
func (queue *proposalQueue) flushWhenPrepared() {
	s := queue.session
	if s.replica.isPreparing && queue.scheduledTime != 0 && queue.cancelPreparationWait == nil {
		queue.cancelPreparationWait = s.config.Loop.After(maxPreparationWait, func() { s.run(queue.runScheduledFlush) })
	} else {
		queue.runScheduledFlush()
	}
}

func (queue *proposalQueue) runScheduledFlush() {
	if queue.cancelPreparationWait != nil {
		queue.cancelPreparationWait()
	}
	queue.flushScheduled, queue.cancelPreparationWait = false, nil
	queue.flushUnlessTransferring()
}

// scheduleEarlyFlush does so if the open requests would otherwise wait too long for the next batch period (journal/late-requests.md).
func (queue *proposalQueue) scheduleEarlyFlush() {
	s := queue.session
	savedTime := queue.scheduledTime - s.config.Loop.Monotonic() - lateGatherTime
	if savedTime*time.Duration(queue.open.countRequests()) < maxAvoidableWait || savedTime < 2*lateGatherTime {
		return
	}
	queue.isEarlyFlushScheduled = true
	s.after(lateGatherTime, func() {
		queue.isEarlyFlushScheduled = false
		queue.flushUnlessTransferring()
	})
}

func (queue *proposalQueue) flushUnlessTransferring() {
	if queue.session.transfer.targetID == raft.None {
		queue.flushRequests()
	}
}

// flushRequests turns the open requests into one Raft entry, one ReadIndex, or both.
func (queue *proposalQueue) flushRequests() {
	s := queue.session
	requestCount := queue.open.countRequests()
	if requestCount == 0 {
		return
	}
	pending := new(queue.open)
	queue.open = pendingEntry{}
	queue.pendingCount -= requestCount
	queue.pendingBytes -= pending.byteCount
	queue.nextFlushTime = s.config.Loop.Monotonic() + min(time.Duration(requestCount)*lingerPerRequest, s.config.Limits.MaxLinger)
	if len(pending.commands) == 0 || len(pending.reads) >= minSeparateReads {
		queue.requestReadIndex(&pendingEntry{reads: pending.reads})
		pending.reads = nil
	}
	if len(pending.commands) > 0 {
		queue.proposeEntry(queue.data, pending)
	}
}

func (queue *proposalQueue) requestReadIndex(pending *pendingEntry) {
	s := queue.session
	queue.lastReadNumber++
	pending.index, pending.archiveCall = queue.lastReadNumber, s.archiver.requestConfirmation()
	queue.unconfirmedReads = append(queue.unconfirmedReads, pending)
	queue.adjustPendingTotals(pending, +1)
	s.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, pending.index))
}

// isDrained reports whether no request awaits Raft or the archive.
func (queue *proposalQueue) isDrained() bool { return queue.pendingCount == queue.open.countRequests() }

func (p *pendingEntry) countRequests() int { return len(p.commands) + len(p.reads) }

func (queue *proposalQueue) adjustPendingTotals(pending *pendingEntry, sign int) {
	queue.pendingCount += sign * pending.countRequests()
	queue.pendingBytes += sign * pending.byteCount
}

// proposeEntry appends data, which Raft copies, to the leader's log.
func (queue *proposalQueue) proposeEntry(data []byte, pending *pendingEntry) (accepted bool) {
	s := queue.session
	if s.node.Propose(wal.FinishEntry(data, queue.link)) != nil { // Leadership is being transferred.
		queue.failRequests(pending, s.makeNotLeaderError())
		return false
	}
	header, _ := wal.SplitEntry(data)
	queue.link = header.Checksum
	pending.index = s.tail.trackProposal(s.leaderTerm)
	queue.proposed = append(queue.proposed, pending)
	queue.adjustPendingTotals(pending, +1)
	s.replica.metrics.entries.Inc()
	return true
}

func (queue *proposalQueue) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		if len(queue.unconfirmedReads) > 0 && queue.unconfirmedReads[0].index == binary.LittleEndian.Uint64(state.RequestCtx) {
			pending := popPending(&queue.unconfirmedReads)
			pending.index = state.Index
			queue.confirmedReads = append(queue.confirmedReads, pending)
		}
	}
	queue.completeReads()
}

// completeReads also needs the archive's confirmation, because a quorum of a rolled-back or copied group proves nothing.
func (queue *proposalQueue) completeReads() {
	s := queue.session
	for len(queue.confirmedReads) > 0 && queue.confirmedReads[0].index <= s.applied.Position.Index &&
		s.archiver.isReadConfirmed(queue.confirmedReads[0].archiveCall) {
		queue.completeRequests(popPending(&queue.confirmedReads), nil)
	}
}

// completePending completes the requests that waited for the entry just applied.
func (queue *proposalQueue) completePending(results []any) {
	if len(queue.proposed) > 0 && queue.proposed[0].index == queue.session.applied.Position.Index {
		queue.completeRequests(popPending(&queue.proposed), results)
	}
	queue.completeReads()
}

func (queue *proposalQueue) completeRequests(pending *pendingEntry, results []any) {
	queue.adjustPendingTotals(pending, -1)
	// If a callback halts the replica or panics, the remaining callers must not read State.
	defer func() { queue.failRequests(pending, errLeadershipLost) }()
	for i := 0; len(pending.commands) > 0 && !queue.session.detached; i++ {
		done := pending.commands[0]
		pending.commands = pending.commands[1:]
		done(results[i], nil)
	}
	for len(pending.reads) > 0 && !queue.session.detached {
		done := pending.reads[0]
		pending.reads = pending.reads[1:]
		done(nil)
	}
}

func popPending(list *[]*pendingEntry) *pendingEntry {
	first := (*list)[0]
	(*list)[0], *list = nil, (*list)[1:]
	return first
}

// failPending ends the requests of a leader term.
func (queue *proposalQueue) failPending() {
	ended := *queue
	*queue = proposalQueue{session: queue.session, lastReadNumber: ended.lastReadNumber, link: ended.link}
	for _, list := range [][]*pendingEntry{ended.confirmedReads, ended.unconfirmedReads, ended.proposed} {
		for _, pending := range list {
			queue.failRequests(pending, errLeadershipLost)
		}
	}
	queue.failRequests(&ended.open, queue.session.makeNotLeaderError())
}

// failRequests fails commands with commandError. A read had no effect and belongs to the leader.
func (queue *proposalQueue) failRequests(pending *pendingEntry, commandError error) {
	if pending.countRequests() == 0 {
		return
	}
	readError := queue.session.makeNotLeaderError()
	queue.session.config.Loop.Post(func() {
		for _, done := range pending.commands {
			done(nil, commandError)
		}
		for _, done := range pending.reads {
			done(readError)
		}
	})
}
