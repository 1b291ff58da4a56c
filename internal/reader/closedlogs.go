package reader

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// No leader compares a closed log once the next has a certified entry, and no restore can open it again. So the
// reader reports the revocations that only it holds of such a log, until the operator has repeated them.

const (
	closedLogCheckInterval = time.Second
	// maxReportedRevocations bounds the length of Status.LostRevocations.
	maxReportedRevocations = 10
)

// revocationEffect is what an event revokes or blocks, without its position and time. It is zero for other events.
type revocationEffect struct {
	start, end      mtc.Serial
	isKeyCompromise bool
	blockedKey      mtc.Hash
}

func getRevocationEffect(event sequencerapi.Event) revocationEffect {
	effect := revocationEffect{end: event.GetRevokedEnd()}
	switch {
	case event.Revocation != nil:
		effect.start, effect.isKeyCompromise = event.Revocation.Serial, event.Revocation.Reason == sequencerapi.ReasonKeyCompromise
	case event.RevokedRange != nil:
		effect.start = event.RevokedRange.Start
	case event.BlockedKey != nil:
		effect.blockedKey = event.BlockedKey.Hash
	}
	return effect
}

func (e revocationEffect) String() string {
	first, last := fmt.Sprintf("%d/%d", e.start.LogNumber(), e.start.Index()), e.end-1
	switch {
	case e.end == 0:
		return fmt.Sprintf("blocked key %x", e.blockedKey[:])
	case e.isKeyCompromise:
		return "serial " + first + " (keyCompromise)"
	case e.start == last:
		return "serial " + first
	}
	return fmt.Sprintf("range %s to %d/%d", first, last.LogNumber(), last.Index())
}

// closedLogCheck is the progress of the comparison. After an error it continues at the same positions.
type closedLogCheck struct {
	lost        map[revocationEffect]bool
	comparedEnd sequencerapi.EventPosition // of the reader's events that were compared by position
	searchedEnd sequencerapi.EventPosition // of the sequencer's events that were searched for the effects in lost
}

// monitorClosedLogs updates lostRevocations until the reader closes.
func (r *Reader) monitorClosedLogs() {
	check := &closedLogCheck{lost: make(map[revocationEffect]bool)}
	for r.sleepWhileOpen(closedLogCheckInterval) {
		err := r.compareClosedEvents(check)
		if err == nil && len(check.lost) > 0 {
			err = r.deleteResolvedRevocations(check)
		}
		if err != nil {
			r.config.Logger.Debug("comparing the closed logs failed; retrying", "error", err)
		} else if len(check.lost) == 0 {
			r.lostRevocations.Store(nil)
		} else if report := check.formatReport(); r.lostRevocations.Swap(&report) == nil {
			r.config.Logger.Error("the sequencer has lost revocations", "error", report)
		}
	}
}

// compareClosedEvents adds the reader's revocations that the sequencer lacks at their positions to check.lost.
func (r *Reader) compareClosedEvents(check *closedLogCheck) error {
	current := r.view.Load()
	if !current.ready && !current.lacksClosedEvent {
		return nil
	}
	return r.visitClosedEvents(&current.head, &check.comparedEnd, func(stored, received []sequencerapi.Event) error {
		for _, event := range listMissingEvents(stored, received) {
			if effect := getRevocationEffect(event); effect != (revocationEffect{}) {
				check.lost[effect], check.searchedEnd = true, 0
			}
		}
		return nil
	})
}

// verifyClosedEvents returns an error if next lacks a blocked key or an unexpired revocation that the sequencer has in a closed log.
// The reader never copies a position again that it has passed in a lost history.
func (r *Reader) verifyClosedEvents(next *view) error {
	return r.visitClosedEvents(&next.head, &next.verifiedEventEnd, func(stored, received []sequencerapi.Event) error {
		for _, event := range listMissingEvents(received, stored) {
			if r.lacksRevocationEffect(next, event) {
				next.lacksClosedEvent = true
				return fmt.Errorf("this reader's disk is from before a restore, and lacks the revocation or blocked key at position %#x of a closed log; repeat any "+
					"revocations that its status reports as lost, then move its data directory away and start it empty (see docs/runbook.md)", event.Position)
			}
		}
		return nil
	})
}

// lacksRevocationEffect reports whether v would call valid what event revokes or blocks. Positions and times do not
// count, because a restore by an earlier version may have left every reader with others than the sequencer.
func (r *Reader) lacksRevocationEffect(v *view, event sequencerapi.Event) bool {
	switch {
	case event.Revocation != nil:
		return r.hasValidSerial(v, event.Revocation.Serial, event.Revocation.Serial+1)
	case event.RevokedRange != nil:
		return r.hasValidSerial(v, event.RevokedRange.Start, event.RevokedRange.End)
	case event.BlockedKey != nil:
		return !slices.ContainsFunc(v.events.BlockedKeys, func(held sequencerapi.Event) bool { return held.BlockedKey.Hash == event.BlockedKey.Hash })
	}
	return false
}

// hasValidSerial reports whether v calls a serial number in [start, end) neither expired nor revoked.
func (r *Reader) hasValidSerial(v *view, start, end mtc.Serial) bool {
	for serial := start; serial < end; {
		switch revoked := v.events.FindRevokedRange(serial); {
		case revoked != nil:
			serial = revoked.End
		case isExpired(v.head.Logs, serial):
			serial = mtc.NewSerial(serial.LogNumber(), v.head.Logs[serial.LogNumber()-1].GetRevocationStart())
		case r.getRevocationStatus(v, serial).Revoked:
			serial++
		default:
			return true
		}
	}
	return false
}

// visitClosedEvents calls visit with the reader's and the sequencer's events in each interval from *position to the end of
// the closed logs of head. It advances *position after each success.
func (r *Reader) visitClosedEvents(head *sequencerapi.Head, position *sequencerapi.EventPosition, visit func(stored, received []sequencerapi.Event) error) (err error) {
	end := min(head.NextEvent, sequencerapi.GetFirstEvent(uint16(len(head.Logs))))
	*position = max(*position, sequencerapi.GetFirstEvent(1))
	for received := new(sequencerapi.EventList); *position < end; {
		if received.Next <= *position { // One list of the sequencer spans many stored ones.
			if received, err = r.fetchEventList(*position, end); err != nil {
				return err
			}
		}
		stored, err := r.readStoredEvents(*position, received.Next)
		if err != nil {
			return err
		} else if stored.Next <= *position {
			return errStorageLost
		}
		eventCount := sort.Search(len(received.Events), func(i int) bool { return received.Events[i].Position >= stored.Next })
		if err := visit(stored.Events, received.Events[:eventCount]); err != nil {
			return err
		}
		*position, received.Events = stored.Next, received.Events[eventCount:]
	}
	return nil
}

// listMissingEvents returns those of events that others lacks at their positions.
func listMissingEvents(events, others []sequencerapi.Event) (missing []sequencerapi.Event) {
	for i, event := range events {
		if _, equalCount := sequencerapi.FindDifference(events[i:i+1], others); equalCount == 0 {
			missing = append(missing, event)
		}
	}
	return missing
}

// deleteResolvedRevocations deletes from check.lost what has expired, or is in effect at another position.
func (r *Reader) deleteResolvedRevocations(check *closedLogCheck) error {
	// This head is linearizable, so it covers every expiry that preceded the comparison.
	head, err := callSequencer(r, sequencerapi.GetHead, &sequencerapi.HeadRequest{})
	if err != nil {
		return err
	}
	storedLogs := r.view.Load().head.Logs // A restored sequencer may not have repeated an expiry yet.
	maps.DeleteFunc(check.lost, func(lost revocationEffect, _ bool) bool {
		return lost.end > mtc.NewSerial(1, 0) && (isExpired(head.Logs, lost.end-1) || isExpired(storedLogs, lost.end-1))
	})
	for len(check.lost) > 0 && check.searchedEnd < head.NextEvent {
		list, err := r.fetchEventList(check.searchedEnd, head.NextEvent)
		if err != nil {
			return err
		}
		for _, event := range list.Events {
			effect := getRevocationEffect(event)
			delete(check.lost, effect)
			effect.isKeyCompromise = false // That reason supersedes every other.
			delete(check.lost, effect)
			if event.RevokedRange != nil {
				maps.DeleteFunc(check.lost, func(lost revocationEffect, _ bool) bool {
					return lost.end != 0 && effect.start <= lost.start && lost.end <= effect.end
				})
			}
		}
		check.searchedEnd = list.Next
	}
	return nil
}

// fetchEventList returns the sequencer's first list of the events in [start, end).
func (r *Reader) fetchEventList(start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	list, err := callSequencer(r, sequencerapi.FetchEvents, &sequencerapi.EventsRequest{Start: start, End: end})
	if err == nil && list.Next <= start {
		return nil, fmt.Errorf("the sequencer has no events from position %#x", start)
	}
	return list, err
}

func (c *closedLogCheck) formatReport() string {
	var descriptions []string
	for effect := range c.lost {
		if descriptions = append(descriptions, effect.String()); len(descriptions) == maxReportedRevocations {
			break
		}
	}
	slices.Sort(descriptions)
	return fmt.Sprintf("the sequencer lacks %d revocations or blocked keys that this reader holds of a closed log, including %s; "+
		"keep this reader's data directory, and repeat them (see docs/runbook.md)", len(c.lost), strings.Join(descriptions, ", "))
}
