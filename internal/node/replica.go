package node

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
)

// newRaftConfig returns the configuration of this node's replica, without a state machine.
func (n *node) newRaftConfig() raftgroup.Config {
	built := raftgroup.Config{
		Loop: n.loop, FS: vfs.Default, Directory: n.getRaftDirectory(),
		Group: n.config.Member.Group, ID: uint64(n.config.Member.Number), Preferred: n.config.Cluster.IsPreferredLeader(n.config.Member),
		InitialVoters: n.config.Cluster.GetInitialVoters(n.config.Member.Group),
		Mux:           n.mux, Logger: n.logger, Registerer: n.registry,
	}
	built.Peers, built.AppendPeers, built.Standby = n.listRaftPeers(n.config.Cluster)
	if n.config.Role == config.RoleShard {
		built.DependencyName = "the sequencer"
		built.ListDependency = func() []rpc.Caller {
			return n.getCallers(n.currentConfig.Load().Cluster.ListRole(config.RoleSequencer))
		}
	}
	return built
}

// probeReplicas shows all replicas of roles that this node reaches them.
func (n *node) probeReplicas(roles ...config.Role) {
	prober := &raftgroup.Prober{Loop: n.loop, Client: n.config.Name, ListReplicas: func() (replicas []rpc.Caller) {
		for _, role := range roles {
			replicas = append(replicas, n.getCallers(n.currentConfig.Load().Cluster.ListRole(role))...)
		}
		return replicas
	}}
	prober.Start()
}

// transferLeadership returns once replica does not lead, or after a second.
func (n *node) transferLeadership(ctx context.Context, replica *raftgroup.Replica) {
	n.loop.Post(replica.TransferLeadership)
	for deadline := time.Now().Add(time.Second); replica.Status().Leader && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
}

// findServingLeader returns the name of the ready leader of this node's group, or "".
func (n *node) findServingLeader() string {
	for _, status := range n.fetchStatuses(n.currentConfig.Load().Cluster.ListGroup(n.config.Member.Group)) {
		if status.Leader && status.Ready {
			return status.Name
		}
	}
	return ""
}

func (n *node) newReplicaRole(replica *raftgroup.Replica, getStatus func() nodeapi.RoleStatus, closeRole func() error) *role {
	return &role{
		getStatus: func() nodeapi.RoleStatus {
			status := getStatus()
			status.Warnings = append(status.Warnings, describeVoterChange(replica.Status())...)
			return status
		},
		replica: replica,
		close:   closeRole,
		drain:   func(ctx context.Context) { n.transferLeadership(ctx, replica) },
		reportClock: func(err error) {
			var reason string
			if err != nil {
				reason = err.Error()
			}
			replica.SetUnfit(raftgroup.CauseClock, reason)
		},
		overrideFloor: func() error {
			if leader := n.findServingLeader(); leader != "" && replica.Status().Ready {
				return fmt.Errorf("nothing was changed, because %s waits for nothing: it is ready, and %s leads its group", n.config.Name, leader)
			}
			n.loop.Post(replica.OverrideFloor)
			return nil
		},
	}
}
