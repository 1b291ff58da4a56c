package main

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/sim/simulation"
)

type simulateCommand struct {
	Seed  uint64 `default:"1" help:"The first seed."`
	Count uint64 `default:"1" help:"The number of seeds. A single seed prints the logs of all nodes."`
}

func (*simulateCommand) Help() string {
	return `Examples:

  mtca-sim simulate --count 100000
  mtca-sim simulate --seed 4711      # replay one seed
  mtca-sim simulate --seed 1000000000 --count 1000   # with losses of data, and an operator
  mtca-sim simulate --seed 2000000000 --count 1000   # with a WAL archive`
}

func (c *simulateCommand) Run(ctx context.Context) error {
	if c.Count == 1 {
		result := simulation.Run(c.Seed, slog.NewTextHandler(os.Stdout, nil))
		fmt.Printf("seed %d: trace hash %016x\n", c.Seed, result.TraceHash)
		return result.Violation
	}
	tuneGarbageCollector()
	startTime, finishedCount := time.Now(), 0
	summary := simulation.RunSeeds(ctx, c.Seed, c.Count, func(seed uint64, result simulation.Result) {
		if result.Violation != nil {
			fmt.Printf("seed %d: %v\n", seed, result.Violation)
		}
		if finishedCount++; finishedCount%1000 == 0 {
			fmt.Fprintf(os.Stderr, "%d of %d seeds after %v\n", finishedCount, c.Count, time.Since(startTime).Round(time.Second))
		}
	})
	for _, name := range slices.Sorted(maps.Keys(summary.Counts)) {
		fmt.Printf("%10d %s\n", summary.Counts[name], name)
	}
	fmt.Printf("%d seeds, %d failed, in %v\n", summary.SeedCount, summary.FailureCount, time.Since(startTime).Round(time.Second))
	if summary.FailureCount > 0 {
		return fmt.Errorf("%d seeds failed; replay one with mtca-sim simulate --seed N", summary.FailureCount)
	}
	return ctx.Err()
}
