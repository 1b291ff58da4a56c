package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSeparateBurstsDoNotLimitLaterRequests(t *testing.T) {
	for burstCount := range 2 * sustainedSampleCount {
		synctest.Test(t, func(t *testing.T) {
			controller := NewController(testCPUCount)
			var runner sync.WaitGroup
			runner.Go(func() { controller.Run(t.Context(), func() {}) })
			t.Cleanup(runner.Wait)
			submitOrder := func() Result {
				return controller.Submit(&Work{Kind: Request, Cost: orderCost, IsOrder: true}, ignoringWaiter{}, time.Now())
			}
			for range burstCount {
				for range 20000 {
					submitOrder()
					time.Sleep(5 * time.Microsecond)
				}
				time.Sleep(time.Minute)
			}
			for index := range 1000 {
				if result := submitOrder(); result != Admitted {
					t.Fatalf("after %d bursts, request %d to the idle controller has result %d, expected %d", burstCount, index, result, Admitted)
				}
				time.Sleep(2 * orderCost)
			}
		})
	}
}

func TestRejectionsEndSoonAfterASustainedCPUShortage(t *testing.T) {
	orders := newOrderSource(ordersPerSecond/2, 1, 1, 1000)
	orders.completesOrders, orders.costFactor = true, 20
	result := simulate(orders)
	result.runFor(time.Minute)
	orders.costFactor = 1
	result.runFor(3 * time.Second)
	orders.rejectedCount = 0
	if result.runFor(10 * time.Second); orders.rejectedCount > 0 {
		t.Errorf("%d orders were rejected at half of the capacity, over 3 s after the overload", orders.rejectedCount)
	}
}
