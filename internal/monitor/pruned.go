package monitor

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// skipPrunedEntries advances a restarted audit, whose next bundle is missing, to the first one that the source
// serves. It passes only expired entries below PreviousSize, and reports whether there were any.
func (f *follower) skipPrunedEntries(ctx context.Context) bool {
	start, end := f.state.AuditedSize, min(f.state.PreviousSize, f.checkpoint.Size)
	if start >= end {
		return false
	}
	expiredSize := f.fetchExpiredSize(ctx)
	if end = min(end, expiredSize); start >= end || expiredSize == mtc.MaxTreeSize { // The CA may not have responded.
		return false
	}
	tree, nextBundle := f.client.NewTree(*f.checkpoint), start/mtc.TileWidth+1
	missingCount := sort.Search(int((end-1)/mtc.TileWidth+1-nextBundle), func(offset int) bool {
		_, err := tree.ReadBundle(ctx, nextBundle+uint64(offset), new([]byte))
		return !errors.Is(err, logclient.ErrNotFound)
	})
	end = min(end, (nextBundle+uint64(missingCount))*mtc.TileWidth)
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	f.reportEvent(Event{Kind: KindGap, Message: fmt.Sprintf("the expired entries [%d, %d) are pruned, so the restarted audit skips them", start, end)})
	f.state.AuditedSize, f.runStart = end, end
	return true
}
