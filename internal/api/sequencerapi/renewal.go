package sequencerapi

import (
	"fmt"
	"net/url"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple RangeRequest CertificateQuery CertificateNames RenewalSchedule

// The queries that precede the revocation of a range.
var (
	// ListCertificateNames describes the certificates at the start of a query's range.
	ListCertificateNames = rpc.NewMethod[CertificateQuery, CertificateNames](240, "sequencer.ListCertificateNames", rpc.RoleSequencer)
	// GetRenewalSchedule summarizes the renewal windows that apply to a range. It is linearizable.
	GetRenewalSchedule = rpc.NewMethod[RangeRequest, RenewalSchedule](241, "sequencer.GetRenewalSchedule", rpc.RoleSequencer)
)

const (
	// WindowsPerPeriod is the ratio of a renewal period to the window of one certificate in it.
	WindowsPerPeriod = 16

	maxExplanationURLBytes = 2048
)

// ValidateExplanationURL returns an error for a value that RenewalWindow.ExplanationURL cannot have.
func ValidateExplanationURL(explanation string) error {
	parsed, err := url.Parse(explanation)
	if explanation != "" && (err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Host == "" || len(explanation) > maxExplanationURLBytes) {
		return fmt.Errorf("explanation URL %.100q is not an HTTP URL of at most %d bytes", explanation, maxExplanationURLBytes)
	}
	return nil
}

// RangeRequest names the serial numbers in [Start, End).
type RangeRequest struct {
	Start, End mtc.Serial
}

// CertificateQuery selects the certified certificates in [Start, End) that match all of its other nonzero fields.
type CertificateQuery struct {
	Start, End mtc.Serial
	// SetID selects the members of a set. Expired and revoked ones are included.
	SetID uint64
	// Domains selects the certificates with one of these names, or with a name or wildcard name below one.
	Domains []string
	// IssuedFrom and IssuedBefore bound notBefore, in Unix seconds.
	IssuedFrom, IssuedBefore int64
	// UnexpiredAt, a Unix time, selects the certificates that had not expired then, even if they are expired or revoked now.
	UnexpiredAt int64
	// OmitsAbandoned omits the entries of a log's abandoned record, which a subscriber may or may not have received.
	OmitsAbandoned bool
}

// CertificateState says whether a certificate is valid. Expiry takes precedence over a revocation.
type CertificateState uint8

// The values of CertificateState.
const (
	StateValid CertificateState = iota
	StateRevoked
	StateExpired
)

// CertificateNames describes the selected certificates below Next.
type CertificateNames struct {
	// Next is the first serial number that was not examined.
	Next mtc.Serial
	// NameCounts has an element for each certificate: how many consecutive elements of NameHashes belong to it.
	NameCounts []uint32
	NameHashes []uint64
	// Serials is ascending, and parallel to NameCounts.
	Serials []mtc.Serial
	// NotAfters, in Unix seconds, and States are parallel to NameCounts if the query has a SetID, and otherwise empty.
	NotAfters []int64
	States    []CertificateState
}

// Append adds the certificates of the part that follows n.
func (n *CertificateNames) Append(part *CertificateNames) {
	n.Next = part.Next
	n.NameCounts = append(n.NameCounts, part.NameCounts...)
	n.NameHashes = append(n.NameHashes, part.NameHashes...)
	n.Serials = append(n.Serials, part.Serials...)
	n.NotAfters = append(n.NotAfters, part.NotAfters...)
	n.States = append(n.States, part.States...)
}

// RenewalSchedule describes the renewal windows of a range.
type RenewalSchedule struct {
	// LastWindowEnd is the latest WindowEnd of the windows that apply, or 0 if there is none.
	LastWindowEnd int64
	// IsComplete is true if every serial number has a window.
	IsComplete bool
	// ReplacementStart is the first serial number that those windows neither cover nor were set after, or 0 if there is none.
	ReplacementStart mtc.Serial
	// HasWiderWindow is true if one of those windows also covers serial numbers outside the range.
	HasWiderWindow bool
}

// AddWindow includes a window that applies. isWider says whether it may also cover other serial numbers.
func (s *RenewalSchedule) AddWindow(window *RenewalWindow, isWider bool) {
	s.LastWindowEnd = max(s.LastWindowEnd, window.WindowEnd)
	s.ReplacementStart = max(s.ReplacementStart, window.End, window.NextSerial)
	s.HasWiderWindow = s.HasWiderWindow || isWider
}

// ComputeRenewalLimit returns the Unix time at which a RenewalWindow is cut for a certificate, because the last sixth
// of the lifetime is left for retries. A window that starts then or later does not apply.
func ComputeRenewalLimit(notBefore, notAfter time.Time) int64 {
	return notAfter.Add(-notAfter.Sub(notBefore) / 6).Unix()
}
