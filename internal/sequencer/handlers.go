package sequencer

import (
	"fmt"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

func (s *Sequencer) registerHandlers(mux *rpc.Mux) {
	sequencerapi.Submit.Handle(mux, func(run *sequencerapi.Run, reply func(*sequencerapi.SubmitReply, error)) {
		encoded, err := s.encodeRun(run)
		if err != nil {
			s.metrics.rejectedRuns.Inc()
			reply(nil, err)
			return
		}
		postToLeader(s, reply, func(l *leader) { l.runs.handleSubmit(run, encoded, reply) })
	})
	handleAsVerifiedLeader(s, mux, sequencerapi.AwaitCertified, (*leader).handleAwaitCertified)
	handleAsVerifiedLeader(s, mux, sequencerapi.GetShardPosition, (*leader).handleGetShardPosition)
	handleAsVerifiedLeader(s, mux, sequencerapi.ListAccounts, (*leader).handleListAccounts)
	handleAsVerifiedLeader(s, mux, sequencerapi.StoreRestrictions, (*leader).handleStoreRestrictions)
	handleAsVerifiedLeader(s, mux, sequencerapi.ListRestrictions, (*leader).handleListRestrictions)
	handleAsVerifiedLeader(s, mux, sequencerapi.LocateSerial, (*leader).handleLocateSerial)
	handleAsLeader(s, mux, sequencerapi.GetHead, (*leader).handleGetHead)
	handleAsVerifiedLeader(s, mux, sequencerapi.GetSealedSize, (*leader).handleGetSealedSize)
	handleAsLeader(s, mux, sequencerapi.FetchEvents, (*leader).handleFetchEvents)
	handleAsVerifiedLeader(s, mux, sequencerapi.FetchCRL, (*leader).handleFetchCRL)
	handleAsVerifiedLeader(s, mux, sequencerapi.FetchRevocationList, (*leader).handleFetchRevocationList)
	handleAsVerifiedLeader(s, mux, sequencerapi.Revoke, withCurrentState((*leader).handleRevoke))
	handleAsVerifiedLeader(s, mux, sequencerapi.BlockKeys, withCurrentState((*leader).handleBlockKeys))
	handleAsVerifiedLeader(s, mux, sequencerapi.RevokeRange, withCurrentState((*leader).handleRevokeRange))
	handleAsVerifiedLeader(s, mux, sequencerapi.SetRenewalWindow, withCurrentState((*leader).handleSetRenewalWindow))
	handleAsVerifiedLeader(s, mux, sequencerapi.GetRenewalSchedule, withCurrentState((*leader).handleGetRenewalSchedule))
	handleAsVerifiedLeader(s, mux, sequencerapi.ListOutbox, (*leader).handleListOutbox)
	handleAsVerifiedLeader(s, mux, sequencerapi.DeleteOutboxEntries, (*leader).handleDeleteOutboxEntries)
	handleAsLeader(s, mux, sequencerapi.GetOverview, withCurrentState((*leader).handleGetOverview))
	handleAsVerifiedLeader(s, mux, sequencerapi.ListCertificateNames, (*leader).handleListCertificateNames)
	handleAsVerifiedLeader(s, mux, sequencerapi.AddSetBlock, withCurrentState((*leader).handleAddSetBlock))
	handleAsVerifiedLeader(s, mux, sequencerapi.ListIncidents, withCurrentState((*leader).handleListIncidents))
	handleAsVerifiedLeader(s, mux, sequencerapi.RevokeSets, withCurrentState((*leader).handleRevokeSets))
	handleAsVerifiedLeader(s, mux, sequencerapi.RecordIncidentSample, (*leader).handleRecordIncidentSample)
	handleAsLeader(s, mux, sequencerapi.ListIncidentHistories, (*leader).handleListIncidentHistories)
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
		if s.leader == nil || !s.leader.IsActive() {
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
			case !l.IsActive():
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

func (l *leader) handleLocateSerial(request *sequencerapi.SerialRequest, reply func(*sequencerapi.Location, error)) {
	replyLinearizably(l, reply, func() (*sequencerapi.Location, error) {
		ranges, err := state.ListSerialRanges(l.replica.State(), request.Serial, max(request.Serial, request.Serial+1))
		location, logNumber := sequencerapi.Locate(ranges, request.Serial), request.Serial.LogNumber()
		location.IsOriginUnknown = !location.Found && logNumber > 0 && logNumber <= l.state.GetLogNumber() &&
			request.Serial.Index() < l.state.GetLog(logNumber).Size
		return &location, markUnavailable(err)
	})
}

func (s *Sequencer) handleConfirmRoot(request *sequencerapi.ConfirmRequest, reply func(*sequencerapi.ConfirmReply, error)) {
	s.confirmations.Wait(func() bool {
		return s.loaded && request.LogNumber == s.state.GetLogNumber() && request.Size <= s.state.GetCurrentLog().Size
	}, func(ready bool) {
		if !ready {
			reply(nil, fmt.Errorf("%w: this replica has not applied size %d of log %d", rpc.ErrUnavailable, request.Size, request.LogNumber))
			return
		}
		root, err := s.state.GetCurrentStore().Tiles.Root(request.Size)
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
	version := uint64(s.state.GetNextEvent())
	for _, head := range s.state.ListPublished() {
		version += head.Size
	}
	if s.leader != nil {
		version += s.leader.crls.GetNumber() + s.leader.supplements.changeCount
	}
	return version
}

func (s *Sequencer) buildHead() *sequencerapi.Head {
	head := &sequencerapi.Head{
		Version: s.getHeadVersion(), Logs: s.state.ListPublished(), NextEvent: s.state.GetNextEvent(),
		CRLNumber: s.leader.crls.GetNumber(), LandmarkInterval: int64(s.config.LandmarkInterval),
	}
	for i := range head.Logs {
		if head.Logs[i].Size == 0 {
			head.Logs[i].Root = mtc.HashEmpty()
		}
		head.Logs[i].ExpiredSize, head.Logs[i].RetainedCount = s.state.GetLog(uint16(i+1)).ExpiredSize, s.state.GetLog(uint16(i+1)).RetainedCount
		head.Logs[i].Checkpoint = s.leader.supplements.getPublishedNote(uint16(i+1), &head.Logs[i])
	}
	return head
}

func (l *leader) handleFetchEvents(request *sequencerapi.EventsRequest, reply func(*sequencerapi.EventList, error)) {
	if err := l.checkHistory(); err != nil && !request.AllowRollback {
		reply(nil, err)
		return
	}
	list, err := state.ListEvents(l.replica.State(), request.Start, min(request.End, l.state.GetNextEvent()))
	reply(list, markUnavailable(err))
}

// checkHistory returns nil if this replica leads with a state that was not rolled back.
func (s *Sequencer) checkHistory() error {
	switch l := s.leader; {
	case l == nil || !l.IsActive():
		return s.newNotLeaderError()
	case l.halted:
		return s.state.NewHaltError()
	case l.getPhase() == phaseCheckingHistory:
		return fmt.Errorf("%w: %s", rpc.ErrUnavailable, l.detector.history.describeWait())
	}
	return nil
}

// handleAsVerifiedLeader is handleAsLeader for a method whose response would be wrong after a rollback.
func handleAsVerifiedLeader[Request, Reply any](s *Sequencer, mux *rpc.Mux, method *rpc.Method[Request, Reply],
	handler func(*leader, *Request, func(*Reply, error)),
) {
	handleAsLeader(s, mux, method, func(l *leader, request *Request, reply func(*Reply, error)) {
		if err := s.checkHistory(); err != nil {
			reply(nil, err)
			return
		}
		handler(l, request, reply)
	})
}
