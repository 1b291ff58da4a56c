package state

import (
	"cmp"
	"slices"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// RevocationScope names the revocations of a committed CRLRecord: those below NextEvent.
type RevocationScope struct {
	NextEvent     sequencerapi.EventPosition
	RevokedRanges []sequencerapi.RevokedRange
	// SetEvents is logstore.SetIndex.Events.
	SetEvents []sequencerapi.Event
}

// GetRevocationScope returns the scope of the revocations that are applied now.
func (v *View) GetRevocationScope() RevocationScope {
	return RevocationScope{v.machine.NextEvent, v.machine.events.RevokedRanges, v.machine.events.Sets.Events}
}

// Includes reports whether s has every revocation that is applied in v.
func (s RevocationScope) Includes(v *View) bool {
	return v.machine.LastRevocation < s.NextEvent && len(s.RevokedRanges) == len(v.machine.events.RevokedRanges)
}

// ListRanges returns the union of the ranges that have an unexpired entry.
func (s RevocationScope) ListRanges(expired verify.ExpiredSizes) (ranges []mtc.SerialRange) {
	for _, revoked := range s.RevokedRanges {
		if serials := (mtc.SerialRange{Start: revoked.Start, End: revoked.End}); !expired.ContainsRange(serials) {
			ranges = append(ranges, serials)
		}
	}
	return MergeSerialRanges(ranges)
}

// MergeSerialRanges replaces ranges by their sorted union.
func MergeSerialRanges(ranges []mtc.SerialRange) []mtc.SerialRange {
	slices.SortFunc(ranges, func(a, b mtc.SerialRange) int { return cmp.Compare(a.Start, b.Start) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// listExpiredSizes returns the sizes below which the revocations are deleted.
func (s *summary) listExpiredSizes() (expired verify.ExpiredSizes) {
	for _, log := range s.Logs {
		expired = append(expired, log.GetRevocationStart())
	}
	return expired
}

// ListUnknownRanges returns the entries whose revocations are deleted although their landmark has not expired at a Unix
// time, because the clocks were set back. A CRL cannot say that a status is unknown, so it lists them as revoked.
func (v *View) ListUnknownRanges(now int64) (ranges []mtc.SerialRange) {
	for i, size := range v.machine.listExpiredSizes() {
		logNumber := uint16(i + 1)
		start := max(mtc.NewSerial(logNumber, v.machine.events.FindExpiredLandmark(logNumber, now).Size), mtc.NewSerial(1, v.machine.options.InitialLog.Size))
		if end := mtc.NewSerial(logNumber, size); start < end {
			ranges = append(ranges, mtc.SerialRange{Start: start, End: end})
		}
	}
	return ranges
}
