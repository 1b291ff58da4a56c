package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testutil"
)

func TestLoadCachesAnOrderUnlessACommandHasChangedIt(t *testing.T) {
	m := &model{T: t, random: rand.New(rand.NewPCG(1, 1)), now: time.Unix(1_800_000_000, 0)}
	m.replicas = [2]*testReplica{startTestReplica(t, vfs.NewCrashableMem(), nil, 0), startTestReplica(t, vfs.NewCrashableMem(), nil, 0)}
	m.advanceTime(true)
	m.createOrder()
	r, order := m.replicas[0], m.orders[0]
	for _, isChanged := range []bool{false, true} {
		testutil.RequireNoError(t, r.Load(r.buffer))
		load := r.StartLoad(r.ListUncached(order.Order.ID))
		testutil.RequireNoError(t, load.Read(r.buffer.Latest()))
		if isChanged {
			m.recordValidation(order, shardapi.ValidationFailed)
		}
		if r.FinishLoad(load); !r.IsCached(order.Order.ID) || len(load.ids) != 1 {
			t.Errorf("changed: %t: the load of %d orders has not cached the order", isChanged, len(load.ids))
		}
		m.checkOrder(order.Order.ID, order)
	}
}
