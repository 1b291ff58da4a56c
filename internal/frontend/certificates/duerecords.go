package certificates

import (
	"hash/maphash"
	"strings"
	"sync/atomic"
	"time"
)

const (
	dueRecordCount = 1 << 12
	// maxDueRecordAge is short against the time by which a reader may lag.
	maxDueRecordAge = time.Second
)

// dueRecords is a direct-mapped cache of the certificates whose renewal information has just asked for their renewal. It saves the
// second read of their status in the order that replaces them. No later change of that status could raise the order's exemption.
type dueRecords struct {
	seed  maphash.Seed
	slots [dueRecordCount]atomic.Pointer[dueRecord]
}

type dueRecord struct {
	id       string
	record   *Record
	readTime time.Time
}

func (d *dueRecords) getSlot(id string) *atomic.Pointer[dueRecord] {
	return &d.slots[maphash.String(d.seed, id)%dueRecordCount]
}

// IsDue reports whether the operator has revoked the certificate of r, or its renewal window has started at now without a revocation.
func (r *Record) IsDue(now time.Time) bool {
	unrevoked := *r.Status
	unrevoked.Revoked = false
	return r.Status.IsRevokedByOperator || !now.Before(SuggestRenewal(r.Serial, &unrevoked).SuggestedWindow.Start)
}

// OfferRecord takes ownership of a result of FetchByCertificateID for id, which was called at or after readTime.
func (r *Records) OfferRecord(id string, record *Record, readTime time.Time) {
	if !record.Status.IsStale && record.IsDue(r.view.Now()) {
		r.due.getSlot(id).Store(&dueRecord{id: strings.Clone(id), record: record, readTime: readTime})
	}
}

// TakeDueRecord removes and returns the record that was recently offered for id, or returns nil.
func (r *Records) TakeDueRecord(id string) *Record {
	slot := r.due.getSlot(id)
	if due := slot.Load(); due != nil && due.id == id && slot.CompareAndSwap(due, nil) && time.Since(due.readTime) < maxDueRecordAge {
		return due.record
	}
	return nil
}
