package main

import (
	"cmp"
	"context"
	"encoding/json/v2"
	"errors"
	"fmt"
	"os"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/sim/clients"
	"heliotrope.example/mtca/verify"
)

type clientsCommand struct {
	Endpoints        string   `group:"Server" placeholder:"FILE" help:"endpoints.json of a running \"mtca dev\". It supplies the defaults of this group."`
	Trust            string   `group:"Server" placeholder:"FILE" help:"The clients' trust configuration."`
	LogURL           []string `group:"Server" name:"log-url" placeholder:"URL" help:"URL of the log at each reader."`
	MetricsURL       []string `group:"Server" name:"metrics-url" placeholder:"URL" help:"Prometheus endpoint of each reader, to report its CPU time."`
	clients.Workload `group:"Workload"`

	JSON         bool     `help:"Print the report as JSON."`
	Certificates []string `arg:"" name:"CERT.pem" help:"Standalone certificates that the clients verify."`
}

func (clientsCommand) Help() string {
	return `Each client verifies a certificate with an old snapshot, refreshes the snapshot over HTTP, and verifies the
certificate again. It gets the landmark-relative form whenever it holds the landmark. The exit code is 1 if a client failed.

Example:
  mtca-sim clients --endpoints dev-data/endpoints.json --count 100000 --rate 2000 example.test/standalone.pem`
}

func (c *clientsCommand) Run(ctx context.Context) error {
	simulation, err := c.buildConfig()
	if err != nil {
		return err
	}
	tuneGarbageCollector()
	report, err := clients.Run(ctx, simulation)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.MarshalWrite(os.Stdout, report)
	} else {
		err = report.WriteText(os.Stdout)
	}
	if report.FailureCount > 0 {
		return fmt.Errorf("%d clients failed: %s", report.FailureCount, report.FirstError)
	}
	return err
}

func (c *clientsCommand) buildConfig() (clients.Config, error) {
	if err := c.applyEndpoints(); err != nil {
		return clients.Config{}, err
	}
	if c.Trust == "" {
		return clients.Config{}, errors.New("name the CA with --endpoints, or with --trust and --log-url")
	}
	simulation := clients.Config{Workload: c.Workload, LogURLs: c.LogURL, MetricsURLs: c.MetricsURL, Progress: os.Stderr}
	trust, err := verify.LoadTrust(c.Trust)
	if err != nil {
		return simulation, err
	}
	for _, path := range c.Certificates {
		certificates, err := inputfile.Load(path, verify.DecodeCertificates)
		if err != nil {
			return simulation, err
		}
		simulation.Certificates = append(simulation.Certificates, certificates...)
	}
	simulation.Policy, err = verify.NewPolicy(trust)
	return simulation, err
}

func (c *clientsCommand) applyEndpoints() error {
	if c.Endpoints == "" {
		return nil
	}
	endpoints, err := devcluster.ReadEndpoints(c.Endpoints)
	if err != nil {
		return err
	}
	c.Trust = cmp.Or(c.Trust, endpoints.TrustConfig)
	if len(c.LogURL) > 0 {
		return nil
	}
	c.LogURL = endpoints.ReaderLogURLs
	for _, node := range endpoints.Nodes {
		if node.Role == config.RoleReader {
			c.MetricsURL = append(c.MetricsURL, node.GetMetricsURL())
		}
	}
	return nil
}
