package shard

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer"
)

// stateFixture applies commands to a state without Raft.
type stateFixture struct {
	*testing.T
	*state
	buffer *writebuffer.Buffer
	now    time.Time
}

func newStateFixture(t *testing.T) *stateFixture {
	buffer := openTestBuffer(t)
	return &stateFixture{t, loadTestState(t, buffer), buffer, time.Unix(1_800_000_000, 0)}
}

// addOrder returns the ID of a new order, and whether it was stored.
func (f *stateFixture) addOrder(createdAt time.Time, replaced *shardapi.OrderID) (shardapi.OrderID, bool) {
	id := shardapi.NewOrderID(0, createdAt)
	order := shardapi.Order{ID: id, Identifiers: []acme.Identifier{{Type: acme.IdentifierDNS, Value: "a.test"}}}
	testutil.RequireNoError(f, f.createOrder(f.buffer, f.now, &shardapi.CreateOrderRequest{Order: order, Replaced: replaced}))
	stored, err := readOrder(f.buffer, id)
	testutil.RequireNoError(f, err)
	return id, stored != nil
}

func (f *stateFixture) checkReplacement(id shardapi.OrderID, createdAt time.Time, expected bool) {
	f.Helper()
	if _, accepted := f.addOrder(createdAt, &id); accepted != expected {
		f.Fatalf("the replacement was accepted: %v, expected %v", accepted, expected)
	}
}

func TestReplacementsOfFormatVersion1StillHold(t *testing.T) {
	f := newStateFixture(t)
	replaced, _ := f.addOrder(f.now, nil)
	unreplaced, _ := f.addOrder(f.now, nil)
	replacement, _ := f.addOrder(f.now, nil)
	testutil.RequireNoError(t, f.setReplacement(f.buffer, replaced, replacement))
	f.metadata.Version = 1
	testutil.RequireNoError(t, f.putMetadata(f.buffer))

	f.state, f.now = loadTestState(t, f.buffer), f.now.Add(time.Second)
	later, _ := f.addOrder(f.now, nil)
	f.checkReplacement(replaced, f.now, false)
	f.checkReplacement(unreplaced, f.now, true)
	f.checkReplacement(later, f.now, true)
	f.state = loadTestState(t, f.buffer)
	for _, id := range []shardapi.OrderID{replaced, unreplaced, later} {
		f.checkReplacement(id, f.now, false)
	}
	stored, err := getRecord[metadata](f.buffer, makeMetadataKey())
	if err != nil || stored.Version != 2 {
		t.Errorf("the stored metadata is %+v with error %v, expected version 2", stored, err)
	}
}

func TestReplacementLastsAsLongAsTheReplacedOrder(t *testing.T) {
	f := newStateFixture(t)
	expireUntil := func(end time.Time) {
		for f.now.Before(end) {
			f.now = f.now.Add(maxExpiryStep)
			testutil.RequireNoError(t, f.expireRecords(f.buffer, f.now, &expireCommand{}))
		}
	}
	// Both orders are from a clock that was ahead, so they outlive other records of that time.
	createdAt := f.now.Add(shardapi.OrderRetention / 2)
	replaced, _ := f.addOrder(createdAt, nil)
	f.checkReplacement(replaced, createdAt.Add(2*shardapi.OrderRetention), true)
	expireUntil(createdAt.Add(shardapi.OrderRetention - maxExpiryStep))
	f.checkReplacement(replaced, f.now, false)
	expireUntil(createdAt.Add(shardapi.OrderRetention + maxExpiryStep))
	f.checkReplacement(replaced, f.now, true)
	f.checkReplacement(replaced, f.now, true)
}
