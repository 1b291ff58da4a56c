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
	// wallClockExpiryStep is the most by which the command of an earlier release advances the ExpiryClock.
	wallClockExpiryStep = 2 * time.Hour
)

// proposeExpiry runs on every replica, so that frequent changes of leader do not postpone it.
func (s *Shard) proposeExpiry() {
	s.loop.After(expiryInterval, s.proposeExpiry)
	if s.leader == nil || s.loop.CheckClock() != nil {
		return
	}
	command := &expireCommand{int64(s.config.IssuanceRetention.Seconds()), s.stopwatch.Read(s.loop.Monotonic())}
	s.proposeTimed(commandExpire, command, func(err error) {
		if err != nil {
			s.logger.Warn("deleting expired records failed; the next attempt catches up", "error", err)
		}
	}, func(*leader) (shardapi.OrderID, error) { return shardapi.OrderID{}, nil })
}

// putAges stores s.ages, whose positions are the Unix times that records carry.
func (s *state) putAges(batch *writebuffer.Buffer) { batch.Set([]byte{tableAges}, s.ages.Marshal()) }

// getOpenTime returns the earliest Unix time that a new record can carry in the current era.
func (s *state) getOpenTime() uint64 {
	return uint64(max(s.getTime().Add(-maxTimeHold-maxTimestampAge).Unix(), 0))
}

// setTime applies a time command. A new era gives new records times that old ones have had, so those lose their age.
func (s *state) setTime(batch *writebuffer.Buffer, now time.Time, era uint32) error {
	isSetBack := now.Unix() < s.metadata.Time
	s.metadata.Time, s.metadata.Era = now.Unix(), era
	if isSetBack {
		s.ages.Rewind(s.getOpenTime())
		s.putAges(batch)
	}
	return s.putMetadata(batch)
}

// expireRecords deletes the records that have passed their retention period on both clocks.
func (s *state) expireRecords(batch *writebuffer.Buffer, now time.Time, command *expireCommand) error {
	if s.metadata.ExpiryClock == 0 || command.RunningTime == 0 && now.Unix() <= s.metadata.ExpiryClock {
		return nil
	}
	previousDay := toDay(time.Unix(s.metadata.ExpiryClock, 0))
	step := wallClockExpiryStep
	findCutoff := func(period time.Duration) int64 { return s.metadata.ExpiryClock - int64(period.Seconds()) }
	if command.RunningTime != 0 {
		step = command.RunningTime - s.ages.Now()
		findCutoff = func(period time.Duration) int64 {
			return min(now.Add(-period).Unix(), int64(s.ages.FindAgedEnd(period)))
		}
		s.ages.Advance(command.RunningTime)
		s.ages.Record(s.getOpenTime())
		s.putAges(batch)
	}
	s.metadata.ExpiryClock = max(s.metadata.ExpiryClock, min(now.Unix(), s.metadata.ExpiryClock+int64(step.Seconds())))
	cutoff := time.Unix(findCutoff(shardapi.OrderRetention), 0)
	firstOrder := shardapi.FirstOrderID(s.shard, cutoff)
	batch.DeleteRange([]byte{tableOrders}, makeOrderKey(firstOrder, partOrder))
	batch.DeleteRange([]byte{tableCancellations}, makeCancellationKey(firstOrder))
	s.orders.evictBelow(firstOrder)
	s.expireIndexes(batch, now, findCutoff)
	s.indexes.Load().earlier.deleteGenerations(batch, cutoff.Unix())
	s.partitions.deleteBefore(batch, toDay(cutoff))
	s.counters.DeleteExpired(batch)
	deleteTable(batch, tableKeyHashes)
	err := s.putMetadata(batch)
	// On a quiet shard, a generation would otherwise never be full, and so never expire.
	if s.indexes.Load().earlier.setBitCount > 0 && toDay(time.Unix(s.metadata.ExpiryClock, 0)) != previousDay {
		err = errors.Join(err, s.closeGeneration(batch, now.Unix()))
	}
	// A span lasts as long as the orders that it certifies.
	s.lastSpan = epochSpan{}
	issuanceCutoff := min(cutoff.Unix(), findCutoff(time.Duration(command.IssuanceRetentionSeconds)*time.Second))
	oldestOrder := shardapi.FirstOrderID(s.shard, time.Unix(issuanceCutoff, 0).Add(-shardapi.OrderLifetime))
	batch.DeleteRange([]byte{tableReplacements}, makeReplacementKey(oldestOrder))
	for _, expired := range s.metadata.Streams {
		err = errors.Join(err, expireIssuances(batch, expired.Epoch, issuanceCutoff))
	}
	return err
}

// expireIssuances deletes the issuance records of epoch that were certified before cutoff.
func expireIssuances(batch *writebuffer.Buffer, epoch uint16, cutoff int64) error {
	var end uint64
	err := scanSpans(batch, epoch, 0, func(oldest span) bool {
		if oldest.Time < cutoff {
			end = oldest.FirstSequence + oldest.Count
		}
		return oldest.Time < cutoff
	})
	if err == nil {
		batch.DeleteRange(makePositionKey(tableIssuances, epoch, 0), makePositionKey(tableIssuances, epoch, end))
		batch.DeleteRange(makePositionKey(tableSpans, epoch, 0), makePositionKey(tableSpans, epoch, end))
	}
	return err
}
