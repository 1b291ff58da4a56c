package monitor

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// skipPrunedEntries advances an audit whose next bundle has failed with readErr to the first one that the source serves, and reports
// whether it has. It passes only expired entries: those that the source declares as pruned, or that it had served before.
func (f *follower) skipPrunedEntries(ctx context.Context, readErr error) bool {
	start, end, missingErr := f.state.AuditedSize, f.checkpoint.Size, logclient.ErrPruned
	if !errors.Is(readErr, logclient.ErrPruned) {
		end, missingErr = min(end, f.state.PreviousSize), logclient.ErrNotFound
	}
	if start >= end {
		return false
	}
	expiredSize, err := f.fetchExpiredSize(ctx)
	if end = min(end, expiredSize); err != nil || start >= end {
		return false
	}
	tree, nextBundle := f.client.NewTree(*f.checkpoint), start/mtc.TileWidth+1
	missingCount := sort.Search(int((end-1)/mtc.TileWidth+1-nextBundle), func(offset int) bool {
		_, err := tree.ReadBundle(ctx, nextBundle+uint64(offset), new([]byte))
		return !errors.Is(err, missingErr)
	})
	end = min(end, (nextBundle+uint64(missingCount))*mtc.TileWidth)
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	f.reportEvent(Event{Kind: KindGap, Message: fmt.Sprintf("the expired entries [%d, %d) are pruned, so the audit of this source skips them", start, end)})
	if end > f.log.ReportedSize { // A source that still has them must report them.
		f.state.PreviousSize = max(f.state.PreviousSize, end)
	}
	f.state.AuditedSize, f.runStart = end, end
	return true
}

// isPruned reports whether err, the failure to read a tree's tiles at size, is explained by the start index or by pruning.
func (f *follower) isPruned(ctx context.Context, size uint64, err error) bool {
	if size <= f.startIndex {
		return errors.Is(err, logclient.ErrNotFound)
	}
	if !errors.Is(err, logclient.ErrPruned) {
		return false
	}
	expiredSize, err := f.fetchExpiredSize(ctx)
	return err == nil && size <= expiredSize
}

// fetchExpiredSize returns the size of the newest landmark that the CA has signed and that has expired.
func (f *follower) fetchExpiredSize(ctx context.Context) (uint64, error) {
	landmarks, err := f.monitor.sources[0][0].client.FetchSignedLandmarks(ctx, f.monitor.config.Policy, f.logNumber, time.Now())
	if err != nil {
		return 0, err
	}
	return landmarks[0].Size, nil
}
