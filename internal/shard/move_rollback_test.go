package shard

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// rollbackAccountCount makes an import take several pages.
const rollbackAccountCount = 4 * movePageRecordCount

// newRollbackFixture returns the fixtures of addSuccessor, with accounts on the source and a latency that separates the pages.
func newRollbackFixture(t *testing.T) (f, successor, peer *fixture) {
	f = newFixture(t)
	successor, peer = f.addSuccessor()
	f.createNumberedAccounts(rollbackAccountCount)
	f.world.Network.Latency = 5 * time.Millisecond
	return f, successor, peer
}

// waitForPartialImport returns once the successor has more than minCount records, but not all.
func (f *fixture) waitForPartialImport(minCount uint64) {
	f.Helper()
	progress := new(shardapi.ImportProgress)
	for deadline := f.world.Elapsed() + time.Minute; progress.RecordCount <= minCount && f.world.Elapsed() < deadline; {
		progress = call(f, shardapi.GetImport, &shardapi.ImportQuery{})
	}
	if progress.IsComplete || progress.RecordCount <= minCount {
		f.Fatalf("the import is %+v, expected an incomplete one with more than %d records", progress, minCount)
	}
}

func (f *fixture) restartFromDisk(disk *simenv.Disk) {
	f.machine.Kill()
	f.machine.Disk = disk
	f.machine.Start()
}

func (f *fixture) getNumberedAccount(number int) *shardapi.Account {
	return call(f, shardapi.GetAccount, &shardapi.AccountRequest{ID: newClaimRequest(number).Claim.Account}).Account
}

func newContactUpdate(number int) *shardapi.Account {
	account := newClaimRequest(number).NewAccount
	account.Contact = []string{"updated"}
	return account
}

func TestImportStartsAgainAfterARollbackOfItsSource(t *testing.T) {
	for _, test := range []struct {
		isStarted, isOverridden bool
		lostUpdateCount         int
		importedCount           uint64
	}{
		{false, false, 0, rollbackAccountCount},
		{false, true, 0, rollbackAccountCount},
		{true, false, 0, rollbackAccountCount},
		{true, true, 0, rollbackAccountCount},
		{true, true, 3500, 3 * rollbackAccountCount}, // The cursor is in the journal, beyond its end after the rollback.
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f, successor, peer := newRollbackFixture(t)
			f.getNumberedAccount(0) // The leader checks the import, so that it serves while the successor is down.
			successor.machine.Kill()
			if test.isStarted {
				call(peer, shardapi.StartMove, &rpc.Empty{})
			}
			oldDisk := f.machine.Disk.Clone()
			call(f, shardapi.ClaimKey, newClaimRequest(rollbackAccountCount))
			call(f, shardapi.UpdateAccount, newContactUpdate(1))
			call(f, shardapi.ChangeOverride, &shardapi.OverrideChange{Override: shardapi.Override{Count: 1}, Version: 1})
			call(peer, shardapi.StartMove, &rpc.Empty{})
			for number := 10; number < 10+test.lostUpdateCount; number++ {
				shardapi.UpdateAccount.Go(f.caller, newContactUpdate(number), time.Minute, func(*shardapi.AccountReply, error) {})
			}
			f.world.Run(time.Second)
			successor.machine.Start()
			successor.waitForPartialImport(test.importedCount)

			successor.hasSuccessor = false // It refuses pages, so that the source cannot seal before the updates.
			f.restartFromDisk(oldDisk)
			f.getNumberedAccount(0)
			if test.isOverridden {
				f.shard.Replica().OverrideFloor()
			}
			// Without lostUpdateCount, the journal of a started move gets as many records as the lost one.
			for number := 2; number < 8; number++ {
				call(f, shardapi.UpdateAccount, newContactUpdate(number))
			}
			successor.hasSuccessor = true
			call(peer, shardapi.StartMove, &rpc.Empty{})
			successor.waitForImport()

			for number := range 12 {
				account := successor.getNumberedAccount(number)
				if isUpdated := number >= 2 && number < 8; account == nil || isUpdated != (len(account.Contact) > 0) {
					t.Errorf("the successor has %+v for number %d, expected an account with isUpdated = %v", account, number, isUpdated)
				}
			}
			if account := successor.getNumberedAccount(rollbackAccountCount); account != nil {
				t.Errorf("the successor has the account %+v, which the source has lost", account)
			}
			if list := call(successor, shardapi.ListOverrides, &shardapi.OverridesRequest{}); len(list.Overrides) > 0 {
				t.Errorf("the successor has the overrides %+v, which the source has lost", list.Overrides)
			}
		})
	}
}

func TestRolledBackSuccessorServesNoMovedRecordUntilItHasImportedAgain(t *testing.T) {
	for _, isPartial := range []bool{false, true} {
		t.Run(fmt.Sprint("isPartial=", isPartial), func(t *testing.T) {
			f, successor, peer := newRollbackFixture(t)
			oldDisk := successor.machine.Disk.Clone()
			call(peer, shardapi.StartMove, &rpc.Empty{})
			if isPartial {
				successor.waitForPartialImport(0)
				oldDisk = successor.machine.Disk.Clone()
			}
			successor.waitForImport()
			f.machine.Kill()
			successor.restartFromDisk(oldDisk)

			claim := newClaimRequest(rollbackAccountCount - 1)
			for index, err := range []error{
				getCallError(successor, shardapi.GetAccount, &shardapi.AccountRequest{ID: claim.Claim.Account}),
				getCallError(successor, shardapi.UpdateAccount, newContactUpdate(0)),
				getCallError(successor, shardapi.SuspendAccount, &shardapi.SuspensionRequest{ID: claim.Claim.Account, Suspended: true}),
				getCallError(successor, shardapi.GetKeyClaim, &shardapi.KeyRequest{Thumbprint: claim.Thumbprint}),
				getCallError(successor, shardapi.ClaimKey, claim),
				getCallError(successor, shardapi.ListOverrides, &shardapi.OverridesRequest{}),
				getCallError(successor, shardapi.ChangeOverride, &shardapi.OverrideChange{Version: 1}),
			} {
				if !errors.Is(err, rpc.ErrRejected) {
					t.Errorf("call %d returns %v, expected a refusal", index, err)
				}
			}
			call(successor, shardapi.GetAccount, &shardapi.AccountRequest{ID: shardapi.NewAccountID(1)})

			f.machine.Start()
			successor.waitForImport()
			for _, number := range []int{0, rollbackAccountCount - 1} {
				if account := successor.getNumberedAccount(number); account == nil || account.Version != 0 {
					t.Errorf("the successor has %+v for number %d, expected the source's account", account, number)
				}
			}
		})
	}
}

func getCallError[Request, Reply any](f *fixture, method *rpc.Method[Request, Reply], request *Request) error {
	_, err := tryCall(f, method, request)
	return err
}

func TestImportContinuesAfterARestartOfItsSource(t *testing.T) {
	f, successor, peer := newRollbackFixture(t)
	call(peer, shardapi.StartMove, &rpc.Empty{})
	successor.waitForPartialImport(movePageRecordCount)
	call(f, shardapi.UpdateAccount, newContactUpdate(0))
	f.restartFromDisk(f.machine.Disk)
	for previous := new(shardapi.ImportProgress); !previous.IsComplete; {
		progress := call(successor, shardapi.GetImport, &shardapi.ImportQuery{})
		if progress.RecordCount < previous.RecordCount || f.world.Elapsed() > time.Minute {
			t.Fatalf("the import went from %+v to %+v after %v, expected it to continue", previous, progress, f.world.Elapsed())
		}
		previous = progress
	}
}

func TestDelayedLastPageDoesNotCompleteTheImportOfASourceThatServesAgain(t *testing.T) {
	f := newFixture(t)
	successor, peer := f.addSuccessor()
	delayed := &shardapi.ImportRequest{Start: call(successor, shardapi.GetImport, &shardapi.ImportQuery{}).Next, IsLast: true}
	call(f, shardapi.ClaimKey, newClaimRequest(0))
	sender := &fixture{T: t, world: f.world, caller: testTopology{f.machine.Process(), f}.GetShard(1)}
	if call(sender, shardapi.Import, delayed).IsComplete {
		t.Fatal("a page from before the source's leader has completed the import")
	}
	call(peer, shardapi.StartMove, &rpc.Empty{})
	successor.waitForImport()
	if successor.getNumberedAccount(0) == nil {
		t.Error("the successor lacks the account")
	}
}
