package quota

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// HandOver sends this frontend's counts to their owners among the frontends that answer. Each count then has ownerCount
// copies again after a frontend has left. With isLeaving, this frontend is no owner.
func (l *Limiter) HandOver(ctx context.Context, isLeaving bool) {
	var mutex sync.Mutex
	remaining := new(settings)
	l.callPeers(l.settings.Load().frontends, func(frontend *peer) error {
		_, err := storeCounts.CallContext(ctx, frontend.caller, &countPage{}, maxChargeWait)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			remaining.frontends = append(remaining.frontends, frontend)
		}
		return err
	})
	receivers := slices.Clone(remaining.frontends)
	if !isLeaving {
		remaining.frontends = append(remaining.frontends, &peer{number: l.number})
	}
	l.callPeers(receivers, func(frontend *peer) (err error) {
		for index := uint8(0); index < pageCount && err == nil; index++ {
			_, err = storeCounts.CallContext(ctx, frontend.caller, l.listCounts(remaining, &countsRequest{frontend.number, index}), callTimeout)
		}
		return err
	})
}

// callPeers runs call for each of frontends but this one, and waits for all.
func (l *Limiter) callPeers(frontends []*peer, call func(*peer) error) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentRestores)
	for _, frontend := range frontends {
		if frontend.number != l.number {
			calls.Go(func() error { return call(frontend) })
		}
	}
	_ = calls.Wait() // A frontend that does not answer has lost its counts too, or goes on counting.
}
