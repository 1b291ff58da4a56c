package reader

import (
	"fmt"

	"heliotrope.example/mtca/internal/api/sequencerapi"
)

// lastEventCount is the length of Head.LastEvents.
const lastEventCount = 64

func newRollbackError(format string, arguments ...any) error {
	return fmt.Errorf("%s: the sequencer has lost state; keep this reader's data directory, which may be the only copy, "+
		"and see docs/operation/recovery.md", fmt.Sprintf(format, arguments...))
}

// verifyHistory returns an error if head, a linearizable one, is missing something that the reader stores
// of the current log. That happens if the reader's disk was absent during the sequencer's restore.
func (f *follower) verifyHistory(head *sequencerapi.Head) error {
	stored, logNumber := f.views.current.Load().head, len(head.Logs)
	if len(stored.Logs) < logNumber {
		return nil
	}
	own, received := stored.Logs[logNumber-1], head.Logs[logNumber-1]
	if len(stored.Logs) > logNumber || own.Size > received.Size || own.Size == received.Size && own.Root != received.Root || stored.NextEvent > head.NextEvent {
		return newRollbackError("the sequencer's head (log %d, size %d, next event %#x) does not extend the reader's", logNumber, received.Size, head.NextEvent)
	}
	differing, err := stored.FindDifferingEvent(uint16(logNumber), func(start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
		return callSequencer(f.client, sequencerapi.FetchEvents, &sequencerapi.EventsRequest{Start: start, End: end})
	})
	if differing != nil {
		return newRollbackError("the sequencer's event at position %#x differs from the reader's", differing.Position)
	}
	return err
}
