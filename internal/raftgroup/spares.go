package raftgroup

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// With fewer entries in a tick, deferring them would save little, and a stalled follower would delay one for longer.
	minDeferredEntries = 3
	// maxDeferredBytes are worth a write and an fsync of their own.
	maxDeferredBytes = 512 << 10
)

// spareFollowers are those that a quorum does not need. An entry costs each replica a wake-up and an fsync, whatever its size, so
// a busy leader defers its messages to them until the next tick (journal/raft-entry-cost.md). To Raft that is a slow link.
//
// Nothing is deferred
//
//   - while a second entry or read waits for a quorum, so a stalled follower delays a request only until the next one. The
//     spare then gets ahead of that follower, and they change roles.
//   - unless the archive is active, so every acknowledged entry has one more copy than a quorum.
type spareFollowers struct {
	session *session

	// ranking has the voting followers. The first ones complete the quorum.
	ranking []rankedFollower
	// tickIndex was the end of the log at the last tick, and isBusy means that it had grown by minDeferredEntries since the one before.
	tickIndex uint64
	isBusy    bool
	// isDue is set from a tick until the messages are sent.
	isDue bool
}

type rankedFollower struct {
	id, matchIndex uint64
	isReplicating  bool
}

// countTick runs on a leader.
func (f *spareFollowers) countTick() {
	s := f.session
	f.isBusy = s.config.DeferSpareFollowers && s.tail.last.Index >= f.tickIndex+minDeferredEntries
	f.tickIndex, f.isDue = s.tail.last.Index, true
	voterIDs := s.voters.listVotingPeers()
	if len(voterIDs) != len(f.ranking) || slices.ContainsFunc(f.ranking, func(r rankedFollower) bool { return !slices.Contains(voterIDs, r.id) }) {
		f.ranking = f.ranking[:0]
		for _, id := range voterIDs {
			f.ranking = append(f.ranking, rankedFollower{id: id})
		}
	}
}

// updateDeferrals sets peerLink.isDeferred.
func (f *spareFollowers) updateDeferrals() {
	s := f.session
	for _, id := range s.replica.peers.ids {
		s.transport.links[id].isDeferred = false
	}
	if f.isDue || !f.isBusy || s.leaderTerm == 0 || !s.applied.Archive.IsActive {
		f.isDue = false
		return
	}
	if status := s.node.BasicStatus(); status.LeadTransferee != raft.None || s.tail.last.Index > status.GetCommit()+1 || len(s.proposals.unconfirmedReads) > 1 {
		return
	}
	f.updateRanking()
	for _, spare := range f.ranking[(len(f.ranking)+1)/2:] {
		peer := s.transport.links[spare.id]
		peer.isDeferred = spare.isReplicating && peer.appendBytes < maxDeferredBytes &&
			!slices.ContainsFunc(peer.otherMessages, func(m message) bool { return m.Type != int32(raftpb.MsgHeartbeat) })
	}
}

// updateRanking moves a follower ahead of those that have acknowledged less.
func (f *spareFollowers) updateRanking() {
	f.session.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if i := slices.IndexFunc(f.ranking, func(r rankedFollower) bool { return r.id == id }); i >= 0 {
			f.ranking[i] = rankedFollower{id, progress.Match, progress.State == tracker.StateReplicate}
		}
	})
	slices.SortStableFunc(f.ranking, func(x, y rankedFollower) int { return cmp.Compare(y.matchIndex, x.matchIndex) })
}

// extendAppend adds m to the last queued append if it continues that one, so that the follower writes both with one fsync.
func (p *peerLink) extendAppend(m *raftpb.Message) (isExtended bool) {
	if len(p.appends) == 0 || !p.isDeferred {
		return false
	}
	last := &p.appends[len(p.appends)-1]
	if last.Type != int32(raftpb.MsgApp) || last.Term != m.GetTerm() || last.Index+uint64(len(last.Entries)) != m.GetIndex() {
		return false
	}
	last.Commit, last.Entries = m.GetCommit(), append(last.Entries, encodeMessage(m).Entries...)
	return true
}
