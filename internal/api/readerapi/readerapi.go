// Package readerapi declares the RPC methods of readers. All readers are equivalent; one that is
// catching up or lags behind returns rpc.ErrUnavailable, and the caller tries another.
package readerapi

import (
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//go:generate go tool msgp -file . -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple subtree ProveReply LandmarkProof StatusRequest SerialStatus BlockedKeysRequest BlockedKeys
//msgp:vartuple EntryRequest EntryReport Landmarks PublishedState RevocationList
//msgp:replace mtc.Hash with:[32]byte
//msgp:replace mtc.Serial with:uint64
//msgp:replace mtc.Subtree with:subtree

// subtree has the fields of mtc.Subtree, for which the generator writes encoders.
type subtree struct{ Start, End uint64 }

// WaitTimeout is how long a reader waits for a serial number or event that it has not copied yet.
const WaitTimeout = time.Second

// MaxViewAge bounds the age of the state from which a reader says that a certificate is not revoked or a key is not blocked.
const MaxViewAge = 10 * time.Second

var (
	// Prove returns the inclusion proof of an entry in the subtree that certified it. It returns
	// rpc.ErrRejected once the entry has expired and its batch record is deleted.
	Prove = rpc.NewMethod[SerialRequest, ProveReply](300, "reader.Prove", rpc.RoleFrontend)
	// GetBatch returns the record that certified an entry.
	GetBatch = rpc.NewMethod[SerialRequest, BatchRecord](301, "reader.GetBatch", rpc.RoleFrontend)
	// ProveLandmark returns the inclusion proof of an entry in its landmark subtree.
	ProveLandmark = rpc.NewMethod[SerialRequest, LandmarkProof](302, "reader.ProveLandmark", rpc.RoleFrontend)
	// GetStatus returns the validity period, origin, revocation status and renewal window override of a serial number.
	GetStatus = rpc.NewMethod[StatusRequest, SerialStatus](303, "reader.GetStatus", rpc.RoleFrontend, rpc.RoleSequencer)
	// ListBlockedKeys returns compromised keys. The reply is empty after sequencerapi.LongPollTimeout.
	ListBlockedKeys = rpc.NewMethod[BlockedKeysRequest, BlockedKeys](304, "reader.ListBlockedKeys", rpc.RoleFrontend)
	// GetStoredHead returns the head on the reader's disk, also while the reader catches up. Its CRLNumber is the
	// highest of the reader's CRLs and revocation list.
	GetStoredHead = rpc.NewMethod[rpc.Empty, sequencerapi.Head](305, "reader.GetStoredHead", rpc.RoleSequencer)
	// LookUp returns an entry with its proofs, for the status page. It returns rpc.ErrRejected for a pruned entry.
	LookUp = rpc.NewMethod[SerialRequest, EntryReport](306, "reader.LookUp", rpc.ListStatusRoles()...)
	// GetEntry is LookUp with only EntryReport.Entry. It neither waits nor calls the sequencer.
	GetEntry = rpc.NewMethod[EntryRequest, EntryReport](308, "reader.GetEntry", rpc.RoleFrontend)
	// ListLandmarks returns the latest landmarks of the current log, for the status page.
	ListLandmarks = rpc.NewMethod[rpc.Empty, Landmarks](307, "reader.ListLandmarks", rpc.ListStatusRoles()...)
	// GetPublishedState lets a restarted reader compare its disk with what a ready one serves.
	GetPublishedState = rpc.NewMethod[rpc.Empty, PublishedState](320, "reader.GetPublishedState", rpc.RoleReader)
	// GetRevocationList returns the signed list of a ready reader.
	GetRevocationList = rpc.NewMethod[rpc.Empty, RevocationList](321, "reader.GetRevocationList", rpc.RoleReader)
)

// PublishedState identifies what a reader serves.
type PublishedState struct {
	Digest           mtc.Hash // of its checkpoints and events
	CRLNumber        uint64   // 0 without CRLs
	LandmarkInterval int64    // as in sequencerapi.Head
}

// RevocationList contains the document of /N/revocations.
type RevocationList struct{ Document []byte }

//msgp:ignore SerialRequest BatchRecord

// Messages shared with the sequencer.
type (
	SerialRequest = sequencerapi.SerialRequest
	BatchRecord   = sequencerapi.BatchRecord
)

// ProveReply is an inclusion proof.
type ProveReply struct {
	Subtree mtc.Subtree
	Proof   []mtc.Hash
}

// LandmarkProof is an inclusion proof in a landmark subtree, or the time until the next landmark.
type LandmarkProof struct {
	Ready             bool
	RetryAfterSeconds int    // if not Ready; at least 1, without jitter
	Landmark          uint64 // the landmark number
	Subtree           mtc.Subtree
	SubtreeHash       mtc.Hash
	Proof             []mtc.Hash
	JitterSeconds     int  // if not Ready; the most that is added to RetryAfterSeconds at random
	IsUnobtainable    bool // the log gets no further landmark
}

// StatusRequest names a serial number. The reply reflects at least the events below MinEvent,
// which may be 0.
type StatusRequest struct {
	Serial   mtc.Serial
	MinEvent sequencerapi.EventPosition
	// AcceptsStale asks for SerialStatus.IsStale instead of an error.
	AcceptsStale bool
}

// SerialStatus is what has happened to a certificate since its issuance.
type SerialStatus struct {
	Revoked             bool  // individually, or by a range or set
	Reason              int   // a CRLReason; 0 for a range
	RevokedAt           int64 // Unix seconds
	RenewalWindow       *sequencerapi.RenewalWindow
	Location            sequencerapi.Location // found for a certified entry until two days after its expiry
	IsRevokedByOperator bool
	// Entry may be unknown for a certificate whose entry is pruned or in the archive.
	Entry EntrySummary
	// IsStale means that the status may be missing a revocation or window that is older than MaxViewAge.
	IsStale bool
}

// BlockedKeysRequest asks for the keys blocked at or after Start, which is 0 or a reply's Next.
type BlockedKeysRequest struct {
	Start    sequencerapi.EventPosition
	Wait     bool                       // wait for a key if there is none
	MinEvent sequencerapi.EventPosition // as in StatusRequest
	// AcceptsStale asks for the stored keys at once, even without a sequencer. The reply then has no age.
	AcceptsStale bool
}

// MaxListedKeys bounds BlockedKeys.Hashes. It is part of the protocol.
const MaxListedKeys = 1 << 16

// BlockedKeys contains SHA-256 hashes of SubjectPublicKeyInfo structures. Fewer than MaxListedKeys mean that
// the caller has every key.
type BlockedKeys struct {
	Hashes []mtc.Hash
	Next   sequencerapi.EventPosition
	// AgeNanoseconds is for how long the reader may have missed keys.
	AgeNanoseconds int64
}

// EntryRequest names an entry.
type EntryRequest struct {
	Serial mtc.Serial
	// Expected is optional. If the log has it at Serial, the reader reads no bundle.
	Expected []byte
}

// EntryReport is all that a reader stores about one entry.
type EntryReport struct {
	Entry      []byte                      // empty if the entry is beyond the certified size
	Batch      *sequencerapi.SignedSubtree // nil once the entry has expired and its batch record is deleted
	BatchProof []mtc.Hash
	Landmark   LandmarkProof
	Status     SerialStatus // without Location and Entry
	// IsCurrent is set if the report reflects all that the sequencer had committed when the request arrived.
	IsCurrent bool
}

// Landmarks lists landmarks, newest first.
type Landmarks struct {
	Records []sequencerapi.LandmarkRecord
}
