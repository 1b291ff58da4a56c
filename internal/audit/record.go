// Package audit keeps the records that the Baseline Requirements, Section 5.4.1, require. Each shard stores them in its
// replicated state: it derives most from its own commands, and a Recorder on each node sends it the others.
package audit

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// Kind is the type of an event. Records store these numbers. Within one second they also order the display of TrailCertificates.
type Kind uint8

// The kinds below KindNodeStarted belong to TrailCertificates.
const (
	KindAccountCreated Kind = iota + 1
	KindAccountUpdated
	KindAccountKeyChanged
	KindAccountDeactivated
	KindOrderCreated
	KindValidationUndecided
	KindValidationSucceeded
	KindValidationFailed
	KindAuthorizationDeactivated
	KindCAAUndecided
	KindIssuanceRejected
	KindCertificateIssued
	KindRevocationRequested
	KindCertificateRevoked
	KindRequestRejected
	KindRecordsOmitted
	KindAdminDenied
	KindCRLsSigned
	KindPeerRejected
	KindNamesResumed
)

// The kinds of TrailOperations.
const (
	KindNodeStarted Kind = iota + 128
	KindAdminStarted
	KindConfigurationReloaded
	KindAdminFinished
	KindNodeStopped
	KindTokenFailed
	KindTokenConnected
)

var kindNames = map[Kind]string{
	KindAccountCreated: "account-created", KindAccountUpdated: "account-updated", KindAccountKeyChanged: "account-key-changed",
	KindAccountDeactivated: "account-deactivated", KindOrderCreated: "order-created", KindValidationUndecided: "validation-undecided",
	KindValidationSucceeded: "validation-succeeded", KindValidationFailed: "validation-failed",
	KindAuthorizationDeactivated: "authorization-deactivated", KindCAAUndecided: "caa-undecided", KindIssuanceRejected: "issuance-refused",
	KindCertificateIssued: "certificate-issued", KindRevocationRequested: "revocation-requested", KindCertificateRevoked: "certificate-revoked",
	KindRequestRejected: "request-refused", KindRecordsOmitted: "records-omitted", KindAdminDenied: "admin-denied", KindCRLsSigned: "crls-signed",
	KindNodeStarted: "node-started", KindAdminStarted: "admin-started", KindConfigurationReloaded: "configuration-reloaded",
	KindAdminFinished: "admin-finished", KindNodeStopped: "node-stopped", KindTokenFailed: "token-failed", KindTokenConnected: "token-connected",
	KindPeerRejected: "peer-rejected", KindNamesResumed: "names-resumed",
}

func (k Kind) String() string {
	if name, found := kindNames[k]; found {
		return name
	}
	return fmt.Sprintf("event-%d", uint8(k))
}

// ParseKinds returns the kind with the name, or all whose names start with it and a hyphen.
func ParseKinds(name string) (kinds []Kind, err error) {
	var names []string
	for kind, candidate := range kindNames {
		if names = append(names, candidate); strings.HasPrefix(candidate+"-", name+"-") {
			kinds = append(kinds, kind)
		}
	}
	if slices.Sort(names); kinds == nil {
		return nil, fmt.Errorf("event %q is unknown, expected one of %s", name, strings.Join(names, ", "))
	}
	return kinds, nil
}

// Trail returns the trail that stores records of the kind.
func (k Kind) Trail() TrailID {
	if k >= KindNodeStarted {
		return TrailOperations
	}
	return TrailCertificates
}

// MethodSet has a bit for each of methods. Records store it, so that list only grows.
type MethodSet uint8

var methods = [...]acme.ChallengeType{
	acme.ChallengeHTTP01, acme.ChallengeDNS01, acme.ChallengeTLSALPN01, acme.ChallengeDNSAccount01, acme.ChallengeDNSPersist01,
}

// NewMethodSet returns the set of one validation method, or 0 if that is unknown.
func NewMethodSet(method acme.ChallengeType) MethodSet {
	if index := slices.Index(methods[:], method); index >= 0 {
		return 1 << index
	}
	return 0
}

// ListMethods returns the elements of s.
func (s MethodSet) ListMethods() (listed []acme.ChallengeType) {
	for index, method := range methods {
		if s&(1<<index) != 0 {
			listed = append(listed, method)
		}
	}
	return listed
}

// EncodeCAIndex returns the value of Record.CANumber.
func EncodeCAIndex(index int) uint8 { return uint8(index + 1) }

// EncodeAddress returns the value of Record.Address.
func EncodeAddress(address netip.Addr) []byte { return address.Unmap().AsSlice() }

// AppendNames appends the values of identifiers to names.
func AppendNames(names []string, identifiers ...acme.Identifier) []string {
	for _, identifier := range identifiers {
		names = append(names, identifier.Value)
	}
	return names
}

// Truncate bounds text that a client controls to about size bytes of valid UTF-8.
func Truncate(text string, size int) string {
	if len(text) > size {
		text = fmt.Sprintf("%s... (%d bytes)", text[:size], len(text))
	}
	return strings.ToValidUTF8(text, "\uFFFD")
}

// VisitRecords calls visit with each record of a concatenation, and its encoding. The record is valid only during the call.
func VisitRecords(encoded []byte, visit func(record *Record, encoded []byte)) error {
	var record Record
	for len(encoded) > 0 {
		record = Record{Names: record.Names[:0], Serials: record.Serials[:0]} // A tuple of an earlier version has fewer fields.
		rest, err := record.UnmarshalMsg(encoded)
		if err != nil {
			return fmt.Errorf("decoding an audit record: %w", err)
		}
		visit(&record, encoded[:len(encoded)-len(rest)])
		encoded = rest
	}
	return nil
}

func (r *Record) hasRange() bool {
	return r.NodeDetail != nil && r.NodeDetail.RangeStart < r.NodeDetail.RangeEnd
}

func (r *Record) hasBlock() bool { return r.NodeDetail != nil && r.NodeDetail.Block != nil }

func (r *Record) containsSerial(serial mtc.Serial) bool {
	return slices.Contains(r.Serials, serial) || r.hasRange() && r.NodeDetail.RangeStart <= serial && serial < r.NodeDetail.RangeEnd ||
		r.hasBlock() && r.NodeDetail.Block.Contains(serial)
}

// Matches reports whether q selects r.
func (q *Query) Matches(r *Record) bool {
	return q.overlaps(r.Time, r.Time) && (len(q.Kinds) == 0 || slices.Contains(q.Kinds, r.Kind)) &&
		(q.CANumber == 0 || q.CANumber == r.CANumber) && (q.Name == "" || slices.Contains(r.Names, q.Name)) &&
		(q.Domain == "" || slices.ContainsFunc(r.Names, q.containsName)) && (q.Methods == 0 || q.Methods&r.Methods != 0) &&
		(len(q.Network) == 0 || q.containsAddress(r.Address)) &&
		(len(q.Account) == 0 || bytes.Equal(q.Account, r.Account)) &&
		(len(q.Order) == 0 || bytes.Equal(q.Order, r.Order)) &&
		(q.Serial == 0 || r.containsSerial(q.Serial))
}

func (q *Query) containsName(name string) bool { return sequencerapi.OverlapsDomain(name, q.Domain) }

func (q *Query) containsAddress(encoded []byte) bool {
	network, _ := netip.AddrFromSlice(q.Network)
	address, _ := netip.AddrFromSlice(encoded)
	return netip.PrefixFrom(network, int(q.NetworkBitCount)).Contains(address)
}

func (q *Query) overlaps(minTime, maxTime int64) bool {
	return (q.Since == 0 || maxTime >= q.Since) && (q.Until == 0 || minTime < q.Until)
}
