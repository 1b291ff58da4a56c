// Package sequencerapi declares the sequencer's RPC methods and the records that it publishes.
// Every method is idempotent. Unless its comment says otherwise, only the leader serves it.
package sequencerapi

import (
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//go:generate go tool msgp -file . -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple Run RunEntry SubmitReply AwaitCertifiedRequest AwaitCertifiedReply Span SerialRequest
//msgp:vartuple Location BatchRecord SignedSubtree IndexRange subtree cosignature
//msgp:replace mtc.Hash with:[32]byte
//msgp:replace mtc.Serial with:uint64
//msgp:replace mtc.TrustAnchorID with:string
//msgp:replace mtc.Subtree with:subtree
//msgp:replace mtc.Cosignature with:cosignature

// Types with the same fields as those of package mtc, for which the generator writes encoders.
type (
	subtree     struct{ Start, End uint64 }
	cosignature struct {
		CosignerID mtc.TrustAnchorID
		Signature  []byte
	}
)

const (
	// LongPollTimeout is the longest time for which a method waits for a change.
	LongPollTimeout = 2 * time.Second
	// MaxRunEntries and MaxRunBytes bound the number and total size of the entries of one Run.
	MaxRunEntries = 16384
	MaxRunBytes   = 4 << 20
)

var (
	// Submit appends the entries of a run that are not in the log yet, and replies after the commit.
	// It returns rpc.ErrOverloaded while the sequencer accepts no runs.
	Submit = rpc.NewMethod[Run, SubmitReply](200, "sequencer.Submit", rpc.RoleShard)
	// AwaitCertified reports the outcome of submitted entries once it is final. The reply is empty
	// after LongPollTimeout.
	AwaitCertified = rpc.NewMethod[AwaitCertifiedRequest, AwaitCertifiedReply](201, "sequencer.AwaitCertified", rpc.RoleShard)
	// LocateSerial finds the shard and sequence number of a log entry.
	LocateSerial = rpc.NewMethod[SerialRequest, Location](202, "sequencer.LocateSerial", rpc.RoleFrontend, rpc.RoleShard, rpc.RoleReader)
)

// Run is a list of entries with consecutive sequence numbers, which start at 0 for each
// combination of Shard and Epoch.
type Run struct {
	Shard, Epoch  uint16
	FirstSequence uint64
	Entries       []RunEntry
	Time          int64 // the clock of the shard's leader in Unix seconds, or 0
	// The shard knows the outcome of the sequence numbers below DecidedSequence, which it sends again only after a restore.
	DecidedSequence uint64
	// IsRestored means that an override has ended Epoch, so the shard may have lost the outcome of any entry.
	IsRestored bool
	// BatchPeriod is that of the shard's frontends, or 0. It says how much latency they give up to save CPU time.
	BatchPeriod time.Duration
}

// RunEntry is the log entry of one finalized order. The log receives a null entry instead if
// Deadline is too near, the validity period is out of bounds, LeafHash is not the hash of Entry, or the
// key of the certificate or of its account is blocked.
type RunEntry struct {
	Entry    []byte `msg:",zerocopy"`
	LeafHash mtc.Hash
	Deadline int64 // Unix seconds; the earliest expiry of the order's validation and CAA results
	// AccountKeyHash is the SHA-256 of the account's SubjectPublicKeyInfo. A frontend may not know yet that it is blocked.
	AccountKeyHash mtc.Hash
}

// SubmitReply carries the sequence number that the next new entry must have. If it is below the
// run's FirstSequence, nothing was appended and the shard must send again from NextSequence.
// That includes acknowledged entries, after an operator has restored the sequencer.
type SubmitReply struct {
	NextSequence uint64
	// NextRunDelay is the time from the start of this call until the shard should send its next run, so that the runs
	// of all shards arrive together, just before a seal. A shard with a backlog need not wait.
	NextRunDelay time.Duration
	// BusyTime is how long uploads have been saturating the links to the mirrors, and at most AwaitCertifiedReply.TimeSinceOutage.
	BusyTime time.Duration
}

// AwaitCertifiedRequest names the first entry whose outcome the shard does not know.
type AwaitCertifiedRequest struct {
	Shard, Epoch  uint16
	FirstSequence uint64
}

// AwaitCertifiedReply contains spans with consecutive sequence numbers from FirstSequence.
type AwaitCertifiedReply struct {
	Spans []Span
	// NextSequence is as in SubmitReply, and set only without Spans. Unlike that reply, it is available while runs are rejected.
	NextSequence uint64
	// TimeSinceOutage is how long this leader has been serving with a quorum of mirrors that respond. Within that time, a
	// delay means that the log is busy.
	TimeSinceOutage time.Duration
}

// Span is the outcome of entries with consecutive sequence and serial numbers. An order is valid
// exactly if its leaf hash equals the one here. An entry that a move to the next log abandoned,
// or that is revoked, has the zero hash.
type Span struct {
	FirstSequence uint64
	FirstSerial   mtc.Serial
	LeafHashes    []mtc.Hash
	IsPruned      bool // Then even a null entry has the zero hash.
	// LoggedHashes is LeafHashes with the log's hashes of the revoked, expired and abandoned entries too. It is empty if the span has
	// none, and ends with the last checkpoint of a closed log.
	LoggedHashes []mtc.Hash
}

// SerialRequest names a log entry.
type SerialRequest struct {
	Serial mtc.Serial
}

// Location is the origin of a log entry.
type Location struct {
	Found        bool
	Shard, Epoch uint16
	Sequence     uint64
	// IsOriginUnknown is set by LocateSerial, instead of Found, for a restored entry that no shard has claimed.
	IsOriginUnknown bool
}

// BatchRecord certifies the entries in [Start, End) of a log. The records of a log are contiguous.
type BatchRecord struct {
	LogNumber  uint16
	Start, End uint64
	Subtrees   [2]SignedSubtree // see IsCovered; they may start before Start
	Ranges     []IndexRange     // the origins of the entries, from which a restore rebuilds high-water marks
	// IsAbandoned marks the record that lets readers publish the end of an abandoned log. It has no cosignatures.
	IsAbandoned bool
}

// SignedSubtree is a subtree with the cosignatures of the CA and a quorum of mirrors, in the
// order that a certificate requires. An empty subtree has none.
type SignedSubtree struct {
	Subtree      mtc.Subtree
	Hash         mtc.Hash
	Cosignatures []mtc.Cosignature
}

// SelectSubtree returns the subtree that certifies index, which must be in [Start, End).
func (r *BatchRecord) SelectSubtree(index uint64) *SignedSubtree {
	if index < r.Subtrees[0].Subtree.End {
		return &r.Subtrees[0]
	}
	return &r.Subtrees[1]
}

// Locate returns the origin of serial according to ranges.
func Locate(ranges []IndexRange, serial mtc.Serial) Location {
	for _, found := range ranges {
		if offset := uint64(serial - found.FirstSerial); serial >= found.FirstSerial && offset < found.Count {
			return Location{Found: true, Shard: found.Shard, Epoch: found.Epoch, Sequence: found.FirstSequence + offset}
		}
	}
	return Location{}
}

// IndexRange maps Count consecutive sequence numbers of a shard to consecutive serial numbers.
type IndexRange struct {
	Shard, Epoch  uint16
	FirstSequence uint64
	FirstSerial   mtc.Serial
	Count         uint64
	// Deadline is the earliest of the entries' deadlines for their first signature, in Unix seconds, or 0 if it is unknown.
	Deadline int64
}
