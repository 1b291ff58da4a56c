package state

import (
	"slices"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// View is the read-only side of a Machine. It follows the applied commands, and belongs to the loop. Its results are
// copies, or slices whose elements never change. Queries that take a database need the machine's own.
type View struct{ machine *Machine }

// View returns the view of m.
func (m *Machine) View() *View { return &View{m} }

// GetLogNumber returns the number of the current log.
func (v *View) GetLogNumber() uint16 { return v.machine.getLogNumber() }

// GetLog returns the sizes of a log, whose number is from 1 to GetLogNumber.
func (v *View) GetLog(logNumber uint16) Log { return v.machine.Logs[logNumber-1] }

// GetCurrentLog is GetLog for the current log.
func (v *View) GetCurrentLog() Log { return *v.machine.getCurrentLog() }

// ListLogs returns the sizes of all logs. Log number n has index n-1.
func (v *View) ListLogs() []Log { return slices.Clone(v.machine.Logs) }

// GetStore returns the files of a log, which may be read off the loop.
func (v *View) GetStore(logNumber uint16) *logstore.Log { return v.machine.store.GetLog(logNumber) }

// GetCurrentStore is GetStore for the current log.
func (v *View) GetCurrentStore() *logstore.Log { return v.machine.getCurrentStore() }

// GetPublished returns the last checkpoint of a log that has a quorum of cosignatures.
func (v *View) GetPublished(logNumber uint16) sequencerapi.LogHead {
	return v.machine.published[logNumber-1]
}

// ListPublished is GetPublished for all logs. Log number n has index n-1.
func (v *View) ListPublished() []sequencerapi.LogHead { return slices.Clone(v.machine.published) }

// GetPublishedSize returns the size of the current log's published checkpoint.
func (v *View) GetPublishedSize() uint64 { return v.machine.getPublishedSize() }

// GetEvents returns a snapshot of the events that are kept in memory.
func (v *View) GetEvents() *logstore.EventIndex { return new(v.machine.events) }

// GetLatestLandmark returns the landmark of a log with the highest number.
func (v *View) GetLatestLandmark(logNumber uint16) sequencerapi.LandmarkRecord {
	return v.machine.events.GetLatestLandmark(logNumber)
}

// GetNextEvent returns the position of the next event.
func (v *View) GetNextEvent() sequencerapi.EventPosition { return v.machine.NextEvent }

// GetCRLNumber returns the number of the last CRLRecord.
func (v *View) GetCRLNumber() uint64 { return v.machine.CRL.Number }

// GetScannedKeyCount returns the number of blocked keys, from the first, whose certificates are all revoked.
func (v *View) GetScannedKeyCount() int { return v.machine.ScannedKeyCount }

// HasUnscannedKeys reports whether a blocked key may still have a certificate that is not revoked.
func (v *View) HasUnscannedKeys() bool {
	return len(v.machine.events.BlockedKeys) != v.machine.ScannedKeyCount
}

// ListExpiredSizes returns, for each log, the size below which the revocations are deleted.
func (v *View) ListExpiredSizes() verify.ExpiredSizes { return v.machine.listExpiredSizes() }

// GetHaltStart returns the last recorded start of a halt, or the zero value after a history check has passed.
func (v *View) GetHaltStart() HaltStart { return v.machine.HaltStart }

// GetHaltReason returns why the sequencer has halted, or "".
func (v *View) GetHaltReason() string { return v.machine.HaltReason }

// NewHaltError returns the error of a request during a halt.
func (v *View) NewHaltError() error { return v.machine.rejectHalted().error }

// GetCheckedHistoryID returns the last history of the Raft group that has passed its check, or 0 after a halt or an override.
func (v *View) GetCheckedHistoryID() uint64 { return v.machine.CheckedHistoryID }

// GetCheckedSerial returns a serial number below which every entry of its log was signed before its deadline, or is revoked.
func (v *View) GetCheckedSerial() mtc.Serial { return v.machine.CheckedSerial }

// GetOverriddenSerial returns the end of the log at the last override, or 0.
func (v *View) GetOverriddenSerial() mtc.Serial { return v.machine.OverriddenSerial }

// GetClaimDeadline returns the Unix time until which runs may claim restored entries.
func (v *View) GetClaimDeadline() int64 { return v.machine.ClaimDeadline }

// HasUnclaimedEntries reports whether a restored entry belongs to no run yet.
func (v *View) HasUnclaimedEntries() bool { return v.machine.UnclaimedCount > 0 }

// HasDeferredEvents reports whether revocations of a lost history await Command.AddDeferredEvents.
func (v *View) HasDeferredEvents() bool { return v.machine.HasDeferredEvents }

// HasLostLandmarks reports whether the current log gets no further landmark.
func (v *View) HasLostLandmarks() bool { return v.machine.hasLostLandmarks() }

// IsComplete reports whether the current log is certified and covered by landmarks up to its end.
func (v *View) IsComplete() bool { return v.machine.isComplete() }

// IsKeyBlocked reports whether the key with hash was reported as compromised.
func (v *View) IsKeyBlocked(hash mtc.Hash) bool { return v.machine.blockedKeys[hash] }

// GetMaxNotAfter returns the latest expiry of any entry, in Unix seconds, or 0.
func (v *View) GetMaxNotAfter() int64 { return v.machine.MaxNotAfter }
