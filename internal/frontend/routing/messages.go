package routing

import (
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple probeRequest probeReply relayRequest relayReply

var (
	// probeGroup makes another frontend call a group over its own connections.
	probeGroup = rpc.NewMethod[probeRequest, probeReply](520, "frontend.ProbeGroup", rpc.RoleFrontend)
	// relayCall makes another frontend pass a request to a group. It never relays the request again.
	relayCall = rpc.NewMethod[relayRequest, relayReply](521, "frontend.RelayCall", rpc.RoleFrontend)
)

// groupID is the index of a shard, or one of the constants.
type groupID int16

const (
	readersID   groupID = -1
	sequencerID groupID = -2
)

type probeRequest struct{ Group groupID }

type probeReply struct {
	IsReachable  bool
	FailingCount int // of the routes of the frontend that answers
}

type relayRequest struct {
	Group   groupID
	Method  uint16
	Request []byte
	Timeout time.Duration
}

type relayReply struct{ Reply []byte }
