// Package quota enforces rate limits across frontends. Each subject is counted by the two frontends
// that its hash selects among those that answer. Before an event, the first of them sets a part of the allowance
// aside, so concurrent requests cannot pass a limit. A frontend that starts or has missed calls copies its
// counts from the others (journal/rate-limits-lapsed.md).
package quota

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/rpc"
)

var errLoading = fmt.Errorf("%w: the frontend is copying the counts of the rate limits", rpc.ErrUnavailable)

type settings struct {
	limits    Limits
	frontends []*peer // by number
}

// Limiter is one frontend's part of the rate limits. It is safe for concurrent use.
type Limiter struct {
	number   uint16 // of this frontend
	settings atomic.Pointer[settings]
	// prompt allows the settlements that are sent at once.
	prompt           *rate.Limiter
	ledger           *ledger
	savedChangeCount uint64 // of ledger
	isLoaded         atomic.Bool
	refreshWaiters   chan func(*rpc.Empty, error)
}

// NewLimiter returns the limiter of the frontend with number, which answers the others on mux. It needs calls of Reload and Run.
func NewLimiter(mux *rpc.Mux, number uint16) *Limiter {
	l := &Limiter{
		number: number, prompt: rate.NewLimiter(promptChargeRate, promptChargeBurst), ledger: newLedger(),
		refreshWaiters: make(chan func(*rpc.Empty, error), maxRefreshWaiterCount),
	}
	l.settings.Store(new(settings))
	reserveSubjects.Handle(mux, func(request *reserveRequest, reply func(*reserveReply, error)) {
		if !l.IsLoaded() {
			reply(nil, errLoading)
			return
		}
		reply(l.ledger.reserve(request), nil)
	})
	settleSubjects.Handle(mux, func(request *settlementList, reply func(*rpc.Empty, error)) {
		l.ledger.settle(request.Settlements)
		reply(&rpc.Empty{}, nil)
	})
	listUsage.Handle(mux, l.handleListUsage)
	refreshUsage.Handle(mux, l.handleRefresh)
	return l
}

// Reload sets the limits and the list of all frontends by number, this one included. Calls must not overlap.
func (l *Limiter) Reload(limits Limits, frontends []rpc.Caller) {
	previous, next := l.settings.Load().frontends, &settings{limits: limits}
	for number, caller := range frontends {
		frontend := &peer{number: uint16(number), caller: caller}
		if number < len(previous) && previous[number].caller == caller {
			frontend = previous[number]
		}
		if len(frontends) < len(previous) { // This frontend inherits subjects.
			frontend.isCopied.Store(false)
		}
		next.frontends = append(next.frontends, frontend)
	}
	l.settings.Store(next)
}

func (s *settings) describeSubject(kind Kind, name string) subject {
	count, period := s.limits.getLimit(kind).getRate(name)
	var buffer [256]byte
	hash := sha256.Sum256(append(append(append(buffer[:0], kind...), ' '), name...))
	return subject{binary.BigEndian.Uint64(hash[:]), count, period}
}
