package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// capacitySubscriberCount subscribers can saturate maxCapacity, because an order takes under 0.5 s. With slow sites
	// it takes three times as long, and twice the subscribers saturate half as much.
	maxCapacity             = 4000
	capacitySubscriberCount = maxCapacity / 2
	// estimateDuration is the length of the run that sizes the stock of a capacity measurement.
	estimateDuration = 8 * time.Second
)

// MeasureCapacity returns the certificates per second that subscribers receive when each orders again
// as soon as it has one, during the second half of duration, which is repeated for up to stallTimeout while it has no certificate.
// It then closes their connections. The caller calls it between Prepare and PrepareStock.
func (g *Generator) MeasureCapacity(ctx context.Context, duration, stallTimeout time.Duration) (capacity float64, err error) {
	if g.config.needsStock() {
		if g.config.Rate, err = g.runClosedLoop(ctx, estimateDuration, stallTimeout); err != nil {
			return 0, err
		}
		if err := g.PrepareStock(ctx, duration+estimateDuration); err != nil {
			return 0, err
		}
	}
	g.capacity, err = g.runClosedLoop(ctx, duration, stallTimeout)
	return g.capacity, err
}

// getSustainableRate sizes the work before and after the load, which an overload would only reject.
func (g *Generator) getSustainableRate() float64 {
	if g.capacity > 0 {
		return min(g.config.Rate, g.capacity)
	}
	return g.config.Rate
}

func (g *Generator) runClosedLoop(ctx context.Context, duration, stallTimeout time.Duration) (float64, error) {
	defer g.subscribers.Close()
	g.responder.isSlow.Store(true)
	subscriberCount, capacityLimit := capacitySubscriberCount, float64(maxCapacity)
	if g.config.SiteDelay+g.config.DNSDelay > 0 {
		subscriberCount, capacityLimit = 2*subscriberCount, capacityLimit/2
	}
	random, accounts := g.newRandomStream(streamCapacity)
	var planning sync.Mutex
	var issuedCount atomic.Int64
	count := func(err error) {
		if err == nil {
			issuedCount.Add(1)
		}
	}
	var subscribers sync.WaitGroup
	defer subscribers.Wait()
	running, cancel := context.WithCancel(ctx)
	defer cancel()
	for range subscriberCount {
		subscribers.Go(func() {
			for running.Err() == nil {
				planning.Lock()
				order := g.planArrival(random, accounts, 0)
				planning.Unlock()
				order.scheduled = time.Now()
				_ = g.performOrder(ctx, order, true, count) // count gets the result.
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
	if capacity == 0 || capacity > capacityLimit {
		return 0, fmt.Errorf("capacity is %.0f certificates/s, expected more than 0 and at most %.0f; give the servers fewer CPUs", capacity, capacityLimit)
	}
	return capacity, nil
}

// SetRates replaces Workload.Rate and Workload.FloodRate. The caller calls it before PrepareStock.
func (g *Generator) SetRates(rate, floodRate float64) {
	g.config.Rate, g.config.FloodRate = rate, floodRate
}
