package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/populate"
)

// maxUploadTime bounds the time per certificate that the groups take to fill the WAL archive. It is about 10 times the usual.
const maxUploadTime = 100 * time.Microsecond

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
	fmt.Fprintln(os.Stderr, "Starting the cluster, which fills its WAL archive")
	cluster, err := devcluster.StartChildCommand(ctx, []string{program}, devcluster.StartTimeout+time.Duration(c.Size)*maxUploadTime, directory, c.listDevFlags()...)
	if err != nil {
		return err
	}
	cluster.Stop()
	fmt.Printf("Stored %d certificates in %.1f s. The first start took %.1f s.\n", c.Size, fillTime.Seconds(), (time.Since(startTime) - fillTime).Seconds())
	return population.Write(directory)
}
