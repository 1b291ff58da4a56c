package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/mtc"
)

type endpointsCommand struct {
	Endpoints             string `xor:"cluster" group:"Server" placeholder:"FILE" help:"endpoints.json of a running \"mtca dev\". It supplies the defaults of this group."`
	load.Target           `group:"Server"`
	FrontendConfig        string `group:"Server" placeholder:"FILE" help:"node.toml of a frontend on this machine. Without it or --dev, evidence is not timed."`
	Dev                   bool   `xor:"cluster" group:"Own cluster" help:"Start \"mtca dev\" on a copy of --population, and remove it afterwards."`
	temporaryClusterFlags `group:"Own cluster"`
	load.EndpointWorkload `group:"Workload"`
}

func (endpointsCommand) Help() string {
	return `It uses the accounts and certificates of a population or of an earlier "mtca-sim load", and revokes one certificate per sample.

Examples:
  mtca-sim endpoints --dev --population /var/tmp/population --renewal-info-samples 50000 --renewal-info-rate 5000
  mtca-sim endpoints --endpoints dev-data/endpoints.json --frontend-config dev-data/frontend-1/node.toml`
}

func (c *endpointsCommand) Run(ctx context.Context) error {
	if err := c.Check(); err != nil {
		return err
	}
	switch {
	case c.Dev && c.Population == "":
		return errors.New("--dev needs --population, because a new cluster has no certificates")
	case c.Dev:
		endpoints, stopCluster, err := c.startTemporaryCluster(ctx, c.Population)
		if err != nil {
			return err
		}
		defer stopCluster()
		c.FillFromEndpoints(endpoints)
		index := slices.IndexFunc(endpoints.Nodes, func(node devcluster.Node) bool { return node.Role == config.RoleFrontend })
		c.FrontendConfig = cmp.Or(c.FrontendConfig, endpoints.Nodes[index].ConfigFile)
	case c.Endpoints != "":
		endpoints, err := devcluster.ReadEndpoints(c.Endpoints)
		if err != nil {
			return err
		}
		c.FillFromEndpoints(endpoints)
	}
	tuneGarbageCollector()
	var fetchEvidence load.EvidenceFetcher
	if c.FrontendConfig != "" {
		client, err := config.NewAdminClient(c.FrontendConfig)
		if err != nil {
			return err
		}
		fetchEvidence = func(ctx context.Context, serial mtc.Serial) error {
			evidence, err := frontend.LookUpEvidence.Call(ctx, client, &frontend.EvidenceRequest{Serial: serial})
			if err == nil && (evidence.Serial != serial.Format() || len(evidence.Validations) == 0) {
				err = fmt.Errorf("the evidence of %s is %+v", serial.Describe(), evidence)
			}
			return err
		}
	}
	report, err := load.TimeEndpoints(ctx, c.Target, c.EndpointWorkload, fetchEvidence)
	if report == nil {
		return err
	}
	return errors.Join(report.WriteText(os.Stdout), err)
}
