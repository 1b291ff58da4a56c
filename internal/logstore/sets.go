package logstore

import (
	"iter"
	"maps"
	"slices"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// SetIndex contains the unexpired events that have a sequencerapi.SerialBlock. Its methods replace the map instead of
// changing it, so a copy of the struct is a stable snapshot.
type SetIndex struct {
	// Events is ordered by position.
	Events        []sequencerapi.Event
	eventsByStart map[mtc.Serial][]sequencerapi.Event
	// RevokedRangeCount is the sum of SerialBlock.CountRanges for the revoked sets.
	RevokedRangeCount int
}

func (x *SetIndex) add(event *sequencerapi.Event) {
	start, eventsByStart := event.GetBlock().Start, make(map[mtc.Serial][]sequencerapi.Event, len(x.eventsByStart)+1)
	maps.Copy(eventsByStart, x.eventsByStart)
	eventsByStart[start] = append(slices.Clip(eventsByStart[start]), *event)
	x.eventsByStart = eventsByStart
	x.Events = append(x.Events, *event)
	x.RevokedRangeCount += countRevokedRanges(event)
}

func countRevokedRanges(event *sequencerapi.Event) int {
	if event.RevokedSet == nil {
		return 0
	}
	return event.RevokedSet.Serials.CountRanges()
}

// DeleteExpired removes the events whose serial numbers all match isExpired, and returns them.
func (x *SetIndex) DeleteExpired(isExpired func(mtc.Serial) bool) (deleted []sequencerapi.Event) {
	kept := SetIndex{eventsByStart: make(map[mtc.Serial][]sequencerapi.Event), RevokedRangeCount: x.RevokedRangeCount}
	for _, event := range x.Events {
		if event.IsExpired(isExpired) {
			deleted = append(deleted, event)
			kept.RevokedRangeCount -= countRevokedRanges(&event)
			continue
		}
		start := event.GetBlock().Start
		kept.Events = append(kept.Events, event)
		kept.eventsByStart[start] = append(kept.eventsByStart[start], event)
	}
	if len(deleted) > 0 {
		*x = kept
	}
	return deleted
}

// FindBlock returns the block of a set whose span contains serial, or nil.
func (x *SetIndex) FindBlock(setID uint64, serial mtc.Serial) *sequencerapi.SerialBlock {
	for _, event := range x.eventsByStart[sequencerapi.GetBlockStart(serial)] {
		if event.SetBlock != nil && event.SetBlock.SetID == setID {
			return &event.SetBlock.Serials
		}
	}
	return nil
}

// Contains reports whether serial is in a set.
func (x *SetIndex) Contains(setID uint64, serial mtc.Serial) bool {
	block := x.FindBlock(setID, serial)
	return block != nil && block.Contains(serial)
}

// ListBlocks yields the blocks of a set, in the order in which they were added.
func (x *SetIndex) ListBlocks(setID uint64) iter.Seq[*sequencerapi.SerialBlock] {
	return func(yield func(*sequencerapi.SerialBlock) bool) {
		for _, event := range x.Events {
			if event.SetBlock != nil && event.SetBlock.SetID == setID && !yield(&event.SetBlock.Serials) {
				return
			}
		}
	}
}

// FindRevokedSet returns the first revoked set that contains serial, or nil.
func (x *SetIndex) FindRevokedSet(serial mtc.Serial) *sequencerapi.RevokedSet {
	revoked, _ := x.FindRevokedSetWithPosition(serial)
	return revoked
}

// FindRevokedSetWithPosition is FindRevokedSet, and also returns the position of the set's event.
func (x *SetIndex) FindRevokedSetWithPosition(serial mtc.Serial) (*sequencerapi.RevokedSet, sequencerapi.EventPosition) {
	for _, event := range x.eventsByStart[sequencerapi.GetBlockStart(serial)] {
		if event.RevokedSet != nil && event.RevokedSet.Serials.Contains(serial) {
			return event.RevokedSet, event.Position
		}
	}
	return nil, 0
}

// Applies reports whether window covers serial.
func (x *SetIndex) Applies(window *sequencerapi.RenewalWindow, serial mtc.Serial) bool {
	return window.Start <= serial && serial < window.End && (window.SetID == 0 || x.Contains(window.SetID, serial))
}

// Overlaps reports whether two windows cover a common serial number.
func (x *SetIndex) Overlaps(first, second *sequencerapi.RenewalWindow) bool {
	start, end := max(first.Start, second.Start), min(first.End, second.End)
	if first.SetID == 0 {
		first, second = second, first
	}
	if start >= end || first.SetID == 0 {
		return start < end
	}
	for block := range x.ListBlocks(first.SetID) {
		for serial := range block.From(start) {
			if serial >= end {
				break
			} else if x.Applies(second, serial) {
				return true
			}
		}
	}
	return false
}
