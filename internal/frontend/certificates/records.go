// Package certificates serves what follows the issuance of a certificate: its download, its renewal window and its revocation.
//
// No certificate is stored. Assembler joins the entry from a shard with a proof and cosignatures from a reader. Records finds a
// certificate by its serial number: the readers have its status and entry, and a shard has its account and evidence.
//
// Invariants:
//   - No certificate leaves Assembler without a verified inclusion proof, nor a standalone one without the CA's verified cosignature.
//   - The log decides what a serial number means. A shard's record for another entry, as after a restore, is ignored.
//   - Only the sequencer's linearizable read shows that a serial number has no location, because a reader may lag.
//   - The audit record of a request precedes its revocation, and a revocation is confirmed only once a reader has it.
package certificates

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// currentStatusTimeout bounds the search for a reader that is current, after one that is not.
const currentStatusTimeout = time.Second

// ErrStaleStatus means that a decision needs the current revocations, and that no reader has them.
var ErrStaleStatus = fmt.Errorf("%w: the sequencer has not confirmed any reader's revocations for over %v", rpc.ErrUnavailable, readerapi.MaxViewAge)

// Record is what the CA knows about one serial number. Each part is loaded only for a request that needs it.
type Record struct {
	Issuer *cluster.Issuer
	Serial mtc.Serial
	// Status has the location and the summary of the entry.
	Status *readerapi.SerialStatus
	// Encoded and Entry are set by LoadEntry.
	Encoded []byte
	Entry   *mtc.TBSEntry
	// Issuance is set by LoadIssuance, unless the shard has lost the record or deleted it.
	Issuance *shardapi.Issuance
	// IsUnverified means that only Issuance has the entry, and that the log may have a null entry instead.
	IsUnverified bool
}

// Records looks up issued certificates. It is safe for concurrent use.
type Records struct {
	view *cluster.View
	due  dueRecords
}

// NewRecords returns the records of the CAs in view.
func NewRecords(view *cluster.View) *Records {
	return &Records{view: view, due: dueRecords{seed: maphash.MakeSeed()}}
}

// fetchStatus returns a stale status only if no reader has a current one. It does not wait for one to become current.
func fetchStatus(ca *cluster.Issuer, serial mtc.Serial, timeout time.Duration) (*readerapi.SerialStatus, error) {
	deadline := time.Now().Add(timeout)
	status, err := readerapi.GetStatus.Call(&ca.Routes.Readers, &readerapi.StatusRequest{Serial: serial, AcceptsStale: true}, timeout)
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
func (r *Records) fetchRecord(ca *cluster.Issuer, serial mtc.Serial, timeout time.Duration) (*Record, error) {
	if ca.IsRetired {
		return r.fetchRetiredRecord(ca, serial, timeout)
	}
	deadline := time.Now().Add(timeout)
	status, err := fetchStatus(ca, serial, timeout)
	if err != nil {
		return nil, err
	}
	if !status.Location.Found { // The reader may lag, so only a linearizable read shows that there is no certificate.
		location, err := sequencerapi.LocateSerial.Call(&ca.Routes.Sequencer, &sequencerapi.SerialRequest{Serial: serial}, time.Until(deadline))
		if err != nil || !location.Found && !location.IsOriginUnknown {
			return nil, err
		}
		status.Location = *location
	}
	record := &Record{Issuer: ca, Serial: serial, Status: status}
	if !status.Entry.IsKnown() {
		if exists, err := r.LoadEntry(record, nil, time.Until(deadline)); !exists {
			return nil, err
		}
	}
	return record, nil
}

// fetchRetiredRecord has only the shards to ask. The certificate counts as revoked, because relying parties remove its CA.
func (r *Records) fetchRetiredRecord(ca *cluster.Issuer, serial mtc.Serial, timeout time.Duration) (_ *Record, err error) {
	status := &readerapi.SerialStatus{Revoked: true, IsRevokedByOperator: true, RevokedAt: r.view.Now().Unix()}
	record := &Record{Issuer: ca, Serial: serial, Status: status}
	if err := r.LoadIssuance(record, timeout); record.Issuance == nil {
		return nil, err
	}
	record.Encoded = record.Issuance.Entry
	status.Entry = readerapi.SummarizeEntry(record.Issuance.Entry)
	if record.Entry, err = mtc.ParseEntry(record.Encoded); err != nil {
		return nil, err
	}
	return record, nil
}

// fetchLoggedRecord is fetchRecord with a current status, followed by LoadEntry.
func (r *Records) fetchLoggedRecord(ca *cluster.Issuer, serial mtc.Serial, expectedEntry []byte, timeout time.Duration) (*Record, error) {
	deadline := time.Now().Add(timeout)
	record, err := r.fetchRecord(ca, serial, timeout)
	if record == nil {
		return nil, err
	}
	if record.Status.IsStale {
		return nil, ErrStaleStatus
	}
	if exists, err := r.LoadEntry(record, expectedEntry, time.Until(deadline)); !exists {
		return nil, err
	}
	return record, nil
}

// LoadEntry reports whether record has a certificate's entry afterwards. It takes the entry from the log, which a
// shard's restore does not affect, and asks the shard only if the reader is missing it. expected is as in readerapi.EntryRequest.
func (r *Records) LoadEntry(record *Record, expected []byte, timeout time.Duration) (exists bool, err error) {
	if record.Entry != nil {
		return true, nil
	}
	deadline := time.Now().Add(timeout)
	report, err := readerapi.GetEntry.Call(&record.Issuer.Routes.Readers, &readerapi.EntryRequest{Serial: record.Serial, Expected: expected}, timeout)
	isPruned := errors.Is(err, rpc.ErrRejected)
	switch {
	case err != nil && !isPruned:
		return false, err
	case err == nil && len(report.Entry) > 0:
		record.Encoded = report.Entry
	default:
		if err := r.LoadIssuance(record, time.Until(deadline)); err != nil || record.Issuance == nil && isPruned {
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
func (r *Record) isLoggedEntry(entry []byte) bool {
	if r.Encoded != nil {
		return bytes.Equal(r.Encoded, entry)
	}
	return !r.Status.Entry.IsKnown() || r.Status.Entry == readerapi.SummarizeEntry(entry)
}

// LoadIssuance sets record.Issuance. It ignores a record for another entry than the logged one, which a restored shard may have.
func (r *Records) LoadIssuance(record *Record, timeout time.Duration) error {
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
		shard, err := r.view.FindShard(location.Shard)
		if shard == nil {
			return err
		}
		return acceptReply(shardapi.GetIssuance.Call(shard, &shardapi.Position{Epoch: location.Epoch, Sequence: location.Sequence}, timeout))
	}
	// A restored sequencer knows the shard only of an entry that a reader had, or that the shard has submitted again.
	var failures error
	shards := r.view.Load().Routes
	for _, shard := range shards {
		err := acceptReply(shardapi.FindIssuance.Call(shard, &shardapi.SerialRequest{Serial: record.Serial, CAIndex: record.Issuer.Index}, timeout/time.Duration(len(shards))))
		failures = errors.Join(failures, err)
		if record.Issuance != nil {
			return nil
		}
	}
	if failures != nil {
		return failures
	}
	return r.view.ConfirmShardCount(len(shards))
}

// FetchIssuance is fetchLoggedRecord followed by LoadIssuance.
func (r *Records) FetchIssuance(ca *cluster.Issuer, serial mtc.Serial, timeout time.Duration) (*Record, error) {
	deadline := time.Now().Add(timeout)
	record, err := r.fetchLoggedRecord(ca, serial, nil, timeout)
	if record == nil || err != nil {
		return nil, err
	}
	return record, r.LoadIssuance(record, time.Until(deadline))
}

// FetchByCertificateID returns the record of the certificate that an RFC 9773 identifier names. Its status may be stale.
func (r *Records) FetchByCertificateID(ctx *call.Context, id string) (*Record, error) {
	keyText, serialText, _ := strings.Cut(id, ".")
	keyID, keyError := base64.RawURLEncoding.DecodeString(keyText)
	serialBytes, serialError := base64.RawURLEncoding.DecodeString(serialText)
	if keyError != nil || serialError != nil || len(keyID) == 0 || len(serialBytes) == 0 || len(id) > 128 {
		return nil, acme.NewProblem(acme.Malformed, "certificate identifier %.128q is not two base64url values joined by a period", id)
	}
	serialBytes = bytes.TrimLeft(serialBytes, "\x00")
	var serial [8]byte
	if len(serialBytes) > len(serial) {
		return nil, call.NewNotFound("certificate " + id)
	}
	ca, err := r.view.FindCertificateIssuer(mtc.TrustAnchorID(keyID), id)
	if err != nil {
		return nil, err
	}
	copy(serial[len(serial)-len(serialBytes):], serialBytes)
	record, err := r.fetchRecord(ca, mtc.Serial(binary.BigEndian.Uint64(serial[:])), ctx.GetTimeout())
	if err == nil && (record == nil || record.IsUnverified) {
		return nil, call.NewNotFound("certificate " + id)
	}
	return record, err
}

// fetchByCertificate returns the record of an unexpired certificate, given in either form.
func (r *Records) fetchByCertificate(ctx *call.Context, encoded string) (*Record, error) {
	der, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil {
		return nil, acme.NewProblem(acme.Malformed, `"certificate" is not DER in base64url without padding: %v`, err)
	}
	certificate, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, acme.NewProblem(acme.Malformed, "not a certificate of this CA: %.300s", err.Error())
	}
	var issuerID mtc.TrustAnchorID // An entry that cannot be parsed is in no log.
	if entry, err := mtc.ParseEntry(certificate.Entry); err == nil {
		issuerID, _ = mtc.ParseIssuerName(entry.Issuer)
	}
	ca, err := r.view.FindCertificateIssuer(issuerID, "of this issuer")
	if err != nil {
		return nil, err
	}
	if ca.IsRetired {
		return nil, acme.NewProblem(acme.Unauthorized, "CA %v is retired, and publishes no revocations", ca.ID)
	}
	record, err := r.fetchLoggedRecord(ca, certificate.Serial, certificate.Entry, ctx.GetTimeout())
	switch {
	case err != nil:
		return nil, err
	case record == nil || !bytes.Equal(record.Encoded, certificate.Entry):
		return nil, call.NewNotFound("certificate")
	case r.view.Now().After(record.Entry.NotAfter):
		return nil, acme.NewProblem(acme.Unauthorized, "certificate has expired")
	}
	return record, nil
}
