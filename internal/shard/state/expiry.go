package state

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// ExpiryInterval is the monotonic time between two expiry commands of a replica.
	ExpiryInterval = time.Hour
	// WallClockExpiryStep is the most by which the command of an earlier release advances the ExpiryClock.
	WallClockExpiryStep = 2 * time.Hour
)

// putAges stores s.ages, whose positions are the Unix times that records carry.
func (s *State) putAges(batch *writebuffer.Buffer) { batch.Set([]byte{tableAges}, s.ages.Marshal()) }

// expireRecords deletes the records that have passed their retention period on both clocks.
func (s *State) expireRecords(batch *writebuffer.Buffer, now time.Time, command *ExpireCommand) error {
	if s.metadata.ExpiryClock == 0 || command.RunningTime == 0 && now.Unix() <= s.metadata.ExpiryClock {
		return nil
	}
	previousDay := toDay(time.Unix(s.metadata.ExpiryClock, 0))
	step := WallClockExpiryStep
	findCutoff := func(period time.Duration) int64 { return s.metadata.ExpiryClock - int64(period.Seconds()) }
	if command.RunningTime != 0 {
		step = command.RunningTime - s.ages.Now()
		findCutoff = func(period time.Duration) int64 {
			return min(now.Add(-period).Unix(), int64(s.ages.FindAgedEnd(period)))
		}
		s.ages.Advance(command.RunningTime)
		s.ages.Record(s.metadata.getOpenTime())
		s.putAges(batch)
	}
	s.metadata.ExpiryClock = max(s.metadata.ExpiryClock, min(now.Unix(), s.metadata.ExpiryClock+int64(step.Seconds())))
	cutoff := time.Unix(findCutoff(shardapi.OrderRetention), 0)
	firstOrder := shardapi.FirstOrderID(s.Orders.shard, cutoff)
	batch.DeleteRange([]byte{tableOrders}, makeOrderKey(firstOrder, partOrder))
	batch.DeleteRange([]byte{tableCancellations}, makeCancellationKey(firstOrder))
	s.Orders.cache.evictBelow(firstOrder)
	s.indexes.expire(batch, now, findCutoff)
	earlierIndex := s.indexes.current.Load().earlier
	earlierIndex.deleteGenerations(batch, cutoff.Unix())
	s.Orders.partitions.deleteBefore(batch, toDay(cutoff))
	s.counters.DeleteExpired(batch)
	deleteTable(batch, tableKeyHashes)
	err := s.metadata.put(batch)
	// On a quiet shard, a generation would otherwise never be full, and so never expire.
	isNewDay := toDay(time.Unix(s.metadata.ExpiryClock, 0)) != previousDay
	if earlierIndex.setBitCount > 0 && isNewDay {
		err = errors.Join(err, s.indexes.closeGeneration(batch, now.Unix()))
	}
	// A span lasts as long as the orders that it certifies.
	issuanceCutoff := min(cutoff.Unix(), findCutoff(time.Duration(command.IssuanceRetentionSeconds)*time.Second))
	oldestOrder := shardapi.FirstOrderID(s.Orders.shard, time.Unix(issuanceCutoff, 0).Add(-shardapi.OrderLifetime))
	batch.DeleteRange([]byte{tableReplacements}, makeReplacementKey(oldestOrder))
	err = errors.Join(err, s.Streams.expire(batch, issuanceCutoff))
	batch.DeleteRange([]byte{tableEvidence}, makeEvidenceKey(shardapi.AuthorizationID{Order: oldestOrder}))
	return errors.Join(err, s.Trails.expire(batch, isNewDay, issuanceCutoff))
}
