//go:build mutation

package simulation

import (
	"bytes"
	"encoding/json/v2"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// mutation breaks one file below internal/. It reaches the compiler only through an overlay.
type mutation struct {
	name, file, original, replacement string
	// testPackage and testName, which may end with flags, select the test that must fail, with output that matches expected.
	testPackage, testName, expected string
}

func listMutations() []mutation {
	const (
		joinRule   = "\tif rule.atFloor {\n\t\treturn\n\t}\n"
		joinAtOnce = "\tif !rule.hasFloor {\n\t\trule.hasFloor = true\n\t\ts.startNode()\n\t}\n" + joinRule
		raftTests  = "../../raftgroup"
	)
	return slices.Concat(listTimeMutations(), listRoundMutations(), listMembershipMutations(), listKeyMutations(), []mutation{
		{
			"signing before the seal commit", "sequencer/leader_seal.go", "l.schedule.addSeal(now, log.Size-log.Seal.Size, l.loop.IsCPUScarce())",
			`early := *proposed
			early.Timestamp = uint64(l.loop.Now().Unix())
			_, _ = l.signSeal(l.log, early, log.CertifiedSize, sequencerapi.CoverBatch)
			l.schedule.addSeal(now, log.Size-log.Seal.Size, l.loop.IsCPUScarce())`,
			".", "TestSeeds", "I1 violated",
		},
		{
			"sealing without confirmation", "sequencer/leader_seal.go", "l.confirmRoot(tree, func(err error) {",
			"func(done func(error)) { done(nil) }(func(err error) {", ".", "TestSeeds", "I2 violated",
		},
		{
			"missing mirror fsync", "mirror/cosign.go", "if err := store.Sync(); err != nil {", "if err := store.Err(); err != nil {",
			".", "TestSeeds", "I3 violated",
		},
		{"quorum of 2", "sequencer/policy.go", "count >= c.MirrorQuorum", "count >= 2", ".", "TestSeeds", "I4 violated"},
		{
			"repeated run appended again", "sequencer/machine_runs.go", "min(added.FirstSequence-run.FirstSequence, uint64(len(run.Entries)))", "0",
			".", "TestSeeds", "I5 violated",
		},
		{
			"no admission limit", "sequencer/handlers.go", "l.checkAdmission()); err != nil {", "l.checkAdmission()); err != nil && !l.check.passed {", ".", "TestBacklogIsBounded", "I6 violated",
		},
		{
			"admission ignores proposed runs", "sequencer/leader.go", "log.Size + l.proposedEntryCount - ", "log.Size - ",
			".", "TestBacklogIsBoundedExactly", "were accepted",
		},
		{"restart rule removed", "raftgroup/restart.go", joinRule, joinAtOnce, ".", "TestSeeds", " violated"},
		{"restart rule removed, erased replica", "raftgroup/restart.go", joinRule, joinAtOnce, ".", "TestErasedReplica", "leads without the committed entries"},
		{"restart rule removed, paused leader", "raftgroup/restart.go", joinRule, joinAtOnce, raftTests, "TestRolledBackReplica", "error = <nil>"},
		{
			"floor from all but one replica", "raftgroup/restart.go", "\tif rule.queries == nil || !rule.overridden",
			"if silent := s.listSilentPeers(); len(silent) == 1 && rule.queries != nil {\nrule.queries[silent[0]].report = s.makeReport()\n}\nif rule.queries == nil || !rule.overridden", raftTests, "TestAcknowledgmentDelayed", "lacks a committed command",
		},
		{
			"no new term after a restart", "raftgroup/restart.go", "max(s.hardState.Term, highest.Term)+1", "max(s.hardState.Term, highest.Term)",
			raftTests, "TestStaleMatchIndex", "applied its uncommitted tail",
		},
		{
			"floor never lowered", "raftgroup/restart.go", "if highest.Last.compare(rule.floor) < 0 {", "if false {",
			raftTests, "TestFloorIsLowered", "timeout of",
		},
		{
			"votes below the floor", "raftgroup/restart.go", "return position{m.GetLogTerm(), m.GetIndex()}.compare(s.restart.floor) >= 0", "return true",
			raftTests, "TestReplicaBelowItsFloor", "lacks a committed command",
		},
		{
			"floor from a majority of empty disks", "raftgroup/dataloss.go", "len(emptyIDs) > replicaCount/2", "len(emptyIDs) > replicaCount",
			".", "TestMajorityOfErasedReplicas", "leads without an override",
		},
		{
			"shard ignores the sequencer's position", "shard/history.go", "cmp.Compare(logged.NextSequence, own.Next)", "0",
			".", "TestShardWithOnly", "leads without an override",
		},
		{
			"read without confirmation", "raftgroup/replica.go", "err = r.session.enqueueRead(done)", "r.config.Loop.Post(func() { done(nil) })",
			".", "TestDeposedShardLeader", "expected a refusal",
		},
		{
			"chunks of two snapshots", "raftgroup/download.go", "received.AppliedIndex != d.appliedIndex", "false",
			raftTests, "TestSnapshotIsNotMixed", "has commands",
		},
		{"missing fsync of ingested files", "writebuffer/flush.go", "f.file.SyncData()", "nil", raftTests, "TestFailedBufferFlush", "corrupt"},
		{"replacement expires before its order", "shard/hashindex.go", ", s.metadata.NewestReplacedTime)", ")", "../../shard", "TestReplacementLasts", "expected false"},
		{
			"missing Raft fsync", "raftgroup/logwriter.go", "return w.file.SyncData()", "return nil", ".", "TestSeeds", "I[157] violated",
		},
	})
}

func listMembershipMutations() []mutation {
	const membership, restart, raftTests = "raftgroup/membership.go", "raftgroup/restart.go", "../../raftgroup"
	return []mutation{
		{"floor from the initial voters", restart, "Last = s.findHighestPosition(s.getVoters())", "Last = s.findHighestPosition(s.config.InitialVoters)", ".", "TestSeeds -seeds=400", "I7 violated"},
		{"voters straight from the file", membership, "cmp.Or(s.hardState.Membership.Voters, s.config.InitialVoters)", "s.replica.getTarget()", ".", "TestSeeds -seeds=400", "I7 violated"},
		{"standby replicas never awaited", restart, "awaited |= s.replica.listed", "", raftTests, "TestReusedNumbers", "lacks a committed command"},
		{"membership not stored", "raftgroup/logrecord.go", "len(r.data) > 1", "false", raftTests, "TestMembershipSurvives", "timeout of"},
		{"vote for a removed replica", membership, "raft.IsResponseMsg(m.GetType()) ||", "true ||", raftTests, "TestRemovedReplica", "has voted for replica 1"},
		{"change without the others' agreement", membership, "|| peer.target != target", "", raftTests, "TestChangeWaits", "expected 3 voters"},
	}
}

func listKeyMutations() []mutation {
	return []mutation{
		{"entry logged under another CA", "sequencer/machine_runs.go", "entry.CAIndex != sequencerapi.FindCAIndex(m.getLogNumber())", "false", ".", "TestSeeds", "issuer violated"},
		{"order fails when the CA changes", "shard/state_reopen.go", "issuance.CAIndex == uint8(ca) ||", "ca < 255 ||", ".", "TestSeeds", "I5 violated"},
		{"log closed with uncertified entries", "sequencer/machine_recovery.go", ".Size == m.getCurrentLog().Size", ".Size >= 0", ".", "TestSeeds", "(I5|liveness) violated"},
		{"successor's log signed by the former CA", "sequencer/leader_round.go", "ca.signer.SignCheckpoint", "l.authorities[0].signer.SignCheckpoint", ".", "TestSeeds", "I1 violated"},
	}
}

func listRoundMutations() []mutation {
	const rounds, offers = "sequencer/leader_round.go", "sequencer/leader_offers.go"
	return []mutation{
		{"earlier round published with the last root", "sequencer/machine.go", "Root: sealed.Root,", "Root: log.Seal.Root,", ".", "TestSeeds", "I1 violated"},
		{"cosignatures counted for another round", "sequencer/leader_upload.go", "r.checkpoint.Size == result.Size && r.getTarget().Subtrees == result.Subtrees", "true", ".", "TestSeeds", "I4 violated"},
		{"cosignatures of a replaced round counted", "sequencer/leader_upload.go", " && r.getTarget().Subtrees == result.Subtrees", "", ".", "TestRoundThatAQuorum", "I4 violated"},
		{"lost round never replaced", rounds, "slices.ContainsFunc(open[1:], isComplete) && !isComplete(open[0])", "false && isComplete(open[0])", ".", "TestRoundThatAQuorum", "(expected at most|waiting until all orders)"},
		{"no bound on open rounds", rounds, " || len(open) >= maxOpenRounds", "", ".", "TestOpenRoundsAreBounded", "expected 3"},
		{"rounds never overlap", rounds, "!isOutdated && !isReplacement", "false", ".", "TestRoundsOverlap", "expected at least"},
		{"overlap with an outdated node", rounds, "!isOutdated && !isReplacement", "!isReplacement", ".", "TestSeeds -seeds=400", "compatibility violated"},
		{"single subtree with an outdated node", rounds, "cover = sequencerapi.CoverWithPair", "cover = sequencerapi.CoverBatch", ".", "TestSeeds", "compatibility violated"},
		{"standby mirrors ignore a late quorum", offers, "min(standbyDeadline, offer.time+standbyInterval)", "min(standbyDeadline, time.Hour) * 0 + offer.time + standbyInterval", ".", "TestStandbyMirrors", "expected at most"},
		{"standby mirrors never catch up", offers, "offer.time+standbyInterval", "offer.time+time.Hour", ".", "TestStandbyMirrors", "expected all"},
	}
}

func listTimeMutations() []mutation {
	const (
		deadlines, shardTime       = "sequencer/leader_deadlines.go", "shard/leader_time.go"
		sequencerTests, shardTests = "../../sequencer", "../../shard"
	)
	return []mutation{
		{"post-dated entry", deadlines, "notBefore > now ||", "", ".", "TestSeeds", "validity violated"},
		{"validity too long", deadlines, "notAfter-notBefore >= maxLifetimeSeconds ||", "", ".", "TestSeeds", "validity violated"},
		{"entry backdated too far", deadlines, "notBefore+maxBackdateSeconds, ", "", ".", "TestSeeds", "deadline violated"},
		{"deadline too far ahead", deadlines, "|| entry.Deadline > now+maxDeadlineSeconds+signingMarginSeconds", "", sequencerTests, "TestEntriesWithTimes", "in the future"},
		{"no margin for signing", deadlines, "deadline < now+admissionMarginSeconds", "deadline < now", sequencerTests, "TestEntriesWithTimes", "no time left"},
		{"late signature ignored", deadlines, "checked.Deadline >= signedBy", "true", ".", "TestStopOfAllSequencers", "deadline violated"},
		{"revoked entry delivered", "sequencer/handlers.go", "range found.revoked", "range found.revoked[:0]", ".", "TestStopOfAllSequencers", "deadline violated"},
		{"certification before the deadline check", "sequencer/leader_round.go", "|| l.getCheckedSize() < size", "", ".", "TestStopOfAllSequencers", "deadline violated"},
		{"stalled round never replaced", "sequencer/leader_seal.go", "&& !isStalled", "&& (!isStalled || true)", ".", "TestOrdersOutlast", "there was time to sign"},
		{"signature never recorded", deadlines, "l.machine.CheckedSerial < checked &&", "false &&", ".", "TestOrdersOutlast", "there was time to sign"},
		{"late claim after a restore", deadlines, "m.UnclaimedCount > 0 &&", "false &&", sequencerTests, "TestRestoredEntry", "true if not"},
		{"sequencer stamps with an unconfirmed clock", deadlines, "markUnavailable(s.loop.CheckClock())", "nil", ".", "TestSuspensionOfAll", "deadline violated"},
		{"run without the shard's time", deadlines, "now, run.Time,", "now, 0,", ".", "TestUndetectedClockStep", "I5 violated"},
		{"seal without a second clock", "sequencer/leader_seal.go", "reply.Time,", "0,", ".", "TestUndetectedClockStep", "timestamp violated"},
		{"shard stamps with an unconfirmed clock", shardTime, "l.loop.CheckClock(); err != nil", "l.loop.CheckClock(); false", ".", "TestShardWithAWrongClock", "I5 violated"},
		{"frontend's timestamps trusted", shardTime, "age > maxTimestampAge || age < -maxTimestampLead", "false", ".", "TestSeeds", "I5 violated"},
		{"shard's time follows the clock back", shardTime, "case now.After(l.stampTime):", "default:", shardTests, "TestStatusNeverGoesBack", "expected invalid"},
		{"orders outlive their era", "shard/state_expiry.go", "order.Era < m.Era", "false", shardTests, "TestStatusNeverGoesBack", "expected invalid"},
		{"no new era", shardTime, "l.stampTime.Sub(now) > maxTimeHold", "false", shardTests, "TestIssuanceResumes", "expected pending"},
		{"stored server error as the answer", "shard/shardapi/orders.go", "cause.Status >= http.StatusInternalServerError", "cause.Status > http.StatusInternalServerError", ".", "TestSeeds", "final answer violated"},
		{"null entries forgotten early", "sequencer/machine_landmarks.go", "evidenceRetentionSeconds != 0", "false", sequencerTests, "TestOutcomeOfNullEntries", "expected the null entry"},
		{"forbidden authorization reused", "shard/state_control.go", "!source.validations[id.Index].IsForbidden", "true", shardTests, "TestAuthorizationThatCAA", "the order reuses"},
		{"expired certificate delivered", "shard/submitter.go", "|| issuance.HasExpired(s.stampTime)", "", shardTests, "TestOrderFailsIfItsCertificate", "expected invalid"},
	}
}

func TestMutationsAreDetected(t *testing.T) {
	for _, m := range listMutations() {
		t.Run(m.name, func(t *testing.T) {
			arguments := []string{"test", "-vet=off", "-timeout=5m", "-overlay", writeOverlay(t, m), m.testPackage, "-run"}
			command := exec.CommandContext(t.Context(), "go", append(arguments, strings.Fields("^"+m.testName)...)...)
			output, err := command.CombinedOutput()
			matches := regexp.MustCompile(".*"+m.expected+".*").FindAll(output, -1)
			if err == nil || len(matches) == 0 {
				t.Fatalf("%s ended with error %v, expected a failure with %q:\n%s", m.testName, err, m.expected, output[max(len(output)-3000, 0):])
			}
			t.Logf("%s failed %d times, first with: %.200s", m.testName, len(matches), bytes.TrimSpace(matches[0]))
		})
	}
}

func writeOverlay(t *testing.T, m mutation) (overlayPath string) {
	path, pathErr := filepath.Abs(filepath.Join("..", "..", m.file))
	source, readErr := os.ReadFile(path)
	if count := bytes.Count(source, []byte(m.original)); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once (error: %v)", path, m.original, count, errors.Join(pathErr, readErr))
	}
	mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: mutatedPath}})
	mutated := bytes.Replace(source, []byte(m.original), []byte(m.replacement), 1)
	if err := errors.Join(err, os.WriteFile(mutatedPath, mutated, 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		t.Fatal(err)
	}
	return overlayPath
}
