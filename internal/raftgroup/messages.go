package raftgroup

import (
	"time"

	"heliotrope.example/mtca/internal/raftgroup/leadership"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple address envelope message wireEntry report chunkRequest chunk appliedRecord historyStart probeRequest probeReply
//msgp:vartuple peerStatus fenceRequest discardRequest archiveRecord

var (
	methodStep      = rpc.NewMethod[envelope, rpc.Empty](100, "raftgroup.Step", rpc.RoleShard, rpc.RoleSequencer)
	methodProbe     = rpc.NewMethod[probeRequest, probeReply](104, "raftgroup.Probe", rpc.RoleShard, rpc.RoleSequencer, rpc.RoleFrontend, rpc.RoleReader)
	methodReport    = rpc.NewMethod[address, report](101, "raftgroup.Report", rpc.RoleShard, rpc.RoleSequencer)
	methodRejoin    = rpc.NewMethod[address, report](102, "raftgroup.Rejoin", rpc.RoleShard, rpc.RoleSequencer)
	methodFence     = rpc.NewMethod[fenceRequest, report](105, "raftgroup.Fence", rpc.RoleShard, rpc.RoleSequencer)
	methodDiscard   = rpc.NewMethod[discardRequest, rpc.Empty](106, "raftgroup.Discard", rpc.RoleShard, rpc.RoleSequencer)
	methodReadChunk = rpc.NewMethod[chunkRequest, chunk](103, "raftgroup.ReadChunk", rpc.RoleShard, rpc.RoleSequencer)
)

// historyStart describes the first entry of a history.
type historyStart struct {
	Term uint64
	// Previous is the position of the entry before it.
	Previous wal.Position
	// Overridden means that an override was applied in this history. Only an appliedRecord sets it.
	Overridden bool
}

type address struct {
	Group string
	From  uint64
	To    uint64
	// Membership is the sender's hardState.Membership. It is nil in an envelope for a replica that has applied it.
	Membership *wal.Membership
	// MissingHead, unless it is nil, is a head of the archive that the sender's log is missing.
	MissingHead *wal.ArchiveHead
}

// envelope carries Raft messages, one way.
type envelope struct {
	Address address
	// Override is the sender's hardState.Override.
	Override uint64
	Messages []message
	// Applied is the sender's applied index.
	Applied uint64
	// Lineage is that of the sender's whole log.
	Lineage []historyStart
	// Status is nil among appends unless it has changed.
	Status *peerStatus
	// OwnHead is the sender's hardState.OwnHead, or nil if that is zero.
	OwnHead *wal.OwnHead
}

// peerStatus is what the choice of a leader and of the voters, and the compaction of the log, need to know about the sender.
type peerStatus struct {
	// Preferred means that the sender has Config.Preferred and is ready.
	Preferred   bool
	Eligibility leadership.Eligibility
	IsReady     bool
	// BackoffCount and LatencyBackoffCount are those of the sender's leadership.Policy.
	BackoffCount        int
	LatencyBackoffCount int
	// TargetCount is the number of voters in the sender's configuration.
	TargetCount int
	// LogBase precedes the first entry in the log of a leader. It is 0 for any other sender.
	LogBase uint64
}

// message contains the fields of raftpb.Message that a group uses. Raft's own entries for membership changes are never sent.
type message struct {
	Type       int32
	Term       uint64
	LogTerm    uint64
	Index      uint64
	Commit     uint64
	Reject     bool
	RejectHint uint64
	Context    []byte
	Entries    []wireEntry // consecutive from Index+1
}

type wireEntry struct {
	Term uint64
	Data []byte `msg:",zerocopy"`
}

// report is a replica's response to one that restarted.
type report struct {
	Term uint64
	Last wal.Position
	// Incomplete means that the replica's data was lost or corrupted, and that it has not caught up since.
	Incomplete bool
	// Waiting means that the replica has not joined the group.
	Waiting bool
	// KnownOverride is hardState.Override. PendingOverride is the same if hardState.OverridePending is set, and else 0.
	KnownOverride   uint64
	PendingOverride uint64
	Applied         appliedRecord
	// LogOnly means that the state database is corrupt. Applied then has only the position before the log.
	LogOnly bool
	// Lineage is that of the log up to Last.
	Lineage []historyStart
	// IsBelowMinimumPosition means that the replica may still be missing entries that it acknowledged before its start.
	IsBelowMinimumPosition bool
	// ReleasedIndex is the last entry that the replica has applied, or that a suspension in its log may have released.
	ReleasedIndex uint64
	Membership    wal.Membership
	// MissingHead is as in address.
	MissingHead *wal.ArchiveHead
}

// fenceRequest asks for a report from a replica that takes part in no term below Term afterwards.
type fenceRequest struct {
	Address address
	Term    uint64
	// Override is the sender's hardState.Override.
	Override uint64
}

type discardRequest struct {
	Address   address
	LastIndex uint64
}

// chunkRequest asks for a part of a snapshot. Repeating it gives the same response.
type chunkRequest struct {
	Address address
	// DownloadID is chosen at random for each transfer.
	DownloadID uint64
	// StartKey is empty in the first request, which creates the snapshot.
	StartKey []byte
}

type chunk struct {
	// SourceTerm is the sender's term when it created the snapshot.
	SourceTerm uint64
	// Batch is the representation of a Pebble batch.
	Batch []byte `msg:",zerocopy"`
	// NextKey is empty in the last chunk.
	NextKey []byte
	// Checksum is the CRC-32C of Batch and NextKey.
	Checksum uint32
	// AppliedIndex identifies the snapshot's contents. DownloadID does not: a delayed first request
	// creates another snapshot under the same ID after the sender has restarted.
	AppliedIndex uint64
}

type probeRequest struct {
	// Client is Prober.Client, or empty from a replica of the same group.
	Client string
	// Interval is the time until the client's next probe.
	Interval time.Duration
	// ReplyDelay is the round trip of the client's last probe of this replica if that was an outlier, and otherwise 0.
	ReplyDelay time.Duration
}

type probeReply struct {
	Leader bool
	// Interval is the replica's GetProbeInterval.
	Interval time.Duration
}

// appliedRecord is stored in the state database, in the same batch as the commands it covers.
type appliedRecord struct {
	Group    string
	Position wal.Position
	// Override is the highest override number in an applied entry.
	Override uint64
	// Lineage is that of the applied entries.
	Lineage []historyStart
	Archive archiveRecord
	// Checksum is the chained checksum at Position, or 0.
	Checksum uint32
	// Membership is that of the last applied wal.EntryMembership.
	Membership wal.Membership
	// UncheckedStart, unless it is zero, is the first history since whose start the group has acknowledged nothing.
	UncheckedStart historyStart
}

// archiveRecord is what the log says about the archive. Its zero value is a group that has never had one.
type archiveRecord struct {
	Generation uint64
	// IsActive means that entries are applied only once the archive has them. Otherwise a suspension is open.
	IsActive bool
	// KeepsPrevious means that an earlier generation may have entries that this one is missing.
	KeepsPrevious bool
	// UnconfirmedHistory is the last history that began during a suspension, or in which a generation began.
	UnconfirmedHistory uint64
	// LogBytes measures the entries of the generation.
	LogBytes uint64
	// RepairIndex, unless it is 0, is the entry that has begun the current repair; see advanceRepair.
	RepairIndex uint64
	// RepairsParts means that the scope of that repair is wal.RepairParts.
	RepairsParts bool
}
