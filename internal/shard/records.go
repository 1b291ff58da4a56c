package shard

import (
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/mtc"
)

//go:generate go tool msgp -file records.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:replace mtc.Serial with:uint64
//msgp:vartuple metadata stream span validationRecord indexRecord certifiedCommand expireCommand reopenedOrder moveState moveCommand

// formatVersion is the version of the keys and records of a shard.
const formatVersion = 2

type metadata struct {
	Version uint8
	// Streams is indexed by epoch. New entries join the last one.
	Streams []stream
	// ExpiryClock is the time, in Unix seconds, by which old records are deleted. It starts at
	// the first order and follows the leader's clock at a bounded rate.
	ExpiryClock int64
	// ClaimCount is the number of records in tableKeyHashes.
	ClaimCount uint64
	// IndexGeneration is the number of the last generation of the hashIndex.
	IndexGeneration uint32
	// Time, in Unix seconds, decides which orders and authorizations have expired. It decreases only when Era increases,
	// which expires all those of earlier eras.
	Time int64
	Era  uint32
	// LastVersion1Order is the highest order ID that was stored in format version 1. Up to it, an order
	// stores its replacement itself. The replacements of later ones are in the hashIndex.
	LastVersion1Order shardapi.OrderID
	// NewestReplacedTime, in Unix seconds, is the creation time of the newest order whose replacement is in the
	// last generation of the hashIndex, which must outlast that order.
	NewestReplacedTime int64
	// FencedEpoch is the last epoch whose start an era has followed. The orders that were open before an epoch may have been
	// finalized by lost commands, so a leader takes no command for an order until this is the current epoch (I5).
	FencedEpoch uint16
}

// stream is the sequence of entries that one epoch sends to the sequencer.
type stream struct {
	Epoch uint16
	// Certified <= Next. The entries in [Certified, Next) are the backlog.
	Certified uint64
	Next      uint64
}

// span maps Count consecutive sequence numbers to consecutive serial numbers.
type span struct {
	FirstSequence uint64
	Count         uint64
	FirstSerial   mtc.Serial
	Time          int64 // of the certification, in Unix seconds
}

type validationRecord struct {
	Validation  shardapi.Validation
	Evidence    []byte
	IsForbidden bool // by CAA records, so that no new order reuses it
}

// indexRecord is a value of the hashIndex.
type indexRecord struct {
	Time int64                     // of the validation or finalization, in Unix seconds
	ID   *shardapi.AuthorizationID // in a record of kindControl; in one of kindReplacement, only its Order is set
}

// certifiedCommand records the sequencer's result for the oldest entries of a backlog.
type certifiedCommand struct {
	Epoch uint16
	Spans []span
	// Rejected lists the orders whose leaf is not the entry that the shard sent, or is revoked or expired.
	Rejected []shardapi.OrderID
	// SetsTime makes this a time command, which has no spans and so no effect in versions without metadata.Time.
	// With an Epoch other than 0, it starts an era and sets metadata.FencedEpoch.
	SetsTime bool
	// Displaced lists those of Rejected whose sequence number belongs to an entry that the shard has lost.
	Displaced []shardapi.OrderID
	// Reopened lists the orders whose entry named another CA than that of the log. They are not in Rejected.
	Reopened []reopenedOrder
}

type reopenedOrder struct {
	ID            shardapi.OrderID
	PublicKeyInfo []byte
	LogNumber     uint16
}

// moveState is the shard's part in its own retirement, and in that of others.
type moveState struct {
	IsStarted, IsSealed bool
	Successor           uint16
	// JournalCount is the number of records in tableJournal.
	JournalCount uint64
	// ImportTime is that of the last imported page, in Unix seconds, or 0 if tableMovedIssuances is empty.
	ImportTime int64
	// Digest starts as a random number and is a hash chain over the journal's writes. States with the same JournalCount and
	// Digest have the same moved tables, even after a rollback.
	Digest uint64
}

// moveCommand starts or seals a move. Only the former needs the fields.
type moveCommand struct {
	Successor uint16
	Digest    uint64 // the first moveState.Digest
}

// expireCommand deletes the records that are past their retention.
type expireCommand struct{ IssuanceRetentionSeconds int64 }
