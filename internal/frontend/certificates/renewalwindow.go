package certificates

import (
	"math/bits"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// minWindowSeconds is the shortest window that Caddy's ACME library accepts.
const minWindowSeconds = 2

// SuggestRenewal places each certificate's window inside a period: the middle third of its
// lifetime, or what the operator chose. Even clients that renew as soon as their window opens
// then turn one storm of issuance into an even rate of renewals.
func SuggestRenewal(serial mtc.Serial, status *readerapi.SerialStatus) *acme.RenewalInfo {
	var info acme.RenewalInfo
	notBefore, notAfter := time.Unix(status.Entry.NotBefore, 0), time.Unix(status.Entry.NotAfter, 0)
	third := notAfter.Sub(notBefore) / 3
	start, end := notBefore.Add(third), notAfter.Add(-third)
	limit := sequencerapi.ComputeRenewalLimit(notBefore, notAfter)
	if moved := status.RenewalWindow; moved != nil && (moved.WindowStart < limit || status.Revoked) {
		start, end = time.Unix(moved.WindowStart, 0), time.Unix(min(moved.WindowEnd, limit), 0)
		info.ExplanationURL = moved.ExplanationURL
	}
	if status.Revoked { // A window in the past means "renew now".
		end = time.Unix(status.RevokedAt, 0).Add(-time.Hour)
		start = end.Add(-time.Hour)
	}
	periodSeconds := max(end.Unix()-start.Unix(), minWindowSeconds)
	widthSeconds := max(periodSeconds/sequencerapi.WindowsPerPeriod, minWindowSeconds)
	// Multiples of the golden ratio spread any range of consecutive serial numbers evenly.
	offsetSeconds, _ := bits.Mul64(uint64(serial)*0x9e3779b97f4a7c15, uint64(periodSeconds-widthSeconds+1))
	info.SuggestedWindow.Start = time.Unix(start.Unix()+int64(offsetSeconds), 0).UTC()
	info.SuggestedWindow.End = info.SuggestedWindow.Start.Add(time.Duration(widthSeconds) * time.Second)
	return &info
}
