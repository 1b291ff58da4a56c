package sequencerapi

import "heliotrope.example/mtca/internal/rpc"

//msgp:vartuple BlockKeysRequest BlockKeysReply

// BlockKeys commits the keys that another CA of the cluster has blocked.
var BlockKeys = rpc.NewMethod[BlockKeysRequest, BlockKeysReply](290, "sequencer.BlockKeys", rpc.RoleSequencer, rpc.RoleFrontend)

// MaxCopiedKeys bounds BlockKeysRequest.Keys.
const MaxCopiedKeys = 4096

// BlockKeysRequest lists compromised keys.
type BlockKeysRequest struct {
	Keys []BlockedKey
}

// BlockKeysReply has the number of all keys that the sequencer has blocked.
type BlockKeysReply struct {
	KeyCount int
}
