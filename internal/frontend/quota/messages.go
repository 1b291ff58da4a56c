package quota

import (
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple charge chargeList chargeReply block countsRequest countPage

var (
	chargeSubjects = rpc.NewMethod[chargeList, chargeReply](510, "frontend.ChargeSubjects", rpc.RoleFrontend)
	blockSubject   = rpc.NewMethod[block, rpc.Empty](511, "frontend.BlockSubject", rpc.RoleFrontend)
	listCounts     = rpc.NewMethod[countsRequest, countPage](512, "frontend.ListCounts", rpc.RoleFrontend)
	storeCounts    = rpc.NewMethod[countPage, rpc.Empty](513, "frontend.StoreCounts", rpc.RoleFrontend)
)

type charge struct {
	Key    uint64
	Count  int64
	Period time.Duration

	rank int `msg:"-"` // of the receiver among the subject's owners
}

type chargeList struct{ Charges []charge }

// chargeReply lists the subjects that the charges brought to their limits.
type chargeReply struct{ Blocks []block }

// block is a subject with the time until it may act again, or in countPage.Refills until its allowance is complete.
type block struct {
	Key      uint64
	Duration time.Duration
}

// countsRequest asks for one of pageCount parts of what the frontend with Number should know.
type countsRequest struct {
	Number uint16
	Page   uint8
}

type countPage struct {
	Refills, Blocks []block
}
