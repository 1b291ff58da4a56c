package sequenceradmin

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/mtc"
)

const (
	namePageEntries = 1 << 16
	// concurrentNamePages is the number of cores that a count or search takes on the sequencer's leader.
	concurrentNamePages = 2
)

// ListPages divides the logged entries of serials that may be unexpired.
func ListPages(logs []LogSummary, serials mtc.SerialRange) (pages []mtc.SerialRange) {
	for index, log := range logs {
		logNumber := uint16(index + 1)
		end := min(serials.End, mtc.NewSerial(logNumber, log.LoggedSize))
		for start := max(serials.Start, mtc.NewSerial(logNumber, log.ExpiredSize)); start < end; start += namePageEntries {
			pages = append(pages, mtc.SerialRange{Start: start, End: min(end, start+namePageEntries)})
		}
	}
	return pages
}

// listPagesSince is ListPages for the entries in [firstUnexpired, end), even if they have expired since.
func listPagesSince(logs []LogSummary, firstUnexpired, end mtc.Serial) []mtc.SerialRange {
	wholeLogs := slices.Clone(logs)
	for index := range wholeLogs {
		wholeLogs[index].ExpiredSize = 0
	}
	return ListPages(wholeLogs, mtc.SerialRange{Start: firstUnexpired, End: end})
}

// NewPageProgress returns a function that takes each completed one of pages, and calls report.
func NewPageProgress(report func(readEntryCount, totalEntryCount uint64), pages []mtc.SerialRange) func(mtc.SerialRange) {
	var readEntryCount, totalEntryCount uint64
	for _, page := range pages {
		totalEntryCount += uint64(page.End - page.Start)
	}
	return func(page mtc.SerialRange) {
		readEntryCount += uint64(page.End - page.Start)
		report(readEntryCount, totalEntryCount)
	}
}

// VisitPages fetches pages concurrently. It calls visit and then complete for each, in any order but never concurrently.
func VisitPages[Result any](ctx context.Context, pages []mtc.SerialRange, complete func(mtc.SerialRange),
	fetch func(context.Context, mtc.SerialRange) (*Result, error), visit func(*Result),
) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentNamePages)
	for _, page := range pages {
		group.Go(func() error {
			result, err := fetch(ctx, page)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			visit(result)
			complete(page)
			return nil
		})
	}
	return group.Wait()
}
