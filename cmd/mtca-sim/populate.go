package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/populate"
)

// maxUploadTime bounds the time per certificate that the groups take to fill the WAL archive. It is about 10 times the usual.
const maxUploadTime = 100 * time.Microsecond

type populateCommand struct {
	Out          string   `required:"" placeholder:"DIR" help:"Directory of the new cluster. Without --groups, it must be empty or missing."`
	Size         uint32   `required:"" xor:"size" placeholder:"N" help:"Number of certificates."`
	Shards       int      `xor:"topology" help:"Number of shards. Default: 2."`
	Cluster      string   `xor:"topology" placeholder:"FILE" help:"Create the nodes of this cluster file, as \"mtca init\" does, instead of those of \"mtca dev\". They are not started."`
	Plan         bool     `help:"With --cluster: write only the keys, the settings and population.json, for --groups."`
	Groups       []string `required:"" xor:"size,topology" placeholder:"GROUP" help:"Fill these Raft groups, such as shard-2, in a copy of the output of --plan. Readers and mirrors go with sequencer."`
	Seed         uint64   `default:"1" help:"Determines the names, the account keys and the order of the renewals."`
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
	if c.Plan && c.Cluster == "" {
		return errors.New("--plan needs --cluster")
	}
	if len(c.Groups) > 0 {
		return c.fillPlannedGroups(ctx)
	}
	if files, _ := os.ReadDir(c.Out); len(files) > 0 {
		return fmt.Errorf("--out %s is not empty", c.Out)
	}
	startTime := time.Now()
	population := load.NewPopulation(load.NewStormMix())
	population.Seed, population.Size, population.RoundSize, population.ShardCount = c.Seed, c.Size, populate.RoundSize, cmp.Or(c.Shards, 2)
	population.End = startTime.Add(-populate.MinAge).Truncate(time.Second).UTC()
	population.Start = population.End.Add(-populate.Period)
	program, programErr := c.findProgram()
	directory, directoryErr := filepath.Abs(c.Out)
	if err := errors.Join(population.Check(), programErr, directoryErr); err != nil {
		return err
	}
	endpoints, err := c.provisionNodes(directory, program, population.ShardCount)
	if err != nil {
		return err
	}
	job := &populate.Job{Population: population, Endpoints: endpoints}
	if c.Plan {
		return errors.Join(job.Run(ctx), population.Write(directory))
	}
	job.Groups = populate.ListGroups(endpoints)
	if err := c.runJob(ctx, job); err != nil {
		return err
	}
	if c.Cluster != "" {
		return population.Write(directory)
	}
	startTime = time.Now()
	fmt.Fprintln(os.Stderr, "Starting the cluster, which fills its WAL archive")
	cluster, err := devcluster.StartChildCommand(ctx, []string{program}, devcluster.StartTimeout+time.Duration(c.Size)*maxUploadTime, directory, c.listDevFlags()...)
	if err != nil {
		return err
	}
	cluster.Stop()
	fmt.Printf("The first start took %.1f s.\n", time.Since(startTime).Seconds())
	return population.Write(directory)
}

func (c *populateCommand) runJob(ctx context.Context, job *populate.Job) error {
	tuneGarbageCollector()
	startTime := time.Now()
	if err := runWithProgress(uint64(job.Population.Size), &job.DoneCount, func() error { return job.Run(ctx) }); err != nil {
		return fmt.Errorf("%s is incomplete: %w", c.Out, err)
	}
	fmt.Printf("Stored %d certificates in %.1f s.\n", job.Population.Size, time.Since(startTime).Seconds())
	return nil
}

func (c *populateCommand) fillPlannedGroups(ctx context.Context) error {
	population, err := load.ReadPopulation(c.Out, time.Now())
	if err != nil {
		return err
	}
	cluster, err := config.LoadCluster(filepath.Join(c.Out, provision.RecordFile))
	if err != nil {
		return err
	}
	endpoints, err := devcluster.DescribeCluster(cluster, c.Out, "")
	if err != nil {
		return err
	}
	return c.runJob(ctx, &populate.Job{Population: population, Endpoints: endpoints, Groups: c.Groups})
}

func (c *populateCommand) provisionNodes(directory, program string, shardCount int) (*devcluster.Endpoints, error) {
	if c.Cluster == "" {
		return devcluster.Provision(devcluster.Options{
			Directory: directory, BasePort: c.BasePort, ShardCount: shardCount, HTTP01Port: c.BasePort + http01PortOffset, LandmarkInterval: time.Hour,
		})
	}
	cluster, err := config.LoadCluster(c.Cluster)
	if err != nil {
		return nil, err
	}
	isForeign := func(mirror config.Mirror) bool { return mirror.PublicListen == "" || mirror.KeyFile != "" }
	if cluster.DataRoot != "" || cluster.CA.KeyFile != "" || slices.ContainsFunc(cluster.Mirrors, isForeign) || !slices.Equal(cluster.Policy.AllowedSuffixes, []string{"test"}) {
		return nil, fmt.Errorf(`--cluster %s: expected policy.allowed_suffixes = ["test"], public_listen for every mirror, and no data_root or key_file`, c.Cluster)
	}
	if _, err := provision.Create(cluster, directory); err != nil {
		return nil, err
	}
	return devcluster.DescribeCluster(cluster, directory, program)
}
