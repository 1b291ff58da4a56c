package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

const testRetention = 30 * 24 * time.Hour

// fixture is a shard of one replica and a sequencer that certifies at once, in virtual time.
type fixture struct {
	*testing.T
	environment *simenv.Environment
	machine     *simenv.Machine
	shard       *Shard
	caller      rpc.Caller
	// archive, unless it is nil, is that of the shard's later processes.
	archive *simenv.ArchiveServer
	fakeSequencer
	// second, unless it is nil, is the sequencer of the second CA of the shard's later processes.
	second *fakeSequencer
	// number is the Config.Number of the shard's later processes.
	number uint16
}

// fakeSequencer certifies every entry within 250 ms.
type fakeSequencer struct {
	leaves      []mtc.Hash // its log
	stalled     bool       // makes it reject every run
	prunedCount uint64     // of its first leaves
	// While withholdsOutcomes is set, AwaitCertified returns no span and outcomeError.
	withholdsOutcomes bool
	outcomeError      error
	// positionError, unless it is nil, is the result of GetShardPosition.
	positionError   error
	maxSpanSize     uint64 // of a reply of AwaitCertified, or 0
	timeSinceOutage time.Duration
	lostLogNumber   uint16
	epoch           uint16 // of leaves
	// accountCopy is what a shard of format version 2 has stored, at copyPosition.
	accountCopy  []sequencerapi.AccountRecord
	copyPosition sequencerapi.CopyPosition
	// restrictions has every stored version, in the order of their numbers. StoreRestrictions fails with positionError too.
	restrictions []sequencerapi.Restriction
	// timePerRunByte delays a run and the requests behind it, until linkIdleTime.
	timePerRunByte, linkIdleTime time.Duration
}

// queueRequest calls handle once a request of byteCount bytes has arrived.
func (f *fakeSequencer) queueRequest(loop eventloop.Loop, byteCount int, handle func()) {
	f.linkIdleTime = max(f.linkIdleTime, loop.Monotonic()) + time.Duration(byteCount)*f.timePerRunByte
	loop.After(f.linkIdleTime-loop.Monotonic(), handle)
}

var testAccount = shardapi.AccountID{11: 1}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, environment: simenv.NewEnvironment(1, nil)}
	t.Cleanup(f.environment.Close)
	f.environment.AddMachine("sequencer", rpc.RoleSequencer, func(p *simenv.Process) func() {
		f.register(p.Mux, p)
		return nil
	}).Start()
	f.machine = f.environment.AddMachine("shard", rpc.RoleShard, func(p *simenv.Process) func() {
		var err error
		config := Config{
			Raft: raftgroup.Config{
				Loop: p, FS: p.FS, Directory: "raft", Group: "shard", ID: 1, Mux: p.Mux, Logger: p.Logger,
				Random: p.Random, TunePebble: simenv.TunePebble,
			},
			Sequencers: []Sequencer{{Caller: p.Dial("sequencer")}}, IssuanceRetention: testRetention, Number: f.number,
		}
		if f.second != nil {
			config.Sequencers = append(config.Sequencers, Sequencer{Caller: p.Dial("ca-2-sequencer")})
		}
		if f.archive != nil {
			config.Raft.Archive = f.archive.Open(p, config.Raft.Group)
		}
		if f.shard, err = Start(config); err != nil {
			t.Fatal(err)
		}
		return f.shard.Replica().Stop
	})
	f.machine.Start()
	f.environment.AddMachine("frontend", rpc.RoleFrontend, func(p *simenv.Process) func() {
		f.caller = p.DialLeader([]string{"shard"})
		return nil
	}).Start()
	f.environment.Run(time.Second)
	return f
}

func (f *fakeSequencer) register(mux *rpc.Mux, loop eventloop.Loop) {
	sequencerapi.Submit.Handle(mux, func(run *sequencerapi.Run, reply func(*sequencerapi.SubmitReply, error)) {
		f.queueRequest(loop, run.Msgsize(), func() { reply(f.appendRun(run, loop.Now())) })
	})
	sequencerapi.GetShardPosition.Handle(mux, func(_ *sequencerapi.ShardRequest, reply func(*sequencerapi.ShardPosition, error)) {
		loop.Post(func() {
			reply(&sequencerapi.ShardPosition{
				Epoch: f.epoch, NextSequence: uint64(len(f.leaves)), Accounts: f.copyPosition, LostLogNumber: f.lostLogNumber,
				LastRestriction: f.getLastRestriction(),
			}, f.positionError)
		})
	})
	f.registerRestrictionHandlers(mux, loop)
	sequencerapi.ListAccounts.Handle(mux, func(request *sequencerapi.AccountsRequest, reply func(*sequencerapi.AccountPage, error)) {
		index := slices.IndexFunc(f.accountCopy, func(record sequencerapi.AccountRecord) bool { return bytes.Compare(record.Key, request.StartKey) >= 0 })
		page := &sequencerapi.AccountPage{Records: f.accountCopy[index : index+1]}
		if index+1 < len(f.accountCopy) {
			page.NextKey = f.accountCopy[index+1].Key
		}
		loop.Post(func() { reply(page, nil) })
	})
	sequencerapi.AwaitCertified.Handle(mux, func(request *sequencerapi.AwaitCertifiedRequest, reply func(*sequencerapi.AwaitCertifiedReply, error)) {
		loop.After(max(f.linkIdleTime-loop.Monotonic(), 0)+250*time.Millisecond, func() {
			if f.withholdsOutcomes {
				reply(&sequencerapi.AwaitCertifiedReply{NextSequence: uint64(len(f.leaves))}, f.outcomeError)
				return
			}
			first, end := request.FirstSequence, uint64(len(f.leaves))
			if first < f.prunedCount {
				end = f.prunedCount
			} else if f.maxSpanSize > 0 {
				end = min(end, first+f.maxSpanSize)
			}
			reply(&sequencerapi.AwaitCertifiedReply{Spans: []sequencerapi.Span{{
				FirstSequence: first, FirstSerial: mtc.NewSerial(1, first), LeafHashes: f.leaves[first:end], IsPruned: first < f.prunedCount,
			}}, TimeSinceOutage: f.timeSinceOutage}, nil)
		})
	})
}

func (f *fakeSequencer) appendRun(run *sequencerapi.Run, now time.Time) (*sequencerapi.SubmitReply, error) {
	if f.stalled {
		return nil, rpc.ErrOverloaded
	}
	for i, entry := range run.Entries {
		if run.FirstSequence+uint64(i) == uint64(len(f.leaves)) {
			if entry.Deadline < now.Unix() {
				entry.LeafHash = mtc.HashLeaf(mtc.NullEntry())
			}
			f.leaves = append(f.leaves, entry.LeafHash)
		}
	}
	return &sequencerapi.SubmitReply{NextSequence: uint64(len(f.leaves)), BusyTime: f.timeSinceOutage}, nil
}

func tryCall[Request, Reply any](f *fixture, method *rpc.Method[Request, Reply], request *Request) (reply *Reply, err error) {
	done := false
	method.Go(f.caller, request, 10*time.Second, func(result *Reply, callError error) { reply, err, done = result, callError, true })
	f.environment.RunUntil(time.Minute, func() bool { return done })
	return reply, err
}

func call[Request, Reply any](f *fixture, method *rpc.Method[Request, Reply], request *Request) *Reply {
	f.Helper()
	reply, err := tryCall(f, method, request)
	if reply == nil {
		f.Fatalf("call failed: %v", err)
	}
	return reply
}

// advanceClock steps the wall clock of the shard.
func (f *fixture) advanceClock(step time.Duration) { f.machine.ClockOffset += step }

func (f *fixture) getTime() time.Time { return f.environment.Now().Add(f.machine.ClockOffset) }

func (f *fixture) newOrderRequest(names ...string) *shardapi.CreateOrderRequest {
	order := shardapi.Order{ID: shardapi.NewOrderID(0, f.getTime()), Account: testAccount}
	for _, name := range names {
		order.Identifiers = append(order.Identifiers, acme.Identifier{Type: acme.IdentifierDNS, Value: name})
	}
	return &shardapi.CreateOrderRequest{Order: order}
}

func (f *fixture) createOrder(names ...string) *shardapi.Order {
	return &call(f, shardapi.CreateOrder, f.newOrderRequest(names...)).State.Order
}

func (f *fixture) recordValidation(id shardapi.AuthorizationID, stage shardapi.ValidationStage) shardapi.ValidationStage {
	validation := shardapi.Validation{Stage: stage, Type: acme.ChallengeHTTP01}
	if stage == shardapi.ValidationSucceeded {
		validation.Time = f.getTime().Unix()
	}
	return call(f, shardapi.RecordValidation, &shardapi.ValidationRequest{ID: id, Validation: validation, Evidence: []byte("evidence")}).Validation.Stage
}

func (f *fixture) createReadyOrder(name string) *shardapi.Order {
	order := f.createOrder(name)
	f.recordValidation(order.AuthorizationID(0), shardapi.ValidationSucceeded)
	return order
}

func (f *fixture) newFinalizeRequest(order *shardapi.Order, stage shardapi.FinalizationStage, key string) *shardapi.FinalizeRequest {
	entry := []byte(order.ID.String() + key)
	return &shardapi.FinalizeRequest{Stage: stage, Issuance: shardapi.Issuance{
		Order: order.ID, Entry: entry, LeafHash: mtc.HashLeaf(entry), PublicKeyInfo: []byte(key), CAATime: f.getTime().Unix(),
	}}
}

func (f *fixture) finalize(order *shardapi.Order, key string) {
	call(f, shardapi.FinalizeOrder, f.newFinalizeRequest(order, shardapi.FinalizationSequenced, key))
}

func (f *fixture) checkStatus(order *shardapi.Order, expected acme.Status) *shardapi.OrderReply {
	f.Helper()
	reply := call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID, WithIssuance: true})
	if status := reply.State.CurrentStatus(); status != expected {
		f.Fatalf("order for %v is %s, expected %s", order.Identifiers, status, expected)
	}
	return reply
}

func TestOrderGetsOneLeafAcrossRetriesAndPowerLoss(t *testing.T) {
	f := newFixture(t)
	order := f.createOrder("a.test", "b.test")
	f.recordValidation(order.AuthorizationID(0), shardapi.ValidationSucceeded)
	f.finalize(order, "early")
	f.checkStatus(order, acme.StatusPending)
	f.recordValidation(order.AuthorizationID(1), shardapi.ValidationSucceeded)
	if stage := f.recordValidation(order.AuthorizationID(1), shardapi.ValidationFailed); stage != shardapi.ValidationSucceeded {
		t.Fatalf("a second result changed the stage to %d", stage)
	}
	f.checkStatus(order, acme.StatusReady)

	f.stalled = true
	call(f, shardapi.FinalizeOrder, f.newFinalizeRequest(order, shardapi.FinalizationStarted, "first"))
	for _, key := range []string{"second", "first", "first"} {
		f.finalize(order, key)
		f.machine.CutPower()
		f.machine.Start()
		f.checkStatus(order, acme.StatusProcessing)
	}
	f.stalled = false
	delayed := call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID, WaitMilliseconds: 2000})
	issuance := f.checkStatus(order, acme.StatusValid).Issuance
	if delayed.State.Serial != mtc.NewSerial(1, 0) || !slices.Equal(f.leaves, []mtc.Hash{issuance.LeafHash}) ||
		string(issuance.PublicKeyInfo) != "first" || string(issuance.Validations[1].Detail) != "evidence" {
		t.Errorf("serial %d, %d leaves, issuance %+v", delayed.State.Serial, len(f.leaves), issuance)
	}
}

func TestUncachedDownloadEqualsTheCachedOne(t *testing.T) {
	f := newFixture(t)
	var cached []*shardapi.OrderReply
	for _, name := range []string{"a.test", "b.test"} {
		order := f.createReadyOrder(name)
		f.finalize(order, name)
		call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID, WaitMilliseconds: 2000})
		cached = append(cached, f.checkStatus(order, acme.StatusValid))
	}
	ready := f.createReadyOrder("c.test")
	f.stalled = true
	uncertified := f.createReadyOrder("d.test")
	f.finalize(uncertified, "d.test")
	if err := f.shard.state.Load(f.shard.replica.BufferedState()); err != nil {
		t.Fatal(err)
	}
	if reply := f.checkStatus(uncertified, acme.StatusProcessing); reply.Issuance != nil {
		t.Errorf("an uncertified order has the issuance %+v", reply.Issuance)
	}
	for _, expected := range cached {
		actual := f.checkStatus(&expected.State.Order, acme.StatusValid)
		if actual.State.Serial != expected.State.Serial || actual.Issuance.LeafHash != expected.Issuance.LeafHash ||
			actual.State.Order.Account != expected.State.Order.Account {
			t.Errorf("download has %+v, expected %+v", actual.State, expected.State)
		}
		if actual.State.Validations != nil {
			t.Error("the download was read through the cache")
		}
	}
	if reply := f.checkStatus(ready, acme.StatusReady); reply.Issuance != nil {
		t.Errorf("a ready order has the issuance %+v", reply.Issuance)
	}
}

func TestReuseEndsAfterItsPeriodAndAtDeactivation(t *testing.T) {
	f := newFixture(t)
	source := f.createReadyOrder("a.test").AuthorizationID(0)
	f.advanceClock(shardapi.ReusePeriod - time.Minute)
	reusing := f.createOrder("a.test")
	f.checkStatus(reusing, acme.StatusReady)
	if mixed := f.createOrder("a.test", "new.test"); mixed.AuthorizationID(0) != source || mixed.Renewal {
		t.Errorf("order = %+v, expected one reused authorization and no renewal", mixed)
	}
	other := f.newOrderRequest("a.test")
	other.Order.Account[0]++
	f.checkStatus(&call(f, shardapi.CreateOrder, other).State.Order, acme.StatusPending)

	f.advanceClock(2 * time.Minute)
	if late := f.createOrder("a.test"); late.Reused != nil || late.Renewal {
		t.Errorf("order = %+v, expected no reuse, and no renewal without a certificate", late)
	}
	f.advanceClock(time.Hour)
	f.finalize(reusing, "key")
	f.checkStatus(reusing, acme.StatusInvalid)

	source = f.createReadyOrder("a.test").AuthorizationID(0)
	reusing = f.createOrder("a.test")
	f.recordValidation(source, shardapi.ValidationDeactivated)
	f.checkStatus(reusing, acme.StatusInvalid)
	f.checkStatus(f.createOrder("a.test"), acme.StatusPending)
}

func TestRenewalNeedsAFinalizedOrderForTheSameNames(t *testing.T) {
	f := newFixture(t)
	order := f.createOrder("a.test", "b.test")
	f.recordValidation(order.AuthorizationID(0), shardapi.ValidationSucceeded)
	f.recordValidation(order.AuthorizationID(1), shardapi.ValidationSucceeded)
	checkRenewal := func(expected bool, names ...string) {
		t.Helper()
		created := f.createOrder(names...)
		control := call(f, shardapi.GetControl, &shardapi.ControlRequest{Account: testAccount, Identifiers: created.Identifiers})
		if created.Renewal != expected || (control.Precedent == shardapi.PrecedentSameAccount) != expected {
			t.Errorf("%v: Renewal is %v, and the lookup has the precedent %v, expected %v", names, created.Renewal, control.Precedent, expected)
		}
	}
	checkRenewal(false, "a.test", "b.test")
	f.finalize(f.createOrder("a.test", "b.test"), "key")
	checkRenewal(true, "a.test", "b.test")
	checkRenewal(false, "a.test")
	f.advanceClock(shardapi.OrderRetention)
	checkRenewal(true, "a.test", "b.test")
	f.advanceClock(shardapi.OrderRetention)
	checkRenewal(false, "a.test", "b.test")
}

func TestOrderFailsWhenTheLogContainsAnotherLeaf(t *testing.T) {
	f := newFixture(t)
	f.advanceClock(-shardapi.ValidationLifetime - time.Minute) // The sequencer sees the deadline as passed.
	order := f.createReadyOrder("a.test")
	f.finalize(order, "key")
	f.environment.Run(time.Second)
	if reply := f.checkStatus(order, acme.StatusInvalid); reply.Issuance != nil || reply.State.Serial != 0 {
		t.Errorf("reply = %+v, expected no certificate", reply)
	}
}

func TestOnlyOneLiveOrderReplacesACertificate(t *testing.T) {
	f := newFixture(t)
	original := f.createOrder("a.test")
	replace := func() *shardapi.OrderState {
		request := f.newOrderRequest("a.test")
		request.Replaced = &original.ID
		call(f, shardapi.CreateOrder, request)
		return call(f, shardapi.CreateOrder, request).State // a retransmission
	}
	f.recordValidation(replace().Order.AuthorizationID(0), shardapi.ValidationFailed)
	if replace() == nil || replace() != nil {
		t.Error("expected the replacement after a failed one to be accepted, and the next to be rejected")
	}
}

// fillBacklog finalizes oldBacklogLimit orders, which reuse an authorization for a.test.
func (f *fixture) fillBacklog() {
	finalizedCount := 0
	for range oldBacklogLimit { // One after the other, they would take most of maxBacklogAge.
		shardapi.CreateOrder.Go(f.caller, f.newOrderRequest("a.test"), 10*time.Second, func(reply *shardapi.OrderReply, err error) {
			testutil.RequireNoError(f.T, err)
			request := f.newFinalizeRequest(&reply.State.Order, shardapi.FinalizationSequenced, "key")
			shardapi.FinalizeOrder.Go(f.caller, request, 10*time.Second, func(_ *shardapi.OrderReply, err error) {
				testutil.RequireNoError(f.T, err)
				finalizedCount++
			})
		})
		f.environment.Run(100 * time.Microsecond)
	}
	f.environment.RunUntil(time.Minute, func() bool { return finalizedCount == oldBacklogLimit })
}

func TestStalledBacklogShedsNewOrdersButNotAcceptedOnes(t *testing.T) {
	f := newFixture(t)
	accepted := f.createReadyOrder("a.test")
	f.stalled = true
	f.fillBacklog()
	f.createOrder("young.test")
	checkBacklog := func(minStallTime, maxStallTime time.Duration, isFull bool) {
		t.Helper()
		backlog := call(f, shardapi.GetAccount, &shardapi.AccountRequest{WithDiversions: true}).GetBacklog(0)
		if backlog.StallTime < minStallTime || backlog.StallTime > maxStallTime || backlog.IsFull != isFull {
			t.Fatalf("backlog is %+v, expected a stall of %v to %v and IsFull %t", backlog, minStallTime, maxStallTime, isFull)
		}
	}
	f.environment.Run(30 * time.Second)
	checkBacklog(30*time.Second, maxBacklogAge, false)
	f.createOrder("stalled.test")
	f.environment.Run(maxBacklogAge)
	checkBacklog(maxBacklogAge, time.Hour, true)
	if _, err := tryCall(f, shardapi.CreateOrder, f.newOrderRequest("b.test")); !errors.Is(err, rpc.ErrOverloaded) {
		t.Fatalf("error = %v, expected ErrOverloaded", err)
	}
	f.finalize(accepted, "key")
	f.stalled = false
	f.environment.Run(time.Second)
	f.checkStatus(accepted, acme.StatusValid)
	checkBacklog(0, 0, false)
	f.checkStatus(f.createOrder("b.test"), acme.StatusPending)

	var listed []shardapi.OrderID
	for after := new(shardapi.OrderID); after != nil; {
		page := call(f, shardapi.ListOrders, &shardapi.ListOrdersRequest{Account: testAccount, After: *after})
		listed, after = append(listed, page.Orders...), page.Last
	}
	if len(listed) != oldBacklogLimit+4 || len(slices.Compact(listed)) != len(listed) {
		t.Errorf("listed %d orders, expected %d distinct ones", len(listed), oldBacklogLimit+4)
	}
}

func TestEvictedOrdersKeepTheirState(t *testing.T) {
	f := newFixture(t)
	order := f.createReadyOrder("a.test")
	names := make([]string, shardapi.MaxIdentifierCount)
	for i := range names {
		names[i] = fmt.Sprintf("%d.test", i)
	}
	for range state.MaxCachedIdentifiers / len(names) {
		f.createOrder(names...)
	}
	if f.shard.state.Orders.IsCached(order.ID) {
		t.Fatal("the order is still cached")
	}
	f.checkStatus(order, acme.StatusReady)
}

func TestDeactivationIsWithheldUntilLeasesExpire(t *testing.T) {
	f := newFixture(t)
	account := &shardapi.Account{ID: testAccount}
	claim := shardapi.KeyClaim{Account: testAccount}
	call(f, shardapi.ClaimKey, &shardapi.ClaimRequest{Claim: claim, NewAccount: account})
	if current := call(f, shardapi.ClaimKey, &shardapi.ClaimRequest{Claim: shardapi.KeyClaim{Version: 9}}); *current != claim {
		t.Fatalf("claim = %+v, expected the first one", current)
	}
	for _, restart := range []bool{false, true} {
		account.Deactivated = !account.Deactivated
		leaseEnd := f.environment.Elapsed() + shardapi.AccountLease
		shardapi.UpdateAccount.Go(f.caller, account, time.Second, func(*shardapi.AccountReply, error) {})
		f.environment.Run(100 * time.Millisecond)
		if restart {
			f.machine.Kill()
			f.machine.Start()
		}
		current := call(f, shardapi.GetAccount, &shardapi.AccountRequest{ID: testAccount}).Account
		if current.Version != account.Version+1 || f.environment.Elapsed() < leaseEnd {
			t.Errorf("restart %v: version %d was revealed %v before the lease ended", restart, current.Version, leaseEnd-f.environment.Elapsed())
		}
		account = current
	}
}

func TestEntryIsAcceptedOnlyWithinItsLeaseAndTerm(t *testing.T) {
	f := newFixture(t)
	order := f.createReadyOrder("a.test")
	finalizeAfter := func(delay func()) (isLate bool) {
		request := f.newFinalizeRequest(order, shardapi.FinalizationSequenced, "key")
		request.LeaseEnd = &f.checkStatus(order, acme.StatusReady).LeaderTime
		request.LeaseEnd.Monotonic += time.Minute
		delay()
		return call(f, shardapi.FinalizeOrder, request).IsLate
	}
	restart := func() {
		f.machine.Kill()
		f.machine.Start()
	}
	if !finalizeAfter(func() { f.environment.Run(time.Minute) }) || !finalizeAfter(restart) || finalizeAfter(func() {}) {
		t.Error("expected a rejection after the lease and in another term, and none otherwise")
	}
}
