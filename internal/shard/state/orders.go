package state

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// OrderTable is the orders, with their validations and finalizations, and the list of each account's orders.
type OrderTable struct {
	shard      uint16
	metadata   *metadataRecord
	streams    *StreamTable
	cache      orderCache
	partitions partitionList
	encoder    recordEncoder
}

// Get returns the order id, which the caller must not modify, or nil, and the stage of its finalization.
func (t *OrderTable) Get(reader writebuffer.Reader, id shardapi.OrderID) (*shardapi.Order, shardapi.FinalizationStage, error) {
	stored, err := t.cache.get(reader, id)
	if stored == nil {
		return nil, shardapi.FinalizationNone, err
	}
	return &stored.order, stored.finalization.Stage, nil
}

// getAuthorization returns the order that created the authorization id, or nil.
func (t *OrderTable) getAuthorization(reader writebuffer.Reader, id shardapi.AuthorizationID) (*storedOrder, error) {
	stored, err := t.cache.get(reader, id.Order)
	if stored == nil || int(id.Index) >= len(stored.validations) || stored.order.AuthorizationID(int(id.Index)) != id {
		return nil, err
	}
	return stored, nil
}

// getValidation returns the validation, own or reused, of the identifier at index.
func (t *OrderTable) getValidation(reader writebuffer.Reader, stored *storedOrder, index int) (*validationRecord, error) {
	id := stored.order.AuthorizationID(index)
	if id.Order == stored.order.ID {
		return &stored.validations[index], nil
	}
	source, err := t.getAuthorization(reader, id)
	if source == nil { // The older order is past its retention.
		return &validationRecord{Validation: shardapi.Validation{Stage: shardapi.ValidationDeactivated}}, err
	}
	return &source.validations[id.Index], nil
}

// GetState returns the state of the order id, or nil.
func (t *OrderTable) GetState(reader writebuffer.Reader, id shardapi.OrderID) (*shardapi.OrderState, error) {
	stored, err := t.cache.get(reader, id)
	if stored == nil {
		return nil, err
	}
	result := &shardapi.OrderState{
		Order:        stored.order,
		Validations:  make([]shardapi.Validation, len(stored.validations)),
		Finalization: stored.finalization,
		Time:         t.metadata.getOrderTime(&stored.order, t.metadata.getTime()).Unix(),
	}
	for i := range result.Validations {
		record, err := t.getValidation(reader, stored, i)
		if err != nil {
			return nil, err
		}
		result.Validations[i] = record.Validation
	}
	if stored.finalization.Stage == shardapi.FinalizationSequenced {
		// An order expires by the frontend's time in its ID, which may be later than the shard's time in its span.
		if result.Serial, err = t.streams.FindSerial(reader, stored.finalization.Position); errors.Is(err, ErrSpanDeleted) {
			return nil, nil
		}
	}
	return result, err
}

// insert stores a new order, and adds it to the list of its account.
func (t *OrderTable) insert(batch *writebuffer.Buffer, order *shardapi.Order) error {
	t.cache.insert(&storedOrder{order: *order, validations: make([]validationRecord, len(order.Identifiers))})
	if err := t.encoder.put(batch, makeOrderKey(order.ID, partOrder), order); err != nil {
		return err
	}
	t.indexOrder(batch, order, outcomeOpen)
	return nil
}

func (t *OrderTable) setFinalization(batch *writebuffer.Buffer, id shardapi.OrderID, next shardapi.Finalization) error {
	stored, err := t.cache.get(batch, id)
	if stored == nil {
		return err
	}
	stored.finalization = next
	t.indexOutcome(batch, stored)
	return t.encoder.put(batch, makeOrderKey(id, partFinalization), &stored.finalization)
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

// ReadValidIssuance is ReadValidOrder without the order, whose parts take a scan. Its reply is empty unless the order is valid.
func ReadValidIssuance(reader writebuffer.Reader, request *shardapi.ValidIssuanceRequest) (*shardapi.IssuanceReply, error) {
	position, reply := request.Position, new(shardapi.IssuanceReply)
	certified, err := findSpan(reader, position)
	if err != nil || !certified.contains(position.Sequence) || certified.GetSerial(position.Sequence) != request.Serial {
		return reply, err
	}
	issuance, err := GetIssuance(reader, position)
	if issuance == nil {
		return reply, err
	}
	// As in ReadValidOrder, this read follows that of the span.
	finalization, err := getRecord[shardapi.Finalization](reader, makeOrderKey(issuance.Order, partFinalization))
	if finalization != nil && finalization.Stage == shardapi.FinalizationSequenced && finalization.Position == position {
		reply.Issuance = issuance
	}
	return reply, err
}

func (t *OrderTable) DescribeAuthorization(reader writebuffer.Reader, id shardapi.AuthorizationID) (*shardapi.AuthorizationReply, error) {
	stored, err := t.getAuthorization(reader, id)
	if stored == nil {
		return &shardapi.AuthorizationReply{}, err
	}
	return &shardapi.AuthorizationReply{
		Order:      &shardapi.Order{ID: stored.order.ID, Account: stored.order.Account, TokenSeed: stored.order.TokenSeed, SkipsValidationLimit: stored.order.SkipsValidationLimit},
		Identifier: stored.order.Identifiers[id.Index],
		Validation: stored.validations[id.Index].Validation, IdentifierCount: len(stored.order.Identifiers),
		Time: t.metadata.getOrderTime(&stored.order, t.metadata.getTime()).Unix(),
	}, nil
}

// completeIssuance sets the account, the evidence and the deadline of issuance from its order, which must exist.
func (t *OrderTable) completeIssuance(reader writebuffer.Reader, issuance *shardapi.Issuance) error {
	stored, err := t.cache.get(reader, issuance.Order)
	if err != nil {
		return err
	}
	issuance.Account = stored.order.Account
	issuance.Validations = make([]shardapi.Evidence, len(stored.validations))
	issuance.Deadline = time.Unix(issuance.CAATime, 0).Add(shardapi.CAALifetime).Unix()
	for i := range issuance.Validations {
		record, err := t.getValidation(reader, stored, i)
		if err != nil {
			return err
		}
		issuance.Validations[i] = shardapi.Evidence{Type: record.Validation.Type, Time: record.Validation.Time, Detail: record.Evidence}
		issuance.Deadline = min(issuance.Deadline, record.Validation.Expiry(&stored.order).Add(shardapi.SigningReserve).Unix())
	}
	return nil
}
