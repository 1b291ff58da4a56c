package state

import (
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

//go:generate go tool msgp -file records.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple Command Seal Certification CRLRecord KeyScanResult RevocationCommand Reopening HaltStart summary Log RecordedInterval stream
//msgp:replace mtc.Hash with:[32]byte
//msgp:replace mtc.Serial with:uint64

// stateVersion is the format version of the state database.
const stateVersion = 1

// Command is one Raft record. Exactly one field of the second group is set.
type Command struct {
	Time int64 // the leader's clock in Unix seconds, the only clock of the state machine

	Run           *sequencerapi.Run
	Seal          *Seal
	Certification *Certification
	Landmark      *sequencerapi.LandmarkRecord
	Revocation    *RevocationCommand
	KeyScan       *KeyScanResult
	RevokedRange  *sequencerapi.RevokedRange
	RenewalWindow *sequencerapi.RenewalWindow
	CRL           *CRLRecord
	HaltReason    string
	NextLog       *sequencerapi.NextLogRequest
	Restore       *sequencerapi.RestoreStep

	// EvidenceRetentionSeconds accompanies Landmark.
	EvidenceRetentionSeconds int64
	// AddDeferredEvents stands for a field of the second group.
	AddDeferredEvents bool
	// MergedRange replaces RevokedRange, which remains for stored commands: it counts merged and expired ranges against the limit.
	MergedRange *sequencerapi.RevokedRange
	// Accounts stands for a field of the second group, in commands of format version 2.
	Accounts *sequencerapi.AccountBatch
	// DeletionLimit accompanies a Landmark without RunningTime. Unless it is 0, nothing is deleted that is still needed at this Unix time.
	DeletionLimit int64
	// Reopening stands for a field of the second group.
	Reopening *Reopening
	// RevocationLimit accompanies a Landmark without RunningTime. Unless it is 0, no revocation from this serial number on is deleted.
	RevocationLimit mtc.Serial
	// RunningTime accompanies Landmark, except in the commands of earlier releases.
	RunningTime time.Duration
	// CheckedHistoryID stands for a field of the second group, and sets summary.CheckedHistoryID.
	CheckedHistoryID uint64
	// RepeatedEvents stands for a field of the second group.
	RepeatedEvents []sequencerapi.Event
	// SetBlock, RevokedSets and IncidentSample each stand for a field of the second group.
	SetBlock       *sequencerapi.SetBlock
	RevokedSets    []sequencerapi.RevokedSet
	IncidentSample *sequencerapi.IncidentSample
	// CompressedRun stands for Run. It is the encoding of one as an S2 block.
	CompressedRun []byte `msg:",zerocopy"`
	// Restrictions stands for a field of the second group.
	Restrictions *sequencerapi.RestrictionBatch
	// OutboxDeletion stands for a field of the second group.
	OutboxDeletion *sequencerapi.OutboxDeletion
	// HaltStart stands for a field of the second group.
	HaltStart *HaltStart
	// KeepsOriginalTimes accompanies AddDeferredEvents and RepeatedEvents, except in the commands of earlier releases.
	KeepsOriginalTimes bool
}

// HaltStart is a confirmed time at which a history of the Raft group had halted. It says nothing about another history, which
// may have started from a backup of the halted state, after the original had gone on.
type HaltStart struct {
	HistoryID uint64
	Time      int64 // Unix nanoseconds
}

// Seal is a checkpoint that the CA key may sign once it is committed (I1).
type Seal struct {
	LogNumber uint16
	Size      uint64
	Root      mtc.Hash
	Timestamp uint64 // Unix seconds; set when the seal is applied
}

// Certification is the result of a round.
type Certification struct {
	Record     sequencerapi.BatchRecord
	Checkpoint []byte // the signed note for Record.End
	// Root is that of the seal of size Record.End. In the commands of earlier releases it is zero, and that seal must be the last.
	Root mtc.Hash
}

// RevocationCommand revokes one certificate, and may block its key.
type RevocationCommand struct {
	Revocation sequencerapi.Revocation
	BlockedKey *sequencerapi.BlockedKey
	// Cause and AuditRecord are for the sequencerapi.OutboxEntry.
	Cause       string
	AuditRecord []byte
}

// Reopening is a halt that also undoes the moves after log LogNumber.
type Reopening struct {
	LogNumber  uint16
	EventEnd   sequencerapi.EventPosition // the leader's Log.EventEnd, which a replica is missing if it closed the log with an earlier version
	HaltReason string
	// AcceptedHalt is the reason of the halt that this one replaces, or empty.
	AcceptedHalt string
	// DefersAllKinds is as in sequencerapi.RestoreStep.
	DefersAllKinds bool
}

// KeyScanResult contains revocations that the leader decided: a part of the search for certificates with
// blocked keys, or entries that were signed too late.
type KeyScanResult struct {
	Revocations     []sequencerapi.Revocation
	ScannedKeyCount int        // set in the last part
	CheckedSerial   mtc.Serial // raises summary.CheckedSerial
	Cause           string     // for each sequencerapi.OutboxEntry
}

// CRLRecord fixes the number and contents of one set of CRLs (I1): the revocations below NextEvent.
type CRLRecord struct {
	Number     uint64 // a lower bound until the record is applied
	ThisUpdate int64  // set when the record is applied
	NextEvent  sequencerapi.EventPosition
}

// summary is the part of the replicated state that every command rewrites.
type summary struct {
	Version     int
	Logs        []Log // log number n has index n-1; the last one is the current log
	MaxNotAfter int64 // of all entries, in Unix seconds

	NextEvent       sequencerapi.EventPosition
	LastRevocation  sequencerapi.EventPosition
	ScannedKeyCount int // every certificate with one of the first blocked keys is revoked
	CRL             CRLRecord

	HaltReason string // while it is set, the sequencer appends and signs nothing
	// Until these Unix times, runs may claim restored entries, and may skip the sequence numbers
	// that were lost in a rollback which was not restored.
	ClaimDeadline, SkipDeadline int64
	UnclaimedCount              uint64

	// Every entry of its log below CheckedSerial was signed before its deadline, or is revoked.
	CheckedSerial     mtc.Serial
	HasDeferredEvents bool
	// OverriddenSerial follows the entries that the log had at the last override. It is 0 after a restore, which sets CheckedSerial instead.
	OverriddenSerial mtc.Serial
	// CheckedHistoryID is the last history of the Raft group that has passed its history check, or 0 after a halt or an override.
	CheckedHistoryID uint64
	// RestoreID is that of the last sequencerapi.RestoreStep with IsFirst.
	RestoreID uint64
	// LostNotBefore is that of the last sequencerapi.NextLogRequest after a halt.
	LostNotBefore int64
	// HaltStart is the first one of its history since CheckedHistoryID was last set, so it outlasts the closing of several lost logs.
	HaltStart HaltStart
}

// Log contains the sizes of one log: ExpiredSize <= CertifiedSize <= Seal.Size <= Size, except
// during a restore and before the first seal of an InitialLog. In a closed log, the entries from CertifiedSize are abandoned.
type Log struct {
	Size          uint64
	Root          mtc.Hash // as this replica computed it
	Seal          Seal
	CertifiedSize uint64
	ExpiredSize   uint64
	// AbandonedCount is the length of a closed log's last batch record, if that only publishes abandoned entries.
	AbandonedCount uint64
	// HasStaleEntries means that a restore has lowered Size, so the store may contain other entries beyond it.
	HasStaleEntries bool
	// UnmarkedEnd follows the restored entries that were not marked as unclaimed, because a reader had their batch records.
	UnmarkedEnd uint64
	// Recorded contains the deadline of the last entries that were restored from seal records, which the CA may not have signed.
	Recorded RecordedInterval
	// EventEnd follows the last event of a closed log. It is 0 if the log may differ from a reader's, or an earlier version closed it.
	EventEnd sequencerapi.EventPosition
	// RetainedCount is the number of entries before ExpiredSize whose revocations are not deleted. Only a restore and the
	// commands of earlier releases raise it.
	RetainedCount uint64
	// IsClosedAfterHalt means that pending checkpoints and seal records may contradict the log.
	IsClosedAfterHalt bool
	// ShardCount is the number of shards when the log was closed after a halt, or 0.
	ShardCount int
	// IssuedEnd is that of the sequencerapi.NextLogRequest that closed the log after a halt, or 0.
	IssuedEnd mtc.Serial
	// ReplacementStarts has, for each restore that has replaced batch records, the start of the first.
	ReplacementStarts []uint64
}

// GetRevocationStart returns the index below which the revocations are deleted.
func (s *Log) GetRevocationStart() uint64 { return s.ExpiredSize - s.RetainedCount }

// raiseExpiredSize leaves GetRevocationStart unchanged.
func (s *Log) raiseExpiredSize(size uint64) {
	s.ExpiredSize, s.RetainedCount = size, size-s.GetRevocationStart()
}

// RecordedInterval is the indexes [Start, End) with the minimum of their deadlines.
type RecordedInterval struct {
	Start, End uint64
	Deadline   int64
}

// stream is the high-water mark of one epoch of a shard (I5).
type stream struct {
	NextSequence uint64
	LogNumber    uint16 // the current log when the mark last moved
}
