package peers

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// relayDelay is how long a frontend waits for a replica's direct reply before it also calls the replica through other frontends.
	relayDelay = 200 * time.Millisecond
	// maxRelayCount bounds the frontends that one query uses.
	maxRelayCount = 3
)

// selectRelays returns, on a frontend, the last other frontend that has relayed a reply and some random ones.
func (c *TopologyChecker) selectRelays(cluster *config.Cluster) []config.Member {
	self := c.network.live.Initial
	if self.Role != config.RoleFrontend {
		return nil
	}
	relays := slices.DeleteFunc(cluster.ListRole(config.RoleFrontend), func(member config.Member) bool { return member.Name == self.Name })
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	if name := c.lastRelayName.Load(); name != nil {
		if index := slices.IndexFunc(relays, func(member config.Member) bool { return member.Name == *name }); index > 0 {
			relays[0], relays[index] = relays[index], relays[0]
		}
	}
	return relays[:min(len(relays), maxRelayCount)]
}

// exchangeWithReplica returns the first reply of replica within topologyTimeout, or nil. It uses relays if the direct call fails or takes
// relayDelay, unless ctx has ended.
func (c *TopologyChecker) exchangeWithReplica(ctx context.Context, replica config.Member, relays []config.Member) *nodeapi.Topology {
	request := &nodeapi.RelayedTopology{ReplicaName: replica.Name, Topology: *c.getLoaded()}
	deadline, pendingCount, results := time.Now().Add(topologyTimeout), 1, make(chan *nodeapi.Topology, 1+len(relays))
	addResult := func(topology *nodeapi.Topology, err error) {
		if err != nil {
			topology = nil
		}
		results <- topology
	}
	nodeapi.ExchangeTopology.Go(c.network.GetCaller(replica), &request.Topology, topologyTimeout, addResult)
	select {
	case topology := <-results:
		if pendingCount--; topology != nil {
			return topology
		}
	case <-time.After(relayDelay):
	case <-ctx.Done():
	}
	if timeout := time.Until(deadline); timeout > 0 && ctx.Err() == nil {
		for _, relay := range relays {
			pendingCount++
			nodeapi.RelayTopology.Go(c.network.GetCaller(relay), request, timeout, func(topology *nodeapi.Topology, err error) {
				if err == nil {
					c.lastRelayName.Store(&relay.Name)
				}
				addResult(topology, err)
			})
		}
	}
	for range pendingCount {
		if topology := <-results; topology != nil {
			return topology
		}
	}
	return nil
}

func (c *TopologyChecker) handleRelay(request *nodeapi.RelayedTopology, reply func(*nodeapi.Topology, error)) {
	replicas := listTopologyReplicas(c.network.live.Current().Cluster)
	index := slices.IndexFunc(replicas, func(member config.Member) bool { return member.Name == request.ReplicaName })
	if index < 0 {
		reply(nil, fmt.Errorf("%w: the frontend knows no replica %q of shard-1 or of a sequencer", rpc.ErrUnavailable, request.ReplicaName))
		return
	}
	nodeapi.ExchangeTopology.Go(c.network.GetCaller(replicas[index]), &request.Topology, topologyTimeout, reply)
}
