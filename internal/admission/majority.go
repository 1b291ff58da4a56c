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
func (g *Controller) BeginOrder(client Client) { g.findStartingOrders(client).Add(1) }

// EndOrder follows each BeginOrder.
func (g *Controller) EndOrder(client Client) { g.findStartingOrders(client).Add(-1) }

func (g *Controller) findStartingOrders(client Client) *atomic.Int32 {
	return &g.startingOrders[maphash.Comparable(g.priorities.seed, client)%counterCount]
}

// hasTooManyOrders bounds the orders of one account that wait for a shard during a sustained overload. A stalled shard
// leaves the CPU idle, and each order that is admitted then occupies a connection, and has priority for its steps afterwards.
func (g *Controller) hasTooManyOrders(client Client) bool {
	return g.ceiling.isActive() && int64(g.findStartingOrders(client).Load()) >= g.queueLength/2
}
