package admission

import "time"

// A handshake costs a third of an order, and what it is good for depends on the client (journal/overload-with-new-connections.md):
//
//   - Most clients place one order on a connection. If that order were rejected, the handshake would be wasted. A handshake that has
//     to wait therefore also pays for an order, which then waits no more, so such a client gets either a certificate or a reset.
//   - A client with a pool opens a connection because all of its others are busy, and stops once enough of them carry prompt rejections.
//     Its handshakes pay for nothing else, and never stop altogether.

const (
	// prepaidOrderCost is the estimate of an order with one name. A request that costs up to that much more still goes ahead.
	prepaidOrderCost = time.Millisecond
	// prepaymentLifetime covers the directory, a nonce, renewal information and a registration of a distant client.
	prepaymentLifetime = 5 * time.Second
	// An order on a used connection adds reuseScore to its network's score, up to maxPoolScore, and one on a new connection
	// subtracts 1. From minPoolScore the network has a pool.
	reuseScore, minPoolScore, maxPoolScore = 4, 64, 4096
	// minPooledRatePerCPU is the rate of handshakes, per second, that is admitted whatever the budget while one of a pool waits.
	minPooledRatePerCPU = 256
	// After a handshake has waited for lateHandshakeWait, a request that waited too could not get its response within 6 s.
	lateHandshakeWait = 1500 * time.Millisecond
)

// Connection is what a Controller knows about a client's connection. The zero value is a new one. The controller's mutex guards the fields.
type Connection struct {
	// prepaidCost is reserved in the CPU budget for the requests until prepaymentEnd.
	prepaidCost   time.Duration
	prepaymentEnd time.Time
	hasOrdered    bool
	// isLate is set from a handshake that has waited for lateHandshakeWait until the first request.
	isLate bool
}

// takeIsLate returns isLate and resets it. c may be nil.
func (c *Connection) takeIsLate() (isLate bool) {
	if c != nil {
		isLate, c.isLate = c.isLate, false
	}
	return isLate
}

// poolTable recognizes the networks that reuse their connections.
type poolTable struct {
	scores [counterCount]int16 // by the hash of a network
	// lastHandshakeTime is when the latest handshake of a pool had to wait.
	lastHandshakeTime time.Time
}

func (t *poolTable) recordConnectionUse(work *Work, priorities *priorityTable) {
	if !work.IsOrder || work.Connection == nil {
		return
	}
	score := &t.scores[priorities.hashNetwork(work.Client)]
	if work.Connection.hasOrdered {
		*score = min(*score+reuseScore, maxPoolScore)
	} else {
		*score = max(*score-1, 0)
	}
	work.Connection.hasOrdered = true
}

// prepareHandshake completes item, a handshake of work that has to wait.
func (t *poolTable) prepareHandshake(item *Item, work *Work, priorities *priorityTable, now time.Time) {
	item.connection = work.Connection
	switch {
	case work.IsInCommonShare():
	case t.scores[priorities.hashNetwork(work.Client)] >= minPoolScore:
		t.lastHandshakeTime = now
	case work.Connection != nil:
		item.isPrepaying, item.cpuTime = true, work.Cost+prepaidOrderCost
	}
}

// isPoolWaiting reports whether the queue of handshakes may contain one of a pool.
func (t *poolTable) isPoolWaiting(handshakes *Queue) bool {
	return handshakes.Len() > 0 && !t.lastHandshakeTime.Before(handshakes.getOldest().StartTime)
}

// spendPrepayment returns the reserved part of the cost of work to the CPU budget, and reports whether work may go ahead.
func (c *Controller) spendPrepayment(work *Work, now time.Time) bool {
	connection := work.Connection
	if work.Kind != Request || connection == nil || connection.prepaidCost == 0 || now.After(connection.prepaymentEnd) {
		return false
	}
	amount := min(work.Cost, connection.prepaidCost)
	connection.prepaidCost -= amount
	c.cpu.balance += amount
	return work.Cost <= amount+prepaidOrderCost && c.ceiling.hasBalance()
}
