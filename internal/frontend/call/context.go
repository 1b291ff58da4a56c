// Package call defines the calls from a frontend's HTTP layer into its logic: their context, their timeouts and their errors.
//
// A Context has a deadline but no cancellation, so a client that disconnects never interrupts a sequence of writes. An error is
// either an *acme.Problem, which the client receives, or an error of package rpc, whose details it does not.
package call

import (
	"encoding/binary"
	"net/netip"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/mtc"
)

const (
	// LongPollTimeout is how long a response waits for a final result, so that most clients never poll.
	LongPollTimeout = 4500 * time.Millisecond
	// ResponseTimeout bounds all RPCs that one request makes. It outlasts a failover.
	ResponseTimeout = 5500 * time.Millisecond

	// CommitTimeout is how long work that outlives its request tries to store its result.
	CommitTimeout = 10 * time.Second
	// CommitAttemptCount divides CommitTimeout into attempts that each outlast shardapi.MaxWait.
	CommitAttemptCount = 3
	// AttemptTimeout is the timeout of one such attempt.
	AttemptTimeout = CommitTimeout / CommitAttemptCount
)

// Context is the part of a request that does not depend on HTTP. Only the goroutine of the request may change it. Work that
// outlives the request copies what it needs, and makes its RPCs with a Context that has only StartTime.
type Context struct {
	// StartTime is the time from which all timeouts of the request count. It can precede the request's first byte, so nothing that
	// must be current during the request depends on it; see GetReceiveTime.
	StartTime time.Time
	// InputWaitTime is the time from StartTime until the request was received completely.
	InputWaitTime time.Duration
	Address       netip.Addr
	// Action names the request in the audit trail.
	Action string
	// AccountID is nil unless the signature of an account has been verified.
	AccountID *shardapi.AccountID

	// Work is what Admission has admitted.
	Work      admission.Work
	Admission *admission.Controller

	// Subject is set by the logic as soon as it is known, for the audit record of a rejection.
	Subject AuditSubject
	// HasPassedWindow is set once the window of a shard has admitted the new order of this request.
	HasPassedWindow bool
}

// AuditSubject is what a request concerns.
type AuditSubject struct {
	Order       *shardapi.OrderID
	Identifiers []acme.Identifier
	Serial      mtc.Serial
	CAIndex     int // of the issuer of Serial
}

// GetReceiveTime returns a time at which the client had sent the whole request, and had no response.
func (c *Context) GetReceiveTime() time.Time { return c.StartTime.Add(c.InputWaitTime) }

// GetTimeout returns the time left for RPCs.
func (c *Context) GetTimeout() time.Duration { return ResponseTimeout - time.Since(c.StartTime) }

// GetLongPollTime returns the time left for waiting on a final result.
func (c *Context) GetLongPollTime() time.Duration { return LongPollTimeout - time.Since(c.StartTime) }

// RequireOwner rejects a request for an object of another account. AccountID must not be nil.
func (c *Context) RequireOwner(owner shardapi.AccountID) error {
	if *c.AccountID != owner {
		return acme.NewProblem(acme.Unauthorized, "the resource belongs to another account")
	}
	c.Admission.ConfirmStep(&c.Work)
	return nil
}

// NewAuditRecord returns a record that names the client and Subject.
func (c *Context) NewAuditRecord(kind audit.Kind) *audit.Record {
	record := &audit.Record{
		Kind: kind, Address: audit.EncodeAddress(c.Address),
		NodeDetail: &audit.NodeDetail{Action: audit.Truncate(c.Action, audit.MaxLabelSize)},
	}
	for _, identifier := range profile.NormalizeIdentifiers(c.Subject.Identifiers[:min(len(c.Subject.Identifiers), profile.MaxIdentifierCount)]) {
		record.Names = append(record.Names, audit.Truncate(identifier.Value, audit.MaxLabelSize))
	}
	if c.AccountID != nil {
		record.Account = c.AccountID[:]
	}
	if c.Subject.Order != nil {
		record.Order = c.Subject.Order[:]
	}
	if c.Subject.Serial != 0 {
		record.Serials = []mtc.Serial{c.Subject.Serial}
		record.CANumber = audit.EncodeCAIndex(c.Subject.CAIndex)
	}
	return record
}

// IdentifyAccount returns the random part of id.
func IdentifyAccount(id shardapi.AccountID) uint64 { return binary.BigEndian.Uint64(id[len(id)-8:]) }
