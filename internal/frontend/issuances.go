package frontend

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// currentStatusTimeout bounds the search for a reader that is current, after one that is not.
const currentStatusTimeout = time.Second

var errStaleStatus = fmt.Errorf("%w: the sequencer has not confirmed any reader's revocations for over %v", rpc.ErrUnavailable, readerapi.MaxViewAge)

// issuanceRecord is what the CA knows about one serial number. Each part is loaded only for a request that needs it.
type issuanceRecord struct {
	issuer *issuer
	Serial mtc.Serial
	// Status has the location and the summary of the entry.
	Status *readerapi.SerialStatus
	// Encoded and Entry are set by loadEntry.
	Encoded []byte
	Entry   *mtc.TBSEntry
	// Issuance is set by loadIssuance, unless the shard has lost the record or deleted it.
	Issuance *shardapi.Issuance
	// IsUnverified means that only Issuance has the entry, and that the log may have a null entry instead.
	IsUnverified bool
}

// fetchStatus returns a stale status only if no reader has a current one. It does not wait for one to become current.
func (ca *issuer) fetchStatus(serial mtc.Serial, timeout time.Duration) (*readerapi.SerialStatus, error) {
	deadline := time.Now().Add(timeout)
	status, err := readerapi.GetStatus.Call(&ca.routes.Readers, &readerapi.StatusRequest{Serial: serial, AcceptsStale: true}, timeout)
	if err != nil || !status.IsStale {
		return status, err
	}
	results := make(chan *readerapi.SerialStatus, len(ca.ReaderMembers))
	for _, reader := range ca.ReaderMembers {
		readerapi.GetStatus.Go(reader, &readerapi.StatusRequest{Serial: serial}, min(time.Until(deadline), currentStatusTimeout), func(current *readerapi.SerialStatus, _ error) {
			results <- current
		})
	}
	for range ca.ReaderMembers {
		if current := <-results; current != nil {
			return current, nil
		}
	}
	return status, nil
}

// fetchRecord returns the record of the certificate with serial, or nil if there is none. Its status may be stale.
func (f *Frontend) fetchRecord(ca *issuer, serial mtc.Serial, timeout time.Duration) (*issuanceRecord, error) {
	if ca.IsRetired {
		return f.fetchRetiredRecord(ca, serial, timeout)
	}
	deadline := time.Now().Add(timeout)
	status, err := ca.fetchStatus(serial, timeout)
	if err != nil {
		return nil, err
	}
	if !status.Location.Found { // The reader may lag, so only a linearizable read shows that there is no certificate.
		location, err := sequencerapi.LocateSerial.Call(&ca.routes.Sequencer, &sequencerapi.SerialRequest{Serial: serial}, time.Until(deadline))
		if err != nil || !location.Found && !location.IsOriginUnknown {
			return nil, err
		}
		status.Location = *location
	}
	record := &issuanceRecord{issuer: ca, Serial: serial, Status: status}
	if !status.Entry.IsKnown() {
		if exists, err := f.loadEntry(record, nil, time.Until(deadline)); !exists {
			return nil, err
		}
	}
	return record, nil
}

// fetchRetiredRecord has only the shards to ask. The certificate counts as revoked, because relying parties remove its CA.
func (f *Frontend) fetchRetiredRecord(ca *issuer, serial mtc.Serial, timeout time.Duration) (_ *issuanceRecord, err error) {
	status := &readerapi.SerialStatus{Revoked: true, IsRevokedByOperator: true, RevokedAt: f.config.Clock.Now().Unix()}
	record := &issuanceRecord{issuer: ca, Serial: serial, Status: status}
	if err := f.loadIssuance(record, timeout); record.Issuance == nil {
		return nil, err
	}
	record.Encoded, status.Entry = record.Issuance.Entry, readerapi.SummarizeEntry(record.Issuance.Entry)
	if record.Entry, err = mtc.ParseEntry(record.Encoded); err != nil {
		return nil, err
	}
	return record, nil
}

// fetchLoggedRecord is fetchRecord with a current status, followed by loadEntry.
func (f *Frontend) fetchLoggedRecord(ca *issuer, serial mtc.Serial, expectedEntry []byte, timeout time.Duration) (*issuanceRecord, error) {
	deadline := time.Now().Add(timeout)
	record, err := f.fetchRecord(ca, serial, timeout)
	if record == nil {
		return nil, err
	}
	if record.Status.IsStale {
		return nil, errStaleStatus
	}
	if exists, err := f.loadEntry(record, expectedEntry, time.Until(deadline)); !exists {
		return nil, err
	}
	return record, nil
}

// loadEntry reports whether record has a certificate's entry afterwards. It takes the entry from the log, which a
// shard's restore does not affect, and asks the shard only if the reader lacks it. expected is as in readerapi.EntryRequest.
func (f *Frontend) loadEntry(record *issuanceRecord, expected []byte, timeout time.Duration) (exists bool, err error) {
	if record.Entry != nil {
		return true, nil
	}
	deadline := time.Now().Add(timeout)
	report, err := readerapi.GetEntry.Call(&record.issuer.routes.Readers, &readerapi.EntryRequest{Serial: record.Serial, Expected: expected}, timeout)
	isPruned := errors.Is(err, rpc.ErrRejected)
	switch {
	case err != nil && !isPruned:
		return false, err
	case err == nil && len(report.Entry) > 0:
		record.Encoded = report.Entry
	default:
		if err := f.loadIssuance(record, time.Until(deadline)); err != nil || record.Issuance == nil && isPruned {
			return false, err
		}
		if record.Issuance == nil {
			return false, fmt.Errorf("%w: the reader does not have %s yet", rpc.ErrUnavailable, record.Serial.Describe())
		}
		record.Encoded = record.Issuance.Entry
	}
	if bytes.Equal(record.Encoded, mtc.NullEntry()) {
		return false, nil
	}
	record.Status.Entry = readerapi.SummarizeEntry(record.Encoded)
	record.Entry, err = mtc.ParseEntry(record.Encoded)
	return err == nil, err
}

// isLoggedEntry compares entry with all that r has of the log.
func (r *issuanceRecord) isLoggedEntry(entry []byte) bool {
	if r.Encoded != nil {
		return bytes.Equal(r.Encoded, entry)
	}
	return !r.Status.Entry.IsKnown() || r.Status.Entry == readerapi.SummarizeEntry(entry)
}

// loadIssuance sets record.Issuance. It ignores a record for another entry than the logged one, which a restored shard may hold.
func (f *Frontend) loadIssuance(record *issuanceRecord, timeout time.Duration) error {
	if record.Issuance != nil {
		return nil
	}
	acceptReply := func(reply *shardapi.IssuanceReply, err error) error {
		if err == nil && reply.Issuance != nil && record.isLoggedEntry(reply.Issuance.Entry) {
			record.Issuance = reply.Issuance
			record.IsUnverified = reply.IsUnverified && record.Encoded == nil && !record.Status.Entry.IsKnown()
		}
		return err
	}
	if location := record.Status.Location; location.Found {
		shard := f.getShard(location.Shard)
		if shard == nil {
			return nil
		}
		return acceptReply(shardapi.GetIssuance.Call(shard, &shardapi.Position{Epoch: location.Epoch, Sequence: location.Sequence}, timeout))
	}
	// A restored sequencer knows the shard only of an entry that a reader had, or that the shard has submitted again.
	var failures error
	shards := f.settings.Load().routes
	for _, shard := range shards {
		err := acceptReply(shardapi.FindIssuance.Call(shard, &shardapi.SerialRequest{Serial: record.Serial, CAIndex: record.issuer.index}, timeout/time.Duration(len(shards))))
		if failures = errors.Join(failures, err); record.Issuance != nil {
			return nil
		}
	}
	return failures
}

// fetchIssuance is fetchLoggedRecord followed by loadIssuance.
func (f *Frontend) fetchIssuance(ca *issuer, serial mtc.Serial, timeout time.Duration) (*issuanceRecord, error) {
	deadline := time.Now().Add(timeout)
	record, err := f.fetchLoggedRecord(ca, serial, nil, timeout)
	if record == nil || err != nil {
		return nil, err
	}
	return record, f.loadIssuance(record, time.Until(deadline))
}
