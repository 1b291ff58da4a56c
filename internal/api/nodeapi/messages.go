package nodeapi

import "heliotrope.example/mtca/internal/rpc"

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false
//msgp:vartuple EncodedStatus Topology RelayedTopology

// EncodedStatus carries a Status between nodes.
type EncodedStatus struct{ JSON []byte }

// GetStatus lets a node report on the whole cluster, whose status addresses are not reachable from other machines.
var GetStatus = rpc.NewMethod[rpc.Empty, EncodedStatus](700, "node.GetStatus", rpc.ListStatusRoles()...)

// Topology contains the facts of a cluster file that no later one withdraws, and without which a node would answer wrongly.
type Topology struct {
	// OrderShardCount is the number of shards, from the first, that receive orders.
	OrderShardCount int
	// ActivatedCAIDs lists the active and the retired CAs.
	ActivatedCAIDs []string
	RetiredCAIDs   []string
}

// ExchangeTopology gives a replica the caller's topology, and returns its own with the highest OrderShardCount of any caller.
var ExchangeTopology = rpc.NewMethod[Topology, Topology](701, "node.ExchangeTopology", rpc.ListStatusRoles()...)

// RelayedTopology is a request of ExchangeTopology for the replica ReplicaName.
type RelayedTopology struct {
	ReplicaName string
	Topology    Topology
}

// RelayTopology makes another frontend call ExchangeTopology, and returns the replica's reply. That frontend never relays it again.
var RelayTopology = rpc.NewMethod[RelayedTopology, Topology](702, "node.RelayTopology", rpc.RoleFrontend)
