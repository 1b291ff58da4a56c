package shard

import (
	"errors"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// The fixture's shard has no peers, so it trusts its clock, as a cluster does whose clocks are all wrong alike.
func TestStatusNeverGoesBackWithTheClock(t *testing.T) {
	for name, stepBack := range map[string]time.Duration{"frozen time": 2 * time.Minute, "new era": 48 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ready := f.createReadyOrder("a.test")
			f.advanceClock(max(stepBack, shardapi.ValidationLifetime+time.Minute))
			f.checkStatus(ready, acme.StatusInvalid)
			f.advanceClock(-stepBack)
			for range 2 {
				f.finalize(ready, "key")
				f.checkStatus(ready, acme.StatusInvalid)
				if status := call(f, shardapi.GetAuthorization, new(ready.AuthorizationID(0))).CurrentStatus(); status != acme.StatusExpired {
					t.Errorf("the authorization is %s, expected expired", status)
				}
				f.machine.CutPower()
				f.machine.Start()
			}
		})
	}
}

func TestIssuanceResumesAfterAWrongTimeWasCommitted(t *testing.T) {
	f := newFixture(t)
	f.advanceClock(48 * time.Hour)
	postDated := f.createReadyOrder("a.test")
	f.advanceClock(-48 * time.Hour)
	order := f.createOrder("a.test")
	f.checkStatus(order, acme.StatusPending)
	f.recordValidation(order.AuthorizationID(0), shardapi.ValidationSucceeded)
	f.finalize(order, "key")
	f.environment.Run(time.Second)
	f.checkStatus(order, acme.StatusValid)
	f.checkStatus(postDated, acme.StatusInvalid)
}

func TestTimestampsOfAWrongFrontendClockAreRejected(t *testing.T) {
	f := newFixture(t)
	pending, ready := f.createOrder("a.test"), f.createReadyOrder("b.test")
	for _, offset := range []time.Duration{90 * time.Minute, -48 * time.Hour} {
		wrongTime := f.getTime().Add(offset)
		creation, finalization := f.newOrderRequest("c.test"), f.newFinalizeRequest(ready, shardapi.FinalizationSequenced, "key")
		creation.Order.ID, finalization.Issuance.CAATime = shardapi.NewOrderID(0, wrongTime), wrongTime.Unix()
		_, creationError := tryCall(f, shardapi.CreateOrder, creation)
		_, finalizationError := tryCall(f, shardapi.FinalizeOrder, finalization)
		_, validationError := tryCall(f, shardapi.RecordValidation, &shardapi.ValidationRequest{
			ID: pending.AuthorizationID(0), Validation: shardapi.Validation{Stage: shardapi.ValidationSucceeded, Time: wrongTime.Unix()},
		})
		for i, err := range []error{creationError, validationError, finalizationError} {
			if !errors.Is(err, rpc.ErrUnavailable) {
				t.Errorf("request %d with a clock offset of %v: error %v, expected a rejection", i, offset, err)
			}
		}
	}
	f.checkStatus(pending, acme.StatusPending)
	f.checkStatus(ready, acme.StatusReady)
}

func TestOrderFailsIfItsCertificateExpiresBeforeTheCertification(t *testing.T) {
	f := newFixture(t)
	order := f.createReadyOrder("a.test")
	now := f.getTime().Truncate(time.Second)
	entry, err := (&mtc.TBSEntry{
		Issuer: mtc.MarshalIssuerName("\x01"), NotBefore: now, NotAfter: now.Add(6 * time.Hour),
		PublicKeyAlgorithm: []byte{0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70}, // Ed25519
	}).Marshal()
	testutil.RequireNoError(t, err)
	request := f.newFinalizeRequest(order, shardapi.FinalizationSequenced, "key")
	request.Issuance.Entry, request.Issuance.LeafHash = entry, mtc.HashLeaf(entry)
	call(f, shardapi.FinalizeOrder, request)
	f.advanceClock(7 * time.Hour)
	f.environment.Run(time.Second)
	if f.checkStatus(order, acme.StatusInvalid); len(f.leaves) != 1 || f.leaves[0] != request.Issuance.LeafHash {
		t.Errorf("the log has the leaves %v, expected that of the order", f.leaves)
	}
}

// The sequencer logs a null entry if less than 5 minutes remain until the deadline, by a clock that may be 1 minute ahead.
func TestOrderFinalizedAtItsExpiryCanStillBeSigned(t *testing.T) {
	f := newFixture(t)
	order := f.createReadyOrder("a.test")
	expiry := f.checkStatus(order, acme.StatusReady).State.Expiry()
	f.advanceClock(expiry.Sub(f.getTime()) - 30*time.Second)
	f.finalize(order, "key")
	f.environment.Run(time.Second)
	if reserve := time.Unix(f.checkStatus(order, acme.StatusValid).Issuance.Deadline, 0).Sub(expiry); reserve < 6*time.Minute {
		t.Errorf("the deadline is %v after the expiry of the order, expected at least 6m", reserve)
	}
}

// Commands have whole seconds, so a status that derives from a finer clock expires up to 1 s too early.
func TestOrderIsNotFinalizedAfterItWasInvalid(t *testing.T) {
	for offset := -time.Second; offset < 2*time.Second; offset += 250 * time.Millisecond {
		f := newFixture(t)
		order := f.createReadyOrder("a.test")
		f.advanceClock(f.checkStatus(order, acme.StatusReady).State.Expiry().Add(offset).Sub(f.getTime()))
		before := call(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID}).State.CurrentStatus()
		if f.finalize(order, "key"); before == acme.StatusInvalid {
			f.checkStatus(order, acme.StatusInvalid)
		} else if offset >= time.Second {
			t.Errorf("the order is %s %v after its expiry", before, offset)
		}
	}
}

func TestNewEraEndsReuseAndReplacement(t *testing.T) {
	f := newFixture(t)
	replaced := f.createReadyOrder("a.test")
	createReplacement := func() *shardapi.OrderState {
		request := f.newOrderRequest("a.test")
		request.Replaced = &replaced.ID
		return call(f, shardapi.CreateOrder, request).State
	}
	f.advanceClock(time.Hour)
	first := createReplacement()
	f.advanceClock(-time.Hour)
	f.checkStatus(&first.Order, acme.StatusInvalid)
	if second := createReplacement(); second == nil || second.CurrentStatus() != acme.StatusPending {
		t.Fatalf("the order after an invalid replacement is %+v, expected a pending one", second)
	}
	if third := createReplacement(); third != nil {
		t.Errorf("a third order replaces the certificate: %+v", third)
	}
}

func TestOrderThatOutlivesItsSpanCountsAsDeleted(t *testing.T) {
	f := newFixture(t)
	f.shard.config.IssuanceRetention = shardapi.OrderRetention
	creation := f.newOrderRequest("a.test")
	creation.Order.ID = shardapi.NewOrderID(0, f.getTime().Add(30*time.Second))
	order := &call(f, shardapi.CreateOrder, creation).State.Order
	f.recordValidation(order.AuthorizationID(0), shardapi.ValidationSucceeded)
	f.finalize(order, "key")
	f.environment.Run(time.Second)
	f.checkStatus(order, acme.StatusValid)
	// The mark of this expiry is between the certification and the order's own time.
	f.advanceClock(state.MaxTimeFreeze + state.MaxTimestampAge + 10*time.Second)
	f.expireAfter(0)
	f.advanceClock(shardapi.OrderRetention)
	f.expireAfter(shardapi.OrderRetention)
	if stored, _, err := f.shard.state.Orders.Get(f.shard.replica.BufferedState(), order.ID); err != nil || stored == nil {
		t.Fatal("the order is deleted together with its span")
	}
	for range 2 { // The restart empties the caches.
		if reply, err := tryCall(f, shardapi.GetOrder, &shardapi.OrderRequest{ID: order.ID}); err != nil || reply.State != nil {
			t.Errorf("the reply is %+v with error %v, expected no order", reply, err)
		}
		f.machine.CutPower()
		f.machine.Start()
	}
}

func TestNullEntryHasNoIssuanceRecord(t *testing.T) {
	f := newFixture(t)
	f.stalled = true
	f.finalize(f.createReadyOrder("late.test"), "key")
	f.environment.SkipTime(9 * time.Hour)
	f.finalize(f.createReadyOrder("timely.test"), "key")
	call(f, shardapi.GetAccount, &shardapi.AccountRequest{WithDiversions: true}) // A frontend's probe confirms the rules.
	f.stalled = false
	f.environment.Run(2 * time.Second)
	for sequence, isExpected := range []bool{false, true} {
		reply := call(f, shardapi.GetIssuance, &shardapi.Position{Sequence: uint64(sequence)})
		if isNull := f.leaves[sequence] == mtc.HashLeaf(mtc.NullEntry()); isNull == isExpected || (reply.Issuance != nil) != isExpected {
			t.Errorf("sequence number %d: null entry: %v, record: %+v", sequence, isNull, reply.Issuance)
		}
	}
}

func TestConcurrentOrdersDoNotBothFollowAReplacementOfAnEarlierEra(t *testing.T) {
	f := newFixture(t)
	replaced := f.createReadyOrder("a.test")
	newReplacement := func() *shardapi.CreateOrderRequest {
		request := f.newOrderRequest("a.test")
		request.Replaced = &replaced.ID
		return request
	}
	f.advanceClock(time.Hour)
	first := call(f, shardapi.CreateOrder, newReplacement()).State
	f.advanceClock(-time.Hour)
	f.checkStatus(&first.Order, acme.StatusInvalid)
	storedCount := 0
	for range 5 {
		shardapi.CreateOrder.Go(f.caller, newReplacement(), 10*time.Second, func(reply *shardapi.OrderReply, err error) {
			if testutil.RequireNoError(t, err); reply.State != nil {
				storedCount++
			}
		})
	}
	if f.environment.Run(10 * time.Second); storedCount != 1 {
		t.Errorf("%d orders replace the certificate, expected 1", storedCount)
	}
}
