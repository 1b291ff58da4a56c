package main

import (
	"context"
	"encoding/json/v2"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/sim/logbench"
)

type logBenchCommand struct {
	temporaryClusterFlags
	Rate     float64       `default:"500000" help:"Entries offered per second."`
	Duration time.Duration `default:"20s" help:"How long entries arrive."`
	JSON     bool          `help:"Print the report as JSON."`
}

func (logBenchCommand) Help() string {
	return `Starts "mtca dev" in a temporary directory and takes the part of its shards. Each entry goes through Raft, both
readers and all five mirrors, with every signature and fsync, and needs about 1 KB of disk in all. The exit code is 1
unless every entry is certified with the right leaf hash and every copy reaches the same checkpoint.

Example:
  mtca-sim log-bench --rate 500000 --duration 20s`
}

func (c *logBenchCommand) Run(ctx context.Context) error {
	if !(c.Rate >= 1) || c.Duration <= 0 {
		return fmt.Errorf("--rate is %v and --duration is %v, expected at least 1 and a positive duration", c.Rate, c.Duration)
	}
	endpoints, stopCluster, err := c.startTemporaryCluster(ctx, "")
	if err != nil {
		return err
	}
	defer stopCluster()
	tuneGarbageCollector()
	fmt.Fprintf(os.Stderr, "Offering %.0f entries/s for %v\n", c.Rate, c.Duration)
	report, err := logbench.Run(ctx, endpoints, c.Rate, c.Duration)
	if err != nil {
		return err
	}
	if c.JSON {
		return json.MarshalWrite(os.Stdout, report, json.Deterministic(true))
	}
	fmt.Printf("Certified %d entries of %.0f bytes at %.0f/s. Latency: p50 %.3f s, p99 %.3f s, max %.3f s.\nCPU time per entry:\n",
		report.EntryCount, report.EntryBytes, report.Rate, report.P50Seconds, report.P99Seconds, report.MaxSeconds)
	for _, name := range slices.Sorted(maps.Keys(report.CPUMicroseconds)) {
		fmt.Printf("  %-12s %6.2f us\n", name, report.CPUMicroseconds[name])
	}
	return nil
}
