package node

import (
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/shard"
)

func (n *node) startShard() (*role, error) {
	var started *shard.Shard
	var err error
	n.loop.Run(func() {
		started, err = shard.Start(shard.Config{
			Raft:              n.newRaftConfig(),
			Number:            uint16(n.config.Member.ShardIndex),
			Sequencers:        n.listShardSequencers(n.config.Cluster),
			IssuanceRetention: n.config.Cluster.ACME.GetEvidenceRetention(),
		})
	})
	if err != nil {
		return nil, err
	}
	replica := started.Replica()
	n.registerRecovery(replica, nil)
	replicaRole := n.newReplicaRole(replica, func() nodeapi.RoleStatus {
		status := replica.Status()
		return nodeapi.RoleStatus{
			Ready: status.Ready, Reason: status.Reason, Leader: status.Leader, Details: status, Outage: started.DescribeOutage(),
			StoresNoAccounts: n.config.Member.ShardIndex >= n.config.Cluster.CA.AccountShardCount,
		}
	}, replica.Close)
	replicaRole.reload = func(settings *config.Node, _ *keys) error {
		sequencers := n.listShardSequencers(settings.Cluster)
		n.loop.Post(func() { started.SetSequencers(sequencers) })
		return nil
	}
	return replicaRole, nil
}

func (n *node) listShardSequencers(cluster *config.Cluster) (sequencers []shard.Sequencer) {
	for index, caller := range n.updateSequencerCallers(cluster).all {
		sequencers = append(sequencers, shard.Sequencer{Caller: caller, IsRetired: cluster.GetCA(index).State == config.CARetired})
	}
	return sequencers
}
