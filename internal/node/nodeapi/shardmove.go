package nodeapi

import "heliotrope.example/mtca/internal/admin"

// The operations of a shard's replica that move the shard's records to its successor.
const (
	MoveShard    admin.Operation[admin.Empty, admin.Empty] = "move-shard"
	GetShardMove admin.Operation[admin.Empty, ShardMove]   = "get-shard-move"
)

// ShardMove is the progress of MoveShard.
type ShardMove struct {
	Source      string `json:"source"`
	Successor   string `json:"successor"`
	RecordCount uint64 `json:"record_count"`
	IsComplete  bool   `json:"is_complete"`
}
