package raftgroup

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/raftgroup/leadership"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// ProbeInterval paces the probes from which replicas derive their eligibility, while their group is busy
	// or a probe has failed. idleProbeInterval applies otherwise.
	ProbeInterval     = 500 * time.Millisecond
	idleProbeInterval = 3 * time.Second
	// A group is busy for busyTime after entries were applied in two ticks at most maxBusyGap apart.
	busyTime   = 5 * time.Second
	maxBusyGap = 2 * time.Second
	// A round trip is an outlier from minOutlier, and from outlierFactor times the delays that are common to all replicas. Load causes
	// those below minReplyDelay too, so they only confirm longer ones (journal/fixes/replication/congested-leader-kept-leading.md).
	minOutlier    = 50 * time.Millisecond
	minReplyDelay = 300 * time.Millisecond
	outlierFactor = 10
	// outlierWindow covers the time between the stalls of the connections that share a congested link.
	outlierWindow = 5 * time.Second
)

// GetProbeInterval returns the interval at which the owner must check what it reports as CauseDependency.
// It may be called from any goroutine.
func (r *Replica) GetProbeInterval() time.Duration {
	if r.probes.isBusy() {
		return ProbeInterval
	}
	return idleProbeInterval
}

// probeServer responds to probes, and counts the nodes that send them. Its methods may be called from any goroutine.
type probeServer struct {
	replica *Replica

	busyDeadline atomic.Int64 // the monotonic time until which the group counts as busy

	mutex sync.Mutex
	// clients has the nodes whose probes arrive.
	clients map[string]probeClient
}

// probeClient has the time at which a node's next probe is overdue, its last probeRequest.ReplyDelay, and the end of the
// outlierWindow of the last one that was not 0.
type probeClient struct{ deadline, replyDelay, outlierExpiry time.Duration }

func (p *probeServer) markBusy(now time.Duration) { p.busyDeadline.Store(int64(now + busyTime)) }

func (p *probeServer) isBusy() bool {
	return p.replica.config.Loop.Monotonic() < time.Duration(p.busyDeadline.Load())
}

// handleProbe runs off the loop, so that the load of a leader does not count as network delay.
func (p *probeServer) handleProbe(request *probeRequest, reply func(*probeReply, error)) {
	r := p.replica
	if request.Client != "" {
		p.mutex.Lock()
		now, client := r.config.Loop.Monotonic(), p.clients[request.Client]
		client.deadline = now + min(request.Interval, idleProbeInterval) + callTimeout
		client.replyDelay = min(request.ReplyDelay, callTimeout)
		if client.replyDelay > 0 {
			client.outlierExpiry = now + outlierWindow
		}
		p.clients[request.Client] = client
		p.mutex.Unlock()
	}
	reply(&probeReply{Leader: r.Status().Leader, Interval: r.GetProbeInterval()}, nil)
}

// measureClients returns the number of nodes whose next probe is not overdue, and the reply delay that at least half of them report.
// That is 0 unless a majority has reported an outlier within outlierWindow, because a client's own congested link causes the same report.
func (p *probeServer) measureClients(now time.Duration) (clientCount int, replyDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.clients, func(_ string, client probeClient) bool { return client.deadline < now })
	var delays []time.Duration
	affectedCount := 0
	for _, client := range p.clients {
		if client.outlierExpiry > now {
			affectedCount++
		}
		if client.replyDelay >= minReplyDelay {
			delays = append(delays, client.replyDelay)
		}
	}
	if halfCount := (len(p.clients) + 1) / 2; len(delays) >= halfCount && 2*affectedCount > len(p.clients) {
		slices.Sort(delays)
		replyDelay = delays[len(delays)-halfCount]
	}
	return len(p.clients), replyDelay
}

// Prober shows replicas that a client node reaches them, so that a leader transfers leadership to a follower that
// more clients reach. Its fields belong to the loop.
type Prober struct {
	Loop eventloop.Loop
	// Client names the node. It is unique in the cluster.
	Client string
	// ListReplicas returns all replicas of the groups that the node calls.
	ListReplicas func() []rpc.Caller
	// IsAligned starts the rounds at multiples of ProbeInterval on the wall clock, so that a replica wakes once for all clients.
	IsAligned bool

	// onRound, unless it is nil, receives the outcome of each round.
	onRound func(missingLeaderCount int)
	// countGroups, unless it is nil, returns the number of leaders that a round must reach. The default is 1.
	countGroups func() int
	// interval is the time from the next round to the one after it.
	interval time.Duration
	// dueTime is when the next round should start, and timerDelays is how late the last ones did.
	dueTime     time.Duration
	timerDelays leadership.Samples
	// roundTrips is from the last complete round, in the order of ListReplicas.
	roundTrips []time.Duration
}

// Start probes until the loop stops. It may be called from any goroutine.
func (p *Prober) Start() {
	p.interval, p.dueTime = ProbeInterval, p.Loop.Monotonic()
	p.Loop.Post(p.startRound)
}

// startRound probes all replicas at once, so that they notice the end of this node at the same time.
func (p *Prober) startRound() {
	delay := p.interval
	if p.IsAligned {
		delay += timeutil.UntilMultiple(time.Duration(p.Loop.Now().UnixNano()), ProbeInterval) - ProbeInterval
	}
	startTime := p.Loop.Monotonic()
	p.timerDelays.Add(startTime - p.dueTime)
	p.dueTime = startTime + delay
	p.Loop.After(delay, p.startRound)
	replicas := p.ListReplicas()
	roundTrips := make([]time.Duration, len(replicas))
	awaitedCount, hasLeader, interval := len(replicas), false, idleProbeInterval
	missingLeaderCount := 1
	if p.countGroups != nil {
		missingLeaderCount = p.countGroups()
	}
	countReply := func(reply *probeReply, err error) {
		awaitedCount--
		if err == nil {
			interval = min(interval, max(reply.Interval, ProbeInterval))
		}
		if err == nil && reply.Leader {
			missingLeaderCount--
		}
		isLastLeader := missingLeaderCount == 0 && !hasLeader
		hasLeader = hasLeader || isLastLeader
		if p.onRound != nil && (isLastLeader || awaitedCount == 0 && !hasLeader) {
			p.onRound(missingLeaderCount)
		}
		if awaitedCount == 0 {
			p.interval, p.roundTrips = interval, roundTrips
			if !hasLeader {
				p.interval = ProbeInterval
			}
		}
	}
	replyDelays := p.listReplyDelays(len(replicas))
	for i, replica := range replicas {
		request := &probeRequest{Client: p.Client, Interval: p.interval, ReplyDelay: replyDelays[i]}
		methodProbe.Go(replica, request, callTimeout, func(reply *probeReply, err error) {
			roundTrips[i] = p.Loop.Monotonic() - startTime
			p.Loop.Post(func() { countReply(reply, err) })
		})
	}
}

// listReplyDelays returns each replica's probeRequest.ReplyDelay. Most replicas are followers, whose connections are idle, so
// the median round trip shows this node's own link. Its late timers show a shortage of CPU time, which delays busy connections most.
func (p *Prober) listReplyDelays(replicaCount int) []time.Duration {
	delays := make([]time.Duration, replicaCount)
	if replicaCount == 0 || len(p.roundTrips) != replicaCount {
		return delays
	}
	commonDelay := max(slices.Sorted(slices.Values(p.roundTrips))[replicaCount/2], slices.Max(p.timerDelays))
	for i, roundTrip := range p.roundTrips {
		if roundTrip >= max(minOutlier, outlierFactor*commonDelay) {
			delays[i] = roundTrip
		}
	}
	return delays
}

// probeDependency keeps the replica ineligible while it misses a leader among Config.ListDependency.
func (r *Replica) probeDependency() {
	prober := &Prober{
		Loop: r.config.Loop, Client: fmt.Sprint(r.config.Group, "/", r.config.ID), ListReplicas: r.config.ListDependency, countGroups: r.config.CountDependencies,
		onRound: func(missingLeaderCount int) {
			r.ineligibility.setMissingDependencies(missingLeaderCount, "no leader of "+r.config.DependencyName+" responds")
		},
	}
	prober.Start()
}
