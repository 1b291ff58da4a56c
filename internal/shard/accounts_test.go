package shard

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/testutil"
)

// The second claim arrives before, during and after the read and the commit of the first.
func TestOnlyOneOfConcurrentClaimsSucceeds(t *testing.T) {
	f := newFixture(t)
	for step := range 100 {
		thumbprint := shardapi.Thumbprint{byte(step)}
		var owners []shardapi.AccountID
		for number := range byte(2) {
			account := &shardapi.Account{ID: shardapi.AccountID{10: byte(1 + step), 11: number}, Thumbprint: thumbprint}
			request := &shardapi.ClaimRequest{Thumbprint: thumbprint, Claim: shardapi.KeyClaim{Account: account.ID}, NewAccount: account, IsChecked: true}
			shardapi.ClaimKey.Go(f.caller, request, time.Second, func(claim *shardapi.KeyClaim, err error) {
				testutil.RequireNoError(t, err)
				owners = append(owners, claim.Account)
			})
			f.environment.Run(time.Duration(step) * 100 * time.Microsecond)
		}
		f.environment.RunUntil(time.Minute, func() bool { return len(owners) == 2 })
		loser := owners[0]
		loser[11] ^= 1
		if account := call(f, shardapi.GetAccount, &shardapi.AccountRequest{ID: loser}).Account; owners[0] != owners[1] || account != nil {
			t.Fatalf("step %d: the owners are %v, and the other account is %+v", step, owners, account)
		}
	}
	if count := len(f.shard.leader.claimGroups); count != 0 {
		t.Errorf("%d keys have claims in progress, expected 0", count)
	}
}
