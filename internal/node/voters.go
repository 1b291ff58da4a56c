package node

import (
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/raftgroup"
)

// checkVotersAreListed refuses a cluster file without a replica that still votes in this node's group.
func (n *node) checkVotersAreListed(cluster *config.Cluster) error {
	replica := n.role.Load().replica
	if replica == nil {
		return nil
	}
	group, voterCount := n.config.Member.Group, replica.Status().Voters.Count
	if _, isListed := cluster.FindMember(fmt.Sprint(group, "-", voterCount)); !isListed && voterCount > 0 {
		return fmt.Errorf("the cluster file lacks %s-%d, which still votes; list it, with voters = 3, until the group has changed its voters", group, voterCount)
	}
	return nil
}

// applyReplicaLists gives the node's replica its peers in cluster, and the node's callers the sequencers' replicas.
func (n *node) applyReplicaLists(cluster *config.Cluster) {
	if n.sequencers.Load() != nil {
		n.updateSequencerCallers(cluster)
	}
	if replica := n.role.Load().replica; replica != nil {
		peers, appendPeers := n.getRaftPeers(cluster, false), n.getRaftPeers(cluster, true)
		n.loop.Post(func() { replica.SetPeers(peers, appendPeers, cluster.CountVoters(n.config.Member.Group)) })
	}
}

// applyVoterStatus warns while the voters of a replica are not those of its cluster file.
func applyVoterStatus(status *nodeapi.RoleStatus, voters raftgroup.VoterStatus) {
	if !voters.IsChanging {
		return
	}
	warning := fmt.Sprintf("the voters are changing from %d to %d", voters.Count, voters.TargetCount)
	if voters.AwaitedID != 0 {
		warning += fmt.Sprintf("; waiting until replica %d is ready and has reloaded the cluster file", voters.AwaitedID)
	}
	status.Warnings = append(slices.Clip(status.Warnings), warning)
}
