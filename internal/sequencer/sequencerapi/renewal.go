package sequencerapi

import "time"

// ComputeRenewalLimit returns the Unix time at which a RenewalWindow is cut for a certificate, because the last sixth
// of the lifetime is left for retries. A window that starts then or later does not apply.
func ComputeRenewalLimit(notBefore, notAfter time.Time) int64 {
	return notAfter.Add(-notAfter.Sub(notBefore) / 6).Unix()
}
