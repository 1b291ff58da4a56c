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
}

type clientKey struct {
	nodeName string
	// forAppends selects the second connection between two replicas, or from a replica to its WAL archive.
	forAppends bool
	// fixedAddress is set for a perspective, whose client must not follow it to another registry's region.
	fixedAddress string
}

func (p *peerSet) getClient(member config.Member, forAppends bool) *rpc.Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clients == nil {
		p.clients = make(map[clientKey]*rpc.Client)
	}
	key := clientKey{nodeName: member.Name, forAppends: forAppends}
	if member.Role == config.RolePerspective {
		key.fixedAddress = member.Address
	}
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
		if address, found := addresses[key.nodeName]; found && (key.fixedAddress == "" || key.fixedAddress == address) {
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

// newGroupCaller returns a caller for the leader of members, or for any one of them that answers.
func (n *node) newGroupCaller(members []config.Member) *rpc.GroupCaller {
	return rpc.NewGroupCaller(n.loop, n.getCallers(members))
}

// getRaftPeers returns the other replicas of this node's Raft group in cluster, by Raft ID.
func (n *node) getRaftPeers(cluster *config.Cluster, forAppends bool) map[uint64]rpc.Caller {
	peers := make(map[uint64]rpc.Caller)
	for _, member := range cluster.ListRole(n.config.Role) {
		if member.Group == n.config.Member.Group && member.Name != n.config.Name {
			peers[uint64(member.Number)] = n.peers.getClient(member, forAppends)
		}
	}
	return peers
}
