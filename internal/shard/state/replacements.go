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
func (r *RenewalIndex) isReplaceable(reader writebuffer.Reader, now time.Time, request *shardapi.CreateOrderRequest) (bool, error) {
	if r.metadata.Layout == nil { // These commands ignore the mark of a deleted order.
		if stored, err := r.orders.cache.get(reader, *request.Replaced); stored == nil {
			return err == nil, err
		}
	}
	previous, err := r.FindReplacement(reader, *request.Replaced, request.IsMissingEarlierMark)
	if err != nil || previous == (shardapi.OrderID{}) {
		return err == nil, err
	}
	current, err := r.orders.GetState(reader, previous)
	if current == nil || err != nil {
		return false, err
	}
	if request.ExpiresEarlierEras {
		now = r.metadata.getOrderTime(&current.Order, now)
	}
	return current.Status(now) == acme.StatusInvalid, nil
}

// FindReplacement returns the order that renews the order id, or the zero ID. It reads nothing unless there is one, or id
// precedes the layout and isMissingEarlierMark is not set. It may run off the loop.
func (r *RenewalIndex) FindReplacement(reader writebuffer.Reader, id shardapi.OrderID, isMissingEarlierMark bool) (shardapi.OrderID, error) {
	indexes := r.indexes.current.Load()
	replacement, err := findIndexRecord[shardapi.OrderID](reader, indexes.replacements, hashOrderID(id))
	if !isMissingEarlierMark && (indexes.layout == nil || bytes.Compare(id[:], indexes.layout.HighestOrder[:]) <= 0) {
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
func (r *RenewalIndex) markReplacement(batch *writebuffer.Buffer, now time.Time, id, replacement shardapi.OrderID, isClaim bool) error {
	if r.metadata.Layout != nil {
		return r.indexes.putRecord(batch, now, r.indexes.current.Load().replacements, hashOrderID(id), &replacement)
	}
	stored, err := r.orders.cache.get(batch, id)
	if stored != nil {
		err = r.encoder.put(batch, makeOrderKey(id, partReplacement), &replacement)
	}
	if err != nil || stored == nil && !isClaim {
		return err
	}
	return r.encoder.put(batch, makeReplacementKey(id), &replacement)
}

func (r *RenewalIndex) claimReplacement(batch *writebuffer.Buffer, now time.Time, claim *shardapi.ReplacementClaim) error {
	if current, err := r.FindReplacement(batch, claim.Replaced, false); err != nil || current != claim.Previous {
		return err
	}
	return r.markReplacement(batch, now, claim.Replaced, claim.Replacement, true)
}

func (r *RenewalIndex) cancelReplacement(batch *writebuffer.Buffer, _ time.Time, request *shardapi.OrderRequest) error {
	if stored, err := r.orders.cache.get(batch, request.ID); err != nil || stored != nil {
		return err
	}
	return r.encoder.put(batch, makeCancellationKey(request.ID), &request.ID)
}
