package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// moveTimeout outlasts a change of leader.
const moveTimeout = 10 * time.Second

// shardTopology implements shard.Topology.
type shardTopology struct{ *node }

func (t shardTopology) FindSuccessor(number uint16) (successor uint16, found bool) {
	shards := t.currentConfig.Load().Cluster.Shards
	if int(number) >= len(shards) || shards[number].Successor == 0 {
		return 0, false
	}
	return uint16(shards[number].Successor - 1), true
}

func (t shardTopology) CountAccountShards() int {
	return t.currentConfig.Load().Cluster.CA.AccountShardCount
}

func (t shardTopology) GetShard(number uint16) rpc.Caller {
	cluster := t.currentConfig.Load().Cluster
	if int(number) >= len(cluster.Shards) || cluster.Shards[number].Retired {
		return nil
	}
	return t.newGroupCaller(cluster.ListShardReplicas(int(number)))
}

func (n *node) registerMoveOperations() {
	number := uint16(n.config.Member.ShardIndex)
	nodeapi.MoveShard.Handle(n.admin, func(ctx context.Context, _ *admin.Empty) (*admin.Empty, error) {
		_, err := shardapi.StartMove.CallContext(ctx, shardTopology{n}.GetShard(number), &rpc.Empty{}, moveTimeout)
		return &admin.Empty{}, err
	})
	nodeapi.GetShardMove.HandleQuery(n.admin, func(ctx context.Context, _ *admin.Empty) (*nodeapi.ShardMove, error) {
		return n.fetchShardMove(ctx, number)
	})
}

// fetchShardMove asks the successor of the shard with number, according to the loaded cluster file.
func (n *node) fetchShardMove(ctx context.Context, number uint16) (*nodeapi.ShardMove, error) {
	topology := shardTopology{n}
	successor, found := topology.FindSuccessor(number)
	if !found {
		return nil, errors.New("the shard has no successor in the cluster file that this node has loaded")
	}
	progress, err := shardapi.GetImport.CallContext(ctx, topology.GetShard(successor), &shardapi.ImportQuery{Source: number}, moveTimeout)
	if err != nil {
		return nil, err
	}
	return &nodeapi.ShardMove{
		Source: fmt.Sprint("shard-", number+1), Successor: fmt.Sprint("shard-", successor+1), RecordCount: progress.RecordCount, IsComplete: progress.IsComplete,
	}, nil
}

// checkRetiredShards refuses a cluster file that retires a shard whose successor lacks some of its records. Frontends
// would stop calling the shard, and a sequencer replica would exclude it.
func (n *node) checkRetiredShards(next *config.Cluster) error {
	if n.config.Role != config.RoleFrontend && n.config.Role != config.RoleSequencer && n.config.Role != config.RoleShard {
		return nil
	}
	for _, index := range n.currentConfig.Load().Cluster.ListShardIndexes() {
		if !next.Shards[index].Retired {
			continue
		}
		move, err := n.fetchShardMove(context.Background(), uint16(index))
		if err == nil && !move.IsComplete {
			err = fmt.Errorf(`%s lacks its records; run "mtca admin move-shard" first`, move.Successor)
		}
		if err != nil {
			return fmt.Errorf("shards[%d].retired: %w", index+1, err)
		}
	}
	return nil
}
