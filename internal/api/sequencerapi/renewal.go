package sequencerapi

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple RangeRequest CertificateQuery CertificateNames RenewalSchedule OverviewRequest Overview LogSummary

// The queries that precede the revocation of a range.
var (
	// ListCertificateNames describes the certificates at the start of a query's range.
	ListCertificateNames = rpc.NewMethod[CertificateQuery, CertificateNames](240, "sequencer.ListCertificateNames", rpc.RoleSequencer)
	// GetRenewalSchedule summarizes the renewal windows that apply to a range. It is linearizable.
	GetRenewalSchedule = rpc.NewMethod[RangeRequest, RenewalSchedule](241, "sequencer.GetRenewalSchedule", rpc.RoleSequencer)
	// GetOverview returns what an operator's command decides by. It is linearizable, and a halted sequencer serves it too.
	GetOverview = rpc.NewMethod[OverviewRequest, Overview](247, "sequencer.GetOverview", rpc.RoleSequencer)
)

// OverviewRequest has the Unix time for Overview.FirstUnexpired.
type OverviewRequest struct{ UnexpiredAt int64 }

// Overview describes the logs and the time of a CA.
type Overview struct {
	// Logs starts with log 1 and ends with the current log.
	Logs []LogSummary `json:"logs"`
	// Time is the leader's clock in Unix seconds, or 0 if that is not confirmed.
	Time int64 `json:"time"`
	// FirstUnexpired is a serial number below which every certificate had expired at OverviewRequest.UnexpiredAt.
	FirstUnexpired mtc.Serial `json:"first_unexpired"`
	WindowCount    int        `json:"window_count"`
}

// LogSummary has the sizes of a LogHead, and LoggedSize, which includes the entries that await certification.
type LogSummary struct {
	Size        uint64 `json:"size"`
	ExpiredSize uint64 `json:"expired_size"`
	LoggedSize  uint64 `json:"logged_size"`
}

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

// CertificateQuery selects the logged certificates in [Start, End), certified or not, that match all of its other nonzero fields.
type CertificateQuery struct {
	Start, End mtc.Serial
	// SetID selects the members of a set. Expired and revoked ones are included.
	SetID uint64
	// Domains selects the certificates with a name that OverlapsDomain for one of them.
	Domains []string
	// IssuedFrom and IssuedBefore bound notBefore, in Unix seconds.
	IssuedFrom, IssuedBefore int64
	// UnexpiredAt, a Unix time, selects the certificates that had not expired then, even if they are expired or revoked now.
	UnexpiredAt int64
	// IsForReplacements omits the entries that a subscriber may not have received, which are the uncertified and abandoned ones.
	// It also omits those in a renewal window, because their own renewals would count a server twice.
	IsForReplacements bool
}

// OverlapsDomain reports whether a certificate with name is valid for domain, or for a name below it.
func OverlapsDomain(name, domain string) bool {
	if labels, hasSuffix := strings.CutSuffix(name, domain); hasSuffix && (labels == "" || strings.HasSuffix(labels, ".")) {
		return true
	}
	base, isWildcard := strings.CutPrefix(name, "*.")
	_, parent, _ := strings.Cut(domain, ".")
	return isWildcard && base == parent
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
	// The replacements are counted from one window. ReplacementStart is the first serial number that it neither covers nor was
	// set after. SetAt and FirstUnexpired are as in RenewalWindow.
	ReplacementStart mtc.Serial
	SetAt            int64
	FirstUnexpired   mtc.Serial
}

// CountFrom selects the window from which the replacements are counted.
func (s *RenewalSchedule) CountFrom(window *RenewalWindow) {
	s.ReplacementStart, s.SetAt, s.FirstUnexpired = max(window.End, window.NextSerial), window.SetAt, window.FirstUnexpired
	if window.NextSerial == 0 { // Any certificate may precede such a window.
		s.ReplacementStart = ^mtc.Serial(0)
	}
}

// ComputeRenewalLimit returns the Unix time at which a RenewalWindow is cut for a certificate, because the last sixth
// of the lifetime is left for retries. A window that starts then or later does not apply.
func ComputeRenewalLimit(notBefore, notAfter time.Time) int64 {
	return notAfter.Add(-notAfter.Sub(notBefore) / 6).Unix()
}
