package shard

import (
	"cmp"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// prepareClaim returns the claim that makes the order replacement renew the order id, or the zero claim if that is deleted. It
// returns nil if another order renews it that this shard does not know to be invalid (RFC 9773, Section 5).
func (s *state) prepareClaim(reader writebuffer.Reader, now time.Time, id, replacement shardapi.OrderID) (*shardapi.ReplacementClaim, error) {
	stored, err := s.orders.get(reader, id)
	if err != nil {
		return nil, err
	}
	if stored == nil {
		return new(shardapi.ReplacementClaim), nil
	}
	claim := &shardapi.ReplacementClaim{Replaced: id, Previous: stored.replacement, Replacement: replacement}
	if claim.Previous != (shardapi.OrderID{}) {
		if previous, err := s.getOrderState(reader, claim.Previous); previous == nil || err != nil || previous.Status(now) != acme.StatusInvalid {
			return nil, err
		}
	}
	return claim, nil
}

// getReplacement returns the order id, or nil if it is deleted, and the order that renews it, or the zero ID.
func (s *state) getReplacement(reader writebuffer.Reader, id shardapi.OrderID) (*storedOrder, shardapi.OrderID, error) {
	stored, err := s.orders.get(reader, id)
	if stored != nil {
		return stored, stored.replacement, nil
	}
	var replacement *shardapi.OrderID
	if err == nil {
		replacement, err = getRecord[shardapi.OrderID](reader, makeReplacementKey(id))
	}
	return nil, *cmp.Or(replacement, new(shardapi.OrderID)), err
}

func (s *state) claimReplacement(batch *writebuffer.Buffer, _ time.Time, claim *shardapi.ReplacementClaim) error {
	stored, replacement, err := s.getReplacement(batch, claim.Replaced)
	if err != nil || replacement != claim.Previous {
		return err
	}
	if err := s.putRecord(batch, makeReplacementKey(claim.Replaced), &claim.Replacement); err != nil || stored == nil {
		return err
	}
	stored.replacement = claim.Replacement
	return s.putRecord(batch, makeOrderKey(claim.Replaced, partReplacement), &stored.replacement)
}

func (s *state) cancelReplacement(batch *writebuffer.Buffer, _ time.Time, request *shardapi.OrderRequest) error {
	if stored, err := s.orders.get(batch, request.ID); err != nil || stored != nil {
		return err
	}
	return s.putRecord(batch, makeCancellationKey(request.ID), &request.ID)
}

func (s *Shard) readReplacement(claim *shardapi.ReplacementClaim) (*shardapi.ReplacementReply, error) {
	_, replacement, err := s.state.getReplacement(s.replica.BufferedState(), claim.Replaced)
	return &shardapi.ReplacementReply{ID: replacement}, err
}
