package nodeapi

import "heliotrope.example/mtca/internal/rpc"

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false
//msgp:vartuple EncodedStatus

// EncodedStatus carries a Status between nodes.
type EncodedStatus struct{ JSON []byte }

// GetStatus lets a node report on the whole cluster, whose status addresses are not reachable from other machines.
var GetStatus = rpc.NewMethod[rpc.Empty, EncodedStatus](700, "node.GetStatus", rpc.ListStatusRoles()...)
