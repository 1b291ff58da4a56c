package frontend

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/mtc"
)

// issuanceRecord is what the CA knows about one serial number.
type issuanceRecord struct {
	Serial  mtc.Serial
	Encoded []byte // of Entry
	Entry   *mtc.TBSEntry
	Status  *readerapi.SerialStatus // with the location
	// Issuance is set by loadIssuance, unless the shard has lost the record or deleted it.
	Issuance *shardapi.Issuance
	// IsUnverified means that only Issuance has the entry, and that the log may have a null entry instead.
	IsUnverified bool
}

// fetchLoggedRecord returns the record of the certificate with serial, or nil if there is none. It takes the entry
// from the log, which a shard's restore does not affect, and asks the shard only if the reader lacks it.
func (f *Frontend) fetchLoggedRecord(serial mtc.Serial, timeout time.Duration) (*issuanceRecord, error) {
	settings, deadline := f.settings.Load(), time.Now().Add(timeout)
	status, err := readerapi.GetStatus.Call(settings.Readers, &readerapi.StatusRequest{Serial: serial}, timeout)
	if err != nil {
		return nil, err
	}
	if !status.Location.Found { // The reader may lag, so only a linearizable read shows that there is no certificate.
		location, err := sequencerapi.LocateSerial.Call(settings.Sequencer, &sequencerapi.SerialRequest{Serial: serial}, time.Until(deadline))
		if err != nil || !location.Found && !location.IsOriginUnknown {
			return nil, err
		}
		status.Location = *location
	}
	record := &issuanceRecord{Serial: serial, Status: status}
	report, err := readerapi.GetEntry.Call(settings.Readers, &readerapi.SerialRequest{Serial: serial}, time.Until(deadline))
	isPruned := errors.Is(err, rpc.ErrRejected)
	switch {
	case err != nil && !isPruned:
		return nil, err
	case err == nil && len(report.Entry) > 0:
		record.Encoded = report.Entry
	default:
		if err := f.loadIssuance(record, time.Until(deadline)); err != nil || record.Issuance == nil && isPruned {
			return nil, err
		}
		if record.Issuance == nil {
			return nil, fmt.Errorf("%w: the reader does not have %s yet", rpc.ErrUnavailable, serial.Describe())
		}
		record.Encoded = record.Issuance.Entry
	}
	if bytes.Equal(record.Encoded, mtc.NullEntry()) {
		return nil, nil
	}
	record.Entry, err = mtc.ParseEntry(record.Encoded)
	return record, err
}

// loadIssuance sets record.Issuance. It ignores a record for another entry than the logged one, which a restored shard may hold.
func (f *Frontend) loadIssuance(record *issuanceRecord, timeout time.Duration) error {
	if record.Issuance != nil {
		return nil
	}
	acceptReply := func(reply *shardapi.IssuanceReply, err error) error {
		if err == nil && reply.Issuance != nil && (record.Encoded == nil || bytes.Equal(record.Encoded, reply.Issuance.Entry)) {
			record.Issuance = reply.Issuance
			record.IsUnverified = reply.IsUnverified && record.Encoded == nil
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
		err := acceptReply(shardapi.FindIssuance.Call(shard, &shardapi.SerialRequest{Serial: record.Serial}, timeout/time.Duration(len(shards))))
		if failures = errors.Join(failures, err); record.Issuance != nil {
			return nil
		}
	}
	return failures
}

// fetchIssuance is fetchLoggedRecord followed by loadIssuance.
func (f *Frontend) fetchIssuance(serial mtc.Serial, timeout time.Duration) (*issuanceRecord, error) {
	deadline := time.Now().Add(timeout)
	record, err := f.fetchLoggedRecord(serial, timeout)
	if record == nil || err != nil {
		return nil, err
	}
	return record, f.loadIssuance(record, time.Until(deadline))
}

// listIdentifiers returns the identifiers that the certificate names.
func (r *issuanceRecord) listIdentifiers() ([]acme.Identifier, error) {
	names, err := r.Entry.SubjectAltNames()
	identifiers := make([]acme.Identifier, len(names))
	for i, name := range names {
		identifiers[i] = acme.Identifier{Type: acme.IdentifierDNS, Value: name}
		if _, err := netip.ParseAddr(name); err == nil {
			identifiers[i].Type = acme.IdentifierIP
		}
	}
	return identifiers, err
}
