package shard

import (
	"bytes"
	"errors"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

func (s *state) createOrder(buffer *writebuffer.Buffer, now time.Time, request *shardapi.CreateOrderRequest) error {
	order := &request.Order
	if existing, err := s.orders.get(buffer, order.ID); err != nil || existing != nil {
		return err
	}
	if request.Replaced != nil {
		if accepted, err := s.markReplaced(buffer, now, *request.Replaced, order.ID); !accepted {
			return err
		}
	}
	if s.metadata.ExpiryClock == 0 {
		s.metadata.ExpiryClock = min(now.Unix(), order.ID.CreatedAt().Unix())
		if err := s.putMetadata(buffer); err != nil {
			return err
		}
	}
	order.Era = s.metadata.Era
	s.orders.insert(&storedOrder{order: *order, validations: make([]validationRecord, len(order.Identifiers))})
	if err := s.putRecord(buffer, makeOrderKey(order.ID, partOrder), order); err != nil {
		return err
	}
	s.indexOrder(buffer, order)
	s.auditOrder(buffer, now, request)
	return nil
}

// markReplaced records that the order replacement renews the order id, unless another order that
// is not invalid does (RFC 9773, Section 5).
func (s *state) markReplaced(buffer *writebuffer.Buffer, now time.Time, id, replacement shardapi.OrderID) (bool, error) {
	isForeign := id.Shard() != s.shard // Its shard takes no more orders, and has this one as its successor.
	isIndexed, hash := isForeign || compareOrderIDs(id, s.metadata.LastVersion1Order) > 0, hashReplacedOrder(id)
	var record *indexRecord
	if isIndexed {
		var err error
		if record, err = s.index.findRecord(buffer, hash); err != nil {
			return false, err
		}
	}
	if !isIndexed || record != nil { // A first replacement reads no order.
		stored, err := s.orders.get(buffer, id)
		if err != nil || stored == nil && !isForeign {
			return err == nil, err
		}
		var previousID shardapi.OrderID
		if isIndexed {
			previousID = record.ID.Order
		} else {
			previousID = stored.replacement
		}
		previous, err := s.newView(buffer).getOrderState(previousID, now)
		if err != nil || previous != nil && previous.Status(time.Unix(previous.Time, 0)) != acme.StatusInvalid {
			return false, err
		}
	}
	var err error
	if isIndexed {
		s.metadata.NewestReplacedTime = max(s.metadata.NewestReplacedTime, id.CreatedAt().Unix())
		record = &indexRecord{Time: now.Unix(), ID: &shardapi.AuthorizationID{Order: replacement}}
		err = errors.Join(s.putMetadata(buffer), s.putIndexRecord(buffer, now.Unix(), hash, record))
	} else {
		err = s.setReplacement(buffer, id, replacement)
	}
	return err == nil, err
}

func (s *state) setReplacement(buffer *writebuffer.Buffer, id, replacement shardapi.OrderID) error {
	stored, err := s.orders.get(buffer, id)
	if stored == nil {
		return err
	}
	stored.replacement = replacement
	return s.putRecord(buffer, makeOrderKey(id, partReplacement), &stored.replacement)
}

func (s *state) recordValidation(buffer *writebuffer.Buffer, now time.Time, request *shardapi.ValidationRequest) error {
	stored, err := s.newView(buffer).getAuthorization(request.ID)
	if stored == nil {
		return err
	}
	record, next := &stored.validations[request.ID.Index], request.Validation
	switch status := record.Validation.Status(&stored.order, s.metadata.getOrderTime(&stored.order, now)); {
	case next.Stage == shardapi.ValidationDeactivated && (status == acme.StatusPending || status == acme.StatusValid):
		record.Validation.Stage = shardapi.ValidationDeactivated
	case status == acme.StatusPending && next.Stage > record.Validation.Stage:
		*record = validationRecord{Validation: next, Evidence: bytes.Clone(request.Evidence)}
	default:
		return nil
	}
	s.auditValidation(buffer, now, &stored.order, request)
	if err := s.putRecord(buffer, makeValidationKey(request.ID), record); err != nil || next.Stage != shardapi.ValidationSucceeded {
		return err
	}
	hash := hashIdentifiers(kindControl, stored.order.Account, stored.order.Identifiers[request.ID.Index])
	return s.putIndexRecord(buffer, now.Unix(), hash, &indexRecord{Time: next.Time, ID: &request.ID})
}

func (s *state) finalizeOrder(buffer *writebuffer.Buffer, now time.Time, request *shardapi.FinalizeRequest) error {
	issuance := &request.Issuance
	current, err := s.newView(buffer).getOrderState(issuance.Order, now)
	if current == nil {
		return err
	}
	resumed := current.Finalization.Stage == shardapi.FinalizationStarted &&
		bytes.Equal(current.Finalization.PublicKeyInfo, issuance.PublicKeyInfo)
	if status := current.Status(time.Unix(current.Time, 0)); status != acme.StatusReady && (status != acme.StatusProcessing || !resumed) {
		return nil
	}
	next := shardapi.Finalization{Stage: request.Stage, Problem: request.Problem, Job: request.Job}
	switch request.Stage {
	case shardapi.FinalizationStarted:
		if resumed {
			return nil
		}
		next.PublicKeyInfo = bytes.Clone(issuance.PublicKeyInfo)
	case shardapi.FinalizationFailed:
		s.auditRefusal(buffer, now, &current.Order, request)
		for _, index := range request.Forbidden {
			if err := s.forbidReuse(buffer, current.Order.AuthorizationID(index)); err != nil {
				return err
			}
		}
	case shardapi.FinalizationSequenced:
		// The order leaves "ready" and the entry gets its position in one update, so there is at
		// most one entry per order (I5). After a restart the submitter resumes from the metadata.
		if next.Position, err = s.appendIssuance(buffer, issuance); err != nil {
			return err
		}
		hash := hashIdentifiers(kindNameSet, current.Order.Account, current.Order.Identifiers...)
		if err := s.putIndexRecord(buffer, now.Unix(), hash, &indexRecord{Time: now.Unix()}); err != nil {
			return err
		}
	}
	return s.setFinalization(buffer, issuance.Order, next)
}

// forbidReuse leaves the authorization id valid for the orders that have it.
func (s *state) forbidReuse(buffer *writebuffer.Buffer, id shardapi.AuthorizationID) error {
	source, err := s.newView(buffer).getAuthorization(id)
	if source == nil {
		return err
	}
	source.validations[id.Index].IsForbidden = true
	return s.putRecord(buffer, makeValidationKey(id), &source.validations[id.Index])
}

func (s *state) setFinalization(buffer *writebuffer.Buffer, id shardapi.OrderID, next shardapi.Finalization) error {
	stored, err := s.orders.get(buffer, id)
	if stored == nil {
		return err
	}
	stored.finalization = next
	return s.putRecord(buffer, makeOrderKey(id, partFinalization), &stored.finalization)
}
