package sequencerapi

import (
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple BulkRevocationRequest BulkRevocationReply NameSearchRequest NameSearchReply

// The methods behind `mtca admin revoke` for many certificates.
var (
	// RevokeSerials commits all revocations of a request or, if one serial number is not a certificate, none. It is idempotent.
	RevokeSerials = rpc.NewMethod[BulkRevocationRequest, BulkRevocationReply](280, "sequencer.RevokeSerials", rpc.RoleFrontend, rpc.RoleSequencer)
	// SearchNames reads a part of a log.
	SearchNames = rpc.NewMethod[NameSearchRequest, NameSearchReply](281, "sequencer.SearchNames", rpc.RoleFrontend, rpc.RoleSequencer)
)

const (
	// MaxBulkSerials bounds the time for which one request occupies the loop of each replica.
	MaxBulkSerials = 1024
	// MaxSearchedEntries takes one core about 0.3 s.
	MaxSearchedEntries = 1 << 18
)

// BulkRevocationRequest names at most MaxBulkSerials certificates. Ascending serial numbers are read fastest.
type BulkRevocationRequest struct {
	Serials []mtc.Serial
	// Reason is a CRLReason. ReasonKeyCompromise also blocks the keys, as RevokeRequest.BlockKey does.
	Reason int
	DryRun bool
}

// RevocationOutcome says what a request did, or would do, to one serial number.
type RevocationOutcome uint16

// The outcomes. Only OutcomeRevoked is a change.
const (
	OutcomeRevoked RevocationOutcome = iota + 1
	OutcomeAlreadyRevoked
	OutcomeExpired
	OutcomeNotInLog
	OutcomeNotCertificate
)

// DescribeError returns why the serial number prevents a request, or "".
func (o RevocationOutcome) DescribeError() string {
	switch o {
	case OutcomeNotInLog:
		return "is not in the log"
	case OutcomeNotCertificate:
		return "is not a certificate"
	default:
		return ""
	}
}

// BulkRevocationReply holds the outcome of each serial number. Only a dry run has one that is an error.
type BulkRevocationReply struct {
	Outcomes []RevocationOutcome `json:"outcomes"`
}

// NameSearchRequest selects the unexpired certificates with one of Names, among MaxSearchedEntries entries from First.
type NameSearchRequest struct {
	First mtc.Serial `json:"first"`
	// Names holds normalized DNS names, wildcard names and IP addresses.
	Names []string `json:"names"`
	// Subdomains adds every name, with or without a wildcard, below one of Names.
	Subdomains bool `json:"subdomains"`
}

// NameSearchReply holds the serial numbers in ascending order.
type NameSearchReply struct {
	Serials []mtc.Serial `json:"serials"`
	// LogSize includes the entries that are not certified yet.
	LogSize uint64 `json:"log_size"`
}
