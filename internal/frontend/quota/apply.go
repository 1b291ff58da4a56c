package quota

import (
	"errors"
	"math/rand/v2"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
)

const (
	// maxReservationWait bounds the wait, from the start of a request, for validations in progress that have reserved the rest of an allowance.
	maxReservationWait      = 3 * time.Second
	reservationPollInterval = 100 * time.Millisecond
)

// ApplyEvent applies the result of newEvent, which has no command of its own. The caller refunds it if it does not occur.
func ApplyEvent(ctx *call.Context, newEvent func() *Event) (*Event, error) {
	for {
		event := newEvent()
		rejection, err := event.ApplyRemote(shardapi.ExemptionNone, ctx.GetTimeout())
		switch {
		case err != nil:
			event.Refund()
			if !errors.Is(err, ErrShardDown) {
				return nil, err
			}
		case rejection == nil:
			return event, nil
		case rejection.Problem != nil:
			return nil, rejection.Problem
		case time.Since(ctx.StartTime) >= maxReservationWait:
			return nil, call.NewUnavailable("the CA cannot tell yet whether the limit " + string(rejection.Kind) + " is reached")
		default:
			time.Sleep(reservationPollInterval/2 + rand.N(reservationPollInterval))
		}
	}
}
