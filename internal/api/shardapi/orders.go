package shardapi

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/mtc"
)

//msgp:replace mtc.Hash with:[32]byte
//msgp:replace mtc.Serial with:uint64
//msgp:replace acme.ChallengeType with:string
//msgp:vartuple Order AuthorizationID Validation Position Finalization OrderState Issuance Evidence

const (
	// OrderLifetime is the time from newOrder within which an order must be finalized.
	OrderLifetime = 24 * time.Hour
	// ReusePeriod is the time from a validation within which new orders reuse it.
	ReusePeriod = 7 * time.Hour
	// ValidationLifetime is the time from a validation within which its order must be finalized.
	ValidationLifetime = 8 * time.Hour
	// SigningReserve follows ValidationLifetime, so that the CA can sign the entry of an order that is finalized at its end.
	SigningReserve = 10 * time.Minute
	// CAALifetime is the time from a CAA check within which the CA must sign (Baseline Requirements, Section 4.2.2.1).
	CAALifetime = 8 * time.Hour
	// OrderRetention outlasts the order and its certificate. The order is deleted afterwards.
	OrderRetention = 10 * 24 * time.Hour
	// MaxIdentifierCount is the number of values of AuthorizationID.Index.
	MaxIdentifierCount = 256
)

// Order is the immutable part of an order.
type Order struct {
	ID          OrderID
	Account     AccountID
	Identifiers []acme.Identifier
	// TokenSeed is the random value from which the challenge tokens are derived.
	TokenSeed [16]byte
	// Reused is empty, or contains for each identifier the authorization of an earlier order on the
	// same shard, or the zero value. The shard sets it.
	Reused  []AuthorizationID
	Profile string
	// Replaces is the RFC 9773 identifier of the certificate that this order renews.
	Replaces string
	// Renewal means that the order has a Precedent. The shard sets it.
	Renewal bool
	// OverrideID identifies the shard's last override before the order, or is 0. The shard sets it.
	OverrideID uint64
	// Era is the number of times that the shard had set its time back when it created the order.
	Era uint32
	// IsDiverted means that a shard which its names select, or once selected, did not respond, so Renewal may be wrongly false.
	IsDiverted bool
	// WorkingShards lists the shards among which that of a diverted order was selected.
	WorkingShards []uint16

	// The shard sets the following fields.

	// IsPlacedByName is false in the orders of format versions 1 and 2, whose shard PlaceByAccount selected.
	IsPlacedByName bool
	Exemption      Exemption
	// SkipsValidationLimit means that failed_validations neither rejects nor delays the order's challenges.
	SkipsValidationLimit bool
	// AttemptKeys names the counters of OrderLimits that the order was charged to.
	AttemptKeys []uint64
}

// AuthorizationID names the authorization that an order created for one of its identifiers.
type AuthorizationID struct {
	Order OrderID
	Index uint8
}

// AuthorizationID returns the authorization, own or reused, of the identifier at index.
func (o *Order) AuthorizationID(index int) AuthorizationID {
	if index < len(o.Reused) && o.Reused[index] != (AuthorizationID{}) {
		return o.Reused[index]
	}
	return AuthorizationID{Order: o.ID, Index: uint8(index)}
}

// Expiry returns the end of the order's lifetime.
func (o *Order) Expiry() time.Time { return o.ID.CreatedAt().Add(OrderLifetime).Truncate(time.Second) }

// ValidationStage is the progress of an authorization.
type ValidationStage uint8

// An authorization moves only to a later stage.
const (
	ValidationPending ValidationStage = iota
	// ValidationStarted is stored only for a slow validation, so that any frontend resumes it.
	ValidationStarted
	ValidationSucceeded
	ValidationFailed
	ValidationDeactivated
)

// Validation is the mutable part of an authorization.
type Validation struct {
	Stage   ValidationStage
	Type    acme.ChallengeType
	Time    int64 // Unix seconds at the start of the successful validation, or 0
	Problem *acme.Problem
	Job     JobID // unused; format version 2 stored it in ValidationFailed
	// Thumbprint is that of the account key which responded to the challenge, in base64url. It is set in ValidationStarted.
	Thumbprint string
	// SkippedLabelCount selects the ancestor of the identifier at which dns-persist-01 validates.
	SkippedLabelCount uint8
	// Shortening is the number of seconds by which that record's persistUntil precedes the end of the SigningReserve, or 0.
	Shortening uint16
	// StartTime is in Unix seconds, and set in ValidationStarted.
	StartTime uint32
}

// GetLifetimeStart returns the Unix time from which ValidationLifetime and ReusePeriod count after a successful validation.
func (v *Validation) GetLifetimeStart() int64 { return v.Time - int64(v.Shortening) }

// LimitLifetime makes the SigningReserve end by the Unix time until, which is not before v.Time.
func (v *Validation) LimitLifetime(until int64) {
	v.Shortening = uint16(max(v.Time+int64((ValidationLifetime+SigningReserve).Seconds())-until, 0))
}

// JobID is a nonzero random number that is stored with a finalization. Several frontends may run the same
// one, and each that does not find its own number in the reply refunds its charges.
type JobID uint32

// NewJobID returns a random JobID.
func NewJobID() JobID { return JobID(rand.Uint32() | 1) }

// Expiry returns when the authorization ends. order is the order that created it.
func (v *Validation) Expiry(order *Order) time.Time {
	if v.Time != 0 {
		return time.Unix(v.GetLifetimeStart(), 0).Add(ValidationLifetime)
	}
	return order.Expiry()
}

// Status returns the status of the authorization (RFC 8555, Section 7.1.6).
func (v *Validation) Status(order *Order, now time.Time) acme.Status {
	switch {
	case v.Stage == ValidationFailed:
		return acme.StatusInvalid
	case v.Stage == ValidationDeactivated:
		return acme.StatusDeactivated
	case now.After(v.Expiry(order)):
		return acme.StatusExpired
	case v.Stage == ValidationSucceeded:
		return acme.StatusValid
	}
	return acme.StatusPending
}

// Position is the index of a finalized entry in the stream from its shard to the sequencer.
type Position struct {
	Epoch    uint16
	Sequence uint64
}

// FinalizationStage is the progress of an order after a finalize request.
type FinalizationStage uint8

// An order moves only to a later stage.
const (
	FinalizationNone FinalizationStage = iota
	// FinalizationStarted is stored only for a slow CAA check, so that any frontend resumes it.
	FinalizationStarted
	FinalizationSequenced
	FinalizationFailed
)

// Finalization is the state of an order after a finalize request.
type Finalization struct {
	Stage         FinalizationStage
	PublicKeyInfo []byte        // in FinalizationStarted
	Position      Position      // in FinalizationSequenced
	Problem       *acme.Problem // in FinalizationFailed
	Job           JobID         // in FinalizationSequenced
	StartTime     uint32        // in FinalizationStarted; Unix seconds
}

// OrderState is all that determines the status of an order.
type OrderState struct {
	Order        Order
	Validations  []Validation // by identifier, reused ones included
	Finalization Finalization
	// Serial is nonzero once a committed batch record certifies the order's entry.
	Serial mtc.Serial
	// Time is the shard's committed time for this order, in Unix seconds.
	Time int64
}

// GetCAIndex returns the index of the CA of an order in FinalizationSequenced.
func (s *OrderState) GetCAIndex() int { return GetCAIndex(s.Finalization.Position.Epoch) }

// CurrentStatus returns the status that the shard has committed, which never goes back.
func (s *OrderState) CurrentStatus() acme.Status { return s.Status(s.GetTime()) }

// HasRunningCheck reports whether the order is not invalid, and one of its validations or its CAA check has started and has no result.
func (s *OrderState) HasRunningCheck() bool {
	isStarted := func(v Validation) bool { return v.Stage == ValidationStarted }
	return (s.Finalization.Stage == FinalizationStarted || slices.ContainsFunc(s.Validations, isStarted)) && s.CurrentStatus() != acme.StatusInvalid
}

// GetTime returns the time from which the statuses of the order and its validations derive.
func (s *OrderState) GetTime() time.Time { return parseShardTime(s.Time) }

func parseShardTime(seconds int64) time.Time {
	if seconds == 0 { // The shard runs a version that commits no time.
		return time.Now()
	}
	return time.Unix(seconds, 0)
}

// DescribeRejection returns the response to a finalize request for an order that is neither processing nor valid. The stored
// cause may be a server error, but repeating the request cannot help, so the response never is one.
func (s *OrderState) DescribeRejection() *acme.Problem {
	switch cause := s.Finalization.Problem; {
	case cause == nil:
		return acme.NewProblem(acme.OrderNotReady, "order is %s, expected ready", s.CurrentStatus())
	case cause.Status >= http.StatusInternalServerError || cause.Type == acme.RateLimited: // These would ask the client to retry.
		return acme.NewProblem(acme.OrderNotReady, "order is invalid: %s", cause.Detail)
	default:
		return cause
	}
}

// Status returns the status of the order at now (RFC 8555, Section 7.1.6).
func (s *OrderState) Status(now time.Time) acme.Status {
	switch {
	case s.Finalization.Stage == FinalizationFailed:
		return acme.StatusInvalid
	case s.Serial != 0:
		return acme.StatusValid
	case s.Finalization.Stage == FinalizationSequenced:
		return acme.StatusProcessing
	case now.After(s.Order.Expiry()):
		return acme.StatusInvalid
	}
	status := acme.StatusReady
	if s.Finalization.Stage == FinalizationStarted {
		status = acme.StatusProcessing
	}
	for i := range s.Validations {
		switch s.Validations[i].Status(&s.Order, now) {
		case acme.StatusValid:
		case acme.StatusPending:
			status = acme.StatusPending
		default:
			return acme.StatusInvalid
		}
	}
	return status
}

// Expiry returns the time after which the order cannot be finalized.
func (s *OrderState) Expiry() time.Time {
	expiry := s.Order.Expiry()
	for i := range s.Validations {
		if candidate := s.Validations[i].Expiry(&s.Order); candidate.Before(expiry) {
			expiry = candidate
		}
	}
	return expiry
}

// Evidence documents the validation of one identifier.
type Evidence struct {
	Type   acme.ChallengeType
	Time   int64  // Unix seconds
	Detail []byte // as package validation encodes it
}

// Issuance is the record of a finalized entry. It outlives its order.
type Issuance struct {
	Entry    []byte   `msg:",zerocopy"`
	LeafHash mtc.Hash // as the frontend computed it
	// Deadline, in Unix seconds, is the latest time for the first signature: the end of CAALifetime or of a SigningReserve.
	Deadline      int64
	PublicKeyInfo []byte `msg:",zerocopy"`
	Order         OrderID
	Account       AccountID
	CAATime       int64      // Unix seconds
	CAAEvidence   []byte     `msg:",zerocopy"`
	Validations   []Evidence // by identifier
	// IsNull means that the log has a null entry instead. The record stays, because runs have no gaps.
	IsNull bool
	// HasPassedLimit marks a replacement that has used ExemptionRevocation, because a rate limit would have rejected it.
	HasPassedLimit bool
	// AccountKeyHash is passed on as sequencerapi.RunEntry.AccountKeyHash.
	AccountKeyHash mtc.Hash
	// HasUnchargedNames marks a replacement without a precedent that has used ExemptionRequested, after a rejection.
	HasUnchargedNames bool
	// ClientAddress is that of the finalize request, for the audit trail.
	ClientAddress []byte `msg:",zerocopy"`
}

// HasExpired reports whether the certificate has expired at now.
func (i *Issuance) HasExpired(now time.Time) bool {
	_, notAfter, err := mtc.ReadEntryValidity(i.Entry)
	return err == nil && notAfter < now.Unix()
}
