package node

import (
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/shard"
)

func (n *node) startShard() (*role, error) {
	var started *shard.Shard
	var err error
	n.loop.Run(func() {
		started, err = shard.Start(shard.Config{
			Raft:              n.newRaftConfig(),
			Number:            uint16(n.config.Member.ShardIndex),
			Sequencers:        []shard.Sequencer{{Caller: n.getSequencerCaller()}},
			IssuanceRetention: n.config.Cluster.ACME.GetEvidenceRetention(),
		})
	})
	if err != nil {
		return nil, err
	}
	replica := started.Replica()
	n.registerRecovery(replica, nil)
	return n.newReplicaRole(replica, func() nodeapi.RoleStatus {
		status := replica.Status()
		return nodeapi.RoleStatus{
			Ready: status.Ready, Reason: status.Reason, Leader: status.Leader, Details: status, Outage: started.DescribeOutage(),
			StoresNoAccounts: n.config.Member.ShardIndex >= n.config.Cluster.CA.AccountShardCount,
		}
	}, replica.Close), nil
}
