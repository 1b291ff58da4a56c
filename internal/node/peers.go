package node

import (
	"sync"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/rpc"
)

// peerSet holds the clients of the peers that the node has called.
type peerSet struct {
	dialer   *rpc.Dialer
	newHooks func(config.Member) rpc.PeerHooks
	mutex    sync.Mutex
	clients  map[clientKey]*rpc.Client
	// leaderCallers holds a *rpc.GroupCaller by the name of each Raft group that the node has called.
	leaderCallers sync.Map
}

type clientKey struct {
	nodeName string
	// forAppends selects the second connection between two replicas.
	forAppends bool
}

func (p *peerSet) getClient(member config.Member, forAppends bool) *rpc.Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clients == nil {
		p.clients = make(map[clientKey]*rpc.Client)
	}
	key := clientKey{member.Name, forAppends}
	if p.clients[key] == nil {
		p.clients[key] = p.dialer.DialPeer(member.Address, p.newHooks(member))
	}
	return p.clients[key]
}

// updateAddresses also closes the clients of the nodes that cluster lacks.
func (p *peerSet) updateAddresses(cluster *config.Cluster) {
	addresses := make(map[string]string)
	for _, member := range cluster.ListMembers() {
		addresses[member.Name] = member.Address
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for key, client := range p.clients {
		if address, found := addresses[key.nodeName]; found {
			client.SetAddress(address)
		} else {
			client.Close()
			delete(p.clients, key)
		}
	}
}

func (p *peerSet) closeUnauthorized() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, client := range p.clients {
		client.CloseUnauthorized()
	}
}

func (p *peerSet) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, client := range p.clients {
		client.Close()
	}
}

// getCaller returns the caller for member, which is local if member is this node.
func (n *node) getCaller(member config.Member) rpc.Caller {
	if member.Name == n.config.Name {
		return rpc.LocalCaller{Mux: n.mux, Role: rpc.Role(n.config.Role)}
	}
	return n.peers.getClient(member, false)
}

// getCallers returns the callers for members, in the same order.
func (n *node) getCallers(members []config.Member) []rpc.Caller {
	callers := make([]rpc.Caller, len(members))
	for index, member := range members {
		callers[index] = n.getCaller(member)
	}
	return callers
}

// newGroupCaller returns a caller for any one of members that answers or, if they are the replicas of a Raft group, for
// its leader. The latter follows the group's later changes.
func (n *node) newGroupCaller(members []config.Member) *rpc.GroupCaller {
	group := members[0].Group
	if group == "" {
		return rpc.NewGroupCaller(n.loop, n.getCallers(members))
	}
	caller, _ := n.peers.leaderCallers.LoadOrStore(group, rpc.NewGroupCaller(n.loop, n.getReplicaCallers(members)))
	return caller.(*rpc.GroupCaller)
}

// getReplicaCallers returns the callers by replica number, from 1. That of a retired replica is nil.
func (n *node) getReplicaCallers(replicas []config.Member) []rpc.Caller {
	callers := make([]rpc.Caller, replicas[len(replicas)-1].Number)
	for _, member := range replicas {
		callers[member.Number-1] = n.getCaller(member)
	}
	return callers
}

func (n *node) updateLeaderCallers(cluster *config.Cluster) {
	for group, caller := range n.peers.leaderCallers.Range {
		if replicas := cluster.ListGroup(group.(string)); len(replicas) > 0 {
			caller.(*rpc.GroupCaller).SetMembers(n.getReplicaCallers(replicas))
		}
	}
}
