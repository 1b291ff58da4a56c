package shard

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// expiryInterval is the monotonic time between two expiry commands of a replica.
	expiryInterval = time.Hour
	// maxExpiryStep keeps a clock that steps forward from deleting records that are still in use.
	maxExpiryStep = 2 * expiryInterval
)

func (m *metadata) getTime() time.Time { return time.Unix(m.Time, 0) }

func (s *state) setTime(buffer *writebuffer.Buffer, now time.Time, fencedEpoch uint16) error {
	if now.Unix() < s.metadata.Time || fencedEpoch != 0 {
		s.metadata.Era++
	}
	s.metadata.Time, s.metadata.FencedEpoch = now.Unix(), max(s.metadata.FencedEpoch, fencedEpoch)
	return s.putMetadata(buffer)
}

// getOrderTime returns the time from which the statuses of order and of its authorizations derive when that of the shard is now.
func (m *metadata) getOrderTime(order *shardapi.Order, now time.Time) time.Time {
	if order.Era < m.Era {
		return order.Expiry().Add(2 * shardapi.ValidationLifetime)
	}
	return now
}

func (s *state) expireRecords(buffer *writebuffer.Buffer, now time.Time, command *expireCommand) error {
	if s.metadata.ExpiryClock == 0 || now.Unix() <= s.metadata.ExpiryClock {
		return nil
	}
	previousDay := toDay(time.Unix(s.metadata.ExpiryClock, 0))
	s.metadata.ExpiryClock = min(now.Unix(), s.metadata.ExpiryClock+int64(maxExpiryStep.Seconds()))
	cutoff := time.Unix(s.metadata.ExpiryClock, 0).Add(-shardapi.OrderRetention)
	buffer.DeleteRange([]byte{tableOrders}, makeOrderKey(shardapi.FirstOrderID(s.shard, cutoff), partOrder))
	buffer.DeleteRange([]byte{tableAccountOrders}, makeNumberKey(tableAccountOrders, toDay(cutoff)))
	s.index.deleteGenerations(buffer, cutoff.Unix())
	s.orders.evictAll()
	err := s.putMetadata(buffer)
	// On a quiet shard, a generation would otherwise never be full, and so never expire.
	isNewDay := toDay(time.Unix(s.metadata.ExpiryClock, 0)) != previousDay
	if s.index.setBitCount > 0 && isNewDay {
		err = errors.Join(err, s.closeGeneration(buffer, now.Unix()))
	}
	// A span must outlast the orders that it certifies.
	issuanceCutoff := min(cutoff.Unix(), s.metadata.ExpiryClock-command.IssuanceRetentionSeconds)
	for _, expired := range s.metadata.Streams {
		err = errors.Join(err, expireIssuances(buffer, expired.Epoch, issuanceCutoff))
	}
	return errors.Join(err, s.expireAudit(buffer, isNewDay, issuanceCutoff), s.expireMovedIssuances(buffer, issuanceCutoff))
}

// expireIssuances deletes the issuance records of epoch that were certified before cutoff.
func expireIssuances(buffer *writebuffer.Buffer, epoch uint16, cutoff int64) error {
	var end uint64
	err := scanSpans(buffer, epoch, 0, func(oldest span) bool {
		if oldest.Time < cutoff {
			end = oldest.FirstSequence + oldest.Count
		}
		return oldest.Time < cutoff
	})
	if err != nil || end == 0 {
		return err
	}
	for _, table := range []byte{tableIssuances, tableSpans} {
		buffer.DeleteRange(makePositionKey(table, epoch, 0), makePositionKey(table, epoch, end))
	}
	return nil
}
