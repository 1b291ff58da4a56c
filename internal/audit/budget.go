package audit

import (
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"
)

// maxBudgetCount bounds the clients that a Budget remembers. It keeps the busiest.
const maxBudgetCount = 1 << 14

// Budget is a token bucket for each client that can cause records.
type Budget struct {
	limit   rate.Limit
	burst   int
	buckets *otter.Cache[uint64, *rate.Limiter]
}

// NewBudget returns a budget whose buckets have up to burst tokens, and gain one per interval.
func NewBudget(interval time.Duration, burst int) *Budget {
	return &Budget{rate.Every(interval), burst, otter.Must(&otter.Options[uint64, *rate.Limiter]{MaximumSize: maxBudgetCount})}
}

// Take removes tokenCount tokens from the bucket of client, if it has them.
func (b *Budget) Take(client uint64, tokenCount int) bool {
	bucket, _ := b.buckets.ComputeIfAbsent(client, func() (*rate.Limiter, bool) { return rate.NewLimiter(b.limit, b.burst), false })
	return bucket.AllowN(time.Now(), tokenCount)
}
