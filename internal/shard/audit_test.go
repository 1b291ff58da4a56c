package shard

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
)

func (f *fixture) checkAudit(trail audit.TrailID, expected ...string) {
	f.Helper()
	var actual []string
	testutil.RequireNoError(f, audit.VisitRecords(call(f, audit.Find, &audit.FindRequest{Trail: trail}).Records, func(record *audit.Record, _ []byte) {
		actual = append(actual, fmt.Sprint(record.Kind, record.Names, record.Describe().Serials))
	}))
	if !slices.Equal(actual, expected) {
		f.Fatalf("the audit trail has %q, expected %q", actual, expected)
	}
}

func TestEachChangeHasOneAuditRecordAcrossRetriesAndPowerLoss(t *testing.T) {
	f := newFixture(t)
	request := f.newOrderRequest("a.test", "b.test")
	order := &request.Order
	for _, change := range []func(){
		func() { call(f, shardapi.CreateOrder, request) },
		func() { f.recordValidation(order.AuthorizationID(0), shardapi.ValidationStarted) },
		func() { f.recordValidation(order.AuthorizationID(0), shardapi.ValidationSucceeded) },
		func() { f.recordValidation(order.AuthorizationID(1), shardapi.ValidationSucceeded) },
		func() { f.finalize(order, "key") },
		func() { call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID, WaitMilliseconds: 2000}) },
		func() { f.recordValidation(order.AuthorizationID(1), shardapi.ValidationDeactivated) },
	} {
		change()
		f.machine.CutPower()
		f.machine.Start()
		change()
	}
	f.stalled = true
	late := f.createReadyOrder("late.test")
	f.finalize(late, "key")
	f.world.SkipTime(shardapi.ValidationLifetime + time.Minute)
	f.stalled = false
	f.world.Run(5 * time.Second)
	f.checkStatus(late, acme.StatusInvalid)
	f.checkAudit(audit.TrailCertificates, // The fixture's entries have no names.
		"order-created [a.test b.test] []", "validation-succeeded [a.test] []", "validation-succeeded [b.test] []",
		"certificate-issued [] [1/0]", "authorization-deactivated [b.test] []",
		"order-created [late.test] []", "validation-succeeded [late.test] []", "issuance-refused [] []")
}

func TestOnlyRecordsOfOperationsOutlastTheRetention(t *testing.T) {
	f := newFixture(t)
	f.createOrder("a.test")
	call(f, audit.Append, &audit.AppendRequest{Records: rpc.Encode(&audit.Record{Kind: audit.KindNodeStarted, Time: f.getTime().Unix()})})
	call(f, audit.Append, &audit.AppendRequest{Records: rpc.Encode(&audit.Record{Kind: audit.KindRequestRefused, Time: f.getTime().AddDate(10, 0, 0).Unix()})})
	if _, err := tryCall(f, audit.Append, &audit.AppendRequest{Records: []byte("damaged")}); !errors.Is(err, rpc.ErrRejected) {
		t.Fatalf("appending a damaged record ended with %v, expected a rejection", err)
	}
	passTime := func(duration time.Duration) {
		for range duration / maxExpiryStep {
			f.world.SkipTime(maxExpiryStep)
			f.shard.proposeExpiry()
			f.world.Run(50 * time.Millisecond)
		}
	}
	passTime(testRetention - maxExpiryStep)
	f.checkAudit(audit.TrailCertificates, "order-created [a.test] []", "request-refused [] []")
	passTime(2 * maxExpiryStep)
	f.checkAudit(audit.TrailCertificates)
	f.checkAudit(audit.TrailOperations, "node-started [] []")
}

// versionedPeer is a replica whose version lacks audit.Probe until isUpgraded is set.
type versionedPeer struct {
	rpc.Caller
	isUpgraded *bool
}

func (p versionedPeer) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if method == audit.Probe.ID() && !*p.isUpgraded {
		method = 0xffff
	}
	p.Caller.Send(method, request, timeout, done)
}

// startMixedGroup makes f call a group of three, whose peers seem outdated until isUpgraded is set. f.shard is its last replica.
func (f *fixture) startMixedGroup(isUpgraded *bool) {
	names := []string{"a", "b", "c"}
	for i, name := range names {
		f.world.AddMachine(name, rpc.RoleShard, func(p *simenv.Process) func() {
			peers := map[uint64]rpc.Caller{}
			for j, peer := range names {
				peers[uint64(j+1)] = versionedPeer{p.Dial(peer), isUpgraded}
			}
			f.shard = testutil.Must(Start(Config{Sequencer: p.Dial("sequencer"), Raft: raftgroup.Config{
				Loop: p, FS: p.FS, Directory: "raft", Group: "mixed", ID: uint64(i + 1), Peers: peers, Mux: p.Mux, Logger: p.Logger,
				Random: p.Random, TunePebble: simenv.TunePebble,
			}}))
			return f.shard.Replica().Stop
		}).Start()
	}
	f.world.AddMachine("client", rpc.RoleFrontend, func(p *simenv.Process) func() {
		f.caller = p.DialLeader(names)
		return nil
	}).Start()
	f.world.Run(time.Second)
}

// The first version knows no era, so it would accept a finalization that the other replicas refuse.
func TestNoEraFollowsAnOverrideBesideAnOutdatedReplica(t *testing.T) {
	f, isUpgraded := newFixture(t), false
	f.startMixedGroup(&isUpgraded)
	ready := f.createReadyOrder("a.test")
	f.shard.Replica().OverrideFloor()
	f.world.Run(time.Second)
	_, err := tryCall(f, shardapi.FinalizeOrder, f.newFinalizeRequest(ready, shardapi.FinalizationSequenced, "key"))
	if era := f.shard.state.metadata.Era; !errors.Is(err, rpc.ErrUnavailable) || era != 0 {
		t.Fatalf("the finalization ended with %v in era %d, expected an unavailable shard in era 0", err, era)
	}
	isUpgraded = true
	f.world.Run(2 * probeInterval)
	f.checkStatus(ready, acme.StatusInvalid)
}

func TestAuditTrailStartsOnceAllReplicasKnowIt(t *testing.T) {
	f, isUpgraded := newFixture(t), false
	f.startMixedGroup(&isUpgraded)
	f.createOrder("before.test")
	if _, err := tryCall(f, audit.Append, &audit.AppendRequest{}); !errors.Is(err, rpc.ErrRejected) {
		t.Fatalf("appending beside an outdated replica ended with %v, expected a rejection", err)
	}
	isUpgraded = true
	f.world.Run(2 * probeInterval)
	f.createOrder("after.test")
	f.checkAudit(audit.TrailCertificates, "order-created [after.test] []")
}
