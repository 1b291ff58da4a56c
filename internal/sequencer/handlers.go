package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

func (s *Sequencer) registerHandlers(mux *rpc.Mux) {
	sequencerapi.Submit.Handle(mux, func(run *sequencerapi.Run, reply func(*sequencerapi.SubmitReply, error)) {
		encoded, err := s.encodeRun(run)
		if err != nil {
			s.metrics.refusedRuns.Inc()
			reply(nil, err)
			return
		}
		postToLeader(s, reply, func(l *leader) { l.handleSubmit(run, encoded, reply) })
	})
	handleAsVerifiedLeader(s, mux, sequencerapi.AwaitCertified, (*leader).handleAwaitCertified)
	handleAsVerifiedLeader(s, mux, sequencerapi.GetShardPosition, (*leader).handleGetShardPosition)
	handleAsVerifiedLeader(s, mux, sequencerapi.ListAccounts, (*leader).handleListAccounts)
	handleAsVerifiedLeader(s, mux, sequencerapi.LocateSerial, (*leader).handleLocateSerial)
	handleAsLeader(s, mux, sequencerapi.GetHead, (*leader).handleGetHead)
	handleAsVerifiedLeader(s, mux, sequencerapi.GetSealedSize, (*leader).handleGetSealedSize)
	handleAsLeader(s, mux, sequencerapi.FetchEvents, (*leader).handleFetchEvents)
	handleAsVerifiedLeader(s, mux, sequencerapi.FetchCRL, (*leader).handleFetchCRL)
	handleAsVerifiedLeader(s, mux, sequencerapi.FetchRevocationList, (*leader).handleFetchRevocationList)
	handleAsVerifiedLeader(s, mux, sequencerapi.Revoke, withCurrentState((*leader).handleRevoke))
	handleAsVerifiedLeader(s, mux, sequencerapi.RevokeRange, withCurrentState((*leader).handleRevokeRange))
	handleAsVerifiedLeader(s, mux, sequencerapi.SetRenewalWindow, withCurrentState((*leader).handleSetRenewalWindow))
	handleAsVerifiedLeader(s, mux, sequencerapi.GetRenewalSchedule, withCurrentState((*leader).handleGetRenewalSchedule))
	handleAsVerifiedLeader(s, mux, sequencerapi.ListCertificateNames, (*leader).handleListCertificateNames)
	handleAsLeader(s, mux, sequencerapi.MoveToNextLog, (*leader).handleMoveToNextLog)
	handleAsVerifiedLeader(s, mux, sequencerapi.RepeatRevocations, (*leader).handleRepeatRevocations)
	handleAsLeader(s, mux, sequencerapi.AwaitHistoryCheck, (*leader).handleAwaitHistoryCheck)
	handleAsLeader(s, mux, sequencerapi.Restore, (*leader).handleRestore)
	sequencerapi.ConfirmRoot.Handle(mux, func(request *sequencerapi.ConfirmRequest, reply func(*sequencerapi.ConfirmReply, error)) {
		s.loop.Post(func() { s.handleConfirmRoot(request, reply) })
	})
	logstore.Serve(mux, s.loop, s.Store)
}

// handleAsLeader registers a handler that runs on the loop of the leader.
func handleAsLeader[Request, Reply any](s *Sequencer, mux *rpc.Mux, method *rpc.Method[Request, Reply],
	handler func(*leader, *Request, func(*Reply, error)),
) {
	method.Handle(mux, func(request *Request, reply func(*Reply, error)) {
		postToLeader(s, reply, func(l *leader) { handler(l, request, reply) })
	})
}

// postToLeader runs handle on the loop if this replica leads, and otherwise replies with an error.
func postToLeader[Reply any](s *Sequencer, reply func(*Reply, error), handle func(*leader)) {
	s.loop.Post(func() {
		if s.leader == nil || !s.leader.isActive() {
			reply(nil, s.newNotLeaderError())
			return
		}
		handle(s.leader)
	})
}

// replyWithResult returns a callback for propose that replies with a result of type *Reply, or with
// an empty reply for a command without a result.
func replyWithResult[Reply any](reply func(*Reply, error)) func(any, error) {
	return func(result any, err error) {
		typed, hasResult := result.(*Reply)
		if !hasResult {
			typed = new(Reply)
		}
		reply(typed, err)
	}
}

// replyLinearizably replies with the result of read once the state includes every committed command.
func replyLinearizably[Reply any](l *leader, reply func(*Reply, error), read func() (*Reply, error)) {
	l.replica.Read(func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		reply(read())
	})
}

// withCurrentState delays handler until the state includes every committed command, so that a deposed leader rejects nothing.
func withCurrentState[Request, Reply any](handler func(*leader, *Request, func(*Reply, error))) func(*leader, *Request, func(*Reply, error)) {
	return func(l *leader, request *Request, reply func(*Reply, error)) {
		l.replica.Read(func(err error) {
			switch {
			case err != nil:
				reply(nil, err)
			case !l.isActive():
				reply(nil, l.newNotLeaderError())
			default:
				handler(l, request, reply)
			}
		})
	}
}

// markUnavailable makes callers repeat a request that failed on this replica's disk.
func markUnavailable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
}

// handleSubmit proposes encoded, which is the command for run.
func (l *leader) handleSubmit(run *sequencerapi.Run, encoded []byte, reply func(*sequencerapi.SubmitReply, error)) {
	entryCount := uint64(len(run.Entries))
	if entryCount > sequencerapi.MaxRunEntries || run.FirstSequence > mtc.MaxTreeSize {
		reply(nil, newRejection("run has %d entries from sequence number %d; the limits are %d and %d",
			entryCount, run.FirstSequence, sequencerapi.MaxRunEntries, uint64(mtc.MaxTreeSize)))
		return
	}
	if err := l.checkAdmission(); err != nil {
		l.metrics.refusedRuns.Inc()
		reply(nil, err)
		return
	}
	late, err := l.machine.listLateClaims(l.replica.State(), run)
	if err != nil {
		reply(nil, markUnavailable(err))
		return
	}
	id, interval := newStreamID(run.Shard, run.Epoch), sequenceInterval{run.FirstSequence, run.FirstSequence + entryCount}
	if len(late) > 0 { // The entries before run claim first.
		mark, err := readRecord[stream](l.replica.State(), makeStreamKey(id))
		if err != nil {
			reply(nil, markUnavailable(err))
			return
		}
		if run.FirstSequence > mark.NextSequence && !l.machine.maySkipSequences(mark, l.loop.Now().Unix()) {
			reply(&sequencerapi.SubmitReply{NextSequence: mark.NextSequence}, nil)
			return
		}
	}
	l.proposedEntryCount += entryCount
	nextRunDelay := l.certifier.scheduler.scheduleRun(run.Shard, entryCount)
	finish := func(result any, err error) {
		l.proposedEntryCount -= entryCount
		if err == nil {
			result.(*sequencerapi.SubmitReply).NextRunDelay = nextRunDelay
			err = markUnavailable(l.recordUnmappedRun(id, interval))
		}
		replyWithResult(reply)(result, err)
	}
	propose := func(done func()) {
		l.revokeLateEntries(late, func(err error) {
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

func (l *leader) handleAwaitCertified(request *sequencerapi.AwaitCertifiedRequest, reply func(*sequencerapi.AwaitCertifiedReply, error)) {
	var outcomes []outcome
	var err error
	var examinedAt mtc.Serial
	id := newStreamID(request.Shard, request.Epoch)
	l.longPolls.Wait(func() bool {
		if l.leader == nil {
			err = l.newNotLeaderError()
			return true
		}
		// Apart from a recovery, which the timeout covers, only a certification adds outcomes.
		if certified := mtc.NewSerial(l.machine.getLogNumber(), l.machine.getCurrentLog().CertifiedSize); certified != examinedAt {
			examinedAt = certified
			outcomes, err = l.machine.listOutcomes(l.replica.State(), id, request.FirstSequence, l.leader.unmappedRuns[id])
		}
		return err != nil || len(outcomes) > 0
	}, func(bool) {
		if err != nil || len(outcomes) == 0 {
			reply(&sequencerapi.AwaitCertifiedReply{}, err)
			return
		}
		store := l.machine.store
		l.loop.Go(func() { reply(readSpans(store, outcomes)) }, func() {})
	})
}

func readSpans(store *logstore.Store, outcomes []outcome) (*sequencerapi.AwaitCertifiedReply, error) {
	spans := make([]sequencerapi.Span, len(outcomes))
	for i, found := range outcomes {
		spans[i] = sequencerapi.Span{FirstSequence: found.FirstSequence, FirstSerial: found.FirstSerial}
		if found.abandoned {
			spans[i].LeafHashes = make([]mtc.Hash, found.Count)
			continue
		}
		var err error
		start := found.FirstSerial.Index()
		spans[i].LeafHashes, err = store.GetLog(found.FirstSerial.LogNumber()).Tiles.ReadLeafHashes(start, start+found.Count)
		if errors.Is(err, tilestore.ErrPruned) { // Only a landmark marks entries as expired, and a quiet log has none.
			spans[i].LeafHashes, spans[i].IsPruned = make([]mtc.Hash, found.Count), true
		} else if err != nil {
			return nil, markUnavailable(err)
		}
		for offset, hash := range spans[i].LeafHashes {
			if found.expired && hash != mtc.HashLeaf(mtc.NullEntry()) {
				spans[i].LeafHashes[offset] = mtc.Hash{}
			}
		}
		for _, serial := range found.revoked {
			spans[i].LeafHashes[serial-found.FirstSerial] = mtc.Hash{}
		}
	}
	return &sequencerapi.AwaitCertifiedReply{Spans: spans}, nil
}

func (l *leader) handleLocateSerial(request *sequencerapi.SerialRequest, reply func(*sequencerapi.Location, error)) {
	replyLinearizably(l, reply, func() (*sequencerapi.Location, error) {
		ranges, err := listSerialRanges(l.replica.State(), request.Serial, max(request.Serial, request.Serial+1))
		location, logNumber := sequencerapi.Locate(ranges, request.Serial), request.Serial.LogNumber()
		location.IsOriginUnknown = !location.Found && logNumber > 0 && logNumber <= l.machine.getLogNumber() &&
			request.Serial.Index() < l.machine.Logs[logNumber-1].Size
		return &location, markUnavailable(err)
	})
}

func (s *Sequencer) handleConfirmRoot(request *sequencerapi.ConfirmRequest, reply func(*sequencerapi.ConfirmReply, error)) {
	s.confirmations.Wait(func() bool {
		return s.loaded && request.LogNumber == s.machine.getLogNumber() && request.Size <= s.machine.getCurrentLog().Size
	}, func(ready bool) {
		if !ready {
			reply(nil, fmt.Errorf("%w: this replica has not applied size %d of log %d", rpc.ErrUnavailable, request.Size, request.LogNumber))
			return
		}
		root, err := s.machine.getCurrentStore().Tiles.Root(request.Size)
		confirmation := &sequencerapi.ConfirmReply{Root: root}
		if now, clockErr := s.readClock(); clockErr == nil {
			confirmation.Time = now
		}
		reply(confirmation, markUnavailable(err))
	})
}

func (l *leader) handleGetHead(request *sequencerapi.HeadRequest, reply func(*sequencerapi.Head, error)) {
	buildHead := func() (*sequencerapi.Head, error) {
		if err := l.checkHistory(); err != nil && (!request.AllowRollback || l.leader == nil) {
			return nil, err
		}
		return l.buildHead(), nil
	}
	if request.Version == 0 {
		replyLinearizably(l, reply, buildHead)
		return
	}
	l.longPolls.Wait(func() bool { return l.checkHistory() != nil || l.getHeadVersion() != request.Version }, func(hasChanged bool) {
		if hasChanged {
			reply(buildHead())
			return
		}
		replyLinearizably(l, reply, buildHead) // A deposed leader must not confirm that nothing has changed.
	})
}

// getHeadVersion sums everything in the head that changes, all of which only grows within one
// leadership. An expired size changes only with a landmark, which is an event.
func (s *Sequencer) getHeadVersion() uint64 {
	version := uint64(s.machine.NextEvent) + s.getCRLNumber()
	for _, head := range s.machine.published {
		version += head.Size
	}
	if s.leader != nil {
		version += s.leader.supplements.changeCount
	}
	return version
}

func (s *Sequencer) getCRLNumber() uint64 {
	if s.leader == nil || s.leader.crls == nil {
		return 0
	}
	return s.leader.crls.Number
}

func (s *Sequencer) buildHead() *sequencerapi.Head {
	head := &sequencerapi.Head{
		Version: s.getHeadVersion(), Logs: slices.Clone(s.machine.published), NextEvent: s.machine.NextEvent,
		CRLNumber: s.getCRLNumber(), LandmarkInterval: int64(s.config.LandmarkInterval),
	}
	for i := range head.Logs {
		if head.Logs[i].Size == 0 {
			head.Logs[i].Root = mtc.HashEmpty()
		}
		head.Logs[i].ExpiredSize, head.Logs[i].RetainedCount = s.machine.Logs[i].ExpiredSize, s.machine.Logs[i].RetainedCount
		head.Logs[i].Checkpoint = s.leader.supplements.getPublishedNote(uint16(i+1), &head.Logs[i])
	}
	return head
}

func (l *leader) handleFetchEvents(request *sequencerapi.EventsRequest, reply func(*sequencerapi.EventList, error)) {
	if err := l.checkHistory(); err != nil && !request.AllowRollback {
		reply(nil, err)
		return
	}
	list, err := listEvents(l.replica.State(), request.Start, min(request.End, l.machine.NextEvent))
	reply(list, markUnavailable(err))
}

func (l *leader) handleFetchCRL(request *sequencerapi.CRLRequest, reply func(*sequencerapi.CRLReply, error)) {
	crls := l.findCRLs(request.Number)
	if crls == nil || request.Partition >= sequencerapi.CRLPartitionCount {
		reply(nil, newRejection("partition %d of CRL number %d is not current", request.Partition, request.Number))
		return
	}
	reply(l.selectDocumentPart(crls.partitions[request.Partition], request.Offset), nil)
}

func (l *leader) selectDocumentPart(document []byte, offset uint64) *sequencerapi.CRLReply {
	data := document[min(offset, uint64(len(document))):]
	return &sequencerapi.CRLReply{Size: uint64(len(document)), Data: data[:min(len(data), l.config.Limits.DocumentPartBytes)]}
}
