package admission

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"
)

// The model's CPU times follow profiles of a cluster on 2 cores (journal/sustained-overload.md). An order takes orderCost.
const (
	modelRequestCount         = 5                     // newOrder, authorization, challenge, finalize and download
	ownConnectionRequestCount = 9                     // as certbot and Caddy make
	modelRejectionCost        = 43 * time.Microsecond // to read and respond to any request
	modelHandlerCost          = orderCost/modelRequestCount - modelRejectionCost
	modelHandshakeEstimate    = 330 * time.Microsecond
	modelHandshakeCost        = 600 * time.Microsecond
	modelStepEstimate         = 150 * time.Microsecond
	modelRoundInterval        = 250 * time.Millisecond
	// The timeouts of "mtca-sim chaos".
	modelRequestTimeout, modelOrderTimeout = 8 * time.Second, 15 * time.Second

	pooledNetwork, floodAccount = 1, 1 << 32
)

// interval repeats after period, unless that is 0.
type interval struct{ start, end, period time.Duration }

// getRemainder returns the time from elapsed to the end of the interval, or 0 outside it.
func (i interval) getRemainder(elapsed time.Duration) time.Duration {
	if elapsed < i.start {
		return 0
	}
	return max(i.end-i.start-(elapsed-i.start)%cmp.Or(i.period, math.MaxInt64), 0)
}

func (i interval) contains(elapsed time.Duration) bool { return i.getRemainder(elapsed) > 0 }

// frontendModel runs whole orders of pooled HTTP/1.1 clients at one address through a Controller, in virtual time. Unlike
// simulation it charges rejections and handshakes, and does most of an order's work after its admission.
type frontendModel struct {
	// load and floodLoad are multiples of the capacity, from 1,000 accounts and from one.
	load, floodLoad float64
	isRetrying      bool
	// ownConnectionShare is the share of the orders that use a new connection, from one of otherNetworks, and close it.
	ownConnectionShare float64
	// orderTimeout is modelOrderTimeout if it is 0.
	orderTimeout time.Duration
	// Calls wait for the end of an outage. During cpuShortage the CPU time is divided by cpuShortageDivisor, or by 2 if that is 0.
	shardOutage, sequencerOutage, cpuShortage interval
	cpuShortageDivisor                        int
	// pollPeriod spreads the downloads after sequencerOutage, as a frontend's Retry-After does.
	pollPeriod time.Duration
	// measured selects the arrivals and deliveries that count.
	measured interval

	controller      *Controller
	random          *rand.Rand
	elapsed         time.Duration
	cpuTime         time.Duration
	timers          map[time.Duration][]func()
	runQueue        []modelJob
	idleConnections []*Connection
	otherNetworks   []uint64
	startedCount    uint64

	deliveredCount int
	// Without the flood: all orders, and those that finished within 10 s and 2 s.
	orderCount, onTimeCount, undelayedCount int
	longestRequest                          time.Duration
	// Of all orders, measured or not.
	rejectedOrderCount, rejectedStepCount, admittedCount int
}

type modelJob struct {
	cost   time.Duration
	finish func()
}

type modelOrder struct {
	client                   Client
	id                       [16]byte
	connection               *Connection
	requestCount             int
	arrivalTime, requestTime time.Duration
}

func (m *frontendModel) getOnTimeFraction() float64 {
	return float64(m.onTimeCount) / float64(m.orderCount)
}

func (m *frontendModel) getDeliveredFraction() float64 {
	return float64(m.deliveredCount) / float64(ordersPerSecond) / (m.measured.end - m.measured.start).Seconds()
}

// run raises the load over 5 s, and returns once every measured order has ended.
func (m *frontendModel) run() {
	const rampTime = 5 * time.Second
	m.orderTimeout = cmp.Or(m.orderTimeout, modelOrderTimeout)
	m.controller, m.random, m.timers = NewController(testCPUCount), rand.New(rand.NewPCG(1, 1)), map[time.Duration][]func(){}
	m.controller.retries.hashKey = func(key requestKey) uint64 { return hashWithoutSeed(key.client.Account, key.payload) }
	m.controller.priorities.hashStep = func(step Step) uint64 { return hashWithoutSeed(uint64(step.Number), step.Order[:]) }
	if m.ownConnectionShare > 0 {
		m.selectOtherNetworks()
	}
	accounts := rand.NewZipf(m.random, 1.01, 1, 999)
	m.scheduleTick()
	for dueCount := 0.0; m.elapsed < m.measured.end+m.orderTimeout; m.elapsed += time.Millisecond {
		dueCount += (m.load + m.floodLoad) * float64(ordersPerSecond) / 1000 * min(m.elapsed.Seconds()/rampTime.Seconds(), 1)
		for ; dueCount >= 1; dueCount-- {
			if m.random.Float64()*(m.load+m.floodLoad) < m.load {
				m.startOrder(1 + accounts.Uint64())
			} else {
				m.startOrder(floodAccount)
			}
		}
		for _, expire := range m.timers[m.elapsed] {
			expire()
		}
		delete(m.timers, m.elapsed)
		m.runCPUs()
	}
}

// selectOtherNetworks selects networks with different hashes, because collisions would depend on the controller's random seed.
func (m *frontendModel) selectOtherNetworks() {
	usedHashes := map[uint64]bool{m.controller.priorities.hashNetwork(Client{Network: pooledNetwork}): true}
	for network := uint64(pooledNetwork); len(usedHashes) < counterCount; network++ {
		if hash := m.controller.priorities.hashNetwork(Client{Network: network}); !usedHashes[hash] {
			usedHashes[hash], m.otherNetworks = true, append(m.otherNetworks, network)
		}
	}
}

func hashWithoutSeed(number uint64, data []byte) uint64 {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 24), number), data...))
	return binary.BigEndian.Uint64(digest[:])
}

func (m *frontendModel) runCPUs() {
	available := testCPUCount * time.Millisecond
	if m.cpuShortage.contains(m.elapsed) {
		available /= time.Duration(cmp.Or(m.cpuShortageDivisor, 2))
	}
	for len(m.runQueue) > 0 {
		job := m.runQueue[0]
		if job.cost > available {
			m.runQueue[0].cost -= available
			m.cpuTime += available
			return
		}
		available, m.runQueue = available-job.cost, m.runQueue[1:]
		m.cpuTime += job.cost
		job.finish()
	}
}

func (m *frontendModel) getTime() time.Time { return time.Unix(1e9, 0).Add(m.elapsed) }

func (m *frontendModel) addJob(cost time.Duration, finish func()) {
	m.runQueue = append(m.runQueue, modelJob{cost, finish})
}

func (m *frontendModel) addTimer(dueTime time.Duration, expire func()) {
	m.timers[dueTime] = append(m.timers[dueTime], expire)
}

func (m *frontendModel) scheduleTick() {
	dueTime, startCPUTime := m.elapsed+tickInterval, m.cpuTime
	m.addTimer(dueTime, func() {
		m.addJob(0, func() {
			m.controller.Tick(m.elapsed-dueTime, m.cpuTime-startCPUTime, m.getTime())
			m.scheduleTick()
		})
	})
}

func (m *frontendModel) submitWork(work *Work, resume funcWaiter) {
	if result := m.controller.Submit(work, resume, m.getTime()); result != Queued {
		resume(result == Admitted)
	}
}

func (m *frontendModel) startOrder(account uint64) {
	order := &modelOrder{client: Client{pooledNetwork, account}, requestCount: modelRequestCount, arrivalTime: m.elapsed, requestTime: m.elapsed}
	m.startedCount++
	binary.BigEndian.PutUint64(order.id[:], m.startedCount)
	if m.isMeasured(order) {
		m.orderCount++
	}
	if m.ownConnectionShare > 0 && m.random.Float64() < m.ownConnectionShare {
		order.client.Network = m.otherNetworks[m.random.IntN(len(m.otherNetworks))]
		order.requestCount = ownConnectionRequestCount
	}
	if len(m.idleConnections) == 0 || order.client.Network != pooledNetwork {
		m.openConnection(order)
		return
	}
	last := len(m.idleConnections) - 1
	order.connection, m.idleConnections = m.idleConnections[last], m.idleConnections[:last]
	m.sendRequest(order, 0)
}

func (m *frontendModel) isMeasured(order *modelOrder) bool {
	return order.client.Account != floodAccount && m.measured.contains(order.arrivalTime)
}

func (m *frontendModel) releaseConnection(order *modelOrder) {
	if order.client.Network == pooledNetwork {
		m.idleConnections = append(m.idleConnections, order.connection)
	}
}

func (m *frontendModel) openConnection(order *modelOrder) {
	order.connection, order.requestTime = new(Connection), m.elapsed
	m.addJob(modelRejectionCost, func() {
		m.submitWork(&Work{Client: Client{Network: order.client.Network}, Kind: Handshake, Cost: modelHandshakeEstimate, Connection: order.connection}, func(admitted bool) {
			switch waitTime := m.elapsed - order.requestTime; {
			case m.elapsed-order.arrivalTime > m.orderTimeout:
			case admitted && waitTime < modelRequestTimeout:
				m.addJob(modelHandshakeCost, func() { m.sendRequest(order, 0) })
			default:
				m.longestRequest = max(m.longestRequest, waitTime)
				m.openConnection(order)
			}
		})
	})
}

// sendRequest performs the request of order at index, and then the later ones.
func (m *frontendModel) sendRequest(order *modelOrder, index int) {
	work := &Work{Client: order.client, Cost: orderCost, IsOrder: true, Connection: order.connection}
	if m.isRetrying {
		work.Path, work.Payload = "/new-order", order.id[:]
	}
	if index > 0 {
		work = &Work{Client: order.client, Kind: Priority, Cost: modelStepEstimate, Step: Step{Order: order.id}}
	}
	m.addJob(modelRejectionCost, func() {
		m.submitWork(work, func(admitted bool) {
			if !admitted {
				m.handleRejection(order, index, work)
				return
			}
			if index == 0 {
				m.admittedCount++
				m.controller.BeginOrder(order.client)
			}
			m.addJob(modelHandlerCost/2, func() {
				m.addTimer(m.getReplyTime(index), func() { m.addJob(modelHandlerCost/2, func() { m.handleResponse(order, index) }) })
			})
		})
	})
}

// getReplyTime returns when the shard replies to the call that the request at index makes now.
func (m *frontendModel) getReplyTime(index int) time.Duration {
	const finalizeIndex, callTime = 3, 20 * time.Millisecond
	replyTime := m.elapsed + callTime
	replyTime += m.shardOutage.getRemainder(replyTime)
	if index != finalizeIndex {
		return replyTime
	}
	if remainder := m.sequencerOutage.getRemainder(replyTime); remainder > 0 {
		replyTime += remainder + time.Duration(m.random.Int64N(int64(m.pollPeriod)+1))
	}
	return replyTime.Truncate(modelRoundInterval) + modelRoundInterval + 5*callTime
}

func (m *frontendModel) handleRejection(order *modelOrder, index int, work *Work) {
	if index == 0 {
		m.rejectedOrderCount++
	} else {
		m.rejectedStepCount++
	}
	waitTime := m.elapsed - order.requestTime
	m.longestRequest = max(m.longestRequest, waitTime)
	order.requestTime = m.elapsed + time.Duration(work.SelectRetryAfter(waitTime, m.random.Uint32()))*time.Second
	if m.isRetrying && order.requestTime-order.arrivalTime < m.orderTimeout {
		m.addTimer(order.requestTime, func() { m.sendRequest(order, index) })
	} else {
		m.releaseConnection(order)
	}
}

func (m *frontendModel) handleResponse(order *modelOrder, index int) {
	m.longestRequest, order.requestTime = max(m.longestRequest, m.elapsed-order.requestTime), m.elapsed
	if index == 0 {
		m.controller.EndOrder(order.client)
	}
	switch latency := m.elapsed - order.arrivalTime; {
	case latency > m.orderTimeout: // The client has closed its connection.
	case index < order.requestCount-1:
		m.controller.GrantCredit(order.id, 0)
		m.sendRequest(order, index+1)
	default:
		m.controller.ReportCompletion(order.client, orderCost)
		m.controller.ReportCertification(orderCost)
		m.releaseConnection(order)
		if m.measured.contains(m.elapsed) {
			m.deliveredCount++
		}
		if m.isMeasured(order) && latency <= 10*time.Second {
			m.onTimeCount++
		}
		if m.isMeasured(order) && latency < 2*time.Second {
			m.undelayedCount++
		}
	}
}
