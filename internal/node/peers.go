package node

import (
	"sync"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/rpc"
)

// peerSet holds one client per peer that the node has called.
type peerSet struct {
	dialer  *rpc.Dialer
	mutex   sync.Mutex
	clients map[string]*rpc.Client // by node name
}

func (p *peerSet) getClient(member config.Member) *rpc.Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clients == nil {
		p.clients = make(map[string]*rpc.Client)
	}
	if p.clients[member.Name] == nil {
		p.clients[member.Name] = p.dialer.Dial(member.Address)
	}
	return p.clients[member.Name]
}

func (p *peerSet) updateAddresses(cluster *config.Cluster) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, member := range cluster.ListMembers() {
		if client := p.clients[member.Name]; client != nil {
			client.SetAddress(member.Address)
		}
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
	return n.peers.getClient(member)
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

// getRaftPeers returns the other replicas of this node's Raft group, by Raft ID.
func (n *node) getRaftPeers() map[uint64]rpc.Caller {
	peers := make(map[uint64]rpc.Caller)
	for _, member := range n.config.Cluster.ListRole(n.config.Role) {
		if member.Group == n.config.Member.Group && member.Name != n.config.Name {
			peers[uint64(member.Number)] = n.getCaller(member)
		}
	}
	return peers
}
