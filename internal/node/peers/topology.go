package peers

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/rpc"
)

const topologyTimeout, topologyPollInterval = time.Second, 2 * time.Second

var errTopologyUnknown = fmt.Errorf("%w: cannot confirm that the node's cluster file is current, because no majority of shard-1 or of a sequencer responds", rpc.ErrUnavailable)

// TopologyChecker tells a node of the shards and CAs that its cluster file may lack, because the node was down during a change.
//
// It asks the replicas of the first shard and of the active sequencers. A CA gets a share only after a majority of the first shard
// has loaded it, and every node reports its order shards to them, so each such majority knows both. While there is none, a majority of a
// sequencer substitutes for it. A frontend that is cut off from a replica calls it through other frontends.
// The checker is safe for concurrent use.
type TopologyChecker struct {
	network *Network
	// polled is the result of the last successful poll.
	polled  atomic.Pointer[nodeapi.Topology]
	reloads chan struct{}
	// lastRelayName names the last frontend that has relayed a reply, unless it is nil.
	lastRelayName atomic.Pointer[string]

	mutex sync.Mutex
	// reportedShardCount is the highest OrderShardCount of any caller.
	reportedShardCount int
	// waiters share the next query, which starts when the current one has ended.
	waiters    []func(*nodeapi.Topology, error)
	isQuerying bool
}

func newTopologyChecker(network *Network) *TopologyChecker {
	c := &TopologyChecker{network: network, reloads: make(chan struct{}, 1)}
	c.polled.Store(new(nodeapi.Topology))
	if network.live.Initial.Member.Group != "" {
		nodeapi.ExchangeTopology.Handle(network.Mux, c.handleExchange)
	}
	if network.live.Initial.Role == config.RoleFrontend {
		nodeapi.RelayTopology.Handle(network.Mux, c.handleRelay)
	}
	return c
}

func (c *TopologyChecker) getLoaded() *nodeapi.Topology {
	return &c.network.live.Description().Topology
}

func (c *TopologyChecker) countLoadedShards() int {
	return len(c.network.live.Current().Cluster.Shards)
}

func (c *TopologyChecker) handleExchange(request *nodeapi.Topology, reply func(*nodeapi.Topology, error)) {
	known := *c.getLoaded()
	c.mutex.Lock()
	c.reportedShardCount = max(c.reportedShardCount, min(request.OrderShardCount, c.countLoadedShards()))
	known.OrderShardCount = max(known.OrderShardCount, c.reportedShardCount)
	c.mutex.Unlock()
	reply(&known, nil)
}

// listTopologyReplicas returns the replicas of the first shard, and then those of the sequencers.
func listTopologyReplicas(cluster *config.Cluster) []config.Member {
	return slices.Concat(cluster.ListShardReplicas(0), cluster.ListRole(config.RoleSequencer))
}

// query merges the replies of the replicas. Unless waitsForAll, it returns once a majority of the first shard has replied.
func (c *TopologyChecker) query(waitsForAll bool) (*nodeapi.Topology, error) {
	type result struct {
		group    string
		topology *nodeapi.Topology // nil after an error
	}
	cluster := c.network.live.Current().Cluster
	members, relays := listTopologyReplicas(cluster), c.selectRelays(cluster)
	members = slices.DeleteFunc(members, func(member config.Member) bool { return member.Number > cluster.CountVoters(member.Group) })
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	results := make(chan result, len(members))
	for _, member := range members {
		go func() { results <- result{member.Group, c.exchangeWithReplica(ctx, member, relays)} }()
	}
	merged, replyCounts, err := new(nodeapi.Topology), make(map[string]int), errTopologyUnknown
	for range members {
		next := <-results
		if next.topology == nil {
			continue
		}
		merged.Merge(next.topology)
		if replyCounts[next.group]++; replyCounts[next.group] > cluster.CountVoters(next.group)/2 {
			if err = nil; next.group == members[0].Group && !waitsForAll {
				break
			}
		}
	}
	return merged, err
}

// startQuery never blocks. It calls done, on another goroutine, with the result of a query that starts after this call.
func (c *TopologyChecker) startQuery(done func(*nodeapi.Topology, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiters = append(c.waiters, done)
	if !c.isQuerying {
		c.isQuerying = true
		go c.serveWaiters()
	}
}

func (c *TopologyChecker) serveWaiters() {
	for {
		c.mutex.Lock()
		waiters := c.waiters
		c.waiters, c.isQuerying = nil, len(waiters) > 0
		c.mutex.Unlock()
		if len(waiters) == 0 {
			return
		}
		topology, err := c.query(false)
		for _, done := range waiters {
			done(topology, err)
		}
	}
}

// Fetch returns the cluster's topology as of this call. With an error, it has only what a minority has replied. The caller must not change it.
func (c *TopologyChecker) Fetch() (topology *nodeapi.Topology, err error) {
	finished := make(chan struct{})
	c.startQuery(func(result *nodeapi.Topology, failure error) {
		topology, err = result, failure
		close(finished)
	})
	<-finished
	return topology, err
}

// ConfirmCAs never blocks. It calls done, on another goroutine, with nil if the node has loaded every CA that was activated before this call.
func (c *TopologyChecker) ConfirmCAs(done func(error)) {
	c.startQuery(func(topology *nodeapi.Topology, err error) {
		if err == nil {
			err = topology.CheckActivations(c.getLoaded().ActivatedCAIDs)
		}
		done(err)
	})
}

// CheckPolledCAs returns an error if the last poll has shown an activation or a retirement that the node has not loaded.
func (c *TopologyChecker) CheckPolledCAs() error {
	polled, loaded := c.polled.Load(), c.getLoaded()
	if err := polled.CheckActivations(loaded.ActivatedCAIDs); err != nil {
		return err
	}
	return polled.CheckRetirements(loaded.RetiredCAIDs)
}

// CheckPolled is CheckPolledCAs for the shards too. A standby is not missed until it receives orders.
func (c *TopologyChecker) CheckPolled() error {
	if err := c.polled.Load().CheckShardCount(c.countLoadedShards()); err != nil {
		return err
	}
	return c.CheckPolledCAs()
}

// ReportReload makes Poll query at once.
func (c *TopologyChecker) ReportReload() {
	select {
	case c.reloads <- struct{}{}:
	default:
	}
}

// Poll queries the topology until ctx ends, and calls onResult after each query.
func (c *TopologyChecker) Poll(ctx context.Context, onResult func()) {
	const minRetryDelay = 50 * time.Millisecond
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, topologyPollInterval) {
		if topology, err := c.query(true); err == nil {
			c.polled.Store(topology)
			delay = topologyPollInterval
		}
		onResult()
		select {
		case <-ctx.Done():
		case <-c.reloads:
		case <-time.After(delay):
		}
	}
}
