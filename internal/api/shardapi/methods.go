package shardapi

import (
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple CreateOrderRequest OrderRequest OrderReply AuthorizationReply ValidationRequest FinalizeRequest LeaderTime AwaitRequest
//msgp:vartuple SerialRequest ValidIssuanceRequest IssuanceReply ListOrdersRequest ListOrdersReply ControlRequest ControlReply ReplacementClaim ReplacementReply

// MaxWait is the longest time for which a shard delays a reply until the order is certified, or a check has its result.
const MaxWait = 2 * time.Second

// ValidIssuanceRequest asks for the issuance record at Position, provided that its order is valid and has Serial.
type ValidIssuanceRequest struct {
	Position Position
	Serial   mtc.Serial
}

// SerialRequest names a certified entry.
type SerialRequest struct {
	Serial  mtc.Serial
	CAIndex int
}

// CreateOrderRequest stores an order.
type CreateOrderRequest struct {
	Order Order
	// Replaced is the order of the certificate that Order.Replaces names, if it is on this shard and not claimed separately.
	Replaced *OrderID
	// Limits is nil for an order without rate limits. The leader derives Charges from it, and proposes only those.
	Limits  *OrderLimits
	Charges []QuotaRequest
	// IsMissingEarlierMark is set by a leader that has found no replacement of Replaced in the data of earlier format versions.
	IsMissingEarlierMark bool
	// Predecessor is the certificate that Order.Replaces names, if this shard has issued it. The leader derives Replaced from it.
	// Unless its issuance record passes Order.CheckReplaced and Order.CanClaimAtCreation, the reply is empty.
	Predecessor *Predecessor
	// ClientAddress is that of the request, for the audit trail.
	ClientAddress []byte `msg:",zerocopy"`
	// CAIndex is that of the CA that will probably issue the certificate.
	CAIndex int
	// ExpiresEarlierEras is set by the leader: a replacement of Replaced from an earlier era then counts as expired. The commands of earlier
	// releases judge it at their own time.
	ExpiresEarlierEras bool
}

// ReplacementClaim makes Replacement, an order on any shard, the one that renews Replaced, if Previous is that now.
type ReplacementClaim struct{ Replaced, Previous, Replacement OrderID }

// ReplacementReply names the order whose claim is in effect.
type ReplacementReply struct{ ID OrderID }

// OrderRequest reads an order.
type OrderRequest struct {
	ID OrderID
	// WaitMilliseconds delays the reply while the order's entry awaits certification.
	WaitMilliseconds uint16
	// WithIssuance adds the issuance record of a valid order, whose validations the reply may then omit.
	WithIssuance bool
}

// AwaitRequest reads an authorization.
type AwaitRequest struct {
	ID               AuthorizationID
	WaitMilliseconds uint16
}

// OrderReply contains the state of an order, or nil if it does not exist.
type OrderReply struct {
	State    *OrderState
	Issuance *Issuance
	// IsEstablished means that the shard has received orders for longer than an order counts for a renewal.
	IsEstablished bool
	// LeaderTime is a time before the reply was sent, or zero.
	LeaderTime LeaderTime
	// IsLate means that a FinalizeRequest has missed its LeaseEnd and had no effect. The reply then has no State.
	IsLate bool
	// Denial is set if the rate limits have left the request without effect. The reply then has no State.
	Denial *Denial
}

// LeaderTime is a time on the monotonic clock of the replica that leads a shard in Term.
type LeaderTime struct {
	Term      uint64
	Monotonic time.Duration
}

// AuthorizationReply contains one authorization. Order omits Identifiers and Reused, and is nil if
// the authorization does not exist.
type AuthorizationReply struct {
	Order      *Order
	Identifier acme.Identifier
	Validation Validation
	Time       int64 // as OrderState.Time
	// IdentifierCount is that of the order.
	IdentifierCount int
}

// GetTime returns the time from which the status of the authorization derives.
func (r *AuthorizationReply) GetTime() time.Time { return parseShardTime(r.Time) }

// CurrentStatus returns the status that the shard has committed, which never goes back.
func (r *AuthorizationReply) CurrentStatus() acme.Status {
	return r.Validation.Status(r.Order, r.GetTime())
}

// ValidationRequest moves an authorization to a later stage. The first result wins.
type ValidationRequest struct {
	ID         AuthorizationID
	Validation Validation
	Evidence   []byte `msg:",zerocopy"`
	// ClientAddress is that of the request, for the audit trail.
	ClientAddress []byte `msg:",zerocopy"`
}

// FinalizeRequest moves a ready order to a later stage. The first public key wins.
type FinalizeRequest struct {
	Stage FinalizationStage
	// Issuance needs Order and PublicKeyInfo in every stage. FinalizationSequenced adds the entry
	// and the CAA result; the shard sets the rest.
	Issuance         Issuance
	Problem          *acme.Problem // in FinalizationFailed
	WaitMilliseconds uint16
	Job              JobID // in FinalizationSequenced
	// LeaseEnd, unless it is nil, is the end of the frontend's lease on the order's account. Only that term's leader
	// accepts the request, and only before then, so that no entry is accepted once a deactivation is visible.
	LeaseEnd *LeaderTime
	// Charges contains the quota requests on this shard's counters, which only the request that adds the entry applies.
	Charges []QuotaRequest
	// CAIndex selects the CA that the entry names as its issuer.
	CAIndex int
	// StartTime becomes that of the Finalization.
	StartTime uint32
}

// IssuanceReply contains an issuance record, or nil if it does not exist.
type IssuanceReply struct {
	Issuance *Issuance
	// IsUnverified means that an earlier release wrote the record, and that the log may have a null entry instead.
	IsUnverified bool
}

// ListOrdersRequest asks for the orders of Account with IDs above After.
type ListOrdersRequest struct {
	Account AccountID
	After   OrderID
}

// ListOrdersReply contains one page of orders that are not invalid. Last is the next request's
// After, or nil at the end.
type ListOrdersReply struct {
	Orders []OrderID
	Last   *OrderID
}

// ControlRequest asks what Account has proven about Identifiers.
type ControlRequest struct {
	Account     AccountID
	Identifiers []acme.Identifier
	// MaxPrecedentTime, unless it is 0, omits a precedent that was finalized after this Unix time.
	MaxPrecedentTime int64
}

// ControlReply contains what one shard knows about the identifiers of a ControlRequest.
type ControlReply struct {
	// Times contains for each identifier the time of its latest successful validation, in Unix seconds, or 0.
	// One that is older than ValidationLifetime may be missing. A deactivated authorization does not count.
	Times []int64
	// Precedent is that of an order with exactly these identifiers.
	Precedent Precedent
}

// The order calls. All are linearizable and idempotent, and a write returns the resulting state.
var (
	// CreateOrder returns no state if another order that may not be invalid replaces the same
	// certificate or after CancelReplacement, and rpc.ErrOverloaded while issuance is stalled.
	CreateOrder      = rpc.NewMethod[CreateOrderRequest, OrderReply](410, "shard.CreateOrder", rpc.RoleFrontend)
	GetOrder         = rpc.NewMethod[OrderRequest, OrderReply](411, "shard.GetOrder", rpc.RoleFrontend)
	GetAuthorization = rpc.NewMethod[AuthorizationID, AuthorizationReply](412, "shard.GetAuthorization", rpc.RoleFrontend)
	RecordValidation = rpc.NewMethod[ValidationRequest, AuthorizationReply](413, "shard.RecordValidation", rpc.RoleFrontend)
	// AwaitValidation is GetAuthorization, and AwaitChecks is GetOrder. While the authorization is in ValidationStarted, or the order
	// HasRunningCheck, they delay the reply until the order changes, for up to WaitMilliseconds.
	AwaitValidation = rpc.NewMethod[AwaitRequest, AuthorizationReply](490, "shard.AwaitValidation", rpc.RoleFrontend)
	AwaitChecks     = rpc.NewMethod[OrderRequest, OrderReply](491, "shard.AwaitChecks", rpc.RoleFrontend)
	// FinalizeOrder returns rpc.ErrOverloaded while the backlog of uncertified entries is full.
	FinalizeOrder    = rpc.NewMethod[FinalizeRequest, OrderReply](414, "shard.FinalizeOrder", rpc.RoleFrontend)
	FindIssuance     = rpc.NewMethod[SerialRequest, IssuanceReply](425, "shard.FindIssuance", rpc.RoleFrontend)
	GetIssuance      = rpc.NewMethod[Position, IssuanceReply](415, "shard.GetIssuance", rpc.RoleFrontend, rpc.RoleSequencer)
	GetValidIssuance = rpc.NewMethod[ValidIssuanceRequest, IssuanceReply](426, "shard.GetValidIssuance", rpc.RoleFrontend)
	ListOrders       = rpc.NewMethod[ListOrdersRequest, ListOrdersReply](416, "shard.ListOrders", rpc.RoleFrontend)
	GetControl       = rpc.NewMethod[ControlRequest, ControlReply](417, "shard.GetControl", rpc.RoleFrontend)
	ClaimReplacement = rpc.NewMethod[ReplacementClaim, ReplacementReply](418, "shard.ClaimReplacement", rpc.RoleFrontend)
	// CancelReplacement is GetOrder for the order that has a claim. If that order does not exist, it can never be created afterwards.
	CancelReplacement = rpc.NewMethod[OrderRequest, OrderReply](419, "shard.CancelReplacement", rpc.RoleFrontend)
)
