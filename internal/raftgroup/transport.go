package raftgroup

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
)

// transport exchanges Raft messages with the other replicas. It sends what one event has queued in at most two envelopes per peer.
type transport struct {
	session *session

	links map[uint64]*peerLink // by replica ID
}

// peerLink is what a session keeps about another replica.
type peerLink struct {
	appends, otherMessages []message // queued until flushOutbox
	lastHeardTime          time.Duration
	unresponsiveTicks      int // of this replica as the leader, since lastHeardTime
	// applied, ready, preferred, eligibility and targetCount are those of its last envelope.
	applied          uint64
	ready, preferred bool
	eligibility      leadership.Eligibility
	targetCount      int
	sentStatus       peerStatus // the last that this replica has sent
	roundTrips       leadership.Samples
	offeredCommit    uint64 // the highest commit index in an append for it, sent or not
	noticedIndex     uint64 // the highest index in a release notice among appends
	appendBytes      int    // of the entries in appends
	isDeferred       bool   // see spareFollowers
}

// addLinks creates the missing links to the replicas from 1 to replicaCount. No link is ever removed.
func (t *transport) addLinks(replicaCount uint64) {
	for id := uint64(1); id <= replicaCount; id++ {
		if id != t.session.config.ID {
			t.links[id] = cmp.Or(t.links[id], &peerLink{})
		}
	}
}

func (t *transport) receive(received *envelope) {
	s := t.session
	if s.node == nil {
		return // Restart rule, step 1.
	}
	peer := t.links[received.Address.From]
	peer.unresponsiveTicks = 0
	peer.lastHeardTime, peer.applied = s.config.Loop.Monotonic(), received.Applied
	if status := received.Status; status != nil {
		peer.ready, peer.preferred, peer.eligibility, peer.targetCount = status.IsReady, status.Preferred, status.Eligibility, status.TargetCount
		if received.Address.From == s.leaderID {
			s.transfer.adoptBackoff(status)
			s.compactor.leaderLogBase = status.LogBase
		}
	}
	s.restart.adoptOverride(received.Override)
	if received.OwnHead != nil {
		s.adoptOwnHead(received.OwnHead)
	}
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
		if s.voters.admitFromSender(m) && s.tail.admitLineage(m, received) && s.writes.admitAppend(m) && s.restart.admitWhileCatchingUp(m) && s.downloads.admitMessage(m, received.Status) &&
			s.restart.admitHeartbeat(m) {
			s.election.stepPeerMessage(m)
			s.processReady() // Each message is evaluated by the state that the previous one left.
		}
		if s.detached || s.node == nil {
			return
		}
	}
}

// send queues a message until flushOutbox.
func (t *transport) send(m *raftpb.Message) {
	s := t.session
	if s.config.Peers[m.GetTo()] == nil {
		return // A voter that the configuration is missing.
	}
	if m.GetType() == raftpb.MsgSnap {
		// The message only tells the follower to start a download. Reporting a failure makes Raft
		// repeat it after each heartbeat, until the follower acknowledges the snapshot.
		s.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		m.LogTerm, m.Index = m.GetSnapshot().GetMetadata().Term, m.GetSnapshot().GetMetadata().Index
	}
	peer := t.links[m.GetTo()]
	if m.GetType() != raftpb.MsgApp {
		peer.otherMessages = append(peer.otherMessages, encodeMessage(m))
		return
	}
	hasNewCommit := m.GetCommit() > peer.offeredCommit
	peer.offeredCommit = max(peer.offeredCommit, m.GetCommit())
	// Raft repeats a probe after every heartbeat, outside its flow control. With entries, that would
	// flood a follower that is slow to respond.
	hasEntries := len(m.GetEntries()) > 0
	if hasEntries && t.isProbing(m.GetTo()) {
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

// activeTicks is how long a peer counts as active after its last message.
const activeTicks = 4

// isPeerActive reports whether id is a peer that has responded to one of the last few heartbeats.
func (t *transport) isPeerActive(id uint64) bool {
	s := t.session
	return id != s.config.ID && s.config.Loop.Monotonic()-t.links[id].lastHeardTime < activeTicks*tickInterval
}

// isProbing reports whether Raft does not know where the log of the follower peerID ends.
func (t *transport) isProbing(peerID uint64) (probing bool) {
	t.session.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		probing = probing || id == peerID && progress.State == tracker.StateProbe
	})
	return probing
}

func (t *transport) flushOutbox(isReady bool) {
	s := t.session
	s.spares.updateDeferrals()
	if s.leaderTerm != 0 {
		s.release.queueReleaseNotices()
	}
	for _, id := range s.replica.peers.ids {
		peer := t.links[id]
		if len(peer.appends)+len(peer.otherMessages) == 0 || peer.isDeferred {
			continue
		}
		status := &peerStatus{
			Preferred: s.config.Preferred && !s.measurements.isRetainingReplyDelay() && isReady && s.replica.ineligibility.causes == 0, Eligibility: s.transfer.getEligibility(), IsReady: isReady,
			BackoffCount: s.transfer.policy.BackoffCount, LatencyBackoffCount: s.transfer.policy.LatencyBackoffCount, TargetCount: s.replica.peers.getTargetCount(),
		}
		if s.leaderTerm != 0 {
			status.LogBase = s.log.Base.Index
			s.compactor.leaderLogBase = status.LogBase
		}
		changedStatus := status
		if *status == peer.sentStatus {
			changedStatus = nil
		}
		peer.sentStatus, peer.appendBytes = *status, 0
		t.sendMessages(id, &peer.appends, s.config.AppendPeers[id], changedStatus)
		t.sendMessages(id, &peer.otherMessages, s.config.Peers[id], status)
	}
}

// sendMessages empties the queue messages.
func (t *transport) sendMessages(peerID uint64, messages *[]message, caller rpc.Caller, status *peerStatus) {
	s := t.session
	if len(*messages) == 0 {
		return
	}
	sent := &envelope{
		Address: s.replica.peers.makeAddress(peerID), Override: s.hardState.Override, Messages: *messages, Lineage: s.tail.lineage,
		Applied: s.applied.Position.Index, Status: status,
	}
	if s.hardState.OwnHead.Generation != 0 {
		sent.OwnHead = new(s.hardState.OwnHead)
	}
	if index := s.hardState.Membership.Position.Index; index != 0 && index <= t.links[peerID].applied {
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
