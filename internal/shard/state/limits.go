package state

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// ErrChargeRefused is the result of a command that a counter has rejected.
var ErrChargeRefused = errors.New("a rate limit rejects the command")

func (s *State) applyEvents(batch *writebuffer.Buffer, _ time.Time, request *shardapi.EventsRequest) error {
	reply := &shardapi.EventsReply{Refusals: make([]*shardapi.Refusal, len(request.Events))}
	for i := range request.Events {
		reply.Refusals[i] = s.counters.Apply(batch, &request.Events[i])
	}
	s.result = reply
	return nil
}

// applyCharges reports whether the counters have accepted the charges of the current command.
func (s *State) applyCharges(batch *writebuffer.Buffer, charges []shardapi.Demand) bool {
	refusal := s.counters.Apply(batch, &shardapi.Event{Demands: charges})
	if refusal != nil {
		s.result = ErrChargeRefused
	}
	return refusal == nil
}

// CheckEvent returns the refusal that event would get at now, or nil.
func (s *State) CheckEvent(event *shardapi.Event, now time.Time) *shardapi.Refusal {
	return s.counters.CheckEvent(event, now)
}

// CheckDemands is CheckEvent for the demands of a command, which have no receipts and holds.
func (s *State) CheckDemands(demands []shardapi.Demand, now time.Time) *shardapi.Refusal {
	return s.counters.Check(demands, now)
}
