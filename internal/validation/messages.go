package validation

import (
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false
//msgp:vartuple Request ChallengeRequest CAAName CAARequest Result Evidence Dissent Connection RecordSet
//msgp:limit arrays:128

// Request describes one challenge.
type Request struct {
	// Identifier is normalized, and may be a wildcard name.
	Identifier       acme.Identifier
	Type             acme.ChallengeType
	Token            string
	KeyAuthorization string
	AccountURL       string
	// The next three fields are for dns-persist-01. SkippedLabelCount selects an ancestor of Identifier, and a record must
	// persist until RequiredUntil, in Unix seconds.
	SkippedLabelCount uint8
	RequiredUntil     int64
	// AcceptDigest lets the record name the account by accountdigest, which the Baseline Requirements do not.
	AcceptDigest bool
	// LastFailure, if not nil, receives the problem of each attempt after which the validation continues.
	LastFailure *atomic.Pointer[acme.Problem] `msg:"-"`
	// Socket, if not nil, is acquired for the connections to the site.
	Socket SocketSlot `msg:"-"`
	// Lookups, if not nil, is the result of Validator.StartAddressLookups for Identifier.
	Lookups *AddressLookups `msg:"-"`
}

// ChallengeRequest asks a perspective for a validation.
type ChallengeRequest struct {
	Request Request
	// RetryPeriod replaces Config.RetryPeriod, because the frontend has used a part of it.
	RetryPeriod time.Duration
}

// CAAName is an identifier of an order and the method that validated it.
type CAAName struct {
	Identifier acme.Identifier
	Type       acme.ChallengeType
}

// CAARequest asks a perspective for a CAA check.
type CAARequest struct {
	AccountURL  string
	Names       []CAAName
	RetryPeriod time.Duration // as in ChallengeRequest
}

// Result is a perspective's reply. Corroborated is explicit so that an empty reply permits nothing.
type Result struct {
	Corroborated bool
	Problem      *acme.Problem
	PersistUntil int64 // as in Evidence
}

// Evidence records a validation or CAA check.
type Evidence struct {
	Version uint8 `json:"version"`
	// Time is the start of the check, in Unix seconds.
	Time int64 `json:"time"`
	// Method is a challenge type or MethodCAA.
	Method string `json:"method"`
	// Identifier is empty for a CAA check, which covers every DNS name of its certificate.
	Identifier  string       `json:"identifier,omitempty"`
	Connections []Connection `json:"connections,omitempty"`
	// RecordSets contains the matching TXT record, or each relevant CAA record set that exists.
	RecordSets []RecordSet `json:"record_sets,omitempty"`
	// Perspectives names the remote perspectives that corroborated the result, of PerspectiveCount asked.
	Perspectives     []string `json:"perspectives,omitempty"`
	PerspectiveCount int      `json:"perspective_count,omitzero"`
	// PersistUntil is the earliest such parameter among the records of dns-persist-01 that this node and the quorum found, or 0.
	PersistUntil int64 `json:"persist_until,omitzero"`
	// Dissents contains the result of each asked perspective that is not in Perspectives.
	Dissents []Dissent `json:"other_perspectives,omitempty"`
}

// Dissent is the result of a perspective that did not corroborate a check.
type Dissent struct {
	Name string `json:"name"`
	// Result is ResultRejected, ResultUnavailable or ResultNotAwaited.
	Result string `json:"result"`
	Detail string `json:"detail,omitempty"`
}

// Connection is one connection to the subscriber.
type Connection struct {
	Address string `json:"address"`
	// RedirectURL is empty for the first connection.
	RedirectURL string `json:"redirect_url,omitempty"`
}

// RecordSet contains DNS records of one name, in presentation format.
type RecordSet struct {
	Name    string   `json:"name"`
	Records []string `json:"records"`
	// Authenticated is true if the resolver validated the answer with DNSSEC.
	Authenticated bool `json:"dnssec"`
}
