package reader

import (
	"cmp"
	"errors"
	"math"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// summaryRetryDelay follows a failure to derive summaries, whose cause may be an archive or a file that awaits its repair.
const summaryRetryDelay = 10 * time.Second

// followSummaries keeps the summaries of all logs current until the reader closes. It follows each view at once, because many
// clients ask for the renewal information of a certificate that they have just obtained. A rebuild yields to those after each segment.
func (r *Reader) followSummaries() {
	for r.client.ctx.Err() == nil {
		var failure error
		v, isIncomplete := r.views.current.Load(), false
		for i := len(v.logs) - 1; v.ready && i >= 0 && !isIncomplete; i-- {
			var err error
			isIncomplete, err = v.logs[i].Summaries.Update(r.client.ctx, &v.head.Logs[i], 2)
			failure = cmp.Or(failure, err)
		}
		switch {
		case isIncomplete:
		case failure != nil && r.client.ctx.Err() == nil:
			r.config.Logger.Warn("updating the summaries of entries failed; retrying", "error", failure)
			r.client.sleepWhileOpen(summaryRetryDelay)
		default:
			select {
			case <-r.views.changes:
			case <-r.client.ctx.Done():
			}
		}
	}
}

// handleGetStatus calls a serial number unknown only if the reader is following the sequencer and
// still does not have it after the wait. With a summary in memory, it replies without a worker.
func (r *Reader) handleGetStatus(request *readerapi.StatusRequest, reply func(*readerapi.SerialStatus, error)) {
	serial := request.Serial
	r.views.waitUntil(r.views.lookupWaiters, func(v *view) bool { return v.hasSerial(serial) && v.head.NextEvent >= request.MinEvent }, func(v *view) {
		if !v.ready || v.head.NextEvent < request.MinEvent || !v.hasSerial(serial) && r.views.failure.Load() != nil {
			reply(nil, errCatchingUp)
			return
		}
		_, ageError := r.views.checkAge()
		if !v.hasSerial(serial) {
			reply(&readerapi.SerialStatus{}, ageError)
			return
		}
		status := r.getRevocationStatus(v, serial)
		status.IsStale = ageError != nil && !status.Revoked // A revocation is permanent, so it is never stale.
		if status.IsStale && !request.AcceptsStale {
			reply(nil, ageError)
			return
		}
		summaries, head := v.logs[serial.LogNumber()-1].Summaries, &v.head.Logs[serial.LogNumber()-1]
		hasExpired := serial.Index() < head.ExpiredSize
		if summary, found := summaries.Find(serial.Index()); found && !hasExpired {
			reply(v.completeStatus(status, serial, summary), nil)
			return
		}
		enqueueRead(r.selectQueue(r.lookupJobs, v.isArchived(serial) && v.hasOverlappingWindows(serial)), reply, func() (*readerapi.SerialStatus, error) {
			if summary, found := summaries.Read(serial.Index(), head); found && !hasExpired {
				return v.completeStatus(status, serial, summary), nil
			}
			summary, err := r.deriveSummary(v, serial, status.Revoked)
			return v.completeStatus(status, serial, summary), err
		})
	})
}

// getRevocationStatus returns the status of serial without the parts of a logstore.Summary.
func (r *Reader) getRevocationStatus(v *view, serial mtc.Serial) *readerapi.SerialStatus {
	status := &readerapi.SerialStatus{RenewalWindow: v.events.FindRenewalWindow(serial, math.MaxInt64)}
	if single, isRevoked := r.storage.revocations.get(serial); isRevoked {
		status.Revoked, status.Reason, status.RevokedAt = true, int(single.reason), single.revokedAt
		status.IsRevokedByOperator = single.isByOperator || v.events.FindRevokedRange(serial) != nil || v.events.Sets.FindRevokedSet(serial) != nil
	} else if revoked, position := v.events.Sets.FindRevokedSetWithPosition(serial); revoked != nil {
		status.Revoked, status.IsRevokedByOperator = true, true
		status.Reason, status.RevokedAt = v.events.GetRevocationReason(serial, position, revoked.Reason), revoked.RevokedAt
	} else if revoked := v.events.FindRevokedRange(serial); revoked != nil {
		status.Revoked, status.RevokedAt, status.IsRevokedByOperator = true, revoked.RevokedAt, true
	}
	if !status.Revoked {
		return status
	}
	status.RevokedAt, status.Reason = v.events.FindFirstRevocation(serial, status.RevokedAt, status.Reason)
	if r.config.Loop.CheckClock() == nil { // All clocks may have been ahead.
		status.RevokedAt = min(status.RevokedAt, r.config.Loop.Now().Unix())
	}
	return status
}

// completeStatus adds summary to status. It replaces a window that starts too late for the certificate by an earlier one that does not.
func (v *view) completeStatus(status *readerapi.SerialStatus, serial mtc.Serial, summary logstore.Summary) *readerapi.SerialStatus {
	status.Entry, status.Location = summary.Entry, summary.Location
	if status.RenewalWindow != nil && summary.Entry.IsKnown() {
		limit := sequencerapi.ComputeRenewalLimit(time.Unix(summary.Entry.NotBefore, 0), time.Unix(summary.Entry.NotAfter, 0))
		status.RenewalWindow = cmp.Or(v.events.FindRenewalWindow(serial, limit), status.RenewalWindow)
	}
	return status
}

// hasOverlappingWindows reports whether the renewal window of serial depends on its validity period.
func (v *view) hasOverlappingWindows(serial mtc.Serial) bool {
	latest := v.events.FindRenewalWindow(serial, math.MaxInt64)
	return latest != nil && v.events.FindRenewalWindow(serial, latest.WindowStart) != nil
}

// deriveSummary returns what the entry and batch record of serial supply. It reads an archived entry only if the window depends
// on it. isRevoked makes the entry optional, because its window is then in the past.
func (r *Reader) deriveSummary(v *view, serial mtc.Serial, isRevoked bool) (summary logstore.Summary, err error) {
	if !v.isArchived(serial) || v.hasOverlappingWindows(serial) {
		entry, err := v.logs[serial.LogNumber()-1].ReadEntry(serial.Index(), nil)
		if err == nil {
			summary.Entry = readerapi.SummarizeEntry(entry)
		} else if !isRevoked && !errors.Is(err, tilestore.ErrPruned) {
			return summary, err
		}
	}
	record, err := v.readBatch(serial)
	if errors.Is(err, logstore.ErrNoBatch) {
		return summary, nil
	} else if err != nil {
		return summary, err
	}
	if summary.Location = sequencerapi.Locate(record.Ranges, serial); summary.Location.Found {
		return summary, nil
	}
	// After a restore, a shard may claim an entry later than its batch record was made.
	location, err := callSequencer(&r.client, sequencerapi.LocateSerial, &sequencerapi.SerialRequest{Serial: serial})
	if err == nil {
		summary.Location = *location
	}
	return summary, err
}
