package sequencerapi

import (
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple RangeRequest CertificateNames RenewalSchedule

// The queries that precede the revocation of a range.
var (
	// ListCertificateNames returns the names of the valid certificates at the start of a range.
	ListCertificateNames = rpc.NewMethod[RangeRequest, CertificateNames](240, "sequencer.ListCertificateNames", rpc.RoleSequencer)
	// GetRenewalSchedule summarizes the renewal windows that apply to a range. It is linearizable.
	GetRenewalSchedule = rpc.NewMethod[RangeRequest, RenewalSchedule](241, "sequencer.GetRenewalSchedule", rpc.RoleSequencer)
)

// RangeRequest names the serial numbers in [Start, End).
type RangeRequest struct {
	Start, End mtc.Serial
}

// CertificateNames describes the certified, unexpired and unrevoked certificates below Next.
type CertificateNames struct {
	// Next is the first serial number that was not examined.
	Next mtc.Serial
	// NameCounts has an element for each certificate: how many consecutive elements of NameHashes belong to it.
	NameCounts []uint32
	NameHashes []uint64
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

// ComputeRenewalLimit returns the Unix time at which a RenewalWindow is cut for a certificate, because the last sixth
// of the lifetime is left for retries. A window that starts then or later does not apply.
func ComputeRenewalLimit(notBefore, notAfter time.Time) int64 {
	return notAfter.Add(-notAfter.Sub(notBefore) / 6).Unix()
}
