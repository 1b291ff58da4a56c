package shard

import (
	"errors"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/mtc"
)

// A command that changes an account or an order appends its audit record in the same update, so neither exists without
// the other, and a repeated command adds none.

func (s *state) loadTrails(buffer *writebuffer.Buffer) (err error) {
	for id := range audit.TrailCount {
		err = errors.Join(err, s.trails[id].Load(buffer, id))
	}
	return err
}

func (s *state) getCertificateTrail() *audit.Trail { return &s.trails[audit.TrailCertificates] }

func (s *state) finishEntry(buffer *writebuffer.Buffer) {
	for id := range s.trails {
		s.trails[id].FinishPage(buffer)
	}
}

func (s *state) applyAuditCommand(buffer *writebuffer.Buffer, command []byte) error {
	switch command[0] {
	case commandStartAudit: // All replicas begin at the same log position, so their segments are equal.
		for id := range s.trails {
			s.trails[id].Start(buffer)
		}
	case commandAppendAudit:
		return applyMessage(buffer, command, func(buffer *writebuffer.Buffer, now time.Time, request *audit.AppendRequest) error {
			return audit.VisitRecords(request.Records, func(record *audit.Record, _ []byte) {
				if record.Time > now.Add(maxTimestampLead).Unix() { // A wrong clock would keep all later segments from expiring.
					record.Time = now.Unix()
				}
				s.trails[record.Kind.Trail()].Append(buffer, record)
			})
		})
	case commandCloseAudit:
		s.getCertificateTrail().CloseSegment(buffer)
	case commandMoveAudit:
		return applyMessage(buffer, command, func(buffer *writebuffer.Buffer, _ time.Time, location *audit.Location) error {
			return s.getCertificateTrail().SetLocation(buffer, location)
		})
	}
	return nil
}

func (s *state) auditAccount(buffer *writebuffer.Buffer, now time.Time, previous, account *shardapi.Account) {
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
	s.getCertificateTrail().Append(buffer, &record)
}

// newOrderRecord returns a record that is valid until the next call.
func (s *state) newOrderRecord(kind audit.Kind, now time.Time, order *shardapi.Order, address []byte) *audit.Record {
	s.auditRecord = audit.Record{
		Kind: kind, Time: now.Unix(), Address: address, Account: order.Account[:], Order: order.ID[:],
		Names: audit.AppendNames(s.auditRecord.Names[:0], order.Identifiers...),
	}
	return &s.auditRecord
}

func (s *state) auditOrder(buffer *writebuffer.Buffer, now time.Time, request *shardapi.CreateOrderRequest) {
	order := &request.Order
	record := s.newOrderRecord(audit.KindOrderCreated, now, order, request.ClientAddress)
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
	s.getCertificateTrail().Append(buffer, record)
}

var validationKinds = [...]audit.Kind{
	shardapi.ValidationSucceeded: audit.KindValidationSucceeded, shardapi.ValidationFailed: audit.KindValidationFailed,
	shardapi.ValidationDeactivated: audit.KindAuthorizationDeactivated,
}

func (s *state) auditValidation(buffer *writebuffer.Buffer, now time.Time, order *shardapi.Order, request *shardapi.ValidationRequest) {
	if stage := request.Validation.Stage; stage >= shardapi.ValidationSucceeded && int(stage) < len(validationKinds) {
		record := s.newOrderRecord(validationKinds[stage], now, order, request.ClientAddress)
		record.Names = append(record.Names[:0], record.Names[request.ID.Index])
		record.Evidence, record.Problem = request.Evidence, request.Validation.Problem
		s.getCertificateTrail().Append(buffer, record)
	}
}

func (s *state) auditRefusal(buffer *writebuffer.Buffer, now time.Time, order *shardapi.Order, request *shardapi.FinalizeRequest) {
	record := s.newOrderRecord(audit.KindIssuanceRefused, now, order, request.Issuance.ClientAddress)
	record.Evidence, record.Problem = request.Issuance.CAAEvidence, request.Problem
	s.getCertificateTrail().Append(buffer, record)
}

// auditOutcomes records what became of the entries of command. Until then their issuance records hold the same facts.
// The names come from the entry, because after a stall the order would be a read from the disk.
func (s *state) auditOutcomes(buffer *writebuffer.Buffer, now time.Time, command *certifiedCommand) error {
	if !s.getCertificateTrail().IsStarted() {
		return nil
	}
	spans, rejected, reopened := command.Spans, command.Rejected, command.Reopened
	next, last := spans[0].FirstSequence, spans[len(spans)-1]
	var orderError error
	var keyHash mtc.Hash
	var serials [1]mtc.Serial
	detail := audit.CertificateDetail{KeyHash: keyHash[:]}
	err := scanIssuances(buffer, command.Epoch, next, last.FirstSequence+last.Count, func(issuance *shardapi.Issuance) bool {
		for !spans[0].contains(next) {
			spans = spans[1:]
		}
		serials[0], next = spans[0].getSerial(next), next+1
		record := audit.Record{
			Kind: audit.KindCertificateIssued, Time: now.Unix(), Address: issuance.ClientAddress, Account: issuance.Account[:],
			Order: issuance.Order[:], Serials: serials[:], Evidence: issuance.CAAEvidence,
		}
		if entry, err := mtc.ParseEntry(issuance.Entry); err == nil { // The frontend has linted it.
			record.Names, _ = entry.SubjectAltNames()
			record.CertificateDetail, detail.NotAfter, keyHash = &detail, entry.NotAfter.Unix(), entry.PublicKeyInfoHash
		}
		switch {
		case len(reopened) > 0 && reopened[0].ID == issuance.Order: // Its next entry has the outcome.
			reopened = reopened[1:]
			return true
		case len(rejected) > 0 && rejected[0] == issuance.Order:
			var stored *storedOrder
			if stored, orderError = s.orders.get(buffer, issuance.Order); stored != nil {
				record.Problem = stored.finalization.Problem
			}
			record.Kind, record.Serials, rejected = audit.KindIssuanceRefused, nil, rejected[1:]
		}
		s.getCertificateTrail().Append(buffer, &record)
		return orderError == nil
	})
	return errors.Join(err, orderError)
}

// expireAudit closes a segment daily, because on a quiet shard none would ever be full, and so none would expire.
func (s *state) expireAudit(buffer *writebuffer.Buffer, isNewDay bool, cutoff int64) error {
	if isNewDay {
		s.getCertificateTrail().CloseSegment(buffer)
	}
	return s.getCertificateTrail().Expire(buffer, cutoff)
}
