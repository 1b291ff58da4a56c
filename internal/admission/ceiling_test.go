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
			gate := NewGate(testCPUCount)
			var runner sync.WaitGroup
			runner.Go(func() { gate.Run(t.Context(), func() {}) })
			t.Cleanup(runner.Wait)
			submitOrder := func() Verdict {
				return gate.Submit(&Work{Kind: Request, Cost: orderCost, IsOrder: true}, ignoringWaiter{}, time.Now())
			}
			for range burstCount {
				for range 20000 {
					submitOrder()
					time.Sleep(5 * time.Microsecond)
				}
				time.Sleep(time.Minute)
			}
			for index := range 1000 {
				if verdict := submitOrder(); verdict != Admitted {
					t.Fatalf("after %d bursts, request %d to the idle gate has verdict %d, expected %d", burstCount, index, verdict, Admitted)
				}
				time.Sleep(2 * orderCost)
			}
		})
	}
}
