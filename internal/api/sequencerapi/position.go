package sequencerapi

import "heliotrope.example/mtca/internal/rpc"

//msgp:vartuple ShardRequest ShardPosition

// GetShardPosition returns how far the entries of a shard are in the log. A shard that has finalized
// fewer has lost data.
var GetShardPosition = rpc.NewMethod[ShardRequest, ShardPosition](207, "sequencer.GetShardPosition", rpc.RoleShard)

// ShardRequest names a shard by its index.
type ShardRequest struct {
	Shard uint16
}

// ShardPosition is a shard's highest epoch in the log and the next sequence number in it, or zero.
type ShardPosition struct {
	Epoch        uint16
	NextSequence uint64
	// Accounts is the position of the shard's last AccountBatch, or zero.
	Accounts CopyPosition
	// LostLogNumber is the last log that was closed after a halt while the shard existed, or 0. Epoch and NextSequence
	// may omit any entry of that log, so they cannot confirm a state from before its closing.
	LostLogNumber uint16
	// LastRestriction is the shard's RestrictionCursor.Number.
	LastRestriction uint64
	// Unarchived is the shard's RestrictionCursor.Unarchived.
	Unarchived CopyPosition
}
