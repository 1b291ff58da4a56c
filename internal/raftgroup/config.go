package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/storage"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/walarchive"
)

// StateMachine is the replicated application. Its methods run on the loop. It owns the keys whose
// first byte is at least 0x20. An error from a method has the effect of Replica.Halt.
type StateMachine interface {
	// Load rebuilds everything that the state machine keeps in memory, and reopens its external
	// state. It is called at start, after each recovery and after a snapshot is installed.
	Load(state pebble.Reader) error
	// Apply executes a committed command. The batch is indexed, and shared by the commands of one
	// Raft entry. Apply may keep command but must not modify it. After Load, commands that were
	// applied before may be applied again, to the state that preceded them.
	Apply(batch *pebble.Batch, command []byte) (result any, err error)
	// SetLeader reports whether Propose and Read are available. A leader has applied every command
	// committed before its term.
	SetLeader(leader bool)
}

// OverrideObserver is implemented by a StateMachine that must know when committed commands may
// have been lost.
type OverrideObserver interface {
	// ApplyOverride is applied at the same log position on all replicas, after OverrideRestartRule and
	// before any command of a leader that was elected with its help.
	ApplyOverride(batch *pebble.Batch) error
}

// ExternalState is implemented by a StateMachine that keeps data outside the state database. That
// data may be ahead of the database after Load, so Apply must write it idempotently.
type ExternalState interface {
	// SyncExternal makes the effects of all completed Apply calls durable. It runs off the loop,
	// possibly concurrently with the other methods, before the applied index becomes durable.
	SyncExternal() error
	// FetchExternal brings the external state up to the state in snapshot, verifies and
	// synchronizes it, and then calls done on the loop. The replica sourceID, unless 0, has the data.
	// No Apply runs meanwhile. Snapshot is valid during the call only. Load or DiscardExternal
	// cancels the fetch. After an error the replica tries again with a newer snapshot.
	FetchExternal(sourceID uint64, snapshot pebble.Reader, done func(error))
	// DiscardExternal deletes the external state, on the loop. Load follows.
	DiscardExternal() error
	// RenameExternal is DiscardExternal for data that may be the only copy: it appends suffix to the name of its directory.
	RenameExternal(suffix string) error
}

// UnverifiableState is an ExternalState of which Load cannot tell whether a lost history has written it.
type UnverifiableState interface {
	// RenameUnverifiable is RenameExternal for that part. It precedes the replacement of a corrupt state database.
	RenameUnverifiable(suffix string) error
}

// ArchivedState is implemented by an ExternalState, whose data the snapshots in the archive must contain too.
type ArchivedState interface {
	// ExportExternal adds the external state that state refers to. It runs off the loop, concurrently with Apply.
	ExportExternal(ctx context.Context, state pebble.Reader, writer *walarchive.SnapshotWriter) error
	// ImportExternal is FetchExternal with source instead of a replica. An error that wraps walarchive.ErrCorrupt is permanent.
	ImportExternal(source *walarchive.Snapshot, state pebble.Reader, done func(error))
}

// ServingChecker is a StateMachine that compares its state with the records of another party.
type ServingChecker interface {
	// CheckServing returns why the leader must serve nothing, or "". It is called after every event of a leader that
	// has applied its log, and at least once per tick.
	CheckServing() (objection string)
}

// HistoryChecker is a StateMachine that acknowledges nothing in a history that neither it nor the archive has verified.
type HistoryChecker interface {
	// GetCheckedHistoryID returns the last history that the applied state has verified; see Replica.GetHistory.
	GetCheckedHistoryID() uint64
}

// The classes of errors from which a replica recovers without an operator.
var (
	// ErrCorrupt marks corrupt local data. The replica discards its disk and rejoins, once the
	// other replicas have proven that they can commit without it.
	ErrCorrupt = storage.ErrCorrupt
	// ErrStorage marks a failed disk operation. The replica reopens its disk until that succeeds.
	// An error that wraps a system call error belongs to this class too.
	ErrStorage = storage.ErrStorage
	// ErrExternalBehind, from Load at start, says that the external state is missing data that the state
	// database refers to. The replica calls FetchExternal with sourceID 0 and then Load again.
	ErrExternalBehind = errors.New("external state is behind the state database")
)

// Config configures a replica.
type Config struct {
	// DiscardedCorruption, unless it is nil, describes corruption for which the caller has emptied Directory.
	DiscardedCorruption error

	Loop eventloop.Loop
	FS   vfs.FS
	// Directory contains the Raft log and the state database, and nothing else.
	Directory string
	// Group names the group in messages and on disk, so that groups cannot be mixed up.
	Group string
	// ID is the replica number, from 1.
	ID uint64
	// Peers contains the other replicas, whose numbers leave no gap. An entry for ID itself is ignored.
	Peers map[uint64]rpc.Caller
	// VoterCount is the number of replicas, from the first, that should vote. 0 means all.
	VoterCount int
	// AppendPeers contains second connections to Peers, for log entries, so that no heartbeat or vote
	// waits behind them. Without it, they travel through Peers.
	AppendPeers map[uint64]rpc.Caller
	// Archive, unless it is nil, receives every entry before any replica applies it.
	Archive *walarchive.Archive
	// Preferred makes the leader transfer leadership to this replica once it has kept up for Limits.LeadershipTransferDelay.
	Preferred bool
	// ReadCPUTime returns the CPU time of the process. ReadMachineTimes returns how long the CPUs of the machine have computed and how
	// long its host has withheld them, or zeros; it runs off the loop. If they are nil, a shortage of CPU time moves no leader.
	ReadCPUTime      func() time.Duration
	ReadMachineTimes func() (busyTime, stealTime time.Duration)
	// ListDependency, unless it is nil, returns the replicas of the group named DependencyName, whose leader this
	// group's leader calls. A replica that cannot reach it is ineligible for CauseDependency.
	ListDependency func() []rpc.Caller
	DependencyName string
	// CountDependencies, unless it is nil, returns the number of groups in ListDependency, each of which must have a reachable leader.
	CountDependencies func() int
	Mux               *rpc.Mux
	StateMachine      StateMachine
	Logger            *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// Random supplies election jitter. It may be nil.
	Random *rand.Rand
	// DeferCommitNotices lets followers learn of a commit with the next entry or heartbeat, up to
	// 100 ms later, which halves the messages per entry. It is off for a state machine that waits
	// for followers to apply, as the sequencer does (journal/raft-write-path.md).
	DeferCommitNotices bool
	// DeferSpareFollowers lets a busy leader send entries once per tick to the followers that a quorum does not need. That
	// saves a busy shard up to a tenth of its CPU time. It is off where DeferCommitNotices is (journal/raft-entry-cost.md).
	DeferSpareFollowers bool
	// GetBatchDelay, unless it is nil or returns 0, replaces the linger. It is rpc.Server.GetBatchDelay, by which one
	// entry has the requests that all frontends send in one batch period.
	GetBatchDelay func() time.Duration
	// TunePebble, unless it is nil, adjusts the options of the state database.
	TunePebble func(*pebble.Options)
	Limits     Limits
}

// Limits are the sizes and delays of a replica. A zero field has its default.
type Limits struct {
	// MaxLinger is the longest interval between Raft entries under load (default 20 ms).
	MaxLinger time.Duration
	// SegmentBytes is the size at which the log starts a new file (default 16 MiB).
	SegmentBytes int64
	// RetainedLogBytes of log stay available to lagging replicas (default 256 MiB).
	RetainedLogBytes int64
	// PeerRetentionTime is how long the log is kept beyond RetainedLogBytes for a replica that does not respond (default 10 minutes).
	PeerRetentionTime time.Duration
	// SnapshotChunkBytes is the size of one piece of a snapshot transfer (default 1 MiB).
	SnapshotChunkBytes int
	// LeadershipTransferDelay is how long the preferred replica must keep up before it leads (default 5 s).
	LeadershipTransferDelay time.Duration
	// ArchiveSnapshotBytes is the least amount of log between two snapshots in the archive (default 64 MiB).
	ArchiveSnapshotBytes uint64
	// ArchiveSnapshotEntries is the number of entries after which a snapshot is due whatever the size of the state (default 500,000).
	ArchiveSnapshotEntries uint64
	// MaxArchiveLatency is the duration of a call above which the archive is slow (default 250 ms). An order needs about 25 in sequence.
	MaxArchiveLatency time.Duration
}

func (c Config) applyDefaults() Config {
	c.Limits = Limits{
		MaxLinger:               cmp.Or(c.Limits.MaxLinger, 20*time.Millisecond),
		SegmentBytes:            cmp.Or(c.Limits.SegmentBytes, 16<<20),
		RetainedLogBytes:        cmp.Or(c.Limits.RetainedLogBytes, 256<<20),
		PeerRetentionTime:       cmp.Or(c.Limits.PeerRetentionTime, 10*time.Minute),
		SnapshotChunkBytes:      cmp.Or(c.Limits.SnapshotChunkBytes, 1<<20),
		LeadershipTransferDelay: cmp.Or(c.Limits.LeadershipTransferDelay, 5*time.Second),

		ArchiveSnapshotBytes:   cmp.Or(c.Limits.ArchiveSnapshotBytes, 64<<20),
		ArchiveSnapshotEntries: cmp.Or(c.Limits.ArchiveSnapshotEntries, 500_000),
		MaxArchiveLatency:      cmp.Or(c.Limits.MaxArchiveLatency, 250*time.Millisecond),
	}
	if c.AppendPeers == nil {
		c.AppendPeers = c.Peers
	}
	if c.Random == nil {
		c.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	}
	return c
}

func (c Config) validate() error {
	if c.Loop == nil || c.FS == nil || c.Directory == "" || c.Mux == nil || c.StateMachine == nil || c.Logger == nil {
		return errors.New("raftgroup: Config needs Loop, FS, Directory, Mux, StateMachine and Logger")
	}
	if _, found := c.Peers[0]; found || c.ID == 0 {
		return fmt.Errorf("raftgroup: group %q has a replica with ID 0; replica numbers start at 1", c.Group)
	}
	return nil
}
