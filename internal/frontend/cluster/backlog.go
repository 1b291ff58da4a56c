package cluster

import (
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/routing"
	"heliotrope.example/mtca/internal/rpc"
)

// GetStallTime returns for how long the backlog that contains the entry of state has not advanced, or 0 if there is no such entry.
func (v *View) GetStallTime(state *shardapi.OrderState) time.Duration {
	if state.Finalization.Stage != shardapi.FinalizationSequenced || state.Serial != 0 {
		return 0
	}
	return v.Load().Routes[state.Order.ID.Shard()].GetBacklog(state.GetCAIndex()).StallTime
}

// WaitForBacklog reports false if the backlog with the entry of state has stalled, and does not advance within the long-poll time of ctx.
// That wait costs the shard nothing, unlike one in GetOrder.
func (v *View) WaitForBacklog(ctx *call.Context, state *shardapi.OrderState) bool {
	return v.GetStallTime(state) < routing.MinStallTime || v.Load().Routes[state.Order.ID.Shard()].WaitForBacklog(state.GetCAIndex(), ctx.GetLongPollTime())
}

// IsBacklogFull reports whether a new order would be rejected whatever its shard and CA.
func (v *View) IsBacklogFull() bool {
	settings, hasFullBacklog := v.Load(), false
	for caIndex := range settings.Issuers {
		if settings.Issuers[caIndex].Share == 0 {
			continue
		}
		if slices.ContainsFunc(settings.Routes[:settings.OrderShardCount], func(route *routing.Route) bool { return !route.GetBacklog(caIndex).IsFull }) {
			return false
		}
		hasFullBacklog = true
	}
	return hasFullBacklog
}

// CheckIssuer rejects an order that its CA cannot take. A shard does that by itself only if it applies to every CA.
func (v *View) CheckIssuer(settings *Snapshot, order *shardapi.Order) error {
	if len(settings.Issuers) == 1 {
		return nil
	}
	ca, err := v.SelectIssuer(settings, order.Identifiers[0])
	if err == nil && settings.Routes[order.ID.Shard()].GetBacklog(ca.Index).IsFull {
		return fmt.Errorf("%w: the backlog of CA %v is full", rpc.ErrOverloaded, ca.ID)
	}
	return err
}
