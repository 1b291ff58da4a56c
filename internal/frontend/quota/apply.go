package quota

import (
	"errors"
	"math/rand/v2"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
)

const (
	// maxHoldWait bounds the wait, from the start of a request, for validations in progress that hold the rest of an allowance.
	maxHoldWait      = 3 * time.Second
	holdPollInterval = 100 * time.Millisecond
)

// ApplyEvent applies the result of newEvent, which has no command of its own. The caller refunds it if it does not occur.
func ApplyEvent(ctx *call.Context, newEvent func() *Event) (*Event, error) {
	for {
		event := newEvent()
		refusal, err := event.ApplyRemote(shardapi.ExemptionNone, ctx.GetTimeout())
		switch {
		case err != nil:
			event.Refund()
			if !errors.Is(err, ErrShardDown) {
				return nil, err
			}
		case refusal == nil:
			return event, nil
		case refusal.Problem != nil:
			return nil, refusal.Problem
		case time.Since(ctx.StartTime) >= maxHoldWait:
			return nil, call.NewUnavailable("the CA cannot tell yet whether the limit " + string(refusal.Kind) + " is reached")
		default:
			time.Sleep(holdPollInterval/2 + rand.N(holdPollInterval))
		}
	}
}
