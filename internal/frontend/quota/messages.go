package quota

import (
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple subject demand reserveRequest reserveReply settlement settlementList pageRequest usage usagePage countsFile

// The previous release used the method numbers 510 and 511.
var (
	reserveSubjects = rpc.NewMethod[reserveRequest, reserveReply](512, "frontend.ReserveSubjects", rpc.RoleFrontend)
	settleSubjects  = rpc.NewMethod[settlementList, rpc.Empty](513, "frontend.SettleSubjects", rpc.RoleFrontend)
	listUsage       = rpc.NewMethod[pageRequest, usagePage](514, "frontend.ListUsage", rpc.RoleFrontend)
	// refreshUsage returns when the frontend has copied its counts from the others once more.
	refreshUsage = rpc.NewMethod[rpc.Empty, rpc.Empty](515, "frontend.RefreshUsage", rpc.RoleFrontend)
)

// subject is the hash of a kind and a name, with its limit.
type subject struct {
	Key    uint64
	Count  int64
	Period time.Duration
}

// getInterval returns the time in which the allowance grows by one event.
func (s subject) getInterval() time.Duration { return max(s.Period/time.Duration(max(s.Count, 1)), 1) }

type demand struct {
	Subject subject
	// NeedsHold sets one event of the allowance aside.
	NeedsHold bool
}

type reserveRequest struct {
	HoldID  uint64
	Demands []demand
}

// reserveReply has, for each demand, 0 if it is granted, waitForHolds, or the time until its limit allows an event.
type reserveReply struct{ Waits []time.Duration }

// waitForHolds means that events in progress hold the rest of the allowance.
const waitForHolds time.Duration = -1

// settlement ends a hold, if it exists, and may count one event.
type settlement struct {
	Subject  subject
	HoldID   uint64
	IsCharge bool
}

type settlementList struct{ Settlements []settlement }

// pageRequest asks for one of pageCount parts of the counts that the frontend with Number owns.
type pageRequest struct {
	Number uint16
	Page   uint8
}

// usage says that the allowance of a subject is complete after Remaining, and grows by one event per Interval.
type usage struct {
	Key                 uint64
	Remaining, Interval time.Duration
}

type usagePage struct{ Usages []usage }

// countsFile is followed by its CRC-32 on disk.
type countsFile struct {
	Version         uint8
	UnixNanoseconds int64 // from which each Remaining counts
	Usages          []usage
}
