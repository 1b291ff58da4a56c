package reader

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

const (
	// callTimeout covers a long poll and a failover of the sequencer.
	callTimeout = 5 * time.Second
	retryDelay  = 200 * time.Millisecond
	// confirmationInterval is how long the reader follows changed heads before it asks for a linearizable one.
	confirmationInterval = time.Second
	// maintenanceInterval paces the checks for new CRLs, expired revocations and damaged files.
	maintenanceInterval = 250 * time.Millisecond
)

// callSequencer is Method.Call that also ends when the reader closes.
func callSequencer[Request, Reply any](r *Reader, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	var result *Reply
	if err := r.awaitOperation(func(done func(error)) {
		method.Go(r.config.Sequencer, request, callTimeout, func(reply *Reply, err error) {
			result = reply
			done(err)
		})
	}); err != nil {
		return nil, err
	}
	return result, nil
}

// awaitOperation starts an asynchronous operation and waits until it ends or the reader closes.
func (r *Reader) awaitOperation(start func(done func(error))) error {
	finished := make(chan error, 1)
	start(func(err error) { finished <- err })
	select {
	case err := <-finished:
		return err
	case <-r.ctx.Done():
		return context.Cause(r.ctx)
	}
}

// runCopier runs operation on the loop and waits for it.
func (r *Reader) runCopier(operation func(copier *logstore.Copier, done func(error))) error {
	copier := &logstore.Copier{Loop: r.config.Loop, Source: r.config.Sequencer, Store: r.Store()}
	defer r.config.Loop.Post(copier.Cancel)
	return r.awaitOperation(func(done func(error)) { r.config.Loop.Post(func() { operation(copier, done) }) })
}

func (r *Reader) sleepWhileOpen(duration time.Duration) (isOpen bool) {
	return timeutil.Sleep(r.ctx, duration) == nil
}

// followSequencer copies each head of the sequencer until the reader closes.
func (r *Reader) followSequencer() {
	for version := uint64(0); ; {
		// Version 0 gives a linearizable head, the floor of a restarted reader.
		requestTime := r.config.Loop.Monotonic()
		head, err := callSequencer(r, sequencerapi.GetHead, &sequencerapi.HeadRequest{Version: version})
		if err == nil && version == 0 {
			err = r.verifyHistory(head)
		}
		if err == nil {
			err = r.reconcileClosedLogs(head)
		}
		isComplete := false
		if err == nil {
			isComplete, err = r.trackCopy(head)
		}
		// A changed head comes from the leader's memory, which a pause or a clone may have outdated.
		isLinearizable := isComplete && (version == 0 || version == head.Version)
		if isLinearizable {
			r.confirmationTime.Store(&requestTime)
		}
		version = 0
		if isLinearizable || isComplete && requestTime-*r.confirmationTime.Load() < confirmationInterval {
			version = head.Version
		}
		if err == nil {
			r.failure.Store(nil)
			continue
		}
		if !r.sleepWhileOpen(retryDelay) {
			return
		}
		if previous := r.failure.Swap(&err); previous == nil {
			r.config.Logger.Warn("following the sequencer failed; retrying", "error", err)
		}
		localErr := r.recoverStorage()
		if localErr == nil && isSequencerFailure(err) {
			localErr = r.confirmWithPeers()
		}
		if localErr != nil {
			r.failure.Store(&localErr)
		}
	}
}

// copyHead stores and publishes the logs of head, and one list of its events, so that a long
// backlog of events does not delay proofs. It reports whether it has copied all of head.
func (r *Reader) copyHead(head *sequencerapi.Head) (isComplete bool, err error) {
	r.crlNumber.Store(head.CRLNumber)
	if r.isStorageLost() {
		return false, errStorageLost
	}
	next := *r.view.Load()
	next.head.LandmarkInterval = head.LandmarkInterval
	if err := r.copyLogs(&next, head.Logs); err != nil {
		return false, err
	}
	r.publishView(next)
	hasNewEvents := next.head.NextEvent < head.NextEvent
	if hasNewEvents {
		if err := r.copyEvents(&next, head.NextEvent); err != nil {
			return false, err
		}
	}
	isComplete = next.head.NextEvent >= head.NextEvent
	if isComplete && r.crls.Load() == nil && !next.ready {
		r.loadCRLs(head.CRLNumber)
	}
	next.ready = next.ready || isComplete
	r.publishView(next)
	if hasNewEvents { // Only check-storage reads NextEvent, to tell damaged events from an interrupted write.
		err = r.Store().WriteHead(&sequencerapi.Head{Logs: next.head.Logs, NextEvent: next.head.NextEvent})
	}
	return isComplete && err == nil, err
}

func (r *Reader) publishView(next view) {
	if next.ready {
		r.readyView.Store(&next)
	}
	r.view.Store(&next)
	select {
	case r.viewChanges <- struct{}{}:
	default:
	}
	r.config.Loop.Post(func() {
		r.proofWaiters.Notify()
		r.lookupWaiters.Notify()
		r.keyWaiters.Notify()
	})
}

// copyLogs advances the logs of next to heads. A log never shrinks: if the sequencer is behind the
// reader, what the reader holds is the evidence of a rollback, and the source of the restore.
func (r *Reader) copyLogs(next *view, heads []sequencerapi.LogHead) error {
	merged := slices.Clone(next.head.Logs)
	hasChanged, hasExpired := len(next.logs) < max(len(heads), len(merged)), false
	for i, head := range heads {
		if i == len(merged) {
			merged = append(merged, sequencerapi.LogHead{Root: mtc.HashEmpty()})
		}
		expiredSize, revocationStart := max(merged[i].ExpiredSize, head.ExpiredSize), max(merged[i].GetRevocationStart(), head.GetRevocationStart())
		if expiredSize > merged[i].ExpiredSize || revocationStart > merged[i].GetRevocationStart() {
			merged[i].ExpiredSize, merged[i].RetainedCount, hasExpired = expiredSize, expiredSize-revocationStart, true
		}
		if head.HasLostLandmarks && !merged[i].HasLostLandmarks {
			merged[i].HasLostLandmarks, hasChanged = true, true
		}
		if head.Size > merged[i].Size {
			if err := r.verifyCheckpoint(uint16(i+1), head); err != nil {
				return err
			}
			merged[i].Size, merged[i].Root, merged[i].Checkpoint, hasChanged = head.Size, head.Root, head.Checkpoint, true
		} else if note := mergeCosignatures(merged[i].Checkpoint, head.Checkpoint); note != nil {
			merged[i].Checkpoint, hasChanged = note, true
		}
	}
	if !hasChanged && !hasExpired {
		return nil
	}
	targets := logstore.ListTargets(merged)
	if err := r.runCopier(func(copier *logstore.Copier, done func(error)) { copier.Copy(targets, done) }); err != nil {
		return err
	}
	// Recovery: the entries and batch records are durable before the head that names them, and the
	// head before anything is published. After a crash the first copy verifies them against it.
	if err := r.Store().WriteHead(&sequencerapi.Head{Logs: merged, NextEvent: next.head.NextEvent}); err != nil {
		return err
	}
	next.head.Logs = merged
	for len(next.logs) < len(merged) {
		log := r.Store().GetLog(uint16(len(next.logs) + 1))
		tileHandler := tilehttp.NewHandler(log.Tiles, func() uint64 { return r.view.Load().getSize(log.Number) })
		next.logs = append(slices.Clip(next.logs), &publishedLog{Log: log, tileHandler: tileHandler, proofHandler: newProofHandler(log, r.readyView.Load)})
	}
	if hasExpired {
		r.deleteExpiredRevocations(next)
	}
	return nil
}

// mergeCosignatures returns stored with the signatures that only received has, or nil if there are none or
// the notes are of different checkpoints.
func mergeCosignatures(stored, received []byte) []byte {
	if bytes.Equal(stored, received) {
		return nil
	}
	merged, storedError := mtc.ParseSignedCheckpoint(stored)
	added, receivedError := mtc.ParseSignedCheckpoint(received)
	if storedError != nil || receivedError != nil || merged.Checkpoint != added.Checkpoint || !merged.AddSignatures(added.Signatures...) {
		return nil
	}
	return merged.Marshal()
}

// verifyCheckpoint checks that the CA has signed the size and root of head.
func (r *Reader) verifyCheckpoint(logNumber uint16, head sequencerapi.LogHead) error {
	checkpoint, err := mtc.ParseSignedCheckpoint(head.Checkpoint)
	if err != nil {
		return fmt.Errorf("checkpoint of log %d: %w", logNumber, err)
	}
	if expected := (mtc.Checkpoint{Origin: mtc.LogOrigin(r.ca.ID, logNumber), Size: head.Size, Root: head.Root}); checkpoint.Checkpoint != expected {
		return fmt.Errorf("the sequencer sent the checkpoint %+v, expected %+v", checkpoint.Checkpoint, expected)
	}
	_, err = r.verifier.VerifyCheckpoint(checkpoint)
	return err
}

// copyEvents verifies and stores the next list of events below end, and adds it to next.
func (r *Reader) copyEvents(next *view, end sequencerapi.EventPosition) error {
	list, err := r.fetchEvents(next, end)
	if err != nil {
		return err
	}
	verified := next.events
	for _, event := range list.Events {
		if landmark := event.Landmark; landmark != nil {
			if landmark.Size > next.getSize(landmark.LogNumber) || landmark.Size == 0 {
				return fmt.Errorf("landmark %d of log %d has size %d, which is not certified", landmark.Number, landmark.LogNumber, landmark.Size)
			}
			if err := verified.VerifyLandmark(r.Store().GetLog(landmark.LogNumber), landmark); err != nil {
				return err
			}
			verified.Add(&event)
		}
	}
	if err := r.events.Load().Append(list); err != nil {
		return err
	}
	r.addEvents(next, list)
	return nil
}

// fetchEvents also requests the reader's last event again. If the sequencer has another at that
// position, it was rolled back while this reader was unreachable, and has reused positions.
func (r *Reader) fetchEvents(current *view, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	start, last := current.head.NextEvent, current.lastEvent
	if last != nil {
		start = last.Position
	}
	list, err := callSequencer(r, sequencerapi.FetchEvents, &sequencerapi.EventsRequest{Start: start, End: end})
	if err != nil {
		return nil, err
	}
	if list.Next <= current.head.NextEvent {
		return nil, fmt.Errorf("the sequencer has no events from position %#x, which its head announced", current.head.NextEvent)
	}
	if last != nil && len(list.Events) > 0 && list.Events[0].Position == last.Position {
		if !reflect.DeepEqual(&list.Events[0], last) {
			return nil, newRollbackError("the sequencer's event at position %#x differs from the reader's", last.Position)
		}
		list.Events = list.Events[1:]
	}
	return list, nil
}

func (r *Reader) addEvents(next *view, list *sequencerapi.EventList) {
	for _, event := range list.Events {
		next.events.Add(&event)
		next.lastEvent = &event
		if event.Revocation != nil {
			r.revocations.put(event.Revocation)
		}
	}
	lastEvents := slices.Concat(next.head.LastEvents, list.Events[max(0, len(list.Events)-lastEventCount):])
	next.head.NextEvent, next.head.LastEvents = list.Next, trimLastEvents(lastEvents)
}

// trimLastEvents returns the longest suffix of events that has at most lastEventCount of them, and fits in one list of the sequencer.
func trimLastEvents(events []sequencerapi.Event) []sequencerapi.Event {
	blockBytes := 0
	for index := range slices.Backward(events) {
		if blockBytes += events[index].CountBlockBytes(); len(events)-index > lastEventCount || blockBytes >= sequencerapi.MaxListedBlockBytes {
			return events[index+1:]
		}
	}
	return events
}

// runMaintenance does the work that must not delay followSequencer, until the reader closes.
func (r *Reader) runMaintenance() {
	for delay := maintenanceInterval; r.sleepWhileOpen(delay); {
		delay = maintenanceInterval
		if err := r.copyCRLs(); err != nil {
			r.config.Logger.Debug("copying the CRLs failed; retrying", "error", err)
		}
		if err := r.compactEvents(); err != nil && r.ctx.Err() == nil {
			r.config.Logger.Warn("removing expired revocations from the disk failed", "error", err)
		}
		if !r.Store().NeedsRepair() {
			continue
		}
		if err := r.repairStore(); err != nil {
			r.config.Logger.Error("repairing the log store failed; retrying", "error", err)
			delay = callTimeout
		}
	}
}
