package cluster

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/rpc"
)

// OptionalShardTimeout bounds the wait for a shard without which a request can continue.
const OptionalShardTimeout = time.Second

// GetShard returns the caller for a shard number, or nil if the settings lack it.
func (v *View) GetShard(number uint16) rpc.Caller {
	if shards := v.Load().Routes; int(number) < len(shards) {
		return shards[number]
	}
	return nil
}

// FindShard returns the caller for a shard number from a client or a reader. The caller is nil, without an error, if no such shard has received orders.
func (v *View) FindShard(number uint16) (rpc.Caller, error) {
	if shard := v.GetShard(number); shard != nil {
		return shard, nil
	}
	return nil, v.ConfirmShardCount(int(number))
}

// raiseCount sets count to minimum unless it is higher.
func raiseCount(count *atomic.Int64, minimum int64) {
	for current := count.Load(); current < minimum && !count.CompareAndSwap(current, minimum); {
		current = count.Load()
	}
}

// RecordEstablishedShard notes that shard has replied with shardapi.OrderReply.IsEstablished.
func (v *View) RecordEstablishedShard(shard uint16) {
	raiseCount(&v.establishedShardCount, int64(shard)+1)
}

// CountEstablishedShards returns how many shards are known to have received orders for longer than an order counts for a renewal.
func (v *View) CountEstablishedShards() int { return int(v.establishedShardCount.Load()) }

// IsUnusedStandby reports whether shard has been a standby for as long as this frontend runs. It may not have started yet.
func (v *View) IsUnusedStandby(shard uint16) bool { return int64(shard) >= v.usedShardCount.Load() }

// GetShardTimeout returns the time for a call to shard within a query of all shards.
func (v *View) GetShardTimeout(ctx *call.Context, shard uint16) time.Duration {
	if v.IsUnusedStandby(shard) {
		return min(ctx.GetTimeout(), OptionalShardTimeout)
	}
	return ctx.GetTimeout()
}

// FetchControl merges what all shards know about owner and identifiers, until isSufficient accepts the result.
func (v *View) FetchControl(ctx *call.Context, owner shardapi.AccountID, identifiers []acme.Identifier, isSufficient func(*shardapi.ControlReply) bool) (*shardapi.ControlReply, error) {
	timeouts := make(map[uint16]time.Duration)
	for shard := range uint16(len(v.Load().Shards)) {
		timeouts[shard] = v.GetShardTimeout(ctx, shard)
	}
	merged, coveredCount, err := v.mergeControl(&shardapi.ControlRequest{Account: owner, Identifiers: identifiers}, timeouts, isSufficient)
	if err == nil && !isSufficient(merged) {
		err = v.ConfirmShardCount(coveredCount)
	}
	return merged, err
}

// FetchControlFrom is FetchControl for the listed shards only, and waits at most OptionalShardTimeout.
func (v *View) FetchControlFrom(
	ctx *call.Context, shards []uint16, request *shardapi.ControlRequest, isSufficient func(*shardapi.ControlReply) bool,
) (*shardapi.ControlReply, error) {
	timeouts := make(map[uint16]time.Duration)
	for _, shard := range shards {
		timeouts[shard] = min(ctx.GetTimeout(), OptionalShardTimeout)
	}
	merged, _, err := v.mergeControl(request, timeouts, isSufficient)
	return merged, err
}

// mergeControl asks the shards in timeouts. The failure of one matters only if the others' replies are not sufficient.
// coveredCount is the number of the first unresponsive standby, which counts as empty, or else len(timeouts).
func (v *View) mergeControl(
	request *shardapi.ControlRequest, timeouts map[uint16]time.Duration, isSufficient func(*shardapi.ControlReply) bool,
) (merged *shardapi.ControlReply, coveredCount int, err error) {
	type result struct {
		shard uint16
		reply *shardapi.ControlReply
		err   error
	}
	results := make(chan result, len(timeouts))
	for shard, timeout := range timeouts {
		shardapi.GetControl.Go(v.GetShard(shard), request, timeout, func(reply *shardapi.ControlReply, err error) {
			results <- result{shard, reply, err}
		})
	}
	merged, coveredCount = &shardapi.ControlReply{Times: make([]int64, len(request.Identifiers))}, len(timeouts)
	for range timeouts {
		next := <-results
		if errors.Is(next.err, rpc.ErrUnavailable) && v.IsUnusedStandby(next.shard) {
			coveredCount = min(coveredCount, int(next.shard))
			continue
		}
		if next.err != nil {
			err = cmp.Or(err, next.err)
			continue
		}
		merged.Precedent = max(merged.Precedent, next.reply.Precedent)
		for i, validatedAt := range next.reply.Times {
			merged.Times[i] = max(merged.Times[i], validatedAt)
		}
		if isSufficient(merged) {
			return merged, coveredCount, nil
		}
	}
	return merged, coveredCount, err
}
