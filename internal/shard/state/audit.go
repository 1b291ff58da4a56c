package state

import (
	"errors"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/clock"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// A command that changes an account or an order appends its audit record in the same update, so neither exists without the
// other, and a repeated command adds none. The commands of format versions 1 and 2 must append none (see index.go). They
// have no client address, and precede Metadata.Layout.
//
// The trail does not repeat the evidence that an issuance record has. The evidence of a successful validation is in
// tableEvidence until the finalization of its order copies it to such a record. Most of these keys never reach the disk.

// AuditTrails is the shard's audit trails.
type AuditTrails struct {
	metadata *metadataRecord
	trails   [audit.TrailCount]audit.Trail
	record   audit.Record // reused by newOrderRecord and recordOutcomes
}

func (a *AuditTrails) load(reader writebuffer.Reader) (err error) {
	for id := range audit.TrailCount {
		err = errors.Join(err, a.trails[id].Load(reader, id))
	}
	return err
}

func (a *AuditTrails) finishPages(batch *writebuffer.Buffer) {
	for id := range a.trails {
		a.trails[id].FinishPage(batch)
	}
}

func (a *AuditTrails) isAudited(clientAddress []byte) bool {
	return len(clientAddress) > 0 || a.metadata.Layout != nil
}

func (a *AuditTrails) appendDerivedRecord(batch *writebuffer.Buffer, record *audit.Record) {
	if a.isAudited(record.Address) {
		a.trails[audit.TrailCertificates].Append(batch, record)
	}
}

// appendRecords dates a record by its age if the clock of its node was wrong.
func (a *AuditTrails) appendRecords(batch *writebuffer.Buffer, now time.Time, request *audit.AppendRequest) error {
	return audit.VisitRecords(request.Records, func(record *audit.Record, _ []byte) {
		if detail := record.NodeDetail; detail != nil && detail.Uptime != nil && request.Uptime != nil && detail.Uptime.ProcessID == request.Uptime.ProcessID {
			if derived := now.Add(detail.Uptime.Elapsed - request.Uptime.Elapsed); derived.Sub(time.Unix(record.Time, 0)).Abs() > clock.MaxOffset {
				record.Time = derived.Unix()
			}
		}
		if record.Time > now.Add(MaxTimestampLead).Unix() { // A wrong clock would keep all later segments from expiring.
			record.Time = now.Unix()
		}
		a.trails[record.Kind.Trail()].Append(batch, record)
	})
}

// recordAccount records a subscriber's change of previous, which is nil for a new account, and clears account.ClientAddress.
func (a *AuditTrails) recordAccount(batch *writebuffer.Buffer, now time.Time, previous, account *shardapi.Account) {
	if len(account.ClientAddress) == 0 { // The frontend has only counted it, or it is a command of an earlier format.
		return
	}
	detail := audit.AccountDetail{Version: account.Version, Thumbprint: account.Thumbprint[:], Contact: account.Contact, TermsAgreed: account.TermsAgreed}
	record := audit.Record{Kind: audit.KindAccountUpdated, Time: now.Unix(), Address: account.ClientAddress, Account: account.ID[:], AccountDetail: &detail}
	switch {
	case previous == nil:
		record.Kind, detail.ExternalBinding = audit.KindAccountCreated, account.ExternalBinding
	case account.Deactivated != previous.Deactivated:
		record.Kind = audit.KindAccountDeactivated
	case account.Thumbprint != previous.Thumbprint:
		record.Kind = audit.KindAccountKeyChanged
	}
	a.appendDerivedRecord(batch, &record)
	account.ClientAddress = nil
}

// newOrderRecord returns a record that is valid until the next call. In a later era, the time of a command for an earlier order
// is in the future (see GetOrderTime), so the record has the shard's time at most.
func (a *AuditTrails) newOrderRecord(kind audit.Kind, now time.Time, order *shardapi.Order, address []byte) *audit.Record {
	if order.Era < a.metadata.Era {
		now = a.metadata.getTime()
	}
	a.record = audit.Record{
		Kind: kind, Time: now.Unix(), Address: address, Account: order.Account[:], Order: order.ID[:],
		Names: audit.AppendNames(a.record.Names[:0], order.Identifiers...),
	}
	return &a.record
}

func (a *AuditTrails) recordOrder(batch *writebuffer.Buffer, now time.Time, request *shardapi.CreateOrderRequest) {
	order := &request.Order
	record := a.newOrderRecord(audit.KindOrderCreated, now, order, request.ClientAddress)
	if order.Profile != "" || order.Replaces != "" || order.Reused != nil {
		detail := &audit.OrderDetail{Profile: order.Profile, Replaces: order.Replaces}
		for i := range order.Reused {
			source := &order.Reused[i].Order
			if *source != (shardapi.OrderID{}) && !slices.ContainsFunc(detail.ReusedOrders, func(id []byte) bool { return shardapi.OrderID(id) == *source }) {
				detail.ReusedOrders = append(detail.ReusedOrders, source[:])
			}
		}
		record.OrderDetail = detail
	}
	a.appendDerivedRecord(batch, record)
}

func (a *AuditTrails) recordValidation(batch *writebuffer.Buffer, now time.Time, order *shardapi.Order, request *shardapi.ValidationRequest) {
	if !a.isAudited(request.ClientAddress) {
		return
	}
	record := a.newOrderRecord(audit.KindAuthorizationDeactivated, now, order, request.ClientAddress)
	record.Names, record.Methods = append(record.Names[:0], record.Names[request.ID.Index]), audit.NewMethodSet(request.Validation.Type)
	switch request.Validation.Stage {
	case shardapi.ValidationSucceeded:
		record.Kind, record.Location = audit.KindValidationSucceeded, &audit.EvidenceLocation{Index: uint64(request.ID.Index)}
		batch.Insert(makeEvidenceKey(request.ID), request.Evidence) // An authorization succeeds only once.
	case shardapi.ValidationFailed:
		record.Kind, record.Evidence, record.Problem = audit.KindValidationFailed, request.Evidence, request.Validation.Problem
	case shardapi.ValidationDeactivated:
	default:
		return
	}
	a.appendDerivedRecord(batch, record)
}

// deleteCopiedEvidence follows the creation of the issuance record of order.
func (a *AuditTrails) deleteCopiedEvidence(batch *writebuffer.Buffer, order *shardapi.Order) {
	for index := range order.Identifiers {
		if id := order.AuthorizationID(index); id.Order == order.ID && a.metadata.Layout != nil {
			batch.Delete(makeEvidenceKey(id))
		}
	}
}

func (a *AuditTrails) recordRejection(batch *writebuffer.Buffer, now time.Time, order *shardapi.Order, request *shardapi.FinalizeRequest) {
	record := a.newOrderRecord(audit.KindIssuanceRejected, now, order, request.Issuance.ClientAddress)
	record.Evidence, record.Problem = request.Issuance.CAAEvidence, request.Problem
	a.appendDerivedRecord(batch, record)
}

// recordOutcomes records what became of the entries of command. The names come from the entry, because after a stall each
// order would be a read from the disk.
func (a *AuditTrails) recordOutcomes(batch *writebuffer.Buffer, now time.Time, command *CertifiedCommand) error {
	if a.metadata.Layout == nil {
		return nil
	}
	spans, rejected, logged := command.Spans, command.Rejected, command.LoggedRejections
	location, last := audit.EvidenceLocation{Epoch: command.Epoch, Index: spans[0].FirstSequence}, spans[len(spans)-1]
	var serials [1]mtc.Serial
	return ScanIssuances(batch, command.Epoch, location.Index, last.FirstSequence+last.Count, func(issuance *shardapi.Issuance) bool {
		for len(spans) > 1 && !spans[0].contains(location.Index) {
			spans = spans[1:]
		}
		serials[0] = spans[0].GetSerial(location.Index)
		record := &a.record
		*record = audit.Record{
			Kind: audit.KindCertificateIssued, Time: now.Unix(), Address: issuance.ClientAddress, Account: issuance.Account[:],
			Order: issuance.Order[:], Serials: serials[:], CANumber: audit.EncodeCAIndex(shardapi.GetCAIndex(command.Epoch)), Location: &location,
		}
		if entry, err := mtc.ParseEntry(issuance.Entry); err == nil { // The frontend has linted it.
			record.Names, _ = entry.SubjectAltNames()
		}
		for _, validation := range issuance.Validations {
			record.Methods |= audit.NewMethodSet(validation.Type)
		}
		if len(logged) > 0 && logged[0] == issuance.Order { // The CA has issued it, although the subscriber does not receive it.
			a.appendDerivedRecord(batch, record)
			logged = logged[1:]
		}
		if len(rejected) > 0 && rejected[0] == issuance.Order {
			record.Kind, record.Problem, rejected = audit.KindIssuanceRejected, newRejectedEntryProblem(), rejected[1:]
		}
		if spans[0].FirstSerial == 0 {
			record.Serials = nil
		}
		a.appendDerivedRecord(batch, record)
		location.Index++
		return true
	})
}

// expire closes a segment daily, because on a quiet shard none would ever be full, and so none would expire.
func (a *AuditTrails) expire(batch *writebuffer.Buffer, isNewDay bool, cutoff int64) error {
	trail := &a.trails[audit.TrailCertificates]
	if isNewDay {
		trail.CloseSegment(batch)
	}
	return trail.Expire(batch, cutoff)
}

// StartSearch returns a function that computes the page of request from a snapshot, off the loop.
func (a *AuditTrails) StartSearch(request *audit.FindRequest) func(writebuffer.Reader) (*audit.Page, error) {
	search := a.trails[request.Trail].StartSearch(request)
	return func(snapshot writebuffer.Reader) (*audit.Page, error) {
		return search.ReadPage(snapshot, func(record *audit.Record) error { return loadEvidence(snapshot, record) })
	}
}

// loadEvidence leaves record unchanged if its evidence has moved to an issuance record, or has expired.
func loadEvidence(reader writebuffer.Reader, record *audit.Record) (err error) {
	if record.Kind == audit.KindValidationSucceeded {
		id := shardapi.AuthorizationID{Index: uint8(record.Location.Index)}
		copy(id.Order[:], record.Order)
		record.Evidence, err = reader.Get(makeEvidenceKey(id))
		return err
	}
	issuance, err := GetIssuance(reader, shardapi.Position{Epoch: record.Location.Epoch, Sequence: record.Location.Index})
	if issuance == nil {
		return err
	}
	record.Evidence, record.IssuanceDetail = issuance.CAAEvidence, new(audit.IssuanceDetail)
	if notAfter, keyHash, err := mtc.SummarizeEntry(issuance.Entry); err == nil { // The frontend has linted it.
		record.IssuanceDetail.NotAfter, record.IssuanceDetail.KeyHash = notAfter, keyHash[:]
	}
	for _, validation := range issuance.Validations {
		record.IssuanceDetail.Validations = append(record.IssuanceDetail.Validations, validation.Detail)
	}
	return nil
}
