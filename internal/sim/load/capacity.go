package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

// capacitySubscriberCount subscribers can saturate maxCapacity, because an order takes under 0.5 s.
const (
	maxCapacity             = 4000
	capacitySubscriberCount = maxCapacity / 2
)

// MeasureCapacity returns the certificates per second that subscribers receive when each orders again
// as soon as it has one, during the second half of duration, which is repeated for up to stallTimeout while it has no certificate.
// It then closes their connections. The caller calls it between Prepare and Run.
func (g *Generator) MeasureCapacity(ctx context.Context, duration, stallTimeout time.Duration) (float64, error) {
	defer g.subscribers.Close()
	random, accounts := g.newRandomStream(streamCapacity)
	var planning sync.Mutex
	var issuedCount atomic.Int64
	var subscribers sync.WaitGroup
	defer subscribers.Wait()
	running, cancel := context.WithCancel(ctx)
	defer cancel()
	for range capacitySubscriberCount {
		subscribers.Go(func() {
			for running.Err() == nil {
				planning.Lock()
				order := g.planOrder(random, uint32(accounts.Uint64()), false)
				planning.Unlock()
				order.scheduled = time.Now()
				if g.performOrder(ctx, order, true) == nil {
					issuedCount.Add(1)
				}
			}
		})
	}
	if err := timeutil.Sleep(ctx, duration/2); err != nil {
		return 0, err
	}
	issuedCount.Store(0)
	var elapsed time.Duration
	for startTime := time.Now(); elapsed == 0 || issuedCount.Load() == 0 && elapsed < stallTimeout; elapsed = time.Since(startTime) {
		if err := timeutil.Sleep(ctx, duration/2); err != nil {
			return 0, err
		}
	}
	capacity := float64(issuedCount.Load()) / elapsed.Seconds()
	if capacity == 0 || capacity > maxCapacity {
		return 0, fmt.Errorf("capacity is %.0f certificates/s, expected more than 0 and at most %d; give the servers fewer CPUs", capacity, maxCapacity)
	}
	return capacity, nil
}

// SetRates replaces Workload.Rate and Workload.FloodRate. The caller calls it before Run.
func (g *Generator) SetRates(rate, floodRate float64) {
	g.config.Rate, g.config.FloodRate = rate, floodRate
}
