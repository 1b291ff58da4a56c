package monitor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// compareRevocations returns an error if later omits a revocation of earlier that it does not declare expired.
func compareRevocations(earlier, later *verify.RevocationList) error {
	if serial, found := findMissingSerial(earlier.Serials, later.Serials, later.Expired); found {
		return fmt.Errorf("it no longer revokes %s", serial.Describe())
	}
	if revoked, found := findMissingRange(earlier.Ranges, later.Ranges, later.Expired); found {
		return fmt.Errorf("it no longer revokes the range from %s to before %s", revoked.Start.Describe(), revoked.End.Describe())
	}
	return nil
}

func findMissingSerial(expected, actual *verify.SerialSet, expired verify.ExpiredSizes, actualRanges ...mtc.SerialRange) (_ mtc.Serial, found bool) {
	missing := expected.Subtract(actual)
	missing.RemoveExpired(expired)
	for serial := range missing.Backward() {
		if !slices.ContainsFunc(actualRanges, func(revoked mtc.SerialRange) bool { return revoked.Contains(serial) }) {
			return serial, true
		}
	}
	return 0, false
}

// findMissingRange returns a range of expected whose unexpired part is in no range of actual, which are merged.
func findMissingRange(expected, actual []mtc.SerialRange, expired verify.ExpiredSizes) (_ mtc.SerialRange, found bool) {
	for _, revoked := range expected {
		if expired.Contains(revoked.Start) {
			logNumber := revoked.Start.LogNumber()
			revoked.Start = mtc.NewSerial(logNumber, expired[logNumber-1])
		}
		contains := func(other mtc.SerialRange) bool { return other.Start <= revoked.Start && revoked.End <= other.End }
		if revoked.Start < revoked.End && !slices.ContainsFunc(actual, contains) {
			return revoked, true
		}
	}
	return mtc.SerialRange{}, false
}

// findRevokedSize returns the size that the last log of list needs in order to contain everything that list revokes.
func findRevokedSize(list *verify.RevocationList, logNumber uint16) uint64 {
	start := mtc.NewSerial(logNumber, 0)
	end := start
	for serial := range list.Serials.Backward() {
		end = max(end, serial+1)
		break
	}
	for _, revoked := range list.Ranges {
		end = max(end, revoked.End)
	}
	return uint64(end - start)
}

// checkExpiredSize checks the list's statement that it omits only the revocations of expired entries.
func (a *statementAuditor) checkExpiredSize(ctx context.Context, f *follower) error {
	if int(f.logNumber) > len(a.list.Expired) {
		return nil
	}
	size := min(a.list.Expired[f.logNumber-1], f.checkpoint.Size)
	// A CA that starts from a generated log treats those entries as expired. They all precede the first landmark's end.
	landmarks := a.list.Landmarks[f.logNumber-1]
	if isInitial := landmarks[0].Number == 0 && (len(landmarks) == 1 || size < landmarks[1].Size); isInitial || size <= f.startIndex {
		return nil
	}
	if unexpired, _ := f.findUnexpiredEntry(ctx, size, a.list.Time); unexpired != "" { // Expired entries may be pruned.
		return &problem{kind: KindInvalidRevocations, err: fmt.Errorf("revocation list %d of %s omits the revocations below index %d as expired, but %s",
			a.list.Number, a.list.Time.UTC().Format(time.RFC3339), a.list.Expired[f.logNumber-1], unexpired)}
	}
	return nil
}
