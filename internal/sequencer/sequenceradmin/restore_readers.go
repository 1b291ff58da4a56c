package sequenceradmin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

// initialComparisonLength is the number of positions, before the last common one, in which events are compared first.
const initialComparisonLength = 64

const readerRetryDelay = 200 * time.Millisecond

// readerState is what one reader holds of the restored log.
type readerState struct {
	rpc.Caller
	number    int
	published sequencerapi.LogHead
	nextEvent sequencerapi.EventPosition
	differing *sequencerapi.Event // the sequencer's first event for whose position the reader has another
}

// callReaders returns the first successful reply of r.readers.
func callReaders[Request, Reply any](r *restore, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	var failures error
	for _, reader := range r.readers {
		reply, err := method.Call(reader, request, callTimeout)
		if err == nil {
			return reply, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, fmt.Errorf("no reader supplies %+v: %w", *request, failures)
}

func (r *restore) fetchStoredHead(ctx context.Context, reader rpc.Caller) (*sequencerapi.Head, error) {
	for deadline := time.Now().Add(r.ReaderStartTimeout); ; {
		head, err := readerapi.GetStoredHead.Call(reader, &rpc.Empty{}, queryTimeout)
		if err == nil || !time.Now().Before(deadline) || timeutil.Sleep(ctx, readerRetryDelay) != nil {
			return head, err
		}
	}
}

// queryReaders needs every reader, because any one of them may be alone in having published a
// landmark or a revocation. It omits those that lack the log.
func (r *restore) queryReaders(ctx context.Context) (states []readerState, err error) {
	logNumber := r.progress.LogNumber
	r.areReadersComplete = true
	for i, reader := range r.ListReaders() {
		head, err := r.fetchStoredHead(ctx, reader)
		if err != nil {
			return nil, fmt.Errorf("reader %d does not answer; start it with its own data directory, which may hold the only copy of a revocation, or an empty one if that is destroyed: %w", i+1, err)
		}
		r.wasLogClosed = r.wasLogClosed || len(head.Logs) > int(logNumber)
		for _, tree := range head.SealedTrees {
			r.seals = append(r.seals, heldSeal{tree, fmt.Sprint("reader ", i+1), reader})
		}
		if r.areReadersComplete = r.areReadersComplete && head.IsComplete; len(head.Logs) < int(logNumber) {
			continue
		}
		state := readerState{Caller: reader, number: i + 1, published: head.Logs[logNumber-1], nextEvent: min(head.NextEvent, sequencerapi.GetFirstEvent(logNumber+1))}
		if state.differing, err = r.findDifferingEvent(reader, min(state.nextEvent, r.progress.NextEvent)); err != nil {
			return nil, fmt.Errorf("comparing the events of reader %d: %w", i+1, err)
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
	r.readers, r.foreignReaders, r.published, r.nextEvent = nil, nil, sequencerapi.LogHead{}, 0
	var discarded *sequencerapi.Event
	for _, state := range states {
		switch {
		case state.differing != nil && state.differing.Position < confirmedEnd:
			r.foreignReaders = append(r.foreignReaders, state.number)
			err = errors.Join(err, r.deferRevocations(state))
			continue
		case state.nextEvent > r.nextEvent:
			r.readers, r.nextEvent, discarded = slices.Insert(r.readers, 0, state.Caller), state.nextEvent, state.differing
		default:
			r.readers = append(r.readers, state.Caller)
		}
		if state.published.Size > r.published.Size { // The reader with the most events need not have the most records.
			r.published = state.published
		}
	}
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

func fetchEvents(source rpc.Caller, start, end sequencerapi.EventPosition) (events []sequencerapi.Event, err error) {
	for start < end {
		list, err := sequencerapi.FetchEvents.Call(source, &sequencerapi.EventsRequest{Start: start, End: end, AllowRollback: true}, callTimeout)
		if err != nil {
			return nil, err
		} else if list.Next <= start {
			return nil, fmt.Errorf("the list of events from position %#x is empty", start)
		}
		events, start = append(events, list.Events...), list.Next
	}
	return events, nil
}

// deferRevocations saves the revocations that only a reader of another history holds.
func (r *restore) deferRevocations(state readerState) error {
	events, err := fetchEvents(state, state.differing.Position, state.nextEvent)
	certifiedEnd := mtc.NewSerial(r.progress.LogNumber, state.published.Size)
	events = slices.DeleteFunc(events, func(event sequencerapi.Event) bool { return !event.IsDeferrable(certifiedEnd) })
	for chunk := range slices.Chunk(events, sequencerapi.MaxRunEntries) {
		err = errors.Join(err, r.commit(&sequencerapi.RestoreStep{DeferredEvents: chunk}))
	}
	return err
}

// checkForeignReaders keeps the halt, which such a reader would cause again.
func (r *restore) checkForeignReaders(context.Context) error {
	if len(r.foreignReaders) == 0 {
		return nil
	}
	return fmt.Errorf("readers %v hold events whose positions the log has used again; their revocations are saved, "+
		"so move their data directories away, start them empty, and repeat the command with --readers-are-current", r.foreignReaders)
}
