package node

import (
	"cmp"
	"context"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/raftgroup"
)

// followTopology keeps a replica ineligible to lead while its cluster file lacks a change of the CAs, until ctx ends.
func (n *node) followTopology(ctx context.Context, replica *raftgroup.Replica) {
	n.network.Topology.Poll(ctx, func() {
		var reason string
		if err := n.network.Topology.CheckPolledCAs(); err != nil {
			reason = err.Error()
		}
		if replica != nil {
			replica.SetIneligible(raftgroup.CauseOutdated, reason)
		}
	})
}

// applyTopologyStatus reports an outdated cluster file. The node stays ready, because every rolling reload passes through that state.
func (n *node) applyTopologyStatus(status *nodeapi.RoleStatus) {
	if n.config.Cluster == nil {
		return
	}
	if err := n.network.Topology.CheckPolled(); err != nil {
		status.Fault = cmp.Or(status.Fault, err.Error())
		if !status.Ready { // The health then shows only the reason.
			status.Reason += "; " + err.Error()
		}
	}
}
