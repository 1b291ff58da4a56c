package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"heliotrope.example/mtca/internal/brokenpipe"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/mtc"
)

type devCommand struct {
	DataDirectory    string        `name:"data-dir" required:"" placeholder:"DIR" help:"Holds the keys, configuration, data and logs of all nodes. An existing cluster in it is reused."`
	BasePort         int           `default:"14000" help:"First of the 500 loopback ports that the cluster may use."`
	Frontends        *int          `placeholder:"N" help:"Number of frontends, up to 32. Default: 2, or that of the existing cluster."`
	Shards           *int          `placeholder:"N" help:"Number of shards, up to 18. Default: 2, or that of the existing cluster."`
	Replicas         *int          `placeholder:"3|5" help:"Number of replicas of the sequencer and of each shard. Default: 3, or that of the existing cluster."`
	Resolver         string        `placeholder:"HOST:PORT" help:"Recursive DNS resolver. Default: a test server that resolves every .test name to 127.0.0.1."`
	HTTP01Port       int           `name:"http01-port" default:"5002" help:"Port that http-01 validation connects to."`
	LandmarkInterval time.Duration `default:"1m" help:"Time between landmarks, at least 1s."`
	SignatureScheme  string        `enum:",ml-dsa-44,ed25519-padded" default:"" placeholder:"SCHEME" help:"ml-dsa-44 or ed25519-padded. Default: ml-dsa-44, or that of the existing cluster."`
	InitialLog       string        `placeholder:"DIR" help:"Start a new cluster on a log from mtca-sim generate-log, which must be on the same file system."`
	Settings         string        `placeholder:"FILE" help:"A partial cluster file whose settings replace the generated ones."`
}

func (devCommand) Help() string {
	return `Every node is its own process, with the code, durability and validation of production, except that its resolver
needs no DNSSEC and that it connects to loopback. The cluster issues for names under .test.
DIR/endpoints.json appears when it can issue. A node that exits is not restarted.

Examples:
  mtca dev --data-dir dev-data
  mtca dev --data-dir large --base-port 15000 --frontends 4 --shards 4 --landmark-interval 10s`
}

// getCount returns the value of an optional flag, or 0 if it is absent.
func getCount(flag string, value *int) (int, error) {
	if value == nil {
		return 0, nil
	}
	if *value < 1 {
		return 0, usageError{fmt.Errorf("%s is %d, expected at least 1", flag, *value)}
	}
	return *value, nil
}

func (c *devCommand) Run(ctx context.Context) (err error) {
	options := devcluster.Options{
		Directory: c.DataDirectory, BasePort: c.BasePort, SignatureScheme: mtc.Scheme(c.SignatureScheme),
		Resolver: c.Resolver, HTTP01Port: c.HTTP01Port, LandmarkInterval: c.LandmarkInterval, SettingsFile: c.Settings,
		InitialLogDirectory: c.InitialLog,
	}
	if options.FrontendCount, err = getCount("--frontends", c.Frontends); err != nil {
		return err
	}
	if options.ShardCount, err = getCount("--shards", c.Shards); err != nil {
		return err
	}
	if options.ReplicaCount, err = getCount("--replicas", c.Replicas); err != nil {
		return err
	}
	if err := options.Check(); err != nil {
		return usageError{err}
	}
	brokenpipe.Ignore()
	return devcluster.Run(ctx, options, os.Stdout)
}
