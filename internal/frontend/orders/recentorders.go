package orders

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"heliotrope.example/mtca/internal/api/shardapi"
)

const (
	recentOrderCount = 1 << 16
	// maxRecentOrderSize bounds the bytes for the names of one recent order. Each takes identifierOverhead more than its text.
	maxRecentOrderSize, identifierOverhead = 3000, 120
)

// recentOrder is an immutable and possibly stale copy of an order in progress. It saves the read
// before a finalization, whose precondition the shard checks, and before a download, whose proof is
// checked. It never serves a poll.
type recentOrder struct {
	state *shardapi.OrderState
	// issuance is the entry that this frontend proposed, or nil.
	issuance *shardapi.Issuance
	// prepared has a bit for each authorization of claimPreparation. maxRecentOrderSize allows no more.
	prepared uint32
}

// recentOrders is a direct-mapped cache: an order displaces the one in its slot.
type recentOrders [recentOrderCount]atomic.Pointer[recentOrder]

func (r *recentOrders) getSlot(id shardapi.OrderID) *atomic.Pointer[recentOrder] {
	return &r[binary.BigEndian.Uint64(id[8:])%recentOrderCount]
}

func (r *recentOrders) put(state *shardapi.OrderState, issuance *shardapi.Issuance) {
	size := 0
	for _, identifier := range state.Order.Identifiers {
		size += len(identifier.Value) + identifierOverhead
	}
	if size <= maxRecentOrderSize {
		r.getSlot(state.Order.ID).Store(&recentOrder{state: state, issuance: issuance})
	}
}

// get returns the order id if it is cached and belongs to owner, or nil.
func (r *recentOrders) get(id shardapi.OrderID, owner shardapi.AccountID) *recentOrder {
	if recent := r.getSlot(id).Load(); recent != nil && recent.state.Order.ID == id && recent.state.Order.Account == owner {
		return recent
	}
	return nil
}

// claimPreparation returns the order of the authorization id at most once, and only if that is pending and belongs to owner.
func (r *recentOrders) claimPreparation(id shardapi.AuthorizationID, owner shardapi.AccountID) *shardapi.Order {
	for {
		recent, bit := r.get(id.Order, owner), uint32(1)<<id.Index
		if recent == nil || int(id.Index) >= len(recent.state.Validations) || recent.state.Validations[id.Index].Stage != shardapi.ValidationPending || recent.prepared&bit != 0 {
			return nil
		}
		claimed := *recent
		claimed.prepared |= bit
		if r.getSlot(id.Order).CompareAndSwap(recent, &claimed) {
			return &recent.state.Order
		}
	}
}

// updateSerial records that an order whose entry this frontend proposed has become valid.
func (r *recentOrders) updateSerial(state *shardapi.OrderState) {
	if recent := r.get(state.Order.ID, state.Order.Account); recent != nil && recent.issuance != nil && recent.state.Serial == 0 {
		r.put(state, recent.issuance)
	}
}

// take removes and returns the order id of owner, or returns nil.
func (r *recentOrders) take(id shardapi.OrderID, owner shardapi.AccountID) *recentOrder {
	if recent := r.get(id, owner); recent != nil && r.getSlot(id).CompareAndSwap(recent, nil) {
		return recent
	}
	return nil
}

// updateValidation records a shard's reply about the authorization id.
func (r *recentOrders) updateValidation(id shardapi.AuthorizationID, reply *shardapi.AuthorizationReply) {
	for {
		recent := r.get(id.Order, reply.Order.Account)
		if recent == nil || recent.state.Validations[id.Index].Stage >= reply.Validation.Stage {
			return
		}
		updated := *recent.state
		updated.Validations = slices.Clone(updated.Validations)
		updated.Validations[id.Index] = reply.Validation
		if r.getSlot(id.Order).CompareAndSwap(recent, &recentOrder{state: &updated, prepared: recent.prepared}) {
			return
		}
	}
}
