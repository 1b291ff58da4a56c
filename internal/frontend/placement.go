package frontend

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/routing"
)

// optionalShardTimeout bounds the wait for a shard without which a request can continue.
const optionalShardTimeout = time.Second

// InspectShards returns a warning for each shard in use that this frontend does not reach itself, and for other relayed calls. isIsolated means that it
// reaches none of them, and none of the other frontends.
func (f *Frontend) InspectShards() (warnings []string, isIsolated bool) {
	for number, route := range f.settings.Load().routes {
		switch {
		case f.isUnusedStandby(uint16(number)):
		case route.IsDown():
			warnings = append(warnings, fmt.Sprint("no answer from shard-", number+1))
		case route.IsRelayed():
			warnings = append(warnings, fmt.Sprint("another frontend relays the calls to shard-", number+1))
		}
	}
	for index, ca := range f.settings.Load().issuers {
		var suffix string
		if index > 0 {
			suffix = " of CA " + ca.ID.String()
		}
		if ca.isActive() && ca.routes.Readers.IsRelayed() {
			warnings = append(warnings, "another frontend relays the calls to the readers"+suffix)
		}
		if ca.isActive() && ca.routes.Sequencer.IsRelayed() {
			warnings = append(warnings, "another frontend relays the calls to the sequencer"+suffix)
		}
	}
	return warnings, f.isIsolated.Load()
}

// listFormerShards returns the other shards that may have orders for order's names: from before shards were added, from while some
// were down, or from before the upgrade to format version 3.
func (f *Frontend) listFormerShards(order *shardapi.Order, settings *activeSettings) (shards []uint16) {
	addShards := func(placement shardapi.Placement, mayHaveOrders func(*routing.Route) bool) {
		addShard := func(shard uint16) {
			if route := settings.routes[shard]; shard != order.ID.Shard() && !slices.Contains(shards, shard) && !route.IsDown() && mayHaveOrders(route) {
				shards = append(shards, shard)
			}
		}
		for count := min(max(settings.AccountShardCount, int(f.establishedShardCount.Load())), settings.OrderShardCount); count <= settings.OrderShardCount; count++ {
			selected := placement.SelectShard(count)
			addShard(selected)
			for number, route := range settings.routes {
				for _, working := range route.ListDiversions() {
					if !slices.Contains(working, selected) && placement.SelectAmong(working) == uint16(number) {
						addShard(uint16(number))
					}
				}
			}
		}
	}
	addShards(shardapi.PlaceByName(order.Identifiers[0]), func(*routing.Route) bool { return true })
	if slices.ContainsFunc(settings.routes, (*routing.Route).MayHaveOrdersPlacedByAccount) {
		addShards(shardapi.PlaceByAccount(order.Account, order.Identifiers[0]), (*routing.Route).MayHaveOrdersPlacedByAccount)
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
