package shard

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

func (f *fakeSequencer) getLastRestriction() uint64 {
	if len(f.restrictions) == 0 {
		return 0
	}
	return f.restrictions[len(f.restrictions)-1].Number
}

func (f *fakeSequencer) registerRestrictionHandlers(mux *rpc.Mux, loop eventloop.Loop) {
	sequencerapi.StoreRestrictions.Handle(mux, func(batch *sequencerapi.RestrictionBatch, reply func(*sequencerapi.RestrictionCursor, error)) {
		loop.Post(func() {
			for _, record := range batch.Records {
				if last := f.getLastRestriction(); f.positionError == nil && batch.After <= last && record.Number > last {
					f.restrictions = append(f.restrictions, record)
				}
			}
			reply(&sequencerapi.RestrictionCursor{Number: f.getLastRestriction()}, f.positionError)
		})
	})
	// Each page has one record, and its NextKey is an index.
	sequencerapi.ListRestrictions.Handle(mux, func(request *sequencerapi.RestrictionsRequest, reply func(*sequencerapi.RestrictionPage, error)) {
		index := int(append(request.StartKey, 0)[0])
		page := &sequencerapi.RestrictionPage{Records: f.restrictions[index : index+1]}
		if index+1 < len(f.restrictions) {
			page.NextKey = []byte{byte(index + 1)}
		}
		loop.Post(func() { reply(page, nil) })
	})
}

func (f *fakeSequencer) hasRestriction(id shardapi.AccountID) bool {
	return slices.ContainsFunc(f.restrictions, func(record sequencerapi.Restriction) bool { return bytes.Equal(record.Key[1:], id[:]) })
}

func (f *fixture) registerAccount(number byte) *shardapi.Account {
	account := &shardapi.Account{ID: shardapi.AccountID{2: number}, Thumbprint: shardapi.Thumbprint{number}}
	call(f, shardapi.ClaimKey, &shardapi.ClaimRequest{Thumbprint: account.Thumbprint, Claim: shardapi.KeyClaim{Account: account.ID}, NewAccount: account})
	return account
}

func (f *fixture) fetchAccount(id shardapi.AccountID) *shardapi.Account {
	return call(f, shardapi.GetAccount, &shardapi.AccountRequest{ID: id}).Account
}

func TestOnlyAKeyChangeOrADeactivationWaitsForTheSequencer(t *testing.T) {
	f := newFixture(t)
	f.archive = simenv.NewArchiveServer()
	f.restartShard()
	copied := f.registerAccount(1)
	copied.Thumbprint = shardapi.Thumbprint{1: 1}
	call(f, shardapi.UpdateAccount, copied)

	f.positionError = rpc.ErrUnavailable
	changed, deactivated := f.registerAccount(2), f.registerAccount(3)
	changed.Thumbprint, deactivated.Deactivated = shardapi.Thumbprint{1: 2}, true
	for _, account := range []*shardapi.Account{changed, deactivated} {
		if _, err := tryCall(f, shardapi.UpdateAccount, account); err == nil {
			t.Fatalf("the update of account %v was confirmed without a copy", account.ID)
		}
	}
	f.restartShard()
	call(f, shardapi.SuspendAccount, &shardapi.SuspensionRequest{ID: copied.ID, Suspended: true, Number: 1})
	if _, err := tryCall(f, shardapi.SuspendAccount, &shardapi.SuspensionRequest{ID: changed.ID, Suspended: true, Number: 1}); err == nil {
		t.Fatal("a suspension revealed a key change without a copy")
	}

	f.positionError = nil
	if !f.fetchAccount(deactivated.ID).Deactivated || !f.hasRestriction(deactivated.ID) || !f.hasRestriction(changed.ID) {
		t.Fatalf("the sequencer has %d restrictions, expected those of both accounts", len(f.restrictions))
	}
}

func TestRestrictionsAreCopiedAgainToASequencerThatHasLostThem(t *testing.T) {
	f := newFixture(t)
	account := f.registerAccount(1)
	account.Deactivated = true
	call(f, shardapi.UpdateAccount, account)
	f.restrictions = nil
	if f.environment.Run(2 * lostLogInterval); !f.hasRestriction(account.ID) {
		t.Fatal("the sequencer has no copy of the deactivated account")
	}
}

func TestRulesOfAnEarlierReleaseAreCopiedOnce(t *testing.T) {
	f := newFixture(t)
	f.number = 1 // Like an earlier release, the second shard stores rules without a mark.
	f.restartShard()
	call(f, shardapi.StoreRules, &shardapi.StoreRulesRequest{List: shardapi.RuleList{Version: 7}})
	if f.restartShard(); len(f.restrictions) != 0 {
		t.Fatalf("the second shard has copied %d restrictions, expected none", len(f.restrictions))
	}
	f.number = 0
	f.restartShard()
	f.restartShard()
	if len(f.restrictions) != 1 {
		t.Fatalf("the sequencer has %d restrictions, expected 1", len(f.restrictions))
	}
	if list, err := rpc.Decode[shardapi.RuleList](f.restrictions[0].Value); err != nil || list.Version != 7 {
		t.Errorf("the copy is %+v, expected the rules of version 7; error %v", list, err)
	}
}

// The archive confirms the old disk, so the shard accepts suspensions until the sequencer responds. They must not hide the loss.
func TestSuspensionsAfterARollbackDoNotHideALostDeactivation(t *testing.T) {
	f := newFixture(t)
	f.archive = simenv.NewArchiveServer()
	f.restartShard()
	deactivated, other := f.registerAccount(1), f.registerAccount(2)
	f.environment.Run(time.Second)
	oldDisk, oldStore := f.machine.Disk.Clone(), f.archive.Store.Clone()
	deactivated.Deactivated = true
	call(f, shardapi.UpdateAccount, deactivated)

	f.machine.Kill()
	f.machine.Disk, f.positionError = oldDisk, rpc.ErrUnavailable
	f.archive.ReplaceStore(oldStore)
	f.machine.Start()
	for _, account := range []*shardapi.Account{deactivated, other} {
		call(f, shardapi.SuspendAccount, &shardapi.SuspensionRequest{ID: account.ID, Suspended: true, Number: 1})
	}
	f.positionError = nil
	f.environment.Run(5 * time.Second)
	if reason := f.shard.replica.Status().Reason; !strings.HasSuffix(reason, raftgroup.OverrideAdvice) {
		t.Fatalf("the reason is %q, expected a request for an override", reason)
	}
	f.shard.replica.OverrideRestartRule()
	f.environment.Run(5 * time.Second)
	if actual := f.fetchAccount(deactivated.ID); !actual.Deactivated || !actual.Suspended {
		t.Fatalf("the account is %+v, expected a deactivated and suspended one", actual)
	}
}
