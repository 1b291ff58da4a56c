package simulation

import "slices"

// mutation breaks one file below internal/. It reaches the compiler only through an overlay.
type mutation struct {
	name, file, original, replacement string
	// testPackage and testName select the test that must fail, with output that matches expected.
	testPackage, testName, expected string
}

func listMutations() []mutation {
	const (
		joinRule   = "\tif rule.isCaughtUp {\n\t\treturn\n\t}\n"
		joinAtOnce = "if !rule.hasMinimumPosition && s.makeReport().isEmpty() { rule.setMinimumPosition(new(report), true) } else if !rule.hasMinimumPosition { rule.hasMinimumPosition = true; s.startNode() }\n" + joinRule
		raftTests  = "../../raftgroup"
	)
	return []mutation{
		{
			"signing before the seal commit", "sequencer/certifier.go", "c.commitConfirmed(proposed, &state.Command{Seal: proposed}, finish)",
			`early := *proposed
			early.Timestamp = uint64(c.loop.Now().Unix())
			_, _ = c.signSeal(c.log, early, log.CertifiedSize)
			c.commitConfirmed(proposed, &state.Command{Seal: proposed}, finish)`,
			".", "TestSeeds", "I1 violated",
		},
		{
			"sealing without confirmation", "sequencer/leadership.go", "l.confirmRoot(tree, func(err error) {",
			"func(done func(error)) { done(nil) }(func(err error) {", ".", "TestSeeds", "I2 violated",
		},
		{
			"missing mirror fsync", "mirror/cosign.go", "if err := store.Sync(); err != nil {", "if err := store.Err(); err != nil {",
			".", "TestSeeds", "I3 violated",
		},
		{
			"revocation acknowledged before its list", "sequencer/handlers_documents.go", "return err != nil || !l.IsActive() ||", "return true ||",
			".", "TestRevocationIsListed", "acknowledged revocations",
		},
		{"quorum of 2", "sequencer/policy.go", "count >= c.MirrorQuorum", "count >= 2", ".", "TestSeeds", "I4 violated"},
		{
			"repeated run appended again", "sequencer/state/runs.go", "min(added.FirstSequence-run.FirstSequence, uint64(len(run.Entries)))", "0",
			".", "TestSeeds", "I5 violated",
		},
		{
			"no admission limit", "sequencer/runs.go", "if err := a.checkAdmission(); err != nil {", "if err := a.checkAdmission(); err != nil && !l.detector.check.passed {", ".", "TestBacklogIsBounded", "I6 violated",
		},
		{
			"admission ignores proposed runs", "sequencer/runs.go", "log.Size + a.proposedEntryCount - ", "log.Size - ",
			".", "TestBacklogIsBoundedExactly", "were accepted",
		},
		{"restart rule removed", "raftgroup/restart.go", joinRule, joinAtOnce, ".", "TestSeeds", " violated"},
		{"restart rule removed, erased replica", "raftgroup/restart.go", joinRule, joinAtOnce, ".", "TestErasedReplica", "leads without the committed entries"},
		{"restart rule removed, paused leader", "raftgroup/restart.go", joinRule, joinAtOnce, raftTests, "TestRolledBackReplica", "error = <nil>"},
		{
			"floor from all but one replica at once", "raftgroup/restart.go", "unresponsiveCount := len(rule.listUnresponsivePeers())",
			`if s.restart.fenceTerm == 0 && len(rule.listUnresponsivePeers()) == 1 && rule.summarizeRound().hasEntries {
				rule.setMinimumPosition(new(rule.summarizeRound().highest), false)
				return
			}
			unresponsiveCount := len(rule.listUnresponsivePeers())`, raftTests, "TestAcknowledgmentDelayed", "is missing a committed command",
		},
		{
			"floor from all but one replica without a fence", "raftgroup/restart.go", "if rule.fenceTerm != 0 {", "if true {",
			raftTests, "TestUnresponsiveLeaderCommitsNothing", "error = <nil>",
		},
		{
			"no new term after a restart", "raftgroup/restart.go", "max(s.hardState.Term, highest.Term)+1", "max(s.hardState.Term, highest.Term)",
			raftTests, "TestStaleMatchIndex", "applied its uncommitted tail|until all replicas are ready and equal",
		},
		{
			"floor never lowered", "raftgroup/restart.go", "highest.Last.Compare(rule.minimumPosition) < 0", "false",
			raftTests, "TestMinimumPositionIsLowered", "timeout of",
		},
		{
			"votes below the floor", "raftgroup/restart.go", "return wal.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Compare(rule.minimumPosition) >= 0", "return true",
			raftTests, "TestReplicaBelowItsMinimumPosition", "is missing a committed command",
		},
		{
			"read without confirmation", "raftgroup/replica.go", "err = r.session.proposals.enqueueRead(done)", "r.config.Loop.Post(func() { done(nil) })",
			".", "TestDeposedShardLeader", "expected a refusal",
		},
		{
			"chunks of two snapshots", "raftgroup/download.go", "received.AppliedIndex != d.appliedIndex", "false",
			raftTests, "TestSnapshotIsNotMixed", "has commands",
		},
		{
			"missing Raft fsync", "raftgroup/wal/writer.go", "return w.file.SyncData()", "return nil", raftTests, "TestGroupKeepsCommandsAcrossPowerLoss", "but acknowledged",
		},
		{"missing Raft fsync, seeds", "raftgroup/wal/writer.go", "return w.file.SyncData()", "return nil", ".", "TestSeeds", "I[157] violated|its replicas know only"},
	}
}

func listTimeMutations() []mutation {
	const (
		deadlines, runs, shardTime = "sequencer/deadlines.go", "sequencer/runs.go", "shard/leader_time.go"
		sequencerTests, shardTests = "../../sequencer", "../../shard"
	)
	return []mutation{
		{"post-dated entry", runs, "notBefore > now ||", "", ".", "TestSeeds", "validity violated"},
		{"validity too long", runs, "notAfter-notBefore >= state.MaxLifetimeSeconds ||", "", ".", "TestSeeds", "validity violated"},
		{"entry backdated too far", runs, "notBefore+maxBackdateSeconds, ", "", ".", "TestSeeds", "deadline violated"},
		{"deadline too far ahead", runs, "|| entry.Deadline > now+maxDeadlineSeconds+signingMarginSeconds", "", sequencerTests, "TestEntriesWithTimes", "in the future"},
		{"no margin for signing", runs, "deadline < now+admissionMarginSeconds", "deadline < now", sequencerTests, "TestEntriesWithTimes", "no time left"},
		{"late signature ignored", deadlines, "checked.Deadline >= signedBy", "true", ".", "TestStopOfAllSequencers", "deadline violated"},
		{"revoked entry delivered", runs, "range found.Revoked", "range found.Revoked[:0]", ".", "TestStopOfAllSequencers", "deadline violated"},
		{"certification before the deadline check", "sequencer/certifier.go", "|| open.checkpoint.Size > checkedSize", "", ".", "TestLateEntryIsNot", "precedes the revocation"},
		{"stalled round never replaced", "sequencer/certifier.go", "case c.getOpenDuration() > c.config.Limits.MaxRoundDuration:", "case false:", ".", "TestOrdersOutlast", "there was time to sign"},
		{"signature never recorded", deadlines, "len(open) > 0 && c.loop", "false && c.loop", ".", "TestOrdersOutlast", "there was time to sign"},
		{"order failed although signed in time", "shard/submitter.go", "|| issuance.HasExpired(s.stampTime)", "|| issuance.Deadline < s.stampTime.Unix()", ".", "TestOrdersOutlast", "was signed in time"},
		{"delivered certificate revoked", deadlines, "max(c.checkedSize, c.state.GetCurrentLog().CertifiedSize)", "c.checkedSize", ".", "TestLongOutageRevokesNo", "revocation violated"},
		{"null entry before the margin", runs, "deadline < now+admissionMarginSeconds", "deadline < now+3*admissionMarginSeconds", ".", "TestWaitingEntryIsLogged", "became a null entry"},
		{
			"null entry without an order", "sequencer/state/runs.go", "m.appendEntries(logged, leafHashes)",
			"m.appendEntries(append(logged, mtc.NullEntry()), append(leafHashes, mtc.HashLeaf(mtc.NullEntry())))", ".", "TestLongOutageRevokesNo", "belongs to no failed order",
		},
		{"sequencer stamps with an unconfirmed clock", deadlines, "markUnavailable(s.loop.CheckClock())", "nil", ".", "TestSuspensionOfAll", "deadline violated"},
		{"run without the shard's time", runs, "now, run.Time,", "now, 0,", ".", "TestUndetectedClockStep", "I5 violated"},
		{"seal without a second clock", "sequencer/leadership.go", "reply.Time,", "0,", ".", "TestUndetectedClockStep", "timestamp violated"},
		{"shard stamps with an unconfirmed clock", shardTime, "l.loop.CheckClock(); err != nil", "l.loop.CheckClock(); false", ".", "TestShardWithAWrongClock", "I5 violated"},
		{"frontend's timestamps trusted", shardTime, "age > state.MaxTimestampAge || age < -state.MaxTimestampLead", "false", ".", "TestSeeds", "I5 violated"},
		{"shard's time follows the clock back", shardTime, "case now.After(l.stampTime):", "default:", shardTests, "TestStatusNeverGoesBack", "expected invalid"},
		{"orders outlive their era", "shard/state/time.go", "order.Era < m.Era", "false", shardTests, "TestStatusNeverGoesBack", "expected invalid"},
		{"no new era", shardTime, "l.stampTime.Sub(now) > state.MaxTimeFreeze", "false", shardTests, "TestIssuanceResumes", "expected pending"},
		{"stored server error as the answer", "api/shardapi/orders.go", "cause.Status >= http.StatusInternalServerError", "cause.Status > http.StatusInternalServerError", ".", "TestSeeds", "final answer violated"},
		{"null entries forgotten early", "sequencer/state/landmarks.go", "<= agedEnd", "<= max(agedEnd, mtc.NewSerial(logNumber+1, 0))", sequencerTests, "TestOutcomeOfNullEntries", "expected the null entry"},
		{"batch records deleted early", "sequencer/state/landmarks.go", "c.Time, recordRetentionSeconds)", "c.Time, 0)", sequencerTests, "TestBatchRecordsOutlastTheirOrders", "have expired 10 days after"},
		{"batch records deleted early, seeds", "sequencer/state/landmarks.go", "c.Time, recordRetentionSeconds)", "c.Time, 0)", ".", "TestAgingSeeds", "retention violated"},
		{"expired certificate delivered", "shard/submitter.go", "|| issuance.HasExpired(s.stampTime)", "", shardTests, "TestOrderFailsIfItsCertificate", "expected invalid"},
	}
}

func listRollbackMutations() []mutation {
	const history, restore = "sequencer/rollback_history.go", "sequencer/sequenceradmin/restore.go"
	const records = "sequencer/sealrecords.go"
	const seeds, sequencerTests = "TestRollbackSeeds", "../../sequencer"
	return []mutation{
		{"a restored history counts as checked", history, "id != 0 && id == s.state.GetCheckedHistoryID()", "id != 0 && s.state.GetCheckedHistoryID() != 0", ".", "TestCheckpointThat", "no fork violated"},
		{"a restored history counts as checked, random losses", history, "id != 0 && id == s.state.GetCheckedHistoryID()", "id != 0 && s.state.GetCheckedHistoryID() != 0", ".", seeds, "(no fork|I7) violated"},
		{"an override keeps the checked history", "sequencer/state/machine.go", "m.getEndSerial(), 0", "m.getEndSerial(), m.CheckedHistoryID", ".", "TestSnapshotAcrossAnOverride", "no leader has ruled out"},
		{"silent mirrors count as consent", history, "len(h.listAwaitedNodes()) == 0 &&", "h.hasReadersAndQuorum() &&", ".", "TestCheckpointThatOnlyAnUnresponsiveMirror", "no fork violated"},
		{"silent readers lose a revocation", history, "range h.readerErrors {", "range h.readerErrors[:0] {", ".", "TestRevocationThatOnlyAnUnresponsiveReader", "ready without the revocation"},
		{"silent readers count as consent", history, "range h.readerErrors {", "range h.readerErrors[:0] {", sequencerTests, "TestRestartedGroupWaitsForEveryReader", "ready without a response"},
		{"pending checkpoints ignored", "api/mirrorclient/pending.go", "mirrorapi.PathPendingCheckpoint, Timeout", "mirrorapi.PathStoredCheckpoint, Timeout", sequencerTests, "TestPendingCheckpointOfALaterLog", "has halted"},
		{"seals signed without a record", records, "sizes.Seal.Size <= r.getRecordedSize(log.Number)", "true", ".", "TestCheckpointThatNoMirror", "no fork violated"},
		{"seal records of mirrors ignored", history, "range trees {", "range trees[:0] {", sequencerTests, "TestMirrorsRecordTheSeal", "has halted"},
		{"seal records ignored", history, "h.checkRecordedSeals()", "h.seals = nil", sequencerTests, "TestCheckpointInFlight", "has halted"},
		{"no read after the record", records, "r.replica.Read(", "func(done func(error)) { done(nil) }(", ".", "TestLeaderOfALostGroup", "without its group"},
		{"mirror's floor never lowered", "mirror/minimumsize.go", "next.size = min(next.size, sealedSize)", "", ".", "TestMirrorMinimumSizesFollow", "liveness violated"},
		{"later logs ignored", history, "int(logNumber)-int(d.log.Number) >= maxQueriedLogs", "true", sequencerTests, "TestMirrorsRevealALostMove", "has halted"},
		{"closed logs ignored", "sequencer/rollback_closedlogs.go", "&& number > 1", "&& false", ".", "TestBackupWithAnUncommittedMove", "(events|I7) violated"},
		{"waiver replaces the quorum", history, "== 0 && h.hasMirrorQuorum()", "== 0 || len(h.waiver.MirrorIDs) > 0", sequencerTests, "TestWaiverDoesNotReplace", "expected a wait"},
		{"unconfirmed history needs only a quorum", history, "d.replica.IsHistoryConfirmed(checkedID) &&", "", sequencerTests, "TestRestartDuringASuspension", "ready without a response"},
		{"late seal records ignored", "sequencer/leader.go", "l.detector.history.checkRecordedSeals()", "", sequencerTests, "TestWaivedNodeThatReturns", "has halted"},
		{"log closed without its events", restore, "r.restoreEvents, r.restoreDeletions)", "r.restoreDeletions)", ".", seeds, "(events|I7|I5) violated"},
		{"uncommitted run kept", restore, "errors.Is(err, errForked) &&", "false &&", sequencerTests, "TestRestoreDiscardsUnsealed", "is not closed"},
		{"restored entries never claimed", "sequencer/state/runs.go", "m.UnclaimedCount > 0 && now < m.ClaimDeadline", "false", sequencerTests, "TestRecoveryAfterRollback", "order 720 is at"},
		{"lost entries logged again", "sequencer/state/runs.go", " || m.mayBeInLostHistory(entry, now)", "", ".", seeds, "I5 violated"},
		{"returned revocations not repeated", "reader/closedlogs.go", "event.IsDeferrable(certifiedEnd) {", "false {", sequencerTests, "TestReturnedReaderHasLost", "has the revocation"},
		{"events of another history kept", "reader/closedlogs.go", "if !progress.isMissingEvents {", "if true {", sequencerTests, "TestReturnedReaderWithoutARevocation", "ready without the revocation"},
	}
}

func listAllMutations() []mutation {
	return slices.Concat(listMutations(), listTimeMutations(), listRollbackMutations(), listRecoveryMutations(), listArchiveMutations(), listRoundMutations())
}
