package node

import (
	"net/http"
	"slices"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/statuspage"
)

// registerStatusPage serves the status page on the nodes that may call the others for their status.
func (n *node) registerStatusPage(mux *http.ServeMux) {
	if !slices.Contains(rpc.ListStatusRoles(), rpc.Role(n.config.Role)) {
		return
	}
	n.groups.GetSequencers() // A reload updates them only once they exist.
	listRole := func(role config.Role) []config.Member { return n.live.Current().Cluster.ListRole(role) }
	statuspage.Register(mux, statuspage.Config{
		NodeName: n.config.Name, Loop: n.loop,
		CollectStatuses:   n.collectClusterStatus,
		ListShardReplicas: func() []rpc.Caller { return n.network.GetCallers(listRole(config.RoleShard)) },
		ListCAs:           n.listStatusPageCAs,
	})
}

// listStatusPageCAs starts with the node's own CA, if that is active.
func (n *node) listStatusPageCAs() (cas []statuspage.CA) {
	sequencers, cluster := n.groups.GetSequencers().All, n.live.Current().Cluster
	for _, ca := range cluster.ListActiveCAs() {
		policy, position := n.live.CurrentKeys().Policy.FindCA(ca.ID.TrustAnchorID), len(cas)
		if ca.Index == n.config.Member.CAIndex {
			position = 0
		}
		if policy != nil && ca.Index < len(sequencers) && sequencers[ca.Index] != nil { // A reload stores the configuration, the keys and the callers in turn.
			cas = slices.Insert(cas, position, statuspage.CA{
				Policy: policy, Readers: n.network.GetCallers(ca.ListReaders()), Sequencer: sequencers[ca.Index], HasOtherCAs: len(cluster.FurtherCAs) > 0,
			})
		}
	}
	return cas
}
