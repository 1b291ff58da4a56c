package sequencerapi

import (
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple SealedTree SealRecord

// RecordSeal replies once the record is durable. Readers serve it, also while they catch up (docs/design/log.md, "Seal records").
var RecordSeal = rpc.NewMethod[SealRecord, rpc.Empty](230, "sequencer.RecordSeal", rpc.RoleSequencer)

// SealedTree is the tree of a committed seal.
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
	// Entries, which end at Tree.Size, and their Deadline are only in the files and commands of the second release.
	Entries  [][]byte `msg:",zerocopy"`
	Deadline int64
	// Signature is that of a mirrorapi.SignedSeal. Only a mirror's record has one.
	Signature []byte
}

// GetFirstIndex returns the index of the first of r.Entries.
func (r *SealRecord) GetFirstIndex() uint64 { return r.Tree.Size - uint64(len(r.Entries)) }
