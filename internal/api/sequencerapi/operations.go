package sequencerapi

import (
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple ConfirmRequest ConfirmReply NextLogRequest Waiver HistoryStatus Progress RestoreStep RestoredEntries RestoredHead PrunedEntries

// The methods that replicas call on each other, also on behalf of `mtca admin`.
var (
	// ConfirmRoot returns the root that a replica has computed. Every replica serves it.
	ConfirmRoot = rpc.NewMethod[ConfirmRequest, ConfirmReply](220, "sequencer.ConfirmRoot", rpc.RoleSequencer)
	// RevokeRange publishes a range of revoked serial numbers. It ignores RevokedAt.
	RevokeRange = rpc.NewMethod[RevokedRange, rpc.Empty](221, "sequencer.RevokeRange", rpc.RoleSequencer)
	// SetRenewalWindow publishes a renewal window.
	SetRenewalWindow = rpc.NewMethod[RenewalWindow, rpc.Empty](222, "sequencer.SetRenewalWindow", rpc.RoleSequencer)
	// MoveToNextLog closes the current log and starts the next one.
	MoveToNextLog = rpc.NewMethod[NextLogRequest, rpc.Empty](223, "sequencer.MoveToNextLog", rpc.RoleSequencer)
	// Restore commits one step of the restore of a halted sequencer. An empty step changes nothing.
	Restore = rpc.NewMethod[RestoreStep, Progress](224, "sequencer.Restore", rpc.RoleSequencer)
	// AwaitHistoryCheck applies a waiver, which may be empty, to the leader's history check. It then waits up to
	// LongPollTimeout for the result of that check.
	AwaitHistoryCheck = rpc.NewMethod[Waiver, HistoryStatus](232, "sequencer.AwaitHistoryCheck", rpc.RoleSequencer)
)

// ConfirmRequest names a tree.
type ConfirmRequest struct {
	LogNumber uint16
	Size      uint64
}

// ConfirmReply contains the root of the requested tree.
type ConfirmReply struct {
	Root mtc.Hash
	Time int64 // the replica's clock in Unix seconds, or 0 if it is not confirmed
}

// NextLogRequest closes the log with LogNumber, unless it is closed already.
type NextLogRequest struct {
	LogNumber uint16
	// Abandon gives up the entries that are not certified, whose orders become invalid. Without it,
	// the sequencer first certifies them and allocates a last landmark.
	Abandon         bool
	IsNextLogUnused bool // has no effect; stored commands have the field
	// IsSalvaged confirms that the caller has restored what it could. A halted sequencer requires it.
	IsSalvaged bool
	// SignedSize is the largest size of the log that the CA is known to have signed. After a halt, it becomes the last seal.
	SignedSize uint64
	// MatchesReaders means that a halted sequencer has all that the readers store of the log.
	MatchesReaders bool
	// ShardCount is the number of shards in the cluster. After a halt, they get ShardPosition.LostLogNumber.
	ShardCount int
	// RestoreID, unless it is 0, is that of the caller's RestoreSteps.
	RestoreID uint64
	// LostNotBefore is set by a halted leader. The lost history may have logged any entry whose notBefore is below this Unix time.
	LostNotBefore int64
	// IssuedEnd follows every certificate that any history of a halted log may have issued. It is the start of the next log if the
	// nodes that responded cannot show that, and 0 in the commands of earlier releases.
	IssuedEnd mtc.Serial
}

// Waiver names the nodes without which the operator lets the history of the log with LogNumber be checked.
type Waiver struct {
	LogNumber     uint16
	ReaderIndexes []int
	MirrorIDs     []string
}

// HistoryStatus describes the leader's history check and its current log.
type HistoryStatus struct {
	LogNumber           uint16
	Size, CertifiedSize uint64
	// At most one of HaltReason and WaitReason is not empty. Without both, the history is checked.
	HaltReason, WaitReason string
	// ReopenableLog is not 0 if the halt is for a claim about a closed log. A recovery that accepts the claim starts with this log.
	ReopenableLog uint16
}

// Progress is the committed state of the current log.
type Progress struct {
	LogNumber     uint16
	Size          uint64
	Root          mtc.Hash
	CertifiedSize uint64
	NextEvent     EventPosition
	SealedSize    uint64
	// HasUnmarkedEntries means that a step with MarkUnclaimed is needed.
	HasUnmarkedEntries bool
	// Frontier is logstore.Frontier.Hashes for Size.
	Frontier []mtc.Hash
	// IsSuperseded means that the step changed nothing, because another restore has taken over or the halt has ended.
	IsSuperseded bool
}

// RestoreStep returns lost data to the current log. Its fields are applied in order, except that Resume is
// last. Data that the sequencer has already is skipped. Only the commands of earlier releases, which could
// continue a restored log, set Resume, HasLostLandmarks, SealRecord or CheckedSize.
type RestoreStep struct {
	Entries *RestoredEntries
	Batches []BatchRecord
	Head    *RestoredHead
	Events  *EventList
	Resume  bool // end the halt

	// ExpiredSize skips the batch records that the readers have deleted.
	ExpiredSize uint64
	// A backup may end with commands that its group never committed. If the log has DiscardedRoot, its
	// unsealed entries are removed. If it has DiscardedEvent, that event and all later ones are removed.
	DiscardedRoot  mtc.Hash
	DiscardedEvent *Event
	// DeferredEvents are revocations whose positions are taken. They get new ones after the halt.
	DeferredEvents []Event
	// HasLostLandmarks ends the allocation of landmarks in the log.
	HasLostLandmarks bool
	// If the certified size is ReplacedCertifiedSize, Batches replace the stored records from their start, which must be a boundary of those.
	ReplacedCertifiedSize uint64
	// MarkUnclaimed makes some of the entries unclaimed whose batch records were expected but have not come.
	MarkUnclaimed bool
	// SealRecord contains unclaimed entries, which the sequencer verifies against its root.
	SealRecord *SealRecord
	// Pruned skips the entries that the readers have deleted.
	Pruned *PrunedEntries
	// CheckedSize exempts the entries below it from the deadline check, because they may have been delivered.
	CheckedSize uint64
	// DismissedHalt, if it is the reason of the halt and IsUnsignedClaim, ends that halt. The step then does nothing else.
	DismissedHalt string
	// RestoreID, unless it is 0, identifies one attempt to restore the log with LogNumber. Its first step has IsFirst, and
	// ends all earlier attempts.
	RestoreID uint64
	LogNumber uint16
	IsFirst   bool
	// AcceptedHalt, if it is the reason of the halt, opens HistoryStatus.ReopenableLog again. The step then does nothing else.
	AcceptedHalt string
	// DefersAllKinds is set by the leader. Without it, as in the stored commands of earlier releases, only whole revocations and blocked keys are deferred.
	DefersAllKinds bool
	// RevocationStarts contains, by log number from 1, the index below which a reader may have deleted the revocations.
	RevocationStarts []uint64
}

// PrunedEntries is a reader's reply with segment roots, and the head against which the sequencer verifies it.
type PrunedEntries struct {
	Reply     EntriesReply
	Published LogHead
}

// RestoredEntries are consecutive log entries.
type RestoredEntries struct {
	FirstIndex uint64
	Entries    [][]byte
	// Unclaimed entries are in no batch record, so their shards are unknown. A submitted entry with
	// the same leaf hash takes the index of one instead of being appended.
	Unclaimed bool
}

// RestoredHead is the largest checkpoint that the CA is known to have signed, and the last
// published one.
type RestoredHead struct {
	SealedSize      uint64
	SealedRoot      mtc.Hash
	SealedTimestamp uint64
	Published       LogHead
}
