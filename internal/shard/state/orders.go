package state

import (
	"bytes"
	"errors"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// GetOrder returns the order id, which the caller must not modify, or nil, and the stage of its finalization.
func (s *State) GetOrder(reader writebuffer.Reader, id shardapi.OrderID) (*shardapi.Order, shardapi.FinalizationStage, error) {
	stored, err := s.orders.get(reader, id)
	if stored == nil {
		return nil, shardapi.FinalizationNone, err
	}
	return &stored.order, stored.finalization.Stage, nil
}

// getAuthorization returns the order that created the authorization id, or nil.
func (s *State) getAuthorization(reader writebuffer.Reader, id shardapi.AuthorizationID) (*storedOrder, error) {
	stored, err := s.orders.get(reader, id.Order)
	if stored == nil || int(id.Index) >= len(stored.validations) || stored.order.AuthorizationID(int(id.Index)) != id {
		return nil, err
	}
	return stored, nil
}

// getValidation returns the validation, own or reused, of the identifier at index.
func (s *State) getValidation(reader writebuffer.Reader, stored *storedOrder, index int) (*validationRecord, error) {
	id := stored.order.AuthorizationID(index)
	if id.Order == stored.order.ID {
		return &stored.validations[index], nil
	}
	source, err := s.getAuthorization(reader, id)
	if source == nil { // The older order is past its retention.
		return &validationRecord{Validation: shardapi.Validation{Stage: shardapi.ValidationDeactivated}}, err
	}
	return &source.validations[id.Index], nil
}

// GetOrderState returns the state of the order id, or nil.
func (s *State) GetOrderState(reader writebuffer.Reader, id shardapi.OrderID) (*shardapi.OrderState, error) {
	stored, err := s.orders.get(reader, id)
	if stored == nil {
		return nil, err
	}
	result := &shardapi.OrderState{
		Order:        stored.order,
		Validations:  make([]shardapi.Validation, len(stored.validations)),
		Finalization: stored.finalization,
		Time:         s.GetOrderTime(&stored.order, s.GetTime()).Unix(),
	}
	for i := range result.Validations {
		record, err := s.getValidation(reader, stored, i)
		if err != nil {
			return nil, err
		}
		result.Validations[i] = record.Validation
	}
	if stored.finalization.Stage == shardapi.FinalizationSequenced {
		// An order expires by the frontend's time in its ID, which may be later than the shard's time in its span.
		if result.Serial, err = s.FindSerial(reader, stored.finalization.Position); errors.Is(err, ErrSpanDeleted) {
			return nil, nil
		}
	}
	return result, err
}

func (s *State) createOrder(batch *writebuffer.Buffer, now time.Time, request *shardapi.CreateOrderRequest) error {
	order := &request.Order
	if existing, err := s.orders.get(batch, order.ID); err != nil || existing != nil {
		return err
	}
	if order.Replaces != "" {
		if cancellation, err := getRecord[shardapi.OrderID](batch, makeCancellationKey(order.ID)); err != nil || cancellation != nil {
			return err
		}
	}
	if request.Replaced != nil {
		if isReplaceable, err := s.isReplaceable(batch, now, request); !isReplaceable {
			return err
		}
	}
	if !s.applyCharges(batch, request.Charges) {
		return nil
	}
	if request.Replaced != nil {
		if err := s.markReplacement(batch, now, *request.Replaced, order.ID, false); err != nil {
			return err
		}
	}
	if err := s.recordFirstOrder(batch, now, order); err != nil {
		return err
	}
	s.orders.insert(&storedOrder{order: *order, validations: make([]validationRecord, len(order.Identifiers))})
	if err := s.putRecord(batch, makeOrderKey(order.ID, partOrder), order); err != nil {
		return err
	}
	s.indexOrder(batch, order, outcomeOpen)
	s.auditOrder(batch, now, request)
	if s.observer.OnOrderCreated != nil {
		s.observer.OnOrderCreated(order)
	}
	return s.recordDiversion(batch, now, order.WorkingShards)
}

// recordFirstOrder sets the times in the metadata that order is the first to define.
func (s *State) recordFirstOrder(batch *writebuffer.Buffer, now time.Time, order *shardapi.Order) error {
	isFirst, isFirstByName := s.metadata.ExpiryClock == 0, order.IsPlacedByName && s.metadata.NamePlacementTime == 0
	if !isFirst && !isFirstByName {
		return nil
	}
	if isFirst {
		s.metadata.ExpiryClock = min(now.Unix(), order.ID.CreatedAt().Unix())
		s.metadata.FirstOrderTime = s.metadata.ExpiryClock
	}
	if isFirstByName {
		if s.metadata.NamePlacementTime = now.Unix(); isFirst {
			s.metadata.NamePlacementTime = 1
		}
	}
	return s.putMetadata(batch)
}

func (s *State) recordValidation(batch *writebuffer.Buffer, now time.Time, request *shardapi.ValidationRequest) error {
	if request.Validation.Stage == shardapi.ValidationSucceeded {
		s.counters.ReleaseReservation(batch, request.ID.GetEventID())
	}
	stored, err := s.getAuthorization(batch, request.ID)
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
	s.auditValidation(batch, now, &stored.order, request)
	hash := hashIdentifiers(kindControl, stored.order.Account, stored.order.Identifiers[request.ID.Index])
	latest, err := s.findControl(batch, hash, now)
	if err != nil {
		return err
	}
	isFirst := next.Stage == shardapi.ValidationSucceeded
	if isFirst && latest != nil {
		if isFirst, err = s.linkControl(batch, stored, request.ID, latest.ID); err != nil {
			return err
		}
	}
	switch err := s.putRecord(batch, makeValidationKey(request.ID), record); {
	case err != nil:
		return err
	case isFirst:
		return s.putIndexRecord(batch, now, s.indexes.Load().controls, hash, &indexRecord{Time: next.GetLifetimeStart(), ID: &request.ID})
	case next.Stage == shardapi.ValidationDeactivated && latest != nil && latest.ID != nil && *latest.ID == request.ID:
		return s.indexPrevious(batch, now, hash, record)
	}
	return nil
}

func (s *State) finalizeOrder(batch *writebuffer.Buffer, now time.Time, request *shardapi.FinalizeRequest) error {
	issuance := &request.Issuance
	current, err := s.GetOrderState(batch, issuance.Order)
	if current == nil {
		return err
	}
	resumed := current.Finalization.Stage == shardapi.FinalizationStarted &&
		bytes.Equal(current.Finalization.PublicKeyInfo, issuance.PublicKeyInfo)
	if status := current.Status(now); status != acme.StatusReady && (status != acme.StatusProcessing || !resumed) {
		return nil
	}
	next := shardapi.Finalization{Stage: request.Stage, Problem: request.Problem, Job: request.Job}
	switch request.Stage {
	case shardapi.FinalizationStarted:
		next.PublicKeyInfo = bytes.Clone(issuance.PublicKeyInfo)
	case shardapi.FinalizationFailed:
		s.auditRejection(batch, now, &current.Order, request)
		if err := s.forbidReuse(batch, &current.Order, request.Problem); err != nil {
			return err
		}
	case shardapi.FinalizationSequenced:
		if !s.applyCharges(batch, request.Charges) {
			return nil
		}
		// The order leaves "ready" and the entry gets its position in one batch, so there is at
		// most one entry per order (I5). After a restart the submitter resumes from the metadata.
		if next.Position, err = s.appendIssuance(batch, request.CAIndex, issuance); err != nil {
			return err
		}
		s.deleteCopiedEvidence(batch, &current.Order)
		if err := s.recordPrecedent(batch, now, &current.Order, issuance); err != nil {
			return err
		}
	}
	return s.setFinalization(batch, issuance.Order, next)
}

func (s *State) setFinalization(batch *writebuffer.Buffer, id shardapi.OrderID, next shardapi.Finalization) error {
	stored, err := s.orders.get(batch, id)
	if stored == nil {
		return err
	}
	stored.finalization = next
	s.indexOutcome(batch, stored)
	return s.putRecord(batch, makeOrderKey(id, partFinalization), &stored.finalization)
}

// ReadValidOrder returns the order with id and its issuance record if it is valid, and otherwise nil.
// It uses no cache, and leaves out the validations.
func ReadValidOrder(reader writebuffer.Reader, id shardapi.OrderID) (*shardapi.OrderReply, error) {
	finalization, err := getRecord[shardapi.Finalization](reader, makeOrderKey(id, partFinalization))
	if finalization == nil || finalization.Stage != shardapi.FinalizationSequenced {
		return nil, err
	}
	position := finalization.Position
	certified, err := findSpan(reader, position)
	if err != nil || !certified.contains(position.Sequence) {
		return nil, err
	}
	// The command that adds the span may also reject the entry, so the order is read after the span.
	stored, err := readOrder(reader, id)
	if stored == nil || stored.finalization.Stage != shardapi.FinalizationSequenced {
		return nil, err
	}
	issuance, err := GetIssuance(reader, position)
	if issuance == nil {
		return nil, err
	}
	state := &shardapi.OrderState{Order: stored.order, Finalization: stored.finalization, Serial: certified.GetSerial(position.Sequence)}
	return &shardapi.OrderReply{State: state, Issuance: issuance}, nil
}

func (s *State) DescribeAuthorization(reader writebuffer.Reader, id shardapi.AuthorizationID) (*shardapi.AuthorizationReply, error) {
	stored, err := s.getAuthorization(reader, id)
	if stored == nil {
		return &shardapi.AuthorizationReply{}, err
	}
	return &shardapi.AuthorizationReply{
		Order:      &shardapi.Order{ID: stored.order.ID, Account: stored.order.Account, TokenSeed: stored.order.TokenSeed, SkipsValidationLimit: stored.order.SkipsValidationLimit},
		Identifier: stored.order.Identifiers[id.Index],
		Validation: stored.validations[id.Index].Validation,
		Time:       s.GetOrderTime(&stored.order, s.GetTime()).Unix(),
	}, nil
}
