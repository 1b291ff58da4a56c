package roles

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/datadir"
	"heliotrope.example/mtca/internal/node/stores"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tuning"
)

// maxArchivedEntries bounds the log objects of all groups together. A wal-archive node needs 0.3 GB of memory for a million, and 3 s at a start.
const maxArchivedEntries = 1_500_000

// newRaftConfig returns the configuration of this node's replica, without a state machine.
func (e *Environment) newRaftConfig() raftgroup.Config {
	built := raftgroup.Config{
		Loop: e.Loop, FS: vfs.Default, Directory: datadir.GetRaftPath(e.Config),
		Group: e.Config.Member.Group, ID: uint64(e.Config.Member.Number), Preferred: e.Config.Cluster.IsPreferredLeader(e.Config.Member),
		Peers: e.Network.GetRaftPeers(e.Config.Cluster, false), AppendPeers: e.Network.GetRaftPeers(e.Config.Cluster, true),
		VoterCount: e.Config.Cluster.CountVoters(e.Config.Member.Group),
		Mux:        e.Network.Mux, Logger: e.Logger, Registerer: e.getCARegisterer(), DiscardedCorruption: e.DiscardedCorruption,
		TunePebble: stores.NewPebbleTuner(e.Config.Role), Archive: e.WALArchive,
		ReadCPUTime: tuning.ReadCPUTime, ReadMachineTimes: tuning.ReadMachineTimes,
		Limits: raftgroup.Limits{ArchiveSnapshotEntries: maxArchivedEntries / uint64(len(e.Config.Cluster.ListGroups()))},
	}
	store, _ := e.Config.Cluster.FindWALArchive(built.Group)
	built.Limits.MaxArchiveLatency = store.MaxLatency
	if e.Config.Role == config.RoleShard {
		built.GetBatchDelay = e.Network.Server.GetBatchDelay
		built.CountDependencies = func() int { return len(e.Live.Current().Cluster.ListActiveCAs()) }
		built.DependencyName = "the sequencer"
		built.ListDependency = func() []rpc.Caller {
			return e.Network.GetCallers(e.Live.Current().Cluster.ListRole(config.RoleSequencer))
		}
	}
	return built
}

// probeReplicas shows the replicas that listReplicas selects that this node reaches them.
func (e *Environment) probeReplicas(listReplicas func(*config.Node) []config.Member) {
	prober := &raftgroup.Prober{Loop: e.Loop, Client: e.Config.Name, IsAligned: true, ListReplicas: func() []rpc.Caller {
		return e.Network.GetCallers(listReplicas(e.Live.Current()))
	}}
	prober.Start()
}

// transferLeadership returns once replica does not lead, or after a second.
func (e *Environment) transferLeadership(ctx context.Context, replica *raftgroup.Replica) {
	e.Loop.Post(replica.TransferLeadership)
	for deadline := time.Now().Add(time.Second); replica.Status().Leader && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
}

func (e *Environment) newReplicaRole(replica *raftgroup.Replica, getStatus func() nodeapi.RoleStatus, closeRole func() error) *Role {
	return &Role{
		Replica: replica,
		GetStatus: func() nodeapi.RoleStatus {
			status := getStatus()
			e.applyWALArchiveStatus(&status, replica.Status().Archive)
			applyVoterStatus(&status, replica.Status().Voters)
			return status
		},
		Close: closeRole,
		Drain: func(ctx context.Context) { e.transferLeadership(ctx, replica) },
		ReportClock: func(err error) {
			var reason string
			if err != nil {
				reason = err.Error()
			}
			replica.SetIneligible(raftgroup.CauseClock, reason)
		},
	}
}

// applyWALArchiveStatus adds the leader's view of its group's archive.
func (e *Environment) applyWALArchiveStatus(status *nodeapi.RoleStatus, archive raftgroup.ArchiveStatus) {
	switch {
	case archive == raftgroup.ArchiveStatus{}:
	case e.WALArchive == nil:
		status.Warnings = append(slices.Clip(status.Warnings),
			"the group has no WAL archive, so it does not survive the loss of most of its disks; see docs/operation/wal-archive.md")
	default:
		status.WALArchive = &nodeapi.WALArchiveStatus{
			IsComplete: archive.IsComplete, Problem: archive.Problem, LastProblem: archive.LastProblem,
			Generation: archive.Generation, Index: archive.Index,
		}
	}
}

// applyVoterStatus warns while the voters of a replica are not those of its cluster file.
func applyVoterStatus(status *nodeapi.RoleStatus, voters raftgroup.VoterStatus) {
	if !voters.IsChanging {
		return
	}
	warning := fmt.Sprintf("the voters are changing from %d to %d", voters.Count, voters.TargetCount)
	if voters.AwaitedID != 0 {
		warning += fmt.Sprintf("; waiting until replica %d is ready and has reloaded the cluster file", voters.AwaitedID)
	}
	status.Warnings = append(slices.Clip(status.Warnings), warning)
}
