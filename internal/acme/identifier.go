// Package acme defines the RFC 8555 values that the server and the project's clients share.
package acme

import "strings"

//go:generate go tool msgp -file . -o messages_gen.go -io=false -tests=false
//msgp:ignore Directory DirectoryMeta AccountRequest Account OrderRequest Order OrderList FinalizeRequest Authorization Challenge RevocationRequest RenewalInfo
//msgp:vartuple Identifier Problem

// IdentifierType is the type of an ACME identifier.
type IdentifierType string

// Identifier types (RFC 8555, Section 9.7.7; RFC 8738, Section 3).
const (
	IdentifierDNS IdentifierType = "dns"
	IdentifierIP  IdentifierType = "ip"
)

// Identifier is a DNS name or an IP address. A wildcard name keeps its "*." prefix in Value.
type Identifier struct {
	Type  IdentifierType `json:"type"`
	Value string         `json:"value"`
}

// SplitWildcard returns the identifier without a "*." prefix, and whether it had one.
func (i Identifier) SplitWildcard() (base Identifier, wildcard bool) {
	i.Value, wildcard = strings.CutPrefix(i.Value, "*.")
	return i, wildcard
}

// ChallengeType names a validation method.
type ChallengeType string

// Challenge types (RFC 8555, Section 8; RFC 8737; draft-ietf-acme-dns-account-label; draft-ietf-acme-dns-persist).
const (
	ChallengeHTTP01       ChallengeType = "http-01"
	ChallengeDNS01        ChallengeType = "dns-01"
	ChallengeTLSALPN01    ChallengeType = "tls-alpn-01"
	ChallengeDNSAccount01 ChallengeType = "dns-account-01"
	ChallengeDNSPersist01 ChallengeType = "dns-persist-01"
)

// Status is the status of an account, order, authorization or challenge (RFC 8555, Section 7.1.6).
type Status string

// Object statuses.
const (
	StatusPending     Status = "pending"
	StatusReady       Status = "ready"
	StatusProcessing  Status = "processing"
	StatusValid       Status = "valid"
	StatusInvalid     Status = "invalid"
	StatusExpired     Status = "expired"
	StatusDeactivated Status = "deactivated"
)
