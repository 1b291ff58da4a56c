package node

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/backup"
	"heliotrope.example/mtca/internal/config"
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
			Sequencer:         n.newGroupCaller(n.config.Cluster.ListRole(config.RoleSequencer)),
			Topology:          shardTopology{n},
			IssuanceRetention: time.Duration(n.config.Cluster.ACME.EvidenceRetentionDays) * 24 * time.Hour,
			AuditArchive:      n.getAuditArchive(), AuditLocalBytes: n.config.Storage.S3.LocalMiB << 20,
		})
	})
	if err != nil {
		return nil, err
	}
	n.registerMoveOperations()
	replica := started.Replica()
	if err := n.startBackup(backup.Source{Replica: replica, UrgentCount: &started.RestrictionCount}); err != nil {
		return nil, errors.Join(err, replica.Close())
	}
	return n.newReplicaRole(replica, func() nodeapi.RoleStatus {
		status := replica.Status()
		roleStatus := nodeapi.RoleStatus{
			Ready: status.Ready, Reason: status.Reason, Leader: status.Leader, Details: status,
			StoresNoAccounts: !n.currentConfig.Load().Cluster.StoresAccounts(n.config.Member.ShardIndex),
		}
		if status.Leader { // An unfit replica leads only while no other is fitter.
			roleStatus.Outage = status.Unfit
		}
		return roleStatus
	}, replica.Close), nil
}
