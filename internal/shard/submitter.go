package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/mtc"
)

const (
	// runInterval follows a reply without outcomes. The sequencer chooses the time between two runs, up to maxRunDelay.
	runInterval, maxRunDelay = 50 * time.Millisecond, time.Second
	maxRunBytes              = sequencerapi.MaxRunBytes / 4
	callTimeout              = 5 * time.Second
	retryDelay               = 200 * time.Millisecond
	// retryRunBytes ends the run after one that failed, which may still occupy a slow link, or be rejected again throughout an outage. Each reply
	// multiplies the limit by runGrowthFactor.
	retryRunBytes, runGrowthFactor = 16 << 10, 4
	// outcomeTimeout exceeds the two rounds for which a sequencer that accepts runs lets an entry wait.
	outcomeTimeout = time.Minute
)

// submitter sends the backlog of one CA to its sequencer and records the outcome, in two independent loops
// with one call in flight each. The sequencer ignores entries that it already has, so both loops
// may start again from the certified position at any time (I5).
type submitter struct {
	*leader
	caIndex int
	age     backlogAge
	blocked entryBlocklist
	// ruleWaitEnd is the monotonic time until which old entries wait for a probe, or 0; see mustWaitForRules.
	ruleWaitEnd          time.Duration
	submitting, awaiting bool
	// next is the first entry that the sequencer did not have at its last report. Unless hasNext is set, the next run starts at the
	// certified position instead, so that a rejection shows a stall.
	next    shardapi.Position
	hasNext bool
	// maxByteCount ends the next run.
	maxByteCount int
	// outcomeDeadline is outcomeTimeout after the first accepted run since the last outcome or failed run, or 0.
	outcomeDeadline time.Duration
	// isStalled means that the sequencer has accepted a run after outcomeDeadline.
	isStalled bool
}

func (s *submitter) getSequencer() Sequencer { return s.config.Sequencers[s.caIndex] }

func (s *submitter) setStalled(isStalled bool) {
	s.isStalled = isStalled
	s.isBacklogStalled.Store(slices.ContainsFunc(s.submitters, func(other *submitter) bool { return other.isStalled }))
}

func (s *submitter) isOutcomeOverdue() bool {
	return s.outcomeDeadline != 0 && s.loop.Monotonic() > s.outcomeDeadline
}

func (s *submitter) resetOutcomeDeadline() {
	s.outcomeDeadline = 0
	s.setStalled(false)
}

// updateOutcomeDeadline follows each run. Only a ready sequencer accepts one.
func (s *submitter) updateOutcomeDeadline(isAccepted bool) {
	switch backlog := s.state.Streams.FindBacklog(s.caIndex); {
	case !isAccepted || backlog.Certified == backlog.Next:
		s.resetOutcomeDeadline()
	case s.outcomeDeadline == 0:
		s.outcomeDeadline = s.loop.Monotonic() + outcomeTimeout
	case s.isOutcomeOverdue():
		s.setStalled(true)
	}
}

// resume starts the loops that have work.
func (s *submitter) resume() {
	s.submitRun()
	s.awaitOutcome()
}

func (s *submitter) submitRun() {
	backlog := s.state.Streams.FindBacklog(s.caIndex)
	if s.submitting || s.getSequencer().Caller == nil || backlog.Certified == backlog.Next || !s.history.isChecked() {
		return
	}
	run := &sequencerapi.Run{Shard: s.config.Number, Epoch: backlog.Epoch, FirstSequence: backlog.Certified, DecidedSequence: backlog.Certified}
	if s.hasNext && s.next.Epoch == backlog.Epoch {
		run.FirstSequence = s.next.Sequence
	}
	if run.FirstSequence >= backlog.Next {
		return
	}
	if s.mustWaitForRules(shardapi.Position{Epoch: run.Epoch, Sequence: run.FirstSequence}) {
		s.submitting = true
		s.after(runInterval, func() {
			s.submitting = false
			s.submitRun()
		})
		return
	}
	isFull, err := s.fillRun(run, backlog.Next)
	if reportReadError(s.replica, err) != nil {
		return
	}
	if s.loop.CheckClock() == nil {
		run.Time = s.loop.Now().Unix()
	}
	if s.config.GetBatchPeriod != nil {
		run.BatchPeriod = s.config.GetBatchPeriod()
	}
	run.IsRestored = run.Epoch != s.state.Streams.GetOpen(s.caIndex).Epoch
	s.submitting = true
	startTime := s.loop.Monotonic()
	sequencerapi.Submit.Go(s.getSequencer().Caller, run, callTimeout, func(reply *sequencerapi.SubmitReply, err error) {
		var delay time.Duration
		switch {
		case err != nil:
			s.logger.Debug("submitting a run failed", "error", err)
			delay = retryDelay
		case !isFull:
			delay = max(startTime+min(reply.NextRunDelay, maxRunDelay)-s.loop.Monotonic(), 0)
		}
		if err == nil {
			s.after(0, func() { s.handleAcceptedRun(reply.BusyTime) })
		}
		s.after(delay, func() {
			if err == nil {
				s.next, s.hasNext = shardapi.Position{Epoch: run.Epoch, Sequence: reply.NextSequence}, true
				s.maxByteCount = min(runGrowthFactor*s.maxByteCount, maxRunBytes)
			} else {
				s.maxByteCount = retryRunBytes
			}
			s.updateOutcomeDeadline(err == nil)
			s.submitting = false
			s.submitRun()
		})
	})
}

// fillRun adds the entries below the sequence number end to run, until that is full.
func (s *submitter) fillRun(run *sequencerapi.Run, end uint64) (isFull bool, err error) {
	if err := s.updateBlocklist(); err != nil {
		return false, err
	}
	next, byteCount := run.FirstSequence, 0
	addEntry := func(issuance *shardapi.Issuance) bool {
		deadline := issuance.Deadline
		if next >= run.DecidedSequence && s.blocked.containsEntry(issuance) {
			deadline = 0 // The sequencer logs a null entry, unless it has this one already.
		}
		run.Entries = append(run.Entries, sequencerapi.RunEntry{
			Entry: bytes.Clone(issuance.Entry), LeafHash: issuance.LeafHash, Deadline: deadline, AccountKeyHash: issuance.AccountKeyHash,
		})
		next, byteCount = next+1, byteCount+max(len(issuance.Entry), mtc.HashSize)
		isFull = len(run.Entries) >= sequencerapi.MaxRunEntries || byteCount >= s.maxByteCount
		return !isFull
	}
	// A restored sequencer may ask for deleted records, which precede all others. It logs an empty entry as a null entry.
	for next < run.DecidedSequence {
		stored, err := state.GetIssuance(s.replica.BufferedState(), shardapi.Position{Epoch: run.Epoch, Sequence: next})
		if stored != nil {
			break
		}
		if err != nil || !addEntry(new(shardapi.Issuance)) {
			return isFull, err
		}
	}
	err = state.ScanIssuances(s.replica.BufferedState(), run.Epoch, next, end, addEntry)
	return isFull, err
}

func (s *submitter) awaitOutcome() {
	backlog := s.state.Streams.FindBacklog(s.caIndex)
	if s.awaiting || s.getSequencer() == (Sequencer{}) || backlog.Certified == backlog.Next || !s.history.isChecked() {
		return
	}
	s.awaiting = true
	finish := func(delay time.Duration) {
		s.after(delay, func() {
			if s.isOutcomeOverdue() && !s.isStalled {
				s.hasNext = false // A run shows whether the sequencer is ready.
			}
			s.awaiting = false
			s.resume()
		})
	}
	if s.getSequencer().IsRetired { // The zero hash is the outcome of an abandoned entry.
		hashes := make([]mtc.Hash, min(backlog.Next-backlog.Certified, sequencerapi.MaxRunEntries))
		s.after(0, func() {
			s.recordOutcome(backlog.Epoch, []sequencerapi.Span{{FirstSequence: backlog.Certified, LeafHashes: hashes}}, finish)
		})
		return
	}
	request := &sequencerapi.AwaitCertifiedRequest{Shard: s.config.Number, Epoch: backlog.Epoch, FirstSequence: backlog.Certified}
	sequencerapi.AwaitCertified.Go(s.getSequencer().Caller, request, callTimeout, func(reply *sequencerapi.AwaitCertifiedReply, err error) {
		if err != nil {
			s.logger.Debug("awaiting certification failed", "error", err)
			s.after(0, func() { s.age.throttle.recordOutage(s.loop.Monotonic()) })
			finish(retryDelay)
			return
		}
		s.after(0, func() {
			if len(reply.Spans) == 0 {
				s.next, s.hasNext = shardapi.Position{Epoch: backlog.Epoch, Sequence: reply.NextSequence}, false
			}
			s.age.throttle.recordOutage(s.loop.Monotonic() - reply.TimeSinceOutage)
			s.recordOutcome(backlog.Epoch, reply.Spans, finish)
		})
	})
}

// recordOutcome commits what the sequencer reported, and then calls finish with the delay before
// the next call.
func (s *submitter) recordOutcome(epoch uint16, spans []sequencerapi.Span, finish func(time.Duration)) {
	if s.advanceTime() != nil {
		finish(retryDelay)
		return
	}
	command, issued, err := s.compareSpans(epoch, spans)
	if err != nil || len(command.Spans) == 0 {
		if err != nil {
			s.logger.Error("the sequencer's reply is unusable", "error", err)
		}
		s.hasNext = false // A restored sequencer may have lost entries that it acknowledged.
		finish(runInterval)
		return
	}
	s.propose(state.CommandCertified, command, func(err error) {
		if err != nil || s.stopped {
			finish(retryDelay)
			return
		}
		for _, certified := range command.Spans {
			s.metrics.certified.Add(float64(certified.Count))
		}
		s.metrics.rejected.Add(float64(len(command.Rejected)))
		s.metrics.observeIssuances(issued, s.loop.Now())
		s.resetOutcomeDeadline()
		s.handleBacklogDecrease()
		finish(0)
	})
}

// compareSpans checks the logged leaf hashes against the backlog of epoch. It ignores entries
// beyond the backlog, which the sequencer has only after a rollback of this shard.
// It also returns the orders that the command makes valid.
func (s *submitter) compareSpans(epoch uint16, spans []sequencerapi.Span) (*state.CertifiedCommand, []shardapi.OrderID, error) {
	backlog := s.state.Streams.Get(epoch)
	command := &state.CertifiedCommand{Epoch: epoch, ListsNullSequences: true}
	var issued []shardapi.OrderID
	next, nullHash := backlog.Certified, mtc.HashLeaf(mtc.NullEntry())
	for _, reported := range spans {
		hashes := reported.LeafHashes[:min(uint64(len(reported.LeafHashes)), backlog.Next-next)]
		if len(hashes) == 0 {
			break
		}
		if reported.FirstSequence != next {
			return nil, nil, fmt.Errorf("span starts at sequence %d, expected %d", reported.FirstSequence, next)
		}
		count := uint64(len(hashes))
		err := state.ScanIssuances(s.replica.BufferedState(), epoch, next, next+count, func(issuance *shardapi.Issuance) bool {
			if issuance.LeafHash != hashes[0] || issuance.HasExpired(s.stampTime) {
				command.Rejected = append(command.Rejected, issuance.Order)
				if offset := int(count) - len(hashes); issuance.LeafHash == hashes[0] || offset < len(reported.LoggedHashes) && issuance.LeafHash == reported.LoggedHashes[offset] {
					command.LoggedRejections = append(command.LoggedRejections, issuance.Order)
				}
			} else {
				issued = append(issued, issuance.Order)
			}
			if hashes[0] == nullHash {
				command.NullSequences = append(command.NullSequences, next+count-uint64(len(hashes)))
			}
			hashes = hashes[1:]
			return true
		})
		if err != nil || len(hashes) > 0 {
			return nil, nil, errors.Join(reportReadError(s.replica, err), fmt.Errorf("%d issuance records from sequence %d were not read", len(hashes), next))
		}
		command.Spans = append(command.Spans, state.Span{FirstSequence: next, Count: count, FirstSerial: reported.FirstSerial})
		next += count
	}
	return command, issued, nil
}
