package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// A restored group commits the whole Raft log of its backup, whose end the original group may have
// replaced. The functions in this file undo such commands during a halt.

func (m restorer) discardUncommitted(batch *pebble.Batch, step *sequencerapi.RestoreStep) error {
	if step.DiscardedRoot == m.getCurrentLog().Root {
		if err := m.discardUnsealedEntries(batch, step.DefersAllKinds); err != nil {
			return err
		}
	}
	if discarded := step.DiscardedEvent; discarded != nil {
		stored, err := readRecord[sequencerapi.Event](batch, makeEventKey(discarded.Position))
		if err == nil && reflect.DeepEqual(stored, discarded) {
			err = m.discardEvents(batch, discarded.Position, step.DefersAllKinds)
		}
		if err != nil {
			return err
		}
	}
	for _, event := range step.DeferredEvents {
		if err := m.deferEvent(batch, event); err != nil {
			return err
		}
	}
	return nil
}

// discardUnsealedEntries lowers the size and the high-water marks, so that shards submit the entries
// again. The store keeps the entries until an append conflicts with them.
func (m restorer) discardUnsealedEntries(batch *pebble.Batch, defersAllKinds bool) error {
	log := m.getCurrentLog()
	size := max(log.Seal.Size, log.CertifiedSize)
	first := mtc.NewSerial(m.getLogNumber(), size)
	firstEvent := m.NextEvent
	err := errors.Join(m.discardRanges(batch, first, m.getEndSerial()), m.visitEvents(batch, sequencerapi.GetFirstEvent(m.getLogNumber()), func(event *sequencerapi.Event) error {
		if event.GetRevokedEnd() > first {
			firstEvent = min(firstEvent, event.Position)
		}
		return nil
	}))
	if err = errors.Join(err, m.discardEvents(batch, firstEvent, defersAllKinds)); err != nil {
		return err
	}
	log.Size, log.HasStaleEntries, log.Recorded.End = size, true, min(log.Recorded.End, size)
	log.Root, err = m.getCurrentStore().Tiles.Root(size)
	return err
}

// discardRanges frees the sequence numbers of the entries in [first, end), which no entry follows.
func (m *Machine) discardRanges(batch *pebble.Batch, first, end mtc.Serial) error {
	ranges, err := ListSerialRanges(batch, first, end)
	if err != nil {
		return err
	}
	for _, discarded := range slices.Backward(ranges) {
		discarded.Count = uint64(first - min(first, discarded.FirstSerial))
		err = errors.Join(err, m.putRange(batch, discarded))
		if discarded.Count == 0 {
			err = errors.Join(err, batch.Delete(makeSerialKey(discarded.FirstSerial), nil),
				batch.Delete(makeSequenceKey(NewStreamID(discarded.Shard, discarded.Epoch), discarded.FirstSequence), nil))
		}
	}
	return errors.Join(err, deleteUnclaimedFrom(batch, first))
}

// applyReopening halts in the state from before a log was closed, which a restore treats as any older backup.
// The store keeps the later entries and batch records until an append conflicts with them.
func (m *Machine) applyReopening(batch *pebble.Batch, request *Reopening) (any, error) {
	number, end := request.LogNumber, m.getEndSerial()
	if number >= m.getLogNumber() || slices.ContainsFunc(m.Logs[number:], func(later Log) bool { return later.CertifiedSize > 0 }) {
		return newRejection(rpc.ErrRejected, "log %d is not closed, or a later log has certified entries", number), nil
	}
	m.Logs, m.published, m.HaltReason = m.Logs[:number], slices.Clip(m.published[:number]), request.HaltReason
	m.CheckedHistoryID = 0
	log := m.getCurrentLog()
	log.CertifiedSize, log.AbandonedCount, log.EventEnd, log.IsClosedAfterHalt = log.CertifiedSize-log.AbandonedCount, 0, 0, false
	log.IssuedEnd = 0
	if m.CheckedSerial.LogNumber() > number {
		m.CheckedSerial = 0
	}
	return nil, errors.Join(m.RecordCopiedEnd(end), m.discardRanges(batch, mtc.NewSerial(number+1, 0), end), m.discardEvents(batch, request.EventEnd, request.DefersAllKinds))
}

func deleteUnclaimedFrom(batch *pebble.Batch, first mtc.Serial) error {
	return visitKeys(batch, []byte{prefixUnclaimed}, []byte{prefixUnclaimed + 1}, func(iterator *pebble.Iterator) (err error) {
		for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
			if mtc.Serial(binary.BigEndian.Uint64(iterator.Key()[1+mtc.HashSize:])) >= first {
				err = batch.Delete(iterator.Key(), nil)
			}
		}
		return err
	})
}

// discardEvents frees the positions from start. It defers the revocations, which another history may have acknowledged.
func (m *Machine) discardEvents(batch *pebble.Batch, start sequencerapi.EventPosition, defersAllKinds bool) error {
	certifiedEnd := mtc.NewSerial(m.getLogNumber(), m.getCurrentLog().CertifiedSize)
	err := m.visitEvents(batch, start, func(event *sequencerapi.Event) (err error) {
		if defersAllKinds {
			*event = event.OmitUncertified(certifiedEnd)
		}
		if event.IsDeferrable(certifiedEnd) && (defersAllKinds || event.RenewalWindow == nil && event.SetBlock == nil) {
			err = m.deferEvent(batch, *event)
		}
		if event.Revocation != nil {
			err = errors.Join(err, batch.Delete(makeRevocationKey(event.Revocation.Serial, event.Position), nil))
		}
		return errors.Join(err, batch.Delete(makeEventKey(event.Position), nil))
	})
	m.NextEvent, m.LastRevocation = start, min(m.LastRevocation, start-1)
	err = errors.Join(err, m.loadEvents(batch))
	m.ScannedKeyCount = min(m.ScannedKeyCount, len(m.events.BlockedKeys))
	return err
}

func (m *Machine) deferEvent(batch *pebble.Batch, event sequencerapi.Event) error {
	encoded := rpc.Encode(&event)
	if event.OriginalTime == 0 { // Earlier releases lack this last field, and the order of the hashes must not change in a replay.
		encoded[0]--
		encoded = encoded[:len(encoded)-1]
	}
	hash := mtc.HashLeaf(encoded)
	m.HasDeferredEvents = true
	return batch.Set(append([]byte{prefixDeferred}, hash[:]...), encoded, nil)
}

// applyDeferredEvents repeats a bounded number of the deferred revocations. One that is in effect changes nothing.
func (m revoker) applyDeferredEvents(batch *pebble.Batch, keepsOriginalTimes bool, now int64) error {
	var events []sequencerapi.Event
	err := visitKeys(batch, []byte{prefixDeferred}, []byte{prefixDeferred + 1}, func(iterator *pebble.Iterator) error {
		for m.HasDeferredEvents = iterator.First(); m.HasDeferredEvents && len(events) < maxListedEvents; m.HasDeferredEvents = iterator.Next() {
			event, err := rpc.Decode[sequencerapi.Event](slices.Clone(iterator.Value()))
			if err = errors.Join(err, batch.Delete(iterator.Key(), nil)); err != nil {
				return err
			}
			events = append(events, *event)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if keepsOriginalTimes { // Positions decide between the revocations of one second.
		slices.SortStableFunc(events, func(a, b sequencerapi.Event) int { return cmp.Compare(a.Position, b.Position) })
	}
	_, err = m.applyRepeatedEvents(batch, events, keepsOriginalTimes, now)
	return err
}

// applyRepeatedEvents applies all of events, and returns the rejection of a range if there is one.
func (m revoker) applyRepeatedEvents(batch *pebble.Batch, events []sequencerapi.Event, keepsOriginalTimes bool, now int64) (result any, err error) {
	for i := range events {
		var originalTime int64
		if keepsOriginalTimes { // The clocks of the lost history may have been ahead.
			originalTime = max(0, min(events[i].GetRevocationTime(), now))
		}
		rejected, err := m.repeatEvent(batch, &events[i], originalTime, now)
		if err != nil {
			return nil, err
		}
		if rejected != nil {
			result = rejected
		}
	}
	return result, nil
}

// repeatEvent gives an event other than a landmark the next position, unless it is in effect. Its result is nil or a rejection.
func (m revoker) repeatEvent(batch *pebble.Batch, event *sequencerapi.Event, originalTime, now int64) (result any, err error) {
	switch {
	case event.Revocation != nil:
		_, err = m.revokeCertificate(batch, *event.Revocation, originalTime, now)
	case event.RevokedRange != nil:
		return m.applyRevokedRange(batch, *event.RevokedRange, true, originalTime, now)
	case event.RevokedSet != nil:
		err = m.applyRevokedSets(batch, []sequencerapi.RevokedSet{*event.RevokedSet}, originalTime, now)
	case event.SetBlock != nil:
		err = m.applySetBlock(batch, event.SetBlock)
	case event.RenewalWindow != nil:
		err = m.repeatRenewalWindow(batch, *event.RenewalWindow)
	case event.BlockedKey != nil && !m.blockedKeys[event.BlockedKey.Hash]:
		err = m.addEvent(batch, *event)
	}
	return nil, err
}

// repeatRenewalWindow skips a window that is stored, even with a later End, because a reader clips it to its own checkpoint.
func (m revoker) repeatRenewalWindow(batch *pebble.Batch, window sequencerapi.RenewalWindow) error {
	window.IsRepeated = true
	if window.SetID != 0 {
		window.IncidentName = m.selectIncidentName(&window)
	}
	for _, stored := range m.events.RenewalWindows {
		if stored.End, stored.IsRepeated = min(stored.End, window.End), true; stored == window {
			return nil
		}
	}
	return m.addEvent(batch, sequencerapi.Event{RenewalWindow: &window})
}

// selectIncidentName returns the name under which the incident of a lost window is stored, or else one that no other incident has.
func (m revoker) selectIncidentName(lost *sequencerapi.RenewalWindow) string {
	suffix := fmt.Sprintf("-%016x", lost.SetID)
	uniqueName := lost.IncidentName[:min(len(lost.IncidentName), sequencerapi.MaxIncidentNameLength-len(suffix))] + suffix
	name, expired := lost.IncidentName, m.listExpiredSizes()
	for _, stored := range m.events.RenewalWindows {
		switch {
		case stored.SetID == lost.SetID && (stored.IncidentName == lost.IncidentName || stored.IncidentName == uniqueName):
			return stored.IncidentName
		case stored.IncidentName == lost.IncidentName && !expired.Contains(stored.End-1):
			name = uniqueName
		}
	}
	return name
}
