package shard

import (
	"time"

	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// orderView derives the state of orders from the database and the metadata of one instant.
type orderView struct {
	reader   writebuffer.Reader
	metadata *metadata
	cache    *orderCache // nil off the loop
	lastSpan *epochSpan  // the span that findSerial last read
}

// newView returns the view for the loop. reader must be the current state.
func (s *state) newView(reader writebuffer.Reader) orderView {
	return orderView{reader, &s.metadata, &s.orders, &s.lastSpan}
}

func (v orderView) getOrder(id shardapi.OrderID) (*storedOrder, error) {
	if v.cache == nil {
		return readOrder(v.reader, id)
	}
	return v.cache.get(v.reader, id)
}

// getAuthorization returns the order that created the authorization id, or nil.
func (v orderView) getAuthorization(id shardapi.AuthorizationID) (*storedOrder, error) {
	stored, err := v.getOrder(id.Order)
	if stored == nil || int(id.Index) >= len(stored.validations) || stored.order.AuthorizationID(int(id.Index)) != id {
		return nil, err
	}
	return stored, nil
}

// getValidation returns the validation, own or reused, of the identifier at index.
func (v orderView) getValidation(stored *storedOrder, index int) (*validationRecord, error) {
	id := stored.order.AuthorizationID(index)
	if id.Order == stored.order.ID {
		return &stored.validations[index], nil
	}
	source, err := v.getAuthorization(id)
	if source == nil { // The older order is past its retention.
		return &validationRecord{Validation: shardapi.Validation{Stage: shardapi.ValidationDeactivated}}, err
	}
	return &source.validations[id.Index], nil
}

// getOrderState returns the state of the order id when the shard's time is now, or nil.
func (v orderView) getOrderState(id shardapi.OrderID, now time.Time) (*shardapi.OrderState, error) {
	stored, err := v.getOrder(id)
	if stored == nil {
		return nil, err
	}
	result := &shardapi.OrderState{
		Order:        stored.order,
		Validations:  make([]shardapi.Validation, len(stored.validations)),
		Finalization: stored.finalization,
		Time:         v.metadata.getOrderTime(&stored.order, now).Unix(),
	}
	for i := range result.Validations {
		record, err := v.getValidation(stored, i)
		if err != nil {
			return nil, err
		}
		result.Validations[i] = record.Validation
	}
	if stored.finalization.Stage == shardapi.FinalizationSequenced {
		result.Time = now.Unix() // An era does not expire a certificate.
		result.Serial, err = v.findSerial(stored.finalization.Position)
	}
	return result, err
}

func (v orderView) readOrder(request *shardapi.OrderRequest) (*shardapi.OrderReply, error) {
	current, err := v.getOrderState(request.ID, v.metadata.getTime())
	result := &shardapi.OrderReply{State: current}
	if err == nil && request.WithIssuance && current != nil && current.Serial != 0 {
		result.Issuance, err = getIssuance(v.reader, current.Finalization.Position)
	}
	return result, err
}

func (v orderView) readAuthorization(id shardapi.AuthorizationID) (*shardapi.AuthorizationReply, error) {
	stored, err := v.getAuthorization(id)
	if stored == nil {
		return &shardapi.AuthorizationReply{}, err
	}
	return &shardapi.AuthorizationReply{
		Order:      &shardapi.Order{ID: stored.order.ID, Account: stored.order.Account, TokenSeed: stored.order.TokenSeed},
		Identifier: stored.order.Identifiers[id.Index],
		Validation: stored.validations[id.Index].Validation,
		Time:       v.metadata.getOrderTime(&stored.order, v.metadata.getTime()).Unix(),
	}, nil
}
