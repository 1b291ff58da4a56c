package state

import (
	"cmp"
	"crypto/sha256"
	"math"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/shard/hashindex"
	"heliotrope.example/mtca/internal/writebuffer"
)

// The kinds of records in the indexes.
const (
	kindControl        = 0 // the successful validation of an identifier by an account that expires last
	kindAccountNameSet = 1 // the latest finalized order of an account for exactly some identifiers, unless it has IsPlacedByName
	kindNameSet        = 2 // the latest finalized order of any account for exactly some identifiers
)

// MaxRecordAge is a day more than OrderRetention, which covers the time until a generation of an index is closed.
const MaxRecordAge = shardapi.OrderRetention + 24*time.Hour

// hashIdentifiers requires identifiers in the order that the issuance policy gives them.
func hashIdentifiers(kind byte, account shardapi.AccountID, identifiers ...acme.Identifier) hashindex.Hash {
	var buffer [280]byte
	input := append(append(buffer[:0], kind), account[:]...)
	for _, identifier := range identifiers {
		input = append(append(input, identifier.Value...), ',')
	}
	hash := sha256.Sum256(input)
	return hashindex.Hash(hash[:])
}

// ControlIndex finds the authorizations by which an account has shown control of an identifier. The index has the one that
// expires last, and validationRecord.Previous links it to the others.
type ControlIndex struct {
	metadata *metadataRecord
	orders   *OrderTable
	indexes  *indexSet
	encoder  recordEncoder
}

// linkControl adds the authorization id of stored, which has just succeeded, to the list that starts at first, and reports whether it
// is the new start. One with a shortened lifetime goes behind those that outlast it, unless they are of another era or override.
// The caller stores the record of id.
func (c *ControlIndex) linkControl(batch *writebuffer.Buffer, stored *storedOrder, id shardapi.AuthorizationID, first *shardapi.AuthorizationID) (isFirst bool, err error) {
	record := &stored.validations[id.Index]
	var longerID *shardapi.AuthorizationID
	var longer *validationRecord
	for record.Previous = first; record.Previous != nil && record.Validation.Shortening > 0; record.Previous = longer.Previous {
		source, err := c.orders.getAuthorization(batch, *record.Previous)
		if err != nil {
			return false, err
		}
		if source == nil || source.order.Era != stored.order.Era || source.order.OverrideID != stored.order.OverrideID ||
			source.validations[record.Previous.Index].Validation.GetLifetimeStart() <= record.Validation.GetLifetimeStart() {
			break
		}
		longerID, longer = record.Previous, &source.validations[record.Previous.Index]
	}
	if longer == nil {
		return true, nil
	}
	longer.Previous = &id
	return false, c.encoder.put(batch, makeValidationKey(*longerID), longer)
}

// indexPrevious replaces the deactivated authorization in the index by the latest earlier one that is still valid, if any.
// No later authorization links to those that it skips, so each is skipped once.
func (c *ControlIndex) indexPrevious(batch *writebuffer.Buffer, now time.Time, hash hashindex.Hash, deactivated *validationRecord) error {
	next := indexRecord{Time: deactivated.Validation.GetLifetimeStart()}
	for id := deactivated.Previous; id != nil && next.ID == nil; {
		source, err := c.orders.getAuthorization(batch, *id)
		if err != nil {
			return err
		}
		if source == nil || now.After(source.validations[id.Index].Validation.Expiry(&source.order)) {
			break
		}
		record := &source.validations[id.Index]
		if record.Validation.Stage == shardapi.ValidationSucceeded {
			next = indexRecord{Time: record.Validation.GetLifetimeStart(), ID: id}
		}
		id = record.Previous
	}
	return c.indexes.putRecord(batch, now, c.indexes.current.Load().controls, hash, &next)
}

// confirmControl reports whether id is an authorization of account for identifier that succeeded in
// the current era, after the override overrideID, and was not deactivated.
func (c *ControlIndex) confirmControl(reader writebuffer.Reader, id shardapi.AuthorizationID, account shardapi.AccountID, identifier acme.Identifier, overrideID uint64) (bool, error) {
	source, err := c.orders.getAuthorization(reader, id)
	return source != nil && source.order.Era >= c.metadata.Era && source.order.Account == account && source.order.Identifiers[id.Index] == identifier &&
		!predatesOverride(&source.order, overrideID) && source.validations[id.Index].Validation.Stage == shardapi.ValidationSucceeded, err
}

// FindReusable sets order.Reused to candidates for ConfirmReused. The leader does
// this before it proposes the order, so that only one replica searches the indexes. The order's status
// follows later changes of a reused authorization, so a stale result is harmless. It runs off the loop.
func (c *ControlIndex) FindReusable(reader writebuffer.Reader, order *shardapi.Order, now time.Time) error {
	order.Reused = nil
	for i, identifier := range order.Identifiers {
		record, err := c.indexes.findControl(reader, hashIdentifiers(kindControl, order.Account, identifier), now)
		if err != nil {
			return err
		}
		if record != nil && record.ID != nil && now.Sub(time.Unix(record.Time, 0)) <= shardapi.ReusePeriod {
			if order.Reused == nil {
				order.Reused = make([]shardapi.AuthorizationID, len(order.Identifiers))
			}
			order.Reused[i] = *record.ID
		}
	}
	return nil
}

// ConfirmReused removes the candidates from order.Reused that confirmReusable rejects.
func (c *ControlIndex) ConfirmReused(reader writebuffer.Reader, order *shardapi.Order) error {
	anyConfirmed := false
	for i, id := range order.Reused {
		if id == (shardapi.AuthorizationID{}) {
			continue
		}
		confirmed, err := c.confirmReusable(reader, id, order, order.Identifiers[i])
		if err != nil {
			return err
		}
		if anyConfirmed = anyConfirmed || confirmed; !confirmed {
			order.Reused[i] = shardapi.AuthorizationID{}
		}
	}
	if !anyConfirmed {
		order.Reused = nil
	}
	return nil
}

func (s *State) ReadControl(reader writebuffer.Reader, request *shardapi.ControlRequest, overrideID uint64) (*shardapi.ControlReply, error) {
	now := s.metadata.getTime()
	reply := &shardapi.ControlReply{Times: make([]int64, len(request.Identifiers))}
	for i, identifier := range request.Identifiers {
		record, err := s.indexes.findControl(reader, hashIdentifiers(kindControl, request.Account, identifier), now)
		if err == nil {
			record, err = s.Controls.skipOverriddenValidations(reader, record, overrideID, now)
		}
		confirmed := false
		if record != nil && record.ID != nil {
			confirmed, err = s.Controls.confirmControl(reader, *record.ID, request.Account, identifier, overrideID)
		}
		if err != nil {
			return nil, err
		}
		if confirmed {
			reply.Times[i] = record.Time
		}
	}
	var err error
	reply.Precedent, err = s.Renewals.findPrecedentUntil(reader, request.Account, request.Identifiers, now, cmp.Or(request.MaxPrecedentTime, math.MaxInt64))
	return reply, err
}

// putValidation stores the validation of stored that request has changed, and updates the index.
func (c *ControlIndex) putValidation(batch *writebuffer.Buffer, now time.Time, stored *storedOrder, request *shardapi.ValidationRequest) error {
	record, next := &stored.validations[request.ID.Index], &request.Validation
	hash := hashIdentifiers(kindControl, stored.order.Account, stored.order.Identifiers[request.ID.Index])
	latest, err := c.indexes.findControl(batch, hash, now)
	if err != nil {
		return err
	}
	isFirst := next.Stage == shardapi.ValidationSucceeded
	if isFirst && latest != nil {
		if isFirst, err = c.linkControl(batch, stored, request.ID, latest.ID); err != nil {
			return err
		}
	}
	switch err := c.encoder.put(batch, makeValidationKey(request.ID), record); {
	case err != nil:
		return err
	case isFirst:
		return c.indexes.putRecord(batch, now, c.indexes.current.Load().controls, hash, &indexRecord{Time: next.GetLifetimeStart(), ID: &request.ID})
	case next.Stage == shardapi.ValidationDeactivated && latest != nil && latest.ID != nil && *latest.ID == request.ID:
		return c.indexPrevious(batch, now, hash, record)
	}
	return nil
}
