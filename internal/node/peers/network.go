// Package peers connects a node to the other members of its cluster.
//
// A Network has the RPC server and one client for each peer, or two where Raft appends need their own connection. Groups
// adds the callers that select a member of a Raft group, which need an event loop. The invariants are:
//   - Package membership authorizes every connection, when it opens and again every expiryCheckInterval.
//   - A client follows its peer to a new address, so a role may keep it across reloads. The client of a removed node, or
//     of a perspective that has moved, is closed.
//   - A call to the node's own name uses no connection.
package peers

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/node/membership"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/timeutil"
)

const expiryCheckInterval = 2 * time.Second

// Network is a node's end of the connections within the cluster. It is safe for concurrent use.
type Network struct {
	Mux        *rpc.Mux
	Server     *rpc.Server // of Mux
	Dialer     *rpc.Dialer
	Membership *membership.Authorizer // of Server and of all clients
	Topology   *TopologyChecker

	live    *liveconfig.Store
	mutex   sync.Mutex
	clients map[clientKey]*rpc.Client // of the peers that the node has called
}

type clientKey struct {
	nodeName string
	// forAppends selects the second connection between two replicas, or from a replica to its WAL archive.
	forAppends bool
	// fixedAddress is set for a perspective, whose client must not follow it to another registry's region.
	fixedAddress string
}

// NewNetwork opens no connection. onRejection is membership.Hooks.OnRejection.
func NewNetwork(live *liveconfig.Store, logger *slog.Logger, onRejection func(cause error)) *Network {
	n := &Network{Mux: rpc.NewMux(), live: live, clients: make(map[clientKey]*rpc.Client)}
	n.Membership = membership.NewAuthorizer(live, logger, membership.Hooks{OnRejection: onRejection, OnChange: n.CloseUnauthorized})
	n.Topology = newTopologyChecker(n)
	n.Server = rpc.NewServer(n.Mux, n.Membership.NewServerTLSConfig())
	n.Server.SetAuthorizer(n.Membership.AuthorizeClient)
	n.Dialer = rpc.NewDialer(n.Membership.NewTLSConfig)
	if live.Initial.Role == config.RoleFrontend {
		n.Dialer.EnableBatchPeriod(socketloop.FollowBatchPeriod)
		n.Dialer.EnforceTimeouts( // These methods have large replies, and serve operators or work in the background.
			shardapi.GetRules.ID(), shardapi.StoreRules.ID(), shardapi.ListKeys.ID(), readerapi.ListBlockedKeys.ID(), audit.Find.ID(),
			nodeapi.GetStatus.ID(), nodeapi.ExchangeTopology.ID(), nodeapi.RelayTopology.ID(),
		)
	}
	return n
}

// GetClient returns the one client for member and forAppends, which it creates at the first call.
func (n *Network) GetClient(member config.Member, forAppends bool) *rpc.Client {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	key := clientKey{nodeName: member.Name, forAppends: forAppends}
	if member.Role == config.RolePerspective {
		key.fixedAddress = member.Address
	}
	if n.clients[key] == nil {
		n.clients[key] = n.Dialer.DialPeer(member.Address, n.Membership.NewPeerHooks(member))
	}
	return n.clients[key]
}

// GetCaller returns the caller for member, which is local if member is this node.
func (n *Network) GetCaller(member config.Member) rpc.Caller {
	if member.Name == n.live.Initial.Name {
		return rpc.LocalCaller{Mux: n.Mux, Role: rpc.Role(n.live.Initial.Role)}
	}
	return n.GetClient(member, false)
}

// GetCallers returns the callers for members, in the same order.
func (n *Network) GetCallers(members []config.Member) []rpc.Caller {
	callers := make([]rpc.Caller, len(members))
	for index, member := range members {
		callers[index] = n.GetCaller(member)
	}
	return callers
}

// ListOwnReaders returns the readers of the CA of a sequencer replica or reader.
func (n *Network) ListOwnReaders() []rpc.Caller {
	return n.GetCallers(n.live.Current().GetCA().ListReaders())
}

// GetRaftPeers returns the other replicas of this node's Raft group in cluster, by Raft ID.
func (n *Network) GetRaftPeers(cluster *config.Cluster, forAppends bool) map[uint64]rpc.Caller {
	peers := make(map[uint64]rpc.Caller)
	for _, member := range cluster.ListRole(n.live.Initial.Role) {
		if member.Group == n.live.Initial.Member.Group && member.Name != n.live.Initial.Name {
			peers[uint64(member.Number)] = n.GetClient(member, forAppends)
		}
	}
	return peers
}

// UpdateAddresses also closes the clients of the nodes that are missing from cluster.
func (n *Network) UpdateAddresses(cluster *config.Cluster) {
	addresses := make(map[string]string)
	for _, member := range cluster.ListMembers() {
		addresses[member.Name] = member.Address
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for key, client := range n.clients {
		if address, found := addresses[key.nodeName]; found && (key.fixedAddress == "" || key.fixedAddress == address) {
			client.SetAddress(address)
		} else {
			client.Close()
			delete(n.clients, key)
		}
	}
}

// CloseUnauthorized applies a changed membership or list of roots to the open connections.
func (n *Network) CloseUnauthorized() {
	n.Server.CloseUnauthorized()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, client := range n.clients {
		client.CloseUnauthorized()
	}
}

// CloseExpiredConnections ends each connection soon after its peer's certificate has expired.
func (n *Network) CloseExpiredConnections(ctx context.Context) {
	for timeutil.Sleep(ctx, expiryCheckInterval) == nil {
		n.CloseUnauthorized()
	}
}

// CloseClients closes the outgoing connections.
func (n *Network) CloseClients() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, client := range n.clients {
		client.Close()
	}
}
