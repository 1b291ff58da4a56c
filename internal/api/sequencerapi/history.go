package sequencerapi

import (
	"cmp"
	"reflect"
	"slices"

	"heliotrope.example/mtca/mtc"
)

// FindDifferingEvent returns an event of a log that listEvents has at the position of a different
// one in h.LastEvents, or nil. Either side may have deleted expired revocations.
func (h *Head) FindDifferingEvent(logNumber uint16, listEvents func(start, end EventPosition) (*EventList, error)) (*Event, error) {
	if len(h.LastEvents) == 0 {
		return nil, nil
	}
	list, err := listEvents(max(h.LastEvents[0].Position, GetFirstEvent(logNumber)), h.NextEvent)
	if err != nil {
		return nil, err
	}
	differing, _ := FindDifference(list.Events, h.LastEvents)
	return differing, nil
}

// FindDifference returns the first of events for whose position others has another event, or nil. It
// also counts the equal events before that. Both lists are in order.
func FindDifference(events, others []Event) (differing *Event, equalCount int) {
	for _, event := range events {
		index, found := slices.BinarySearchFunc(others, event.Position, func(other Event, position EventPosition) int {
			return cmp.Compare(other.Position, position)
		})
		if found && !reflect.DeepEqual(others[index], event) {
			return &event, equalCount
		} else if found {
			equalCount++
		}
	}
	return nil, equalCount
}

// GetRevokedEnd returns the serial number after the last one that e revokes, or 0.
func (e *Event) GetRevokedEnd() mtc.Serial {
	if e.Revocation != nil {
		return e.Revocation.Serial + 1
	} else if e.RevokedRange != nil {
		return e.RevokedRange.End
	} else if e.RevokedSet != nil {
		return e.RevokedSet.Serials.GetEnd()
	}
	return 0
}

// GetRevocationTime returns the Unix time at which the revocation of e was first committed, or 0 for another kind of event.
func (e *Event) GetRevocationTime() int64 {
	switch {
	case e.Revocation != nil:
		return cmp.Or(e.OriginalTime, e.Revocation.RevokedAt)
	case e.RevokedRange != nil:
		return cmp.Or(e.OriginalTime, e.RevokedRange.RevokedAt)
	case e.RevokedSet != nil:
		return cmp.Or(e.OriginalTime, e.RevokedSet.RevokedAt)
	}
	return 0
}

// OmitUncertified returns e without the members of its range, window or set from certifiedEnd on, unless those are all of them.
func (e Event) OmitUncertified(certifiedEnd mtc.Serial) Event {
	if e.GetCoveredEnd() <= certifiedEnd {
		return e
	}
	var certified SerialBlock
	if block := e.GetBlock(); block != nil {
		certified.Start = block.Start
		for serial := range block.All() {
			if serial < certifiedEnd {
				certified.Append(serial)
			}
		}
	}
	switch {
	case e.RevokedRange != nil && e.RevokedRange.Start < certifiedEnd:
		e.RevokedRange = new(*e.RevokedRange)
		e.RevokedRange.End = certifiedEnd
	case e.RenewalWindow != nil && e.RenewalWindow.Start < certifiedEnd:
		e.RenewalWindow = new(*e.RenewalWindow)
		e.RenewalWindow.End = certifiedEnd
	case e.SetBlock != nil && certified.Count() > 0:
		e.SetBlock = &SetBlock{SetID: e.SetBlock.SetID, Serials: certified}
	case e.RevokedSet != nil && certified.Count() > 0:
		e.RevokedSet = new(*e.RevokedSet)
		e.RevokedSet.Serials = certified
	}
	return e
}

// GetCoveredEnd is GetRevokedEnd, but also for a renewal window and for a block of an incident's set.
func (e *Event) GetCoveredEnd() mtc.Serial {
	if e.RenewalWindow != nil {
		return e.RenewalWindow.End
	} else if e.SetBlock != nil {
		return e.SetBlock.Serials.GetEnd()
	}
	return e.GetRevokedEnd()
}

// IsDeferrable reports whether e blocks a key, or covers only entries below certifiedEnd, which every history shares.
func (e *Event) IsDeferrable(certifiedEnd mtc.Serial) bool {
	end := e.GetCoveredEnd()
	return e.BlockedKey != nil || end != 0 && end <= certifiedEnd
}
