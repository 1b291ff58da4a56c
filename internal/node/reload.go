package node

import (
	"context"
	"fmt"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/roles"
)

// publishRole makes the status and the common admin operations of started available.
func (n *node) publishRole(started *roles.Role) {
	n.reloadMutex.Lock() // No reload sees a node without a role, and no status precedes the operations.
	defer n.reloadMutex.Unlock()
	defer n.role.Store(started)
	nodeapi.Reload.Handle(n.admin, func(context.Context, *admin.Empty) (*nodeapi.ReloadReply, error) { return n.reload() })
}

// reload reads the configuration and the keys again. After an error the previous ones stay in effect, but a frontend
// stops issuing if the files contain another policy than it has loaded.
func (n *node) reload() (*nodeapi.ReloadReply, error) {
	n.reloadMutex.Lock()
	defer n.reloadMutex.Unlock()
	previous := n.live.Current()
	reply, err := n.applyConfiguration()
	n.audit.recordConfiguration(audit.KindConfigurationReloaded, previous, err)
	if err == nil {
		return reply, nil
	}
	if started := n.role.Load(); started.Suspend != nil && !n.live.IsPolicyCurrent() {
		started.Suspend()
		err = fmt.Errorf("%w; this frontend issues nothing until a reload succeeds", err)
	}
	n.live.ReportReloadError(err)
	n.logger.Error("reload failed; the previous configuration stays in effect", "error", err)
	return nil, err
}

// applyConfiguration changes nothing if it returns an error.
func (n *node) applyConfiguration() (*nodeapi.ReloadReply, error) {
	reload, err := n.live.PrepareReload(n.checkVotersAreListed)
	if err != nil {
		return nil, err
	}
	if started := n.role.Load(); started.Reload != nil {
		if err := started.Reload(reload.Effective, reload.Keys); err != nil {
			return nil, err
		}
	}
	previous := n.live.CurrentKeys().InternalCertificate
	n.live.CommitReload(reload, func() {
		if previous != nil && !previous.Leaf.Equal(reload.Keys.InternalCertificate.Leaf) {
			n.network.Membership.ClearExclusions()
		}
		if cluster := reload.Current.Cluster; cluster != nil {
			n.applyMembers(cluster)
		}
	})
	n.network.Topology.ReportReload()
	n.logger.Info("configuration reloaded", "restart_keys", reload.RestartKeys)
	return &nodeapi.ReloadReply{RestartKeys: reload.RestartKeys}, nil
}

// checkVotersAreListed rejects a cluster file without a replica that still votes in this node's group.
func (n *node) checkVotersAreListed(cluster *config.Cluster) error {
	replica := n.role.Load().Replica
	if replica == nil {
		return nil
	}
	group, voterCount := n.config.Member.Group, replica.Status().Voters.Count
	if _, isListed := cluster.FindMember(fmt.Sprint(group, "-", voterCount)); !isListed && voterCount > 0 {
		return fmt.Errorf("the cluster file lacks %s-%d, which still votes; list it, with voters = 3, until the group has changed its voters", group, voterCount)
	}
	return nil
}

// applyMembers gives the node's connections, callers and replica the members of cluster.
func (n *node) applyMembers(cluster *config.Cluster) {
	n.network.UpdateAddresses(cluster)
	n.groups.ApplyReload(cluster)
	if replica := n.role.Load().Replica; replica != nil {
		raftPeers, appendPeers := n.network.GetRaftPeers(cluster, false), n.network.GetRaftPeers(cluster, true)
		n.loop.Post(func() { replica.SetPeers(raftPeers, appendPeers, cluster.CountVoters(n.config.Member.Group)) })
	}
	n.network.CloseUnauthorized()
}
