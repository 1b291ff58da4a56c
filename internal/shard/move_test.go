package shard

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
)

// testTopology makes shard 1, on the machine "successor", the successor of shard 0, while owner.hasSuccessor is set.
type testTopology struct {
	process *simenv.Process
	owner   *fixture
}

func (t testTopology) FindSuccessor(number uint16) (uint16, bool) {
	return 1, number == 0 && t.owner.hasSuccessor
}

func (testTopology) CountAccountShards() int { return 1 }

func (t testTopology) GetShard(uint16) rpc.Caller { return t.process.DialLeader([]string{"successor"}) }

// addSuccessor returns the fixture of shard 1, and that of a peer of shard 0.
func (f *fixture) addSuccessor() (successor, peer *fixture) {
	f.hasSuccessor = true
	successor, peer = &fixture{T: f.T, world: f.world, hasSuccessor: true}, &fixture{T: f.T, world: f.world}
	f.world.AddMachine("other sequencer", rpc.RoleSequencer, func(p *simenv.Process) func() {
		successor.register(p.Mux, p)
		return nil
	}).Start()
	successor.machine = f.world.AddMachine("successor", rpc.RoleShard, func(p *simenv.Process) func() {
		successor.shard = testutil.Must(Start(Config{
			Raft: raftgroup.Config{
				Loop: p, FS: p.FS, Directory: "raft", Group: "successor", ID: 1, Mux: p.Mux, Logger: p.Logger, Random: p.Random, TunePebble: simenv.TunePebble,
			},
			Number: 1, Sequencer: p.Dial("other sequencer"), IssuanceRetention: testRetention, Topology: testTopology{p, successor},
		}))
		return successor.shard.Replica().Stop
	})
	successor.machine.Start()
	f.world.AddMachine("other frontend", rpc.RoleFrontend, func(p *simenv.Process) func() {
		successor.caller = p.DialLeader([]string{"successor"})
		return nil
	}).Start()
	f.world.AddMachine("peer", rpc.RoleShard, func(p *simenv.Process) func() {
		peer.caller = p.DialLeader([]string{"shard"})
		return nil
	}).Start()
	return successor, peer
}

func (f *fixture) waitForImport() {
	f.Helper()
	for deadline := f.world.Elapsed() + time.Minute; !call(f, shardapi.GetImport, &shardapi.ImportQuery{}).IsComplete; f.world.Run(10 * time.Millisecond) {
		if f.world.Elapsed() > deadline {
			f.Fatal("the import is not complete after a minute")
		}
	}
}

func newClaimRequest(number int) *shardapi.ClaimRequest {
	account := new(shardapi.Account)
	binary.BigEndian.PutUint32(account.ID[2:], uint32(number+1))
	copy(account.Thumbprint[:], account.ID[:])
	return &shardapi.ClaimRequest{Thumbprint: account.Thumbprint, Claim: shardapi.KeyClaim{Account: account.ID}, NewAccount: account, KeyHash: shardapi.KeyHash(number)}
}

func (f *fixture) createNumberedAccounts(count int) {
	for number := range count {
		shardapi.ClaimKey.Go(f.caller, newClaimRequest(number), time.Minute, func(*shardapi.KeyClaim, error) {})
	}
	f.world.Run(time.Second)
}

func TestMoveKeepsEveryAcknowledgedWriteAcrossCrashes(t *testing.T) {
	const initialCount = 10 * movePageRecordCount
	f := newFixture(t)
	successor, peer := f.addSuccessor()
	f.createNumberedAccounts(initialCount)
	f.world.Network.Latency, f.world.Network.DuplicateProbability = 5*time.Millisecond, 0.3
	f.world.Network.DelayProbability, f.world.Network.MaxDelay = 0.3, 100*time.Millisecond
	call(peer, shardapi.StartMove, &rpc.Empty{})

	// Each round changes an account of the first page and creates one, until the shard refuses.
	accountCount, updateCount := initialCount, 0
	for {
		if machine := map[int]*simenv.Machine{1: successor.machine, 5: f.machine}[updateCount]; machine != nil {
			machine.CutPower()
			machine.Start()
		}
		_, err := tryCall(f, shardapi.UpdateAccount, newContactUpdate(updateCount))
		if err == nil {
			updateCount++
			_, err = tryCall(f, shardapi.ClaimKey, newClaimRequest(accountCount))
		}
		if errors.Is(err, rpc.ErrRejected) {
			break
		}
		testutil.RequireNoError(t, err)
		accountCount++
	}
	if updateCount < 6 {
		t.Fatalf("the move ended after %d updates, before the crashes", updateCount)
	}
	f.world.Network = simenv.NetworkConditions{}
	successor.waitForImport()

	var hashes []shardapi.KeyHash
	for page := new(shardapi.KeyHashesReply); !page.Complete; hashes = append(hashes, page.Hashes...) {
		page = call(successor, shardapi.ListKeyHashes, &shardapi.KeyHashesRequest{Start: page.Next})
	}
	for number := range accountCount {
		expected := newClaimRequest(number)
		account := successor.getNumberedAccount(number)
		claim := call(successor, shardapi.GetKeyClaim, &shardapi.KeyRequest{Thumbprint: expected.Thumbprint})
		if account == nil || number < updateCount && len(account.Contact) == 0 || *claim != expected.Claim || !slices.Contains(hashes, expected.KeyHash) {
			t.Fatalf("the successor has the account %+v and the claim %+v for number %d, or lacks its key hash", account, claim, number)
		}
	}
	if _, err := tryCall(f, shardapi.GetAccount, &shardapi.AccountRequest{}); !errors.Is(err, rpc.ErrRejected) {
		t.Errorf("reading from the moved shard: %v, expected a refusal", err)
	}
}

func TestMoveWaitsForOrdersAndKeepsTheirEvidence(t *testing.T) {
	f := newFixture(t)
	successor, peer := f.addSuccessor()
	order := f.createReadyOrder("a.test")
	f.finalize(order, "key")
	f.world.Run(time.Second)
	f.world.SkipTime(shardapi.OrderRetention - time.Minute)
	if _, err := tryCall(peer, shardapi.StartMove, &rpc.Empty{}); err == nil || !strings.Contains(err.Error(), "has orders that are kept until") {
		t.Fatalf("starting the move: %v, expected a refusal", err)
	}
	f.world.SkipTime(time.Minute)
	call(peer, shardapi.StartMove, &rpc.Empty{})
	if _, err := tryCall(f, shardapi.CreateOrder, f.newOrderRequest("b.test")); !errors.Is(err, rpc.ErrRejected) {
		t.Errorf("creating an order on the moving shard: %v, expected a refusal", err)
	}
	successor.waitForImport()

	request := successor.newOrderRequest("c.test") // The first order starts the expiry.
	request.Order.ID[1] = 1
	call(successor, shardapi.CreateOrder, request)
	successor.advanceClock(10 * testRetention)
	for elapsed := time.Duration(0); elapsed <= testRetention+2*maxExpiryStep; elapsed += maxExpiryStep {
		issuance := call(successor, shardapi.GetMovedIssuance, &shardapi.MovedPosition{}).Issuance
		if elapsed < testRetention && (issuance == nil || issuance.Order != order.ID) || elapsed > testRetention+maxExpiryStep && issuance != nil {
			t.Fatalf("%v after the move, the successor has the issuance record %+v", elapsed, issuance)
		}
		successor.machine.Process().Post(successor.shard.proposeExpiry)
		f.world.Run(10 * time.Millisecond)
	}
}

func TestShardRestoredToBeforeItsCompletedMoveServesNoAccount(t *testing.T) {
	for _, isStarted := range []bool{false, true} {
		f := newFixture(t)
		successor, peer := f.addSuccessor()
		claim := newClaimRequest(0)
		call(f, shardapi.ClaimKey, claim)
		if isStarted {
			successor.machine.Kill()
			call(peer, shardapi.StartMove, &rpc.Empty{})
		}
		oldDisk := f.machine.Disk.Clone()
		successor.machine.Start()
		call(peer, shardapi.StartMove, &rpc.Empty{})
		successor.waitForImport()

		successor.machine.Kill()
		f.restartFromDisk(oldDisk)
		request := &shardapi.AccountRequest{ID: claim.Claim.Account}
		if reply, err := tryCall(f, shardapi.GetAccount, request); err == nil {
			t.Errorf("isStarted = %v: the shard serves %+v while its successor is down", isStarted, reply.Account)
		}
		successor.machine.Start()
		successor.waitForImport()
		_, readError := tryCall(f, shardapi.GetAccount, request)
		_, writeError := tryCall(f, shardapi.ClaimKey, newClaimRequest(1))
		if !errors.Is(readError, rpc.ErrRejected) || !errors.Is(writeError, rpc.ErrRejected) {
			t.Errorf("isStarted = %v: a read returns %v and a write %v, expected refusals", isStarted, readError, writeError)
		}
	}
}

func TestImportIsRefusedFromOtherShardsAndForOtherTables(t *testing.T) {
	f := newFixture(t)
	successor, peer := f.addSuccessor()
	peer.caller = testTopology{f.machine.Process(), f}.GetShard(1)
	for expected, page := range map[string]*shardapi.ImportRequest{
		"is not the successor": {Source: 2, IsLast: true},
		"cannot be imported":   {Records: []shardapi.MovedRecord{{Key: []byte{tableOrders, 0}, Value: []byte{1}}}, IsLast: true},
	} {
		if _, err := tryCall(peer, shardapi.Import, page); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
		if call(successor, shardapi.GetImport, &shardapi.ImportQuery{Source: page.Source}).IsComplete {
			t.Errorf("the page of shard %d was imported", page.Source)
		}
	}
}
