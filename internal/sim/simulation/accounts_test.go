package simulation

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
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
	callUntilResponse(s.client, method, request, func(received *Reply) { reply = received })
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

func startArchivedScenario(t *testing.T) scenario {
	s := startShapedScenario(t, shape{sequencerCount: 3, shardReplicaCount: 3, hasArchive: true})
	s.awaitCompleteArchives()
	return s
}

func (s scenario) deactivateAndWait(account shardapi.Account) {
	s.t.Helper()
	s.deactivateAccount(account, func() {})
	s.waitUntil("the account is deactivated", s.isIdle)
}

// restartShardRepeatedly starts more than the 32 histories that the lineage contains.
func (s scenario) restartShardRepeatedly() {
	for range 40 {
		restartWithDisks(s.shard.nodes, func(n *node) *simenv.Disk { return n.Disk })
		s.run(2 * time.Second)
	}
}

// The sequencer is unreachable from the deactivation on, so only the archive can supply the changes.
func TestShardWithOnlyOldDisksKeepsADeactivation(t *testing.T) {
	for name, injectFault := range map[string]func(s scenario, rollBackSequencer func()){
		"shard alone":         func(scenario, func()) {},
		"shard and sequencer": func(_ scenario, rollBackSequencer func()) { rollBackSequencer() },
		"many restarts":       func(s scenario, _ func()) { s.restartShardRepeatedly() },
	} {
		t.Run(name, func(t *testing.T) {
			s := startArchivedScenario(t)
			account, rollBackShard, rollBackSequencer := s.registerAccount(1), s.backUpGroup(s.shard), s.backUpGroup(s.sequencers)
			order := shardapi.Order{ID: shardapi.FirstOrderID(0, s.Now()), Identifiers: []acme.Identifier{{Type: acme.IdentifierDNS, Value: "a.test"}}}
			s.deactivateAndWait(account)
			s.blockShardFromSequencer()
			later := s.registerAccount(2)
			later.Contact = []string{"mailto:a@a.test"}
			callShard(s, shardapi.UpdateAccount, &later)
			authorization := callShard(s, shardapi.CreateOrder, &shardapi.CreateOrderRequest{Order: order}).State.Order.AuthorizationID(0)
			callShard(s, shardapi.RecordValidation, &shardapi.ValidationRequest{ID: authorization, Validation: shardapi.Validation{Stage: shardapi.ValidationDeactivated}})
			rollBackShard()
			injectFault(s, rollBackSequencer)

			s.checkDeactivated(&shardapi.AccountReply{Account: s.getAccount(account.ID)})
			if actual := s.getAccount(later.ID); actual == nil || len(actual.Contact) != 1 {
				t.Errorf("the later account is %+v, expected one with a contact", actual)
			}
			if stage := callShard(s, shardapi.GetAuthorization, &authorization).Validation.Stage; stage != shardapi.ValidationDeactivated {
				t.Errorf("the authorization has stage %v, expected a deactivated one", stage)
			}
			s.Heal()
			s.issue(1)
			s.finish()
		})
	}
}

// The shard also loses its power while it replays the archive.
func TestRepeatedRollbacksLoseNoAccountChange(t *testing.T) {
	const accountsPerRound, bindingSize = 8, 20 << 10
	s := startArchivedScenario(t)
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
		replaying := s.shard.nodes[round]
		s.waitUntil("a replica replays the archive", func() bool { return strings.Contains(replaying.replica.Status().Reason, "replaying") })
		replaying.CutPower()
		replaying.Start()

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

func TestRollbackOfAShardKeepsItsLaterOrders(t *testing.T) {
	s := startArchivedScenario(t)
	rollBack := s.backUpGroup(s.shard)
	s.issue(1)
	rollBack()
	s.rereadOrder(s.orders[2])
	s.issue(1)
	s.finish()
}

func TestShardWithoutItsArchiveServesNoAccountBeforeTheSequencerResponds(t *testing.T) {
	for name, isOverridden := range map[string]bool{"restart": false, "override": true} {
		t.Run(name, func(t *testing.T) {
			s := startArchivedScenario(t)
			account := s.registerAccount(1)
			s.archive.IsDown = true
			s.blockShardFromSequencer()
			if leader, followers := splitRoles(s.shard); isOverridden {
				restartWithDisks(followers, makeEmptyDisk)
				restartWithDisks([]*node{leader}, func(n *node) *simenv.Disk { return n.Disk })
				s.overrideDataLoss(s.shard)
			} else {
				restartWithDisks(s.shard.nodes, func(n *node) *simenv.Disk { return n.Disk })
			}
			callUntilResponse(s.client, shardapi.GetAccount, &shardapi.AccountRequest{ID: account.ID}, func(*shardapi.AccountReply) {})
			if s.runUntil(20*time.Second, s.isIdle) {
				t.Fatal("the shard served an account before the sequencer had answered")
			}
			s.Heal()
			s.finish()
		})
	}
}

// The archive confirms the old disks, and the sequencer does not respond. A finalization would use a logged sequence
// number, which hides the loss from the next leader, or give an order its second leaf.
func TestShardThatIsRolledBackWithItsArchiveNoticesTheLoss(t *testing.T) {
	s := startArchivedScenario(t)
	var logged *order
	s.prepareOrder(shardapi.AccountID{}, func(o *order) { logged = o })
	s.waitUntil("an order is ready", s.isIdle)
	rollBack, oldStore := s.backUpGroup(s.shard), s.archive.Store.Clone()
	s.finalizeOrder(logged, func() {})
	s.waitUntil("the order is valid", s.isIdle)
	s.forgetOrdersAfter(2)
	s.blockShardFromSequencer()
	s.archive.ReplaceStore(oldStore)
	rollBack()
	var later *order
	s.prepareOrder(shardapi.AccountID{}, func(o *order) { later = o })
	s.waitUntil("another order is ready", s.isIdle)
	s.forgetOrdersAfter(2)
	for _, o := range []*order{later, logged} {
		callUntilResponse(s.client, shardapi.FinalizeOrder, s.makeFinalization(o, s.Now()), func(*shardapi.OrderReply) {})
		s.run(3 * time.Second)
	}
	leader := s.shard.findLeader()
	leader.Kill()
	s.run(5 * time.Second)
	leader.Start()
	s.Heal()
	s.run(5 * time.Second)
	s.overrideDataLoss(s.shard)
	s.issue(1)
	s.finish()
}
