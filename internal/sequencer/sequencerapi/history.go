package sequencerapi

import (
	"reflect"
	"slices"

	"heliotrope.example/mtca/internal/rpc"
)

//msgp:vartuple Continuity

// GetContinuity is answered by every replica. A leader first waits up to LongPollTimeout until it
// has ruled out a rollback.
var GetContinuity = rpc.NewMethod[rpc.Empty, Continuity](229, "sequencer.GetContinuity", rpc.RoleSequencer)

// Continuity is what a replica knows about rollbacks of its group.
type Continuity struct {
	IsContinuous     bool // the replica has run without interruption since a rollback was ruled out
	IsVerifiedLeader bool // it leads, and has ruled one out
}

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
	for _, event := range list.Events {
		if slices.ContainsFunc(h.LastEvents, func(own Event) bool { return own.Position == event.Position && !reflect.DeepEqual(own, event) }) {
			return &event, nil
		}
	}
	return nil, nil
}
