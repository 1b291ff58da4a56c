package shard

import (
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// The fixture's state stands for a backup of format version 2. The sequencer's copy has one outdated record, and later ones.
func TestBackupOfFormatVersion2GetsTheLaterAccountsOfItsCopy(t *testing.T) {
	f := newFixture(t)
	createAccount := func(number byte) *shardapi.Account {
		account := &shardapi.Account{ID: shardapi.AccountID{2: number}}
		call(f, shardapi.ClaimKey, &shardapi.ClaimRequest{Thumbprint: shardapi.Thumbprint{number}, Claim: shardapi.KeyClaim{Account: account.ID}, NewAccount: account})
		return account
	}
	addCopy := func(account *shardapi.Account) {
		f.accountCopy = append(f.accountCopy, sequencerapi.AccountRecord{Key: append([]byte("a"), account.ID[:]...), Value: rpc.Encode(account), Position: f.copyPosition})
	}
	outdated := createAccount(1)
	f.copyPosition.Term, f.copyPosition.Index = f.shard.replica.GetAppliedPosition()
	addCopy(outdated)
	outdated.Deactivated = true
	call(f, shardapi.UpdateAccount, outdated)
	later := createAccount(2)
	later.Deactivated = true
	f.shard.propose(state.CommandCertified, &state.CertifiedCommand{HistoryProgress: &state.HistoryProgress{CheckedHistoryID: f.shard.state.GetMetadata().CheckedHistoryID}}, func(error) {})
	f.environment.Run(time.Second)
	f.copyPosition.Index += 1000
	addCopy(later)
	addCopy(&shardapi.Account{ID: shardapi.AccountID{2: 3}, Deactivated: true})

	f.restartShard()
	if status := f.shard.replica.Status(); status.Leader || !strings.HasSuffix(status.Reason, raftgroup.OverrideAdvice) {
		t.Fatalf("the status is %+v, expected a request for an override", status)
	}
	f.shard.replica.OverrideRestartRule()
	for range 2 { // The copy is compared only once.
		f.environment.Run(5 * time.Second)
		for number := range byte(3) {
			if account := call(f, shardapi.GetAccount, &shardapi.AccountRequest{ID: shardapi.AccountID{2: number + 1}}).Account; account == nil || !account.Deactivated {
				t.Fatalf("account %d is %+v, expected a deactivated one", number+1, account)
			}
		}
		f.restartShard()
	}
}

// restartShard returns once the shard has had time to give up on its archive.
func (f *fixture) restartShard() {
	f.machine.Kill()
	f.machine.Start()
	f.environment.Run(10 * time.Second)
}

func TestRestartedShardNeedsItsArchiveOrTheSequencer(t *testing.T) {
	for name, test := range map[string]struct {
		positionError                      error
		isArchiveDown                      bool
		isAccountExpected, isOrderExpected bool
	}{
		"archive down":     {nil, true, true, true},
		"sequencer down":   {rpc.ErrUnavailable, false, true, true},
		"sequencer halted": {rpc.ErrOverloaded, false, false, true},
		"both down":        {rpc.ErrUnavailable, true, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.archive = simenv.NewArchiveServer()
			f.restartShard()
			f.createOrder("a.test")
			f.positionError, f.archive.IsDown = test.positionError, test.isArchiveDown
			f.restartShard()
			_, accountErr := tryCall(f, shardapi.GetAccount, &shardapi.AccountRequest{ID: testAccount})
			_, orderErr := tryCall(f, shardapi.CreateOrder, f.newOrderRequest("b.test"))
			if (accountErr == nil) != test.isAccountExpected || (orderErr == nil) != test.isOrderExpected {
				t.Errorf("GetAccount and CreateOrder give the errors %v and %v, expected %+v", accountErr, orderErr, test)
			}
			f.positionError = nil
			call(f, shardapi.GetAccount, &shardapi.AccountRequest{ID: testAccount})
		})
	}
}

func TestShardThatRestartsWhileTheSequencerLosesALogWaitsForOverride(t *testing.T) {
	f := newFixture(t)
	f.archive = simenv.NewArchiveServer()
	f.restartShard()
	requireServingAfterRestart := func(isExpected bool) {
		t.Helper()
		f.restartShard()
		_, err := tryCall(f, shardapi.GetAccount, &shardapi.AccountRequest{ID: testAccount})
		if reason := f.shard.replica.Status().Reason; (err == nil) != isExpected || strings.HasSuffix(reason, raftgroup.OverrideAdvice) == isExpected {
			t.Fatalf("after the loss of log %d, GetAccount gives the error %v, and the reason is %q", f.lostLogNumber, err, reason)
		}
	}
	f.lostLogNumber = 1
	f.environment.Run(2 * lostLogInterval)
	requireServingAfterRestart(true)

	f.lostLogNumber = 2
	requireServingAfterRestart(false)
	requireServingAfterRestart(false)
	f.shard.replica.OverrideRestartRule()
	f.environment.Run(5 * time.Second)
	requireServingAfterRestart(true)
}
