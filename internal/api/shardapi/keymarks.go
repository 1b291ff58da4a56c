package shardapi

import "heliotrope.example/mtca/internal/rpc"

//msgp:vartuple KeyCursor KeyPage MarkKeysRequest KeyMarkRequest KeyMarkReply

// A finalization must prove that no account has its key. The key's own shard can, and so can its two witnesses together, because
// one of them marks a key before that shard gets a claim on it. Any one shard may therefore be down, and only registrations and
// key changes pay for that (journal/account-key-witnesses.md). Marks are never deleted, and prove nothing by their presence.
//
// A witness is missing the marks of older claims after the upgrade to format version 3, and after it has lost data. It then has no
// complete KeyCursor for that shard, until a frontend has copied all of that shard's keys.

// ListWitnesses returns the witnesses of the keys of source, in the order of preference. With under 3 account shards there are none.
func ListWitnesses(source uint16, accountShardCount int) []uint16 {
	if accountShardCount < 3 {
		return nil
	}
	return []uint16{(source + 1) % uint16(accountShardCount), (source + 2) % uint16(accountShardCount)}
}

// KeyCursor is a position in the ascending list of a shard's claimed keys. The zero value is the start.
type KeyCursor struct {
	Next       Thumbprint
	IsComplete bool
}

// KeyPage contains the claimed keys from Start up to End.
type KeyPage struct {
	Thumbprints []Thumbprint
	Start, End  KeyCursor
}

// MarkKeysRequest marks the keys of Page, which belong to the shard Source. If the witness's cursor for Source is Page.Start, it
// becomes Page.End. The page of a new key has two zero cursors.
type MarkKeysRequest struct {
	Source uint16
	Page   KeyPage
}

// KeyMarkRequest names a key of the shard Source.
type KeyMarkRequest struct {
	Source     uint16
	Thumbprint Thumbprint
}

// KeyMarkReply contains what a witness knows about a key and about its shard.
type KeyMarkReply struct {
	IsMarked bool
	Cursor   KeyCursor
}

// All of these calls are linearizable and idempotent.
var (
	ListKeys = rpc.NewMethod[KeyCursor, KeyPage](405, "shard.ListKeys", rpc.RoleFrontend)
	// MarkKeys returns the witness's cursor afterwards.
	MarkKeys   = rpc.NewMethod[MarkKeysRequest, KeyCursor](406, "shard.MarkKeys", rpc.RoleFrontend)
	GetKeyMark = rpc.NewMethod[KeyMarkRequest, KeyMarkReply](407, "shard.GetKeyMark", rpc.RoleFrontend)
)
