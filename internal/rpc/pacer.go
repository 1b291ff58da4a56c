package rpc

import "time"

// A busy frontend sends its frames, and a busy Raft leader proposes its entries, at multiples of a batch period on the wall
// clock. The requests of all frontends therefore arrive just before an entry, and wait for one timer instead of two. A
// wrong clock costs at most one more period. Periods differ by powers of two, so nodes need not agree on one
// (journal/timers.md).
const (
	// Below minBatchedRate requests per second there is no period, and below shortPeriodRate a short one would collect few.
	minBatchedRate, shortPeriodRate = 500, 3200
	shortPeriod, mediumPeriod       = 10 * time.Millisecond, 20 * time.Millisecond
	// scarcePeriod applies at all those rates while CPU time is scarce.
	scarcePeriod = 40 * time.Millisecond

	// A period doubles at most once in growthInterval. The orders in progress grow with it, and clients with HTTP/1.1 open a
	// connection for each. All at once, those handshakes overload a busy frontend.
	growthInterval = 5 * time.Second

	rateWindow = 250 * time.Millisecond
)

// Pacer selects the batch period from the request rate and the spare CPU time. It is not safe for concurrent use.
type Pacer struct {
	windowStart  time.Duration
	requestCount int
	period       time.Duration
	// growthTime is when the load last asked for no longer period, or when the period last grew.
	growthTime time.Duration
}

// AddRequests counts requests at the monotonic time now.
func (p *Pacer) AddRequests(now time.Duration, requestCount int, isCPUScarce func() bool) {
	p.requestCount += requestCount
	elapsed := now - p.windowStart
	if elapsed < rateWindow {
		return
	}
	selected := selectPeriod(float64(p.requestCount)/elapsed.Seconds(), isCPUScarce)
	if selected <= p.period || p.period == 0 {
		p.period, p.growthTime = selected, now
	} else if now-p.growthTime >= growthInterval {
		p.period, p.growthTime = 2*p.period, now
	}
	p.windowStart, p.requestCount = now, 0
}

func selectPeriod(rate float64, isCPUScarce func() bool) time.Duration {
	switch {
	case rate < minBatchedRate:
		return 0
	case isCPUScarce():
		return scarcePeriod
	case rate < shortPeriodRate:
		return mediumPeriod
	}
	return shortPeriod
}

// GetPeriod returns 0 under a light load.
func (p *Pacer) GetPeriod() time.Duration { return p.period }
