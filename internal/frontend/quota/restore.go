package quota

import (
	"context"
	"time"
)

const (
	// pageCount divides the tables into replies of at most 3 MiB.
	pageCount = 16
	// maxConcurrentRestores bounds the frontends that are asked at once.
	maxConcurrentRestores = 64
)

// Restore copies this frontend's counts, and all blocked subjects, from the frontends that answer.
func (l *Limiter) Restore(ctx context.Context) {
	l.callPeers(l.settings.Load().frontends, func(frontend *peer) error { return l.restoreFrom(ctx, frontend) })
}

func (l *Limiter) restoreFrom(ctx context.Context, frontend *peer) error {
	for index := range uint8(pageCount) {
		page, err := listCounts.CallContext(ctx, frontend.caller, &countsRequest{Number: l.number, Page: index}, callTimeout)
		if err != nil {
			return err
		}
		l.mergeCounts(page)
	}
	return nil
}

func (l *Limiter) mergeCounts(page *countPage) {
	now := time.Since(l.startTime)
	for _, refill := range page.Refills {
		l.refillTimes.extend(refill.Key, now+refill.Duration)
	}
	for i := range page.Blocks {
		l.applyBlock(&page.Blocks[i])
	}
}

func (l *Limiter) listCounts(current *settings, request *countsRequest) *countPage {
	page, now := new(countPage), time.Since(l.startTime)
	part := int(request.Page % pageCount)
	l.refillTimes.visitPart(part, pageCount, now, func(key uint64, remaining time.Duration) {
		if current.isOwner(key, request.Number) {
			page.Refills = append(page.Refills, block{key, remaining})
		}
	})
	l.blockEnds.visitPart(part, pageCount, now, func(key uint64, remaining time.Duration) {
		page.Blocks = append(page.Blocks, block{key, remaining})
	})
	return page
}
