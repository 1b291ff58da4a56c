package shard

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// finalizeWithRealEntry returns an order with an entry in the backlog, and the hash of its key.
func (f *fixture) finalizeWithRealEntry(name string, accountKeyHash mtc.Hash) (_ *shardapi.Order, keyHash [sha256.Size]byte) {
	policy := testutil.Must(profile.New(profile.Config{CAID: testutil.Must(mtc.ParseTrustAnchorID("32473.1")), AllowedSuffixes: []string{"test"}}))
	order, key := f.createReadyOrder(name), testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	publicKeyInfo, request := testutil.Must(x509.MarshalPKIXPublicKey(key.Public())), f.newFinalizeRequest(order, shardapi.FinalizationSequenced, name)
	issuance := &request.Issuance
	issuance.Entry = testutil.Must(policy.BuildEntry("", order.Identifiers, publicKeyInfo, f.getTime()))
	issuance.LeafHash, issuance.AccountKeyHash = mtc.HashLeaf(issuance.Entry), accountKeyHash
	call(f, shardapi.FinalizeOrder, request)
	return order, sha256.Sum256(publicKeyInfo)
}

func (f *fixture) blockName(name string) {
	call(f, shardapi.StoreRules, &shardapi.StoreRulesRequest{List: shardapi.RuleList{Version: 1, Rules: []shardapi.Rule{{Kind: shardapi.RuleBlockedName, Subject: name}}}})
}

func TestReturningShardWaitsForTheRulesThatItHasMissed(t *testing.T) {
	f := newFixture(t)
	f.stalled = true
	order, _ := f.finalizeWithRealEntry("bank.test", mtc.Hash{})
	f.machine.Kill()
	f.environment.Run(time.Minute)
	f.stalled = false
	f.machine.Start()
	call(f, shardapi.GetAccount, &shardapi.AccountRequest{WithDiversions: true, RuleVersion: 1})
	f.environment.Run(time.Second)
	f.blockName("bank.test")
	f.environment.Run(10 * time.Second)
	f.checkStatus(order, acme.StatusInvalid)
}

func (f *fixture) findBlockedEntry(name string, start shardapi.Position) *shardapi.BlockedEntryReply {
	return call(f, shardapi.FindBlockedEntry, &shardapi.BlockedEntryRequest{Rules: []shardapi.Rule{{Kind: shardapi.RuleBlockedName, Subject: name}}, Start: start})
}

func TestBlockedEntryOnItsWayToTheSequencerIsReportedUntilItsOutcome(t *testing.T) {
	f := newFixture(t)
	f.linkIdleTime = f.shard.loop.Monotonic() + time.Minute // as for a paused sequencer
	order, _ := f.finalizeWithRealEntry("bank.test", mtc.Hash{})
	later, _ := f.finalizeWithRealEntry("later.test", mtc.Hash{})
	f.environment.Run(time.Second)
	f.blockName("bank.test")
	for sequence, expected := range []*shardapi.Order{order, later} {
		reply := f.findBlockedEntry(expected.Identifiers[0].Value, shardapi.Position{})
		if reply.Order == nil || *reply.Order != expected.ID || reply.Next.Sequence != uint64(sequence) {
			t.Errorf("the reply is %+v, expected order %s with sequence number %d", reply, expected.ID, sequence)
		}
	}
	checkEmpty := func(reply *shardapi.BlockedEntryReply) {
		t.Helper()
		if *reply != (shardapi.BlockedEntryReply{}) {
			t.Errorf("the reply is %+v, expected the end of the backlog", reply)
		}
	}
	checkEmpty(f.findBlockedEntry("other.test", shardapi.Position{}))
	checkEmpty(f.findBlockedEntry("bank.test", shardapi.Position{Sequence: 1}))
	f.environment.Run(3 * time.Minute)
	f.checkStatus(order, acme.StatusValid)
	checkEmpty(f.findBlockedEntry("bank.test", shardapi.Position{}))
}

func TestBlockAppliesToTheBacklog(t *testing.T) {
	f := newFixture(t)
	f.stalled = true
	accountKeyHash := mtc.Hash{1}
	byName, _ := f.finalizeWithRealEntry("www.bank.test", mtc.Hash{})
	byKey, keyHash := f.finalizeWithRealEntry("key.test", mtc.Hash{})
	byAccountKey, _ := f.finalizeWithRealEntry("account.test", accountKeyHash)
	allowed, _ := f.finalizeWithRealEntry("allowed.test", mtc.Hash{})
	call(f, shardapi.StoreRules, &shardapi.StoreRulesRequest{List: shardapi.RuleList{Version: 1, Rules: []shardapi.Rule{
		{Kind: shardapi.RuleBlockedName, Subject: "bank.test"},
		{Kind: shardapi.RuleBlockedKey, Subject: hex.EncodeToString(keyHash[:])},
		{Kind: shardapi.RuleBlockedKey, Subject: hex.EncodeToString(accountKeyHash[:])},
	}}})
	f.environment.Run(time.Second)
	f.stalled = false
	f.environment.Run(10 * time.Second)
	for _, order := range []*shardapi.Order{byName, byKey, byAccountKey} {
		f.checkStatus(order, acme.StatusInvalid)
	}
	f.checkStatus(allowed, acme.StatusValid)
}

func TestSearchForABlockedEntryContinuesAfterAFullPage(t *testing.T) {
	f := newFixture(t)
	f.stalled = true
	for index := range searchPageEntries {
		f.finalize(f.createReadyOrder(fmt.Sprint("a", index, ".test")), "key")
	}
	order, _ := f.finalizeWithRealEntry("bank.test", mtc.Hash{})
	reply := f.findBlockedEntry("bank.test", shardapi.Position{})
	if reply.Order != nil || reply.Next == nil {
		t.Fatalf("the first reply is %+v, expected only the next position", reply)
	}
	if reply = f.findBlockedEntry("bank.test", *reply.Next); reply.Order == nil || *reply.Order != order.ID {
		t.Errorf("the second reply is %+v, expected order %s", reply, order.ID)
	}
}

func TestSearchForABlockedEntryCanSkipOnlyThoseThatAreLogged(t *testing.T) {
	f := newFixture(t)
	f.withholdsOutcomes = true
	logged, _ := f.finalizeWithRealEntry("a.bank.test", mtc.Hash{})
	f.environment.Run(time.Second)
	f.stalled = true
	unlogged, _ := f.finalizeWithRealEntry("b.bank.test", mtc.Hash{})
	f.environment.Run(20 * time.Second)
	for index, expected := range []*shardapi.Order{logged, unlogged} {
		request := &shardapi.BlockedEntryRequest{Rules: []shardapi.Rule{{Kind: shardapi.RuleBlockedName, Subject: "bank.test"}}, SkipsLogged: index == 1}
		if reply := call(f, shardapi.FindBlockedEntry, request); reply.Order == nil || *reply.Order != expected.ID {
			t.Errorf("with SkipsLogged %t the reply is %+v, expected order %s", request.SkipsLogged, reply, expected.ID)
		}
	}
}

// `incident create` waits until LoggedCount has reached FinalizedCount.
func TestProgressCountsLoggedEntriesDuringAMirrorOutage(t *testing.T) {
	f := newFixture(t)
	f.withholdsOutcomes = true
	f.finalizeWithRealEntry("site.test", mtc.Hash{})
	f.environment.RunUntil(time.Minute, func() bool { return len(f.leaves) > 0 })
	f.stalled = true
	f.finalizeWithRealEntry("unlogged.test", mtc.Hash{})
	checkLoggedCount := func(state string, expected uint64) {
		f.environment.Run(15 * time.Second)
		if progress := testutil.Must(f.shard.readProgress(&shardapi.ProgressRequest{})); progress.LoggedCount != expected {
			t.Errorf("%s, %d of %d entries count as logged, expected %d", state, progress.LoggedCount, progress.FinalizedCount, expected)
		}
	}
	checkLoggedCount("during the outage", 1)
	f.restartShard()
	checkLoggedCount("after a restart of the shard", 1)
	f.leaves = nil
	checkLoggedCount("after a rollback of the sequencer", 0)
}
