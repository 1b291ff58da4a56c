package shardapi

import (
	"encoding/binary"
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

//msgp:vartuple QuotaRequest Event Rejection EventsRequest EventsReply OrderLimits Denial

// Action is what an event does to a counter.
type Action uint8

// Stored Raft logs contain these numbers.
const (
	// ActionCheck rejects the event if the counter is at its limit.
	ActionCheck Action = iota
	// ActionCharge is ActionCheck, and counts the event.
	ActionCharge
	// ActionCount counts the event even at the limit, and ends its reservation.
	ActionCount
	// ActionReserve reserves one event of the allowance for ReservationLifetime. An event has at most one reservation.
	ActionReserve
	// ActionRefund reverts the ActionCharge or ActionReserve of the same event.
	ActionRefund
	// ActionConfirm makes the provisional charge of QuotaRequest.ProvisionalOrder final, and ActionWaive reverts it.
	ActionConfirm
	ActionWaive
)

// ReservationLifetime outlasts a validation and the attempts to store its result.
const ReservationLifetime = time.Minute

// QuotaRequest applies an action to the counter with Key, whose limit is a burst of Count events, and then Count in each Period.
// Shards have no configuration of limits, so a reload of the frontends changes them.
type QuotaRequest struct {
	Key    uint64
	Count  int64
	Period time.Duration
	Action Action
	// WaivedBy is the lowest exemption with which a new order skips the quota request. Only OrderLimits.QuotaRequests uses it.
	WaivedBy Exemption
	// ProvisionalOrder, if set with ActionCharge, is the charged order, which an unresponsive shard may know as a renewal.
	ProvisionalOrder *OrderID
}

// Event is a set of quota requests that a shard grants or rejects together.
type Event struct {
	// ID makes an event count once, however often it is sent. It is 0 inside a command that is idempotent itself.
	ID uint64
	// Job identifies the sender. A charge is refunded once every job that has requested it has asked for that.
	Job           JobID
	QuotaRequests []QuotaRequest
	// TracksJobs is false in the commands of earlier releases, in which a second job makes a charge permanent and shares no reservation.
	TracksJobs bool
}

// GetEventID returns the Event.ID of the order's creation and finalization, which never charge the same counter.
func (id OrderID) GetEventID() uint64 { return binary.BigEndian.Uint64(id[8:]) | 1<<63 }

// GetEventID returns the Event.ID of the authorization's validation.
func (id AuthorizationID) GetEventID() uint64 { return id.Order.GetEventID() ^ (uint64(id.Index) + 1) }

// Rejection names the quota request that has rejected an event.
type Rejection struct {
	Key uint64
	// Wait is the time until the limit allows an event, or 0 if reservations have the rest of the allowance.
	Wait time.Duration
	// ProvisionalOrders lists some of the counter's provisional charges. The rejection is final only without any.
	ProvisionalOrders []OrderID
}

// EventsRequest contains independent events, which are applied in order.
type EventsRequest struct{ Events []Event }

// EventsReply contains a rejection or nil for each event.
type EventsReply struct{ Rejections []*Rejection }

// Precedent says who has recently obtained a certificate for exactly the identifiers of an order.
type Precedent uint8

// A higher precedent gives a wider exemption.
const (
	PrecedentNone Precedent = iota
	PrecedentOtherAccount
	PrecedentSameAccount
)

// Exemption says which rate limits do not apply to an order. Each includes the lower ones.
type Exemption uint8

// Stored orders contain these numbers.
const (
	ExemptionNone Exemption = iota
	// ExemptionIssuedNames waives certificates_per_domain for an order that has a precedent.
	ExemptionIssuedNames
	// ExemptionRenewal also waives orders_per_account.
	ExemptionRenewal
	// ExemptionRevocation waives every limit for the replacement of a certificate that its subscriber may have revoked.
	ExemptionRevocation
	// ExemptionRequested waives every limit for the replacement of a certificate whose renewal window has opened, or that the operator has revoked.
	ExemptionRequested
)

// OrderLimits contains what the leader needs to select the exemption of a new order, and to apply the remaining limits.
type OrderLimits struct {
	// QuotaRequests has those on this shard's counters.
	QuotaRequests []QuotaRequest
	// MinExemption is the lowest exemption for which the frontend has applied every quota request on other shards.
	MinExemption Exemption
	// Precedent is the highest that other shards have reported.
	Precedent Precedent
	// RequiresPrecedent denies an order without a precedent, because the frontend has yet to ask shards that may have one.
	RequiresPrecedent bool
	// Replacement is ExemptionRevocation or ExemptionRequested if the order replaces a certificate that is due.
	Replacement Exemption
	// An exempt order is charged to the following counters instead, and refunded when it is finalized. They therefore bound the
	// exempt orders that yield no certificate. ReplacementAttempts has that of the replaced certificate, if it is on this shard.
	ReplacementAttempts []QuotaRequest
	// RenewalAttempts is for the account's name set, and TransferAttempts for all its name sets with PrecedentOtherAccount.
	RenewalAttempts, TransferAttempts QuotaRequest
	// IsDryRun only asks whether the order would be accepted.
	IsDryRun bool
}

// Denial says why the rate limits have left a request without effect.
type Denial struct {
	// Exemption is the one that a new order would have.
	Exemption Exemption
	// Rejection is nil if Exemption is below OrderLimits.MinExemption, or because of OrderLimits.RequiresPrecedent.
	Rejection *Rejection
	// HasPrecedent is the Order.Renewal that a new order would have.
	HasPrecedent bool
}

var (
	// ApplyEvents is idempotent for events with an ID.
	ApplyEvents = rpc.NewMethod[EventsRequest, EventsReply](430, "shard.ApplyEvents", rpc.RoleFrontend)
	// CheckEvents is ApplyEvents without a write.
	CheckEvents = rpc.NewMethod[EventsRequest, EventsReply](431, "shard.CheckEvents", rpc.RoleFrontend)
)
