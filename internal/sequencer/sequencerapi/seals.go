package sequencerapi

import (
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple SealedTree SealRecord

// Readers answer these methods, also while they catch up (docs/log.md, "Seal records").
var (
	// RecordSeal replies once the record is durable.
	RecordSeal = rpc.NewMethod[SealRecord, rpc.Empty](230, "sequencer.RecordSeal", rpc.RoleSequencer)
	// FetchSealRecord returns the record of a tree in Head.SealedTrees.
	FetchSealRecord = rpc.NewMethod[SealedTree, SealRecord](231, "sequencer.FetchSealRecord", rpc.RoleSequencer)
)

// SealedTree is the tree of a committed seal, or a prefix of it.
type SealedTree struct {
	LogNumber uint16
	Size      uint64
	Root      mtc.Hash
}

// SealRecord tells a node outside the sequencer that the CA may sign Tree.
type SealRecord struct {
	Tree SealedTree
	// CertifiedSize is on a quorum of mirrors, so the records up to it are obsolete.
	CertifiedSize uint64
	// Entries end at Tree.Size. The record of a mirror, a slow reader or a closed log has none.
	Entries [][]byte `msg:",zerocopy"`
	// Deadline is the minimum of IndexRange.Deadline for Entries.
	Deadline int64
	// Signature is that of a mirrorapi.SignedSeal. Only a mirror's record has one.
	Signature []byte
}

// GetFirstIndex returns the index of the first of r.Entries.
func (r *SealRecord) GetFirstIndex() uint64 { return r.Tree.Size - uint64(len(r.Entries)) }
