package frontend

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

func (n *testNode) setSuspended(owner *acmeclient.Account, isSuspended bool) error {
	_, err := n.operator.setSuspended(n.t.Context(), &SuspensionRequest{Account: owner.URL, Suspended: isSuspended})
	return err
}

func (n *testNode) checkSuspended(owner *acmeclient.Account, expected bool) {
	n.t.Helper()
	if err := n.post(owner, owner.URL, nil, nil); strings.Contains(fmt.Sprint(err), "suspended") != expected || !expected && err != nil {
		n.t.Errorf("a request of the account ends with %v, expected suspended %t", err, expected)
	}
}

func TestRepeatedResumptionDoesNotUndoALaterSuspension(t *testing.T) {
	first, second := startNodes(t, 1)
	owner := first.registerAccount(generateKey())
	testutil.RequireNoError(t, first.setSuspended(owner, true))
	var repeat func() ([]byte, error)
	first.shards[0].interceptOnce(shardapi.SuspendAccount.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		repeat = forward
		return forward()
	})
	testutil.RequireNoError(t, first.setSuspended(owner, false))
	testutil.RequireNoError(t, second.setSuspended(owner, true))
	testutil.Must(repeat())
	second.checkSuspended(owner, true)
}

func TestLateResumptionDoesNotUndoAConfirmedSuspension(t *testing.T) {
	first, second := startNodes(t, 1)
	owner := first.registerAccount(generateKey())
	testutil.RequireNoError(t, first.setSuspended(owner, true))
	var deliver func() ([]byte, error)
	first.shards[0].interceptOnce(shardapi.SuspendAccount.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		deliver = forward
		return nil, rpc.ErrRejected
	})
	if first.setSuspended(owner, false) == nil {
		t.Fatal("the resumption succeeded without a reply")
	}
	testutil.RequireNoError(t, second.setSuspended(owner, true))
	testutil.Must(deliver())
	second.checkSuspended(owner, true)
}

func TestRepeatedUnblockDoesNotUndoALaterBlock(t *testing.T) {
	first, second := startNodes(t, 1)
	changeBlock := func(node *testNode, isRemoval bool) error {
		_, err := node.operator.changeRules(t.Context(), &RuleChange{Rules: []shardapi.Rule{{Kind: shardapi.RuleBlockedName, Subject: "a.test"}}, IsRemoval: isRemoval})
		return err
	}
	testutil.RequireNoError(t, changeBlock(first, false))
	var repeatAfterBlock callHook
	repeatAfterBlock = func(forward func() ([]byte, error)) ([]byte, error) {
		reply, err := forward()
		if err == nil && len(testutil.Must(rpc.Decode[shardapi.RuleList](reply)).Rules) > 0 { // Copies precede the change.
			first.shards[0].interceptOnce(shardapi.StoreRules.ID(), repeatAfterBlock)
			return reply, nil
		}
		if err := changeBlock(second, false); err != nil {
			return nil, err
		}
		return forward()
	}
	first.shards[0].interceptOnce(shardapi.StoreRules.ID(), repeatAfterBlock)
	testutil.RequireNoError(t, changeBlock(first, true))
	checkProblem(t, first.postOrder(first.registerAccount(generateKey()), newOrderRequest("a.test")), acme.RejectedIdentifier)
}

func TestChangesOfAnAccountAreStoredWhileItsShardIsDown(t *testing.T) {
	first, second := startNodes(t, 2)
	owner := first.registerAccount(first.generateKeyOnShard(1))
	first.changeSettings(func(settings *Settings) { settings.Frontends = settings.Frontends[:1] })
	first.setSecondShard(unavailableCaller{})
	_, limitError := first.operator.changeRules(t.Context(), &RuleChange{Rules: []shardapi.Rule{{Kind: string(quota.OrdersPerAccount), Subject: owner.URL, Count: 7}}})
	for _, err := range []error{limitError, first.setSuspended(owner, true)} {
		if !strings.Contains(fmt.Sprint(err), "the change is stored") {
			t.Fatalf("the error is %v, expected a stored change", err)
		}
	}
	if err := first.setSuspended(owner, false); !strings.Contains(fmt.Sprint(err), "nothing was changed") {
		t.Errorf("the resumption ends with %v, expected no change", err)
	}
	testutil.WaitUntil(t, time.Minute, func() error {
		if rules := testutil.Must(shardapi.GetRules.Call(second.shards[1], &rpc.Empty{}, time.Minute)).Rules; len(rules) != 2 {
			return fmt.Errorf("the account's shard has the rules %v", rules)
		}
		return nil
	})
	second.checkSuspended(owner, true)
	testutil.RequireNoError(t, second.setSuspended(owner, false))
	second.checkSuspended(owner, false)
}

func TestFinalizationContinuesAfterASuspension(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner := node.registerAccount(generateKey())
	order := node.prepareOrder(owner, "a.test")
	release := make(chan struct{})
	releaseOnce := sync.OnceFunc(func() { close(release) })
	defer releaseOnce()
	node.setValidator(scriptedValidator{checkCAA: func() { <-release }})
	testutil.RequireNoError(t, node.finalize(owner, order, generateKey()))
	testutil.RequireNoError(t, node.setSuspended(owner, true))
	releaseOnce()
	time.Sleep(500 * time.Millisecond) // A later resumption only makes it likelier that the job sees the suspension.
	testutil.RequireNoError(t, node.setSuspended(owner, false))
	var polled acme.Order
	testutil.WaitUntil(t, time.Minute, func() error {
		if err := node.post(owner, order.URL, nil, &polled); err != nil || polled.Status == acme.StatusProcessing {
			return fmt.Errorf("the order is %s, with the error %w", polled.Status, err)
		}
		return nil
	})
	if polled.Status != acme.StatusValid {
		t.Errorf("the order is %s with the problem %v, expected valid", polled.Status, polled.Error)
	}
}

// The certificate may still be issued, so the response must not be a rejection.
func TestFinalizationThatMeetsASuspensionIsProcessing(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner := node.registerAccount(generateKey())
	order := node.prepareOrder(owner, "a.test")
	node.setValidator(scriptedValidator{checkCAA: sync.OnceFunc(func() {
		if err := node.setSuspended(owner, true); err != nil {
			t.Error(err)
		}
	})})
	testutil.RequireNoError(t, node.finalize(owner, order, generateKey()))
	reply := testutil.Must(shardapi.GetOrder.Call(node.view.GetShard(0), &shardapi.OrderRequest{ID: getOrderID(order)}, time.Minute))
	if stage := reply.State.Finalization.Stage; stage != shardapi.FinalizationStarted {
		t.Errorf("the finalization has the stage %v, expected FinalizationStarted", stage)
	}
}

func TestBlockFailsWhileAnEntryThatItBlocksIsOnItsWayToTheSequencer(t *testing.T) {
	node, _ := startNodes(t, 1)
	sequencer := &interceptor{Caller: rpc.LocalCaller{Mux: newFakeSequencer(), Role: rpc.RoleShard}}
	shard := startShard(t, 0, sequencer)
	node.changeSettings(func(settings *Settings) { settings.Shards = []rpc.Caller{shard} })
	sent, resumed := make(chan struct{}), make(chan struct{})
	sequencer.interceptOnce(sequencerapi.Submit.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		close(sent)
		<-resumed
		return forward()
	})
	block := func(name string) error {
		_, err := node.operator.changeRules(t.Context(), &RuleChange{Rules: []shardapi.Rule{{Kind: shardapi.RuleBlockedName, Subject: name}}})
		return err
	}
	owner := node.registerAccount(generateKey())
	order := node.prepareOrder(owner, "www.bank.test")
	testutil.RequireNoError(t, node.finalize(owner, order, generateKey()))
	<-sent
	if err := block("bank.test"); !strings.Contains(fmt.Sprint(err), "order "+getOrderID(order).String()+" waits for the sequencer") {
		t.Errorf("the error is %v, expected one that names the order", err)
	}
	checkProblem(t, node.postOrder(owner, newOrderRequest("bank.test")), acme.RejectedIdentifier)
	testutil.RequireNoError(t, block("other.test"))
	close(resumed)
	node.waitForOrder(order, acme.StatusValid)
	testutil.RequireNoError(t, block("bank.test"))
}

func TestBlockDoesNotWaitForAnEntryThatIsLogged(t *testing.T) {
	runInVirtualTime(t, 1, checkBlockOfALoggedEntry)
}

func checkBlockOfALoggedEntry(t *testing.T, node, _ *testNode) {
	sequencer := &interceptor{Caller: rpc.LocalCaller{Mux: newFakeSequencer(), Role: rpc.RoleShard}}
	shard := &interceptor{Caller: startShard(t, 0, sequencer)}
	node.changeSettings(func(settings *Settings) { settings.Shards = []rpc.Caller{shard} })
	defer func() { // The shard stops before the frontend, whose probes must have ended by then.
		node.changeSettings(func(settings *Settings) { settings.Shards = []rpc.Caller{node.shards[0]} })
		time.Sleep(time.Minute)
	}()
	resumed := make(chan struct{})
	defer close(resumed)
	sequencer.interceptOnce(sequencerapi.AwaitCertified.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		<-resumed
		return forward()
	})
	owner, rules := node.registerAccount(generateKey()), []shardapi.Rule{{Kind: shardapi.RuleBlockedName, Subject: "bank.test"}}
	testutil.RequireNoError(t, node.finalize(owner, node.prepareOrder(owner, "www.bank.test"), generateKey()))
	testutil.WaitUntil(t, time.Minute, func() error {
		undecided, err := shardapi.FindBlockedEntry.Call(shard, &shardapi.BlockedEntryRequest{Rules: rules}, time.Minute)
		unlogged, unloggedErr := shardapi.FindBlockedEntry.Call(shard, &shardapi.BlockedEntryRequest{Rules: rules, SkipsLogged: true}, time.Minute)
		if err = errors.Join(err, unloggedErr); err == nil && (undecided.Order == nil || unlogged.Order != nil) {
			return errors.New("the sequencer has not acknowledged the entry")
		}
		return err
	})
	shard.interceptOnce(shardapi.FindBlockedEntry.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		encoded, err := forward()
		if err == nil && testutil.Must(rpc.Decode[shardapi.BlockedEntryReply](encoded)).Order != nil {
			return nil, errors.New("the command waits for the logged entry")
		}
		return encoded, err
	})
	_, err := node.operator.changeRules(t.Context(), &RuleChange{Rules: rules})
	testutil.RequireNoError(t, err)
}

func TestBlockFailsOnAFrontendThatLacksAShard(t *testing.T) {
	node, _ := startConfiguredNodes(t, 1, func(config *Config, _ []rpc.Caller) {
		config.FetchTopology = func() (*nodeapi.Topology, error) { return &nodeapi.Topology{OrderShardCount: 2}, nil }
	})
	_, err := node.operator.changeRules(t.Context(), &RuleChange{Rules: []shardapi.Rule{{Kind: shardapi.RuleBlockedName, Subject: "bank.test"}}})
	if message := fmt.Sprint(err); !strings.Contains(message, "the block is stored") || !strings.Contains(message, "shard-2 receives orders") {
		t.Errorf("the error is %v, expected one that names the missing shard", err)
	}
}
