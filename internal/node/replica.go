package node

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
)

// sequencerMemTableBytes bounds the memory for a burst of revocations. Pebble doubles its memtables without a flush
// up to this size, and each adds twice its size to the heap goal (journal/crl-memory.md).
const sequencerMemTableBytes = 4 << 20

// maxArchivedEntries bounds the log objects of all groups together. A wal-archive node needs 0.3 GB of memory for a million, and 3 s at a start.
const maxArchivedEntries = 1_500_000

// newRaftConfig returns the configuration of this node's replica, without a state machine.
func (n *node) newRaftConfig() raftgroup.Config {
	built := raftgroup.Config{
		Loop: n.loop, FS: vfs.Default, Directory: n.getRaftDirectory(),
		Group: n.config.Member.Group, ID: uint64(n.config.Member.Number), Preferred: n.config.Cluster.IsPreferredLeader(n.config.Member),
		Peers: n.getRaftPeers(n.config.Cluster, false), AppendPeers: n.getRaftPeers(n.config.Cluster, true),
		VoterCount: n.config.Cluster.CountVoters(n.config.Member.Group),
		Mux:        n.mux, Logger: n.logger, Registerer: n.getCARegisterer(), DiscardedCorruption: n.ownerCorruption,
		TunePebble: n.tunePebble, Archive: n.walArchive,
		Limits: raftgroup.Limits{ArchiveSnapshotEntries: maxArchivedEntries / uint64(len(n.config.Cluster.ListGroups()))},
	}
	if n.config.Role == config.RoleShard {
		built.GetBatchDelay = n.internalServer.GetBatchDelay
		built.CountDependencies = func() int { return len(n.currentConfig.Load().Cluster.ListActiveCAs()) }
		built.DependencyName = "the sequencer"
		built.ListDependency = func() []rpc.Caller {
			return n.getCallers(n.currentConfig.Load().Cluster.ListRole(config.RoleSequencer))
		}
	}
	return built
}

func (n *node) tunePebble(options *pebble.Options) {
	// Two databases are open while a snapshot is copied.
	options.MaxOpenFiles = min(options.MaxOpenFiles, countFileDescriptors()/4)
	if n.config.Role == config.RoleSequencer {
		options.MemTableStopWritesThreshold *= int(options.MemTableSize / sequencerMemTableBytes) // Writes stall at the same total size.
		options.MemTableSize = sequencerMemTableBytes
	}
}

// probeReplicas shows the replicas that listReplicas selects that this node reaches them.
func (n *node) probeReplicas(listReplicas func(*config.Node) []config.Member) {
	prober := &raftgroup.Prober{Loop: n.loop, Client: n.config.Name, IsAligned: true, ListReplicas: func() []rpc.Caller {
		return n.getCallers(listReplicas(n.currentConfig.Load()))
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

func (n *node) newReplicaRole(replica *raftgroup.Replica, getStatus func() nodeapi.RoleStatus, closeRole func() error) *role {
	return &role{
		replica: replica,
		getStatus: func() nodeapi.RoleStatus {
			status := getStatus()
			n.applyWALArchiveStatus(&status, replica.Status().Archive)
			applyVoterStatus(&status, replica.Status().Voters)
			return status
		},
		close: closeRole,
		drain: func(ctx context.Context) { n.transferLeadership(ctx, replica) },
		reportClock: func(err error) {
			var reason string
			if err != nil {
				reason = err.Error()
			}
			replica.SetUnfit(raftgroup.CauseClock, reason)
		},
	}
}
