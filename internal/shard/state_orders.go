package shard

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// getAuthorization returns the order that created the authorization id, or nil.
func (s *state) getAuthorization(reader pebble.Reader, id shardapi.AuthorizationID) (*storedOrder, error) {
	stored, err := s.orders.get(reader, id.Order)
	if stored == nil || int(id.Index) >= len(stored.validations) || stored.order.AuthorizationID(int(id.Index)) != id {
		return nil, err
	}
	return stored, nil
}

// getValidation returns the validation, own or reused, of the identifier at index.
func (s *state) getValidation(reader pebble.Reader, stored *storedOrder, index int) (*validationRecord, error) {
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

// getOrderState returns the state of the order id, or nil.
func (s *state) getOrderState(reader pebble.Reader, id shardapi.OrderID) (*shardapi.OrderState, error) {
	stored, err := s.orders.get(reader, id)
	if stored == nil {
		return nil, err
	}
	result := &shardapi.OrderState{
		Order:        stored.order,
		Validations:  make([]shardapi.Validation, len(stored.validations)),
		Finalization: stored.finalization,
	}
	for i := range result.Validations {
		record, err := s.getValidation(reader, stored, i)
		if err != nil {
			return nil, err
		}
		result.Validations[i] = record.Validation
	}
	if stored.finalization.Stage == shardapi.FinalizationSequenced {
		result.Serial, err = s.findSerial(reader, stored.finalization.Position)
	}
	return result, err
}

// findControl returns the latest validation of identifier by account within about OrderRetention, or nil.
func findControl(reader pebble.Reader, account shardapi.AccountID, identifier acme.Identifier, now time.Time) (*controlRecord, error) {
	record, err := getRecord[controlRecord](reader, makeControlKey(toPeriod(now), account, identifier))
	if record == nil && err == nil {
		return getRecord[controlRecord](reader, makeControlKey(toPeriod(now)-1, account, identifier))
	}
	return record, err
}

// confirmControl reports whether record names an authorization of account for identifier that
// was not deactivated.
func (s *state) confirmControl(reader pebble.Reader, record *controlRecord, account shardapi.AccountID, identifier acme.Identifier) (bool, error) {
	source, err := s.getAuthorization(reader, record.ID)
	return source != nil && source.order.Account == account && source.order.Identifiers[record.ID.Index] == identifier &&
		source.validations[record.ID.Index].Validation.Stage == shardapi.ValidationSucceeded, err
}

// isRenewal reports whether account finalized an order for exactly identifiers within about OrderRetention.
func (s *state) isRenewal(reader pebble.Reader, account shardapi.AccountID, identifiers []acme.Identifier, now time.Time) (bool, error) {
	for age := range uint32(2) {
		s.scratch = appendNameSetKey(s.scratch[:0], toPeriod(now)-age, account, identifiers)
		if _, closer, err := reader.Get(s.scratch); err == nil {
			return true, closer.Close()
		} else if !errors.Is(err, pebble.ErrNotFound) {
			return false, err
		}
	}
	return false, nil
}

// findReusable sets order.Reused and order.Renewal. The leader does this before it proposes the
// order, so that only one replica searches the index. The order's status follows later changes of
// a reused authorization, so a stale result is harmless.
func (s *state) findReusable(reader pebble.Reader, order *shardapi.Order, now time.Time) (err error) {
	order.Reused = nil
	allValidated := true
	for i, identifier := range order.Identifiers {
		record, err := findControl(reader, order.Account, identifier, now)
		reusable := record != nil && now.Sub(time.Unix(record.Time, 0)) <= shardapi.ReusePeriod
		if reusable {
			reusable, err = s.confirmControl(reader, record, order.Account, identifier)
		}
		if err != nil {
			return err
		}
		allValidated = allValidated && record != nil
		if reusable {
			if order.Reused == nil {
				order.Reused = make([]shardapi.AuthorizationID, len(order.Identifiers))
			}
			order.Reused[i] = record.ID
		}
	}
	if allValidated && !order.Renewal { // An order for a new name costs no further read.
		order.Renewal, err = s.isRenewal(reader, order.Account, order.Identifiers, now)
	}
	return err
}

func (s *state) createOrder(batch *pebble.Batch, now time.Time, request *shardapi.CreateOrderRequest) error {
	order := &request.Order
	if existing, err := s.orders.get(batch, order.ID); err != nil || existing != nil {
		return err
	}
	if request.Replaced != nil {
		if accepted, err := s.markReplaced(batch, now, *request.Replaced, order.ID); !accepted {
			return err
		}
	}
	if s.metadata.ExpiryClock == 0 {
		s.metadata.ExpiryClock = min(now.Unix(), order.ID.CreatedAt().Unix())
		if err := s.putMetadata(batch); err != nil {
			return err
		}
	}
	s.orders.insert(&storedOrder{order: *order, validations: make([]validationRecord, len(order.Identifiers))})
	if err := s.putRecord(batch, makeOrderKey(order.ID, partOrder), order); err != nil {
		return err
	}
	return batch.Set(makeAccountOrderKey(toDay(order.ID.CreatedAt()), order.Account, order.ID), nil, nil)
}

// markReplaced records that the order replacement renews the order id, unless another order that
// is not invalid does (RFC 9773, Section 5).
func (s *state) markReplaced(batch *pebble.Batch, now time.Time, id, replacement shardapi.OrderID) (bool, error) {
	stored, err := s.orders.get(batch, id)
	if stored == nil {
		return err == nil, err
	}
	previous, err := s.getOrderState(batch, stored.replacement)
	if err != nil || previous != nil && previous.Status(now) != acme.StatusInvalid {
		return false, err
	}
	if stored, err = s.orders.get(batch, id); err != nil {
		return false, err
	}
	stored.replacement = replacement
	err = s.putRecord(batch, makeOrderKey(id, partReplacement), &stored.replacement)
	return err == nil, err
}

func (s *state) recordValidation(batch *pebble.Batch, now time.Time, request *shardapi.ValidationRequest) error {
	stored, err := s.getAuthorization(batch, request.ID)
	if stored == nil {
		return err
	}
	record, next := &stored.validations[request.ID.Index], request.Validation
	switch status := record.Validation.Status(&stored.order, now); {
	case next.Stage == shardapi.ValidationDeactivated && (status == acme.StatusPending || status == acme.StatusValid):
		record.Validation.Stage = shardapi.ValidationDeactivated
	case status == acme.StatusPending && next.Stage > record.Validation.Stage:
		*record = validationRecord{Validation: next, Evidence: bytes.Clone(request.Evidence)}
	default:
		return nil
	}
	if err := s.putRecord(batch, makeValidationKey(request.ID), record); err != nil || next.Stage != shardapi.ValidationSucceeded {
		return err
	}
	key := makeControlKey(toPeriod(now), stored.order.Account, stored.order.Identifiers[request.ID.Index])
	return s.putRecord(batch, key, &controlRecord{request.ID, next.Time})
}

func (s *state) finalizeOrder(batch *pebble.Batch, now time.Time, request *shardapi.FinalizeRequest) error {
	issuance := &request.Issuance
	current, err := s.getOrderState(batch, issuance.Order)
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
	case shardapi.FinalizationSequenced:
		// The order leaves "ready" and the entry gets its position in one batch, so there is at
		// most one entry per order (I5). After a restart the submitter resumes from the metadata.
		if next.Position, err = s.appendIssuance(batch, issuance); err != nil {
			return err
		}
		s.scratch = appendNameSetKey(s.scratch[:0], toPeriod(now), current.Order.Account, current.Order.Identifiers)
		if err := batch.Set(s.scratch, nil, nil); err != nil {
			return err
		}
	}
	return s.setFinalization(batch, issuance.Order, next)
}

func (s *state) setFinalization(batch *pebble.Batch, id shardapi.OrderID, next shardapi.Finalization) error {
	stored, err := s.orders.get(batch, id)
	if stored == nil {
		return err
	}
	stored.finalization = next
	return s.putRecord(batch, makeOrderKey(id, partFinalization), &stored.finalization)
}

// listPageSize is the number of orders that one ListOrders call examines.
const listPageSize = 500

func (s *state) listOrders(reader pebble.Reader, now time.Time, request *shardapi.ListOrdersRequest) (*shardapi.ListOrdersReply, error) {
	var ids []shardapi.OrderID
	firstDay := max(toDay(request.After.CreatedAt()), toDay(now.Add(-shardapi.OrderRetention)))
	for day := firstDay; day <= toDay(now)+1 && len(ids) < listPageSize; day++ {
		lower := append(makeAccountOrderKey(day, request.Account, request.After), 0)
		upper := makeAccountOrderKey(day, request.Account, shardapi.OrderID(bytes.Repeat([]byte{0xff}, len(request.After))))
		if bytes.Compare(lower, upper) >= 0 {
			break
		}
		err := scanRange(reader, lower, upper, func(key, _ []byte) (bool, error) {
			ids = append(ids, shardapi.OrderID(key[len(key)-len(request.After):]))
			return len(ids) < listPageSize, nil
		})
		if err != nil {
			return nil, err
		}
	}
	var reply shardapi.ListOrdersReply
	if len(ids) == listPageSize {
		reply.Last = &ids[listPageSize-1]
	}
	for _, id := range ids {
		current, err := s.getOrderState(reader, id)
		if err != nil {
			return nil, err
		}
		if current != nil && current.Status(now) != acme.StatusInvalid {
			reply.Orders = append(reply.Orders, id)
		}
	}
	return &reply, nil
}
