package quota

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	probeInterval = 250 * time.Millisecond
	// After inheritanceProbeCount probes of a failing frontend, all others have noticed its failure too.
	inheritanceProbeCount = 8
	// refreshInterval is the least mean time between two requested copies of the counts, each of which scans the tables of all frontends.
	refreshInterval, refreshBurst = 5 * time.Second, 3
	refreshTimeout                = 30 * time.Second
	// maxRefreshWaiterCount exceeds the number of frontends, each of which makes one call at a time.
	maxRefreshWaiterCount = 4096
	// Concurrent pages hold about batchUsageCount counts (64 KiB), so that they delay no other call on a slow link.
	batchUsageCount, maxBatchPageCount = 2048, 16
)

// Run copies this frontend's counts from the others, at first and whenever it may have missed some, until ctx ends.
func (l *Limiter) Run(ctx context.Context) {
	for refreshes := rate.NewLimiter(rate.Every(refreshInterval), refreshBurst); ctx.Err() == nil; {
		l.ledger.expireHolds()
		others := slices.DeleteFunc(slices.Clone(l.settings.Load().frontends), func(p *peer) bool { return p.number == l.number })
		waiterCount, hasInherited := len(l.refreshWaiters), false
		if waiterCount > 0 && !refreshes.Allow() {
			waiterCount = 0
		}
		for _, frontend := range others {
			hasInherited = l.probePeer(frontend) || hasInherited
		}
		var copies sync.WaitGroup
		for _, frontend := range others {
			if wasCopied := frontend.isCopied.Swap(true); !wasCopied || waiterCount > 0 || hasInherited {
				copies.Go(func() { l.copyCounts(ctx, frontend) })
			}
		}
		copies.Wait()
		l.isLoaded.Store(true)
		for range waiterCount {
			(<-l.refreshWaiters)(&rpc.Empty{}, nil)
		}
		_ = timeutil.Sleep(ctx, probeInterval) // The loop condition checks ctx.
	}
}

// IsLoaded reports whether the frontend has the counts of all others that answer.
func (l *Limiter) IsLoaded() bool { return l.isLoaded.Load() }

// IsIsolated reports whether there are other frontends, and none of them answers.
func (l *Limiter) IsIsolated() bool {
	frontends := l.settings.Load().frontends
	return len(frontends) > 1 && !slices.ContainsFunc(frontends, func(p *peer) bool { return p.number != l.number && !p.isFailing.Load() })
}

// copyCounts requests small pages concurrently. Keys are hashes, so the first page predicts the size of the others.
func (l *Limiter) copyCounts(ctx context.Context, source *peer) {
	var hasFailed atomic.Bool
	copyPage := func(index int) (usageCount int) {
		page, err := listUsage.CallContext(ctx, source.caller, &pageRequest{Number: l.number, Page: uint8(index)}, 2*callTimeout)
		if err != nil {
			hasFailed.Store(true)
			source.isCopied.Store(false)
			return 0
		}
		l.ledger.merge(page.Usages)
		return len(page.Usages)
	}
	batchSize := min(1+batchUsageCount/(1+copyPage(0)), maxBatchPageCount)
	if source.isSlow.Load() {
		batchSize = 1
	}
	for start := 1; start < pageCount && !hasFailed.Load(); start += batchSize {
		var calls sync.WaitGroup
		for index := start; index < min(start+batchSize, pageCount); index++ {
			calls.Go(func() { copyPage(index) })
		}
		calls.Wait()
		source.isSlow.CompareAndSwap(false, hasFailed.Load())
	}
}

// probePeer tests a working peer, and asks a failing one to refresh its counts. It reports whether the peer's subjects now pass to others.
func (l *Limiter) probePeer(p *peer) bool {
	if !p.isFailing.Load() {
		p.failedProbeCount = 0
		l.sendSettlements(p, nil)
		return false
	}
	if !p.isRefreshing.Swap(true) {
		refreshUsage.Go(p.caller, &rpc.Empty{}, refreshTimeout, func(_ *rpc.Empty, err error) {
			p.isFailing.Store(err != nil)
			p.isRefreshing.Store(false)
		})
	}
	p.failedProbeCount++
	return p.failedProbeCount == inheritanceProbeCount
}

func (l *Limiter) handleListUsage(request *pageRequest, reply func(*usagePage, error)) {
	go func() {
		current, usages := l.settings.Load(), l.ledger.listPage(int(request.Page%pageCount))
		reply(&usagePage{slices.DeleteFunc(usages, func(counted usage) bool {
			return !hasRankOf(counted.Key, request.Number, current.findOwners(counted.Key)[ownerCount-1])
		})}, nil)
	}()
}

func (l *Limiter) handleRefresh(_ *rpc.Empty, reply func(*rpc.Empty, error)) {
	select {
	case l.refreshWaiters <- reply:
	default:
		reply(nil, rpc.ErrUnavailable)
	}
}
