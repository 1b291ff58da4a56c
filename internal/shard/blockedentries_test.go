package shard

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestBlockAppliesToTheBacklog(t *testing.T) {
	f := newFixture(t)
	f.stalled = true
	policy := testutil.Must(profile.New(profile.Config{CAID: testutil.Must(mtc.ParseTrustAnchorID("32473.1")), AllowedSuffixes: []string{"test"}}))
	finalize := func(name string, accountKeyHash mtc.Hash) (_ *shardapi.Order, keyHash [sha256.Size]byte) {
		order, key := f.createReadyOrder(name), testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		publicKeyInfo, request := testutil.Must(x509.MarshalPKIXPublicKey(key.Public())), f.newFinalizeRequest(order, shardapi.FinalizationSequenced, name)
		issuance := &request.Issuance
		issuance.Entry = testutil.Must(policy.BuildEntry("", order.Identifiers, publicKeyInfo, f.getTime()))
		issuance.LeafHash, issuance.AccountKeyHash = mtc.HashLeaf(issuance.Entry), accountKeyHash
		call(f, shardapi.FinalizeOrder, request)
		return order, sha256.Sum256(publicKeyInfo)
	}
	accountKeyHash := mtc.Hash{1}
	byName, _ := finalize("www.bank.test", mtc.Hash{})
	byKey, keyHash := finalize("key.test", mtc.Hash{})
	byAccountKey, _ := finalize("account.test", accountKeyHash)
	allowed, _ := finalize("allowed.test", mtc.Hash{})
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
