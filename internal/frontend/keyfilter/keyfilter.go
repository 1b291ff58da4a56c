// Package keyfilter tells a frontend, without a call, that a key is not that of any account, which
// RFC 8555, Section 11.1 requires of the key in a CSR. It is a Bloom filter that follows the key
// claims of the shards. journal/acme-conformance.md has the alternatives.
package keyfilter

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// The filter takes 32 MiB. With n keys, a share of about (1 - exp(-3n / 2^28))^3 of the other keys
	// matches too, which is 5% for 40 million. A match costs a read and never a wrong answer.
	wordCount = 1 << 22
	// pollInterval is the least time between two polls of a shard, and so the lag while accounts are created continuously.
	pollInterval = 250 * time.Millisecond
	pollTimeout  = 2 * shardapi.MaxWait
)

// Filter is safe for concurrent use.
type Filter struct {
	words []atomic.Uint64
	// loadingCount is the number of shards whose earlier claims are not all in words yet.
	loadingCount atomic.Int64
}

// New returns a filter that matches every key until Follow has caught up with shardCount shards.
func New(shardCount int) *Filter {
	f := &Filter{words: make([]atomic.Uint64, wordCount)}
	f.loadingCount.Store(int64(shardCount))
	return f
}

// locate puts the three bits of a key in one word, so that a lookup misses the cache once.
func (f *Filter) locate(hash shardapi.KeyHash) (word *atomic.Uint64, mask uint64) {
	return &f.words[hash%wordCount], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63)
}

// Add makes the filter match a key.
func (f *Filter) Add(hash shardapi.KeyHash) {
	word, mask := f.locate(hash)
	word.Or(mask)
}

// Matches reports whether an account may have the key.
func (f *Filter) Matches(hash shardapi.KeyHash) bool {
	word, mask := f.locate(hash)
	return f.loadingCount.Load() > 0 || word.Load()&mask == mask
}

// Follow adds the keys of the shard that getShard returns, until ctx ends.
func (f *Filter) Follow(ctx context.Context, getShard func() rpc.Caller, logger *slog.Logger) {
	var request shardapi.KeyHashesRequest
	for ctx.Err() == nil {
		startTime := time.Now()
		page, err := shardapi.ListKeyHashes.CallContext(ctx, getShard(), &request, pollTimeout)
		if err != nil {
			logger.Debug("reading account keys failed", "error", err)
		} else {
			for _, hash := range page.Hashes {
				f.Add(hash)
			}
			if page.Complete && !request.Wait {
				f.loadingCount.Add(-1)
			}
			request = shardapi.KeyHashesRequest{Epoch: page.Epoch, Start: page.Next, Wait: request.Wait || page.Complete}
		}
		if err != nil || page.Complete {
			_ = timeutil.Sleep(ctx, pollInterval-time.Since(startTime)) // The loop condition checks ctx.
		}
	}
}
