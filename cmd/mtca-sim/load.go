package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/internal/tuning"
)

type loadCommand struct {
	Endpoints             string `xor:"cluster" group:"Server" placeholder:"FILE" help:"endpoints.json of a running \"mtca dev\". It supplies the defaults of this group."`
	load.Target           `group:"Server"`
	Dev                   bool `xor:"cluster" group:"Own cluster" help:"Start \"mtca dev\" in a temporary directory, and remove it afterwards."`
	temporaryClusterFlags `group:"Own cluster"`
	load.Workload         `group:"Workload"`
	observerFlags         `group:"Observer"`

	reportFlags    `group:"Output"`
	History        string `group:"Output" placeholder:"DIR" help:"Record a history for \"mtca-sim check\", and probe nonces, deactivation and later reads."`
	CertificateOut string `group:"Output" placeholder:"FILE" help:"Write the first verified certificate, for \"mtca-sim clients\"."`
	ProfileNodes   string `group:"Output" placeholder:"DIR" help:"Write a CPU profile of the measurement for the generator and each node of --metrics."`
}

func (loadCommand) Help() string {
	return `Arrivals do not wait for the server, latency counts from the scheduled arrival, and a refused order is a miss. The
exit code is 1 if an answer was wrong or nothing was issued. Ctrl-C ends the load early and still reports.

Examples:
  mtca-sim load --dev --storm-mix --rate 1000 --duration 60s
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
		c.DNSListen = c.getDNSAddress()
		resolver := netip.AddrPortFrom(cmp.Or(c.Observer, c.DNSListen.Addr()), c.DNSListen.Port())
		endpoints, stopCluster, err := c.startTemporaryCluster(ctx, c.Population, fmt.Sprint("--resolver=", resolver))
		if err != nil {
			return err
		}
		defer stopCluster()
		c.FillFromEndpoints(endpoints)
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

func (c *loadCommand) runLoad(ctx context.Context) (report *load.Report, err error) {
	tuneGarbageCollector()
	tuning.AdviseHeap()
	tuning.CollapseProgram()
	config := load.Config{Target: c.Target, Workload: c.Workload, ProfileDirectory: c.ProfileNodes, Progress: os.Stderr}
	if c.History != "" {
		if config.History, err = history.Create(c.History, fmt.Sprint("clients-", c.Instance)); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, config.History.Close()) }()
	}
	if c.CertificateOut != "" {
		var once sync.Once
		var saveErr error
		config.SaveCertificate = func(pem []byte) { once.Do(func() { saveErr = os.WriteFile(c.CertificateOut, pem, 0o644) }) }
		defer func() { err = errors.Join(err, saveErr) }()
	}
	generator, err := load.New(config)
	if err != nil {
		return nil, err
	}
	defer generator.Close()
	if c.Observer.IsValid() {
		var observer *observerProcess
		if observer, err = c.startObserver(); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, observer.stop(report)) }()
	}
	if err := generator.Prepare(ctx); err != nil {
		return nil, err
	}
	if err := generator.PrepareStock(ctx, c.WarmUp+c.Duration); err != nil {
		return nil, err
	}
	if report, err = generator.Run(ctx); err == nil && c.History != "" && ctx.Err() == nil {
		err = generator.Reread(ctx)
	}
	if !c.StartAt.IsZero() && c.DNSListen.IsValid() {
		// The last orders of the other instances may need this one's DNS server.
		_ = timeutil.Sleep(ctx, time.Until(c.StartAt.Add(c.WarmUp+c.Duration+c.OrderTimeout))) // Ctrl-C still reports.
	}
	return report, err
}
