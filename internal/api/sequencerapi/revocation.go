package sequencerapi

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple RevokeRequest RevokeReply Revocation RevokedRange RenewalWindow

// Revoke revokes one certificate and replies after the commit. The caller has authorized the request.
var Revoke = rpc.NewMethod[RevokeRequest, RevokeReply](203, "sequencer.Revoke", rpc.RoleFrontend, rpc.RoleSequencer)

// ReasonKeyCompromise is the CRLReason of a compromised key (RFC 5280, Section 5.3.1).
const ReasonKeyCompromise = 1

// ListRevocationReasons returns, by name, the CRLReason values with which a subscriber certificate
// may be revoked (Baseline Requirements, Section 7.2.2).
func ListRevocationReasons() map[string]int {
	return map[string]int{
		"unspecified": 0, "keyCompromise": ReasonKeyCompromise, "affiliationChanged": 3,
		"superseded": 4, "cessationOfOperation": 5, "privilegeWithdrawn": 9,
	}
}

// IsRevocationReason reports whether reason is in ListRevocationReasons.
func IsRevocationReason(reason int) bool {
	return slices.Contains(slices.Collect(maps.Values(ListRevocationReasons())), reason)
}

// RevokeRequest names a certificate. The sequencer reads its expiry and key hash from the log.
type RevokeRequest struct {
	Serial mtc.Serial
	Reason int // a CRLReason
	// BlockKey states that the certificate's key is proven to be compromised; Reason must be
	// ReasonKeyCompromise. The sequencer then logs no further entry with that key and revokes
	// every other unexpired certificate that has it.
	BlockKey bool
	// RequestID is random. It distinguishes a retransmission from a second request.
	RequestID uint64
	// IsByOperator is false for a request through ACME.
	IsByOperator bool
	// ExpectedEntry is optional. If the log has it at Serial, the sequencer reads no bundle.
	ExpectedEntry []byte
	// AuditRecord is optional. It is the encoded record of package audit for this request, if that changes anything.
	AuditRecord []byte
}

// RevokeReply reports the outcome of a revocation.
type RevokeReply struct {
	// AlreadyRevoked is true if another request had revoked the certificate and this one changed
	// nothing. A later ReasonKeyCompromise replaces any other reason.
	AlreadyRevoked bool
	// NextEvent is a position after the revocation and the blocked key. A reader that has reached
	// it reports both.
	NextEvent EventPosition
	// IsKeyCopyPending means that another active CA has not blocked the key yet. Unless RevokeRequest.IsByOperator, that is an error instead.
	IsKeyCopyPending bool
}

// Revocation is the record of one revoked certificate.
type Revocation struct {
	Serial       mtc.Serial
	Reason       int
	RevokedAt    int64 // Unix seconds
	NotAfter     int64 // Unix seconds
	RequestID    uint64
	IsByOperator bool // as in RevokeRequest
}

// RevokedRange revokes the serial numbers in [Start, End) (draft-ietf-plants-merkle-tree-certs-09,
// Section 7.5).
type RevokedRange struct {
	Start, End mtc.Serial
	RevokedAt  int64 // Unix seconds
}

// RenewalWindow replaces the suggested renewal window (RFC 9773, Section 4.2) of the serial numbers
// in [Start, End). Of two that overlap, the later one applies.
type RenewalWindow struct {
	Start, End             mtc.Serial
	WindowStart, WindowEnd int64 // Unix seconds
	ExplanationURL         string
	// NextSerial is set by the leader to the first unassigned serial number. It is 0 in windows from before format version 3.
	NextSerial mtc.Serial
	// The window of an incident applies only to the members of the set with SetID, which had SetSize of them at its creation.
	// The three fields are zero for a range.
	IncidentName string
	SetID        uint64
	SetSize      int
	// The leader sets SetAt to the Unix time, and FirstUnexpired to a serial number below which all had then expired.
	// Both are 0 in the range windows of earlier releases.
	SetAt          int64
	FirstUnexpired mtc.Serial
	// Number, unless it is 0, is the Overview.WindowCount that the command has read, plus 1. The window is rejected if another
	// one has since been set for one of its certificates, so that a repeated or late request cannot replace that.
	Number int
	// IsRepeated means that the window was lost and has returned from a reader. It ranks by SetAt instead of by its position.
	IsRepeated bool
}

// CRLPartitionCount is the number of CRLs that together list every revoked certificate.
const CRLPartitionCount = 16

// SelectCRLPartition returns the partition of a certificate. It depends on the expiry because a
// certificate's serial number is unknown when its log entry is built.
func SelectCRLPartition(notAfter time.Time) int {
	return int(uint64(notAfter.Unix()) / 3600 % CRLPartitionCount)
}

// FormatCRLURL returns the distribution point of a partition under a CA prefix URL.
func FormatCRLURL(prefixURL string, partition int) string {
	return fmt.Sprintf("%s/crl/%d.crl", prefixURL, partition)
}
