package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/load"
)

// Ports of a cluster's subscribers, counted from its base port.
const (
	dnsPortOffset    = 60
	http01PortOffset = 61
)

type loadCommand struct {
	Endpoints     string `xor:"cluster" group:"Server" placeholder:"FILE" help:"endpoints.json of a running \"mtca dev\". It supplies the defaults of this group."`
	load.Target   `group:"Server"`
	Dev           bool `xor:"cluster" group:"Own cluster" help:"Start \"mtca dev\" in a temporary directory, and remove it afterwards."`
	clusterFlags  `group:"Own cluster"`
	load.Workload `group:"Workload"`

	reportFlags  `group:"Output"`
	History      string `group:"Output" placeholder:"DIR" help:"Record a history for \"mtca-sim check\", and probe nonces, deactivation and later reads."`
	ProfileNodes string `group:"Output" placeholder:"DIR" help:"Write a CPU profile of the measurement for the generator and each node of --metrics."`
}

// clusterFlags describe a cluster that this program starts.
type clusterFlags struct {
	Program  string   `placeholder:"FILE" help:"The mtca binary. Default: the one beside mtca-sim."`
	BasePort int      `default:"13000" help:"First of the 500 loopback ports of the cluster and its subscribers."`
	DevFlag  []string `sep:"none" placeholder:"FLAG" help:"Pass a flag to \"mtca dev\", as in --dev-flag=--shards=4."`
}

func (f *clusterFlags) findProgram() (string, error) {
	if f.Program != "" {
		return filepath.Abs(f.Program)
	}
	self, err := os.Executable()
	return filepath.Join(filepath.Dir(self), "mtca"), err
}

func (f *clusterFlags) listDevFlags() []string {
	return append([]string{fmt.Sprint("--base-port=", f.BasePort), fmt.Sprint("--http01-port=", f.BasePort+http01PortOffset)}, f.DevFlag...)
}

// tuneGarbageCollector trades memory for CPU time, because a generator's heap is small and short-lived.
func tuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}

func (loadCommand) Help() string {
	return `Arrivals do not wait for the server, latency counts from the scheduled arrival, and a refused order is a miss. The
exit code is 1 if an answer was wrong or nothing was issued. Ctrl-C ends the load early and still reports.

Examples:
  mtca-sim load --dev --rate 1000 --duration 60s
  mtca-sim load --endpoints dev-data/endpoints.json --clients http1=9,new=1 --fail-fraction 0.02 --json report.json
  mtca-sim load --directory https://localhost:14000/dir --tls-root root.pem --http01-listen 127.0.0.1:5002 \
    --dns-listen 127.0.0.1:8053 --pid server=4242`
}

func (c *loadCommand) Run(ctx context.Context) error {
	if err := c.Check(); err != nil {
		return err
	}
	switch {
	case c.Dev:
		directory, err := os.MkdirTemp("", "mtca-load-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		cluster, err := c.startCluster(ctx, directory)
		if err != nil {
			return err
		}
		defer cluster.Stop()
		c.FillFromEndpoints(cluster.Endpoints)
	case c.Endpoints != "":
		endpoints, err := devcluster.ReadEndpoints(c.Endpoints)
		if err != nil {
			return err
		}
		c.FillFromEndpoints(endpoints)
	case c.Directory == "":
		return errors.New("name the server with --dev, --endpoints or --directory")
	}
	report, err := c.runLoad(ctx)
	if report == nil {
		return err
	}
	report.Commands = []string{strings.Join(os.Args, " ")}
	return errors.Join(err, c.writeReport(report))
}

func (c *loadCommand) startCluster(ctx context.Context, directory string) (*devcluster.Child, error) {
	program, err := c.findProgram()
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(os.Stderr, "Starting a cluster in", directory)
	c.DNSListen = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(c.BasePort+dnsPortOffset))
	return devcluster.StartChild(ctx, program, directory, append(c.listDevFlags(), fmt.Sprint("--resolver=", c.DNSListen))...)
}

func (c *loadCommand) runLoad(ctx context.Context) (report *load.Report, err error) {
	tuneGarbageCollector()
	config := load.Config{Target: c.Target, Workload: c.Workload, ProfileDirectory: c.ProfileNodes, Progress: os.Stderr}
	if c.History != "" {
		if config.History, err = history.Create(c.History, fmt.Sprint("clients-", c.Instance)); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, config.History.Close()) }()
	}
	generator, err := load.New(config)
	if err != nil {
		return nil, err
	}
	defer generator.Close()
	if err := generator.Prepare(ctx); err != nil {
		return nil, err
	}
	if report, err = generator.Run(ctx); err == nil && c.History != "" && ctx.Err() == nil {
		err = generator.Reread(ctx)
	}
	return report, err
}
