package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// LandmarkClockTolerance is how long an expired landmark stays published, for clients whose clocks are behind.
const LandmarkClockTolerance = 6 * time.Hour

// EventIndex contains the events that are kept in memory: all but revocations of single certificates.
// Add never changes an element, so a copy of the struct is a stable snapshot.
type EventIndex struct {
	landmarks      [][]sequencerapi.LandmarkRecord // by log number from 1, then by landmark number from 1
	BlockedKeys    []sequencerapi.Event
	RevokedRanges  []sequencerapi.RevokedRange
	RenewalWindows []sequencerapi.RenewalWindow
	Sets           SetIndex
	// rangePositions is parallel to RevokedRanges.
	rangePositions []sequencerapi.EventPosition
	// RepeatedRanges contains the events of those RevokedRanges that have an OriginalTime.
	RepeatedRanges  []sequencerapi.Event
	hasRepeatedSets bool
}

// Add adds an event that is later than all others.
func (x *EventIndex) Add(event *sequencerapi.Event) {
	switch {
	case event.Landmark != nil:
		logIndex := int(event.Landmark.LogNumber) - 1
		landmarks := make([][]sequencerapi.LandmarkRecord, max(len(x.landmarks), logIndex+1))
		copy(landmarks, x.landmarks)
		landmarks[logIndex] = append(landmarks[logIndex], *event.Landmark)
		x.landmarks = landmarks
	case event.BlockedKey != nil:
		x.BlockedKeys = append(x.BlockedKeys, *event)
	case event.RevokedRange != nil:
		x.RevokedRanges = append(x.RevokedRanges, *event.RevokedRange)
		x.rangePositions = append(x.rangePositions, event.Position)
		if event.OriginalTime != 0 {
			x.RepeatedRanges = append(x.RepeatedRanges, *event)
		}
	case event.RenewalWindow != nil:
		x.addRenewalWindow(event.RenewalWindow)
	case event.GetBlock() != nil:
		x.Sets.add(event)
		x.hasRepeatedSets = x.hasRepeatedSets || event.OriginalTime != 0
	}
}

// addRenewalWindow puts a repeated window before those that were set later, so that it replaces none of them.
func (x *EventIndex) addRenewalWindow(window *sequencerapi.RenewalWindow) {
	index := len(x.RenewalWindows)
	for ; window.IsRepeated && index > 0; index-- {
		if previous := &x.RenewalWindows[index-1]; cmp.Or(cmp.Compare(previous.SetAt, window.SetAt), cmp.Compare(previous.Number, window.Number)) <= 0 {
			break
		}
	}
	if index < len(x.RenewalWindows) {
		x.RenewalWindows = slices.Clip(x.RenewalWindows) // Snapshots share the array.
	}
	x.RenewalWindows = slices.Insert(x.RenewalWindows, index, *window)
}

// GetLandmark returns a landmark of a log, whose number is at most that of the latest. Landmark 0
// has size and expiry 0 (draft-ietf-plants-merkle-tree-certs-09, Section 6.4.1).
func (x *EventIndex) GetLandmark(logNumber uint16, number uint64) sequencerapi.LandmarkRecord {
	if number == 0 {
		return sequencerapi.LandmarkRecord{LogNumber: logNumber}
	}
	return x.landmarks[logNumber-1][number-1]
}

// GetLatestLandmark returns the landmark of a log with the highest number.
func (x *EventIndex) GetLatestLandmark(logNumber uint16) sequencerapi.LandmarkRecord {
	return x.GetLandmark(logNumber, uint64(len(x.listLandmarks(logNumber))))
}

func (x *EventIndex) listLandmarks(logNumber uint16) []sequencerapi.LandmarkRecord {
	if logNumber == 0 || int(logNumber) > len(x.landmarks) {
		return nil
	}
	return x.landmarks[logNumber-1]
}

// FindLastLandmark returns the latest landmark of a log that matches, or landmark 0. The matching
// landmarks must precede the others, as with any bound on size or expiry.
func (x *EventIndex) FindLastLandmark(logNumber uint16, matches func(*sequencerapi.LandmarkRecord) bool) sequencerapi.LandmarkRecord {
	landmarks := x.listLandmarks(logNumber)
	return x.GetLandmark(logNumber, uint64(sort.Search(len(landmarks), func(i int) bool { return !matches(&landmarks[i]) })))
}

// FindExpiredLandmark returns the latest landmark of a log whose expiry is before a Unix time.
func (x *EventIndex) FindExpiredLandmark(logNumber uint16, before int64) sequencerapi.LandmarkRecord {
	return x.FindLastLandmark(logNumber, func(landmark *sequencerapi.LandmarkRecord) bool { return landmark.Expiry < before })
}

// ExportLandmarks returns the landmarks of a log with the numbers from first to last.
func (x *EventIndex) ExportLandmarks(logNumber uint16, first, last uint64) (landmarks []mtc.Landmark) {
	for number := first; number <= last; number++ {
		record := x.GetLandmark(logNumber, number)
		landmarks = append(landmarks, mtc.Landmark{Number: number, Size: record.Size, Expiry: uint64(record.Expiry)})
	}
	return landmarks
}

// VerifyLandmark checks that landmark may follow the latest one of log, and that it is part of log.
func (x *EventIndex) VerifyLandmark(log *Log, landmark *sequencerapi.LandmarkRecord) error {
	latest := x.GetLatestLandmark(log.Number)
	if landmark.Number != latest.Number+1 || landmark.Size <= latest.Size || landmark.Expiry < latest.Expiry {
		return fmt.Errorf("%w: landmark %d of log %d (size %d, expiry %d) cannot follow landmark %d (size %d, expiry %d)", tilestore.ErrConflict,
			landmark.Number, log.Number, landmark.Size, landmark.Expiry, latest.Number, latest.Size, latest.Expiry)
	}
	if err := log.VerifyInterval(latest.Size, landmark.Size, landmark.SubtreeHashes); !errors.Is(err, tilestore.ErrPruned) {
		return err
	}
	return nil // The landmark has long expired.
}

// FindRevokedRange returns the first revoked range that contains serial, or nil.
func (x *EventIndex) FindRevokedRange(serial mtc.Serial) *sequencerapi.RevokedRange {
	return findRevokedRange(x.RevokedRanges, serial)
}

func findRevokedRange(ranges []sequencerapi.RevokedRange, serial mtc.Serial) *sequencerapi.RevokedRange {
	for i, revoked := range ranges {
		if revoked.Start <= serial && serial < revoked.End {
			return &ranges[i]
		}
	}
	return nil
}

// AppendRevoked appends those of serials that a range or a set revokes, in any order and possibly repeatedly.
func (x *EventIndex) AppendRevoked(revoked []mtc.Serial, serials mtc.SerialRange) []mtc.Serial {
	for _, other := range x.RevokedRanges {
		for serial := max(other.Start, serials.Start); serial < min(other.End, serials.End); serial++ {
			revoked = append(revoked, serial)
		}
	}
	for start := sequencerapi.GetBlockStart(serials.Start); start < serials.End; start += sequencerapi.BlockLength {
		for _, event := range x.Sets.eventsByStart[start] {
			if event.RevokedSet == nil {
				continue
			}
			for serial := serials.Start; serial < serials.End; serial++ {
				if event.RevokedSet.Serials.Contains(serial) {
					revoked = append(revoked, serial)
				}
			}
		}
	}
	return revoked
}

// FindFirstRevocation returns the Unix time and the CRLReason of a certificate's first revocation. The arguments are the result
// of ResolveRevocation, or the RevokedAt and GetRevocationReason of its first set, or else math.MaxInt64 and 0.
func (x *EventIndex) FindFirstRevocation(serial mtc.Serial, revokedAt int64, reason int) (int64, int) {
	return x.PreferRepeatedRevocation(serial, x.limitRevocationTime(serial, revokedAt), reason)
}

func (x *EventIndex) limitRevocationTime(serial mtc.Serial, revokedAt int64) int64 {
	if revoked := x.FindRevokedRange(serial); revoked != nil {
		return min(revoked.RevokedAt, revokedAt)
	}
	return revokedAt
}

// PreferRepeatedRevocation returns the time and reason of a repeated range or set that has revoked serial before revokedAt, or else its arguments.
func (x *EventIndex) PreferRepeatedRevocation(serial mtc.Serial, revokedAt int64, reason int) (int64, int) {
	return selectEarlierRevocation(x.findRepeatedRevocation(serial, nil), revokedAt, reason)
}

// findRepeatedRevocation returns the earliest among single, which may be nil, and the repeated ranges and sets that contain serial.
func (x *EventIndex) findRepeatedRevocation(serial mtc.Serial, single *sequencerapi.Event) *sequencerapi.Event {
	first := single
	consider := func(event *sequencerapi.Event) {
		if first == nil || cmp.Or(cmp.Compare(event.OriginalTime, first.OriginalTime), cmp.Compare(event.Position, first.Position)) < 0 {
			first = event
		}
	}
	for i := range x.RepeatedRanges {
		if event := &x.RepeatedRanges[i]; event.RevokedRange.Start <= serial && serial < event.RevokedRange.End {
			consider(event)
		}
	}
	if x.hasRepeatedSets {
		events := x.Sets.eventsByStart[sequencerapi.GetBlockStart(serial)]
		for i := range events {
			if event := &events[i]; event.OriginalTime != 0 && event.RevokedSet != nil && event.RevokedSet.Serials.Contains(serial) {
				consider(event)
			}
		}
	}
	return first
}

// selectEarlierRevocation returns the time and reason of repeated if that precedes revokedAt. Nothing replaces keyCompromise.
func selectEarlierRevocation(repeated *sequencerapi.Event, revokedAt int64, reason int) (int64, int) {
	switch {
	case repeated == nil || repeated.OriginalTime >= revokedAt:
		return revokedAt, reason
	case reason == sequencerapi.ReasonKeyCompromise:
		return repeated.OriginalTime, reason
	case repeated.Revocation != nil:
		return repeated.OriginalTime, repeated.Revocation.Reason
	case repeated.RevokedSet != nil:
		return repeated.OriginalTime, repeated.RevokedSet.Reason
	}
	return repeated.OriginalTime, 0
}

// FindEarliestSet returns the time and reason of the first of the revoked sets that contain serial.
func (x *EventIndex) FindEarliestSet(serial mtc.Serial) (revokedAt int64, reason int, found bool) {
	for _, event := range x.Sets.eventsByStart[sequencerapi.GetBlockStart(serial)] {
		isEarlier := !found || event.OriginalTime != 0 && event.OriginalTime < revokedAt
		if isEarlier && event.RevokedSet != nil && event.RevokedSet.Serials.Contains(serial) {
			revokedAt, reason, found = event.GetRevocationTime(), event.RevokedSet.Reason, true
			if !x.hasRepeatedSets {
				break
			}
		}
	}
	return revokedAt, reason, found
}

// GetRevocationReason returns the CRLReason of a certificate that the event at position revokes for reason, singly or by a set.
// An earlier range has revoked it without a reason, which only keyCompromise replaces (Baseline Requirements, Section 7.2.2).
func (x *EventIndex) GetRevocationReason(serial mtc.Serial, position sequencerapi.EventPosition, reason int) int {
	earlierCount, _ := slices.BinarySearch(x.rangePositions, position)
	if reason != sequencerapi.ReasonKeyCompromise && findRevokedRange(x.RevokedRanges[:earlierCount], serial) != nil {
		return 0
	}
	return reason
}

// ResolveRevocation returns a copy of the single revocation of event, with the time and reason of the certificate's first revocation.
// A range or set that is repeated later can precede it, see PreferRepeatedRevocation.
func (x *EventIndex) ResolveRevocation(event *sequencerapi.Event) *sequencerapi.Revocation {
	resolved, serial := *event.Revocation, event.Revocation.Serial
	var single *sequencerapi.Event
	if event.OriginalTime != 0 {
		single = event
	}
	resolved.RevokedAt, resolved.Reason = selectEarlierRevocation(x.findRepeatedRevocation(serial, single),
		x.limitRevocationTime(serial, resolved.RevokedAt), x.GetRevocationReason(serial, event.Position, resolved.Reason))
	return &resolved
}

// FindRenewalWindow returns the latest renewal window that contains serial and starts before a Unix time, or nil.
func (x *EventIndex) FindRenewalWindow(serial mtc.Serial, startLimit int64) *sequencerapi.RenewalWindow {
	for i := range slices.Backward(x.RenewalWindows) {
		if window := &x.RenewalWindows[i]; window.WindowStart < startLimit && x.Sets.Applies(window, serial) {
			return window
		}
	}
	return nil
}
