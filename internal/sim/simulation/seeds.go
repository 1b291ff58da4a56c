package simulation

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// Summary is the outcome of many seeds.
type Summary struct {
	SeedCount, FailureCount int
	Counts                  map[string]int
}

// RunSeeds simulates seedCount seeds from firstSeed, one per processor at a time, until ctx ends.
// It calls onResult after each, never concurrently.
func RunSeeds(ctx context.Context, firstSeed, seedCount uint64, onResult func(seed uint64, result Result)) Summary {
	summary := Summary{Counts: make(map[string]int)}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < seedCount && ctx.Err() == nil; offset = startedCount.Add(1) - 1 {
				seed := firstSeed + offset
				result := Run(seed, nil)
				mutex.Lock()
				summary.add(result)
				onResult(seed, result)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return summary
}

func (s *Summary) add(result Result) {
	s.SeedCount++
	if result.Violation != nil {
		s.FailureCount++
	}
	for name, count := range result.Counts {
		s.Counts[name] += count
	}
}
