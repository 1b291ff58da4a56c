package admission

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Kind selects the queue of Work.
type Kind uint8

const (
	// Request is any request without priority.
	Request Kind = iota
	// Priority is a request that goes ahead, within the bounds of Work.Step or of its network's allowance.
	Priority
	// Handshake is a TLS handshake.
	Handshake
	// Input is what a connection has cost beyond its admitted requests: rejections, large bodies and control frames.
	Input
	// Lookup is a cheap request that needs no shard. Clients do not repeat it, so it must not wait behind retries.
	Lookup
	// retry is a Request that was rejected before; see Controller.promoteRetry.
	retry
	kindCount
)

func (k Kind) usesBackend() bool { return k == Request || k == retry }

const (
	// The longest waits for admission. After maxHandshakeWait a connection's first request could not get a response within 6 s.
	maxWait, maxRetryWait, maxHandshakeWait = 2 * time.Second, 3 * time.Second, 5 * time.Second
	// A waiting request occupies an HTTP/1.1 connection, so its client opens another one, whose
	// handshake costs as much as an order. The queue therefore contains under a second of work.
	queueLengthPerCPU, maxQueueLength = 512, 4096
	// Several stock clients exit at their first 503. Until the controller has rejected a queue's length of requests, the queue is therefore burstFactor times as
	// long, and requests wait for up to maxBurstWait, which absorbs a failover or the end of an outage. From then until overloadTime
	// after the last rejection, such a wait would only make every order late.
	burstFactor, maxBurstWait, overloadTime = 4, 4 * time.Second, 5 * time.Second
	// maxConnectionQueueLength exceeds the connections that arrive during a leader election.
	maxConnectionQueueLength = 32768
	// Work other than orders and their steps counts this many times against its client's turns.
	unproductiveFactor = 3
	// Work counts backlogFactor times if its network already waits, except for rewardFactor times the cost of that
	// network's completed orders: unlike an account, a certificate is not cheap. The saved reward outlasts a failover.
	backlogFactor, rewardFactor, maxRewardPerCPU = 8, 3, 5 * time.Second
	// The first handshakes of an issuing network's backlog count once: a pooled client stops opening connections
	// only when some of them carry rejections.
	handshakeBurstPerCPU = 2048
	// A rejection frees no connection of a client that retries, but a completed order does. While minRetryBacklog of
	// its retries wait, an issuing network's handshakes therefore count retryBacklogFactor times, and have no burst.
	// That ends after maxWait, so that their requests still get a response in time. They also count so while the process is starved.
	minRetryBacklog, retryBacklogFactor = 16, 3
	// Connections go on reading while their network's part of maxInputDebt covers what waits to be paid.
	maxInputDebt = 50 * time.Millisecond
)

// Work is something that a client asks the CPU to do.
type Work struct {
	Client Client
	Kind   Kind
	// Cost is the estimated CPU time. Only its ratio to other costs matters.
	Cost time.Duration
	// Size is the memory that a waiting request occupies, in units of a usual request.
	Size int64
	// IsOrder marks a Request that pays for an order, whose steps then have credit.
	IsOrder bool
	// By Path and Payload the controller recognizes the retry of a Request, unless Path is empty.
	Path    string
	Payload []byte
	// IsRepeated is set by Submit if it has recognized a retry.
	IsRepeated bool
	share      Client        // see Controller.selectShare
	isDeferred bool          // see Controller.shouldDeferOrder
	attempt    *firstAttempt // in the controller's retryTable, or nil
	// Connection is that of a Handshake or a Request, or nil.
	Connection *Connection
	// Step is set in a Priority request that continues a recent order.
	Step Step
}

// Result is the result of Controller.Submit.
type Result uint8

// The results. Only after Queued is the waiter resumed.
const (
	Admitted Result = iota
	Rejected
	Queued
)

// Controller limits the work that a server starts to what it can finish, and divides it between the waiting
// clients by cost. It performs no I/O and reads no clock; Run and Wait connect it to goroutines. It is safe
// for concurrent use.
type Controller struct {
	cpuCount, queueLength int64
	wake                  chan struct{} // signals that Tick is due in tickInterval
	// waiterPool saves an allocation for each wait. It is not global, because a channel cannot leave its synctest bubble.
	waiterPool sync.Pool

	// startingOrders counts the calls of BeginOrder without an EndOrder, by the hash of a client.
	startingOrders [counterCount]atomic.Int32

	mutex sync.Mutex
	// No work waits while its budgets have a balance.
	cpu     cpuBudget
	ceiling rateCeiling
	pacer   handshakePacer
	queues  [kindCount]*Queue
	// Of the queues with items, the one with the lowest turn is served next. virtualTime is the last such turn.
	// A turn is due at that of the queue's last item, plus that item's cost divided by the queue's present weight.
	lastTurns, lastCosts [kindCount]int64
	virtualTime          int64
	handshakeCount       int64 // admitted since their queue was empty
	// rewards is the work that is still exempt from backlogFactor, by the hash of a network.
	rewards     [counterCount]time.Duration
	priorities  priorityTable
	retries     retryTable
	majority    majorityVote
	commonShare commonShareTable
	// rejectedCount is the number of rejected requests at the last tick, the latest of them at lastRejectionTime. earlierRejectedCount
	// of them preceded the last overloadTime without any.
	rejectedCount, earlierRejectedCount uint64
	lastRejectionTime                   time.Time
	pools                               poolTable
	handshakeCapacity                   int64
	isStopped                           bool

	// For the metrics.
	admittedCounts [kindCount]uint64
}

// NewController returns the controller of a process that has cpuCount CPUs. It needs calls of Tick.
func NewController(cpuCount int) *Controller {
	c := &Controller{cpuCount: int64(cpuCount), queueLength: int64(min(queueLengthPerCPU*cpuCount, maxQueueLength)), wake: make(chan struct{}, 1)}
	c.waiterPool.New = func() any { return make(channelWaiter, 1) }
	maxSize := maxBudgetPerCPU * time.Duration(cpuCount)
	c.cpu.budget = budget{size: initialBudget, balance: initialBudget, maxSize: maxSize}
	c.priorities.seed, c.retries.hashKey = maphash.MakeSeed(), newKeyHasher()
	c.priorities.hashStep = func(step Step) uint64 { return maphash.Comparable(c.priorities.seed, step) }
	for kind := range c.queues {
		c.queues[kind] = NewQueue()
		c.queues[kind].staleAge = 2 * maxBurstWait // No work waits for that long.
	}
	c.handshakeCapacity = maxConnectionQueueLength
	return c
}

// LimitWaitingHandshakes lowers the capacity of their queue to count.
func (c *Controller) LimitWaitingHandshakes(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handshakeCapacity = min(c.handshakeCapacity, int64(count))
}

type ignoringWaiter struct{}

func (ignoringWaiter) Resume(bool) {}

// Submit admits, rejects or queues work. It changes work.Kind if the client has no priority left, or retries.
func (c *Controller) Submit(work *Work, waiter Waiter, now time.Time) Result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if work.Kind == Priority && !c.priorities.spend(work, now) {
		work.Kind = Request
	}
	if work.Kind == Request {
		c.ceiling.offeredCost += work.Cost
		c.majority.addRequest(work.Client)
		c.pools.recordConnectionUse(work, &c.priorities)
	}
	queue, isLate := c.queues[work.Kind], work.Connection.takeIsLate()
	if work.IsOrder && c.hasTooManyOrders(work.Client) {
		queue.rejectedCount++
		work.isDeferred = true
		return Rejected
	}
	// Priority requests borrow from the next two ticks, so they wait only if they would displace all others.
	if c.spendPrepayment(work, now) || c.isStopped || c.hasBalance(work.Kind) || work.Kind == Priority && queue.Len() == 0 && c.cpu.balance > -2*c.cpu.size {
		c.spend(work.Kind, work.Cost)
		if c.cpu.isHalfUsed() {
			c.scheduleTick()
		}
		return Admitted
	}
	work.share = c.selectShare(work, now)
	if c.promoteRetry(work, now) {
		work.Kind, queue = retry, c.queues[retry]
	}
	reward := c.findReward(work.Client)
	// A wait would make a pooled client open more connections. Delayed input would benefit only other networks, and a delayed step
	// only work that is further from a certificate.
	if *reward > 0 && (work.Kind == Priority || work.Kind == Input && !c.hasOtherNetworks(work.Client)) {
		*reward -= work.Cost
		c.admittedCounts[work.Kind]++
		return Admitted
	}
	// A late request does not wait again. The limit of the cost keeps a handshake from buying a large order.
	if isLate && (*reward > 0 || work.Cost <= 2*prepaidOrderCost) {
		if work.Kind.usesBackend() && c.isRejecting(now) && !c.majority.isOther(work.Client) {
			queue.rejectedCount++
			work.isDeferred = work.IsOrder
			return Rejected
		}
		c.spend(work.Kind, work.Cost)
		return Admitted
	}
	item := Item{Client: work.share, Cost: int64(work.Cost), Size: max(work.Size, 1), StartTime: now, Waiter: waiter, cpuTime: work.Cost, attempt: work.attempt}
	if work.Kind == Handshake {
		c.pools.prepareHandshake(&item, work, &c.priorities, now)
	}
	result := Queued
	if work.Kind == Input {
		item.Size = int64(work.Cost)
		if queue.getNetworkSize(work.share)+item.Size <= int64(maxInputDebt)/int64(max(queue.countNetworks(), 1)) {
			item.Waiter, result = ignoringWaiter{}, Admitted
		}
	}
	if work.Kind != Priority && !work.IsOrder {
		item.Cost *= unproductiveFactor
	}
	switch {
	case *reward > 0 && work.Kind == Handshake && (c.cpu.isStarved() || c.queues[retry].getNetworkSize(work.Client) >= minRetryBacklog):
		item.Cost, item.isYielding = item.Cost*retryBacklogFactor, true
	case *reward > 0:
		item.reward = reward
	case queue.getNetworkSize(work.share) > 0:
		item.Cost *= backlogFactor
	}
	if work.Kind == Handshake && queue.Len() == 0 {
		c.handshakeCount = 0
	}
	if !queue.Push(item, c.getCapacity(work, now)) {
		return Rejected
	}
	return result
}

// hasOtherNetworks reports whether work of a network other than client's waits.
func (c *Controller) hasOtherNetworks(client Client) bool {
	return slices.ContainsFunc(c.queues[:], func(queue *Queue) bool { return queue.root.size > queue.getNetworkSize(client) })
}

func (c *Controller) hasBalance(kind Kind) bool {
	return c.cpu.balance > 0 && (!kind.usesBackend() || c.ceiling.hasBalance()) && (kind != Handshake || c.pacer.hasBalance())
}

func (c *Controller) spend(kind Kind, cost time.Duration) {
	c.admittedCounts[kind]++
	c.cpu.balance -= cost
	c.commonShare.recentCost += float64(cost)
	if kind == Handshake {
		c.pacer.spend()
	}
	if kind.usesBackend() {
		c.ceiling.spend(cost)
		c.retries.admittedCost += cost
	}
}

func (c *Controller) scheduleTick() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *Controller) getCapacity(work *Work, now time.Time) int64 {
	switch work.Kind {
	case Request:
		// The rejections of a client with the majority free enough connections, so another one can wait out a stall.
		if !c.isRejecting(now) || c.majority.isOther(work.Client) {
			return burstFactor * c.queueLength
		}
		// A waiting handshake shows that the network is missing a connection, which a rejection would free.
		return max(c.queueLength-c.queues[Handshake].getNetworkSize(work.share), c.queueLength/8)
	case Lookup:
		if !c.isRejecting(now) {
			return burstFactor * c.queueLength
		}
		return c.queueLength
	case retry:
		return retryCapacityFactor * c.queueLength
	case Priority:
		return 8 * c.queueLength // A step costs about an eighth of an order.
	case Handshake:
		return c.getHandshakeCapacity(now)
	default: // in units of cost; a connection has at most one item that blocks it
		return maxConnectionQueueLength * int64(maxInputDebt)
	}
}

// Tick renews the budget after a tick that was late by delay and in which the process used cpuTime, and spends it on the
// waiters. It reports whether another tick is due in any case.
func (c *Controller) Tick(delay, cpuTime time.Duration, now time.Time) (isBusy bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target := c.commonShare.selectTargetDelay(tickInterval + delay)
	if c.pacer.isActive && target == targetDelay {
		target = pacedTargetDelay
	}
	availability := estimateAvailability(delay, cpuTime, c.cpuCount)
	c.cpu.renew(delay, target, availability)
	c.ceiling.renew(now)
	c.pacer.renew(c.getPacedWait(now), c.cpu.meanDelay, now)
	c.queues[Handshake].RejectBefore(now.Add(-maxHandshakeWait))
	c.pacer.recordRejections(c.queues[Handshake].rejectedCount, now)
	minCount := c.admittedCounts[Handshake] + uint64(min(tickInterval+delay, time.Second).Seconds()*minPooledRatePerCPU*float64(c.cpuCount)*availability)
	for c.admitNext(now) {
	}
	// These handshakes borrow at most half of the next tick. Their debt could otherwise grow without end, and stop all other work.
	minBalance := min(c.cpu.balance, -c.cpu.size/2)
	for c.admittedCounts[Handshake] < minCount && c.pools.isPoolWaiting(c.queues[Handshake]) {
		c.admitItem(Handshake, now)
	}
	c.cpu.balance = max(c.cpu.balance, minBalance)
	c.rejectOverdueWork(now)
	// Only a tick refills the ceiling, and only an idle sample ends an overload.
	return !c.hasBalance(Request) || c.ceiling.overloadedCount > 0 || c.pacer.isActive
}

// isRejecting reports whether queueLength requests were rejected without a pause of overloadTime, and none has followed yet.
func (c *Controller) isRejecting(now time.Time) bool {
	return c.rejectedCount-c.earlierRejectedCount >= uint64(c.queueLength) && now.Sub(c.lastRejectionTime) < overloadTime
}

func (c *Controller) rejectOverdueWork(now time.Time) {
	requestWait := maxBurstWait
	if c.isRejecting(now) && !c.majority.hasMajority() {
		requestWait = maxWait
	}
	for kind, wait := range [kindCount]time.Duration{
		Request: requestWait, retry: maxRetryWait, Priority: maxBurstWait, Handshake: maxHandshakeWait, Input: maxWait, Lookup: requestWait,
	} {
		c.queues[kind].RejectBefore(now.Add(-wait))
	}
	count := c.queues[Request].rejectedCount + c.queues[retry].rejectedCount
	if now.Sub(c.lastRejectionTime) >= overloadTime {
		c.earlierRejectedCount = c.rejectedCount
	}
	if count > c.rejectedCount {
		c.rejectedCount, c.lastRejectionTime = count, now
	}
}

// admitNext reports false if no work that waits has a balance.
func (c *Controller) admitNext(now time.Time) bool {
	next, nextTurn := kindCount, int64(math.MaxInt64)
	for kind, queue := range c.queues {
		if queue.Len() == 0 || !c.hasBalance(Kind(kind)) {
			continue
		}
		if turn := c.lastTurns[kind] + c.lastCosts[kind]/int64(c.getWeight(Kind(kind))); turn < nextTurn {
			next, nextTurn = Kind(kind), turn
		}
	}
	if next == kindCount {
		return false
	}
	c.virtualTime = max(c.virtualTime, nextTurn)
	c.admitItem(next, now)
	return true
}

// admitItem admits the next item of the queue of kind, which must not be empty.
func (c *Controller) admitItem(kind Kind, now time.Time) {
	item := c.popItem(kind, now)
	if kind == Handshake && item.reward != nil && c.handshakeCount < handshakeBurstPerCPU*c.cpuCount {
		c.handshakeCount++
		item.Cost /= unproductiveFactor
	}
	if item.isYielding && !c.cpu.isStarved() && now.Sub(item.StartTime) >= maxWait {
		item.Cost /= retryBacklogFactor
	}
	c.lastTurns[kind], c.lastCosts[kind] = c.virtualTime, item.Cost
	c.spend(kind, item.cpuTime)
	if item.Client.Network == commonNetwork {
		c.commonShare.recentCommonCost += float64(item.cpuTime)
	}
	if item.reward != nil {
		*item.reward -= item.cpuTime
	}
	if item.connection != nil {
		item.connection.isLate = now.Sub(item.StartTime) >= lateHandshakeWait
	}
	if item.isPrepaying {
		item.connection.prepaidCost, item.connection.prepaymentEnd = prepaidOrderCost, now.Add(prepaymentLifetime)
	}
	if item.attempt != nil { // An equal request from now on is another order.
		item.attempt.unixSeconds = uint32(now.Unix())
	}
	item.Waiter.Resume(true)
}

// popItem departs from the clients' turns in a burst. They would put its whole wait on the largest client, whose
// requests would be rejected although all of them could be on time.
func (c *Controller) popItem(kind Kind, now time.Time) Item {
	queue := c.queues[kind]
	if oldest := queue.getOldest(); kind == Request && now.Sub(oldest.StartTime) >= maxWait &&
		oldest.Client.Network != commonNetwork && !c.isRejecting(now) && !c.majority.hasMajority() {
		queue.removeItem(oldest)
		return oldest.Item
	}
	return queue.Pop(now)
}

// getWeight counts the waiting networks, so that a network gets the same share in each queue, but no queue outweighs
// the requests. A handshake is of use only if a request follows, so handshakes yield further to a long queue of those.
func (c *Controller) getWeight(kind Kind) int {
	const shortQueueLength, handshakeDivisor = 16, 8
	limit, scale := max(c.queues[Request].countNetworks(), c.queues[retry].countNetworks(), 1), 1
	if kind != Request && c.queues[retry].Len() > 0 { // Retries take their turns from first attempts alone.
		scale = retryWeight
	}
	switch kind {
	case Priority, retry:
		return scale * limit
	case Handshake:
		limit = min(limit, shortQueueLength+limit/handshakeDivisor)
	}
	return scale * min(c.queues[kind].countNetworks(), limit)
}

// ReportCompletion raises the share of client's network, because an order of that cost has led to a certificate.
func (c *Controller) ReportCompletion(client Client, cost time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.commonShare.removeNetwork(c.priorities.hashNetwork(client), client.Network)
	reward := c.findReward(client)
	*reward = min(*reward+rewardFactor*cost, maxRewardPerCPU*time.Duration(c.cpuCount))
}

func (c *Controller) findReward(client Client) *time.Duration {
	return &c.rewards[c.priorities.hashNetwork(client)]
}

// IsOverloaded reports whether requests of client's network, or of many networks, wait. Optional work then yields.
func (c *Controller) IsOverloaded(client Client) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	requests := c.queues[Request]
	return requests.getNetworkSize(client) > 0 || int64(requests.countNetworks()) > c.queueLength/4
}

// IsShedding reports whether requests or handshakes are being rejected in a lasting overload. It is false while the
// common share is in use, because the other networks then have all the CPU time that they need.
func (c *Controller) IsShedding(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return (c.isRejecting(now) || now.Sub(c.pacer.lastRejectionTime) < overloadTime) && !c.commonShare.isInUse()
}

// EstimateCPUDelay returns how long the budget needs to admit all waiters, or 0 if they wait for the rate ceiling.
func (c *Controller) EstimateCPUDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cpu.balance > 0 {
		return 0
	}
	var total time.Duration
	for _, queue := range c.queues {
		total += queue.cpuTime
	}
	return time.Duration(float64(total) / float64(c.cpu.size) * float64(tickInterval))
}
