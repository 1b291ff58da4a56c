package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
)

// peerLink is what a session keeps about another replica.
type peerLink struct {
	appends, otherMessages []message // queued until flushOutbox
	lastHeardTime          time.Duration
	unresponsiveTicks      int // of this replica as the leader, since lastHeardTime
	// applied, ready, preferred, fitness and targetCount are those of its last envelope.
	applied          uint64
	ready, preferred bool
	fitness          leadership.Eligibility
	targetCount      int
	sentStatus       peerStatus // the last that this replica has sent
	roundTrips       leadership.Samples
	offeredCommit    uint64 // the highest commit index in an append for it, sent or not
	noticedIndex     uint64 // the highest index in a release notice among appends
	appendBytes      int    // of the entries in appends
	isDeferred       bool   // see spareFollowers
}

func (r *Replica) registerHandlers() {
	methodStep.Handle(r.config.Mux, func(request *envelope, _ func(*rpc.Empty, error)) {
		r.dispatch(request.Address, func(s *session) { s.receive(request) }, func(error) {})
	})
	methodProbe.Handle(r.config.Mux, r.handleProbe)
	methodReport.Handle(r.config.Mux, func(request *address, reply func(*report, error)) {
		r.handleFence(&fenceRequest{Address: *request}, reply)
	})
	methodFence.Handle(r.config.Mux, r.handleFence)
	methodDiscard.Handle(r.config.Mux, r.handleDiscard)
	methodRejoin.Handle(r.config.Mux, func(request *address, reply func(*report, error)) {
		r.dispatch(*request, func(s *session) { s.commitRejoinEntry(reply) }, func(err error) { reply(nil, err) })
	})
	methodReadChunk.Handle(r.config.Mux, func(request *chunkRequest, reply func(*chunk, error)) {
		r.dispatch(request.Address, func(s *session) { s.serveChunk(request, reply) }, func(err error) { reply(nil, err) })
	})
}

func (r *Replica) handleFence(request *fenceRequest, reply func(*report, error)) {
	r.dispatch(request.Address, func(s *session) {
		s.restart.minimumTerm = max(s.restart.minimumTerm, request.Term)
		s.raiseTerm(request.Term)
		reply(s.makeReport(), nil)
	}, func(err error) {
		if r.haltedReport != nil && errors.Is(err, storage.ErrNotOpen) {
			reply(r.haltedReport, nil) // Its next session joins above every term by itself.
			return
		}
		reply(nil, err)
	})
}

// dispatch calls either handle or refuse, on the loop.
func (r *Replica) dispatch(source address, handle func(*session), refuse func(error)) {
	r.config.Loop.Post(func() {
		if err := r.checkAddress(source); err != nil {
			refuse(err)
		} else if s := r.session; s == nil || !s.opened {
			refuse(storage.ErrNotOpen)
		} else {
			if source.Membership != nil && *source.Membership != s.hardState.Membership {
				s.run(func() { s.adoptMembership(*source.Membership) })
			}
			if s.detached {
				refuse(storage.ErrNotOpen)
			}
			s.run(func() { handle(s) })
		}
	})
}

func (r *Replica) makeAddress(to uint64) address {
	header := address{Group: r.config.Group, From: r.config.ID, To: to}
	if r.session != nil {
		header.Membership = new(r.session.hardState.Membership)
	}
	return header
}

func (r *Replica) checkAddress(a address) error {
	if a.Group != r.config.Group || a.To != r.config.ID || !slices.Contains(r.peerIDs, a.From) {
		return fmt.Errorf("%w: a request from replica %d to replica %d of group %q reached replica %d of group %q",
			rpc.ErrRejected, a.From, a.To, a.Group, r.config.ID, r.config.Group)
	}
	return nil
}

func (s *session) receive(received *envelope) {
	if s.node == nil {
		return // Restart rule, step 1.
	}
	peer := s.peers[received.Address.From]
	peer.unresponsiveTicks = 0
	peer.lastHeardTime, peer.applied = s.config.Loop.Monotonic(), received.Applied
	if status := received.Status; status != nil {
		peer.ready, peer.preferred, peer.fitness, peer.targetCount = status.IsReady, status.Preferred, status.Eligibility, status.TargetCount
		if received.Address.From == s.leaderID {
			s.handover.BackoffCount, s.handover.LatencyBackoffCount = status.BackoffCount, status.LatencyBackoffCount
		}
	}
	s.adoptOverride(received.Override)
	for i := range received.Messages {
		if received.Messages[i].Type == messageRelease {
			s.release.receiveReleaseNotice(&received.Messages[i])
			continue
		}
		m, err := decodeMessage(&received.Messages[i], received.Address)
		if err != nil {
			s.config.Logger.Warn("dropping a Raft message", "from", received.Address.From, "error", err)
			continue
		}
		if s.admitFromSender(m) && s.admitLineage(m, received) && s.admitAppend(m) && s.restart.admitBelowFloor(m) && s.admitDuringDownload(m) {
			s.stepPeerMessage(m)
			s.processReady() // Each message is evaluated by the state that the previous one left.
		}
		if s.detached || s.node == nil {
			return
		}
	}
}

func (s *session) step(m *raftpb.Message) { s.logIgnored(s.node.Step(m)) }

// logIgnored takes the result of a RawNode method, which fails only for input that Raft ignores.
func (s *session) logIgnored(err error) {
	if err != nil {
		s.config.Logger.Warn("Raft ignored a message", "error", err)
	}
}

// send queues a message until flushOutbox.
func (s *session) send(m *raftpb.Message) {
	if s.config.Peers[m.GetTo()] == nil {
		return // A voter that the configuration lacks.
	}
	if m.GetType() == raftpb.MsgSnap {
		// The message only tells the follower to start a download. Reporting a failure makes Raft
		// repeat it after each heartbeat, until the follower acknowledges the snapshot.
		s.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		m.LogTerm, m.Index = m.GetSnapshot().GetMetadata().Term, m.GetSnapshot().GetMetadata().Index
	}
	peer := s.peers[m.GetTo()]
	if m.GetType() != raftpb.MsgApp {
		peer.otherMessages = append(peer.otherMessages, encodeMessage(m))
		return
	}
	hasNewCommit := m.GetCommit() > peer.offeredCommit
	peer.offeredCommit = max(peer.offeredCommit, m.GetCommit())
	// Raft repeats a probe after every heartbeat, outside its flow control. With entries, that would
	// flood a follower that is slow to answer.
	hasEntries := len(m.GetEntries()) > 0
	if hasEntries && s.isProbing(m.GetTo()) {
		m.Entries = nil
	}
	for _, entry := range m.GetEntries() {
		peer.appendBytes += len(entry.GetData())
	}
	// An empty append that Raft sends for another reason than a commit is repeated after the next heartbeat.
	if !peer.extendAppend(m) && (hasEntries || !hasNewCommit || !s.config.DeferCommitNotices) {
		peer.appends = append(peer.appends, encodeMessage(m))
	}
}

// isProbing reports whether Raft does not know where the log of the follower peerID ends.
func (s *session) isProbing(peerID uint64) (probing bool) {
	s.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		probing = probing || id == peerID && progress.State == tracker.StateProbe
	})
	return probing
}

func (s *session) flushOutbox(isReady bool) {
	s.spares.updateDeferrals()
	if s.leaderTerm != 0 {
		s.release.queueReleaseNotices()
	}
	for _, id := range s.replica.peerIDs {
		peer := s.peers[id]
		if len(peer.appends)+len(peer.otherMessages) == 0 || peer.isDeferred {
			continue
		}
		status := &peerStatus{
			Preferred: s.config.Preferred && isReady && s.replica.unfitCauses == 0, Eligibility: s.getEligibility(), IsReady: isReady,
			BackoffCount: s.handover.BackoffCount, LatencyBackoffCount: s.handover.LatencyBackoffCount, TargetCount: s.replica.getTargetCount(),
		}
		changedStatus := status
		if *status == peer.sentStatus {
			changedStatus = nil
		}
		peer.sentStatus, peer.appendBytes = *status, 0
		s.sendMessages(id, &peer.appends, s.config.AppendPeers[id], changedStatus)
		s.sendMessages(id, &peer.otherMessages, s.config.Peers[id], status)
	}
}

// sendMessages empties the queue messages.
func (s *session) sendMessages(peerID uint64, messages *[]message, caller rpc.Caller, status *peerStatus) {
	if len(*messages) == 0 {
		return
	}
	sent := &envelope{
		Address: s.replica.makeAddress(peerID), Override: s.hardState.Override, Messages: *messages, Lineage: s.lineage,
		Applied: s.applied.Position.Index, Status: status,
	}
	if index := s.hardState.Membership.Position.Index; index != 0 && index <= s.peers[peerID].applied {
		sent.Address.Membership = nil
	}
	methodStep.Notify(caller, sent)
	clear(*messages)
	*messages = (*messages)[:0]
}

func encodeMessage(m *raftpb.Message) message {
	encoded := message{
		Type: int32(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.GetContext(),
		Entries: make([]wireEntry, len(m.GetEntries())),
	}
	for i, entry := range m.GetEntries() {
		encoded.Entries[i] = wireEntry{entry.GetTerm(), entry.GetData()}
	}
	return encoded
}

func decodeMessage(m *message, source address) (*raftpb.Message, error) {
	decoded := &raftpb.Message{
		Type: raftpb.MessageType(m.Type).Enum(), From: &source.From, To: &source.To, Term: &m.Term, LogTerm: &m.LogTerm,
		Index: &m.Index, Commit: &m.Commit, Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
	}
	for i, entry := range m.Entries {
		if _, _, err := wal.ParseEntry(entry.Data); err != nil {
			return nil, err
		}
		decoded.Entries = append(decoded.Entries, wal.MakeEntry(wal.Position{Term: entry.Term, Index: m.Index + 1 + uint64(i)}, entry.Data))
	}
	return decoded, nil
}
