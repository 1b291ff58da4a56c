package reader

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/mtc"
)

const (
	// callTimeout covers a long poll and a failover of the sequencer.
	callTimeout = 5 * time.Second
	retryDelay  = 200 * time.Millisecond
	// confirmationInterval is how long the reader follows changed heads before it asks for a linearizable one.
	confirmationInterval = time.Second
	// maintenanceInterval paces the checks for new CRLs, expired revocations and corrupt files.
	maintenanceInterval = 250 * time.Millisecond
)

// follower copies the heads of the sequencer to the storage, and publishes each as a view. It has one goroutine.
type follower struct {
	config   *Config
	ca       *mtc.CA
	verifier *mtc.Verifier
	client   *sequencerClient
	storage  *diskStorage
	views    *viewPublisher
	crls     *crlCopier
	lists    *revocationListCopier

	closedLogProgress closedLogProgress
}

// followSequencer copies each head of the sequencer until the reader closes.
func (f *follower) followSequencer() {
	for version := uint64(0); ; {
		// Version 0 gives a linearizable head, which is the minimum head of a restarted reader.
		requestTime := f.config.Loop.Monotonic()
		head, err := callSequencer(f.client, sequencerapi.GetHead, &sequencerapi.HeadRequest{Version: version})
		if err == nil && version == 0 {
			err = f.verifyHistory(head)
		}
		if err == nil {
			err = f.reconcileClosedLogs(head)
		}
		isComplete := false
		if err == nil {
			isComplete, err = f.trackCopy(head)
		}
		// A changed head comes from the leader's memory, which a pause or a clone may have outdated.
		isLinearizable := isComplete && (version == 0 || version == head.Version)
		if isLinearizable {
			f.views.confirmationTime.Store(&requestTime)
		}
		version = 0
		if isLinearizable || isComplete && requestTime-*f.views.confirmationTime.Load() < confirmationInterval {
			version = head.Version
		}
		if err == nil {
			f.views.failure.Store(nil)
			continue
		}
		if !f.client.sleepWhileOpen(retryDelay) {
			return
		}
		if previous := f.views.failure.Swap(&err); previous == nil {
			f.config.Logger.Warn("following the sequencer failed; retrying", "error", err)
		}
		localErr := f.storage.recoverFiles()
		if localErr == nil && isSequencerFailure(err) {
			localErr = f.confirmWithPeers()
		}
		if localErr != nil {
			f.views.failure.Store(&localErr)
		}
	}
}

// copyHead stores and publishes the logs of head, and one list of its events, so that a long
// backlog of events does not delay proofs. It reports whether it has copied all of head.
func (f *follower) copyHead(head *sequencerapi.Head) (isComplete bool, err error) {
	f.crls.announcedNumber.Store(head.CRLNumber)
	if f.storage.isLost() {
		return false, errStorageLost
	}
	if err := f.storage.getStore().Err(); err != nil { // A repair has failed to write, and an unchanged head would not show that.
		return false, err
	}
	next := *f.views.current.Load()
	next.head.LandmarkInterval = head.LandmarkInterval
	if err := f.copyLogs(&next, head.Logs); err != nil {
		return false, err
	}
	f.views.publish(next)
	hasNewEvents := next.head.NextEvent < head.NextEvent
	if hasNewEvents {
		if err := f.copyEvents(&next, head.NextEvent); err != nil {
			return false, err
		}
	}
	isComplete = next.head.NextEvent >= head.NextEvent
	if isComplete && f.crls.current.Load() == nil && !next.ready {
		f.crls.load(head.CRLNumber)
	}
	next.ready = next.ready || isComplete
	f.views.publish(next)
	if hasNewEvents { // Only check-storage reads NextEvent, to tell corrupt events from an interrupted write.
		err = f.storage.getStore().WriteHead(&sequencerapi.Head{Logs: next.head.Logs, NextEvent: next.head.NextEvent})
	}
	return isComplete && err == nil, err
}

// copyLogs advances the logs of next to heads. A log never shrinks: if the sequencer is behind the
// reader, what the reader stores is the evidence of a rollback, and the source of the restore.
func (f *follower) copyLogs(next *view, heads []sequencerapi.LogHead) error {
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
			if err := f.verifyCheckpoint(uint16(i+1), head); err != nil {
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
	if err := f.storage.runCopier(func(copier *logstore.Copier, done func(error)) { copier.Copy(targets, done) }); err != nil {
		return err
	}
	// Recovery: the entries and batch records are durable before the head that names them, and the
	// head before anything is published. After a crash the first copy verifies them against it.
	if err := f.storage.getStore().WriteHead(&sequencerapi.Head{Logs: merged, NextEvent: next.head.NextEvent}); err != nil {
		return err
	}
	next.head.Logs = merged
	for len(next.logs) < len(merged) {
		log := f.storage.getStore().GetLog(uint16(len(next.logs) + 1))
		tileHandler := tilehttp.NewHandler(log.Tiles, func() uint64 { return f.views.current.Load().getSize(log.Number) })
		next.logs = append(slices.Clip(next.logs), &publishedLog{Log: log, tileHandler: tileHandler, proofHandler: newProofHandler(log, f.views.lastReady.Load)})
	}
	if hasExpired {
		f.storage.deleteExpiredRevocations(next)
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
func (f *follower) verifyCheckpoint(logNumber uint16, head sequencerapi.LogHead) error {
	checkpoint, err := mtc.ParseSignedCheckpoint(head.Checkpoint)
	if err != nil {
		return fmt.Errorf("checkpoint of log %d: %w", logNumber, err)
	}
	if expected := (mtc.Checkpoint{Origin: mtc.LogOrigin(f.ca.ID, logNumber), Size: head.Size, Root: head.Root}); checkpoint.Checkpoint != expected {
		return fmt.Errorf("the sequencer sent the checkpoint %+v, expected %+v", checkpoint.Checkpoint, expected)
	}
	_, err = f.verifier.VerifyCheckpoint(checkpoint)
	return err
}

// copyEvents verifies and stores the next list of events below end, and adds it to next.
func (f *follower) copyEvents(next *view, end sequencerapi.EventPosition) error {
	list, err := f.fetchEvents(next, end)
	if err != nil {
		return err
	}
	verified := next.events
	for _, event := range list.Events {
		if landmark := event.Landmark; landmark != nil {
			if landmark.Size > next.getSize(landmark.LogNumber) || landmark.Size == 0 {
				return fmt.Errorf("landmark %d of log %d has size %d, which is not certified", landmark.Number, landmark.LogNumber, landmark.Size)
			}
			if err := verified.VerifyLandmark(f.storage.getStore().GetLog(landmark.LogNumber), landmark); err != nil {
				return err
			}
			verified.Add(&event)
		}
	}
	if err := f.storage.events.Load().Append(list); err != nil {
		return err
	}
	f.storage.addEvents(next, list)
	return nil
}

// fetchEvents also requests the reader's last event again. If the sequencer has another at that
// position, it was rolled back while this reader was unreachable, and has reused positions.
func (f *follower) fetchEvents(current *view, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	start, last := current.head.NextEvent, current.lastEvent
	if last != nil {
		start = last.Position
	}
	list, err := callSequencer(f.client, sequencerapi.FetchEvents, &sequencerapi.EventsRequest{Start: start, End: end})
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
