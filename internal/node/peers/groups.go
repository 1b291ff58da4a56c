package peers

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
)

// Groups creates the callers of Raft groups, and of other sets of equivalent nodes.
type Groups struct {
	network    *Network
	loop       eventloop.Loop
	sequencers atomic.Pointer[SequencerCallers] // nil until the node first needs them
}

// NewGroups returns Groups whose callers run their timers on loop.
func NewGroups(network *Network, loop eventloop.Loop) *Groups {
	return &Groups{network: network, loop: loop}
}

// NewCaller returns a caller for the leader of members, or for any one of them that responds.
func (g *Groups) NewCaller(members []config.Member) *rpc.GroupCaller {
	return rpc.NewGroupCaller(g.loop, g.network.GetCallers(members))
}

// SequencerCallers contains a node's one caller for the leader of each CA's sequencer. Each slice is indexed by CA, and has
// nil for a CA that is not active.
type SequencerCallers struct {
	All []rpc.Caller
	// Others omits the node's own CA.
	Others []rpc.Caller
}

// UpdateSequencers applies cluster. A caller lasts for as long as its CA is active. Calls must not overlap.
func (g *Groups) UpdateSequencers(cluster *config.Cluster) *SequencerCallers {
	next := &SequencerCallers{All: make([]rpc.Caller, len(cluster.ListCAs()))}
	previous := cmp.Or(g.sequencers.Load(), next)
	for _, ca := range cluster.ListActiveCAs() {
		if ca.Index < len(previous.All) && previous.All[ca.Index] != nil {
			next.All[ca.Index] = previous.All[ca.Index]
			next.All[ca.Index].(*rpc.GroupCaller).SetMembers(g.network.GetCallers(ca.ListReplicas()))
		} else {
			next.All[ca.Index] = g.NewCaller(ca.ListReplicas())
		}
	}
	next.Others = slices.Clone(next.All)
	next.Others[g.network.live.Initial.Member.CAIndex] = nil
	g.sequencers.Store(next)
	return next
}

// ApplyReload updates the callers of the sequencers, if the node has any.
func (g *Groups) ApplyReload(cluster *config.Cluster) {
	if g.sequencers.Load() != nil {
		g.UpdateSequencers(cluster)
	}
}

// GetSequencers must first be called while the node starts.
func (g *Groups) GetSequencers() *SequencerCallers {
	if current := g.sequencers.Load(); current != nil {
		return current
	}
	return g.UpdateSequencers(g.network.live.Initial.Cluster)
}

// GetOwnSequencer returns the caller for the CA of a sequencer replica or reader.
func (g *Groups) GetOwnSequencer() rpc.Caller {
	return g.GetSequencers().All[g.network.live.Initial.Member.CAIndex]
}

// ListShards returns a new caller for each shard. Unless the cluster confirms that the list is complete, a further caller fails
// every call with the cause. It blocks.
func (g *Groups) ListShards() (callers []rpc.Caller) {
	cluster := g.network.live.Current().Cluster
	for index := range cluster.Shards {
		callers = append(callers, g.NewCaller(cluster.ListShardReplicas(index)))
	}
	topology, err := g.network.Topology.Fetch()
	if err == nil {
		err = topology.CheckShardCount(len(callers))
	}
	if err != nil {
		callers = append(callers, failingCaller{err})
	}
	return callers
}

// CountShards includes the shards with orders that only the responding peers know. It blocks.
func (g *Groups) CountShards() int {
	topology, _ := g.network.Topology.Fetch() // Without a majority, a lower bound is the best count.
	return max(len(g.network.live.Current().Cluster.Shards), topology.OrderShardCount)
}

type failingCaller struct{ err error }

func (c failingCaller) Send(_ uint16, _ []byte, _ time.Duration, done func([]byte, error)) {
	done(nil, c.err)
}

// NewShardLister returns a function that lists the shards that accept new orders. Each connects at its first call.
// A frontend shares these connections with its orders, so under load its records join their frames and Raft entries.
func (g *Groups) NewShardLister() func() []rpc.Caller {
	var mutex sync.Mutex
	var listed *config.Cluster
	var shards []rpc.Caller
	return func() []rpc.Caller {
		mutex.Lock()
		defer mutex.Unlock()
		if cluster := g.network.live.Current().Cluster; cluster != listed {
			listed, shards = cluster, nil
			for index := range cluster.CountOrderShards() {
				shards = append(shards, lazyCaller(sync.OnceValue(func() rpc.Caller { return g.NewCaller(cluster.ListShardReplicas(index)) })))
			}
		}
		return shards
	}
}

type lazyCaller func() rpc.Caller

func (c lazyCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	c().Send(method, request, timeout, done)
}
