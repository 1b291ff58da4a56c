// Package roles starts the role of a node. It translates the configuration into the Config of the role's package, and
// the role's state into a nodeapi.RoleStatus.
//
// A role receives an Environment and returns a Role. These are the whole interface: a role cannot reach the life cycle
// of its process, and the process calls nothing else of a role. Start never waits for a peer, so the nodes of a cluster
// may start in any order.
package roles

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/node/listeners"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/node/peers"
	"heliotrope.example/mtca/internal/node/stores"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/walarchive"
)

// Environment is what a role starts from. The node owns each member, and none changes after Start is called.
type Environment struct {
	// Config and Keys are the initial versions of Live. Config.DataDirectory exists and is locked.
	Config *config.Node
	Keys   *liveconfig.Keys
	Live   *liveconfig.Store

	Loop *eventloop.Runner
	// WaitForCPU returns after about the time for which a new request now waits for a core.
	WaitForCPU func()

	Network   *peers.Network
	Groups    *peers.Groups
	Listeners *listeners.Set
	Admin     *admin.Server
	// CollectStatuses calls all nodes of the cluster.
	CollectStatuses func() []nodeapi.Status

	Logs *stores.Logs
	// WALArchive is nil unless the node is a replica whose group has one.
	WALArchive *walarchive.Archive
	// DiscardedCorruption is that of the datadir.Directory.
	DiscardedCorruption error

	Logger   *slog.Logger
	Registry *prometheus.Registry
	Recorder *audit.Recorder
	// SpoolRecord writes a record for Recorder to the disk, and logs an error. It must not be called on Loop.
	SpoolRecord func(*audit.Record)
}

// Role connects a running role to its process. GetStatus and Close are required. No function is called on the event
// loop, and the loop runs until Close has returned.
type Role struct {
	// Replica is nil unless the node belongs to a Raft group.
	Replica *raftgroup.Replica
	// GetStatus must not wait for the disk, the network or the event loop.
	GetStatus func() nodeapi.RoleStatus
	// EstimateCPUDelay returns the wait in the role's own queue for the CPU, which the scheduler does not see.
	EstimateCPUDelay func() time.Duration
	// Drain transfers leadership and finishes accepted requests, until ctx is done. Peers can still call the node.
	Drain func(ctx context.Context)
	// Close releases the role's resources. No more calls of peers arrive.
	Close func() error
	// Reload applies the effective configuration, or changes nothing. Callers from Network follow changed addresses by themselves.
	Reload func(*config.Node, *liveconfig.Keys) error
	// ReportClock receives the result of CheckClock when it changes. It alone is called on the event loop.
	ReportClock func(error)
	// Suspend stops issuance until the next reload.
	Suspend func()
}

// Start starts the configured role. A role that waits for its peers returns at once, and reports that it is not ready.
func Start(e *Environment) (*Role, error) {
	switch e.Config.Role {
	case config.RolePerspective:
		return e.startPerspective()
	case config.RoleMirror:
		return e.startMirror()
	case config.RoleSequencer:
		return e.startSequencer()
	case config.RoleReader:
		e.probeReplicas(func(settings *config.Node) []config.Member { return settings.GetCA().ListReplicas() })
		return e.startReader()
	case config.RoleFrontend:
		e.probeReplicas(func(settings *config.Node) []config.Member {
			return slices.Concat(settings.Cluster.ListRole(config.RoleShard), settings.Cluster.ListRole(config.RoleSequencer))
		})
		return e.startFrontend()
	case config.RoleWALArchive:
		return e.startWALArchive(), nil
	case config.RoleShard:
		return e.startShard()
	default:
		return nil, fmt.Errorf("role %q is not supported", e.Config.Role)
	}
}

// getCARegisterer returns the registerer for the metrics of a role. Those of a further CA have its ID as the label ca.
func (e *Environment) getCARegisterer() prometheus.Registerer {
	if e.Config.Member.CAIndex == 0 {
		return e.Registry
	}
	return prometheus.WrapRegistererWith(prometheus.Labels{"ca": e.Config.GetCA().ID.String()}, e.Registry)
}
