package raftgroup

import (
	"cmp"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:replace Cause with:uint32
//msgp:replace ReplicaSet with:uint64
//msgp:vartuple position membership address fitness envelope message wireEntry report chunkRequest chunk probeRequest probeReply appliedRecord

var (
	methodStep      = rpc.NewMethod[envelope, rpc.Empty](100, "raftgroup.Step", rpc.RoleShard, rpc.RoleSequencer)
	methodReport    = rpc.NewMethod[address, report](101, "raftgroup.Report", rpc.RoleShard, rpc.RoleSequencer)
	methodRejoin    = rpc.NewMethod[address, report](102, "raftgroup.Rejoin", rpc.RoleShard, rpc.RoleSequencer)
	methodReadChunk = rpc.NewMethod[chunkRequest, chunk](103, "raftgroup.ReadChunk", rpc.RoleShard, rpc.RoleSequencer)
	methodProbe     = rpc.NewMethod[probeRequest, probeReply](104, "raftgroup.Probe", rpc.RoleShard, rpc.RoleSequencer, rpc.RoleFrontend, rpc.RoleReader)
)

// position identifies a log entry.
type position struct {
	Term  uint64
	Index uint64
}

// compare orders the ends of two logs by how up to date they are (Raft paper, Section 5.4.1).
func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func (p position) String() string { return fmt.Sprintf("(term %d, index %d)", p.Term, p.Index) }

// membership says which replicas vote. Its zero value stands for Config.InitialVoters.
type membership struct {
	// Position is that of the entryMembership. An override that replaces the voters uses index 0 of the term in which it joins.
	Position position
	Voters   ReplicaSet
	// Joining holds the one replica, if any, that the next membership may add to Voters.
	Joining ReplicaSet
}

// address is the header of each request between replicas.
type address struct {
	Group string
	From  uint64
	To    uint64
	// Membership is the sender's hardState.Membership.
	Membership membership
}

// envelope carries Raft messages, one way.
type envelope struct {
	Address address
	// Override is the sender's hardState.Override.
	Override uint64
	Messages []message
	// Applied is the sender's applied index.
	Applied uint64
	// Preferred means that the sender has Config.Preferred and is ready.
	Preferred bool
	// Unready is the inverse of the sender's Status.Ready.
	Unready bool
	Fitness fitness
	// BackoffCount and LatencyBackoffCount are those of the sender's handoverState.
	BackoffCount        int
	LatencyBackoffCount int
	// Target holds the voters according to the sender's configuration.
	Target ReplicaSet
}

// fitness is how well a replica would serve as the leader. The fields are in order of significance.
type fitness struct {
	Causes Cause
	// ClientCount is the number of other nodes whose probes reach the replica.
	ClientCount int
	// Latency estimates the duration of a commit with the replica as the leader. It is 0 if unknown.
	Latency time.Duration
}

// message holds the fields of raftpb.Message that this package uses.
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
	Data []byte
}

// report is a replica's answer to one that restarted.
type report struct {
	Term uint64
	Last position
	// Incomplete means that the replica's data was lost or damaged, and that it has not caught up since.
	Incomplete bool
	// Override is the number of an override that an operator gave this replica and that it has not applied, or 0.
	Override   uint64
	Membership membership
}

// chunkRequest asks for a part of a snapshot. Repeating it gives the same answer.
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
}

type probeReply struct {
	Leader bool
	// Interval is the replica's GetProbeInterval.
	Interval time.Duration
}

// appliedRecord is stored in the state database, in the same batch as the commands it covers.
type appliedRecord struct {
	Group    string
	Position position
	// Override is the highest override number in an applied entry.
	Override uint64
	// Membership is that of the last applied entryMembership.
	Membership membership
}
