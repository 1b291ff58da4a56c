package shardapi

import "heliotrope.example/mtca/internal/rpc"

//msgp:vartuple ProgressRequest Progress

// GetProgress returns how far a shard's finalized orders have come at one CA. It is linearizable.
var GetProgress = rpc.NewMethod[ProgressRequest, Progress](447, "shard.GetProgress", rpc.RoleSequencer)

// ProgressRequest names a CA.
type ProgressRequest struct{ CAIndex int }

// Progress counts the entries of all epochs, which pass these stages in order.
type Progress struct {
	FinalizedCount uint64
	// LoggedCount is a lower bound for those that the sequencer has committed.
	LoggedCount uint64
	// CertifiedCount counts those whose outcome the shard has stored.
	CertifiedCount uint64
	// LastNotBefore is the Unix time in the last entry that has an issuance record, or 0.
	LastNotBefore int64
}
