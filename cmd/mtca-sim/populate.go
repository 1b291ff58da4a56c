package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/populate"
	"heliotrope.example/mtca/internal/timeutil"
)

type populateCommand struct {
	Out          string `required:"" placeholder:"DIR" help:"Directory of the new cluster. It must be empty or missing."`
	Size         uint32 `required:"" placeholder:"N" help:"Number of certificates."`
	Shards       int    `default:"2" help:"Number of shards."`
	Seed         uint64 `default:"1" help:"Determines the names, the account keys and the order of the renewals."`
	clusterFlags `group:"First start"`
}

func (populateCommand) Help() string {
	return `The certificates are those of the storm mix, issued at an even rate for 6 days until 8 hours ago. The cluster is started
once, so that all nodes catch up and the WAL archive is filled.
It can be used for 15 hours, until its oldest certificates expire.

Example:
  mtca-sim populate --out /var/tmp/population --size 1000000
  mtca-sim load --dev --population /var/tmp/population --storm-mix --renewal-fraction 1 --rate 1000`
}

func (c *populateCommand) Run(ctx context.Context) error {
	if files, _ := os.ReadDir(c.Out); len(files) > 0 {
		return fmt.Errorf("--out %s is not empty", c.Out)
	}
	startTime := time.Now()
	population := load.NewPopulation(load.NewStormMix())
	population.Seed, population.Size, population.RoundSize, population.ShardCount = c.Seed, c.Size, populate.RoundSize, c.Shards
	population.End = startTime.Add(-populate.MinAge).Truncate(time.Second).UTC()
	population.Start = population.End.Add(-populate.Period)
	program, programErr := c.findProgram()
	directory, directoryErr := filepath.Abs(c.Out)
	if err := errors.Join(population.Check(), programErr, directoryErr); err != nil {
		return err
	}
	endpoints, err := devcluster.Provision(devcluster.Options{
		Directory: directory, BasePort: c.BasePort, ShardCount: c.Shards, HTTP01Port: c.BasePort + http01PortOffset, LandmarkInterval: time.Hour,
	})
	if err != nil {
		return err
	}
	tuneGarbageCollector()
	job := &populate.Job{Population: population, Endpoints: endpoints}
	if err := runWithProgress(uint64(c.Size), &job.DoneCount, func() error { return job.Run(ctx) }); err != nil {
		return fmt.Errorf("%s is incomplete: %w", c.Out, err)
	}
	fillTime := time.Since(startTime)
	cluster, err := devcluster.StartChild(ctx, program, directory, c.listDevFlags()...)
	if err != nil {
		return err
	}
	err = waitUntilHealthy(ctx, cluster.Endpoints.Nodes)
	if cluster.Stop(); err != nil {
		return err
	}
	fmt.Printf("Stored %d certificates in %.1f s. The first start took %.1f s.\n", c.Size, fillTime.Seconds(), (time.Since(startTime) - fillTime).Seconds())
	return population.Write(directory)
}

// waitUntilHealthy has no timeout, because the upload to the WAL archive grows with the population. It prints what it waits for.
func waitUntilHealthy(ctx context.Context, nodes []devcluster.Node) error {
	const pollInterval, progressInterval = 200 * time.Millisecond, 10 * time.Second
	for nextProgress := time.Now().Add(progressInterval); ; {
		statuses := devcluster.CollectStatuses(ctx, nodes)
		health := nodeapi.AssessHealth(statuses)
		if len(health.Problems) == 0 {
			return nil
		}
		for index, status := range statuses {
			if process, err := os.FindProcess(nodes[index].PID); !status.IsReachable() && (err != nil || process.Signal(syscall.Signal(0)) != nil) {
				return fmt.Errorf("%s has exited. The end of %s:\n%s", status.Name, nodes[index].LogFile, devcluster.ReadLogTail(nodes[index].LogFile, 3))
			}
		}
		if time.Now().After(nextProgress) {
			fmt.Fprintln(os.Stderr, "Waiting:", health.Problems[0].Text)
			nextProgress = time.Now().Add(progressInterval)
		}
		if err := timeutil.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}
