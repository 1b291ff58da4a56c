package frontend

import (
	"cmp"
	"errors"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

// fetchControl merges what all shards know about the request's account and identifiers, until isSufficient accepts the result.
func (f *Frontend) fetchControl(e *exchange, identifiers []acme.Identifier, isSufficient func(*shardapi.ControlReply) bool) (*shardapi.ControlReply, error) {
	timeouts := make(map[uint16]time.Duration)
	for shard := range uint16(len(f.settings.Load().Shards)) {
		timeouts[shard] = f.getShardTimeout(e, shard)
	}
	return f.mergeControl(&shardapi.ControlRequest{Account: e.account.ID, Identifiers: identifiers}, timeouts, isSufficient)
}

// mergeControl asks the shards in timeouts. The failure of one matters only if the others' replies are not sufficient.
func (f *Frontend) mergeControl(
	request *shardapi.ControlRequest, timeouts map[uint16]time.Duration, isSufficient func(*shardapi.ControlReply) bool,
) (merged *shardapi.ControlReply, err error) {
	type result struct {
		reply *shardapi.ControlReply
		err   error
	}
	results := make(chan result, len(timeouts))
	for shard, timeout := range timeouts {
		shardapi.GetControl.Go(f.getShard(shard), request, timeout, func(reply *shardapi.ControlReply, err error) {
			if errors.Is(err, rpc.ErrUnavailable) && f.isUnusedStandby(shard) {
				reply, err = new(shardapi.ControlReply), nil
			}
			results <- result{reply, err}
		})
	}
	merged = &shardapi.ControlReply{Times: make([]int64, len(request.Identifiers))}
	for range timeouts {
		next := <-results
		if next.err != nil {
			err = cmp.Or(err, next.err)
			continue
		}
		merged.Precedent = max(merged.Precedent, next.reply.Precedent)
		for i, validatedAt := range next.reply.Times {
			merged.Times[i] = max(merged.Times[i], validatedAt)
		}
		if isSufficient(merged) {
			return merged, nil
		}
	}
	return merged, err
}

func showsOwnPrecedent(control *shardapi.ControlReply) bool {
	return control.Precedent == shardapi.PrecedentSameAccount
}

// fetchPrecedent asks all shards for a precedent of the request's account and identifiers. It returns an error only without one.
func (f *Frontend) fetchPrecedent(e *exchange, identifiers []acme.Identifier) (shardapi.Precedent, error) {
	control, err := f.fetchControl(e, identifiers, showsOwnPrecedent)
	if control.Precedent != shardapi.PrecedentNone {
		err = nil
	}
	return control.Precedent, err
}

// findPrecedentOn returns the highest precedent of order that shards report in time.
func (f *Frontend) findPrecedentOn(e *exchange, shards []uint16, order *shardapi.Order) shardapi.Precedent {
	timeouts := make(map[uint16]time.Duration)
	for _, shard := range shards {
		timeouts[shard] = min(e.getTimeout(), optionalShardTimeout)
	}
	// After an error the order is charged, and all shards are asked before it is rejected.
	control, _ := f.mergeControl(&shardapi.ControlRequest{Account: order.Account, Identifiers: order.Identifiers}, timeouts, showsOwnPrecedent)
	return control.Precedent
}
