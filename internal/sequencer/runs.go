package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// encodeRun returns the command for run. It runs off the loop, which limits the log's rate.
func (s *Sequencer) encodeRun(run *sequencerapi.Run) ([]byte, error) {
	now, err := s.readClock()
	if err == nil {
		// With a wrong time the entries would become null entries, whereas the shard keeps those of a rejected run.
		err = checkClockOffset(now, run.Time, "the shard's leader")
	}
	if err != nil {
		return nil, err
	}
	for i := range run.Entries {
		run.Entries[i].Deadline = computeDeadline(&run.Entries[i], now)
	}
	return state.EncodeRunCommand(run, now), nil
}

// computeDeadline returns the latest time for the first signature over entry, or 0 to log a null entry instead.
func computeDeadline(entry *sequencerapi.RunEntry, now int64) int64 {
	notBefore, notAfter, err := mtc.ReadEntryValidity(entry.Entry)
	// RFC 5280 includes both ends in the validity period.
	if err != nil || notBefore > now || notAfter-notBefore >= state.MaxLifetimeSeconds || entry.Deadline > now+maxDeadlineSeconds+signingMarginSeconds {
		return 0
	}
	deadline := min(entry.Deadline, notBefore+maxBackdateSeconds, notAfter)
	if deadline < now+admissionMarginSeconds {
		return 0
	}
	return deadline
}

// runAdmitter accepts the shards' runs while the other parts of the leader keep up, and proposes them.
type runAdmitter struct {
	leader *leader

	proposedEntryCount uint64 // in runs that are admitted but not applied
	// unmappedRuns contains each stream's last applied run whose first sequence number got no range. No number of that run
	// can claim an entry later. A shard that gets no outcome submits again from its first undecided number.
	unmappedRuns map[state.StreamID]state.SequenceInterval
}

// checkAdmission returns why the leader accepts no runs, or nil (I6).
func (a *runAdmitter) checkAdmission() error {
	l := a.leader
	if l.halted {
		return l.state.NewHaltError()
	}
	if err := l.detector.checkPassed(); err != nil {
		return err
	}
	if l.loop.Monotonic() < l.drainDeadline {
		return fmt.Errorf("%w: the sequencer is moving to the next log", rpc.ErrUnavailable)
	}
	log := l.state.GetCurrentLog()
	if uncertifiedCount := log.Size + a.proposedEntryCount - log.CertifiedSize; uncertifiedCount >= l.config.Limits.MaxUncertifiedEntries {
		return fmt.Errorf("%w: %d entries are waiting for cosignatures", rpc.ErrOverloaded, uncertifiedCount)
	}
	return cmp.Or(l.recorder.checkProgress(), l.certifier.checkProgress())
}

// handleSubmit proposes encoded, which is the command for run.
func (a *runAdmitter) handleSubmit(run *sequencerapi.Run, encoded []byte, reply func(*sequencerapi.SubmitReply, error)) {
	l := a.leader
	entryCount := uint64(len(run.Entries))
	if entryCount > sequencerapi.MaxRunEntries || run.FirstSequence > mtc.MaxTreeSize {
		reply(nil, newRejection("run has %d entries from sequence number %d; the limits are %d and %d",
			entryCount, run.FirstSequence, sequencerapi.MaxRunEntries, uint64(mtc.MaxTreeSize)))
		return
	}
	if err := a.checkAdmission(); err != nil {
		l.metrics.rejectedRuns.Inc()
		reply(nil, err)
		return
	}
	late, err := l.state.ListLateClaims(l.replica.State(), run)
	if err != nil {
		reply(nil, markUnavailable(err))
		return
	}
	id, interval := state.NewStreamID(run.Shard, run.Epoch), state.SequenceInterval{Start: run.FirstSequence, End: run.FirstSequence + entryCount}
	if len(late) > 0 { // The entries before run claim first.
		nextSequence, hasGap, err := l.state.FindGap(l.replica.State(), run, l.loop.Now().Unix())
		if err != nil {
			reply(nil, markUnavailable(err))
			return
		}
		if hasGap {
			reply(&sequencerapi.SubmitReply{NextSequence: nextSequence}, nil)
			return
		}
	}
	a.proposedEntryCount += entryCount
	nextRunDelay := l.certifier.scheduler.scheduleRun(run.Shard, entryCount, run.BatchPeriod)
	finish := func(result any, err error) {
		a.proposedEntryCount -= entryCount
		if err == nil {
			accepted := result.(*sequencerapi.SubmitReply)
			accepted.NextRunDelay = nextRunDelay
			accepted.BusyTime = l.getBusyTime()
			err = markUnavailable(a.recordUnmappedRun(id, interval))
		}
		replyWithResult(reply)(result, err)
	}
	propose := func(done func()) {
		l.deadlines.revokeLateEntries(late, func(err error) {
			if err != nil {
				finish(nil, err)
				done()
				return
			}
			l.proposeEncoded(encoded, func(result any, err error) {
				finish(result, err)
				done()
			})
		})
	}
	l.certifier.scheduler.addRun(scheduledRun{propose: propose, fail: func(err error) { finish(nil, err) }})
}

// recordUnmappedRun adds run, which has been applied, to unmappedRuns if its first sequence number has no range.
func (a *runAdmitter) recordUnmappedRun(id state.StreamID, run state.SequenceInterval) error {
	l := a.leader
	if !l.IsActive() || !l.state.HasUnclaimedEntries() {
		return nil
	}
	isMapped, err := state.IsSequenceMapped(l.replica.State(), id, run.Start)
	if err == nil && !isMapped {
		a.unmappedRuns[id] = run
	}
	return err
}

func (l *leader) handleAwaitCertified(request *sequencerapi.AwaitCertifiedRequest, reply func(*sequencerapi.AwaitCertifiedReply, error)) {
	var outcomes []state.Outcome
	var err error
	var examinedAt mtc.Serial
	id := state.NewStreamID(request.Shard, request.Epoch)
	l.longPolls.Wait(func() bool {
		if l.leader == nil {
			err = l.newNotLeaderError()
			return true
		}
		// Apart from a recovery, which the timeout covers, only a certification adds outcomes.
		if certified := mtc.NewSerial(l.state.GetLogNumber(), l.state.GetCurrentLog().CertifiedSize); certified != examinedAt {
			examinedAt = certified
			outcomes, err = l.state.ListOutcomes(l.replica.State(), id, request.FirstSequence, l.leader.runs.unmappedRuns[id])
		}
		return err != nil || len(outcomes) > 0
	}, func(bool) {
		result := &sequencerapi.AwaitCertifiedReply{TimeSinceOutage: l.getTimeSinceOutage()}
		if err != nil || len(outcomes) == 0 {
			if err == nil {
				result.NextSequence, err = state.ReadNextSequence(l.replica.State(), id)
			}
			reply(result, err)
			return
		}
		logs := make([]*logstore.Log, len(outcomes))
		for i, found := range outcomes {
			logs[i] = l.state.GetStore(found.FirstSerial.LogNumber())
		}
		l.loop.Go(func() {
			result.Spans, err = readSpans(logs, outcomes)
			reply(result, err)
		}, func() {})
	})
}

// readSpans runs off the loop. logs is parallel to outcomes.
func readSpans(logs []*logstore.Log, outcomes []state.Outcome) ([]sequencerapi.Span, error) {
	spans := make([]sequencerapi.Span, len(outcomes))
	for i, found := range outcomes {
		spans[i] = sequencerapi.Span{FirstSequence: found.FirstSequence, FirstSerial: found.FirstSerial}
		var err error
		start := found.FirstSerial.Index()
		if found.IsAbandoned {
			spans[i].LeafHashes = make([]mtc.Hash, found.Count)
			if found.SealedCount > 0 {
				spans[i].LoggedHashes, err = logs[i].Tiles.ReadLeafHashes(start, start+found.SealedCount)
			}
			if err != nil && !errors.Is(err, tilestore.ErrPruned) {
				return nil, markUnavailable(err)
			}
			continue
		}
		spans[i].LeafHashes, err = logs[i].Tiles.ReadLeafHashes(start, start+found.Count)
		if errors.Is(err, tilestore.ErrPruned) { // Only a landmark marks entries as expired, and a quiet log has none.
			spans[i].LeafHashes, spans[i].IsPruned = make([]mtc.Hash, found.Count), true
		} else if err != nil {
			return nil, markUnavailable(err)
		}
		if found.IsExpired || len(found.Revoked) > 0 {
			spans[i].LoggedHashes = slices.Clone(spans[i].LeafHashes)
		}
		for offset, hash := range spans[i].LeafHashes {
			if found.IsExpired && hash != mtc.HashLeaf(mtc.NullEntry()) {
				spans[i].LeafHashes[offset] = mtc.Hash{}
			}
		}
		for _, serial := range found.Revoked {
			spans[i].LeafHashes[serial-found.FirstSerial] = mtc.Hash{}
		}
	}
	return spans, nil
}
