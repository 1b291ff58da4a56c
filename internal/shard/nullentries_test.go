package shard

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// Once an entry is pruned, frontends take evidence and renewal information from the reply to GetIssuance.
func TestRecordsOfTheFirstReleaseAreComparedWithTheLog(t *testing.T) {
	f := newFixture(t)
	f.stalled, f.withholdsOutcomes = true, true
	for _, name := range []string{"pruned.test", "late.test", "timely.test"} {
		f.finalize(f.createReadyOrder(name), "key")
	}
	f.leaves, f.prunedCount = []mtc.Hash{{}, mtc.HashLeaf(mtc.NullEntry()), {}}, 1 // An expired certificate has the zero hash.
	// The first release's command has no NullSequences.
	command := &state.CertifiedCommand{Spans: []state.Span{{Count: 3, FirstSerial: mtc.NewSerial(1, 0)}}}
	f.machine.Process().Post(func() {
		f.shard.propose(state.CommandCertified, command, func(err error) { testutil.RequireNoError(t, err) })
	})
	f.environment.Run(time.Second)
	checkRecords := func(expected ...string) {
		t.Helper()
		for sequence := range expected {
			for _, reply := range []*shardapi.IssuanceReply{
				call(f, shardapi.GetIssuance, &shardapi.Position{Sequence: uint64(sequence)}),
				call(f, shardapi.FindIssuance, &shardapi.SerialRequest{Serial: mtc.NewSerial(1, uint64(sequence))}),
			} {
				if (reply.Issuance == nil) != (expected[sequence] == "null") || reply.IsUnverified != (expected[sequence] == "unverified") {
					t.Errorf("the reply for sequence number %d is %+v, expected %s", sequence, reply, expected[sequence])
				}
			}
		}
	}
	f.machine.CutPower()
	f.machine.Start()
	f.environment.Run(time.Minute)
	checkRecords("unverified", "unverified", "unverified")
	f.stalled, f.withholdsOutcomes = false, false
	f.issueOrder()
	f.environment.Run(time.Minute)
	checkRecords("unverified", "null", "verified", "verified")
}

func TestValidIssuanceNeedsAValidOrderWithItsSerial(t *testing.T) {
	f := newFixture(t)
	f.withholdsOutcomes = true
	valid, revoked := f.createReadyOrder("valid.test"), f.createReadyOrder("revoked.test")
	f.finalize(valid, "key")
	f.finalize(revoked, "key")
	f.environment.Run(time.Second)
	checkRecord := func(sequence, index uint64, expected bool) {
		t.Helper()
		request := &shardapi.ValidIssuanceRequest{Position: shardapi.Position{Sequence: sequence}, Serial: mtc.NewSerial(1, index)}
		if reply := call(f, shardapi.GetValidIssuance, request); (reply.Issuance != nil) != expected {
			t.Errorf("the reply for sequence number %d and index %d is %+v, expected a record: %t", sequence, index, reply, expected)
		}
	}
	checkRecord(0, 0, false)
	f.leaves[1], f.withholdsOutcomes = mtc.Hash{}, false
	f.environment.Run(time.Second)
	checkRecord(0, 0, true)
	checkRecord(0, 1, false)
	checkRecord(1, 1, false)
	checkRecord(2, 2, false)
}
