package state

import (
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/mtc"
)

//go:generate go tool msgp -file records.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:replace mtc.Serial with:uint64
//msgp:vartuple Metadata Stream Span validationRecord indexRecord CertifiedCommand Comparison ExpireCommand HistoryProgress Diversion Layout restrictionMark RestrictionCommand

// formatVersion is the version of the keys and records of a shard.
const formatVersion = 1

type Metadata struct {
	Version uint8
	// Streams is in the order of creation. The first CA has one for every override, and the others from their first entry.
	Streams []Stream
	// ExpiryClock is a Unix time that starts at the first order, and follows the leader's clock no faster than the
	// running time passes. The commands of earlier releases delete by it.
	ExpiryClock int64
	// ClaimCount is the number of claims that have taken effect.
	ClaimCount uint64
	// IndexGeneration is the number of the last generation of the bloomIndex.
	IndexGeneration uint32
	// Time, in Unix seconds, decides which orders and authorizations have expired. It decreases only when Era increases,
	// which expires all those of earlier eras.
	Time int64
	Era  uint32
	// FirstOrderTime is the initial ExpiryClock, or 0 if an earlier version stored the first order.
	FirstOrderTime int64
	// CheckedHistoryID is the last history that has passed its historyCheck.
	CheckedHistoryID uint64
	// The state includes every account record that the sequencer has stored at CopyPosition or before.
	CopyPosition sequencerapi.CopyPosition
	// Diversions is in the order of their last use.
	Diversions []Diversion
	// CheckedEnd is the last entry of a checked history, which the lineage may forget before the next check. Its Epoch is 0.
	CheckedEnd sequencerapi.CopyPosition
	// NamePlacementTime is the Unix time of the first order with IsPlacedByName, or 1 if no other order preceded that.
	NamePlacementTime int64
	// HasFinalCopy means that the state includes all of the sequencer's copy of the accounts. CopyPosition and CheckedEnd are then zero.
	HasFinalCopy bool
	// LostLogNumber is the last sequencerapi.ShardPosition.LostLogNumber that a checked history has received from the first CA.
	LostLogNumber uint16
	// Layout is nil until a time command sets it, and then never changes.
	Layout *Layout
	// RuleVersion is the Version of the stored RuleList.
	RuleVersion uint64
	// FurtherLostLogNumbers is LostLogNumber for the CAs from the second. It may be shorter than their list.
	FurtherLostLogNumbers []uint16
	// LastRestriction is the highest number of a restriction. A sequencer has stored those up to CopiedRestriction.
	LastRestriction, CopiedRestriction uint64
}

// Layout describes the state at the time from which commands write to the indexes.
type Layout struct {
	Time int64 // in Unix seconds
	// No order above HighestOrder has partReplacement or a key in tableReplacements.
	HighestOrder shardapi.OrderID
}

// Diversion is a value of Order.WorkingShards, and the Unix time of the last order that had it.
type Diversion struct {
	WorkingShards []uint16
	Time          int64
}

// Stream is the sequence of entries that one epoch sends to the sequencer.
type Stream struct {
	Epoch uint16
	// Certified <= Next. The entries in [Certified, Next) are the backlog.
	Certified uint64
	Next      uint64
	// The last MarkedCount certified records have a reliable IsNull. Of the earlier ones, those below ComparedEnd
	// were compared with the log, which was no longer possible below UnverifiedEnd.
	MarkedCount, ComparedEnd, UnverifiedEnd uint64
}

// Span maps Count consecutive sequence numbers to consecutive serial numbers.
type Span struct {
	FirstSequence uint64
	Count         uint64
	FirstSerial   mtc.Serial // 0 if the sequencer had deleted its record, in which case the orders have failed
	Time          int64      // of the certification, in Unix seconds
}

type validationRecord struct {
	Validation  shardapi.Validation
	Evidence    []byte
	IsForbidden bool // by CAA records, so that no new order reuses it
	// Previous is the authorization that this one displaced from the index, or that follows it in the list of linkControl.
	Previous *shardapi.AuthorizationID
}

// indexRecord is a value of indexes.controls or indexes.nameSets.
type indexRecord struct {
	Time    int64                     // of the validation or finalization, in Unix seconds
	ID      *shardapi.AuthorizationID // in a record of kindControl
	Account *shardapi.AccountID       // in a record of kindNameSet
}

// CertifiedCommand records the sequencer's result for the oldest entries of a backlog.
type CertifiedCommand struct {
	Epoch uint16
	Spans []Span
	// Rejected lists the orders whose leaf is not the entry that the shard sent, or is revoked or expired.
	Rejected []shardapi.OrderID
	// SetsTime makes this a time command, which sets Metadata.Time and Metadata.Era. It has no spans.
	SetsTime bool
	Era      uint32
	// NullSequences lists the sequence numbers for which the log has a null entry.
	NullSequences []uint64
	// HistoryProgress comes without spans too.
	HistoryProgress *HistoryProgress
	// ListsNullSequences is false in the commands of earlier releases.
	ListsNullSequences bool
	// Comparison comes without spans too.
	Comparison *Comparison
	// Layout comes with SetsTime.
	Layout *Layout
	// ClockStep comes with SetsTime. It is the part of the advance in which the leader has not run, and no counter expires.
	ClockStep time.Duration
	// LoggedRejections lists those of Rejected whose entry is in the log.
	LoggedRejections []shardapi.OrderID
}

// Comparison raises Stream.ComparedEnd and Stream.UnverifiedEnd.
type Comparison struct {
	End, UnverifiedEnd uint64
	NullSequences      []uint64
}

// HistoryProgress sets the fields of metadata with these names, and Position sets Metadata.CopyPosition.
type HistoryProgress struct {
	CheckedHistoryID uint64
	Position         sequencerapi.CopyPosition
	Keys             [][]byte // has no effect; stored commands have the field
	CheckedEnd       sequencerapi.CopyPosition
	HasFinalCopy     bool
	LostLogNumber    uint16

	FurtherLostLogNumbers []uint16
}

// restrictionMark describes the last restriction of one record.
type restrictionMark struct {
	Number    uint64 // 0 before the first
	IsPending bool   // The record has a later restriction without a number.
	// IsRequired means that no reply reveals the record before a sequencer has it.
	IsRequired bool
}

// RestrictionCommand numbers the records at PendingKeys, and stores the Restored ones. RestoredNumber and CopiedNumber raise
// Metadata.LastRestriction and Metadata.CopiedRestriction.
type RestrictionCommand struct {
	PendingKeys                  [][]byte
	Restored                     []sequencerapi.Restriction
	RestoredNumber, CopiedNumber uint64
}

// ExpireCommand deletes the records that are past their retention.
type ExpireCommand struct {
	IssuanceRetentionSeconds int64
	RunningTime              time.Duration // 0 in the commands of earlier releases
}
