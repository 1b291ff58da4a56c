package raftgroup

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestFollowerReplaysWhenTheLeaderContradictsAnUnreleasedCommit(t *testing.T) {
	g := startArchivedGroup(t, 3)
	leader, followers := g.splitRoles()
	g.archive.IsDown = true
	g.propose(leader, "unreleased")
	g.Run(500 * time.Millisecond)
	s := followers[0].replica.session
	probe := &raftpb.Message{Type: new(raftpb.MsgApp), Term: new(s.hardState.Term + 2), LogTerm: new(s.hardState.Term), Index: new(s.getCommitIndex())}
	sender := &envelope{Lineage: s.tail.lineage}
	if !s.tail.admitLineage(probe, sender) || s.replay.isRollback {
		t.Error("the follower does not admit a probe with the term of its entry")
	}
	*probe.LogTerm++
	if s.tail.admitLineage(probe, sender) || !s.replay.isRollback {
		t.Error("the follower admits a probe with another term at its commit index")
	}
}
