package shard

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/shard/shardapi"
)

const (
	// expiryInterval is the monotonic time between two expiry commands of a replica.
	expiryInterval = time.Hour
	// maxExpiryStep keeps a clock that steps forward from deleting records that are still in use.
	maxExpiryStep = 2 * expiryInterval
)

func (s *state) expireRecords(batch *pebble.Batch, now time.Time, command *expireCommand) error {
	if s.metadata.ExpiryClock == 0 || now.Unix() <= s.metadata.ExpiryClock {
		return nil
	}
	previousDay := toDay(time.Unix(s.metadata.ExpiryClock, 0))
	s.metadata.ExpiryClock = min(now.Unix(), s.metadata.ExpiryClock+int64(maxExpiryStep.Seconds()))
	cutoff := time.Unix(s.metadata.ExpiryClock, 0).Add(-shardapi.OrderRetention)
	err := errors.Join(
		batch.DeleteRange([]byte{tableOrders}, makeOrderKey(shardapi.FirstOrderID(s.shard, cutoff), partOrder), nil),
		batch.DeleteRange([]byte{tableCancellations}, makeCancellationKey(shardapi.FirstOrderID(s.shard, cutoff)), nil),
		s.index.deleteGenerations(batch, cutoff.Unix()),
		batch.DeleteRange([]byte{tableAccountOrders}, makeNumberKey(tableAccountOrders, toDay(cutoff)), nil),
		s.orders.reset(batch),
		s.putMetadata(batch),
	)
	// On a quiet shard, a generation would otherwise never be full, and so never expire.
	if s.index.setBitCount > 0 && toDay(time.Unix(s.metadata.ExpiryClock, 0)) != previousDay {
		err = errors.Join(err, s.closeGeneration(batch, now.Unix()))
	}
	// A span lasts as long as the orders that it certifies.
	s.lastSpan = epochSpan{}
	issuanceCutoff := min(cutoff.Unix(), s.metadata.ExpiryClock-command.IssuanceRetentionSeconds)
	oldestOrder := shardapi.FirstOrderID(s.shard, time.Unix(issuanceCutoff, 0).Add(-shardapi.OrderLifetime))
	err = errors.Join(err, batch.DeleteRange([]byte{tableReplacements}, makeReplacementKey(oldestOrder), nil))
	for _, expired := range s.metadata.Streams {
		err = errors.Join(err, expireIssuances(batch, expired.Epoch, issuanceCutoff))
	}
	return err
}

// expireIssuances deletes the issuance records of epoch that were certified before cutoff.
func expireIssuances(batch *pebble.Batch, epoch uint16, cutoff int64) error {
	var end uint64
	err := scanSpans(batch, epoch, 0, func(oldest span) bool {
		if oldest.Time < cutoff {
			end = oldest.FirstSequence + oldest.Count
		}
		return oldest.Time < cutoff
	})
	if err != nil || end == 0 {
		return err
	}
	return errors.Join(
		batch.DeleteRange(makePositionKey(tableIssuances, epoch, 0), makePositionKey(tableIssuances, epoch, end), nil),
		batch.DeleteRange(makePositionKey(tableSpans, epoch, 0), makePositionKey(tableSpans, epoch, end), nil),
	)
}
