package state

import (
	"bytes"
	"errors"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// The commands that take an order from its creation to its certification. Each changes several parts of the State.

func (s *State) createOrder(batch *writebuffer.Buffer, now time.Time, request *shardapi.CreateOrderRequest) error {
	order := &request.Order
	if existing, err := s.Orders.cache.get(batch, order.ID); err != nil || existing != nil {
		return err
	}
	if order.Replaces != "" {
		if cancellation, err := getRecord[shardapi.OrderID](batch, makeCancellationKey(order.ID)); err != nil || cancellation != nil {
			return err
		}
	}
	if request.Replaced != nil {
		if isReplaceable, err := s.Renewals.isReplaceable(batch, now, request); !isReplaceable {
			return err
		}
	}
	if !s.applyCharges(batch, request.Charges) {
		return nil
	}
	if request.Replaced != nil {
		if err := s.Renewals.markReplacement(batch, now, *request.Replaced, order.ID, false); err != nil {
			return err
		}
	}
	if err := s.metadata.recordFirstOrder(batch, now, order); err != nil {
		return err
	}
	if err := s.Orders.insert(batch, order); err != nil {
		return err
	}
	s.Trails.recordOrder(batch, now, request)
	if s.onOrderCreated != nil {
		s.onOrderCreated(order)
	}
	return s.metadata.recordDiversion(batch, now, order.WorkingShards)
}

func (s *State) recordValidation(batch *writebuffer.Buffer, now time.Time, request *shardapi.ValidationRequest) error {
	if request.Validation.Stage == shardapi.ValidationSucceeded {
		s.counters.ReleaseReservation(batch, request.ID.GetEventID())
	}
	stored, err := s.Orders.getAuthorization(batch, request.ID)
	if stored == nil {
		return err
	}
	record, next := &stored.validations[request.ID.Index], request.Validation
	switch status := record.Validation.Status(&stored.order, now); {
	case next.Stage == shardapi.ValidationDeactivated && (status == acme.StatusPending || status == acme.StatusValid):
		record.Validation.Stage = shardapi.ValidationDeactivated
	case status == acme.StatusPending && next.Stage > record.Validation.Stage:
		*record = validationRecord{Validation: next}
		if next.Stage != shardapi.ValidationFailed { // Only the audit trail needs the evidence of a failure.
			record.Evidence = bytes.Clone(request.Evidence)
		}
	default:
		return nil
	}
	s.Trails.recordValidation(batch, now, &stored.order, request)
	return s.Controls.putValidation(batch, now, stored, request)
}

func (s *State) finalizeOrder(batch *writebuffer.Buffer, now time.Time, request *shardapi.FinalizeRequest) error {
	issuance := &request.Issuance
	current, err := s.Orders.GetState(batch, issuance.Order)
	if current == nil {
		return err
	}
	resumed := current.Finalization.Stage == shardapi.FinalizationStarted &&
		bytes.Equal(current.Finalization.PublicKeyInfo, issuance.PublicKeyInfo)
	if status := current.Status(now); status != acme.StatusReady && (status != acme.StatusProcessing || !resumed) {
		return nil
	}
	next := shardapi.Finalization{Stage: request.Stage, Problem: request.Problem, Job: request.Job, StartTime: request.StartTime}
	switch request.Stage {
	case shardapi.FinalizationStarted:
		next.PublicKeyInfo = bytes.Clone(issuance.PublicKeyInfo)
	case shardapi.FinalizationFailed:
		s.Trails.recordRejection(batch, now, &current.Order, request)
		if err := s.Controls.forbidReuse(batch, &current.Order, request.Problem); err != nil {
			return err
		}
	case shardapi.FinalizationSequenced:
		if !s.applyCharges(batch, request.Charges) {
			return nil
		}
		// The order leaves "ready" and the entry gets its position in one batch, so there is at
		// most one entry per order (I5). After a restart the submitter resumes from the metadata.
		if err := s.Orders.completeIssuance(batch, issuance); err != nil {
			return err
		}
		if next.Position, err = s.Streams.appendIssuance(batch, request.CAIndex, issuance); err != nil {
			return err
		}
		s.Trails.deleteCopiedEvidence(batch, &current.Order)
		if err := s.Renewals.recordPrecedent(batch, now, &current.Order, issuance); err != nil {
			return err
		}
	}
	return s.Orders.setFinalization(batch, issuance.Order, next)
}

// recordCertified makes orders valid (I4). A command that does not start at the stream's
// certified position is a duplicate.
func (s *State) recordCertified(batch *writebuffer.Buffer, now time.Time, command *CertifiedCommand) error {
	if command.HistoryProgress != nil {
		return s.metadata.recordHistoryProgress(batch, command.HistoryProgress)
	}
	if command.SetsTime {
		s.indexes.startLayout(command.Layout)
		s.counters.SetTime(batch, now, command.ClockStep)
		return s.setTime(batch, now, command.Era)
	}
	certified := s.Streams.find(command.Epoch)
	if certified != nil && command.Comparison != nil {
		return s.Streams.recordComparison(batch, certified, command.Comparison)
	}
	if certified == nil || len(command.Spans) == 0 || command.Spans[0].FirstSequence != certified.Certified {
		return nil
	}
	if err := s.Streams.appendSpans(batch, now, certified, command); err != nil {
		return err
	}
	for _, id := range command.Rejected {
		problem := newRejectedEntryProblem()
		if err := s.Orders.setFinalization(batch, id, shardapi.Finalization{Stage: shardapi.FinalizationFailed, Problem: problem}); err != nil {
			return err
		}
	}
	return errors.Join(s.Streams.markNullEntries(batch, command.Epoch, command.NullSequences), s.Trails.recordOutcomes(batch, now, command), s.metadata.put(batch))
}

func newRejectedEntryProblem() *acme.Problem {
	return acme.NewProblem(acme.ServerInternal, "the log refused the entry or revoked it, because its validation or validity period expired, or a name, its key or the account's key was blocked meanwhile, or the CA was recovered from a loss of data; place a new order")
}
