package reader

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// A reader that was absent while the sequencer lost state may have events that the sequencer is missing, and may have passed
// positions that the sequencer has used again. In the current log, verifyHistory stops the reader. Once that log is
// closed, the reader has the sequencer repeat the lost revocations, and then copies all events again if it is missing any.

var errEventsReplaced = errors.New("the sequencer has events of a closed log that this reader is missing; copying all events again")

// reconcileClosedLogs compares the stored events of the logs that head has closed with the sequencer's, once in each process.
// It continues after an error.
func (f *follower) reconcileClosedLogs(head *sequencerapi.Head) error {
	stored, closedEnd := f.views.current.Load().head, sequencerapi.GetFirstEvent(uint16(len(head.Logs)))
	end := min(stored.NextEvent, closedEnd)
	listDifference := func(events, others []sequencerapi.Event) []sequencerapi.Event {
		return slices.DeleteFunc(slices.Clone(events), func(event sequencerapi.Event) bool {
			_, equalCount := sequencerapi.FindDifference([]sequencerapi.Event{event}, others)
			return equalCount > 0 || isEventExpired(head.Logs, &event) || isEventExpired(stored.Logs, &event)
		})
	}
	progress := &f.closedLogProgress
	progress.end = max(progress.end, sequencerapi.GetFirstEvent(1))
	for received := new(sequencerapi.EventList); progress.end < end; {
		var err error
		if received.Next <= progress.end { // One list of the sequencer spans many stored ones.
			if received, err = f.client.fetchEventList(progress.end, end); err != nil {
				return err
			}
		}
		own, err := f.storage.readEvents(progress.end, received.Next)
		if err != nil {
			return err
		} else if own.Next <= progress.end {
			return errStorageLost
		}
		eventCount := sort.Search(len(received.Events), func(i int) bool { return received.Events[i].Position >= own.Next })
		if err := f.repeatRevocations(listDifference(own.Events, received.Events[:eventCount]), stored.Logs); err != nil {
			return err
		}
		progress.isMissingEvents = progress.isMissingEvents || len(listDifference(received.Events[:eventCount], own.Events)) > 0
		progress.end, received.Events = own.Next, received.Events[eventCount:]
	}
	progress.end = closedEnd
	if !progress.isMissingEvents {
		return nil
	}
	// Recovery: the sequencer has committed every revocation of the file. If a crash undoes the deletion, the comparison is repeated.
	if err := f.storage.deleteEvents(); err != nil {
		return err
	}
	progress.isMissingEvents = false
	return errEventsReplaced
}

// closedLogProgress is the state of reconcileClosedLogs.
type closedLogProgress struct {
	end             sequencerapi.EventPosition // of the compared events
	isMissingEvents bool
}

// repeatRevocations sends the sequencer those of lost that block a key, or revoke or reschedule entries of logs. A later entry was not
// certified, so another certificate may have its serial number.
func (f *follower) repeatRevocations(lost []sequencerapi.Event, logs []sequencerapi.LogHead) error {
	var repeated []sequencerapi.Event
	for _, event := range lost {
		var certifiedEnd mtc.Serial
		if logNumber := (event.GetCoveredEnd() - 1).LogNumber(); logNumber > 0 && int(logNumber) <= len(logs) {
			certifiedEnd = mtc.NewSerial(logNumber, logs[logNumber-1].Size)
		}
		if event = event.OmitUncertified(certifiedEnd); event.IsDeferrable(certifiedEnd) {
			repeated = append(repeated, event)
		}
	}
	for len(repeated) > 0 {
		count := 0
		for byteCount := 0; count < min(len(repeated), sequencerapi.MaxRunEntries) && byteCount < sequencerapi.MaxListedBlockBytes; count++ {
			byteCount += repeated[count].CountBlockBytes()
		}
		chunk := repeated[:count]
		repeated = repeated[count:]
		f.config.Logger.Warn("repeating revocations of a closed log that the sequencer has lost", "count", len(chunk))
		if _, err := callSequencer(f.client, sequencerapi.RepeatRevocations, &sequencerapi.EventList{Events: chunk}); err != nil {
			return fmt.Errorf("repeating %d lost revocations; keep this reader's data directory, which may be their only copy: %w", len(chunk), err)
		}
	}
	return nil
}
