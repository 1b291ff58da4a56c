package admission

import (
	"math"
	"time"
)

const (
	// Pacing starts once a handshake has waited for pacingWait, at the mean rate of about the last pacingMeanTime. It ends when none waits.
	pacingWait, pacingMeanTime = 2 * time.Second, 2 * time.Second
	// In a second the rate grows by up to pacingGain while the mean wait for the CPU is below targetDelay, and falls by up to twice
	// that above it. Meanwhile the CPU budget aims at pacedTargetDelay, so that it seldom interrupts the handshakes.
	pacingGain, pacedTargetDelay = 0.1, 2 * targetDelay
	otherBacklogWait             = 500 * time.Millisecond
	// minPacedRate is in handshakes a second.
	minPacedRate = 100
	// While paced handshakes are being rejected, their queue has the length for sheddingWait. A longer one admits no more of them, and
	// makes a client that reconnects wait for maxHandshakeWait at each attempt.
	sheddingWait = time.Second
)

// handshakePacer admits a lasting backlog of handshakes at a rate that changes slowly. The work of a connection comes several
// round trips after its admission. The CPU budget alone would admit seconds of work in that time, and then none.
type handshakePacer struct {
	isActive      bool
	lastTick      time.Time
	admittedCount float64 // since lastTick
	rate, balance float64
	// rejectedCount is that of the queue of handshakes at the last tick, and lastRejectionTime when it last grew.
	rejectedCount     uint64
	lastRejectionTime time.Time
}

func (p *handshakePacer) hasBalance() bool { return !p.isActive || p.balance > 0 }

func (p *handshakePacer) spend() {
	p.admittedCount++
	p.balance--
}

// getPacedWait returns the longest wait of a handshake, or 0 if handshakes must not be paced: one of a pool waits, or
// there is a backlog of other work, which would take all that the handshakes leave.
func (c *Controller) getPacedWait(now time.Time) time.Duration {
	for kind, queue := range c.queues {
		if Kind(kind) != Handshake && queue.getLongestWait(now) >= otherBacklogWait {
			return 0
		}
	}
	if c.pools.isPoolWaiting(c.queues[Handshake]) {
		return 0
	}
	return c.queues[Handshake].getLongestWait(now)
}

// getHandshakeCapacity is lower in a lasting overload, unless the networks that complete no order are part of it.
func (c *Controller) getHandshakeCapacity(now time.Time) int64 {
	p := &c.pacer
	if !p.isActive || now.Sub(p.lastRejectionTime) >= sheddingWait || c.queues[Handshake].getNetworkSize(Client{Network: commonNetwork}) > 0 {
		return c.handshakeCapacity
	}
	return min(c.handshakeCapacity, int64(max(p.rate, minPacedRate)*sheddingWait.Seconds()))
}

func (p *handshakePacer) recordRejections(rejectedCount uint64, now time.Time) {
	if rejectedCount > p.rejectedCount {
		p.rejectedCount, p.lastRejectionTime = rejectedCount, now
	}
}

// renew starts a tick. longestWait is from Controller.getPacedWait.
func (p *handshakePacer) renew(longestWait, meanDelay time.Duration, now time.Time) {
	elapsed := min(now.Sub(p.lastTick), time.Hour).Seconds()
	switch headroom := max(1-float64(meanDelay)/float64(targetDelay), -2); {
	case !p.isActive:
		p.rate = (p.rate*pacingMeanTime.Seconds() + p.admittedCount) / (pacingMeanTime.Seconds() + elapsed)
	case headroom < 0 || p.balance <= 0: // A rate that limits nothing must not grow.
		p.rate = max(p.rate*math.Exp(pacingGain*headroom*min(elapsed, 1)), minPacedRate)
	}
	p.lastTick, p.admittedCount = now, 0
	p.isActive = longestWait >= pacingWait || p.isActive && longestWait > 0
	p.balance = min(max(p.balance, -1)+p.rate*elapsed, max(p.rate*smoothingTime.Seconds(), 1))
}
