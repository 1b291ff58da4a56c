package state

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// ErrChargeRejected is the result of a command that a counter has rejected.
var ErrChargeRejected = errors.New("a rate limit rejects the command")

func (s *State) applyEvents(batch *writebuffer.Buffer, _ time.Time, request *shardapi.EventsRequest) error {
	reply := &shardapi.EventsReply{Rejections: make([]*shardapi.Rejection, len(request.Events))}
	for i := range request.Events {
		reply.Rejections[i] = s.counters.Apply(batch, &request.Events[i])
	}
	s.result = reply
	return nil
}

// applyCharges reports whether the counters have accepted the charges of the current command.
func (s *State) applyCharges(batch *writebuffer.Buffer, charges []shardapi.QuotaRequest) bool {
	rejection := s.counters.Apply(batch, &shardapi.Event{QuotaRequests: charges})
	if rejection != nil {
		s.result = ErrChargeRejected
	}
	return rejection == nil
}

// CheckEvent returns the rejection that event would get at now, or nil.
func (s *State) CheckEvent(event *shardapi.Event, now time.Time) *shardapi.Rejection {
	return s.counters.CheckEvent(event, now)
}

// CheckQuotaRequests is CheckEvent for the quota requests of a command, which have no receipts and reservations.
func (s *State) CheckQuotaRequests(quotaRequests []shardapi.QuotaRequest, now time.Time) *shardapi.Rejection {
	return s.counters.Check(quotaRequests, now)
}
