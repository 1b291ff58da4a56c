package routing

import (
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple relayRequest relayReply

// relayCall makes another frontend pass a request to the destination of a route. That frontend never relays it again.
var relayCall = rpc.NewMethod[relayRequest, relayReply](520, "frontend.RelayCall", rpc.RoleFrontend)

type relayRequest struct {
	Shard   uint16 // or readersIndex or sequencerIndex
	Method  uint16
	Request []byte
	Timeout time.Duration
}

type relayReply struct{ Reply []byte }
