package roles

import (
	"slices"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/shard"
	"heliotrope.example/mtca/mtc"
)

func (e *Environment) startShard() (*Role, error) {
	var started *shard.Shard
	var err error
	e.Loop.Run(func() {
		started, err = shard.Start(shard.Config{
			Raft:              e.newRaftConfig(),
			Number:            uint16(e.Config.Member.ShardIndex),
			Sequencers:        e.listShardSequencers(e.Config.Cluster),
			IssuanceRetention: e.Config.Cluster.ACME.GetEvidenceRetention(),
			GetBatchPeriod:    e.Network.Server.GetBatchPeriod,
		})
	})
	if err != nil {
		return nil, err
	}
	replica := started.Replica()
	e.registerRecovery(replica, nil)
	replicaRole := e.newReplicaRole(replica, func() nodeapi.RoleStatus {
		status := replica.Status()
		var unreachableIDs []mtc.TrustAnchorID
		for _, ca := range e.Live.Current().Cluster.ListActiveCAs() {
			if slices.Contains(started.ListUnreachableCAs(), ca.Index) {
				unreachableIDs = append(unreachableIDs, ca.ID.TrustAnchorID)
			}
		}
		return nodeapi.RoleStatus{
			UnreachableCAs: unreachableIDs,
			Ready:          status.Ready, Reason: status.Reason, Leader: status.Leader, Details: status, Outage: started.DescribeOutage(),
			StoresNoAccounts: e.Config.Member.ShardIndex >= e.Config.Cluster.CA.AccountShardCount,
		}
	}, replica.Close)
	replicaRole.Reload = func(settings *config.Node, _ *liveconfig.Keys) error {
		sequencers := e.listShardSequencers(settings.Cluster)
		e.Loop.Post(func() { started.SetSequencers(sequencers) })
		return nil
	}
	return replicaRole, nil
}

func (e *Environment) listShardSequencers(cluster *config.Cluster) (sequencers []shard.Sequencer) {
	for index, caller := range e.Groups.UpdateSequencers(cluster).All {
		sequencers = append(sequencers, shard.Sequencer{Caller: caller, IsRetired: cluster.GetCA(index).State == config.CARetired})
	}
	return sequencers
}
