package admission

import "time"

const (
	// commonNetwork is the Client.Network of the common share. IdentifyAddress never returns it.
	commonNetwork = 1 << 62
	// A network may submit unrewardedBurst of work that has to wait, which covers an order of 100 names, and then
	// 1/unrewardedDivisor of one CPU.
	unrewardedBurst, unrewardedDivisor = 100 * time.Millisecond, 100
	// While the common share gets over minCommonFraction of the admitted work, the controller aims at commonTargetDelay. Each of an order's
	// steps waits for the CPU several times, and the last few percent of it would only go to those networks.
	minCommonFraction, commonTargetDelay = 0.05, targetDelay / 5
)

// commonShareTable finds the networks that keep submitting work to a busy controller and complete no order. Addresses are cheap
// and certificates are not, so all of those networks together count as one. The table is direct-mapped by the hash of a
// network. A collision never puts another network into the common share, and never takes one out.
type commonShareTable struct {
	entries [counterCount]unrewardedWork
	epoch   time.Time
	// The costs that were admitted in about the last second, in all and in the common share.
	recentCost, recentCommonCost float64
}

type unrewardedWork struct {
	network uint64
	// repaidAt is when the network's burst is whole again, as an offset from the table's epoch.
	repaidAt time.Duration
}

func (t *commonShareTable) isExhausted(entry *unrewardedWork, now time.Time) bool {
	return entry.repaidAt-now.Sub(t.epoch) > unrewardedBurst*unrewardedDivisor
}

// chargeWork records work of network, whose hash is index, and reports whether the network is in the common share.
func (t *commonShareTable) chargeWork(index, network uint64, cost time.Duration, now time.Time) bool {
	if t.epoch.IsZero() {
		t.epoch = now
	}
	entry, elapsed := &t.entries[index], now.Sub(t.epoch)
	isExhausted := t.isExhausted(entry, now)
	if entry.network != network {
		if isExhausted {
			return false
		}
		*entry = unrewardedWork{network: network}
	}
	entry.repaidAt = min(max(entry.repaidAt, elapsed)+cost*unrewardedDivisor, elapsed+2*unrewardedBurst*unrewardedDivisor)
	return isExhausted
}

func (t *commonShareTable) removeNetwork(index, network uint64) {
	if t.entries[index].network == network {
		t.entries[index] = unrewardedWork{}
	}
}

// selectTargetDelay is called for each tick, with its duration.
func (t *commonShareTable) selectTargetDelay(elapsed time.Duration) time.Duration {
	t.recentCost /= 1 + elapsed.Seconds()
	t.recentCommonCost /= 1 + elapsed.Seconds()
	if t.isInUse() {
		return commonTargetDelay
	}
	return targetDelay
}

func (t *commonShareTable) isInUse() bool { return t.recentCommonCost > minCommonFraction*t.recentCost }

// selectShare returns the client whose turns work uses while it waits.
func (c *Controller) selectShare(work *Work, now time.Time) Client {
	index := c.priorities.hashNetwork(work.Client)
	// Priority requests have their own bounds.
	if work.Kind != Priority && c.commonShare.chargeWork(index, work.Client.Network, work.Cost, now) && c.rewards[index] <= 0 {
		return Client{Network: commonNetwork, Account: work.Client.Network}
	}
	return work.Client
}

// IsInCommonShare reports whether Submit has put the work into the common share of the networks that complete no order.
func (w *Work) IsInCommonShare() bool { return w.share.Network == commonNetwork }
