package monitor

import (
	"context"
	"errors"
	"math/rand/v2"

	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// checkSample reads one audited bundle again: the one that failed in the previous pass, or else a random one.
func (f *follower) checkSample(ctx context.Context) error {
	end := min(f.state.AuditedSize, f.checkpoint.Size)
	for start := f.startIndex; start < end; {
		index := start + rand.Uint64N(end-start)
		if failed := f.state.FailedSample; failed != nil && start <= *failed && *failed < end {
			index = *failed
		}
		tree := f.client.NewTree(*f.checkpoint)
		_, err := retryRequest(ctx, func() ([][]byte, error) { return tree.ReadBundle(ctx, index/mtc.TileWidth, new([]byte)) })
		if err == nil {
			break
		}
		if errors.Is(err, logclient.ErrNotFound) {
			var sizeErr error
			if start, sizeErr = f.fetchExpiredSize(ctx); sizeErr != nil {
				break // Any entry may have expired. The CA's failure is reported by itself.
			}
			if index < start {
				continue // The source may have pruned the bundle, so an unexpired one replaces it.
			}
		}
		f.setFailedSample(&index)
		return f.classifyReadError(err)
	}
	f.setFailedSample(nil)
	return nil
}

func (f *follower) setFailedSample(index *uint64) {
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	f.state.FailedSample = index
}
