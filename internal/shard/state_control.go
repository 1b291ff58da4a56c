package shard

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// findControl returns the latest validation of identifier by account within about OrderRetention, or nil.
func findControl(reader pebble.Reader, account shardapi.AccountID, identifier acme.Identifier, now time.Time) (*controlRecord, error) {
	record, err := getRecord[controlRecord](reader, makeControlKey(toPeriod(now), account, identifier))
	if record == nil && err == nil {
		return getRecord[controlRecord](reader, makeControlKey(toPeriod(now)-1, account, identifier))
	}
	return record, err
}

// confirmControl reports whether id is an authorization of account for identifier that succeeded and
// was not deactivated.
func (s *state) confirmControl(reader pebble.Reader, id shardapi.AuthorizationID, account shardapi.AccountID, identifier acme.Identifier) (bool, error) {
	source, err := s.getAuthorization(reader, id)
	return source != nil && source.order.Account == account && source.order.Identifiers[id.Index] == identifier &&
		source.validations[id.Index].Validation.Stage == shardapi.ValidationSucceeded, err
}

// isRenewal reports whether account finalized an order for exactly identifiers within about OrderRetention.
func isRenewal(reader pebble.Reader, account shardapi.AccountID, identifiers []acme.Identifier, now time.Time) (bool, error) {
	for age := range uint32(2) {
		if _, closer, err := reader.Get(appendNameSetKey(nil, toPeriod(now)-age, account, identifiers)); err == nil {
			return true, closer.Close()
		} else if !errors.Is(err, pebble.ErrNotFound) {
			return false, err
		}
	}
	return false, nil
}

// findReusable sets order.Renewal, and order.Reused to candidates for confirmReused. The leader does
// this before it proposes the order, so that only one replica searches the indexes. The order's status
// follows later changes of a reused authorization, so a stale result is harmless.
func findReusable(reader pebble.Reader, order *shardapi.Order, now time.Time) (err error) {
	order.Reused = nil
	allValidated := true
	for i, identifier := range order.Identifiers {
		record, err := findControl(reader, order.Account, identifier, now)
		if err != nil {
			return err
		}
		allValidated = allValidated && record != nil
		if record != nil && now.Sub(time.Unix(record.Time, 0)) <= shardapi.ReusePeriod {
			if order.Reused == nil {
				order.Reused = make([]shardapi.AuthorizationID, len(order.Identifiers))
			}
			order.Reused[i] = record.ID
		}
	}
	if allValidated && !order.Renewal { // An order for a new name costs no further read.
		order.Renewal, err = isRenewal(reader, order.Account, order.Identifiers, now)
	}
	return err
}

// confirmReused removes the candidates from order.Reused that confirmControl rejects.
func (s *state) confirmReused(reader pebble.Reader, order *shardapi.Order) error {
	anyConfirmed := false
	for i, id := range order.Reused {
		if id == (shardapi.AuthorizationID{}) {
			continue
		}
		confirmed, err := s.confirmControl(reader, id, order.Account, order.Identifiers[i])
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
