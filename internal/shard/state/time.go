package state

import (
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// MaxTimeFreeze is how far the clock may be behind the shard's time, which then stands still. Beyond it the shard's time
	// was wrong, and a new era begins.
	MaxTimeFreeze = 5 * time.Minute
	// A frontend's timestamp may be MaxTimestampLead ahead of the leader's clock, and MaxTimestampAge behind it. The
	// latter exceeds the duration of a check and of the attempts to store its result.
	MaxTimestampLead = time.Minute
	MaxTimestampAge  = 5 * time.Minute
)

func (m *metadataRecord) getTime() time.Time { return time.Unix(m.Time, 0) }

// GetTime returns the shard's time, from which all statuses derive.
func (s *State) GetTime() time.Time { return s.metadata.getTime() }

// GetOrderTime returns the time from which the statuses of order and of its authorizations derive when that of the shard is now.
func (s *State) GetOrderTime(order *shardapi.Order, now time.Time) time.Time {
	return s.metadata.getOrderTime(order, now)
}

func (m *metadataRecord) getOrderTime(order *shardapi.Order, now time.Time) time.Time {
	if order.Era < m.Era {
		return order.Expiry().Add(2 * shardapi.ValidationLifetime)
	}
	return now
}

// setTime applies a time command. A new era gives new records times that old ones have had, so those lose their age.
func (s *State) setTime(batch *writebuffer.Buffer, now time.Time, era uint32) error {
	isSetBack := now.Unix() < s.metadata.Time
	s.metadata.Time, s.metadata.Era = now.Unix(), era
	if isSetBack {
		s.ages.Rewind(s.metadata.getOpenTime())
		s.putAges(batch)
	}
	return s.metadata.put(batch)
}

// getOpenTime returns the earliest Unix time that a new record can carry in the current era.
func (m *metadataRecord) getOpenTime() uint64 {
	return uint64(max(m.getTime().Add(-MaxTimeFreeze-MaxTimestampAge).Unix(), 0))
}

// getCloseTime returns a Unix time that no record of a command at now, nor the order that it names, is later than.
func (m *metadataRecord) getCloseTime(now time.Time) int64 {
	return max(now.Unix(), m.Time, m.ExpiryClock) + int64(MaxTimestampLead.Seconds())
}
