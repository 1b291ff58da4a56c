package frontend

import (
	"cmp"
	"errors"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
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
		merged.Renewal = merged.Renewal || next.reply.Renewal
		for i, validatedAt := range next.reply.Times {
			merged.Times[i] = max(merged.Times[i], validatedAt)
		}
		if isSufficient(merged) {
			return merged, nil
		}
	}
	return merged, err
}

func showsRenewal(control *shardapi.ControlReply) bool { return control.Renewal }

// isRenewalOnFormerShard reports whether one of listFormerShards confirms in time that order is a renewal.
func (f *Frontend) isRenewalOnFormerShard(order *shardapi.Order, settings *activeSettings) bool {
	shards := f.listFormerShards(order, settings)
	if len(shards) == 0 {
		return false
	}
	timeouts := make(map[uint16]time.Duration)
	for _, shard := range shards {
		timeouts[shard] = optionalShardTimeout
	}
	control, err := f.mergeControl(&shardapi.ControlRequest{Account: order.Account, Identifiers: order.Identifiers}, timeouts, showsRenewal)
	return err == nil && control.Renewal
}
