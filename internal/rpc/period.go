package rpc

import (
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

// A frame costs its two ends as much CPU time as tens of records, mostly to wake them. So a busy frontend sends on all
// its connections at the multiples of one batch period on the wall clock, and each frame states that period.
//
// A server therefore receives the frames of all frontends together. A shard's leader proposes them in one Raft entry
// arrivalMargin later, and replies leave at the multiples of a fraction of the period, so that those of all servers
// arrive together too. Periods differ by powers of two, so nodes need not agree on one, and a wrong clock delays a call
// by at most one more period (journal/batch-period.md).
const (
	shortPeriod, mediumPeriod, longPeriod = 10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond
	// minBatchedRate is the rate of records per second below which a node sends at once.
	minBatchedRate = 1000
	// The period doubles while frames have fewer than minFrameFill records, and halves while they have more than maxFrameFill.
	minFrameFill, maxFrameFill = 16, 40
	// longPeriod is only for a node with so many connections that it would send more than maxFrameRate frames per second, or for
	// one with a backlog, whose clients gain more from the saved CPU time than they lose (journal/batch-period-in-a-backlog.md).
	maxFrameRate = 400
	rateWindow   = 500 * time.Millisecond
	// shortPeriod costs a cluster more CPU time, and saves an order about 0.1 s. That is not worth it if its validations
	// take longer than maxExternalWait on average. A few that hang count only up to maxExternalSample (journal/order-calls.md).
	maxExternalWait, maxExternalSample = 100 * time.Millisecond, 500 * time.Millisecond

	// arrivalMargin covers the sender's timer slack and a local network.
	arrivalMargin = 2 * time.Millisecond
)

// computeDelay returns the time until the wall clock next exceeds a multiple of period by offset.
func computeDelay(period, offset time.Duration) time.Duration {
	return timeutil.UntilMultiple(time.Duration(time.Now().UnixNano())-offset, period)
}

// computeReplyInterval returns the time between the frames of replies. With a longer period, most of the further frames that a
// shorter interval allows would carry few replies, and the caller's next request would still leave at the same instant.
func computeReplyInterval(period time.Duration) time.Duration {
	if period > shortPeriod {
		return period / 4
	}
	return period / 8
}

// pacer selects the batch period of a Dialer. A nil pacer has none.
type pacer struct {
	period   atomic.Int64
	onChange func(period time.Duration)
	// hasBacklog is nil until Dialer.FollowBacklog.
	hasBacklog atomic.Pointer[func(now time.Time) bool]

	mutex       sync.Mutex
	windowStart time.Time
	// The sums since windowStart. excessWait is that of the external waits, each less maxExternalWait.
	frameCount, recordCount int
	excessWait              atomic.Int64
}

func newPacer(onChange func(time.Duration)) *pacer {
	return &pacer{onChange: onChange, windowStart: time.Now()}
}

func (p *pacer) countExternalWait(duration time.Duration) {
	p.excessWait.Add(int64(min(duration, maxExternalSample) - maxExternalWait))
}

func (p *pacer) getPeriod() time.Duration {
	if p == nil {
		return 0
	}
	return time.Duration(p.period.Load())
}

func (p *pacer) countFrame(recordCount int) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.frameCount++
	p.recordCount += recordCount
	if elapsed := time.Since(p.windowStart); elapsed >= rateWindow {
		if period := p.selectPeriod(elapsed); p.period.Swap(int64(period)) != int64(period) {
			p.onChange(period)
		}
		p.excessWait.Store(0)
		p.windowStart, p.frameCount, p.recordCount = time.Now(), 0, 0
	}
}

func (p *pacer) selectPeriod(elapsed time.Duration) time.Duration {
	period := p.getPeriod()
	if float64(p.recordCount) < minBatchedRate*elapsed.Seconds() {
		return 0
	}
	if hasBacklog := p.hasBacklog.Load(); hasBacklog != nil && (*hasBacklog)(time.Now()) {
		return longPeriod
	}
	limit := mediumPeriod
	if frameCountAtMedium := float64(p.frameCount) * float64(period) / float64(mediumPeriod); frameCountAtMedium > maxFrameRate*elapsed.Seconds() {
		limit = longPeriod
	}
	switch {
	case p.recordCount < minFrameFill*p.frameCount:
		period *= 2
	case p.recordCount > maxFrameFill*p.frameCount:
		period /= 2
	}
	if p.excessWait.Load() > 0 {
		period = max(period, mediumPeriod)
	}
	return min(max(period, shortPeriod), limit)
}

// periodObserver has the shortest batch period that a client has stated within rateWindow.
type periodObserver struct {
	mutex    sync.Mutex
	period   time.Duration
	lastTime time.Time // when period was last stated
}

func (o *periodObserver) observe(period time.Duration) {
	if period == 0 {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if now := time.Now(); period <= o.period || now.Sub(o.lastTime) > rateWindow {
		o.period, o.lastTime = period, now
	}
}

func (o *periodObserver) getPeriod() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if time.Since(o.lastTime) > rateWindow {
		return 0
	}
	return o.period
}

func (o *periodObserver) getBatchDelay() time.Duration {
	if period := o.getPeriod(); period > 0 {
		return computeDelay(period, arrivalMargin)
	}
	return 0
}
