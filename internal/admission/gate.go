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
	// Input is what a connection has cost beyond its admitted requests: refusals, large bodies and control frames.
	Input
	// Lookup is a cheap request that needs no shard. Clients do not repeat it, so it must not wait behind retries.
	Lookup
	// retry is a Request that was refused before; see Controller.promoteRetry.
	retry
	kindCount
)

func (k Kind) usesBackend() bool { return k == Request || k == retry }

const (
	// The longest waits for admission. After maxHandshakeWait a connection's first request could not be answered within 6 s.
	maxWait, maxRetryWait, maxHandshakeWait = 2 * time.Second, 3 * time.Second, 5 * time.Second
	// A waiting request occupies an HTTP/1.1 connection, so its client opens another one, whose
	// handshake costs as much as an order. The queue therefore holds under a second of work.
	queueLengthPerCPU, maxQueueLength = 512, 4096
	// Several stock clients exit at their first 503. Until the gate has refused a queue's length of requests, the queue is therefore burstFactor times as
	// long, and requests wait for up to maxBurstWait, which absorbs a failover or the end of an outage. From then until overloadTime
	// after the last refusal, such a wait would only make every order late.
	burstFactor, maxBurstWait, overloadTime = 4, 4 * time.Second, 5 * time.Second
	// maxConnectionQueueLength exceeds the connections that arrive during a leader election.
	maxConnectionQueueLength = 32768
	// Work other than orders and their steps counts this many times against its client's turns.
	unproductiveFactor = 3
	// Work counts backlogFactor times if its network already waits, except for rewardFactor times the cost of that
	// network's completed orders: unlike an account, a certificate is not cheap. The saved reward outlasts a failover.
	backlogFactor, rewardFactor, maxRewardPerCPU = 8, 3, 5 * time.Second
	// The first handshakes of an issuing network's backlog count once: a pooled client stops opening connections
	// only when some of them carry refusals.
	handshakeBurstPerCPU = 2048
	// A refusal frees no connection of a client that retries, but a completed order does. While minRetryBacklog of
	// its retries wait, an issuing network's handshakes therefore count retryBacklogFactor times, and have no burst.
	// That ends after maxWait, so that their requests are still answered in time.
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
	// Size is the memory that a waiting request holds, in units of a usual request.
	Size int64
	// IsOrder marks a Request that pays for an order, whose steps then have credit.
	IsOrder bool
	// By Path and Payload the gate recognizes the retry of a Request, unless Path is empty.
	Path    string
	Payload []byte
	// IsRepeated is set by Submit if it has recognized a retry.
	IsRepeated bool
	share      Client        // see Controller.selectShare
	isDeferred bool          // see Controller.shouldDeferOrder
	attempt    *firstAttempt // in the gate's retryTable, or nil
	// Connection is that of a Handshake or a Request, or nil.
	Connection *Connection
	// Step is set in a Priority request that continues a recent order.
	Step Step
}

// Result is the result of Controller.Submit.
type Result uint8

// The verdicts. Only after Queued is the waiter resumed.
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

	// startingOrders counts the calls of BeginOrder without an EndOrder, by the hash of a client.
	startingOrders [counterCount]atomic.Int32

	mutex sync.Mutex
	// No work waits while its budgets have a balance.
	cpu     cpuBudget
	backend backendBudget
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
	// rejectedCount is the number of refused requests at the last tick, the latest of them at lastRejectionTime. earlierRejectedCount
	// of them preceded the last overloadTime without any.
	rejectedCount, earlierRejectedCount uint64
	lastRejectionTime                   time.Time
	pools                               poolTable
	handshakeCapacity                   int64
	isStopped                           bool

	// For the metrics.
	admittedCounts  [kindCount]uint64
	congestionCount uint64
}

// NewController returns the gate of a process that has cpuCount CPUs. It needs calls of Tick.
func NewController(cpuCount int) *Controller {
	g := &Controller{cpuCount: int64(cpuCount), queueLength: int64(min(queueLengthPerCPU*cpuCount, maxQueueLength)), wake: make(chan struct{}, 1)}
	maxSize := maxBudgetPerCPU * time.Duration(cpuCount)
	g.cpu.budget = budget{size: initialBudget, balance: initialBudget, maxSize: maxSize}
	g.backend.budget = budget{size: maxSize, balance: maxSize, maxSize: maxSize}
	g.priorities.seed, g.retries.hashKey = maphash.MakeSeed(), newKeyHasher()
	g.priorities.hashStep = func(step Step) uint64 { return maphash.Comparable(g.priorities.seed, step) }
	for kind := range g.queues {
		g.queues[kind] = NewQueue()
		g.queues[kind].staleAge = 2 * maxBurstWait // No work waits for that long.
	}
	g.handshakeCapacity = maxConnectionQueueLength
	return g
}

// LimitWaitingHandshakes lowers the capacity of their queue to count.
func (g *Controller) LimitWaitingHandshakes(count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.handshakeCapacity = min(g.handshakeCapacity, int64(count))
}

type ignoringWaiter struct{}

func (ignoringWaiter) Resume(bool) {}

// Submit admits, refuses or queues work. It changes work.Kind if the client has no priority left, or retries.
func (g *Controller) Submit(work *Work, waiter Waiter, now time.Time) Result {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if work.Kind == Priority && !g.priorities.spend(work, now) {
		work.Kind = Request
	}
	if work.Kind == Request {
		g.ceiling.offeredCost += work.Cost
		g.majority.addRequest(work.Client)
		g.recordConnectionUse(work)
	}
	queue := g.queues[work.Kind]
	if work.IsOrder && g.hasTooManyOrders(work.Client) {
		queue.rejectedCount++
		work.isDeferred = true
		return Rejected
	}
	// Priority requests borrow from the next two ticks, so they wait only if they would displace all others.
	if g.spendPrepayment(work, now) || g.isStopped || g.hasBalance(work.Kind) || work.Kind == Priority && queue.Len() == 0 && g.cpu.balance > -2*g.cpu.size {
		g.spend(work.Kind, work.Cost)
		if g.cpu.isHalfUsed() || g.backend.isHalfUsed() {
			g.scheduleTick()
		}
		return Admitted
	}
	work.share = g.selectShare(work, now)
	if g.promoteRetry(work, now) {
		work.Kind, queue = retry, g.queues[retry]
	}
	reward := g.findReward(work.Client)
	// A wait would only make a pooled client open more connections, and would benefit nobody else.
	if (work.Kind == Priority || work.Kind == Input) && *reward > 0 && !g.hasOtherNetworks(work.Client) {
		*reward -= work.Cost
		g.admittedCounts[work.Kind]++
		return Admitted
	}
	item := Item{Client: work.share, Cost: int64(work.Cost), Size: max(work.Size, 1), StartTime: now, Waiter: waiter, cpuTime: work.Cost, attempt: work.attempt}
	if work.Kind == Handshake {
		g.prepareHandshake(&item, work, now)
	}
	verdict := Queued
	if work.Kind == Input {
		item.Size = int64(work.Cost)
		if queue.getNetworkSize(work.share)+item.Size <= int64(maxInputDebt)/int64(max(queue.countNetworks(), 1)) {
			item.Waiter, verdict = ignoringWaiter{}, Admitted
		}
	}
	if work.Kind != Priority && !work.IsOrder {
		item.Cost *= unproductiveFactor
	}
	switch {
	case *reward > 0 && work.Kind == Handshake && g.queues[retry].getNetworkSize(work.Client) >= minRetryBacklog:
		item.Cost, item.isYielding = item.Cost*retryBacklogFactor, true
	case *reward > 0:
		item.reward = reward
	case queue.getNetworkSize(work.share) > 0:
		item.Cost *= backlogFactor
	}
	if work.Kind == Handshake && queue.Len() == 0 {
		g.handshakeCount = 0
	}
	if !queue.Push(item, g.getCapacity(work, now)) {
		return Rejected
	}
	return verdict
}

// hasOtherNetworks reports whether work of a network other than client's waits.
func (g *Controller) hasOtherNetworks(client Client) bool {
	return slices.ContainsFunc(g.queues[:], func(queue *Queue) bool { return queue.root.size > queue.getNetworkSize(client) })
}

func (g *Controller) hasBalance(kind Kind) bool {
	return g.cpu.balance > 0 && (!kind.usesBackend() || g.hasBackendBalance()) && (kind != Handshake || g.pacer.hasBalance())
}

func (g *Controller) hasBackendBalance() bool { return g.backend.balance > 0 && g.ceiling.hasBalance() }

func (g *Controller) spend(kind Kind, cost time.Duration) {
	g.admittedCounts[kind]++
	g.cpu.balance -= cost
	g.commonShare.recentCost += float64(cost)
	if kind == Handshake {
		g.pacer.spend()
	}
	if kind.usesBackend() {
		g.backend.balance -= cost
		g.ceiling.spend(cost)
		g.retries.admittedCost += cost
	}
}

func (g *Controller) scheduleTick() {
	select {
	case g.wake <- struct{}{}:
	default:
	}
}

func (g *Controller) getCapacity(work *Work, now time.Time) int64 {
	switch work.Kind {
	case Request:
		// The refusals of a client with the majority free enough connections, so another one can wait out a stall.
		if !g.isRejecting(now) || g.majority.isOther(work.Client) {
			return burstFactor * g.queueLength
		}
		// A waiting handshake shows that the network lacks a connection, which a refusal would free.
		return max(g.queueLength-g.queues[Handshake].getNetworkSize(work.share), g.queueLength/8)
	case Lookup:
		return g.queueLength
	case retry:
		return retryCapacityFactor * g.queueLength
	case Priority:
		return 8 * g.queueLength // A step costs about an eighth of an order.
	case Handshake:
		return g.getHandshakeCapacity(now)
	default: // in units of cost; a connection has at most one item that blocks it
		return maxConnectionQueueLength * int64(maxInputDebt)
	}
}

// Tick renews the budget after a tick that was late by delay, and spends it on the waiters. It reports
// whether another tick is due in any case.
func (g *Controller) Tick(delay time.Duration, now time.Time) (isBusy bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	target := g.commonShare.selectTargetDelay(tickInterval + delay)
	if g.pacer.isActive && target == targetDelay {
		target = pacedTargetDelay
	}
	g.cpu.renew(delay, target)
	g.backend.renew()
	g.ceiling.renew(now)
	g.pacer.renew(g.getPacedWait(now), g.cpu.meanDelay, now)
	g.queues[Handshake].RejectBefore(now.Add(-maxHandshakeWait))
	g.pacer.recordRejections(g.queues[Handshake].rejectedCount, now)
	minCount := g.admittedCounts[Handshake] + uint64(min(tickInterval+delay, time.Second).Seconds()*minPooledRatePerCPU*float64(g.cpuCount))
	for g.admitNext(now) {
	}
	for g.admittedCounts[Handshake] < minCount && g.isPoolWaiting() {
		g.admitItem(Handshake, now)
	}
	g.rejectOverdueWork(now)
	// Only a tick refills the ceiling, and only an idle sample ends an overload.
	return !g.hasBalance(Request) || g.ceiling.overloadedCount > 0 || g.pacer.isActive
}

// isRejecting reports whether queueLength requests were refused without a pause of overloadTime, and none has followed yet.
func (g *Controller) isRejecting(now time.Time) bool {
	return g.rejectedCount-g.earlierRejectedCount >= uint64(g.queueLength) && now.Sub(g.lastRejectionTime) < overloadTime
}

func (g *Controller) rejectOverdueWork(now time.Time) {
	requestWait := maxBurstWait
	if g.isRejecting(now) && !g.majority.hasMajority() {
		requestWait = maxWait
	}
	for kind, wait := range [kindCount]time.Duration{
		Request: requestWait, retry: maxRetryWait, Priority: maxBurstWait, Handshake: maxHandshakeWait, Input: maxWait, Lookup: maxWait,
	} {
		g.queues[kind].RejectBefore(now.Add(-wait))
	}
	count := g.queues[Request].rejectedCount + g.queues[retry].rejectedCount
	if now.Sub(g.lastRejectionTime) >= overloadTime {
		g.earlierRejectedCount = g.rejectedCount
	}
	if count > g.rejectedCount {
		g.rejectedCount, g.lastRejectionTime = count, now
	}
}

// admitNext reports false if no work that waits has a balance.
func (g *Controller) admitNext(now time.Time) bool {
	next, nextTurn := kindCount, int64(math.MaxInt64)
	for kind, queue := range g.queues {
		if queue.Len() == 0 || !g.hasBalance(Kind(kind)) {
			continue
		}
		if turn := g.lastTurns[kind] + g.lastCosts[kind]/int64(g.getWeight(Kind(kind))); turn < nextTurn {
			next, nextTurn = Kind(kind), turn
		}
	}
	if next == kindCount {
		return false
	}
	g.virtualTime = max(g.virtualTime, nextTurn)
	g.admitItem(next, now)
	return true
}

// admitItem admits the next item of the queue of kind, which must not be empty.
func (g *Controller) admitItem(kind Kind, now time.Time) {
	item := g.popItem(kind, now)
	if kind == Handshake && item.reward != nil && g.handshakeCount < handshakeBurstPerCPU*g.cpuCount {
		g.handshakeCount++
		item.Cost /= unproductiveFactor
	}
	if item.isYielding && now.Sub(item.StartTime) >= maxWait {
		item.Cost /= retryBacklogFactor
	}
	g.lastTurns[kind], g.lastCosts[kind] = g.virtualTime, item.Cost
	g.spend(kind, item.cpuTime)
	if item.Client.Network == commonNetwork {
		g.commonShare.recentCommonCost += float64(item.cpuTime)
	}
	if item.reward != nil {
		*item.reward -= item.cpuTime
	}
	if item.prepaying != nil {
		item.prepaying.prepaidCost, item.prepaying.prepaymentEnd = prepaidOrderCost, now.Add(prepaymentLifetime)
	}
	if item.attempt != nil { // An equal request from now on is another order.
		item.attempt.unixSeconds = uint32(now.Unix())
	}
	item.Waiter.Resume(true)
}

// popItem departs from the clients' turns in a burst. They would put its whole wait on the largest client, whose
// requests would be refused although all of them could be on time.
func (g *Controller) popItem(kind Kind, now time.Time) Item {
	queue := g.queues[kind]
	if oldest := queue.getOldest(); kind == Request && now.Sub(oldest.StartTime) >= maxWait &&
		oldest.Client.Network != commonNetwork && !g.isRejecting(now) && !g.majority.hasMajority() {
		queue.removeItem(oldest)
		return oldest.Item
	}
	return queue.Pop(now)
}

// getWeight counts the waiting networks, so that a network gets the same share in each queue, but no queue outweighs
// the requests. A handshake is of use only if a request follows, so handshakes yield further to a long queue of those.
func (g *Controller) getWeight(kind Kind) int {
	const shortQueueLength, handshakeDivisor = 16, 8
	limit, scale := max(g.queues[Request].countNetworks(), g.queues[retry].countNetworks(), 1), 1
	if kind != Request && g.queues[retry].Len() > 0 { // Retries take their turns from first attempts alone.
		scale = retryWeight
	}
	switch kind {
	case Priority, retry:
		return scale * limit
	case Handshake:
		limit = min(limit, shortQueueLength+limit/handshakeDivisor)
	}
	return scale * min(g.queues[kind].countNetworks(), limit)
}

// ReportCompletion raises the share of client's network, because an order of that cost has led to a certificate.
func (g *Controller) ReportCompletion(client Client, cost time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.commonShare.removeNetwork(g.priorities.hashNetwork(client), client.Network)
	reward := g.findReward(client)
	*reward = min(*reward+rewardFactor*cost, maxRewardPerCPU*time.Duration(g.cpuCount))
}

func (g *Controller) findReward(client Client) *time.Duration {
	return &g.rewards[g.priorities.hashNetwork(client)]
}

// ReportCongestion lowers the rate of requests because a backend cannot keep up.
func (g *Controller) ReportCongestion() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.backend.isCongested = true
	g.congestionCount++
}

// IsOverloaded reports whether requests of client's network, or of many networks, wait. Optional work then yields.
func (g *Controller) IsOverloaded(client Client) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	requests := g.queues[Request]
	return requests.getNetworkSize(client) > 0 || int64(requests.countNetworks()) > g.queueLength/4
}

// EstimateCPUDelay returns how long the budget needs to admit all waiters, or 0 if they wait for a backend.
func (g *Controller) EstimateCPUDelay() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.cpu.balance > 0 {
		return 0
	}
	var total time.Duration
	for _, queue := range g.queues {
		total += queue.cpuTime
	}
	return time.Duration(float64(total) / float64(g.cpu.size) * float64(tickInterval))
}
