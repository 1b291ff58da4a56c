package state

import (
	"bytes"
	"cmp"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// isReplaceable reports whether request.Replaced has no replacement, or one that this shard knows to be invalid (RFC 9773, Section 5).
func (s *State) isReplaceable(reader writebuffer.Reader, now time.Time, request *shardapi.CreateOrderRequest) (bool, error) {
	if s.metadata.Layout == nil { // These commands ignore the mark of a deleted order.
		if stored, err := s.orders.get(reader, *request.Replaced); stored == nil {
			return err == nil, err
		}
	}
	previous, err := s.FindReplacement(reader, *request.Replaced, request.IsMissingEarlierMark)
	if err != nil || previous == (shardapi.OrderID{}) {
		return err == nil, err
	}
	current, err := s.GetOrderState(reader, previous)
	return current != nil && err == nil && current.Status(now) == acme.StatusInvalid, err
}

// FindReplacement returns the order that renews the order id, or the zero ID. It reads nothing unless there is one, or id
// precedes the layout and isMissingEarlierMark is not set. It may run off the loop.
func (s *State) FindReplacement(reader writebuffer.Reader, id shardapi.OrderID, isMissingEarlierMark bool) (shardapi.OrderID, error) {
	x := s.indexes.Load()
	replacement, err := findIndexRecord[shardapi.OrderID](reader, x.replacements, hashOrderID(id))
	if !isMissingEarlierMark && (x.layout == nil || bytes.Compare(id[:], x.layout.HighestOrder[:]) <= 0) {
		for _, key := range [][]byte{makeOrderKey(id, partReplacement), makeReplacementKey(id)} {
			if replacement == nil && err == nil {
				replacement, err = getRecord[shardapi.OrderID](reader, key)
			}
		}
	}
	return *cmp.Or(replacement, new(shardapi.OrderID)), err
}

// markReplacement records that replacement renews the order id. isClaim matters only before the layout, where a new
// order marks no deleted one.
func (s *State) markReplacement(batch *writebuffer.Buffer, now time.Time, id, replacement shardapi.OrderID, isClaim bool) error {
	if s.metadata.Layout != nil {
		return s.putIndexRecord(batch, now, s.indexes.Load().replacements, hashOrderID(id), &replacement)
	}
	stored, err := s.orders.get(batch, id)
	if stored != nil {
		err = s.putRecord(batch, makeOrderKey(id, partReplacement), &replacement)
	}
	if err != nil || stored == nil && !isClaim {
		return err
	}
	return s.putRecord(batch, makeReplacementKey(id), &replacement)
}

func (s *State) claimReplacement(batch *writebuffer.Buffer, now time.Time, claim *shardapi.ReplacementClaim) error {
	if current, err := s.FindReplacement(batch, claim.Replaced, false); err != nil || current != claim.Previous {
		return err
	}
	return s.markReplacement(batch, now, claim.Replaced, claim.Replacement, true)
}

func (s *State) cancelReplacement(batch *writebuffer.Buffer, _ time.Time, request *shardapi.OrderRequest) error {
	if stored, err := s.orders.get(batch, request.ID); err != nil || stored != nil {
		return err
	}
	return s.putRecord(batch, makeCancellationKey(request.ID), &request.ID)
}
