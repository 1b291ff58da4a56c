package shard

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// markReplaced records that the order replacement renews the order id, unless another order does that
// this shard does not know to be invalid (RFC 9773, Section 5).
func (s *state) markReplaced(batch *pebble.Batch, now time.Time, id, replacement shardapi.OrderID) (bool, error) {
	stored, err := s.orders.get(batch, id)
	if stored == nil {
		return err == nil, err
	}
	claim := shardapi.ReplacementClaim{Replaced: id, Previous: stored.replacement, Replacement: replacement}
	if claim.Previous != (shardapi.OrderID{}) {
		if previous, err := s.getOrderState(batch, claim.Previous); previous == nil || err != nil || previous.Status(now) != acme.StatusInvalid {
			return false, err
		}
	}
	err = s.claimReplacement(batch, now, &claim)
	return err == nil, err
}

func (s *state) claimReplacement(batch *pebble.Batch, _ time.Time, claim *shardapi.ReplacementClaim) error {
	stored, err := s.orders.get(batch, claim.Replaced)
	if stored == nil || stored.replacement != claim.Previous {
		return err
	}
	stored.replacement = claim.Replacement
	return s.putRecord(batch, makeOrderKey(claim.Replaced, partReplacement), &stored.replacement)
}

// readReplacement lets any claim on an order succeed that is past its retention.
func (s *Shard) readReplacement(claim *shardapi.ReplacementClaim) (*shardapi.ReplacementReply, error) {
	stored, err := s.state.orders.get(s.replica.State(), claim.Replaced)
	if stored == nil {
		return &shardapi.ReplacementReply{ID: claim.Replacement}, err
	}
	return &shardapi.ReplacementReply{ID: stored.replacement}, nil
}
