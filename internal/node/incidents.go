package node

import (
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
)

// newSequencerOperations returns a service that suffices for its revocation operations.
func (n *node) newSequencerOperations() *sequenceradmin.Service {
	return &sequenceradmin.Service{
		Sequencer: n.newGroupCaller(n.config.Cluster.ListRole(config.RoleSequencer)),
		ListShards: func() (shards []rpc.Caller) {
			cluster := n.currentConfig.Load().Cluster
			for _, index := range cluster.ListShardIndexes() {
				shards = append(shards, n.newGroupCaller(cluster.ListShardReplicas(index)))
			}
			return shards
		},
	}
}
