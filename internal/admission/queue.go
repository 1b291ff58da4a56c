package admission

import (
	"container/heap"
	"container/list"
	"time"
)

// defaultStaleAge is the wait from which a Queue serves the newest items first. In order, every item
// would be served just as its client times out, and no work would be of use.
const defaultStaleAge = 2 * time.Second

// Waiter is work in a queue.
type Waiter interface {
	// Resume is called once, with a mutex held. It must neither block nor call this package.
	Resume(admitted bool)
}

// Queue gives the waiting clients turns of equal total cost (self-clocked fair queueing), and serves the
// items of one account in order. It is not safe for concurrent use.
type Queue struct {
	root     *node
	arrivals list.List     // all items, oldest first
	cpuTime  time.Duration // of all items
	staleAge time.Duration
	// Until staleUntil new clients go first, because even a network with one item has waited for staleAge.
	staleUntil    time.Time
	rejectedCount uint64
}

// Item is an entry of a Queue.
type Item struct {
	Client Client
	// Cost counts against the turns of Client, and Size against the capacity of the queue.
	Cost, Size int64
	StartTime  time.Time
	Waiter     Waiter

	// A Controller takes cpuTime from its budget, and from reward unless that is nil.
	cpuTime    time.Duration
	reward     *time.Duration
	attempt    *firstAttempt // as in Work
	connection *Connection   // of a handshake, or nil
	// isPrepaying marks a handshake whose cpuTime includes prepaidOrderCost.
	isPrepaying bool
	// isYielding marks a handshake whose Cost includes retryBacklogFactor.
	isYielding bool
}

type queuedItem struct {
	Item
	account                        *node
	accountElement, arrivalElement *list.Element
}

// NewQueue returns an empty queue.
func NewQueue() *Queue { return &Queue{root: newNode(0, nil), staleAge: defaultStaleAge} }

// Len returns the number of items.
func (q *Queue) Len() int { return q.arrivals.Len() }

// Push adds item, unless it exceeds capacity and its client is the largest. Otherwise it rejects the newest
// items of larger clients to make room, so a flooding client loses only its own.
func (q *Queue) Push(item Item, capacity int64) bool { return q.pushItem(item, capacity) != nil }

// pushItem is Push with the added item as its result, or nil.
func (q *Queue) pushItem(item Item, capacity int64) *queuedItem {
	for freed := int64(0); q.root.size+item.Size > capacity && freed < item.Size; {
		larger := q.root.findLargerAccount(item.Client, item.Size)
		if larger == nil {
			q.rejectedCount++
			return nil
		}
		victim := larger.items.Back().Value.(*queuedItem)
		freed += victim.Size
		q.rejectItem(victim)
	}
	isStale := item.StartTime.Before(q.staleUntil)
	added := &queuedItem{Item: item, account: q.root}
	for _, key := range [...]uint64{item.Client.Network, item.Client.Account} {
		parent := added.account
		turn := parent.virtualTime + item.Cost
		if isStale && len(parent.children) > 0 {
			turn = parent.getFirst(byTurn).turn - 1
		}
		child, isNew := parent.getChild(key)
		if added.account = child; isNew {
			child.setTurn(turn, item.Cost)
		}
	}
	added.accountElement, added.arrivalElement = added.account.items.PushBack(added), q.arrivals.PushBack(added)
	added.account.addSize(item.Size)
	q.cpuTime += item.cpuTime
	return added
}

// Pop removes the item whose turn it is. The queue must not be empty.
func (q *Queue) Pop(now time.Time) Item {
	staleTime := now.Add(-q.staleAge)
	next := q.root.findNextItem(staleTime)
	q.removeItem(next)
	if next.account.parent.isEmpty() && next.StartTime.Before(staleTime) {
		q.staleUntil = now.Add(q.staleAge)
	}
	for served := next.account; served.parent != nil; served = served.parent {
		served.parent.virtualTime = max(served.parent.virtualTime, served.turn)
		if !served.isEmpty() {
			cost := served.findNextItem(staleTime).Cost
			served.setTurn(served.parent.virtualTime+max(next.Cost-served.turnCost, 0)+cost, cost)
		}
	}
	return next.Item
}

// RejectBefore rejects the items that started at cutoff or earlier.
func (q *Queue) RejectBefore(cutoff time.Time) {
	for q.Len() > 0 && !q.getOldest().StartTime.After(cutoff) {
		q.rejectItem(q.getOldest())
	}
}

func (q *Queue) countNetworks() int { return len(q.root.children) }

func (q *Queue) getNetworkSize(client Client) int64 { return q.root.children[client.Network].getSize() }

func (q *Queue) getOldest() *queuedItem { return q.arrivals.Front().Value.(*queuedItem) }

// getLongestWait returns 0 for an empty queue.
func (q *Queue) getLongestWait(now time.Time) time.Duration {
	if q.Len() == 0 {
		return 0
	}
	return now.Sub(q.getOldest().StartTime)
}

func (q *Queue) rejectItem(item *queuedItem) {
	q.removeItem(item)
	q.rejectedCount++
	item.Waiter.Resume(false)
}

func (q *Queue) removeItem(item *queuedItem) {
	q.arrivals.Remove(item.arrivalElement)
	item.account.items.Remove(item.accountElement)
	item.account.addSize(-item.Size)
	q.cpuTime -= item.cpuTime
}

func (n *node) setTurn(turn, cost int64) {
	n.turn, n.turnCost = turn, cost
	heap.Fix(&n.parent.heaps[byTurn], n.indexes[byTurn])
}

func (n *node) findNextItem(staleTime time.Time) *queuedItem {
	for len(n.children) > 0 {
		n = n.getFirst(byTurn)
	}
	if oldest := n.items.Front().Value.(*queuedItem); !oldest.StartTime.Before(staleTime) {
		return oldest
	}
	return n.items.Back().Value.(*queuedItem)
}
