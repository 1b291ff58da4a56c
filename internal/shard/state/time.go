package state

import (
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// MaxTimeHold is how far the clock may be behind the shard's time, which then stands still. Beyond it the shard's time
	// was wrong, and a new era begins.
	MaxTimeHold = 5 * time.Minute
	// A frontend's timestamp may be MaxTimestampLead ahead of the leader's clock, and MaxTimestampAge behind it. The
	// latter exceeds the duration of a check and of the attempts to store its result.
	MaxTimestampLead = time.Minute
	MaxTimestampAge  = 5 * time.Minute
)

// GetOrderTime returns the time from which the statuses of order and of its authorizations derive when that of the shard is now.
func (s *State) GetOrderTime(order *shardapi.Order, now time.Time) time.Time {
	if order.Era < s.metadata.Era {
		return order.Expiry().Add(2 * shardapi.ValidationLifetime)
	}
	return now
}

func (s *State) GetTime() time.Time { return time.Unix(s.metadata.Time, 0) }

// setTime applies a time command. A new era gives new records times that old ones have had, so those lose their age.
func (s *State) setTime(batch *writebuffer.Buffer, now time.Time, era uint32) error {
	isSetBack := now.Unix() < s.metadata.Time
	s.metadata.Time, s.metadata.Era = now.Unix(), era
	if isSetBack {
		s.ages.Rewind(s.getOpenTime())
		s.putAges(batch)
	}
	return s.putMetadata(batch)
}
