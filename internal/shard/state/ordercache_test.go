package state

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer"
)

func TestLoadCachesAnOrderUnlessACommandHasChangedIt(t *testing.T) {
	m := &model{T: t, random: rand.New(rand.NewPCG(1, 1)), now: time.Unix(1_800_000_000, 0)}
	m.replicas = [2]*testReplica{startTestReplica(t, vfs.NewCrashableMem(), nil, 0), startTestReplica(t, vfs.NewCrashableMem(), nil, 0)}
	m.advanceTime(true)
	m.createOrder()
	r, order := m.replicas[0], m.orders[0]
	for _, isChanged := range []bool{false, true} {
		testutil.RequireNoError(t, r.Load(r.buffer))
		load := r.Orders.StartLoad(r.Orders.ListUncached(order.Order.ID))
		testutil.RequireNoError(t, load.Read(r.buffer.Latest()))
		if isChanged {
			m.recordValidation(order, shardapi.ValidationFailed)
		}
		if r.Orders.FinishLoad(load); !r.Orders.IsCached(order.Order.ID) || len(load.ids) != 1 {
			t.Errorf("changed: %t: the load of %d orders has not cached the order", isChanged, len(load.ids))
		}
		m.checkOrder(order.Order.ID, order)
	}
}

func TestUnfinishedOrderStaysCachedLonger(t *testing.T) {
	cache, orderCount := orderCache{orders: make(map[shardapi.OrderID]*storedOrder)}, uint64(0)
	insertOrders := func(count int, stage shardapi.FinalizationStage) (lastID shardapi.OrderID) {
		for range count {
			orderCount++
			binary.BigEndian.PutUint64(lastID[:], orderCount)
			cache.insert(&storedOrder{order: shardapi.Order{ID: lastID}, validations: make([]validationRecord, 64), finalization: shardapi.Finalization{Stage: stage}})
		}
		return lastID
	}
	const capacity = MaxCachedIdentifiers / 64
	unfinished, finished := insertOrders(1, shardapi.FinalizationNone), insertOrders(1, shardapi.FinalizationSequenced)
	if insertOrders(2*capacity, shardapi.FinalizationSequenced); !cache.covers(unfinished) || cache.covers(finished) {
		t.Errorf("the unfinished order is cached: %t, the finished one: %t, expected only the first", cache.covers(unfinished), cache.covers(finished))
	}
	if insertOrders(capacity, shardapi.FinalizationNone); cache.covers(unfinished) || len(cache.orders) != capacity {
		t.Errorf("the abandoned order is cached: %t, among %d, expected %d others", cache.covers(unfinished), len(cache.orders), capacity)
	}
}

type countingReader struct {
	writebuffer.Reader
	scanCount int
}

func (r *countingReader) Scan(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	r.scanCount++
	return r.Reader.Scan(lower, upper, visit)
}

func TestViewReadsAnOrderOnce(t *testing.T) {
	m := &model{T: t, random: rand.New(rand.NewPCG(1, 1)), now: time.Unix(1_800_000_000, 0)}
	m.replicas = [2]*testReplica{startTestReplica(t, vfs.NewCrashableMem(), nil, 0), startTestReplica(t, vfs.NewCrashableMem(), nil, 0)}
	m.advanceTime(true)
	m.createOrder()
	reader := &countingReader{Reader: m.replicas[0].buffer.Latest()}
	view := testutil.Must(m.replicas[0].OpenView(reader))
	for range 100 { // as for the names of an order that reuses its authorizations
		if testutil.Must(view.Orders.getAuthorization(reader, m.orders[0].Order.AuthorizationID(0))) == nil {
			t.Fatal("the view has not found the order")
		}
	}
	if reader.scanCount != 1 {
		t.Errorf("the view has read the order %d times, expected once", reader.scanCount)
	}
}
