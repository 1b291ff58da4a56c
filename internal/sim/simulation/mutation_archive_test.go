package simulation

func listArchiveMutations() []mutation {
	const raftTests, seeds = "../../raftgroup", "TestArchiveSeeds"
	return []mutation{
		{
			"entries applied before they are archived", "raftgroup/release.go", "max(suspendedIndex, a.archivedIndex)",
			"max(suspendedIndex, s.getCommitIndex())", raftTests, seeds, "fork at|were applied",
		},
		{
			"entries applied before they are archived, whole cluster", "raftgroup/release.go", "max(suspendedIndex, a.archivedIndex)",
			"max(suspendedIndex, s.getCommitIndex())", ".", seeds, " violated",
		},
		{
			"followers apply what is committed", "raftgroup/release.go", "lastIndex := max(r.index, r.session.applied.Position.Index)",
			"lastIndex := max(r.index, r.session.applied.Position.Index)\nif s := r.session; s.leaderTerm == 0 { lastIndex = 1 << 62; r.index = s.applied.Position.Index }",
			raftTests, "TestNothingIsAppliedBefore", "has applied",
		},
		{"reads without the archive", "raftgroup/archiver.go", "callNumber <= a.confirmedCall ||", "true ||", raftTests, "TestReadOfAnOvertakenGroup", "error = <nil>"},
		{"paused shard leader reads without the archive", "raftgroup/archiver.go", "callNumber <= a.confirmedCall ||", "true ||", ".", "TestPausedShardLeader", "stale account"},
		{
			"paused sequencer leader applies without the archive", "raftgroup/release.go", "max(suspendedIndex, a.archivedIndex)",
			"max(suspendedIndex, s.getCommitIndex())", ".", "TestPausedSequencerLeader", " violated",
		},
		{"no replay at the start", "raftgroup/replay.go", "if s.config.Archive == nil || summary.highest", "if true || summary.highest", raftTests, "TestGroupReturnsFromItsArchive", "timeout of"},
		{"erased group starts without its archive", "raftgroup/replay.go", "(summary.hasEntries || s.restart.overridden)", "true", raftTests, "TestErasedGroupWaits", "is missing a committed command"},
		{"missing head forgotten", "raftgroup/missinghead.go", "if !s.opened || ", "if true || ", raftTests, "TestReplaySeeds", "fork at|stale read|advised"},
		{
			"failing archive taken for a lost one", "raftgroup/replay.go", "case s.config.Archive == nil || p.result != nil &&", "case true || p.result != nil &&",
			raftTests, "TestReplaySeeds", "fork at|stale read|advised",
		},
		{"override without a stall", "raftgroup/diagnosis.go", "idleTicks < stallTicks", "idleTicks < 0", raftTests, "TestReplaySeeds", "needless override"},
		{"open suspension ignored", "raftgroup/replay.go", "result.head.Last.Index >= summary.releasedIndex", "true", raftTests, "TestLostMajorityWithAnOpenSuspension", "is missing a committed command"},
		{"checksums of entries ignored", "raftgroup/wal/entry.go", "return a == b ||", "return true ||", raftTests, "TestEntriesOfTheSameTerm", "expected"},
		{"no suspension", "raftgroup/suspension.go", "(hasFailed || isAnnounced)", "(hasFailed && false || isAnnounced)", raftTests, "TestFailedArchiveDelays", "timeout of"},
		{
			"suspension beside another writer", "raftgroup/suspension.go", "return !f.isFenced && f.waitTicks <= 0 &&", "return true ||",
			raftTests, "TestResumedGroup", "fork",
		},
		{"unproven head taken for the group's", "raftgroup/ownhead.go", "return listed.Generation == a.record.Generation && (", "return false && (", raftTests, "TestCopySeeds", "fork at|stale read"},
		{
			"suspension beside another writer, seeds", "raftgroup/suspension.go", "return !f.isFenced && f.waitTicks <= 0 &&", "return true ||",
			raftTests, seeds, "fork at|stale read",
		},
		{
			"suspension not recorded at the sequencers", "shard/suspensions.go", "if !l.replica.IsArchiveSuspended() ||", "if true ||",
			".", "TestShardNoticesALossDuring", "responds without the account",
		},
		{"slow archive awaited", "raftgroup/suspension.go", "h.isSlow = h.excessLatency == maxExcessLatency ||", "h.isSlow = false &&", raftTests, "TestSlowArchiveSeeds", "for a slow archive"},
		{"unreadable object kept", "raftgroup/unreadable.go", "f.count >= minUnreadableCount &&", "false &&", raftTests, "TestUnreadableSeeds", "timeout of"},
		{"generation of an unchecked history", "raftgroup/archiver.go", "if s.isHistoryUnchecked() {", "if false {", raftTests, seeds, "timeout of|but acknowledged"},
		{
			"unchecked history supersedes a disk", "raftgroup/unchecked.go", "return r.isUnchecked() && !excludesPosition(", "return false && !excludesPosition(",
			raftTests, seeds, "timeout of|but acknowledged",
		},
		{
			"term from an unconfirmed clock", "raftgroup/history.go", "if s.config.Loop.CheckClock() != nil {\n\t\ts.historyClock", "if false {\n\t\ts.historyClock",
			raftTests, "TestHistoryFollowsOnly", "ahead of the time",
		},
		{
			"term from an unconfirmed clock, seeds", "raftgroup/history.go", "if s.config.Loop.CheckClock() != nil {\n\t\ts.historyClock", "if false {\n\t\ts.historyClock",
			raftTests, seeds, "timeout of|but acknowledged|fork at",
		},
		{"terms outrank an override", "raftgroup/history.go", "return id != 0 &&", "return false &&", raftTests, "TestOverrideOutranks", "timeout of|but acknowledged|fork at"},
		{"suspended head replayed", "raftgroup/replay.go", "case head.IsSuspended &&", "case false &&", raftTests, "TestSuspendedHeadSeeds", "fork at|stale read"},
		{
			"resumption without a snapshot", "raftgroup/archiver.go", " && a.snapshots.isCurrent(a.record.Generation)", "",
			raftTests, "TestGenerationIsIncomplete", "complete without a snapshot",
		},
		{
			"restart during a suspension confirmed", "raftgroup/apply.go", "if startsHistory && !applied.Archive.IsActive {", "if false {",
			raftTests, "TestRestartDuringASuspension", "began during a suspension",
		},
		{
			"archived snapshot replaces the log", "raftgroup/replay.go", "p.replayOwnLog(run, applied.Position.Index)", "p.downloadArchivedSnapshot(run, snapshot)",
			raftTests, "TestSnapshotFromTheArchiveDiscards", "timeout of|but acknowledged",
		},
		{
			"voters of the cluster file", "raftgroup/membership.go", "cmp.Or(s.hardState.Membership.VoterCount, s.replica.peers.getTargetCount())",
			"cmp.Or(0, s.replica.peers.getTargetCount())", raftTests, "TestChangeWaitsUntilAllNewVoters", "expected 3",
		},
		{"removed replica gets a vote", "raftgroup/membership.go", "|| v.isVoter(m.GetFrom())", "|| true", raftTests, "TestRemovedReplicaGetsNoVote", "has voted"},
		{"campaign before the log is durable", "raftgroup/election.go", "case s.tail.last == s.log.GetLast():", "case true:", raftTests, "TestLeaderWithASlowDiskLinks", "chained checksum"},
	}
}
