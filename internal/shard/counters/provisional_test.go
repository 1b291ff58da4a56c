package counters

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
)

// chargeProvisionally returns the order of a new event of job 1.
func (f *fixture) chargeProvisionally(random *rand.Rand, count int64) shardapi.OrderID {
	order := shardapi.FirstOrderID(1, f.now)
	binary.BigEndian.PutUint64(order[8:], random.Uint64())
	request := newQuotaRequest(shardapi.ActionCharge, count)
	request.ProvisionalOrder = &order
	for range 2 {
		if rejection := f.apply(order.GetEventID(), 1, request); rejection != nil {
			f.Fatalf("the charge is rejected: %+v", rejection)
		}
	}
	return order
}

func (f *fixture) settleCharge(order shardapi.OrderID, action shardapi.Action) {
	f.apply(0, 0, shardapi.QuotaRequest{Key: 1, Action: action, ProvisionalOrder: &order})
}

// listProvisionalOrders restarts the table, and uses the rejection of a limit of 1.
func (f *fixture) listProvisionalOrders() []shardapi.OrderID {
	f.table = f.loadTable()
	return f.apply(0, 0, newQuotaRequest(shardapi.ActionCheck, 1)).ProvisionalOrders
}

func TestEachProvisionalChargeIsSettledOnce(t *testing.T) {
	const count = 3 * maxListedCharges
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	actions := make(map[shardapi.OrderID]shardapi.Action)
	for index := range count {
		order := f.chargeProvisionally(random, count)
		if action := []shardapi.Action{shardapi.ActionConfirm, shardapi.ActionWaive, shardapi.ActionRefund}[index%3]; action == shardapi.ActionRefund {
			f.apply(order.GetEventID(), 1, newQuotaRequest(action, count))
			f.settleCharge(order, shardapi.ActionWaive)
		} else {
			actions[order] = action
		}
	}
	for orders := f.listProvisionalOrders(); len(orders) > 0; orders = f.listProvisionalOrders() {
		for _, order := range orders {
			action, found := actions[order]
			if !found {
				t.Fatalf("order %v is listed, although it is not provisional", order)
			}
			delete(actions, order)
			f.settleCharge(order, action)
			f.settleCharge(order, shardapi.ActionWaive)
			if action == shardapi.ActionWaive {
				f.apply(order.GetEventID(), 1, newQuotaRequest(shardapi.ActionRefund, count))
			}
		}
	}
	if len(actions) > 0 {
		t.Errorf("%d provisional charges were not listed", len(actions))
	}
	f.checkAllowed(count, count-count/3)
}

func TestExpiredProvisionalChargeIsNotWaived(t *testing.T) {
	f := newFixture(t)
	order := f.chargeProvisionally(rand.New(rand.NewPCG(1, 2)), 4)
	f.advanceTime(6 * time.Hour)
	f.checkAllowed(4, 4)
	if orders := f.listProvisionalOrders(); len(orders) > 0 {
		t.Errorf("the orders %v are listed, expected none", orders)
	}
	f.settleCharge(order, shardapi.ActionWaive)
	f.checkAllowed(4, 0)
}
