package frontend

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

const (
	// replacementClaimLifetime is the age after which an order that has claimed a certificate is canceled, unless it is stored.
	replacementClaimLifetime = 2 * responseTimeout
	replacementPollInterval  = 50 * time.Millisecond
	// optionalShardTimeout bounds the wait for a shard without which a request can continue.
	optionalShardTimeout = time.Second
)

// selectOrderShard spreads even one account over all shards, and sends a renewal to the shard
// that holds its reusable authorizations.
func selectOrderShard(owner shardapi.AccountID, first acme.Identifier, shardCount int) uint16 {
	var buffer [280]byte
	hash := sha256.Sum256(append(append(buffer[:0], owner[:]...), first.Value...))
	return uint16(binary.BigEndian.Uint64(hash[:]) % uint64(shardCount))
}

// selectWorkingShard is selectOrderShard, but spreads the orders of a shard that is down over the others, which it then lists.
func selectWorkingShard(order *shardapi.Order, settings *activeSettings) (shard uint16, working []uint16) {
	shard = selectOrderShard(order.Account, order.Identifiers[0], settings.OrderShardCount)
	if !settings.routes[shard].IsDown() {
		return shard, nil
	}
	for number := range uint16(settings.OrderShardCount) {
		if !settings.routes[number].IsDown() {
			working = append(working, number)
		}
	}
	if len(working) == 0 {
		return shard, nil
	}
	return selectDivertedShard(order, working), working
}

func selectDivertedShard(order *shardapi.Order, working []uint16) uint16 {
	return working[selectOrderShard(order.Account, order.Identifiers[0], len(working))]
}

// InspectShards returns a warning for each shard in use that this frontend does not reach itself, and for other relayed calls. isIsolated means that it
// reaches none of them, and none of the other frontends.
func (f *Frontend) InspectShards() (warnings []string, isIsolated bool) {
	isIsolated = f.limiter.IsIsolated()
	for number, route := range f.settings.Load().routes {
		switch {
		case f.isUnusedStandby(uint16(number)):
		case route.IsDown():
			warnings = append(warnings, fmt.Sprint("no answer from shard-", number+1))
		case route.IsRelayed():
			warnings, isIsolated = append(warnings, fmt.Sprint("another frontend relays the calls to shard-", number+1)), false
		default:
			isIsolated = false
		}
	}
	if f.router.Readers.IsRelayed() {
		warnings = append(warnings, "another frontend relays the calls to the readers")
	}
	if f.router.Sequencer.IsRelayed() {
		warnings = append(warnings, "another frontend relays the calls to the sequencer")
	}
	return warnings, isIsolated
}

// listFormerShards returns the other shards that selectWorkingShard may have chosen for order's names, before shards were
// added or while some were down.
func (f *Frontend) listFormerShards(order *shardapi.Order, settings *activeSettings) (shards []uint16) {
	addShard := func(shard uint16) {
		if shard != order.ID.Shard() && !slices.Contains(shards, shard) && !settings.routes[shard].IsDown() {
			shards = append(shards, shard)
		}
	}
	for count := min(max(settings.AccountShardCount, int(f.establishedShardCount.Load())), settings.OrderShardCount); count <= settings.OrderShardCount; count++ {
		selected := selectOrderShard(order.Account, order.Identifiers[0], count)
		addShard(selected)
		for number, route := range settings.routes {
			for _, working := range route.ListDiversions() {
				if !slices.Contains(working, selected) && selectDivertedShard(order, working) == uint16(number) {
					addShard(uint16(number))
				}
			}
		}
	}
	return shards
}

func raiseCount(count *atomic.Int64, minimum int64) {
	for current := count.Load(); current < minimum && !count.CompareAndSwap(current, minimum); {
		current = count.Load()
	}
}

// isUnusedStandby reports whether shard has been a standby for as long as this frontend runs. It may not have started yet.
func (f *Frontend) isUnusedStandby(shard uint16) bool { return int64(shard) >= f.usedShardCount.Load() }

// getShardTimeout returns the time for a call to shard within a query of all shards.
func (f *Frontend) getShardTimeout(e *exchange, shard uint16) time.Duration {
	if f.isUnusedStandby(shard) {
		return min(e.getTimeout(), optionalShardTimeout)
	}
	return e.getTimeout()
}

// storeOrder stores order. replaced is the order of the certificate that it replaces, or nil.
func (f *Frontend) storeOrder(e *exchange, order *shardapi.Order, replaced *shardapi.OrderID) (*shardapi.OrderReply, error) {
	shard := f.getShard(order.ID.Shard())
	// One write is enough, unless the replaced order may be deleted, or another order has claimed it.
	if replaced != nil && replaced.Shard() == order.ID.Shard() && order.Expiry().Sub(replaced.CreatedAt()) < shardapi.OrderRetention {
		reply, err := shardapi.CreateOrder.Call(shard, &shardapi.CreateOrderRequest{Order: *order, Replaced: replaced}, e.getTimeout())
		if err != nil || reply.State != nil {
			return reply, err
		}
	}
	if replaced != nil {
		// A claim for an order on a shard that does not answer would hold until that shard returns.
		if _, err := shardapi.GetOrder.Call(shard, &shardapi.OrderRequest{ID: order.ID}, e.getTimeout()); err != nil {
			return nil, err
		}
		if err := f.claimReplacement(e, order, *replaced); err != nil {
			return nil, err
		}
	}
	reply, err := shardapi.CreateOrder.Call(shard, &shardapi.CreateOrderRequest{Order: *order}, e.getTimeout())
	if err == nil && reply.State == nil {
		return nil, newUnavailable("another order has taken over the replacement of the certificate")
	}
	return reply, err
}

// claimReplacement makes order, which is not stored yet, the only replacement of the order replaced that is not invalid (RFC 9773, Section 5).
func (f *Frontend) claimReplacement(e *exchange, order *shardapi.Order, replaced shardapi.OrderID) error {
	claim := shardapi.ReplacementClaim{Replaced: replaced, Replacement: order.ID}
	for e.getHoldTime() > 0 {
		holder, err := shardapi.ClaimReplacement.Call(f.getShard(replaced.Shard()), &claim, e.getTimeout())
		if err != nil || holder.ID == order.ID {
			return err
		}
		shard, now := f.getShard(holder.ID.Shard()), f.config.Clock.Now()
		if shard == nil { // Another frontend already uses an added shard.
			break
		}
		reply, err := shardapi.GetOrder.Call(shard, &shardapi.OrderRequest{ID: holder.ID}, e.getTimeout())
		isOverdue := err == nil && reply.State == nil && now.Sub(holder.ID.CreatedAt()) >= replacementClaimLifetime
		if isOverdue {
			reply, err = shardapi.CancelReplacement.Call(shard, &shardapi.OrderRequest{ID: holder.ID}, e.getTimeout())
		}
		switch {
		case err != nil:
			return err
		case reply.State != nil && reply.State.CurrentStatus() != acme.StatusInvalid:
			problem := acme.NewProblem(acme.AlreadyReplaced, "another order replaces certificate %s", order.Replaces)
			problem.Instance = f.urls.formatOrder(pathOrder, holder.ID)
			return problem
		case reply.State != nil || isOverdue:
			claim.Previous = holder.ID
		default:
			time.Sleep(replacementPollInterval)
		}
	}
	return newUnavailable("another order that replaces the certificate is being stored")
}
