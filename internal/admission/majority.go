package admission

import (
	"hash/maphash"
	"sync/atomic"
)

// maxMajorityLead bounds the requests of others after which a flood that has ended is forgotten.
const maxMajorityLead = 256

// majorityVote finds the client that sends more than half of the recent requests (the Boyer-Moore algorithm).
type majorityVote struct {
	candidate Client
	lead      int
}

func (v *majorityVote) addRequest(client Client) {
	if v.lead == 0 || client == v.candidate {
		v.candidate, v.lead = client, min(v.lead+1, maxMajorityLead)
	} else {
		v.lead--
	}
}

// isOther reports whether a client other than client has the majority.
func (v *majorityVote) isOther(client Client) bool {
	return v.hasMajority() && v.candidate != client
}

func (v *majorityVote) hasMajority() bool { return v.lead > maxMajorityLead/2 }

// BeginOrder counts an admitted order of client until the matching EndOrder, which follows the shard's response.
func (c *Controller) BeginOrder(client Client) { c.findStartingOrders(client).Add(1) }

// EndOrder follows each BeginOrder.
func (c *Controller) EndOrder(client Client) { c.findStartingOrders(client).Add(-1) }

func (c *Controller) findStartingOrders(client Client) *atomic.Int32 {
	return &c.startingOrders[maphash.Comparable(c.priorities.seed, client)%counterCount]
}

// hasTooManyOrders bounds the orders of one account that wait for a shard during a sustained overload. A stalled shard
// leaves the CPU idle, and each order that is admitted then occupies a connection, and has priority for its steps afterwards.
func (c *Controller) hasTooManyOrders(client Client) bool {
	return c.ceiling.isActive() && int64(c.findStartingOrders(client).Load()) >= c.queueLength/2
}
