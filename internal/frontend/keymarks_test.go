package frontend

import (
	"crypto/ecdsa"
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

func computeThumbprint(key *ecdsa.PrivateKey) shardapi.Thumbprint {
	return testutil.Must(testutil.Must(jws.ParsePublicKeyInfo(encodeKey(key))).ComputeThumbprint())
}

func (n *testNode) generateKeyOnShard(shard uint16) *ecdsa.PrivateKey {
	for {
		if key := generateKey(); SelectAccountShard(computeThumbprint(key), n.view.Load().AccountShardCount) == shard {
			return key
		}
	}
}

// unresponsiveCaller is a node that has stopped responding.
type unresponsiveCaller struct{}

func (unresponsiveCaller) Send(_ uint16, _ []byte, timeout time.Duration, done func([]byte, error)) {
	time.AfterFunc(timeout, func() { done(nil, rpc.ErrUnavailable) })
}

// replaceShard restores all shards but one, which becomes caller. No other frontend relays.
func (n *testNode) replaceShard(number int, caller rpc.Caller) {
	n.changeSettings(func(settings *Settings) {
		settings.Shards, settings.Frontends = nil, settings.Frontends[:1]
		for _, shard := range n.shards {
			settings.Shards = append(settings.Shards, shard)
		}
		settings.Shards[number] = caller
	})
}

func (n *testNode) waitForWitnesses(source uint16) {
	testutil.WaitUntil(n.t, time.Minute, func() error {
		for _, witness := range shardapi.ListWitnesses(source, len(n.shards)) {
			if reply, err := shardapi.GetKeyMark.Call(n.shards[witness], &shardapi.KeyMarkRequest{Source: source}, time.Second); err != nil || !reply.Cursor.IsComplete {
				return fmt.Errorf("witness %d has the reply %+v and the error %w", witness, reply, err)
			}
		}
		return nil
	})
}

// prepareRenewal returns an account and a ready order that need only the first shard.
func (n *testNode) prepareRenewal() (*acmeclient.Account, *acmeclient.Order) {
	owner, name := n.registerAccount(n.generateKeyOnShard(0)), ""
	for i := 0; name == "" || shardapi.PlaceByName(acme.Identifier{Value: name}).SelectShard(len(n.shards)) != 0; i++ {
		name = fmt.Sprint("a", i, ".test")
	}
	n.obtain(owner, name)
	return owner, n.prepareOrder(owner, name)
}

func TestFinalizationDoesNotNeedTheShardOfItsKey(t *testing.T) {
	for name, dead := range map[string]rpc.Caller{"unavailable": unavailableCaller{}, "unresponsive": unresponsiveCaller{}} {
		t.Run(name, func(t *testing.T) {
			node, _ := startNodes(t, 3)
			owner, order := node.prepareRenewal()
			node.waitForWitnesses(1)
			node.replaceShard(1, dead)
			testutil.RequireNoError(t, node.finalize(owner, order, node.generateKeyOnShard(1)))
			node.waitForOrder(order, acme.StatusValid)
		})
	}
}

func TestAccountKeyIsNotCertifiedWhileItsShardIsDown(t *testing.T) {
	node, _ := startNodes(t, 3)
	owner, order := node.prepareRenewal()
	node.waitForWitnesses(1)
	registered, changed, diverted := node.generateKeyOnShard(1), node.generateKeyOnShard(1), node.generateKeyOnShard(1)
	node.registerAccount(registered)
	testutil.RequireNoError(t, node.client.ChangeKey(t.Context(), node.registerAccount(node.generateKeyOnShard(0)), testutil.Must(acmeclient.NewAccount(changed))))
	// The first witness misses the last key.
	node.shards[2].interceptOnce(shardapi.MarkKeys.ID(), func(func() ([]byte, error)) ([]byte, error) { return nil, rpc.ErrUnavailable })
	node.registerAccount(diverted)

	node.replaceShard(1, unavailableCaller{})
	for _, key := range []*ecdsa.PrivateKey{registered, changed, diverted} {
		checkProblem(t, node.finalize(owner, order, key), acme.ServerInternal)
	}
	testutil.RequireNoError(t, node.finalize(owner, order, node.generateKeyOnShard(1)))
}

func TestWitnessesProveNothingBeforeTheyHaveTheKeysOfAnEarlierVersion(t *testing.T) {
	const keyCount = 5000 // for several pages
	// Until AccountShardCount is 3, the frontends mark and copy no key, like those of format version 2.
	node, _ := startNodes(t, 3, func(settings *Settings) { settings.AccountShardCount = 1 })
	owner, order := node.prepareRenewal()
	generateKeyOnSecondShard := func() (key *ecdsa.PrivateKey) {
		for key == nil || SelectAccountShard(computeThumbprint(key), 3) != 1 {
			key = generateKey()
		}
		return key
	}
	keys := []*ecdsa.PrivateKey{generateKeyOnSecondShard(), generateKeyOnSecondShard()}
	thumbprints := []shardapi.Thumbprint{computeThumbprint(keys[0]), computeThumbprint(keys[1])}
	for index := range keyCount {
		thumbprints = append(thumbprints, shardapi.Thumbprint{byte(index), byte(index >> 8)})
	}
	if count := countSuccesses(len(thumbprints), func(index int) error {
		request := &shardapi.ClaimRequest{Thumbprint: thumbprints[index], Claim: shardapi.KeyClaim{Account: shardapi.NewAccountID(1)}}
		_, err := shardapi.ClaimKey.Call(node.shards[1], request, time.Minute)
		return err
	}); count != len(thumbprints) {
		t.Fatalf("%d of %d keys were claimed", count, len(thumbprints))
	}
	node.replaceShard(1, unavailableCaller{})
	node.changeSettings(func(settings *Settings) { settings.AccountShardCount = 3 })
	checkProblem(t, node.finalize(owner, order, keys[0]), acme.ServerInternal)

	node.replaceShard(1, node.shards[1])
	for _, witness := range shardapi.ListWitnesses(1, 3) {
		testutil.WaitUntil(t, time.Minute, func() error { return node.keys.CopyKeys(t.Context(), 1, witness) })
	}
	if index := slices.IndexFunc(thumbprints, func(thumbprint shardapi.Thumbprint) bool {
		return thumbprint[0]%64 == 0 && !testutil.Must(shardapi.GetKeyMark.Call(node.shards[2], &shardapi.KeyMarkRequest{Thumbprint: thumbprint}, time.Minute)).IsMarked
	}); index >= 0 {
		t.Errorf("key %d has no mark", index)
	}
	node.replaceShard(1, unavailableCaller{})
	checkProblem(t, node.finalize(owner, order, keys[1]), acme.ServerInternal)
	testutil.RequireNoError(t, node.finalize(owner, order, generateKeyOnSecondShard()))
}

// No two sets of shards that each survive the loss of one of two have a shard in common.
func TestWithTwoShardsFinalizationWaitsForTheShardOfItsKey(t *testing.T) {
	node, _ := startNodes(t, 2)
	owner, order := node.prepareRenewal()
	node.replaceShard(1, unavailableCaller{})
	checkProblem(t, node.finalize(owner, order, node.generateKeyOnShard(1)), acme.ServerInternal)
	testutil.RequireNoError(t, node.finalize(owner, order, node.generateKeyOnShard(0)))
}
