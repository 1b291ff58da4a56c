package simulation

import (
	"bytes"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
)

func (s scenario) registerAccount(number byte) shardapi.Account {
	s.t.Helper()
	var account *shardapi.Account
	s.createAccount(number, func(created *shardapi.Account) { account = created })
	s.waitUntil("an account exists", func() bool { return account != nil })
	return *account
}

func callShard[Request, Reply any](s scenario, method *rpc.Method[Request, Reply], request *Request) (reply *Reply) {
	s.t.Helper()
	callUntilAnswered(s.client, method, request, func(received *Reply) { reply = received })
	s.waitUntil("the shard answers", func() bool { return reply != nil })
	return reply
}

func (s scenario) getAccount(id shardapi.AccountID) *shardapi.Account {
	s.t.Helper()
	return callShard(s, shardapi.GetAccount, &shardapi.AccountRequest{ID: id}).Account
}

// backUpGroup returns a function that restarts all replicas of g with their present disks.
func (s scenario) backUpGroup(g *group) (rollBack func()) {
	s.Run(time.Second)
	backups := g.cloneDisks()
	return func() { restartWithDisks(g.nodes, func(n *node) *simenv.Disk { return backups[n].Clone() }) }
}

func (s scenario) blockShardFromSequencer() {
	for _, n := range s.shard.nodes {
		for _, name := range s.sequencers.listNames() {
			s.Block(n.Name, name)
		}
	}
}

// acceptShardLoss checks that the shard notices its loss, and overrides that.
func (s scenario) acceptShardLoss() {
	s.t.Helper()
	s.run(10 * time.Second)
	s.overrideDataLoss(s.shard)
}

func TestShardWithOnlyOldDisksKeepsADeactivation(t *testing.T) {
	s := startScenario(t)
	account, rollBack := s.registerAccount(1), s.backUpGroup(s.shard)
	s.deactivateAccount(account, func() {})
	s.waitUntil("the account is deactivated", s.isIdle)
	s.blockShardFromSequencer()
	rollBack()
	callUntilAnswered(s.client, shardapi.GetAccount, &shardapi.AccountRequest{ID: account.ID}, s.checkDeactivated)
	if s.runUntil(10*time.Second, s.isIdle) {
		t.Fatalf("the shard served an account before the sequencer had answered (violation: %v)", s.violation)
	}
	s.Heal()
	s.acceptShardLoss()
	s.finish()
}

// restartShardRepeatedly starts more than the 32 histories that the lineage holds.
func (s scenario) restartShardRepeatedly() {
	for range 40 {
		restartWithDisks(s.shard.nodes, func(n *node) *simenv.Disk { return n.Disk })
		s.run(2 * time.Second)
	}
}

func TestManyRestartsAfterAnUnrecordedCopyReportOnlyALoss(t *testing.T) {
	for name, isRolledBack := range map[string]bool{"intact disks": false, "old disks": true} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t)
			account := s.registerAccount(1)
			for _, n := range s.shard.nodes { // The sequencer stores the next batch, but its reply is lost.
				for _, name := range s.sequencers.listNames() {
					s.Block(name, n.Name)
				}
			}
			s.registerAccount(2)
			if rollBack := s.backUpGroup(s.shard); isRolledBack {
				s.Heal()
				s.deactivateAccount(account, func() {})
				s.waitUntil("the account is deactivated", s.isIdle)
				rollBack()
			}
			s.blockShardFromSequencer()
			s.restartShardRepeatedly()
			if s.Heal(); isRolledBack {
				s.acceptShardLoss()
				callUntilAnswered(s.client, shardapi.GetAccount, &shardapi.AccountRequest{ID: account.ID}, s.checkDeactivated)
			} else {
				s.getAccount(account.ID)
			}
			s.finish()
		})
	}
}

func TestManyRestartsNeitherHideNorSuggestALostDeactivation(t *testing.T) {
	s := startScenario(t)
	account := s.registerAccount(1)
	s.restartShardRepeatedly()
	rollBack := s.backUpGroup(s.shard)
	s.deactivateAccount(account, func() {})
	s.waitUntil("the account is deactivated", s.isIdle)
	rollBack()
	s.restartShardRepeatedly()
	s.acceptShardLoss()
	callUntilAnswered(s.client, shardapi.GetAccount, &shardapi.AccountRequest{ID: account.ID}, s.checkDeactivated)
	s.finish()
}

func TestShardWithOnlyOldDisksNoticesALostAuthorizationDeactivation(t *testing.T) {
	s := startScenario(t)
	order := shardapi.Order{ID: shardapi.FirstOrderID(0, s.Now()), Identifiers: []acme.Identifier{{Type: acme.IdentifierDNS, Value: "a.test"}}}
	callShard(s, shardapi.CreateOrder, &shardapi.CreateOrderRequest{Order: order})
	rollBack := s.backUpGroup(s.shard)
	callShard(s, shardapi.RecordValidation, &shardapi.ValidationRequest{
		ID: order.AuthorizationID(0), Validation: shardapi.Validation{Stage: shardapi.ValidationDeactivated},
	})
	rollBack()
	s.acceptShardLoss()
}

// Each round loses several pages of records, and the shard loses its power while it fetches them.
func TestRepeatedRollbacksLoseNoAccountChange(t *testing.T) {
	const accountsPerRound, bindingSize = 8, sequencerapi.MaxAccountBatchBytes / 3
	s := startScenario(t)
	changed, rollBack := s.registerAccount(0), s.backUpGroup(s.shard)
	var registered []*shardapi.ClaimRequest
	for round := range byte(3) {
		changed.Thumbprint = shardapi.Thumbprint{1: round + 1}
		changed = *callShard(s, shardapi.UpdateAccount, &changed).Account
		for index := range byte(accountsPerRound) {
			number := round*accountsPerRound + index + 1
			account := &shardapi.Account{ID: shardapi.AccountID{2: number}, ExternalBinding: bytes.Repeat([]byte{number}, bindingSize)}
			request := &shardapi.ClaimRequest{Thumbprint: shardapi.Thumbprint{number}, Claim: shardapi.KeyClaim{Account: account.ID}, NewAccount: account}
			callShard(s, shardapi.ClaimKey, request)
			registered = append(registered, request)
		}
		rollBack()
		s.acceptShardLoss()
		s.waitUntil("the shard has a leader", func() bool { return s.shard.findLeader() != nil })
		leader := s.shard.findLeader()
		startIndex := leader.replica.Status().Applied
		s.waitUntil("the leader applies an entry", func() bool { return leader.replica.Status().Applied > startIndex })
		leader.CutPower()
		leader.Start()

		if actual := s.getAccount(changed.ID); actual.Thumbprint != changed.Thumbprint || actual.Version != changed.Version {
			t.Fatalf("round %d: the account is %+v, expected %+v", round, actual, changed)
		}
		for _, expected := range registered {
			claim := callShard(s, shardapi.GetKeyClaim, &shardapi.KeyRequest{Thumbprint: expected.Thumbprint})
			if actual := s.getAccount(expected.Claim.Account); *claim != expected.Claim || actual == nil || !bytes.Equal(actual.ExternalBinding, expected.NewAccount.ExternalBinding) {
				t.Fatalf("round %d: account %v or its claim is lost", round, expected.Claim.Account)
			}
		}
	}
	s.issue(1)
	s.finish()
}

func TestOnlyKeyChangesAndDeactivationsWaitForTheSequencer(t *testing.T) {
	s := startScenario(t)
	deactivated, rollBack := s.registerAccount(1), s.backUpGroup(s.shard)
	s.blockShardFromSequencer()
	s.deactivateAccount(deactivated, func() {})
	updated := s.registerAccount(2)
	updated.Contact = []string{"mailto:a@a.test"}
	callShard(s, shardapi.UpdateAccount, &updated)

	leader := s.shard.findLeader()
	leader.CutPower()
	s.getAccount(updated.ID)
	leader.Start()
	if s.runUntil(10*time.Second, s.isIdle) {
		t.Fatal("the shard acknowledged a deactivation that the sequencer lacks")
	}
	restartWithDisks(s.shard.nodes, func(n *node) *simenv.Disk { return n.Disk })
	s.Heal()
	s.waitUntil("the account is deactivated", s.isIdle)

	rollBack()
	s.acceptShardLoss()
	if actual := s.getAccount(updated.ID); actual == nil || len(actual.Contact) != 1 || !s.getAccount(deactivated.ID).Deactivated {
		t.Errorf("a change from the time of the partition is lost; the new account is %+v", actual)
	}
}

func (s scenario) storeAccounts(batch *sequencerapi.AccountBatch) {
	s.t.Helper()
	isStored, sender := false, s.shard.findLeader().Process()
	sequencerapi.StoreAccounts.Go(sender.DialLeader(s.sequencers.listNames()), batch, callTimeout, func(_ *sequencerapi.CopyPosition, err error) { isStored = err == nil })
	s.waitUntil("the batch is stored", func() bool { return isStored })
}

// During an upgrade, a replica of the first version records no copy's position, and as the leader copies no change.
func TestOutdatedCopyDoesNotReplaceTheAccountOfABackup(t *testing.T) {
	s := startScenario(t)
	account := s.registerAccount(1)
	s.deactivateAccount(account, func() {})
	s.waitUntil("the account is deactivated", s.isIdle)
	outdated := &sequencerapi.AccountBatch{Records: []sequencerapi.AccountRecord{{Key: append([]byte{'a'}, account.ID[:]...), Value: rpc.Encode(&account)}}}
	outdated.Position.Term, outdated.Position.Index = s.shard.findLeader().replica.GetAppliedPosition()
	s.storeAccounts(outdated)
	rollBack := s.backUpGroup(s.shard)
	later := s.registerAccount(2)
	rollBack()
	s.acceptShardLoss()
	if !s.getAccount(account.ID).Deactivated || s.getAccount(later.ID) == nil {
		t.Error("expected the deactivation from the backup, and the later account from the sequencer")
	}
}

// The last batch of a lost history arrives after the new history's check, and has the higher position.
func TestShardRepeatsItsCheckIfTheSequencerIgnoresABatch(t *testing.T) {
	s := startScenario(t)
	s.storeAccounts(&sequencerapi.AccountBatch{Position: sequencerapi.CopyPosition{Epoch: 2}})
	s.createAccount(1, func(account *shardapi.Account) { s.deactivateAccount(*account, func() {}) })
	s.acceptShardLoss()
	s.finish()
}

func TestKnownIssueRollbackOfAShardAndTheSequencerForgetsADeactivation(t *testing.T) {
	s := startScenario(t)
	account, rollBackShard, rollBackSequencer := s.registerAccount(1), s.backUpGroup(s.shard), s.backUpGroup(s.sequencers)
	s.deactivateAccount(account, func() {})
	s.waitUntil("the account is deactivated", s.isIdle)
	rollBackSequencer()
	rollBackShard()
	s.checkDeactivated(&shardapi.AccountReply{Account: s.getAccount(account.ID)})
	testutil.ExpectFailure(t, s.violation, "after its deactivation")
}

func TestKnownIssueRollbackOfAShardForgetsAnAccountThatTheSequencerLacks(t *testing.T) {
	s := startScenario(t)
	rollBack := s.backUpGroup(s.shard)
	s.blockShardFromSequencer()
	account := s.registerAccount(1)
	rollBack()
	s.Heal()
	if s.getAccount(account.ID) == nil {
		s.report("I7", "an acknowledged account is lost")
	}
	testutil.ExpectFailure(t, s.violation, "account is lost")
}
