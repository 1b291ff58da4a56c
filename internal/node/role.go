package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/tuning"
)

// role connects a running role to its process. getStatus and close are required. No function is called on the event
// loop, and the loop runs until close has returned.
type role struct {
	// replica is nil unless the node belongs to a Raft group.
	replica *raftgroup.Replica
	// getStatus must not wait for the disk, the network or the event loop.
	getStatus func() nodeapi.RoleStatus
	// estimateCPUDelay returns the wait in the role's own queue for the CPU, which the scheduler does not see.
	estimateCPUDelay func() time.Duration
	// drain hands over leadership and finishes accepted requests, until ctx is done. Peers can still call the node.
	drain func(ctx context.Context)
	// close releases the role's resources. No more calls of peers arrive.
	close func() error
	// reload applies the keys for which isReloadable is true. Clients from getCaller follow changed addresses by themselves.
	reload func(*config.Node, *keys) error
	// reportClock receives the result of CheckClock when it changes. It alone is called on the event loop.
	reportClock func(error)
	// suspend stops issuance until the next reload.
	suspend func()
}

// startRole starts the configured role. A role that waits for its peers returns at once, and reports that it is not ready.
func (n *node) startRole() (started *role, err error) {
	n.walArchive, err = n.openWALArchive()
	if err != nil {
		return nil, err
	}
	switch n.config.Role {
	case config.RolePerspective:
		return n.startPerspective()
	case config.RoleMirror:
		return n.startMirror()
	case config.RoleSequencer:
		return n.startSequencer()
	case config.RoleReader:
		n.probeReplicas(func(settings *config.Node) []config.Member { return settings.GetCA().ListReplicas() })
		return n.startReader()
	case config.RoleFrontend:
		n.probeReplicas(func(settings *config.Node) []config.Member {
			return slices.Concat(settings.Cluster.ListRole(config.RoleShard), settings.Cluster.ListRole(config.RoleSequencer))
		})
		return n.startFrontend()
	case config.RoleWALArchive:
		return n.startWALArchive(), nil
	case config.RoleShard:
		return n.startShard()
	default:
		return nil, fmt.Errorf("role %q is not supported", n.config.Role)
	}
}

// governThreads adapts GOMAXPROCS to the load of started until ctx ends.
func (n *node) governThreads(ctx context.Context, started *role) {
	workload := tuning.Requests
	switch n.config.Role {
	case config.RoleSequencer, config.RoleMirror:
		workload = tuning.Pipeline
	case config.RoleFrontend:
		workload = tuning.Frontend
	}
	tuning.GovernThreads(ctx, workload, func() time.Duration {
		startTime := time.Now()
		n.probe.WaitForCPU()
		if started.estimateCPUDelay == nil {
			return time.Since(startTime)
		}
		return time.Since(startTime) + started.estimateCPUDelay()
	})
}
