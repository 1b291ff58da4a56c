package sequenceradmin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

// initialComparisonLength is the number of positions, before the last common one, in which events are compared first.
const initialComparisonLength = 64

const readerRetryDelay = 200 * time.Millisecond

// readerState is what one reader stores of the restored log.
type readerState struct {
	namedReader
	published sequencerapi.LogHead
	logs      []sequencerapi.LogHead // up to the restored one
	nextEvent sequencerapi.EventPosition
	differing *sequencerapi.Event // the sequencer's first event for whose position the reader has another
}

// callReaders returns the first successful reply of r.holders.
func callReaders[Request, Reply any](r *restore, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	var failures error
	for _, reader := range r.sourceReaders {
		reply, err := method.Call(reader, request, callTimeout)
		if err == nil {
			return reply, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, fmt.Errorf("no reader supplies %+v: %w", *request, failures)
}

func (s *Service) fetchStoredHead(ctx context.Context, reader rpc.Caller) (*sequencerapi.Head, error) {
	for deadline := time.Now().Add(s.ReaderStartTimeout); ; {
		head, err := readerapi.GetStoredHead.Call(reader, &rpc.Empty{}, queryTimeout)
		if err == nil || !time.Now().Before(deadline) || timeutil.Sleep(ctx, readerRetryDelay) != nil {
			return head, err
		}
	}
}

// queryReaders omits the readers that are missing the log.
func (r *restore) queryReaders(ctx context.Context) (states []readerState, err error) {
	logNumber := r.progress.LogNumber
	for _, reader := range r.readers {
		head, err := r.fetchStoredHead(ctx, reader)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", reader.name, err)
		}
		r.wasLogClosed = r.wasLogClosed || len(head.Logs) > int(logNumber)
		if len(head.Logs) < int(logNumber) {
			continue
		}
		state := readerState{namedReader: reader, published: head.Logs[logNumber-1], logs: head.Logs[:logNumber], nextEvent: min(head.NextEvent, sequencerapi.GetFirstEvent(logNumber+1))}
		r.largestSize = max(r.largestSize, state.published.Size)
		if state.differing, err = r.findDifferingEvent(reader, min(state.nextEvent, r.progress.NextEvent)); err != nil {
			return nil, fmt.Errorf("comparing the events of %s: %w", reader.name, err)
		}
		states = append(states, state)
	}
	return states, nil
}

// selectReader orders the sources. Where events differ, the sequencer's stay only if a reader has published them.
func (r *restore) selectReader(ctx context.Context) error {
	states, err := r.queryReaders(ctx)
	if err != nil {
		return err
	}
	var confirmedEnd sequencerapi.EventPosition
	for _, state := range states {
		if state.differing != nil {
			confirmedEnd = max(confirmedEnd, state.differing.Position)
		} else {
			confirmedEnd = max(confirmedEnd, state.nextEvent)
		}
	}
	r.sourceReaders, r.published, r.nextEvent = nil, sequencerapi.LogHead{}, 0
	r.revocationStarts = make([]uint64, r.progress.LogNumber)
	var selected readerState
	for _, state := range states {
		switch {
		case state.differing != nil && state.differing.Position < confirmedEnd:
			r.hasForeignReader = true
			continue
		case state.nextEvent > r.nextEvent:
			r.sourceReaders, r.nextEvent, selected = slices.Insert(r.sourceReaders, 0, state.Caller), state.nextEvent, state
		default:
			r.sourceReaders = append(r.sourceReaders, state.Caller)
		}
		if state.published.Size > r.published.Size { // The reader with the most events need not have the most records.
			r.published = state.published
		}
		for index, log := range state.logs {
			r.revocationStarts[index] = max(r.revocationStarts[index], log.GetRevocationStart())
		}
	}
	for _, state := range states {
		if state.name != selected.name {
			err = errors.Join(err, r.deferRevocations(state, selected))
		}
	}
	discarded := selected.differing
	if err != nil || discarded == nil {
		return err
	}
	r.Logger.Warn("replacing events of the backup, which differ from the readers'", "position", fmt.Sprintf("%#x", discarded.Position))
	return r.commit(&sequencerapi.RestoreStep{DiscardedEvent: discarded})
}

// findDifferingEvent searches backwards from end, until an equal event precedes the difference.
func (r *restore) findDifferingEvent(reader rpc.Caller, end sequencerapi.EventPosition) (*sequencerapi.Event, error) {
	first := sequencerapi.GetFirstEvent(r.progress.LogNumber)
	for length := sequencerapi.EventPosition(initialComparisonLength); first < end; length *= 2 {
		start := end - min(length, end-first)
		own, ownErr := fetchEvents(r.Sequencer, start, end)
		others, otherErr := fetchEvents(reader, start, end)
		differing, equalCount := sequencerapi.FindDifference(own, others)
		if err := errors.Join(ownErr, otherErr); err != nil || differing == nil || equalCount > 0 || start == first {
			return differing, err
		}
	}
	return nil, nil
}

// fetchEventList returns the first list of the events in [start, end).
func fetchEventList(source rpc.Caller, start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	list, err := sequencerapi.FetchEvents.Call(source, &sequencerapi.EventsRequest{Start: start, End: end, AllowRollback: true}, callTimeout)
	if err == nil && list.Next <= start {
		return nil, fmt.Errorf("the list of events from position %#x is empty", start)
	}
	return list, err
}

func fetchEvents(source rpc.Caller, start, end sequencerapi.EventPosition) (events []sequencerapi.Event, err error) {
	for start < end {
		list, err := fetchEventList(source, start, end)
		if err != nil {
			return nil, err
		}
		events, start = append(events, list.Events...), list.Next
	}
	return events, nil
}

// deferRevocations saves the revocations and renewal windows of state that neither the sequencer nor selected stores. Events of state may be
// missing from selected although none differs, if another history closed the log before their positions.
func (r *restore) deferRevocations(state, selected readerState) error {
	start, certifiedEnd := r.progress.NextEvent, mtc.NewSerial(r.progress.LogNumber, state.published.Size)
	if state.differing != nil {
		start = state.differing.Position
	} else if start < state.nextEvent && selected.hasLastEventOf(state) {
		return nil // This saves two calls for each list of events since the backup.
	}
	for start < state.nextEvent {
		list, err := fetchEventList(state, start, state.nextEvent)
		if err != nil {
			return fmt.Errorf("reading the events of %s, which may store the only copy of a revocation: %w", state.name, err)
		}
		// After an error more events are deferred, and one that is in effect changes nothing.
		restored, _ := fetchEvents(selected, start, min(list.Next, selected.nextEvent))
		var missing []sequencerapi.Event
		for _, event := range list.Events {
			_, equalCount := sequencerapi.FindDifference([]sequencerapi.Event{event}, restored)
			if event = event.OmitUncertified(certifiedEnd); equalCount == 0 && event.IsDeferrable(certifiedEnd) {
				missing = append(missing, event)
			}
		}
		for chunk := range slices.Chunk(missing, sequencerapi.MaxRunEntries) {
			if err := r.commit(&sequencerapi.RestoreStep{DeferredEvents: chunk}); err != nil {
				return err
			}
		}
		start = list.Next
	}
	return nil
}

// hasLastEventOf reports whether s stores the event at the last position of other, and therefore has its history.
// It is false after an error, and for a closed log, whose last position has no event.
func (s readerState) hasLastEventOf(other readerState) bool {
	own, _ := fetchEvents(s, other.nextEvent-1, other.nextEvent)
	others, _ := fetchEvents(other, other.nextEvent-1, other.nextEvent)
	_, equalCount := sequencerapi.FindDifference(own, others)
	return equalCount > 0
}

// matchesReaders reports whether the sequencer has the checkpoint and the events of every reader. It is false after an error.
func (r *restore) matchesReaders(ctx context.Context) bool {
	states, err := r.queryReaders(ctx)
	return err == nil && len(r.waiver.ReaderIndexes) == 0 && !slices.ContainsFunc(states, func(state readerState) bool {
		if state.differing != nil || state.nextEvent > r.progress.NextEvent || state.published.Size > r.progress.CertifiedSize {
			return true
		}
		root, err := r.fetchRoot(state.published.Size)
		return err != nil || root != state.published.Root
	})
}
