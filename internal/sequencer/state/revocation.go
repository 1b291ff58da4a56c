package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// maxRevokedRanges bounds the list that every relying party downloads.
	maxRevokedRanges = 4096
	// MaxRenewalWindows bounds the windows that have an unexpired certificate.
	MaxRenewalWindows = 4096
)

// ErrRangeLimit is the reason of the Rejection of a revoked range beyond the limit.
var ErrRangeLimit = fmt.Errorf("%w: the limit of %d revoked ranges with unexpired certificates is reached; "+
	"extend or join earlier ranges, or revoke single certificates", rpc.ErrRejected, maxRevokedRanges)

// revoker applies revocations, renewal windows and the numbers of CRLs to a Machine.
type revoker struct{ *Machine }

func (m revoker) applyRevocation(batch *pebble.Batch, c *RevocationCommand, now int64) (any, error) {
	entry := &sequencerapi.OutboxEntry{Position: m.NextEvent, Serial: c.Revocation.Serial, Reason: c.Revocation.Reason, Time: now, Cause: c.Cause, AuditRecord: c.AuditRecord}
	isOwn, err := m.revokeCertificate(batch, c.Revocation, 0, now)
	if err != nil {
		return nil, err
	}
	// From here on checkEntry rejects the key, and the leader's key scan finds all earlier entries.
	if c.BlockedKey != nil && !m.blockedKeys[c.BlockedKey.Hash] {
		isOwn, err = true, m.addEvent(batch, sequencerapi.Event{BlockedKey: c.BlockedKey})
	}
	return &sequencerapi.RevokeReply{AlreadyRevoked: !isOwn, NextEvent: m.NextEvent}, errors.Join(err, m.addOutboxEntry(batch, entry))
}

// revokeCertificate records revocation unless the certificate is revoked for as strong a reason. It
// reports whether the revocation in effect stems from the same request. originalTime is as in sequencerapi.Event.
func (m revoker) revokeCertificate(batch *pebble.Batch, revocation sequencerapi.Revocation, originalTime, now int64) (isOwn bool, err error) {
	previous, err := readRevocation(batch, revocation.Serial)
	if err != nil {
		return false, err
	}
	if previous == nil {
		previous = m.findSetRevocation(revocation.Serial)
	}
	revocation.RevokedAt = now
	if previous != nil {
		revocation.IsByOperator = revocation.IsByOperator || previous.IsByOperator
		switch {
		case originalTime != 0 && originalTime < previous.RevokedAt:
			if previous.Reason == sequencerapi.ReasonKeyCompromise {
				revocation.Reason, revocation.RequestID = previous.Reason, previous.RequestID
			}
		case previous.Reason == sequencerapi.ReasonKeyCompromise || revocation.Reason != sequencerapi.ReasonKeyCompromise:
			return previous.RequestID == revocation.RequestID && revocation.RequestID != 0, nil
		default:
			revocation.RevokedAt, originalTime = previous.RevokedAt, 0
		}
	}
	return true, m.addEvent(batch, sequencerapi.Event{Revocation: &revocation, OriginalTime: originalTime})
}

func (m revoker) applyKeyScan(batch *pebble.Batch, result *KeyScanResult, now int64) error {
	for _, revocation := range result.Revocations {
		entry := &sequencerapi.OutboxEntry{Position: m.NextEvent, Serial: revocation.Serial, Reason: revocation.Reason, Time: now, Cause: result.Cause}
		_, err := m.revokeCertificate(batch, revocation, 0, now)
		if err := errors.Join(err, m.addOutboxEntry(batch, entry)); err != nil {
			return err
		}
	}
	m.ScannedKeyCount = max(m.ScannedKeyCount, result.ScannedKeyCount)
	m.CheckedSerial = max(m.CheckedSerial, result.CheckedSerial)
	return nil
}

// applyRevokedRange counts every earlier range against the limit, or with isMerged only those that relying parties would receive.
func (m revoker) applyRevokedRange(batch *pebble.Batch, revoked sequencerapi.RevokedRange, isMerged bool, originalTime, now int64) (any, error) {
	contains := func(existing sequencerapi.RevokedRange) bool {
		return existing.Start <= revoked.Start && revoked.End <= existing.End
	}
	isInEffect := func(existing sequencerapi.RevokedRange) bool {
		return contains(existing) && (originalTime == 0 || existing.RevokedAt <= originalTime)
	}
	isRepeated := func(existing sequencerapi.Event) bool {
		return contains(*existing.RevokedRange) && existing.OriginalTime <= originalTime
	}
	if slices.ContainsFunc(m.events.RevokedRanges, isInEffect) || slices.ContainsFunc(m.events.RepeatedRanges, isRepeated) {
		return nil, nil
	}
	if len(m.events.RevokedRanges) >= maxRevokedRanges {
		extended := RevocationScope{RevokedRanges: append(slices.Clip(m.events.RevokedRanges), revoked)}
		if !isMerged || len(extended.ListRanges(m.listExpiredSizes())) > maxRevokedRanges {
			return Rejection{ErrRangeLimit}, nil
		}
	}
	revoked.RevokedAt = now
	return nil, m.addEvent(batch, sequencerapi.Event{RevokedRange: &revoked, OriginalTime: originalTime})
}

func (m revoker) applyRenewalWindow(batch *pebble.Batch, window *sequencerapi.RenewalWindow) (any, error) {
	isRepeated := func(stored sequencerapi.RenewalWindow) bool { // These fields may differ in a retry of the request or command.
		stored.NextSerial, stored.SetAt, stored.FirstUnexpired, stored.Number = window.NextSerial, window.SetAt, window.FirstUnexpired, window.Number
		return stored == *window
	}
	conflicts := func(stored sequencerapi.RenewalWindow) bool {
		return stored.SetID != 0 && stored.IncidentName == window.IncidentName || m.events.Sets.Overlaps(&stored, window)
	}
	windows := m.events.RenewalWindows
	var unseen []sequencerapi.RenewalWindow
	if window.Number > 0 {
		unseen = windows[min(window.Number-1, len(windows)):]
	}
	switch {
	case len(windows) > 0 && isRepeated(windows[len(windows)-1]), slices.ContainsFunc(unseen, isRepeated):
		return nil, nil
	case slices.ContainsFunc(unseen, conflicts):
		return newRejection(rpc.ErrRejected, "nothing was changed: another command has set a window for these certificates meanwhile"), nil
	}
	return nil, m.addEvent(batch, sequencerapi.Event{RenewalWindow: window})
}

// applyCRL numbers a set of CRLs. The number is at least the time in milliseconds, so that it also
// increases across a rollback.
func (m revoker) applyCRL(proposed *CRLRecord, now int64) CRLRecord {
	m.CRL = CRLRecord{Number: max(m.CRL.Number+1, proposed.Number, uint64(max(now, 0))*1000), ThisUpdate: now, NextEvent: proposed.NextEvent}
	return m.CRL
}

// CountRenewalWindows returns how many windows have an unexpired certificate.
func (v *View) CountRenewalWindows() (count int) {
	expired := v.machine.listExpiredSizes()
	for _, window := range v.machine.events.RenewalWindows {
		if !expired.Contains(window.End - 1) {
			count++
		}
	}
	return count
}
