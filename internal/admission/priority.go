package admission

import (
	"hash/maphash"
	"time"
)

const (
	// stepCredit is the number of requests for one Step that go ahead on one frontend.
	stepCredit      = 16
	creditTableSize = 1 << 18
	// Without credit, a network's requests go ahead for 1/allowanceDivisor of one CPU, in bursts of allowanceBurst.
	allowanceDivisor, allowanceBurst = 500, 300 * time.Millisecond
)

// Step names an order, or one of its authorizations. Only the order's account knows its random ID, so a
// request can spend the credit before its signature is checked. The zero value names nothing.
type Step struct {
	Order [16]byte
	// Number is 0 for the order, and 1 plus its index for an authorization.
	Number int
}

// priorityTable bounds the work that goes ahead.
type priorityTable struct {
	seed maphash.Seed
	// hashStep uses seed, except in tests that must be reproducible.
	hashStep func(Step) uint64
	// credits is direct-mapped by the hash of a Step. A displaced entry is restored like that of another frontend.
	credits [creditTableSize]credit
	// repaidAt is when the allowance is whole again, as an offset from epoch, by the hash of a network.
	repaidAt [counterCount]time.Duration
	epoch    time.Time
}

type credit struct {
	tag       [3]byte
	usedCount uint8 // 0 in an unused entry, otherwise 1 plus the requests that went ahead
}

func (t *priorityTable) findCredit(step Step) (entry *credit, unused credit, found bool) {
	hash := t.hashStep(step)
	entry, unused = &t.credits[hash%creditTableSize], credit{[3]byte{byte(hash >> 56), byte(hash >> 48), byte(hash >> 40)}, 1}
	return entry, unused, entry.tag == unused.tag && entry.usedCount > 0
}

func (t *priorityTable) hashNetwork(client Client) uint64 {
	return maphash.Comparable(t.seed, client.Network) % counterCount
}

func (t *priorityTable) findAllowance(client Client) *time.Duration {
	return &t.repaidAt[t.hashNetwork(client)]
}

// spend reports whether work may go ahead. It clears work.Step if that is known, and so needs no confirmation.
func (t *priorityTable) spend(work *Work, now time.Time) bool {
	if entry, _, found := t.findCredit(work.Step); found {
		work.Step = Step{}
		if entry.usedCount > stepCredit {
			return false
		}
		entry.usedCount++
		return true
	}
	return t.spendAllowance(work, now)
}

// spendAllowance reports false if the network of work has none left.
func (t *priorityTable) spendAllowance(work *Work, now time.Time) bool {
	if t.epoch.IsZero() {
		t.epoch = now
	}
	repaidAt, elapsed := t.findAllowance(work.Client), now.Sub(t.epoch)
	if *repaidAt-elapsed >= allowanceBurst*allowanceDivisor {
		return false
	}
	*repaidAt = max(*repaidAt, elapsed) + work.Cost*allowanceDivisor
	return true
}

func (t *priorityTable) grantCredit(step Step) {
	if entry, unused, found := t.findCredit(step); !found {
		*entry = unused
	}
}

// GrantCredit lets the next steps of an admitted order and of its authorizations go ahead.
func (c *Controller) GrantCredit(order [16]byte, authorizationCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for number := range 1 + authorizationCount {
		c.priorities.grantCredit(Step{order, number})
	}
}

// ConfirmStep records that submitted work continues an order of its signer. If another frontend admitted that
// order, it gets credit here too, and the allowance that work has spent is returned.
func (c *Controller) ConfirmStep(work *Work) {
	if work.Step == (Step{}) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.priorities.grantCredit(work.Step)
	if work.Step = (Step{}); work.Kind == Priority {
		*c.priorities.findAllowance(work.Client) -= work.Cost * allowanceDivisor
	}
}
