package acme

import (
	"fmt"
	"net/http"
	"strings"
)

// ProblemType is the URN of an ACME error (RFC 8555, Section 6.7).
type ProblemType string

const problemNamespace = "urn:ietf:params:acme:error:"

// Problem types of RFC 8555, RFC 9773 and draft-ietf-acme-profiles.
const (
	AccountDoesNotExist     ProblemType = problemNamespace + "accountDoesNotExist"
	AlreadyReplaced         ProblemType = problemNamespace + "alreadyReplaced"
	AlreadyRevoked          ProblemType = problemNamespace + "alreadyRevoked"
	BadCSR                  ProblemType = problemNamespace + "badCSR"
	BadNonce                ProblemType = problemNamespace + "badNonce"
	BadPublicKey            ProblemType = problemNamespace + "badPublicKey"
	BadRevocationReason     ProblemType = problemNamespace + "badRevocationReason"
	BadSignatureAlgorithm   ProblemType = problemNamespace + "badSignatureAlgorithm"
	CAA                     ProblemType = problemNamespace + "caa"
	Connection              ProblemType = problemNamespace + "connection"
	DNS                     ProblemType = problemNamespace + "dns"
	ExternalAccountRequired ProblemType = problemNamespace + "externalAccountRequired"
	IncorrectResponse       ProblemType = problemNamespace + "incorrectResponse"
	InvalidContact          ProblemType = problemNamespace + "invalidContact"
	InvalidProfile          ProblemType = problemNamespace + "invalidProfile"
	Malformed               ProblemType = problemNamespace + "malformed"
	OrderNotReady           ProblemType = problemNamespace + "orderNotReady"
	RateLimited             ProblemType = problemNamespace + "rateLimited"
	RejectedIdentifier      ProblemType = problemNamespace + "rejectedIdentifier"
	ServerInternal          ProblemType = problemNamespace + "serverInternal"
	TLS                     ProblemType = problemNamespace + "tls"
	Unauthorized            ProblemType = problemNamespace + "unauthorized"
	UnsupportedContact      ProblemType = problemNamespace + "unsupportedContact"
	UnsupportedIdentifier   ProblemType = problemNamespace + "unsupportedIdentifier"
)

// Problem is an RFC 7807 problem document.
type Problem struct {
	Type        ProblemType `json:"type"`
	Detail      string      `json:"detail,omitempty"`
	Status      int         `json:"status,omitzero"`
	Identifier  *Identifier `json:"identifier,omitempty"`
	Subproblems []*Problem  `json:"subproblems,omitempty"`
	// Algorithms accompanies BadSignatureAlgorithm (RFC 8555, Section 6.2).
	Algorithms []string `json:"algorithms,omitempty" msg:"-"`
	// Instance accompanies AlreadyReplaced, and is the URL of the other order.
	Instance string `json:"instance,omitempty" msg:"-"`
	// RetryAfterSeconds becomes the Retry-After header when it is positive.
	RetryAfterSeconds int `json:"-" msg:"-"`
	// AllowsOtherMethod accompanies CAA if the records would allow the issuance after another kind of validation.
	AllowsOtherMethod bool `json:"-"`
}

// NewProblem returns a problem with the usual HTTP status of problemType.
func NewProblem(problemType ProblemType, format string, arguments ...any) *Problem {
	status := http.StatusBadRequest
	switch problemType {
	case Unauthorized, CAA, OrderNotReady, ExternalAccountRequired:
		status = http.StatusForbidden
	case AlreadyReplaced:
		status = http.StatusConflict
	case RateLimited:
		status = http.StatusTooManyRequests
	case ServerInternal:
		status = http.StatusInternalServerError
	}
	return &Problem{Type: problemType, Detail: fmt.Sprintf(format, arguments...), Status: status}
}

// WithStatus replaces the HTTP status and returns p.
func (p *Problem) WithStatus(status int) *Problem {
	p.Status = status
	return p
}

// CombineProblems returns nil for no problems, and otherwise a problem with the type of the first
// one that lists all as subproblems (RFC 8555, Section 6.7.1). Each must have its Identifier set.
func CombineProblems(problems []*Problem) *Problem {
	if len(problems) == 0 {
		return nil
	}
	first := problems[0]
	combined := &Problem{Type: first.Type, Detail: first.Detail, Status: first.Status, Subproblems: problems}
	if len(problems) > 1 {
		combined.Detail += fmt.Sprintf(" (and %d more; see subproblems)", len(problems)-1)
	}
	return combined
}

func (p *Problem) Error() string {
	return strings.TrimPrefix(string(p.Type), problemNamespace) + ": " + p.Detail
}
