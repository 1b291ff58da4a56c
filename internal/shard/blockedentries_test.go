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

func TestKnownIssueBlockMissesARunOnItsWayToTheSequencer(t *testing.T) {
	f := newFixture(t)
	f.linkIdleTime = f.shard.loop.Monotonic() + time.Minute // as for a paused sequencer
	order, _ := f.finalizeWithRealEntry("bank.test", mtc.Hash{})
	f.environment.Run(time.Second)
	f.blockName("bank.test")
	f.environment.Run(3 * time.Minute)
	var violation error
	if status := call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID}).State.CurrentStatus(); status != acme.StatusInvalid {
		violation = fmt.Errorf("the order for a blocked name is %s", status)
	}
	testutil.ExpectFailure(t, violation, "the order for a blocked name is valid")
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
